/* Where a link starts and ends. Whatever is left out of one is read as text, so an early end hides no other link. */
#pragma once

#include "seen.h"

/* Any port is between `host_end` and `path`, which has the parameters and the anchor too.
 * What a browser takes for a user's name is between `user` and `host`. */
typedef struct {
    Shape user, host, host_end, path, end;
} Link;

static inline bool is_among(Point point, const char *ascii) { return point && point < 0x80 && strchr(ascii, point); }

/* A browser takes any number of slashes, either way round. NULL if no scheme starts here. */
static Shape after_scheme(Shape at) {
    for EACH_WORD(scheme, rules.schemes) {
        Shape end = after_word(at, scheme);
        if (end && is(*end, SLASH)) return after_all(end, SLASH);
    }
    return NULL;
}

/* The start of the scheme whose colon is at `end`, if that is at `at` or later. Otherwise `end`. */
static inline Shape before_scheme(Shape at, Shape end) {
    if (*end != ':' || !is(end[1], SLASH)) return end;
    for EACH_WORD(scheme, rules.schemes)
        if ((size_t)(end + 1 - at) >= strlen(scheme) && after_word(end + 1 - strlen(scheme), scheme)) return end + 1 - strlen(scheme);
    return end;
}

/* ---- With nothing before it to announce it, a host's name is in Latin letters ---- */

/* Such as `com` or `xn--p1ai`, or else NULL. */
static inline Shape after_last_label(Shape at) {
    Shape end = after_word(at, "xn--");
    if (end && is(*end, LATIN | DIGIT)) {
        for (end = after_at_most(end, LABEL, rules.longest_label); end[-1] == '-';) end--;
        return end;
    }
    return (end = after_at_most(at, LATIN, rules.longest_last_label)) - at < 2 ? NULL : end;
}

static inline Shape after_port(Shape at) {
    Shape end = *at == ':' ? after_at_most(after_run(at + 1, '0'), DIGIT, 5) : at;
    return end > at + 1 && !is(*end, LATIN | DIGIT) ? end : at;
}

/* It starts a link only if a path or a parameter follows. */
static inline Shape after_host_with_path(Shape at) {
    Shape start = at, end;
    for (int labels = 0; (end = after_at_most(at, LABEL, rules.longest_label)) > at && *end == '.'; at = end + 1)
        if (++labels > rules.most_labels) return NULL;
    if (at == start || !(end = after_last_label(at))) return NULL;
    Shape path = after_port(end);
    if (*path != '?') return is(*path, SLASH) ? end : NULL;
    at = after_at_most(path + 1, PARAMETER, rules.longest_parameter);
    return at > path + 1 && *at == '=' ? end : NULL;
}

/* By itself. A word's rules would cut it at its hyphens, and join a Korean particle to it. NULL if none starts here. */
static Shape after_bare_host(Shape at) {
    Shape host = NULL, end;
    for (int left = rules.most_labels; left && (end = after_at_most(at, LABEL, rules.longest_label)) > at && *end == '.'; left--) {
        end = after_last_label(at = end + 1);
        if (end && !(*end == '.' ? is(end[1], SPACED) : is(*end, LATIN | DIGIT)) && before_scheme(at, end) == end) host = end;
    }
    return host;
}

/* ---- After a scheme or `www.`, it may be in any script ---- */

static inline Shape after_label(Shape at, Sets sets) {
    Shape start = at;
    while (*(at = after_all(at, sets)) == '%' && is(at[1], HEX) && is(at[2], HEX)) at++;
    return before_scheme(start, at);
}

/* A name with two labels is whole. What follows it in another script, or after a full stop of another kind than its
 * own, is the sentence going on, unless more of a link comes after that. */
static Shape after_host(Shape at) {
    if (*at == '[') {
        Shape end = at + 1 + strspn((const char *)at + 1, "0123456789abcdefABCDEF:.");
        return *end == ']' && end > at + 2 ? end + 1 : at;
    }
    Shape first = after_word(at, "www.") ?: at, last = first, end = after_label(first, IN_HOST);
    if (end == first) return first;
    for (Shape label; *end == '.' || *end == WIDE_DOT; last = label) {
        bool is_latin = is(*(label = end + 1), LABEL | UNDERSCORE) || *label == '%';
        Shape next = after_label(label, is_latin ? LABEL | UNDERSCORE : IN_HOST);
        bool is_sure = last == first || (*end == last[-1] && (is_latin || !is(*last, LABEL)));
        bool goes_on = is(*next, SLASH) || (*end == '.' && *next == '.' && is(next[1], LABEL));
        if (next == label || !(goes_on || (is_sure && !is_among(*label, "-_")))) break;
        end = next;
    }
    if (is(*end, SLASH)) return end;
    /* No top-level domain has a dash, an underscore, an emoji or two scripts. */
    Shape top = after_word(last, "xn--") ? after_last_label(last) : NULL;
    top = top ?: after_label(last, is(*last, UNSPACED) ? UNSPACED | MARKS : *last == LETTER ? SPACED | MARKS : LATIN | DIGIT);
    return top == last && last > first ? last - 1 : Py_MIN(top, end);
}

