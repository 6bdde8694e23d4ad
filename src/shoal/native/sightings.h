/* The sightings of a message: which relays reported it, and at what times. docs/internals/formats.md has the layouts.
 *
 * A time is handled as the bits of its double. Positive doubles have the order of their bits, and nothing is rounded. */
#pragma once

#include "record.h"

#define NO_RELAY UINT32_MAX
#define LATEST_IN_MS 1e12 /* seconds, below which a double holds every millisecond */

/* A form says how many bytes each offset from the first time takes, and whether it counts milliseconds or doubles. */
enum { WIDTH = 0x0F, IN_MS = 0x10 };
enum { LONE_SIGHTING_BYTES = 7, MOST_SIGHTING_BYTES = 12, MOST_FRAMING_BYTES = 32 };

typedef struct {
    uint64_t time;
    uint32_t mark;
} Sighting;

/* Sightings as they are stored: all the marks, which repeat from message to message and so compress, then the offsets. */
typedef struct {
    const uint8_t *marks;
    size_t count;
    uint64_t first, first_ms;
    uint32_t old_mark; /* if there are no `marks` */
    uint8_t form;
} Packed;

static inline uint64_t as_bits(double time) { return load64((const uint8_t *)&time); }

static inline double as_time(uint64_t bits) {
    double time;
    memcpy(&time, &bits, sizeof time);
    return time;
}

static inline uint64_t from_ms(uint64_t ms) { return as_bits((double)(int64_t)ms / 1000); }

/* Whether the time is the double nearest to some number of milliseconds. */
static inline bool to_ms(uint64_t time, uint64_t *ms) {
    return time < as_bits(LATEST_IN_MS) && from_ms(*ms = (int64_t)(as_time(time) * 1000 + 0.5)) == time;
}

static inline uint64_t little_endian(const uint8_t *at, int width) {
    uint64_t number = 0;
    while (width--) number = number << 8 | at[width];
    return number;
}

static inline size_t packed_size(size_t count, uint8_t form) { return count * (sizeof(uint32_t) + (form & WIDTH)); }

static inline bool start_packed(Packed *packed, const uint8_t *marks, size_t count, uint8_t form, uint64_t first) {
    *packed = (Packed){.marks = marks, .count = count, .first = first, .form = form};
    return count && (form & ~IN_MS) <= sizeof first && (!(form & IN_MS) || to_ms(first, &packed->first_ms));
}

static inline uint32_t mark_at(const Packed *packed, size_t i) {
    uint32_t mark = packed->old_mark;
    if (packed->marks) memcpy(&mark, packed->marks + i * sizeof mark, sizeof mark);
    return mark;
}

/* Some marks always come before an offset, so the four bytes that end with it can be loaded at once. */
static inline uint64_t offset_at(const Packed *packed, size_t i) {
    int width = packed->form & WIDTH;
    if (!width) return 0;
    const uint8_t *at = packed->marks + packed->count * sizeof(uint32_t) + i * width;
    uint32_t tail;
    if (width > (int)sizeof tail) return little_endian(at, width);
    memcpy(&tail, at + width - sizeof tail, sizeof tail);
    return tail >> 8 * (sizeof tail - width);
}

static inline uint64_t time_after(const Packed *packed, uint64_t offset) {
    return packed->form & IN_MS ? from_ms(packed->first_ms + offset) : packed->first + offset;
}

static inline Sighting sighting_at(const Packed *packed, size_t i) {
    return (Sighting){time_after(packed, offset_at(packed, i)), mark_at(packed, i)};
}

static inline uint64_t last_time(const Packed *packed) {
    uint64_t most = 0;
    for (size_t i = 0; packed->form & WIDTH && i < packed->count; i++) most = Py_MAX(most, offset_at(packed, i));
    return time_after(packed, most);
}

static inline bool is_sighted(const uint8_t *at, const uint8_t *end) {
    return is_message(at, end) && *at == FIXARRAY + SIGHTED_FIELDS;
}

/* Reads a message of any release. An older one is one sighting, by the relay of its mark if it has one. */
static inline const uint8_t *read_sightings(const uint8_t *at, const uint8_t *end, Message *message, Packed *packed) {
    const uint8_t *next = read_message(at, end, message);
    if (!next) return NULL;
    if (*at != FIXARRAY + SIGHTED_FIELDS) {
        uint32_t mark = *at == FIXARRAY + MARKED_FIELDS ? big_endian(message->after + 1, sizeof mark) : NO_RELAY;
        *packed = (Packed){.count = 1, .first = as_bits(message->ts), .old_mark = mark};
        return next;
    }
    Span bin = {0};
    uint8_t form = *message->after;
    read_bin(message->after + 1, end, &bin);
    size_t count = (uint32_t)bin.size / (uint32_t)packed_size(1, form);
    return start_packed(packed, bin.at, count, form, as_bits(message->ts)) && packed_size(count, form) == bin.size ? next : NULL;
}

/* What makes a sighted message the same message: its bytes before its time, and those between that and its sightings. */
typedef struct {
    Span front, back;
} Body;

