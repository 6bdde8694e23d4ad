/* Passing over sorted keys, with no branch that depends on them. */
#pragma once

#include "module.h"

enum { STRIDE = 8 };

/* How many of the next STRIDE keys are below `limit`. */
static inline size_t how_many_below(const uint64_t *keys, uint64_t limit) {
    size_t even = 0, odd = 0;
    for (size_t at = 0; at < STRIDE; at += 2) even += keys[at] < limit, odd += keys[at + 1] < limit;
    return even + odd;
}
