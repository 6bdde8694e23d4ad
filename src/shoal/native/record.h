/* Reads the canonical MessagePack of records/record.py. A blob is such records end to end.
 * Each reader returns the place after what it read, or NULL if the bytes are wrong or run past `end`.
 * Given NULL it returns NULL, so a chain of them needs one check. */
#pragma once

#include "hashing.h"

#define NOT_A_BLOB "the bytes are not whole records"

enum { FIXSTR = 0xA0, FIXARRAY = 0x90, FLOAT64 = 0xCB, UINT8 = 0xCC, UINT32 = 0xCE, UINT64, STR8 = 0xD9, STR16, STR32 };
enum { BIN8 = 0xC4, BIN16, BIN32 };
enum { MESSAGE_TAG, ALIAS_TAG, HEARD_TAG, STAMP_TAG, NOTES_TAG, PRESENCE_TAG };
/* With the tag. Release 0.1.0 stored messages without the nick. */
enum { NOTES_FIELDS = 3, ALIAS_FIELDS, PRESENCE_FIELDS, OLD_MESSAGE_FIELDS, MESSAGE_FIELDS, MARKED_FIELDS, SIGHTED_FIELDS };
/* A marked message ends in a 32-bit integer, which is passed over when records are compared (records/marks.py). */
enum { MARK_BYTES = 5, FLOAT_BYTES = 9 };

typedef struct {
    const uint8_t *at;
    size_t size;
} Span;

/* A message's `nick` may end in the user's id as it was sent, that id's size, and this (records/spelling.py). */
#define SPELLING_END "\0\n"
enum { SPELLING_FRAME = 4 };

/* After that, it may have facts, their size, and this (records/facts.py). Each fact starts with its family and its size. */
#define FACTS_END "\0\t"
enum { FACTS_FRAME = 5, FACT_HEAD = 3 };
enum { CREATED_FACT = 'c', ID_FACT = 'i', KIND_FACT = 'k', ROOM_FACT = 'r', TAG_FACT = 't', VIA_FACT = 'v' };

/* `after` is where the fields that follow the nick start. sightings.h reads those. */
typedef struct {
    Span user, id, room, text, nick;
    double ts;
    const uint8_t *after;
} Message;

static inline PyObject *not_a_blob(void) { return raised(PyExc_ValueError, NOT_A_BLOB); }

static inline bool span_of(PyObject *bytes, Span *span) {
    Py_ssize_t size = 0;
    bool is_bytes = PyBytes_AsStringAndSize(bytes, (char **)&span->at, &size) == 0;
    span->size = size;
    return is_bytes;
}

static inline bool are_equal(Span a, Span b) { return a.size == b.size && !memcmp(a.at, b.at, a.size); }

/* Cuts the facts off a message's nick. They are empty if there were none. */
static inline Span take_facts(Span *nick) {
    const uint8_t *end = nick->at + nick->size;
    if (nick->size < FACTS_FRAME || memcmp(end - 2, FACTS_END, 2)) return (Span){end, 0};
    size_t size = end[-5] << 14 | end[-4] << 7 | end[-3];
    if (size > nick->size - FACTS_FRAME) return (Span){end, 0};
    nick->size -= size + FACTS_FRAME;
    return (Span){nick->at + nick->size, size};
}

/* Takes the next fact off the front of `facts`, and returns its family. That is 0 at their end. */
static inline uint8_t next_fact(Span *facts, Span *value) {
    const uint8_t *head = facts->at;
    if (facts->size < FACT_HEAD) return 0;
    *value = (Span){head + FACT_HEAD, Py_MIN((size_t)head[1] << 7 | head[2], facts->size - FACT_HEAD)};
    *facts = (Span){value->at + value->size, facts->size - FACT_HEAD - value->size};
    return head[0];
}

/* Cuts the facts and then the id as it was sent off a message's nick. That id is empty if there was none. */
static inline Span take_spelling(Span *nick) {
    take_facts(nick);
    const uint8_t *end = nick->at + nick->size;
    if (nick->size < SPELLING_FRAME || memcmp(end - 2, SPELLING_END, 2)) return (Span){end, 0};
    size_t size = end[-4] << 7 | end[-3];
    if (size > nick->size - SPELLING_FRAME) return (Span){end, 0};
    nick->size -= size + SPELLING_FRAME;
    return (Span){nick->at + nick->size, size};
}

static inline size_t big_endian(const uint8_t *at, size_t width) {
    size_t number = 0;
    while (width--) number = number << 8 | *at++;
    return number;
}

