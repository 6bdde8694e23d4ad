/* JSON Lines to a blob of canonical records. The wording of each rejection is in records/parse.py.
 *
 * It works without the GIL until a line needs Python. */
#include "facts.h"
#include "folded.h"
#include "row.h"

#define EXACT_BELOW (1ULL << 53) /* a larger float may have lost its last digits */
#define MOST_DIGITS 19           /* that always fit in 64 bits */
#define MOST_FRAMING 56          /* a record's bytes besides its strings */
#define RELAY_BITS 10
#define LINES_WITH_GIL 16

enum { USER, TS, ID, ROOM, TEXT, RELAY, SAME_AS, NICK, FIELDS, OTHER = FIELDS };
enum { KIND, TAGS, CREATED, VIA, FACTS };
enum { FOLDED, SPELT, EXACT }; /* as `IdForm` */
static const char *const NAMES[FIELDS] = {"user", "ts", "id", "room", "text", "relay", "same_as", "nick"};

typedef struct {
    enum { ABSENT, STRING, INTEGER, REAL } kind; /* null is absent */
    Span text;
    double number;
    char digits[24];
} Value;

/* A whole second as it was written, and in the digits of epoch seconds. */
typedef struct {
    uint8_t text[40];
    char digits[16];
    size_t size;
} Second;

typedef struct {
    Py_ssize_t longest_line, longest_name, longest_text;
    double latest_s, least_age_s;
    PyObject *epoch_seconds, *exact;
    Folding folding;
    int refuses_padding, id_form;

    const uint8_t *end;
    uint8_t *spare;
    Buffer blob, rows, user, same_as, facts, stripped;
    PyObject *relays, *relay_places, *rejected;
    struct {
        const char *name; /* which `relays` keeps */
        uint32_t size, place;
    } recent_relays[1 << RELAY_BITS];
    Gil gil;
    Second seconds[10]; /* by their last digit */

    Value values[FIELDS];
    Span sent_as;
    bool has_facts;
    const uint8_t *fact_values[FACTS]; /* if it `has_facts`: where each starts in the line, or NULL */
    Rereader rereader;
    const char *problem; /* NULL while the line is sound, and after an exception */
    int field;
} Parser;

static bool fails(Parser *parser, const char *problem, int field) {
    parser->problem = problem, parser->field = field;
    return false;
}

/* ---- From the line's text to its values ---- */

static inline int field_named(Span key) {
#define IS(name) (key.size == sizeof name - 1 && !memcmp(key.at, name, sizeof name - 1))
    return IS("id") ? ID : IS("ts") ? TS : IS("user") ? USER : IS("room") ? ROOM : IS("text") ? TEXT
         : IS("relay") ? RELAY : IS("nick") ? NICK : IS("same_as") ? SAME_AS : OTHER;
}

/* A fact's value is passed over like any unknown field's, so none can get a line rejected. */
static inline void note_if_fact(Parser *parser, Span key, const uint8_t *value) {
    int fact = IS("created") ? CREATED : IS("tags") ? TAGS : IS("kind") ? KIND : IS("via") ? VIA : FACTS;
    if (fact == FACTS) return;
    if (!parser->has_facts) memset(parser->fact_values, 0, sizeof parser->fact_values);
    parser->has_facts = true, parser->fact_values[fact] = value;
}

/* The nearest double. Digits that a double holds exactly, over a power of ten, are rounded only once. */
static inline double number_in(Parser *parser, Span token) {
    uint64_t digits = 0, scale = 1, step = 1;
    size_t i = 0;
    for (; i < token.size && i < MOST_DIGITS; i++) {
        if (is_digit(token.at[i])) digits = digits * 10 + (token.at[i] - '0'), scale *= step;
        else if (token.at[i] == '.') step = 10;
        else break;
    }
    char *rest;
    need_gil(&parser->gil);
    if (i == token.size && digits <= EXACT_BELOW) return (double)digits / (double)scale;
    return PyOS_string_to_double((const char *)token.at, &rest, NULL);
}

