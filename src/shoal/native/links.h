/* Where a link starts and ends, and the one way to write it. */
#pragma once

#include "seen.h"

typedef struct {
    Point *at, *end;
} Points;

static Shape after_scheme(Shape at) {
    Shape end = NULL;
    for EACH_WORD(scheme, rules.schemes) end = end ?: after_word(at, scheme);
    return end;
}

/* A host's name starts a link only if a path or a parameter follows. */
static inline Shape after_host(Shape at) {
    Shape start = at, end;
    for (int labels = 0; (end = after_at_most(at, LABEL, rules.longest_label)) > at && *end == '.'; at = end + 1)
        if (++labels > rules.most_labels) return NULL;
    if (at == start) return *end == ':' ? after_scheme(start) : NULL;
    if ((end = after_at_most(at, LATIN, rules.longest_last_label)) - at < 2) return NULL;
    if (*end != '?') return *end == '/' ? end : NULL;
    at = after_at_most(end + 1, PARAMETER, rules.longest_parameter);
    return at > end + 1 && *at == '=' ? end : NULL;
}

/* A host's name by itself, which a word's rules would cut at its hyphens. NULL if none starts here. */
static Shape after_bare_host(Shape at) {
    Shape host = NULL, end;
    for (int left = rules.most_labels; left && (end = after_at_most(at, LABEL, rules.longest_label)) > at && *end == '.'; left--) {
        end = after_at_most(at = end + 1, LATIN, rules.longest_last_label);
        if (end - at >= 2 && !is(end[*end == '.'], SPACED | MARKS)) host = end;
    }
    return host;
}

/* NULL if none starts here. A script without spaces is part of a link where it starts a segment or a value. */
static inline Shape after_link(const Seen *text, Shape at) {
    Shape end = after_word(at, "www.");
    if (!end && !(text->may_link && (end = after_host(at)))) return NULL;
    while (is(*(end = after_all(end, IN_LINK)), UNSPACED) && strchr("/=_-", end[-1])) end = after_all(end, UNSPACED | MARKS);
    return end;
}

static inline bool is_among(Point point, const char *ascii) { return point < 0x80 && strchr(ascii, point); }

static bool starts_with(Points text, const char *ascii) {
    for (; *ascii; ascii++)
        if (text.at == text.end || *text.at++ != (Point)*ascii) return false;
    return true;
}

/* Cuts `text` at its first `separator`, and returns what followed that. */
static Points cut_at(Points *text, Point separator) {
    Points rest = *text;
    while (rest.at < rest.end && *rest.at != separator) rest.at++;
    text->end = rest.at;
    return (Points){rest.at + (rest.at < rest.end), rest.end};
}

static inline int hex_digit(Point point) { return point <= '9' ? point - '0' : lower(point) - 'a' + 10; }

/* Undoes the escapes that change nothing. */
static Points unescaped(Points link) {
    Point *out = link.at;
    for (Point *at = link.at; at < link.end; at++) {
        bool is_escape = *at == '%' && link.end - at > 2 && is_among(at[1], "234567") && is(kind_of(at[2]), HEX);
        Point plain = is_escape ? 16 * hex_digit(at[1]) + hex_digit(at[2]) : ' ';
        if (is(plain, PARAMETER) || is_among(plain, "-.~")) *out++ = plain, at += 2;
        else *out++ = *at;
    }
    return (Points){link.at, out};
}

static bool chooses_page(Points pair) {
    cut_at(&pair, '=');
    for EACH_WORD(name, rules.page_parameters)
        if ((size_t)(pair.end - pair.at) == strlen(name) && starts_with(pair, name)) return true;
    return false;
}

static int compare_points(const void *first, const void *second) {
    Points a = *(const Points *)first, b = *(const Points *)second;
    while (a.at < a.end && b.at < b.end && *a.at == *b.at) a.at++, b.at++;
    return (a.at < a.end ? (int)*a.at : -1) - (b.at < b.end ? (int)*b.at : -1);
}

static inline Point *write_points(Point *out, Points text) {
    while (text.at < text.end) *out++ = *text.at++;
    return out;
}

/* Host, path and the parameters that choose the page. A path keeps its case, as shortened links need.
 * Spoils `link`. `out` needs room for one more than it holds, and `pairs` for half as many. */
static Point *write_link(Point *out, Points link, Points *pairs) {
    link = unescaped(link);
    cut_at(&link, '#');
    while (link.end > link.at && is_among(link.end[-1], ".,;:!?')]}*~`")) link.end--;
    Points query = cut_at(&link, '?'), host = link;
    while (host.at < host.end && !starts_with(host, "://")) host.at++;
    host.at = host.at < host.end ? host.at + strlen("://") : link.at;
    Points path = cut_at(&host, '/');
    for (Point *at = host.at; at < host.end; at++) *at = lower(*at);
    if (starts_with(host, "www.")) host.at += strlen("www.");

    Point *start = out;
    out = write_points(out, host);
    *out++ = '/';
    for (out = write_points(out, path); out > start && out[-1] == '/';) out--;

    size_t kept = 0;
    for (Points pair = query; pair.at < pair.end; pair = query) {
        query = cut_at(&pair, '&');
        if (starts_with(query, "amp;")) query.at += strlen("amp;"); /* as Slack and HTML write an ampersand */
        if (chooses_page(pair)) pairs[kept++] = pair;
    }
    qsort(pairs, kept, sizeof *pairs, compare_points);
    for (size_t i = 0; i < kept; i++) {
        *out++ = i ? '&' : '?';
        out = write_points(out, pairs[i]);
    }
    return out;
}
