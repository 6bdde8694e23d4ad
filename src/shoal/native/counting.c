/* The loops of counting that go over every row of a range, or over every sighting of its disputed messages. */
#include "buffer.h"
#include "sightings.h"

enum { AHEAD = 16, MOST_SIGHTINGS = 512, MOST_GUESSES = 4, LINE = 64 };

/* ---- Keys that occur twice ---- */

/* Two bits for each value of a key's leading bits: it has been seen, and it has been seen again. */
HOT static size_t keep_met(const uint64_t *keys, int64_t *places, size_t count, uint64_t odd, uint64_t *cells, int bits) {
    for (size_t i = 0; i < count; i++) {
        if (i + AHEAD < count) __builtin_prefetch(cells + (keys[places[i + AHEAD]] * odd >> (64 - bits)) / 32);
        uint64_t cell = keys[places[i]] * odd >> (64 - bits), seen = 1ULL << cell % 32 * 2;
        cells[cell / 32] |= seen | (cells[cell / 32] & seen) << 1;
    }
    size_t kept = 0;
    for (size_t i = 0; i < count; i++) {
        if (i + AHEAD < count) __builtin_prefetch(cells + (keys[places[i + AHEAD]] * odd >> (64 - bits)) / 32);
        uint64_t cell = keys[places[kept] = places[i]] * odd >> (64 - bits);
        kept += cells[cell / 32] >> (cell % 32 * 2 + 1) & 1;
    }
    return kept;
}

static PyObject *maybe_repeated(PyObject *module, PyObject *args) {
    Py_buffer b[2];
    if (!PyArg_ParseTuple(args, "y*w*", b, b + 1)) return NULL;
    if (b[0].len != b[1].len) return released(b, 2, NULL, "each key needs a place");
    size_t count = ITEMS(b[0], uint64_t);
    for (size_t i = 0; i < count; i++) ((int64_t *)b[1].buf)[i] = i;
    for (uint64_t turn = 1; count && turn <= 3; turn++) {
        int bits = Py_MAX(64 - __builtin_clzll(count) + (int)turn, 5);
        uint64_t *cells = PyMem_Calloc((size_t)1 << (bits - 5), sizeof *cells);
        if (!cells) return released(b, 2, PyErr_NoMemory(), NULL);
        count = keep_met(b[0].buf, b[1].buf, count, mixed(turn) | 1, cells, bits);
        PyMem_Free(cells);
    }
    return released(b, 2, PyLong_FromSize_t(count), NULL);
}

/* ---- The fingerprint ---- */

enum { NAMES, USER, FIRST_COLUMN, COLUMNS = FIRST_COLUMN + 4 };

static PyObject *fingerprint(PyObject *module, PyObject *args) {
    Py_buffer b[COLUMNS];
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*y*", b, b + 1, b + 2, b + 3, b + 4, b + 5)) return NULL;
    const uint32_t *user = b[USER].buf;
    size_t rows = ITEMS(b[USER], uint32_t);
    bool fits = true;
    for (int column = FIRST_COLUMN; column < COLUMNS; column++) fits &= ITEMS(b[column], uint64_t) == rows;
    uint64_t sum = 0;
    for (size_t row = 0; row < rows && (fits = fits && user[row] < ITEMS(b[NAMES], uint64_t)); row++) {
        uint64_t hash = ((uint64_t *)b[NAMES].buf)[user[row]];
        for (int column = FIRST_COLUMN; column < COLUMNS; column++) hash = mixed(hash) + ((uint64_t *)b[column].buf)[row];
        sum += mixed(hash);
    }
    return released(b, COLUMNS, fits ? PyLong_FromUnsignedLongLong(sum) : NULL, "the columns do not fit each other");
}

/* ---- Messages on whose time most relays agree. The two structures are as in identity/majority.py. ---- */

typedef struct {
    double ts;
    int32_t row, agreeing, strays, listed;
} Majority;

typedef struct {
    double ts, error;
    int32_t message, row;
    uint32_t mark, other;
} Stray;

typedef struct {
    size_t count, repeats;
    bool has_one_name;
    Stray *strays;
    double ts[MOST_SIGHTINGS];
    uint32_t mark[MOST_SIGHTINGS];
    int32_t row[MOST_SIGHTINGS];
} Seen;

/* A store is two buffers: its records, and where each starts. The span is empty if there is no such record. */
static inline Span record_at(const Py_buffer *stores, size_t count, uint64_t place) {
    uint64_t store = place >> 32, number = (uint32_t)place;
    if (store >= count / 2 || number + 1 >= ITEMS(stores[2 * store + 1], uint64_t)) return (Span){0};
    const uint64_t *start = (uint64_t *)stores[2 * store + 1].buf + number;
    bool fits = start[0] <= start[1] && start[1] <= (size_t)stores[2 * store].len;
    return fits ? (Span){(uint8_t *)stores[2 * store].buf + *start, start[1] - *start} : (Span){0};
}