static inline bool read_field(Parser *parser, int field, const uint8_t **place, uint8_t **spare) {
    Value *value = &parser->values[field];
    const uint8_t *at = *place;
    bool is_checked, is_integer;
    if (*at == '"') {
        if (!(*place = read_quoted(at, parser->end, spare, &value->text, &is_checked)))
            return fails(parser, "syntax", OTHER);
        if (!is_checked && !is_utf8(value->text)) return fails(parser, "encoding", field);
        value->kind = STRING;
        if (!parser->refuses_padding && field != TEXT && field != TS) value->text = trimmed(value->text);
        size_t longest = field == TEXT ? parser->longest_text
                         : field == TS ? parser->longest_line
                                       : parser->longest_name;
        return !(is_longer(value->text, longest) || (field == USER && !value->text.size)) ||
               fails(parser, "must", field);
    }
    if (*at == '-' || is_digit(*at)) {
        if (!(*place = after_number(at, &is_integer))) return fails(parser, "syntax", OTHER);
        value->kind = is_integer && field != TS ? INTEGER : REAL;
        value->text = (Span){at, *place - at};
        value->number = value->kind == REAL ? number_in(parser, value->text) : 0;
        if (is_integer && value->text.size == 2 && !memcmp(at, "-0", 2)) value->text = (Span){at + 1, 1};
        if (value->number == -1.0 && PyErr_Occurred()) return false;
        return (field != TEXT && isfinite(value->number)) || fails(parser, "must", field);
    }
    int depth = 0;
    if (*at != '[' && *at != '{' && !(*place = after_value(at, parser->end, *spare, &depth)))
        return fails(parser, "syntax", OTHER);
    value->kind = ABSENT;
    return (*at == 'n' && field != USER && field != TS) || fails(parser, "must", field);
}

/* Stops at the first problem. Otherwise `*place` moves to the end of the line. */
static bool read_line(Parser *parser, const uint8_t **place) {
    for (int field = 0; field < FIELDS; field++) parser->values[field].kind = ABSENT;
    uint8_t *spare = parser->spare;
    parser->has_facts = false;
    const uint8_t *at = after_space(*place);
    if (*at != '{') return fails(parser, "syntax", OTHER);
    at = after_space(at + 1);
    for (bool more = *at != '}'; more;) {
        Span key;
        bool unused;
        if (*at != '"' || !(at = read_quoted(at, parser->end, &spare, &key, &unused)) || *(at = after_space(at)) != ':')
            return fails(parser, "syntax", OTHER);
        at = after_space(at + 1);
        int field = field_named(key), depth = 0;
        if (field != OTHER) {
            if (!read_field(parser, field, &at, &spare)) return false;
        } else {
            note_if_fact(parser, key, at);
            if (!(at = after_value(at, parser->end, spare, &depth))) return fails(parser, depth > DEEPEST ? "depth" : "syntax", OTHER);
        }
        if ((more = *(at = after_space(at)) == ',')) at = after_space(at + 1);
    }
    if (*at != '}') return fails(parser, "syntax", OTHER);
    parser->rereader.spare = spare;
    if (!parser->values[USER].kind) return fails(parser, "missing", USER);
    if (!parser->values[TS].kind) return fails(parser, "missing", TS);
    *place = at = after_space(at + 1);
    return *at == '\n' || at == parser->end || fails(parser, "syntax", OTHER);
}

/* ---- From its values to a record ---- */

static inline bool is_padded(Span text) { return trimmed(text).size != text.size; }

