/* Folds names by what records/folding.py says of their pieces, which is remembered. A piece is a character with the
 * marks that follow it, and chat has few distinct ones in any script. Needs the GIL. */
#pragma once

#include "buffer.h"
#include "record.h"

#define CODE_POINTS 0x110000
#define PIECE_BITS 15

typedef struct {
    PyObject *fold, *starts_piece;
} Folding;

enum { NOT_ASKED, STARTS, JOINS };
static uint8_t roles[CODE_POINTS];

/* A piece with its size in the last byte. Longer ones are rare, and are not remembered. */
typedef struct {
    uint8_t bytes[15], size;
} Piece;
static struct {
    Piece given, folded;
} pieces[1 << PIECE_BITS];

static inline size_t character_size(uint8_t first) { return 1 + (first >= 0xC0) + (first >= 0xE0) + (first >= 0xF0); }

/* The role of the character at `at`, or NOT_ASKED after an exception. */
static inline int role_of(const Folding *folding, const uint8_t *at) {
    if (*at < 0x80) return STARTS;
    size_t size = character_size(*at);
    uint32_t point = *at & 0x7F >> size;
    for (size_t i = 1; i < size; i++) point = point << 6 | (at[i] & 0x3F);
    if (!roles[point]) {
        PyObject *answer = PyObject_CallFunction(folding->starts_piece, "C", (int)point);
        if (answer) roles[point] = answer == Py_True ? STARTS : JOINS;
        Py_XDECREF(answer);
    }
    return roles[point];
}

static bool append_piece(const Folding *folding, Buffer *out, Span piece) {
    Piece given = {.size = piece.size};
    bool is_short = piece.size <= sizeof given.bytes;
    if (is_short) memcpy(given.bytes, piece.at, piece.size);
    __auto_type known = &pieces[xxh3(piece.at, piece.size) >> (64 - PIECE_BITS)];
    if (is_short && !memcmp(&known->given, &given, sizeof given))
        return append(out, known->folded.bytes, known->folded.size);

    Py_ssize_t size;
    PyObject *answer = PyObject_CallFunction(folding->fold, "s#", piece.at, (Py_ssize_t)piece.size);
    const char *folded = answer ? PyUnicode_AsUTF8AndSize(answer, &size) : NULL;
    if (folded && is_short && (size_t)size <= sizeof given.bytes) {
        known->given = given;
        memcpy(known->folded.bytes, folded, known->folded.size = size);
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
