/* A text as its reader sees it: spelt, and less colours, tags and stacked marks.
 * Its shape has the kind of each character in that character's place, and then END, which stops every pattern. */
#pragma once

#include "characters.h"

typedef const uint8_t *Shape;

typedef struct {
    Point *points; /* in lower case. The shape keeps the case of ASCII, which links need */
    uint8_t *shape;
    uint32_t *origins; /* where in `typed` each came from, unless the text `is_as_typed` */
    Span typed;
    size_t size;
    bool is_as_typed;
    bool may_link, may_hide; /* has what ends a bare host's name; had what starts something unseen */
} Seen;

/* Sets of kinds. */
enum {
    LATIN = 1 << 0,
    DIGIT = 1 << 1,
    HEX = 1 << 2,
    SPACED = 1 << 3, /* what words are made of, in scripts with spaces */
    UNSPACED = 1 << 4,
    MARKS = 1 << 5,
    LABEL = 1 << 6,      /* of a host's name */
    PARAMETER = 1 << 7,  /* of its name */
    AFTER_HOST = 1 << 8, /* in a link with no scheme */
    IN_LINK = 1 << 9,
    GAP = 1 << 10,       /* between spaced-out letters */
    JOINS = 1 << 11,     /* two parts of a word */
    MAY_HIDE = 1 << 12,  /* starts something that is not seen */
    COLOUR = 1 << 13,    /* of a terminal's code */
    UNDERSCORE = 1 << 14,
    RESPELT = 1 << 15,   /* ASCII that is not its own spelling, and bytes that are not ASCII */
    SLASH = 1 << 16,
    DOT = 1 << 17,
    IN_HOST = 1 << 18,     /* a label in any script */
    PUNCTUATION = 1 << 19, /* which a path may hold, but not in its wide form */
};
typedef uint32_t Sets;
static Sets sets_of[256];

static void add_kinds(const char *kinds, Sets sets) {
    while (*kinds) sets_of[(uint8_t)*kinds++] |= sets;
}

static void fill_sets(void) {
    for (int kind = 0; kind < 256; kind++)
        sets_of[kind] = (kind ? IN_LINK : 0) | (kind >= 0x80 || character(kind)->spelling_size != ITSELF ? RESPELT : 0);
    for (const char *kind = (char[]){' ', '<', '>', '"', '|', '`', '(', ')', '[', ']', PICTURE, TONE, REGION, STOP, SYMBOL, WIDE_DOT,
                                     IDEOGRAPH, KATAKANA, SYLLABLE, END}; *kind; kind++)
        sets_of[(uint8_t)*kind] &= ~IN_LINK;
    add_kinds("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", LATIN | SPACED | LABEL | PARAMETER);
    add_kinds("0123456789", DIGIT | HEX | SPACED | LABEL | PARAMETER | COLOUR);
    add_kinds("abcdefABCDEF", HEX);
    add_kinds("-", LABEL);
    add_kinds("_", PARAMETER | UNDERSCORE);
    add_kinds(";", COLOUR);
    add_kinds("/\\?", AFTER_HOST);
    add_kinds("/\\", SLASH);
    add_kinds((char[]){'.', WIDE_DOT, END}, DOT);
    add_kinds(".,;:!?'()[]~", PUNCTUATION);
    add_kinds(".'_@$", JOINS);
    add_kinds((char[]){ALPHABET, END}, LATIN | SPACED | LABEL);
    add_kinds((char[]){LETTER, END}, SPACED);
    add_kinds((char[]){MARK, END}, MARKS);
    add_kinds((char[]){IDEOGRAPH, KATAKANA, SYLLABLE, END}, UNSPACED);
    add_kinds((char[]){' ', '.', ',', '_', '/', '+', '-', SYMBOL, END}, GAP);
    add_kinds((char[]){'\x01', '\x03', '\x04', '\x1b', '<', '[', JOINER, TAG, TAG_END, MARK, END}, MAY_HIDE);
    for (int kind = 0; kind < 256; kind++)
        if (kind == PICTURE || sets_of[kind] & (SPACED | UNSPACED | MARKS | LABEL | UNDERSCORE)) sets_of[kind] |= IN_HOST;
}

static inline bool is(uint8_t kind, Sets sets) { return sets_of[kind] & sets; }
static inline Point lower(Point point) { return point - 'A' < 26 ? point + ('a' - 'A') : point; }

static inline const uint8_t *origin_of(const Seen *text, Shape at) {
    return text->typed.at + (text->is_as_typed ? (size_t)(at - text->shape) : text->origins[at - text->shape]);
}

/* Whether it was typed as something other than ASCII. */
static inline bool is_styled(const Seen *text, Shape at) { return *origin_of(text, at) >= 0x80; }

/* The character that was typed for it, with any accents and invisible characters that follow. */
static inline Span typed_at(const Seen *text, Shape at) {
    const uint8_t *start = origin_of(text, at), *end = start, *last = text->typed.at + text->typed.size;
    next_point(&end, last);
    for (const uint8_t *next = end; next < last && *next >= 0x80 && !character(next_point(&next, last))->spelling_size;) end = next;
    return (Span){start, end - start};
}

static inline Shape after_all(Shape at, Sets sets) {
    while (is(*at, sets)) at++;
    return at;
}