/* Leaves the field's string in its `text`. A data frame writes a column of integers that has gaps as whole floats. */
static inline bool make_string(Parser *parser, int field, bool is_optional) {
    Value *value = &parser->values[field];
    switch (value->kind) {
    case STRING:
        return !parser->refuses_padding || field == TEXT || !is_padded(value->text) || fails(parser, "padded", field);
    case ABSENT: value->text = (Span){(const uint8_t *)"", 0}; return is_optional || fails(parser, "missing", field);
    case INTEGER: return value->text.size <= (size_t)parser->longest_name || fails(parser, "digits", field);
    default:
        if (fabs(value->number) >= EXACT_BELOW || value->number != (long long)value->number)
            return fails(parser, "must", field);
        value->text = (Span){(uint8_t *)value->digits, sprintf(value->digits, "%lld", (long long)value->number)};
        return true;
    }
}

/* Only an id that ends as a former holder's name does can differ from what `exact` makes of it. */
static bool make_exact(Parser *parser, Buffer *out, Span *name) {
    if (name->size < 2 || memcmp(name->at + name->size - 2, "Z)", 2)) return true;
    Py_ssize_t size;
    need_gil(&parser->gil);
    PyObject *answer = PyObject_CallFunction(parser->exact, "s#", name->at, (Py_ssize_t)name->size);
    const char *key = answer ? PyUnicode_AsUTF8AndSize(answer, &size) : NULL;
    out->size = 0;
    bool is_done = key && append(out, key, size);
    Py_XDECREF(answer);
    *name = (Span){out->at, out->size};
    return is_done;
}

static inline bool make_name(Parser *parser, int field, Buffer *out) {
    Span *name = &parser->values[field].text;
    if (!make_string(parser, field, false) || !reserve(out, name->size)) return false;
    if (field == USER) parser->sent_as = *name;
    if (parser->id_form == EXACT) return make_exact(parser, out, name);
    uint8_t all = 0;
    for (size_t i = 0; i < name->size; i++) all |= name->at[i], out->at[i] = Py_TOLOWER(name->at[i]);
    if (all < 0x80) return name->at = out->at, true;
    need_gil(&parser->gil);
    return fold_name(&parser->folding, out, name);
}

/* Asks `epoch_seconds`. If that refuses the time, its ValueError is left set. */
static bool ask_time(Parser *parser, const Value *value, double *ts) {
    need_gil(&parser->gil);
    PyObject *given = value->kind == REAL ? PyFloat_FromDouble(value->number)
                                          : PyUnicode_FromStringAndSize((const char *)value->text.at, value->text.size);
    PyObject *seconds = given ? PyObject_CallOneArg(parser->epoch_seconds, given) : NULL;
    if (seconds) *ts = PyFloat_AsDouble(seconds);
    Py_XDECREF(given);
    Py_XDECREF(seconds);
    return !PyErr_Occurred() || (PyErr_ExceptionMatches(PyExc_ValueError) && fails(parser, "time", TS));
}

/* A time such as 2026-01-31T09:00:00.25+01:00 is its fraction past the same text without one, and the lines of a
 * request share a few of those. False if the time has another shape, or is wrong. */