/* False unless the record has the first one's id, room and text, and each relay is named and gives a single time.
 * A sighting that has been seen already becomes a stray with no error. */
static inline bool add_record(Seen *seen, Span record, int32_t number, int32_t row, Message *first) {
    Message message;
    Packed packed;
    size_t before = seen->count;
    if (!record.size || !is_sighted(record.at, record.at + record.size)) return false;
    if (!read_sightings(record.at, record.at + record.size, &message, &packed) || packed.count > MOST_SIGHTINGS - before - seen->repeats) return false;
    if (!before) *first = message;
    else if (!are_equal(message.id, first->id) || !are_equal(message.room, first->room) || !are_equal(message.text, first->text)) return false;
    else seen->has_one_name &= are_equal(message.user, first->user) && are_equal(message.nick, first->nick);
    const Packed own = packed; /* whose fields the stores below cannot change */
    int64_t last = -1, is_odd = 0;
    for (size_t i = 0; i < own.count; i++) {
        Sighting one = sighting_at(&own, i);
        seen->ts[before + i] = as_time(one.time), seen->mark[before + i] = one.mark, seen->row[before + i] = row;
        is_odd |= one.mark <= last, last = one.mark;
    }
    seen->count += before ? 0 : own.count;
    for (size_t i = before; before && i < before + own.count; i++) {
        uint32_t same = 0;
        for (uint32_t other = 0; other < (uint32_t)before; other++) same |= seen->mark[other] == seen->mark[i] ? other + 1 : 0;
        if (!same) seen->ts[seen->count] = seen->ts[i], seen->mark[seen->count++] = seen->mark[i];
        else if (seen->ts[same - 1] != seen->ts[i]) return false;
        else seen->strays[seen->repeats++] = (Stray){seen->ts[i], 0, number, row, seen->mark[i], 0};
    }
    return !is_odd && last != NO_RELAY && (seen->has_one_name || !seen->repeats);
}

/* The time that has `below` others before it, of those from `least` on. */
static double ranked(const Seen *seen, double least, size_t below) {
    double found = INFINITY;
    for (size_t i = 0; i < seen->count; i++) {
        size_t through = 0;
        for (size_t other = 0; other < seen->count; other++) through += (seen->ts[other] >= least) & (seen->ts[other] <= seen->ts[i]);
        if (through > below && seen->ts[i] < found) found = seen->ts[i];
    }
    return found;
}

/* Its row is -1 if there is none. Times within `margin` of the line between agreeing and not are left to the caller. */
static inline Majority majority_of(const Seen *seen, double agree, const Py_buffer *listed, int32_t message) {
    const double margin = agree / 100;
    for (size_t guess = 0; guess < Py_MIN(seen->count, MOST_GUESSES); guess++) {
        Majority found = {.row = -1};
        Stray *strays = seen->strays + seen->repeats;
        double centre = seen->ts[(seen->count / 2 + guess) % seen->count];
        uint64_t from = as_bits(Py_MAX(centre - agree, 0)), width = as_bits(centre + agree) - from, low = UINT64_MAX, high = 0;
        uint32_t other = NO_RELAY;
        for (size_t i = 0; i < seen->count; i++) {
            uint64_t after = as_bits(seen->ts[i]) - from, agrees = after <= width;
            low = Py_MIN(low, after), high = Py_MAX(high, after & -agrees), other = Py_MIN(other, seen->mark[i] | (uint32_t)(agrees - 1));
            found.agreeing += agrees, found.listed += agrees & ((uint8_t *)listed->buf)[seen->mark[i] & (listed->len - 1)];
        }
        if (2 * (size_t)found.agreeing <= seen->count) continue;
        double least = as_time(from + low), most = as_time(from + high);
        bool is_plain = most - least < agree - margin;
        double median = NAN;
        for (size_t i = 0; is_plain && i < seen->count; i++) {
            double ts = seen->ts[i];
            if (as_bits(ts) - (from + low + 1) < high - low) continue;
            if (ts == least) {
                if (found.row < 0) found.row = seen->row[i];
                is_plain = seen->has_one_name || found.row == seen->row[i];
                continue;
            }
            is_plain = ts < least - agree - margin || ts > most + agree + margin;
            if (isnan(median) && rint(ts - least) != rint(ts - most)) median = ranked(seen, least, (found.agreeing - 1) / 2);
            int32_t place = found.strays++;
            for (; place && strays[place - 1].ts > ts; place--) strays[place] = strays[place - 1];
            strays[place] = (Stray){ts, rint(ts - (isnan(median) ? least : median)), message, seen->row[i], seen->mark[i], other};
        }
        found.ts = least;
        if (is_plain) return found;
        break;
    }
    return (Majority){.row = -1};
}

