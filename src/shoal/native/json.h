/* Reads the values of one line of JSON. The text ends in a line feed or a zero, which no token can hold, so only the
 * scan of eight bytes at a time needs to know where. A reader returns the place after its value, or NULL if malformed.
 */
#pragma once

#include "record.h"

#define DEEPEST 1000

static inline bool is_digit(uint8_t byte) { return (uint8_t)(byte - '0') < 10; }

static inline const uint8_t *after_space(const uint8_t *at) {
    while (*at <= ' ' && (*at == ' ' || *at == '\t' || *at == '\r')) at++;
    return at;
}

static inline const uint8_t *after_word(const uint8_t *at, const char *word) {
    for (; *word; word++)
        if (*at++ != (uint8_t)*word) return NULL;
    return at;
}

static inline const uint8_t *after_digits(const uint8_t *at) {
    if (!is_digit(*at)) return NULL;
    while (is_digit(*at)) at++;
    return at;
}

static inline const uint8_t *after_number(const uint8_t *at, bool *is_integer) {
    at += *at == '-';
    if ((at[0] == '0' && is_digit(at[1])) || !(at = after_digits(at))) return NULL;
    *is_integer = *at != '.' && (*at | 0x20) != 'e';
    if (*at == '.' && !(at = after_digits(at + 1))) return NULL;
    return (*at | 0x20) == 'e' ? after_digits(at + 1 + (at[1] == '+' || at[1] == '-')) : at;
}

#define EACH_BYTE(value) (0x0101010101010101ULL * (value))

/* The next quote, backslash or control character. The bytes before it are ORed into `seen`. */
static inline const uint8_t *next_special(const uint8_t *at, const uint8_t *end, uint64_t *seen) {
    for (; end - at >= 8; at += 8) {
        uint64_t word = load64(at);
        uint64_t low = ((word ^ EACH_BYTE(0x02)) - EACH_BYTE(0x21)) | ((word ^ EACH_BYTE('\\')) - EACH_BYTE(1));
        uint64_t found = low & ~word & EACH_BYTE(0x80); /* flipping bit 1 puts the quote just above the controls */
        if (found) {
            *seen |= word & (found ^ (found - 1));
            return at + __builtin_ctzll(found) / 8;
        }
        *seen |= word;
    }
    while (*at >= ' ' && *at != '"' && *at != '\\') *seen |= *at++;
    return at;
}

/* The value of a \uXXXX escape, or -1. */
static inline int32_t code_unit(const uint8_t *at) {
    static const uint8_t ONE_MORE[256] = {
        ['0'] = 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, ['A'] = 11, 12, 13, 14, 15, 16, ['a'] = 11, 12, 13, 14, 15, 16};
    if (at[0] != '\\' || at[1] != 'u') return -1;
    int32_t unit = 0;
    for (int i = 2; i < 6; i++) {
        if (!ONE_MORE[at[i]]) return -1;
        unit = unit << 4 | (ONE_MORE[at[i]] - 1);
    }
    return unit;
}

static inline uint8_t *put_utf8(uint8_t *out, uint32_t point) {
    int more = (point >= 0x80) + (point >= 0x800) + (point >= 0x10000);
    *out++ = more ? (0xFF80 >> more | point >> 6 * more) : point;
    while (more--) *out++ = 0x80 | (point >> 6 * more & 0x3F);
    return out;
}

static inline const uint8_t *read_escape(const uint8_t *at, uint8_t **out) {
    static const uint8_t MEANS[256] = {
        ['"'] = '"', ['\\'] = '\\', ['/'] = '/', ['b'] = '\b', ['f'] = '\f', ['n'] = '\n', ['r'] = '\r', ['t'] = '\t'};
    if (at[0] == '\\' && MEANS[at[1]]) {
        *(*out)++ = MEANS[at[1]];
        return at + 2;
    }
    int32_t point = code_unit(at);
    if (point < 0 || (point & 0xFC00) == 0xDC00) return NULL;
    if ((point & 0xFC00) == 0xD800) {
        int32_t second = code_unit(at += 6);
        if (second < 0 || (second & 0xFC00) != 0xDC00) return NULL;
        point = 0x10000 + ((point & 0x3FF) << 10 | (second & 0x3FF));
    }
    *out = put_utf8(*out, point);
    return at + 6;
}