static bool recall_time(Parser *parser, Span text, double *ts) {
    static const char SHAPE[] = "0000-00-00T00:00:00";
    const size_t front = sizeof SHAPE - 1;
    if (text.size < front || text.size > sizeof parser->seconds[0].text) return false;
    for (size_t i = 0; i < front; i++)
        if (SHAPE[i] == '0' ? !is_digit(text.at[i]) : text.at[i] != SHAPE[i] && (SHAPE[i] != 'T' || text.at[i] != ' '))
            return false;

    Second key = {0};
    size_t zone = front;
    if (zone + 1 < text.size && text.at[zone] == '.' && is_digit(text.at[zone + 1]))
        for (zone++; zone < text.size && is_digit(text.at[zone]);) zone++;
    for (size_t i = zone; i < text.size; i++)
        if (!memchr(i == zone ? "Z+-" : "0123456789:", text.at[i], i == zone ? 3 : 11)) return false;
    if (text.size - zone > sizeof "+00:00" - 1) return false;
    memcpy(key.text, text.at, front);
    memcpy(key.text + front, text.at + zone, text.size - zone);

    Second *known = &parser->seconds[text.at[front - 1] - '0'];
    if (memcmp(known->text, key.text, sizeof key.text)) {
        double whole;
        if (!ask_time(parser, &(Value){STRING, {key.text, front + text.size - zone}}, &whole)) {
            if (parser->problem) PyErr_Clear();
            parser->problem = NULL;
            return false;
        }
        key.size = sprintf(key.digits, "%.0f", whole);
        *known = key;
    }
    char number[sizeof key.digits + sizeof key.text] = {0};
    memcpy(number, known->digits, sizeof known->digits);
    memcpy(number + known->size, text.at + front, zone - front);
    *ts = number_in(parser, (Span){(uint8_t *)number, known->size + zone - front});
    return *ts > 0 && *ts <= parser->latest_s;
}

static inline bool make_time(Parser *parser, const Value *value, double *ts) {
    if (value->kind == REAL && value->number > 0 && value->number <= parser->latest_s) return *ts = value->number, true;
    if (value->kind == STRING && recall_time(parser, value->text, ts)) return true;
    need_gil(&parser->gil);
    return !PyErr_Occurred() && ask_time(parser, value, ts);
}

static inline uint8_t *put_string_size(uint8_t *out, size_t size) {
    return size < 32 ? put_size(out, FIXSTR | size, 0, 0) : put_size(out, STR8 + wider(size), size, 1 << wider(size));
}

static inline uint8_t *put_bytes(uint8_t *out, Span bytes) {
    memcpy(out, bytes.at, bytes.size);
    return out + bytes.size;
}

static inline uint8_t *put_string(uint8_t *out, Span string) { return put_bytes(put_string_size(out, string.size), string); }

/* The nick, then the user as it was sent unless that is its folded form, and then the facts. */
static inline uint8_t *put_shown(uint8_t *out, const Parser *parser, Span nick) {
    Span sent_as = parser->sent_as, facts = {parser->facts.at, parser->facts.size};
    bool is_spelt = parser->id_form != FOLDED && !are_equal(parser->values[USER].text, sent_as);
    out = put_bytes(put_string_size(out, nick.size + is_spelt * (sent_as.size + SPELLING_FRAME) + facts.size), nick);
    if (is_spelt) {
        out = put_bytes(out, sent_as);
        *out++ = sent_as.size >> 7, *out++ = sent_as.size & 0x7F;
        out = put_bytes(out, (Span){(const uint8_t *)SPELLING_END, 2});
    }
    return facts.size ? put_bytes(out, facts) : out;
}

static inline uint8_t *put_float(uint8_t *out, double number) {
    uint64_t bits = __builtin_bswap64(load64((const uint8_t *)&number));
    *out = FLOAT64;
    memcpy(out + 1, &bits, sizeof bits);
    return out + 9;
}

static bool put_alias(Parser *parser, Row *row) {
    Value *values = parser->values;
    if (values[TEXT].kind && values[TEXT].text.size) return fails(parser, "both", OTHER);
    if (!make_name(parser, SAME_AS, &parser->same_as)) return false;
    if (!reserve(&parser->blob, MOST_FRAMING + values[USER].text.size + values[SAME_AS].text.size)) return false;
    uint8_t *start = parser->blob.at + parser->blob.size, *out = start;
    *out++ = FIXARRAY + ALIAS_FIELDS, *out++ = ALIAS_TAG;
    out = put_string(put_float(put_string(out, values[USER].text), row->ts), values[SAME_AS].text);
    row->size = out - start;
    return true;
}

static inline Span digits_of(uint64_t number, uint8_t *end) {
    uint8_t *at = end;
    do *--at = '0' + number % 10;
    while (number /= 10);
    return (Span){at, end - at};
}

