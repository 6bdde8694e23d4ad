/* Hash tables whose keys are fingerprints: 127 bits of a hash with a secret key. They need no GIL. */
#pragma once

#include "hashing.h"

#define FEWEST_PLACES 64
#define GROUP 32 /* records, whose places are fetched from memory together */

/* `high` is 0 only in an empty place. The last bit of `low` is a flag, and no part of the key. */
typedef struct {
    uint64_t high, low;
} Print;

enum { FLAG = 1 };

static inline Print print_of(Hash128 hash) { return (Print){hash.high ?: 1, hash.low & ~(uint64_t)FLAG}; }

/* At most three quarters full. Each entry has `width` bytes, and starts with its Print. */
typedef struct {
    uint8_t *places;
    size_t count, size;
} Table;

static inline Print *place_at(const Table *table, size_t width, size_t at) {
    return (Print *)(table->places + (at & (table->size - 1)) * width);
}

/* The print's entry, or the empty one where it belongs. The table must have places. */
static inline Print *place_of(const Table *table, size_t width, Print print) {
    for (size_t at = print.high;; at++) {
        Print *place = place_at(table, width, at);
        if (!place->high || (place->high == print.high && (place->low ^ print.low) <= FLAG)) return place;
    }
}

/* Puts the print in its place, and says whether that was empty. */
static inline bool fill(Table *table, Print *place, Print print) {
    if (place->high) return false;
    *place = print, table->count++;
    return true;
}

static inline bool make_room(Table *table, size_t width, size_t more) {
    size_t size = Py_MAX(table->size, FEWEST_PLACES);
    while (4 * (table->count + more) > 3 * size) size *= 2;
    if (size == table->size) return true;
    Table larger = {calloc(size, width), table->count, size};
    if (!larger.places) return false;
    for (size_t i = 0; i < table->size; i++) {
        Print *old = place_at(table, width, i);
        if (old->high) memcpy(place_of(&larger, width, *old), old, width);
    }
    free(table->places);
    *table = larger;
    return true;
}

/* An object's methods may release the GIL, so a second thread that calls one meanwhile is turned away. */
static inline bool is_free(bool is_in_use) {
    return !is_in_use || PyErr_Format(PyExc_RuntimeError, "another thread is using this object");
}
