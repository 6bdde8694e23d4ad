/* Cuts a text into keywords: words, hashtags, links, emoji and art. It takes the GIL only for an unusual link.
 * tests/native/plain_keywords.py states the same rules as regular expressions. */
#pragma once

#include "readings.h"

/* Starts as zeros, and serves for any number of texts. `keywords` are those of the last, and so are the counts of
 * its characters that are `in_keywords` and that are only `symbols`.
 * If it `is_for_search`, a run of a script without spaces is one keyword, of any length, and it notes whether the
 * text `has_readings` beside this one. `shown` holds a text whose masked links have been taken out of its words. */
typedef struct {
    Seen text;
    HostReader hosts;
    Bytes shown;
    bool is_for_search, has_readings;
    Point *links, *links_end;
    Points *pairs, *keywords;
    size_t room, count, in_keywords, symbols;
} Scanner;

typedef enum { NOTHING, LINK, HOST, SPACED_OUT, WHOLE, RUN, EMPHASISED, PAIRS, TRIPLES } Token;

static inline Shape after_spaced_out(Shape at) {
    uint8_t gap = at[1];
    Shape end = at + 1;
    while (end[0] == gap && is(end[1], LATIN)) end += 2;
    for (; end - at >= 5; end -= 2)
        if (!is(end[*end == '.' || *end == '\''], SPACED)) return end;
    return NULL;
}

static inline size_t emphasis_size(Shape at) {
    return *at == '*' || *at == '~' || *at == '`' ? 1 : 2 * ((*at == '_' || *at == '|') && at[1] == *at);
}

static inline Shape after_spaced_word(Shape at, Token *token) {
    *token = WHOLE;
    for (Shape so_far = NULL;;) {
        Shape part = at, end = at = after_all(at, SPACED | MARKS);
        if (*at == ' ') return at;
        if (*at == ':') return (end = before_scheme(part, at)) > part ? end : so_far ?: at;
        so_far = at;
        for (int left = rules.most_emphases; left && emphasis_size(end); left--) end += emphasis_size(end);
        if (end > at && is(*end, SPACED)) at = end, *token = EMPHASISED;
        else if (is(*at, JOINS) && is(at[1], SPACED)) at++;
        else return at;
    }
}

static inline Shape after_script(Shape at) {
    for (uint8_t script = *at; *at == script || *at == MARK;) at++;
    return at;
}

/* The token that starts here. NOTHING is one character. */
static inline Shape after_token(const Scanner *scanner, Shape at, Token *token, Link *link) {
    Shape end;
    if (is(*at, LABEL) && find_link(&scanner->text, at, link)) return *token = LINK, link->end;
    if (is(*at, LATIN) && is(at[1], GAP) && (end = after_spaced_out(at))) return *token = SPACED_OUT, end;
    if (is(*at, SPACED)) {
        end = after_all(at, SPACED | MARKS);
        Shape latin = *at == LETTER ? after_script(at) : at, host = *end == '.' || *end == '-' ? after_bare_host(latin) : NULL;
        if (host && latin > at) return *token = WHOLE, latin;
        end = after_spaced_word(at, token);
        bool is_host = host && (host >= end || *host == '\'' || host[strspn((const char *)host, "*~`_|")] == LETTER);
        return is_host ? (*token = HOST, host) : end;
    }
    switch (*at) {
    case '#':
        if (after_scheme(at + 1)) break;
        if (is(at[1], SPACED)) return after_spaced_word(at + 1, token);
        if (is(at[1], UNSPACED) && scanner->is_for_search) return *token = WHOLE, at + 1;
        if (is(at[1], UNSPACED)) return *token = EMPHASISED, after_all(at + 1, SPACED | UNSPACED | MARKS | UNDERSCORE);
        break;
    case KATAKANA: return *token = RUN, after_script(at);
    case IDEOGRAPH: return *token = PAIRS, after_script(at);
    case SYLLABLE: return *token = TRIPLES, after_script(at);
    case PICTURE:
        end = after_run(at + 1, TAG);
        return *token = WHOLE, end > at + 1 && *end == TAG_END ? end + 1 : after_pictures(at);
    case REGION:
        if (at[1] == REGION) return *token = WHOLE, at + 2;
    }
    return *token = NOTHING, at + 1;
}

static inline void add_keyword(Scanner *scanner, Point *at, Point *end) {
    if (scanner->count < rules.most_keywords)
        scanner->keywords[scanner->count++] = (Points){at, end - at > rules.longest_keyword ? at + rules.longest_keyword : end};
}

static void add_pieces(Scanner *scanner, Point *at, Point *end) {
    for (; end - at > rules.piece; at += rules.piece) add_keyword(scanner, at, at + rules.piece);
    if (at < end) add_keyword(scanner, at, end);
}

/* Without spaces or a dictionary, a phrase is known by its short runs, which are the same in any sentence. */
static void add_overlapping(Scanner *scanner, Shape at, Shape end, int length) {
    Shape last = at;
    while (length-- && last < end) last = after_run(last + 1, MARK);
    for (;; at = after_run(at + 1, MARK), last = after_run(last + 1, MARK)) {
        add_keyword(scanner, points_at(&scanner->text, at), points_at(&scanner->text, last));
        if (last == end) return;
    }
}

static void add_link(Scanner *scanner, Link link) {
    Points written = write_link(scanner->links_end, &scanner->hosts, &scanner->text, link, scanner->pairs);
    if (written.at < written.end) add_keyword(scanner, written.at, scanner->links_end = written.end);
}

