/* Which texts records/link_readings.py must be asked about. Ordinary text and plain links never need it. */
#pragma once

#include "link_keywords.h"

/* A string, or NULL after an exception. It takes the GIL. */
static PyObject *ask_about(HostReader *reader, PyObject *function, Span text) {
    hold_gil(reader);
    PyObject *answer = reader->has_failed ? NULL : PyObject_CallFunction(function, "N", PyUnicode_DecodeUTF8((char *)text.at, text.size, "replace"));
    reader->has_failed = !answer;
    return answer;
}

static inline Shape next_among(Shape at, const char *kinds) { return (Shape)strpbrk((const char *)at, kinds); }

/* As in `glim[m](https://a.example)er` or `glim<https://a.example|m>er`, which are shown as one word. */
static __attribute__((noinline)) bool may_have_mask_in_word(const Seen *text) {
    const char *shape = (const char *)text->shape, *angle = strchr(shape, '<'), *marks = "*_~|`";
    if (!text->may_link || !(strstr(shape, "](") || (angle && strchr(angle, '|')))) return false;
    if (!strstr(shape, ":/") && !strstr(shape, ":\\")) return false;
    for (Shape at = text->shape, word; (at = next_among(at, "[<)>")); at++) {
        if (*at == ')' || *at == '>') word = at + 1 + strspn((const char *)at + 1, marks);
        else
            for (word = at; word > text->shape && is_among(*--word, marks);) continue;
        if (is(*word, word < at ? SPACED | MARKS : SPACED)) return true;
    }
    return false;
}

/* Sees the text again as its reader does. That is never longer, so it has room. False after an exception. */
static __attribute__((noinline)) bool see_unmasked(HostReader *reader, Bytes *shown, Seen *text) {
    Py_ssize_t size;
    PyObject *answer = ask_about(reader, rules.unmasked, text->typed);
    const char *utf8 = answer ? PyUnicode_AsUTF8AndSize(answer, &size) : NULL;
    if (utf8 && size && (size_t)size <= text->typed.size) {
        shown->size = 0, write_bytes(shown, utf8, size);
        if (!shown->has_failed) see((Span){shown->at, shown->size}, text);
    }
    Py_XDECREF(answer);
    return utf8 && !shown->has_failed;
}

/* Whether a piece between spaces is typed in ASCII, and is a site or a link with nothing odd in it. It may be in
 * brackets or quotes, or have a label of one word. */
static bool is_plain_piece(const Seen *text, Shape start, Shape end) {
    for (Shape at = start; !text->is_as_typed && at < end; at++)
        if (is_styled(text, at) || origin_of(text, at) != origin_of(text, start) + (at - start)) return false;
    while (end > start && is_among(end[-1], ".,;:!?")) end--;
    Shape label = *start == '[' ? after_all(start + 1, LABEL) : start;
    if (label > start && label[0] == ']' && label[1] == '(') start = label + 1;
    for (const char *pair = "()<>\"\""; *pair; pair += 2)
        if (end - start > 2 && *start == pair[0] && end[-1] == pair[1]) start++, end--;
    Shape at = after_scheme(start) ?: start;
    while (at < end && (is(*at, LABEL) || *at == '.')) at++;
    if (at < end && !is(*at, AFTER_HOST)) return false;
    for (bool has_value = false; at < end; at++) {
        has_value |= is_among(*at, "?=#");
        if (*at == '.') return !has_value && after_all(at + 1, LABEL) >= end; /* a file's name */
        if (!is(*at, LABEL) && !is_among(*at, "/?=&#+@") && !(*at == '_' && is(at[1], LABEL))) return false;
    }
    return true;
}

/* Whether a dot, a colon or a bracket here may be part of an address, even of a defanged one. */
static inline bool may_be_in_address(const Seen *text, Shape at) {
    switch (*at) {
    case '.': return at[1] != '.' && at > text->shape && at[-1] != '.' && (is(at[1], IN_HOST) || at[1] == '%');
    case WIDE_DOT: return is(at[1], LATIN);
    case ':': return at > text->shape && is_among(lower(at[-1]), "psc") && at[1] && at[1] != ' ';
    default:
        at += 1 + (at[1] == ' ');
        at = is(*at, DOT) || is_among(*at, ":/") ? at + 1 : after_word(at, "dot");
        return at && is_among(at[*at == ' '], "])}/");
    }
}

static inline bool may_have_other_readings(const Seen *text) {
    static const char signs[] = {'.', ':', '[', '(', '{', (char)WIDE_DOT, END};
    for (Shape at = text->shape; (at = next_among(at, signs)); at++) {
        if (!may_be_in_address(text, at)) continue;
        Shape start = at, end = at + strcspn((const char *)at, " ");
        while (start > text->shape && start[-1] != ' ') start--;
        if (!is_plain_piece(text, start, end)) return true;
        at = end - 1;
    }
    return false;
}
