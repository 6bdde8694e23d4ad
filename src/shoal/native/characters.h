/* What each character is to the scanner of keywords, read once from records/characters.txt. One table decides, so
 * every Python and every node agree. A character has a kind; a spelling, which takes away case, style and what cannot
 * be seen; and, if it spells itself, a skeleton, which is the same for all that look alike. */
#pragma once

#include <stdlib.h>

#include "record.h"

#define CODE_POINTS 0x110000
#define MOST_POINTS 18 /* of one spelling or skeleton: U+FDFA is a whole phrase */
#define UTF8_BYTES 4

typedef uint32_t Point;

/* `_Rules` of records/keywords.py, which says what each is. A list is words end to end, and then an empty one. */
static struct {
    unsigned most_keywords, longest_keyword, piece, least_art, symbols_a_letter, most_emphases, most_marks,
        longest_attributes, longest_colour, most_labels, longest_label, longest_last_label, longest_parameter;
    unsigned long long address;
    const char *schemes, *page_parameters, *tags;
    PyObject *opened_host, *unmasked, *other_runs;
} rules;

#define EACH_WORD(word, list) (const char *word = list; *word; word += strlen(word) + 1)

/* An ASCII character is its own kind, and keeps its case until the scanner knows that it is not in a link's path. */
enum {
    END, /* follows a text. NUL is unseen, so no text holds it */
    ALPHABET = 0x80, /* Latin beyond ASCII, and the alphabets that pass for it */
    LETTER,          /* any other letter or digit of a script with spaces */
    MARK,            /* one that belongs to a script; accents that fit any letter are unseen */
    IDEOGRAPH,
    KATAKANA,
    SYLLABLE, /* Thai, Lao, Khmer, Burmese */
    PICTURE,
    TONE,
    REGION,
    JOINER,
    TAG,
    TAG_END,
    STOP, /* punctuation that ends a link */
    SYMBOL,
    WIDE_DOT, /* the ideographic full stop, which ends a sentence or parts a host's labels */
};
static const char *const KIND_NAMES[] = {"alphabet;", "letter;", "mark;",   "ideograph;", "katakana;", "syllable;", "picture;",
                                         "tone;",     "region;", "joiner;", "tag;",       "tag_end;",  "stop;"};

#define ITSELF 0xFF
typedef struct {
    uint16_t spelling, skeleton; /* where they start in `listed` */
    uint8_t spelling_size, skeleton_size, kind;
} Character;

static uint16_t row_of[CODE_POINTS];
static Character characters[1 << 16];
static Point listed[1 << 16];

static inline const Character *character(Point point) { return &characters[row_of[point]]; }
static inline uint8_t kind_of(Point point) { return point < 0x80 ? point : point == 0x3002 ? WIDE_DOT : character(point)->kind; }

/* Reads a field of code points, and the character that ends it. */
static const char *read_points(const char *at, size_t *used, uint16_t *start, uint8_t *size) {
    *start = *used;
    for (char *next; *at && *at != ';' && *at != '\n'; at = next) {
        unsigned long point = strtoul(at, &next, 16);
        if (!point || point >= CODE_POINTS || *used - *start == MOST_POINTS || *used == UINT16_MAX) return NULL;
        listed[(*used)++] = point;
    }
    *size = *used > *start ? *used - *start : ITSELF;
    return *at ? at + 1 : NULL;
}

static bool read_characters(const char *at) {
    size_t rows = 0, used = 0, done = 0;
    while (*at == '#' && (at = strchr(at, '\n')) && at++) continue;
    for (char *kind; at && *at && rows < UINT16_MAX; rows++) {
        size_t first = strtoul(at, &kind, 16);
        if (first < done || first >= CODE_POINTS || *kind++ != ';' || !(at = strchr(kind, ';'))) return false;
        while (done < first) row_of[done++] = rows - 1;
        Character *row = &characters[rows];
        for (row->kind = ALPHABET; row->kind < SYMBOL; row->kind++)
            if (!strncmp(kind, KIND_NAMES[row->kind - ALPHABET], at + 1 - kind)) break;
        if ((at = read_points(at + 1, &used, &row->spelling, &row->spelling_size)))
            at = read_points(at, &used, &row->skeleton, &row->skeleton_size);
        if (!strncmp(kind, "unseen;", 7)) row->spelling_size = 0;
    }
    while (done < CODE_POINTS) row_of[done++] = rows - 1;
    return at && !*at;
}

/* Texts are checked as they arrive, so all that matters here is that damaged ones are never read past their end. */
static inline Point next_point(const uint8_t **at, const uint8_t *end) {
    Point point = *(*at)++;
    if (point < 0x80) return point;
    int more = 1 + (point >= 0xE0) + (point >= 0xF0);
    for (point &= 0x3F >> more; more && *at < end; more--) point = point << 6 | (*(*at)++ & 0x3F);
    return point < CODE_POINTS ? point : 0;
}

static inline uint8_t *write_point(uint8_t *at, Point point) {
    if (point < 0x80) return *at = point, at + 1;
    int more = 1 + (point >= 0x800) + (point >= 0x10000);
    *at++ = 0xFF80 >> more | point >> 6 * more;
    while (more--) *at++ = 0x80 | (point >> 6 * more & 0x3F);
    return at;
}

/* As UTF-8, in at most MOST_POINTS * UTF8_BYTES. */
static inline uint8_t *write_skeleton(uint8_t *at, Point point) {
    const Character *row = character(point);
    if (row->skeleton_size == ITSELF) return write_point(at, point);
    for (int i = 0; i < row->skeleton_size; i++) at = write_point(at, listed[row->skeleton + i]);
    return at;
}

/* The same for one that may not spell itself, as in a host's name. It takes no more room. */
static inline uint8_t *write_likeness(uint8_t *at, Point point) {
    const Character *row = character(point);
    if (row->spelling_size == ITSELF) return write_skeleton(at, point);
    for (int i = 0; i < row->spelling_size; i++) at = write_skeleton(at, listed[row->spelling + i]);
    return at;
}
