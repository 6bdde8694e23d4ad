/* The one way to write a link. A plain host is its own name, and records/hosts.py is asked about any other. */
#pragma once

#include "bytes.h"
#include "links.h"

typedef struct {
    Point *at, *end;
} Points;

#define ENDS_SENTENCE ".,;:!?'}*~"
#define HOST_POINTS_A_BYTE 8 /* `0` opens 0.0.0.0 */
#define TEXTS_WITH_GIL 1024  /* a flood has many such hosts, and a busy process is slow to give the GIL back */

/* Starts as zeros. It takes the GIL when it must ask, and keeps it for `texts_left`. */
typedef struct {
    Bytes typed;
    PyGILState_STATE gil;
    int texts_left;
    bool has_failed;
} HostReader;

static inline void let_gil_go(HostReader *reader) {
    if (reader->texts_left) reader->texts_left = 0, PyGILState_Release(reader->gil);
}

static inline void hold_gil(HostReader *reader) {
    if (!reader->texts_left) reader->gil = PyGILState_Ensure();
    reader->texts_left = TEXTS_WITH_GIL;
}

static inline void count_text(HostReader *reader) {
    if (reader->texts_left > 1) reader->texts_left--;
    else let_gil_go(reader);
}

static inline Point *points_at(const Seen *text, Shape at) { return text->points + (at - text->shape); }

static inline Point *write_points(Point *out, Points text) {
    while (text.at < text.end) *out++ = *text.at++;
    return out;
}

/* Typed in ASCII, with no escape and no punycode, and not an address in numbers. */
static bool is_plain_host(const Seen *text, Shape at, Shape end) {
    Shape label = at;
    for (; at < end; at++) {
        if (typed_at(text, at).size > 1 || is_among(*at, "%[") || (at == label && after_word(at, "xn--"))) return false;
        if (*at == '.') label = at + 1;
    }
    return label == end || !is(*label, DIGIT);
}

static Point *write_host(Point *out, HostReader *reader, const Seen *text, Shape at, Shape end) {
    Points spelt = {points_at(text, at), points_at(text, end)};
    if (reader->has_failed || is_plain_host(text, at, end)) return write_points(out, spelt);
    Bytes *typed = &reader->typed;
    typed->size = 0;
    for (Span last = {0}, next; at < end; at++, last = next)
        if ((next = typed_at(text, at)).at != last.at) write_bytes(typed, next.at, next.size);

    hold_gil(reader);
    PyObject *host = typed->has_failed ? NULL : PyObject_CallFunction(rules.opened_host, "NN",
        PyUnicode_DecodeUTF8((char *)typed->at, typed->size, "replace"),
        PyUnicode_FromKindAndData(PyUnicode_4BYTE_KIND, spelt.at, spelt.end - spelt.at));
    if ((reader->has_failed = !host) || (size_t)PyUnicode_GET_LENGTH(host) > HOST_POINTS_A_BYTE * typed->size)
        out = write_points(out, spelt);
    else
        for (Py_ssize_t i = 0; i < PyUnicode_GET_LENGTH(host); i++) *out++ = PyUnicode_READ_CHAR(host, i);
    Py_XDECREF(host);
    return out;
}

static bool starts_with(Points text, const char *ascii) {
    for (; *ascii; ascii++)
        if (text.at == text.end || *text.at++ != (Point)*ascii) return false;
    return true;
}

static inline bool is_just(Points text, const char *ascii) { return (size_t)(text.end - text.at) == strlen(ascii) && starts_with(text, ascii); }

/* Cuts `text` at its first `separator`, and returns what followed that. */
static Points cut_at(Points *text, Point separator) {
    Points rest = *text;
    while (rest.at < rest.end && *rest.at != separator) rest.at++;
    text->end = rest.at;
    return (Points){rest.at + (rest.at < rest.end), rest.end};
}

static inline int hex_digit(Point point) { return point <= '9' ? point - '0' : lower(point) - 'a' + 10; }

/* The byte that is escaped here, or 0. */
static inline uint8_t escaped_byte(const Point *at, const Point *end) {
    bool is_escape = end - at > 2 && *at == '%' && is(kind_of(at[1]), HEX) && is(kind_of(at[2]), HEX);
    return is_escape ? 16 * hex_digit(at[1]) + hex_digit(at[2]) : 0;
}