/* Some senders give the message's own time that name, and a relay's `ts` may differ from it a little. */
static bool add_created(Parser *parser, double ts) {
    const uint8_t *at = parser->fact_values[CREATED];
    Value given = {at && is_digit(*at) ? REAL : STRING};
    uint8_t digits[24];
    double created;
    bool unused;
    given.text = given.kind == REAL ? (Span){at, after_number(at, &unused) - at} : reread_string(&parser->rereader, &at);
    if (!given.text.size || !is_digit(*given.text.at) || are_equal(given.text, parser->values[TS].text)) return true;
    if (given.kind == REAL && (given.number = number_in(parser, given.text)) == -1.0) return false;
    if (make_time(parser, &given, &created))
        return created < 1 || created > ts - parser->least_age_s ||
               add_fact(&parser->facts, CREATED_FACT, digits_of(created, digits + sizeof digits));
    if (!parser->problem) return false;
    return PyErr_Clear(), parser->problem = NULL, true;
}

/* Only a join or a part has a `kind`, and its id is among its facts. */
static bool make_facts(Parser *parser, const Row *row, Span kind, Span id) {
    Buffer *facts = &parser->facts;
    return add_created(parser, row->ts) && add_fact(facts, ID_FACT, id) && add_fact(facts, KIND_FACT, kind) &&
           add_tags(facts, &parser->rereader, parser->fact_values[TAGS]) &&
           add_fact(facts, VIA_FACT, reread_string(&parser->rereader, &parser->fact_values[VIA])) && end_facts(facts);
}

/* One with no id has its whole second for one. */
static bool put_presence(Parser *parser, Row *row, Span kind) {
    Value *values = parser->values;
    uint8_t second[24];
    if (!values[ROOM].kind) return fails(parser, "roomless", ROOM);
    if (!make_string(parser, ID, true) || !make_string(parser, ROOM, false)) return false;
    Span user = values[USER].text, room = values[ROOM].text;
    if (!make_facts(parser, row, kind, values[ID].text.size ? values[ID].text : digits_of(row->ts, second + sizeof second)) ||
        !reserve(&parser->blob, MOST_FRAMING + user.size + room.size + parser->sent_as.size + parser->facts.size))
        return false;
    uint8_t *start = parser->blob.at + parser->blob.size, *out = start;
    *out++ = FIXARRAY + PRESENCE_FIELDS, *out++ = PRESENCE_TAG;
    out = put_string(put_float(put_string(out, user), row->ts), room);
    row->size = put_shown(out, parser, (Span){room.at, 0}) - start;
    return true;
}

static inline bool put_message(Parser *parser, Row *row) {
    Value *values = parser->values;
    if (values[SAME_AS].kind && !values[TEXT].kind) return fails(parser, "neither", SAME_AS);
    if (values[ID].kind && !values[ID].text.size) return fails(parser, "must", ID);
    if (!make_string(parser, ID, false) || !make_string(parser, ROOM, false) || !make_string(parser, TEXT, false))
        return false;
    Span user = values[USER].text, id = values[ID].text, room = values[ROOM].text, text = values[TEXT].text;
    Span nick = values[NICK].text, sent_as = parser->sent_as;
    size_t shown_size = nick.size + sent_as.size + parser->facts.size;
    if (!reserve(&parser->blob, MOST_FRAMING + user.size + id.size + room.size + text.size + shown_size)) return false;
    uint8_t *start = parser->blob.at + parser->blob.size, *out = start;
    *out++ = FIXARRAY + MESSAGE_FIELDS, *out++ = MESSAGE_TAG;
    out = put_float(put_string(put_string(out, user), id), row->ts);
    out = put_shown(put_string(put_string(out, room), text), parser, nick);
    row->size = out - start, row->id_hash = xxh3(id.at, id.size);
    return true;
}

