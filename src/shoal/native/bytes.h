/* Bytes that grow at their end, with no need of the GIL. For want of memory they set `has_failed`, and stay as they were. */
#pragma once

#include "module.h"

enum { PADDING = 16 }; /* spare bytes, which let a short string be copied in one move */

typedef struct {
    uint8_t *at;
    size_t size, room;
    bool has_failed;
} Bytes;

static __attribute__((noinline)) bool grow(Bytes *bytes, size_t more) {
    size_t room = Py_MAX(2 * bytes->room, bytes->size + more + 4096);
    uint8_t *at = realloc(bytes->at, room);
    if (!at) return !(bytes->has_failed = true);
    bytes->at = at, bytes->room = room;
    return true;
}

static inline bool has_room(Bytes *bytes, size_t more) { return bytes->room - bytes->size > more || grow(bytes, more); }

static inline void write_bytes(Bytes *bytes, const void *data, size_t size) {
    if (has_room(bytes, size)) memcpy(bytes->at + bytes->size, data, size), bytes->size += size;
}