enum { PLACES, ENDS, LISTED, OUT, BUFFERS };

HOT static bool find_majorities(const Py_buffer *b, const Py_buffer *stores, size_t count, double agree, Buffer *strays) {
    const uint64_t *places = b[PLACES].buf, *ends = b[ENDS].buf;
    size_t rows = ITEMS(b[PLACES], uint64_t), row = 0;
    Seen seen;
    Message first = {0};
    for (size_t message = 0; message < ITEMS(b[ENDS], uint64_t); message++) {
        if (ends[message] > rows || !reserve(strays, MOST_SIGHTINGS * sizeof(Stray))) return false;
        bool is_plain = true;
        seen.count = seen.repeats = 0, seen.has_one_name = true, seen.strays = (Stray *)(strays->at + strays->size);
        for (; row < ends[message]; row++) {
            Span coming = row + AHEAD < rows ? record_at(stores, count, places[row + AHEAD]) : (Span){0};
            for (size_t at = 0; at < Py_MIN(coming.size, 8 * LINE); at += LINE) __builtin_prefetch(coming.at + at);
            is_plain = is_plain && add_record(&seen, record_at(stores, count, places[row]), message, row, &first);
        }
        Majority *out = (Majority *)b[OUT].buf + message;
        *out = is_plain ? majority_of(&seen, agree, b + LISTED, message) : (Majority){.row = -1};
        if (out->row >= 0) strays->size += (seen.repeats + out->strays) * sizeof(Stray);
    }
    return true;
}

/* The buffers of the tuple's items, or NULL with an error. */
static Py_buffer *buffers_of(PyObject *given) {
    size_t count = PyTuple_Size(given), held = 0;
    Py_buffer *stores = PyMem_Calloc(count + 1, sizeof *stores);
    if (!stores) return (void *)PyErr_NoMemory();
    while (held < count && !PyObject_GetBuffer(PyTuple_GetItem(given, held), stores + held, PyBUF_SIMPLE)) held++;
    if (held < count) released(stores, held, NULL, NULL), PyMem_Free(stores);
    return held < count ? NULL : stores;
}

static PyObject *majorities(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    PyObject *given, *answer = NULL;
    double agree;
    if (!PyArg_ParseTuple(args, "O!y*y*y*dw*", &PyTuple_Type, &given, b + PLACES, b + ENDS, b + LISTED, &agree, b + OUT)) return NULL;
    size_t count = PyTuple_Size(given);
    Py_buffer *stores = buffers_of(given);
    if (!stores) return released(b, BUFFERS, NULL, NULL);
    bool fits = ITEMS(b[OUT], Majority) == ITEMS(b[ENDS], uint64_t) && ITEMS(b[PLACES], uint64_t) <= INT32_MAX && b[LISTED].len;
    Buffer strays = {0};
    if (fits && find_majorities(b, stores, count, agree, &strays)) answer = bytes_of(&strays);
    while (count--) PyBuffer_Release(stores + count);
    PyMem_Free(stores), PyMem_RawFree(strays.at);
    return released(b, BUFFERS, answer, "the messages do not fit the rows");
}

/* ---- Records end to end ---- */

static PyObject *gathered(PyObject *module, PyObject *args) {
    Py_buffer b;
    PyObject *given;
    if (!PyArg_ParseTuple(args, "O!y*", &PyTuple_Type, &given, &b)) return NULL;
    Py_buffer *stores = buffers_of(given);
    if (!stores) return released(&b, 1, NULL, NULL);
    const uint64_t *places = b.buf;
    size_t count = PyTuple_Size(given), rows = ITEMS(b, uint64_t), row = 0, size = 0;
    for (Span record; row < rows && (record = record_at(stores, count, places[row])).size; row++) size += record.size;
    PyObject *blob = row == rows ? PyBytes_FromStringAndSize(NULL, size) : Py_NewRef(Py_None);
    uint8_t *out = blob && row == rows ? (uint8_t *)PyBytes_AsString(blob) : NULL;
    for (row = 0; out && row < rows; row++) {
        Span record = record_at(stores, count, places[row]);
        out = put_bytes(out, record.at, record.size);
    }
    while (count--) PyBuffer_Release(stores + count);
    PyMem_Free(stores);
    return released(&b, 1, blob, NULL);
}

MODULE(counting, NULL, FUNCTION(maybe_repeated), FUNCTION(fingerprint), FUNCTION(majorities), FUNCTION(gathered))