static inline const uint8_t *read_string(const uint8_t *at, const uint8_t *end, Span *string) {
    if (!at || at >= end) return NULL;
    uint8_t type = *at++;
    size_t size = type & 0x1F;
    if ((type & 0xE0) != FIXSTR) {
        if (type < STR8 || type > STR32) return NULL;
        size_t width = 1 << (type - STR8);
        if ((size_t)(end - at) < width) return NULL;
        size = big_endian(at, width);
        at += width;
    }
    if ((size_t)(end - at) < size) return NULL;
    *string = (Span){at, size};
    return at + size;
}

static inline const uint8_t *read_bin(const uint8_t *at, const uint8_t *end, Span *bin) {
    if (!at || at >= end || *at < BIN8 || *at > BIN32) return NULL;
    ptrdiff_t width = 1 << (*at++ - BIN8);
    if (end - at < width) return NULL;
    *bin = (Span){at + width, big_endian(at, width)};
    return (size_t)(end - bin->at) < bin->size ? NULL : bin->at + bin->size;
}

/* Writes a type, and then a size or a number in `width` bytes. */
static inline uint8_t *put_size(uint8_t *out, uint8_t type, size_t size, int width) {
    *out++ = type;
    while (width--) *out++ = size >> 8 * width;
    return out;
}

static inline int wider(size_t size) { return (size > UINT8_MAX) + (size > UINT16_MAX); }

static inline uint8_t *put_bin_size(uint8_t *out, size_t size) {
    return put_size(out, BIN8 + wider(size), size, 1 << wider(size));
}

static inline const uint8_t *read_float(const uint8_t *at, const uint8_t *end, double *number) {
    if (!at || end - at < 9 || *at != FLOAT64) return NULL;
    uint64_t bits = __builtin_bswap64(load64(at + 1));
    memcpy(number, &bits, sizeof bits);
    return at + 9;
}

static inline bool is_message(const uint8_t *at, const uint8_t *end) {
    return end - at >= 2 && at[1] == MESSAGE_TAG && at[0] >= FIXARRAY + OLD_MESSAGE_FIELDS &&
           at[0] <= FIXARRAY + SIGHTED_FIELDS;
}

/* Only a marked message has so many fields, and so it is longer than its mark. */
static inline size_t unmarked_size(Span record) {
    return record.size - (*record.at == FIXARRAY + MARKED_FIELDS ? MARK_BYTES : 0);
}

static inline const uint8_t *read_message(const uint8_t *at, const uint8_t *end, Message *message) {
    if (!at || !is_message(at, end)) return NULL;
    int fields = *at - FIXARRAY;
    message->nick = (Span){at, 0};
    at = read_string(at + 2, end, &message->user);
    at = read_string(at, end, &message->id);
    at = read_float(at, end, &message->ts);
    at = read_string(at, end, &message->room);
    at = read_string(at, end, &message->text);
    if (fields >= MESSAGE_FIELDS) at = read_string(at, end, &message->nick);
    if (!(message->after = at) || fields <= MESSAGE_FIELDS) return at;
    if (fields == SIGHTED_FIELDS) return at < end && *at < 0x80 ? read_bin(at + 1, end, &(Span){0}) : NULL;
    return end - at >= MARK_BYTES && *at == UINT32 ? at + MARK_BYTES : NULL;
}

static inline bool is_presence(const uint8_t *at, const uint8_t *end) {
    return end - at >= 2 && at[0] == FIXARRAY + PRESENCE_FIELDS && at[1] == PRESENCE_TAG;
}

/* Reads a join or a part as a message whose id and text are empty. Its time follows that id, as a message's does. */
static inline const uint8_t *read_presence(const uint8_t *at, const uint8_t *end, Message *presence) {
    if (!at || !is_presence(at, end)) return NULL;
    at = read_string(at + 2, end, &presence->user);
    presence->id = presence->text = (Span){at, 0};
    at = read_string(read_float(at, end, &presence->ts), end, &presence->room);
    return presence->after = read_string(at, end, &presence->nick);
}

/* Passes over a record of any kind. Each kind has one float, which is its time. */
static inline const uint8_t *read_record(const uint8_t *at, const uint8_t *end, double *ts) {
    if (!at || at >= end || (*at & 0xF0) != FIXARRAY) return NULL;
    int floats = 0;
    for (int fields = *at++ & 0x0F; fields; fields--) {
        Span string;
        if (!at || at >= end) return NULL;
        if (*at == FLOAT64) {
            at = read_float(at, end, ts);
            floats++;
        } else if (*at >= UINT8 && *at <= UINT64) {
            ptrdiff_t width = 1 << (*at - UINT8);
            at = end - at > width ? at + 1 + width : NULL;
        } else if (*at >= BIN8 && *at <= BIN32) {
            at = read_bin(at, end, &string);
        } else {
            at = *at < 0x80 ? at + 1 : read_string(at, end, &string);
        }
    }
    return floats == 1 ? at : NULL;
}