/* While an upgrade is unfinished, a line is taken as the older nodes take it, and listed if that loses anything. */
static bool put_with_facts(Parser *parser, Row *row) {
    Value *text = &parser->values[TEXT];
    Span none = {0}, kind = text->kind && text->text.size ? none : kind_of_presence(&parser->rereader, parser->fact_values[KIND]);
    if (parser->id_form != FOLDED)
        return kind.size ? put_presence(parser, row, kind) : make_facts(parser, row, none, none) && put_message(parser, row);
    if (kind.size && !text->kind) return fails(parser, "upgrading", OTHER);
    if (!make_facts(parser, row, kind, none)) return false;
    bool loses_any = parser->facts.size;
    parser->facts.size = 0;
    return put_message(parser, row) && (!loses_any || append(&parser->stripped, &row->line, sizeof row->line));
}

/* The relay's place in `relays`, which starts with None, or -1 after an exception. */
static inline Py_ssize_t place_of_relay(Parser *parser, Span relay) {
    if (!relay.size) return 0;
    __auto_type recent = &parser->recent_relays[xxh3(relay.at, relay.size) >> (64 - RELAY_BITS)];
    if (recent->size == relay.size && !memcmp(recent->name, relay.at, relay.size)) return recent->place;
    need_gil(&parser->gil);
    Py_ssize_t next = PyList_GET_SIZE(parser->relays), place = -1;
    PyObject *name = PyUnicode_FromStringAndSize((const char *)relay.at, relay.size),
             *number = PyLong_FromSsize_t(next);
    PyObject *found = name && number ? PyDict_SetDefault(parser->relay_places, name, number) : NULL;
    if (found) place = PyLong_AsSsize_t(found);
    if (place == next && PyList_Append(parser->relays, name) < 0) place = -1;
    const char *kept = place > 0 ? PyUnicode_AsUTF8(PyList_GET_ITEM(parser->relays, place)) : NULL;
    if (kept) recent->name = kept, recent->size = relay.size, recent->place = place;
    else place = -1;
    Py_XDECREF(name);
    Py_XDECREF(number);
    return place;
}

static bool add_record(Parser *parser, int64_t line) {
    Value *values = parser->values;
    Row row = {.line = line, .start = parser->blob.size};
    if (!make_name(parser, USER, &parser->user) || !make_time(parser, &values[TS], &row.ts)) return false;
    if (!make_string(parser, RELAY, true) || !make_string(parser, NICK, true)) return false;
    bool is_alias = values[SAME_AS].kind && values[SAME_AS].text.size;
    parser->facts.size = 0;
    if (!(is_alias ? put_alias(parser, &row) : parser->has_facts ? put_with_facts(parser, &row) : put_message(parser, &row)))
        return false;
    row.name_hash = xxh3(values[USER].text.at, values[USER].text.size);
    row.relay = place_of_relay(parser, values[RELAY].text);
    parser->blob.size += row.size;
    return row.relay >= 0 && append(&parser->rows, &row, sizeof row);
}

/* ---- The body ---- */

static bool reject(Parser *parser, int64_t line, Span text) {
    PyObject *detail;
    need_gil(&parser->gil);
    if (!strcmp(parser->problem, "time")) {
        PyObject *type, *error, *traceback;
        PyErr_Fetch(&type, &error, &traceback);
        PyErr_NormalizeException(&type, &error, &traceback);
        detail = PyObject_Str(error);
        Py_XDECREF(type);
        Py_XDECREF(error);
        Py_XDECREF(traceback);
    } else if (!strcmp(parser->problem, "syntax")) {
        detail = PyBytes_FromStringAndSize((const char *)text.at, text.size);
    } else {
        detail = PyUnicode_FromString(parser->field == OTHER ? "" : NAMES[parser->field]);
    }
    PyObject *rejection = Py_BuildValue("LsN", (long long)line, parser->problem, detail);
    bool is_listed = rejection && PyList_Append(parser->rejected, rejection) == 0;
    Py_XDECREF(rejection);
    return is_listed;
}