/* `at` is the opening quote. A string with escapes is written out at `*spare`, which moves on by less than its length.
 * `is_checked` says that it needs no check for UTF-8, since it holds only ASCII and escapes. */
static inline const uint8_t *read_quoted(const uint8_t *at, const uint8_t *end, uint8_t **spare, Span *string,
                                         bool *is_checked) {
    uint64_t seen = 0;
    const uint8_t *start = at + 1;
    at = next_special(start, end, &seen);
    *string = (Span){start, at - start};
    if (*at != '"') {
        uint8_t *out = *spare;
        for (;;) {
            memcpy(out, start, at - start);
            out += at - start;
            if (*at == '"') break;
            do {
                if (!(at = read_escape(at, &out))) return NULL;
            } while (*at == '\\');
            at = next_special(start = at, end, &seen);
        }
        *string = (Span){*spare, out - *spare};
        *spare = out;
    }
    *is_checked = !(seen & EACH_BYTE(0x80));
    return at + 1;
}

static inline bool is_utf8(Span text) {
    for (const uint8_t *at = text.at, *end = at + text.size; at < end;) {
        uint8_t first = *at;
        if (first < 0x80) {
            uint64_t high = end - at >= 8 ? load64(at) & EACH_BYTE(0x80) : 0x8000;
            at += high ? __builtin_ctzll(high) / 8 : 8;
        } else if (first < 0xE0) {
            if (first < 0xC2 || end - at < 2 || (at[1] & 0xC0) != 0x80) return false;
            at += 2;
        } else if (first < 0xF0) {
            if (end - at < 3 || (at[1] & 0xC0) != 0x80 || (at[2] & 0xC0) != 0x80) return false;
            if (first == 0xE0 ? at[1] < 0xA0 : first == 0xED && at[1] >= 0xA0) return false; /* overlong; surrogate */
            at += 3;
        } else {
            if (first > 0xF4 || end - at < 4 || ((at[1] ^ 0x80) | (at[2] ^ 0x80) | (at[3] ^ 0x80)) & 0xC0) return false;
            if (first == 0xF0 ? at[1] < 0x90 : first == 0xF4 && at[1] >= 0x90) return false; /* overlong; too high */
            at += 4;
        }
    }
    return true;
}

/* Passes over any value, whose strings may be in any encoding. `depth` is left above DEEPEST if that is why it failed.
 */
static const uint8_t *after_value(const uint8_t *at, const uint8_t *end, uint8_t *spare, int *depth) {
    Span string;
    bool unused;
    switch (*at) {
    case '"': return read_quoted(at, end, &spare, &string, &unused);
    case 't': return after_word(at, "true");
    case 'f': return after_word(at, "false");
    case 'n': return after_word(at, "null");
    case '[':
    case '{': break;
    default: return after_number(at, &unused);
    }
    uint8_t closing = *at == '[' ? ']' : '}';
    if (++*depth > DEEPEST) return NULL;
    at = after_space(at + 1);
    for (bool more = *at != closing; more;) {
        if (closing == '}') {
            if (*at != '"' || !(at = after_value(at, end, spare, depth)) || *(at = after_space(at)) != ':') return NULL;
            at = after_space(at + 1);
        }
        if (!(at = after_value(at, end, spare, depth))) return NULL;
        if ((more = *(at = after_space(at)) == ',')) at = after_space(at + 1);
    }
    if (*at != closing) return NULL;
    --*depth;
    return at + 1;
}