static inline Shape after_at_most(Shape at, Sets sets, int most) {
    while (most-- && is(*at, sets)) at++;
    return at;
}

static inline Shape after_run(Shape at, uint8_t kind) {
    while (*at == kind) at++;
    return at;
}

/* NULL unless `word` is here, in any case. */
static inline Shape after_word(Shape at, const char *word) {
    for (; *word; word++)
        if (lower(*at++) != (Point)*word) return NULL;
    return at;
}

/* A picture with its tone, and any that are joined to it. */
static inline Shape after_pictures(Shape at) {
    for (at += 1 + (at[1] == TONE); at[0] == JOINER && at[1] == PICTURE;) at += 2 + (at[2] == TONE);
    return at;
}

/* IRC's: a foreground and perhaps a background, each of `least` to `most` digits. */
static Shape after_colours(Shape at, Sets digits, int least, int most) {
    Shape first = after_at_most(at, digits, most);
    if (first - at < least) return at;
    Shape second = *first == ',' ? after_at_most(first + 1, digits, most) : first;
    return second - first > least ? second : first;
}

/* HTML's and BBCode's. `at` itself if there is none, or if it holds a link, which a chat without such tags shows. */
static Shape after_tag(Shape at, uint8_t before_attributes, uint8_t closing) {
    for EACH_WORD(tag, rules.tags) {
        Shape end = after_word(at + 1 + (at[1] == '/'), tag);
        if (end && *end == before_attributes)
            for (Shape first = ++end; end - first < rules.longest_attributes && *end && *end != *at && *end != closing; end++)
                if (*end == '@' || (*end == ':' && is(end[1], SLASH))) break;
        if (end && *end == closing) return end + 1;
    }
    return at;
}

/* Passes over what is seen from `at`, which it sets `*seen` after, and then over what is not. */
static inline Shape after_unseen(Shape at, Shape start, Shape *seen) {
    Shape end;
    *seen = at;
    switch (*at) {
    case PICTURE: /* an emoji is kept whole. A region's flag has 4 to 6 tags */
        end = after_run(at + 1, TAG);
        return *seen = *end == TAG_END && end - at > 4 && end - at <= 7 ? end + 1 : after_pictures(at);
    case JOINER:
    case TAG:
    case TAG_END: return at + 1;
    case '\x01': return at == start && !strncmp((const char *)at + 1, "ACTION", 6) ? at + 7 : at + 1;
    case '\x03': return after_colours(at + 1, DIGIT, 1, 2);
    case '\x04': return after_colours(at + 1, HEX, 6, 6);
    case '\x1b': return at[1] == '[' && *(end = after_at_most(at + 2, COLOUR, rules.longest_colour)) == 'm' ? end + 1 : at + 1;
    case '<':
    case '[': return (end = *at == '<' ? after_tag(at, ' ', '>') : after_tag(at, '=', ']')) > at ? end : (*seen = at + 1);
    case MARK: /* on any other script's letter, none is seen */
        if (at > start && (at[-1] == LETTER || is(at[-1], UNSPACED))) *seen = after_at_most(at, MARKS, rules.most_marks);
        return after_run(at, MARK);
    default: return *seen = at + 1;
    }
}

static void drop_unseen(Seen *text) {
    size_t kept = 0;
    for (Shape at = text->shape, seen, next; *at; at = next) {
        next = after_unseen(at, text->shape, &seen);
        for (; at < seen; at++, kept++) {
            text->points[kept] = text->points[at - text->shape], text->origins[kept] = text->origins[at - text->shape];
            text->shape[kept] = *at;
        }
    }
    text->shape[text->size = kept] = END;
}

/* `text` must have room for MOST_POINTS for each byte, and END. */
static inline void see(Span utf8, Seen *text) {
    Point *restrict points = text->points;
    uint8_t *restrict shape = text->shape;
    uint32_t *restrict origins = text->origins;
    Sets sets = 0;
    size_t size = 0;
    for (uint8_t byte; size < utf8.size && !is(byte = utf8.at[size], RESPELT); size++)
        sets |= sets_of[byte], shape[size] = byte, points[size] = lower(byte);
    if (!(text->is_as_typed = size == utf8.size && !(sets & MAY_HIDE)))
        for (size_t i = 0; i < size; i++) origins[i] = i;
    for (const uint8_t *at = utf8.at + size, *end = utf8.at + utf8.size; at < end;) {
        uint32_t origin = origins[size] = at - utf8.at;
        if (!is(*at, RESPELT)) {
            sets |= sets_of[*at];
            shape[size] = *at, points[size++] = lower(*at++);
            continue;
        }
        Point point = next_point(&at, end);
        const Character *row = character(point);
        bool is_itself = row->spelling_size == ITSELF;
        for (int i = 0; i < (is_itself ? 1 : row->spelling_size); i++, size++) {
            Point spelt = is_itself ? point : listed[row->spelling + i];
            points[size] = lower(spelt), origins[size] = origin;
            sets |= sets_of[shape[size] = kind_of(spelt)];
        }
    }
    shape[size] = END;
    text->typed = utf8, text->size = size, text->may_link = sets & AFTER_HOST, text->may_hide = sets & MAY_HIDE;
    if (text->may_hide) drop_unseen(text);
}