static bool parse_lines(Parser *parser, const uint8_t *start, int64_t line) {
    for (const uint8_t *stop; start < parser->end; start = stop + 1, line++) {
        const uint8_t *text = after_word(start, "\xEF\xBB\xBF") ?: start;
        if (!parser->gil.released && !parser->gil.steps_left--) parser->gil.released = release_gil(parser->end - start);
        parser->problem = NULL, stop = text;
        bool is_sound = read_line(parser, &stop);
        if (!is_sound) {
            if (!parser->problem) return false;
            stop = memchr(text, '\n', parser->end - text) ?: parser->end;
            const uint8_t *filled = text;
            while (filled < stop && Py_ISSPACE(*filled)) filled++;
            if (filled == stop) continue;
        }
        if (stop - start > parser->longest_line) is_sound = fails(parser, "length", OTHER);
        if (is_sound && add_record(parser, line)) continue;
        if (!parser->problem || !reject(parser, line, (Span){text, stop - text})) return false;
    }
    return true;
}

static PyObject *parse(PyObject *module, PyObject *args) {
    PyObject *body, *parsed = NULL;
    long long first_line;
    Parser parser = {.gil = {NULL, LINES_WITH_GIL, LINES_WITH_GIL}, .folding.gil = &parser.gil};
    if (!PyArg_ParseTuple(args, "SL(nnnddOOOO)pi", &body, &first_line, &parser.longest_line, &parser.longest_name,
                          &parser.longest_text, &parser.latest_s, &parser.least_age_s, &parser.epoch_seconds, &parser.folding.fold,
                          &parser.folding.starts_piece, &parser.exact, &parser.refuses_padding, &parser.id_form))
        return NULL;
    const uint8_t *start = (const uint8_t *)PyBytes_AS_STRING(body); /* bytes always end in a zero */
    size_t size = PyBytes_GET_SIZE(body);
    Buffer spare = {0};
    parser.end = start + size;
    parser.rereader = (Rereader){parser.end, NULL, parser.longest_name};
    if ((parser.relays = Py_BuildValue("[O]", Py_None)) && (parser.relay_places = PyDict_New()) &&
        (parser.rejected = PyList_New(0)) && reserve(&spare, size) && reserve(&parser.blob, size) &&
        reserve(&parser.rows, size / 2)) {
        parser.spare = spare.at;
        bool is_parsed = parse_lines(&parser, start, first_line);
        need_gil(&parser.gil);
        if (is_parsed)
            parsed = Py_BuildValue("NNOON", bytes_of(&parser.blob), bytes_of(&parser.rows), parser.relays, parser.rejected,
                                   bytes_of(&parser.stripped));
    }
    Buffer *buffers[] = {&spare, &parser.blob, &parser.rows, &parser.user, &parser.same_as, &parser.facts, &parser.stripped};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(buffers); i++) PyMem_RawFree(buffers[i]->at);
    Py_XDECREF(parser.relays);
    Py_XDECREF(parser.relay_places);
    Py_XDECREF(parser.rejected);
    return parsed;
}

static PyObject *count_line_feeds(PyObject *module, PyObject *args) {
    PyObject *body;
    Py_ssize_t start, stop, count = 0;
    if (!PyArg_ParseTuple(args, "Snn", &body, &start, &stop)) return NULL;
    PySlice_AdjustIndices(PyBytes_GET_SIZE(body), &start, &stop, 1);
    const char *at = PyBytes_AS_STRING(body) + start, *end = PyBytes_AS_STRING(body) + stop;
    for (; at < end && (at = memchr(at, '\n', end - at)); at++) count++;
    return PyLong_FromSsize_t(count);
}

MODULE(lines, find_hashes, FUNCTION(parse), FUNCTION(count_line_feeds))
