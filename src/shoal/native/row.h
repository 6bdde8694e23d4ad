/* What is known of an accepted line. It is ROW in records/parse.py. */
#pragma once

#include <stdint.h>

typedef struct {
    uint64_t name_hash, id_hash;
    double ts;
    int64_t line, start, size, relay;
} Row;