static inline Body body_of(const uint8_t *record, const Message *message) {
    const uint8_t *time = message->id.at + message->id.size, *back = time + FLOAT_BYTES;
    return (Body){{record, time - record}, {back, message->after - back}};
}

static inline Hash128 secret_hash_of(Body body) {
    Hash128 front = secret_hash(body.front.at, body.front.size), back = secret_hash(body.back.at, body.back.size);
    return (Hash128){front.low + back.high, front.high + back.low * GOLDEN};
}

/* The same on every machine, so that a note can refer to the message by it. */
static inline uint64_t key_of(Body body) {
    return xxh3(body.front.at, body.front.size) + mixed(xxh3(body.back.at, body.back.size));
}

static inline uint8_t *put_bytes(uint8_t *out, const void *data, size_t size) { return (uint8_t *)memcpy(out, data, size) + size; }

static inline uint8_t *put_time(uint8_t *out, uint64_t time) { return put_size(out, FLOAT64, time, sizeof time); }

static inline int width_of(uint64_t number) { return number ? 8 - __builtin_clzll(number) / 8 : 0; }

/* The end of a message that has been parsed, and so has been sighted once, at its own time. */
static inline void put_lone_sighting(uint8_t *out, uint32_t mark) {
    *out = 0;
    put_bytes(put_bin_size(out + 1, sizeof mark), &mark, sizeof mark);
}

/* A message with these sightings, which must be distinct and in order. It leaves their times changed.
 * It takes at most its body's bytes, MOST_FRAMING_BYTES, and MOST_SIGHTING_BYTES for each. */
static inline uint8_t *put_sighted(uint8_t *out, Body body, Sighting *all, size_t count) {
    uint64_t first = UINT64_MAX, last = 0, ms = 0;
    for (size_t i = 0; i < count; i++) first = Py_MIN(first, all[i].time), last = Py_MAX(last, all[i].time);
    out = put_bytes(put_time(put_bytes(out, body.front.at, body.front.size), first), body.back.at, body.back.size);
    size_t in_ms = 0;
    while (first != last && in_ms < count && to_ms(all[in_ms].time, &ms)) all[in_ms++].time = ms;
    if (in_ms == count) to_ms(first, &first), to_ms(last, &last);
    else for (size_t i = 0; i < in_ms; i++) all[i].time = from_ms(all[i].time);
    int width = width_of(last - first);
    uint8_t form = *out++ = width | (in_ms == count ? IN_MS : 0);
    out = put_bin_size(out, packed_size(count, form));
    for (size_t i = 0; i < count; i++) out = put_bytes(out, &all[i].mark, sizeof all[i].mark);
    for (size_t i = 0; width && i < count; i++, out += width) put_bytes(out, &(uint64_t){all[i].time - first}, sizeof first);
    return out;
}

/* ---- Notes: further sightings of messages that the same window has already saved ---- */

static inline uint8_t *put_varint(uint8_t *out, uint64_t number) {
    for (; number >= 0x80; number >>= 7) *out++ = number | 0x80;
    *out++ = number;
    return out;
}

static inline const uint8_t *read_varint(const uint8_t *at, const uint8_t *end, uint64_t *number) {
    *number = 0;
    for (int shift = 0; at && at < end && shift < 64; shift += 7) {
        *number |= (uint64_t)(*at & 0x7F) << shift;
        if (*at++ < 0x80) return at;
    }
    return NULL;
}

/* `since` is the time of the record that the note is in. The sign of the distance from it is its lowest bit. */
static inline uint8_t *put_note(uint8_t *out, uint64_t key, uint64_t since, const Packed *packed) {
    uint64_t distance = packed->first - since;
    out = put_varint(put_bytes(out, &key, sizeof key), distance << 1 ^ -(distance >> 63));
    out = put_varint(out, (uint64_t)packed->count << 5 | packed->form);
    return put_bytes(out, packed->marks, packed_size(packed->count, packed->form));
}

static inline const uint8_t *read_note(const uint8_t *at, const uint8_t *end, uint64_t since, uint64_t *key, Packed *packed) {
    uint64_t distance, count_and_form;
    if (end - at < (ptrdiff_t)sizeof *key) return NULL;
    *key = load64(at);
    if (!(at = read_varint(read_varint(at + sizeof *key, end, &distance), end, &count_and_form))) return NULL;
    size_t count = count_and_form >> 5;
    if (count > (size_t)(end - at) || !start_packed(packed, at, count, count_and_form & 31, since + (distance >> 1 ^ -(distance & 1))))
        return NULL;
    return packed_size(count, packed->form) <= (size_t)(end - at) ? at + packed_size(count, packed->form) : NULL;
}

static inline uint8_t *put_notes(uint8_t *out, uint64_t since, Span notes) {
    *out++ = FIXARRAY + NOTES_FIELDS, *out++ = NOTES_TAG;
    return put_bytes(put_bin_size(put_time(out, since), notes.size), notes.at, notes.size);
}

static inline bool is_notes(const uint8_t *at, const uint8_t *end) {
    return end - at >= 2 && at[0] == FIXARRAY + NOTES_FIELDS && at[1] == NOTES_TAG;
}
