/* Folds names by what records/folding.py says of their pieces, which is remembered. A piece is a character with the
 * marks that follow it, and chat has few distinct ones in any script. Only a new one needs the GIL. */
#pragma once

#include <stdatomic.h>

#include "buffer.h"
#include "record.h"

#define CODE_POINTS 0x110000
#define PIECE_BITS 15

/* A loop that works without the GIL until it needs Python. It then keeps the GIL for `patience` steps, since the next
 * may need it too. That doubles whenever it has to take the GIL back. */
typedef struct {
    PyThreadState *released;
    int64_t steps_left, patience;
} Gil;

static inline void need_gil(Gil *gil) {
    if (gil->released) take_gil(gil->released), gil->patience *= 2;
    gil->released = NULL, gil->steps_left = gil->patience;
}

typedef struct {
    PyObject *fold, *starts_piece;
    Gil *gil;
} Folding;

enum { NOT_ASKED, STARTS, JOINS };
static _Atomic uint8_t roles[CODE_POINTS];

/* A piece with its size in the last byte. Longer ones are rare, and are not remembered. */
typedef struct {
    uint8_t bytes[15], size;
} Piece;
static struct {
    Piece given, folded;
    atomic_bool is_in_use; /* a thread that finds it so does without it */
} pieces[1 << PIECE_BITS];

static inline size_t character_size(uint8_t first) { return 1 + (first >= 0xC0) + (first >= 0xE0) + (first >= 0xF0); }

/* The role of the character at `at`, or NOT_ASKED after an exception. */
static inline int role_of(const Folding *folding, const uint8_t *at) {
    if (*at < 0x80) return STARTS;
    size_t size = character_size(*at);
    uint32_t point = *at & 0x7F >> size;
    for (size_t i = 1; i < size; i++) point = point << 6 | (at[i] & 0x3F);
    if (!roles[point]) {
        need_gil(folding->gil);
        PyObject *answer = PyObject_CallFunction(folding->starts_piece, "C", (int)point);
        if (!answer) return NOT_ASKED;
        roles[point] = answer == Py_True ? STARTS : JOINS;
        Py_DECREF(answer);
    }
    return roles[point];
}

static bool append_piece(const Folding *folding, Buffer *out, Span piece) {
    Piece given = {.size = piece.size};
    bool is_short = piece.size <= sizeof given.bytes;
    if (is_short) memcpy(given.bytes, piece.at, piece.size);
    __auto_type known = &pieces[xxh3(piece.at, piece.size) >> (64 - PIECE_BITS)];
    if (is_short && !atomic_exchange(&known->is_in_use, true)) {
        Piece was_given = known->given, folded = known->folded;
        atomic_store_explicit(&known->is_in_use, false, memory_order_release);
        if (!memcmp(&was_given, &given, sizeof given)) return append(out, folded.bytes, folded.size);
    }

    Py_ssize_t size;
    need_gil(folding->gil);
    PyObject *answer = PyObject_CallFunction(folding->fold, "s#", piece.at, (Py_ssize_t)piece.size);
    const char *folded = answer ? PyUnicode_AsUTF8AndSize(answer, &size) : NULL;
    if (folded && is_short && (size_t)size <= sizeof given.bytes && !atomic_exchange(&known->is_in_use, true)) {
        known->given = given;
        memcpy(known->folded.bytes, folded, known->folded.size = size);
        known->is_in_use = false;
    }
    bool is_done = folded && append(out, folded, size);
    Py_XDECREF(answer);
    return is_done;
}

/* Replaces `name`, which is valid UTF-8, by its folded form in `out`. False after an exception. */
static inline bool fold_name(const Folding *folding, Buffer *out, Span *name) {
    out->size = 0;
    for (const uint8_t *at = name->at, *end = at + name->size, *next; at < end; at = next) {
        int role = STARTS;
        for (next = at + character_size(*at); next < end && (role = role_of(folding, next)) == JOINS;)
            next += character_size(*next);
        uint8_t lower = Py_TOLOWER(*at);
        if (role == NOT_ASKED) return false;
        if (!(next - at == 1 ? append(out, &lower, 1) : append_piece(folding, out, (Span){at, next - at})))
            return false;
    }
    *name = (Span){out->at, out->size};
    return true;
}