/* Rewrites the token's points in place. Its shape stays. */
static inline void add_token(Scanner *scanner, Token token, Shape at, Shape end, const Link *link) {
    Point *first = points_at(&scanner->text, at), *last = first + (end - at), *out = first;
    switch (token) {
    case WHOLE: return add_keyword(scanner, first, last);
    case EMPHASISED:
        for (Point *point = first; point < last;) {
            size_t hidden = emphasis_size(at + (point - first));
            if (hidden) point += hidden;
            else *out++ = *point++;
        }
        return add_keyword(scanner, first, out);
    case SPACED_OUT:
        for (ptrdiff_t i = 0; i < end - at; i += 2) *out++ = first[i];
        return add_pieces(scanner, first, out);
    case LINK:
        if ((end = after_host_in_user(*link))) add_link(scanner, (Link){link->user, link->user, end, after_port(end), after_port(end)});
        return add_link(scanner, *link);
    case HOST:
        out = scanner->links_end;
        return add_keyword(scanner, out, scanner->links_end = write_host(out, &scanner->hosts, &scanner->text, at, end));
    case RUN:
    case PAIRS:
    case TRIPLES:
        if (scanner->is_for_search) scanner->keywords[scanner->count++] = (Points){first, last};
        else if (token == RUN) add_keyword(scanner, first, last);
        else add_overlapping(scanner, at, end, token == PAIRS ? 2 : 3);
        return;
    case NOTHING: return;
    }
}

/* The strokes are what lies between tokens and spaces. */
static void add_art(Scanner *scanner) {
    Shape stroke = scanner->text.shape, at = stroke;
    for (Shape end; *at; at = end) {
        Token token;
        Link link;
        end = after_token(scanner, at, &token, &link);
        if (token == NOTHING && *at != ' ') continue;
        add_pieces(scanner, points_at(&scanner->text, stroke), points_at(&scanner->text, at));
        stroke = end;
    }
    add_pieces(scanner, points_at(&scanner->text, stroke), points_at(&scanner->text, at));
}

static void release_scanner(Scanner *scanner) {
    free(scanner->text.points), free(scanner->text.shape), free(scanner->text.origins);
    free(scanner->hosts.typed.at), free(scanner->shown.at), scanner->hosts.typed = scanner->shown = (Bytes){0};
    free(scanner->links), free(scanner->pairs), free(scanner->keywords);
}

static bool make_room(Scanner *scanner, size_t points) {
    if (points <= scanner->room) return true;
    release_scanner(scanner);
    scanner->text = (Seen){malloc(points * sizeof(Point)), malloc(points), malloc(points * sizeof(uint32_t))};
    scanner->links = malloc(points * sizeof(Point));
    scanner->pairs = malloc((points / 2 + 1) * sizeof(Points));
    scanner->keywords = malloc(rules.most_keywords * sizeof(Points));
    bool fits = scanner->text.points && scanner->text.shape && scanner->text.origins && scanner->links && scanner->pairs && scanner->keywords;
    scanner->room = fits ? points : 0;
    return fits;
}

static inline bool is_art(size_t in_keywords, size_t symbols) {
    return symbols >= rules.least_art && symbols >= rules.symbols_a_letter * in_keywords;
}

/* Finds the keywords, as spelt, in text order and with repeats; then any art. False for want of memory, or after an exception. */
static inline bool scan(Scanner *scanner, Span utf8) {
    if (!make_room(scanner, (utf8.size + 1) * MOST_POINTS)) return false;
    count_text(&scanner->hosts);
    see(utf8, &scanner->text);
    scanner->has_readings = scanner->is_for_search && may_have_other_readings(&scanner->text);
    if (scanner->text.may_hide && may_have_mask_in_word(&scanner->text) && !see_unmasked(&scanner->hosts, &scanner->shown, &scanner->text))
        return false;
    scanner->count = 0, scanner->links_end = scanner->links;
    size_t in_keywords = 0, symbols = 0;
    for (Shape at = after_run(scanner->text.shape, ' '), end; *at; at = after_run(end, ' ')) {
        if (scanner->count == rules.most_keywords) break;
        if (is(*at, SPACED) && *(end = after_all(at, SPACED | MARKS)) == ' ' && end > at + 1) { /* most tokens are plain words */
            in_keywords += end - at, add_keyword(scanner, points_at(&scanner->text, at), points_at(&scanner->text, end));
            continue;
        }
        Token token;
        Link link;
        end = after_token(scanner, at, &token, &link);
        if (token == NOTHING) symbols++;
        else in_keywords += end - at, add_token(scanner, token, at, end, &link);
    }
    scanner->in_keywords = in_keywords, scanner->symbols = symbols;
    if (scanner->count < rules.most_keywords && is_art(in_keywords, symbols)) add_art(scanner);
    return !scanner->hosts.has_failed;
}

/* A text's keywords are those of its pieces between spaces, unless it is art, has too many or other readings, or a rule
 * reaches over a space. Only tags, masked links and spaced-out letters do that, and the last need a piece that ENDS_ALONE
 * before one that IS_ALONE. */
enum { ENDS_ALONE = 1, IS_ALONE = 2, NEEDS_ITS_TEXT = 4 };

static inline int reach_of_piece(const Scanner *scanned) {
    const Seen *piece = &scanned->text;
    if (piece->may_hide || scanned->has_readings || strcspn((char *)piece->shape, " ") < piece->size || is_art(scanned->in_keywords, scanned->symbols))
        return NEEDS_ITS_TEXT;
    if (!piece->size || !is(piece->shape[piece->size - 1], LATIN)) return 0;
    return piece->size == 1 ? ENDS_ALONE | IS_ALONE : is(piece->shape[piece->size - 2], SPACED) ? 0 : ENDS_ALONE;
}
