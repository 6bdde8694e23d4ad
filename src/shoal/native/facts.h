/* Writes the facts of a line, which records/facts.py describes. A value of another shape is left out. */
#pragma once

#include "buffer.h"
#include "json.h"

#define MOST_TAGS 32

static inline bool is_longer(Span text, size_t most_characters) {
    if (text.size <= most_characters) return false;
    size_t characters = 0;
    for (size_t i = 0; i < text.size; i++) characters += (text.at[i] & 0xC0) != 0x80;
    return characters > most_characters;
}

/* Without the white space and no-break spaces at its ends. */
static inline Span trimmed(Span text) {
    const uint8_t *at = text.at, *end = at + text.size;
    while (at < end && (Py_ISSPACE(*at) || (end - at > 1 && !memcmp(at, "\u00a0", 2)))) at += 1 + (*at >= 0x80);
    while (at < end && (Py_ISSPACE(end[-1]) || (end - at > 1 && !memcmp(end - 2, "\u00a0", 2)))) end -= 1 + (end[-1] >= 0x80);
    return (Span){at, end - at};
}

/* Reads values that `after_value` has passed over, and so are well formed. */
typedef struct {
    const uint8_t *end;
    uint8_t *spare;
    size_t longest;
} Rereader;

/* Moves past a string, and returns it trimmed. It is empty if it is too long or not UTF-8, or is no string. */
static inline Span reread_string(Rereader *reader, const uint8_t **at) {
    Span text;
    bool is_checked;
    if (!*at || **at != '"' || !(*at = read_quoted(*at, reader->end, &reader->spare, &text, &is_checked))) return (Span){0};
    return (is_checked || is_utf8(text)) && !is_longer(text = trimmed(text), reader->longest) ? text : (Span){0};
}

static inline bool add_fact(Buffer *facts, uint8_t family, Span value) {
    uint8_t head[FACT_HEAD] = {family, value.size >> 7, value.size & 0x7F};
    return !value.size || (append(facts, head, sizeof head) && append(facts, value.at, value.size));
}

static inline int compare_spans(Span a, Span b) {
    return memcmp(a.at, b.at, Py_MIN(a.size, b.size)) ?: (a.size > b.size) - (a.size < b.size);
}

/* The first distinct ones in byte order, so that the order in which they were sent decides nothing. */
static inline bool add_tags(Buffer *facts, Rereader *reader, const uint8_t *at) {
    Span tags[MOST_TAGS + 1];
    size_t count = 0;
    if (!at || *at != '[') return true;
    do {
        if (*(at = after_space(at + 1)) != '"') return true;
        Span tag = reread_string(reader, &at);
        size_t place = count;
        while (tag.size && place && compare_spans(tag, tags[place - 1]) < 0) place--;
        if (!tag.size || (place && are_equal(tag, tags[place - 1]))) continue;
        memmove(tags + place + 1, tags + place, (count - place) * sizeof tag);
        tags[place] = tag, count += count < MOST_TAGS;
    } while (*(at = after_space(at)) == ',');
    for (size_t i = 0; i < count; i++)
        if (!add_fact(facts, TAG_FACT, tags[i])) return false;
    return true;
}

/* "join" or "part", in any case, or else empty. */
static inline Span kind_of_presence(Rereader *reader, const uint8_t *at) {
    static const char *const KINDS[] = {"join", "part"};
    Span given = reread_string(reader, &at);
    for (size_t i = 0; given.size == 4 && i < Py_ARRAY_LENGTH(KINDS); i++) {
        size_t same = 0;
        while (same < given.size && Py_TOLOWER(given.at[same]) == KINDS[i][same]) same++;
        if (same == given.size) return (Span){(const uint8_t *)KINDS[i], same};
    }
    return (Span){0};
}

static inline bool end_facts(Buffer *facts) {
    uint8_t frame[FACTS_FRAME] = {facts->size >> 14, facts->size >> 7 & 0x7F, facts->size & 0x7F, FACTS_END[0], FACTS_END[1]};
    return !facts->size || append(facts, frame, sizeof frame);
}