/* If a letter beyond ASCII is escaped here, writes it as it is spelt when it is typed. Returns the escapes' length. */
static size_t write_escaped_letter(Point **out, const Point *at, const Point *end) {
    uint8_t bytes[UTF8_BYTES], again[UTF8_BYTES];
    for (int i = 0; i < UTF8_BYTES; i++) bytes[i] = end - at > 3 * i ? escaped_byte(at + 3 * i, end) : 0;
    const uint8_t *read = bytes;
    Point point = next_point(&read, bytes + UTF8_BYTES);
    size_t size = write_point(again, point) - again;
    if (point < 0x80 || memcmp(bytes, again, size) || !is(kind_of(point), SPACED | UNSPACED | MARKS)) return 0;
    const Character *row = character(point);
    if (row->spelling_size == ITSELF) *(*out)++ = point;
    else {
        Points spelt = {listed + row->spelling, listed + row->spelling + row->spelling_size};
        for (Point *each = spelt.at; each < spelt.end; each++)
            if (row->spelling_size > 3 * size || !is(kind_of(*each), SPACED | UNSPACED | MARKS)) return 0;
        *out = write_points(*out, spelt);
    }
    return 3 * size;
}

/* Undoes the escapes that change nothing. */
static Points unescaped(Points link) {
    Point *out = link.at;
    for (Point *at = link.at; at < link.end; at++) {
        uint8_t plain = escaped_byte(at, link.end);
        size_t of_letter = plain < 0x80 ? 0 : write_escaped_letter(&out, at, link.end);
        if (of_letter) at += of_letter - 1;
        else if (plain < 0x80 && (is(plain, PARAMETER) || is_among(plain, "-.~"))) *out++ = plain, at += 2;
        else *out++ = *at;
    }
    return (Points){link.at, out};
}

static bool chooses_page(Points pair) {
    cut_at(&pair, '=');
    for EACH_WORD(name, rules.page_parameters)
        if (is_just(pair, name)) return true;
    return false;
}

static int compare_points(const void *first, const void *second) {
    Points a = *(const Points *)first, b = *(const Points *)second;
    while (a.at < a.end && b.at < b.end && *a.at == *b.at) a.at++, b.at++;
    return (a.at < a.end ? (int)*a.at : -1) - (b.at < b.end ? (int)*b.at : -1);
}

/* With `.` and `..` followed as a browser follows them, and with no slash at the end. */
static Point *write_path(Point *out, Points path) {
    Point *start = out;
    for (Point *at = path.at; at < path.end; at++) *at = *at == '\\' ? '/' : *at;
    for (Points segment = cut_at(&path, '/'); segment.at < segment.end; segment = path) {
        path = cut_at(&segment, '/');
        if (is_just(segment, ".."))
            while (out > start && *--out != '/') continue;
        else if (!is_just(segment, ".")) *out++ = '/', out = write_points(out, segment);
    }
    while (out > start && out[-1] == '/') out--;
    return out;
}

static inline Points without_last(Points text, const char *ascii) {
    while (text.end > text.at && is_among(text.end[-1], ascii)) text.end--;
    return text;
}

/* An anchor such as `#/room`, `#!file` or `#@name` chooses a page, and any other a place on one. */
static Point *write_route(Point *out, Points anchor, bool has_page) {
    cut_at(&anchor, '?');
    anchor = without_last(anchor, "/" ENDS_SENTENCE);
    if (anchor.end - anchor.at < 2 || !is_among(*anchor.at, "/!@")) return out;
    if (!has_page) *out++ = '/';
    *out++ = '#';
    return write_points(out, anchor);
}

/* Host, path, and the parameters and anchor that choose the page. A path keeps its case, as shortened links need.
 * Spoils the link's points. `pairs` needs room for half as many as it has. */
static __attribute__((noinline)) Points write_link(Point *out, HostReader *reader, const Seen *text, Link link, Points *pairs) {
    Points host = {out, write_host(out, reader, text, link.host, link.host_end)};
    if (starts_with(host, "www.")) host.at += strlen("www.");
    Points port = {points_at(text, link.host_end), points_at(text, link.path)};
    for (port = cut_at(&port, ':'); port.end - port.at > 1 && *port.at == '0';) port.at++;
    out = host.end;
    if (port.at < port.end && !is_just(port, "80") && !is_just(port, "443")) *out++ = ':', out = write_points(out, port);

    for (Shape at = link.path; at < link.end; at++)
        if (*at < 0x80) *points_at(text, at) = *at;
    Points path = unescaped((Points){points_at(text, link.path), points_at(text, link.end)});
    Points anchor = cut_at(&path, '#');
    path = without_last(path, ENDS_SENTENCE);
    Points query = cut_at(&path, '?');
    Point *site_end = out;
    out = write_path(out, path);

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
    return (Points){host.at, write_route(out, anchor, out > site_end)};
}