static inline bool starts_link(Shape at) { return after_scheme(at) || after_word(at, "www.") || after_bare_host(at); }

/* Such as `_(film)` or `tags[]`. NULL unless they close, and hold no link and no label of one. */
static Shape after_brackets(Shape at) {
    Shape end = at + 1;
    if (*at == '[') return *(end = after_all(end, PARAMETER)) == ']' && end[1] != '(' ? end + 1 : NULL;
    while (is(*end, at[-1] == '_' ? IN_HOST : LABEL | UNDERSCORE) || is_among(*end, "%.,'+")) end++;
    return *end == ')' && !starts_link(at + 1) ? end + 1 : NULL;
}

/* Another script is part of a path where it starts a segment or a value. */
static Shape after_path(const Seen *text, Shape at, bool is_underlined) {
    Shape start = at;
    for (bool has_letters = false;;) {
        Shape end = at = after_all(at, LATIN | DIGIT);
        if (is(*at, PUNCTUATION) && is_styled(text, at) && !is_styled(text, start)) return at;
        switch (*at) {
        case '(':
        case '[': end = after_brackets(at) ?: at; break;
        case ':': /* a redirector or an archive has another address in its own */
            if ((end = before_scheme(start, at)) < at && !is_among(end[-1], "/=")) return end;
            end = at + 1;
            break;
        case ',':
        case ';': end += !starts_link(at + 1); break;
        case '*':
        case '~': end += at[1] != *at; break;
        case '_':
            end = after_run(at, '_');
            if (!is_underlined || is(*end, LABEL | SLASH) || (*end == '(' && after_word(after_all(end + 1, IN_HOST), ")_"))) break;
            return at;
        case LETTER:
            if ((has_letters |= is_among(at[-1], "/=_-@#+:"))) end++;
            break;
        default:
            if (is(*at, UNSPACED) && is_among(at[-1], "/=_-")) end = after_all(at, UNSPACED | MARKS);
            else end += is(*at, IN_LINK), has_letters &= !is_among(*at, "/=");
        }
        if (end == at) return at;
        at = end;
    }
}

/* Whether it is an address in numbers, or has a dot or an escape, which may be of one. */
static inline bool starts_host(Shape at) {
    Shape end = after_label(at, IN_HOST);
    return *at == '[' || is(*at, DIGIT) || is(*end, DOT) || memchr(at, '%', end - at);
}

/* A browser passes over all up to the last `@`. A mention that follows a link is no host.
 * A wide slash only looks like the start of a path, so the true host may still come after anything that follows one. */
static Shape after_user(const Seen *text, Shape at) {
    Shape host = at;
    for (bool is_plain = !is_styled(text, at - 1), seems_path = false; *at && *at != ' '; at++) {
        if (is_among(*at, "/\\?#") && !(seems_path = is_plain && is_styled(text, at))) break;
        if (!seems_path && !is(*at, IN_LINK) && !is_among(*at, "()")) break;
        if (*at == '@' && starts_host(at + 1)) host = at + 1;
    }
    return host;
}

/* In `https://a.example,@b.example` a browser opens the second site, and a chat client that ends a link at punctuation
 * opens the first. This is the first one's end, or NULL. */
static Shape after_host_in_user(Link link) {
    if (link.user == link.host) return NULL;
    Shape end = after_host(link.user);
    bool has_dot = memchr(link.user, '.', end - link.user) || memchr(link.user, WIDE_DOT, end - link.user);
    return has_dot && is_among(*after_port(end), ",;!'()*~") ? end : NULL;
}

static __attribute__((noinline)) void end_link(const Seen *text, Shape start, Link *link) {
    Shape port = link->host_end + (is(*link->host_end, DOT) && is(*after_port(link->host_end + 1), SLASH));
    link->end = link->path = *port == ':' && is(port[1], SLASH) ? port + 1 : after_port(port);
    if (is_among(*link->path, "/\\?#")) link->end = after_path(text, link->path, start > text->shape && start[-1] == '_');
}

/* False if none starts here. */
static inline bool find_link(const Seen *text, Shape at, Link *link) {
    Shape end;
    link->user = at;
    if (after_word(at, "www.")) link->host_end = after_host(link->host = at);
    else if (!text->may_link) return false;
    else if ((end = after_host_with_path(at))) link->host = at, link->host_end = end;
    else if (*after_all(at, LATIN) == ':' && (end = after_scheme(at))) link->host_end = after_host(link->host = after_user(text, link->user = end));
    else return false;
    return end_link(text, at, link), true;
}
