/* Blobs: counting and splitting them, their union, and the MessagePack list that they are stored as. */
#include "buffer.h"
#include "bytes.h"
#include "record.h"
#include "row.h"

enum { ARRAY16 = 0xDC, ARRAY32 };

/* Takes the next record off the front of `rest`. False at its end, and where it is wrong, which leaves it not empty. */
static inline bool next_record(Span *rest, Span *record, double *ts) {
    const uint8_t *next = read_record(rest->at, rest->at + rest->size, ts);
    if (!next) return false;
    *record = (Span){rest->at, next - rest->at};
    *rest = (Span){next, rest->size - record->size};
    return true;
}

typedef struct {
    size_t records, framing;
} Extent;

static bool measure(Span blob, Extent *extent) {
    Span record;
    double ts;
    PyThreadState *state = release_gil(blob.size / 16);
    while (next_record(&blob, &record, &ts)) extent->records++, extent->framing += 1 + (1 << wider(record.size));
    take_gil(state);
    return !blob.size || not_a_blob();
}

static PyObject *count(PyObject *module, PyObject *blobs) {
    Extent extent = {0};
    PyObject *each, *iterator = PyObject_GetIter(blobs);
    for (bool is_sound = iterator; is_sound && (each = PyIter_Next(iterator));) {
        Span blob;
        is_sound = span_of(each, &blob) && measure(blob, &extent);
        Py_DECREF(each);
    }
    Py_XDECREF(iterator);
    return PyErr_Occurred() ? NULL : PyLong_FromSize_t(extent.records);
}

static PyObject *split(PyObject *module, PyObject *bytes) {
    Span blob, record;
    Extent extent = {0};
    double ts;
    PyObject *records = span_of(bytes, &blob) && measure(blob, &extent) ? PyList_New(extent.records) : NULL;
    for (size_t i = 0; records && next_record(&blob, &record, &ts); i++) {
        PyObject *one = PyBytes_FromStringAndSize((const char *)record.at, record.size);
        if (one) PyList_SET_ITEM(records, i, one);
        else Py_CLEAR(records);
    }
    return records;
}

static PyObject *rows(PyObject *module, PyObject *bytes) {
    Span blob, record, name;
    Extent extent = {0};
    if (!span_of(bytes, &blob) || !measure(blob, &extent)) return NULL;
    PyObject *all = PyBytes_FromStringAndSize(NULL, extent.records * sizeof(Row));
    if (!all) return NULL;
    PyThreadState *state = release_gil(blob.size);
    Row row = {0}, *out = (Row *)PyBytes_AS_STRING(all);
    for (; next_record(&blob, &record, &row.ts); row.start += record.size) {
        bool has_name = (record.at[1] <= ALIAS_TAG || record.at[1] == PRESENCE_TAG) && read_string(record.at + 2, blob.at, &name);
        row.size = record.size, row.name_hash = has_name ? xxh3(name.at, name.size) : 0;
        *out++ = row;
    }
    take_gil(state);
    return all;
}

static PyObject *slot_runs(PyObject *module, PyObject *args) {
    PyObject *bytes;
    long long window_s;
    Span blob, record;
    if (!PyArg_ParseTuple(args, "SL", &bytes, &window_s) || !span_of(bytes, &blob)) return NULL;
    PyThreadState *state = release_gil(blob.size);
    Bytes runs = {0};
    Row run = {0};
    for (double ts, since = 0, until = 0; next_record(&blob, &record, &ts); run.size += record.size) {
        if (since <= ts && ts < until) continue;
        if (run.size) write_bytes(&runs, &run, sizeof run);
        run = (Row){.ts = ts, .start = run.start + run.size};
        since = floor(floor(ts) / window_s) * window_s, until = since + window_s;
    }
    if (run.size) write_bytes(&runs, &run, sizeof run);
    take_gil(state);
    PyObject *all = blob.size         ? not_a_blob()
                    : runs.has_failed ? PyErr_NoMemory()
                                      : PyBytes_FromStringAndSize((char *)runs.at, runs.size);
    free(runs.at);
    return all;
}

static PyObject *sent_as_hashes(PyObject *module, PyObject *bytes) {
    Span blob, record;
    Message message;
    Buffer hashes = {0};
    double ts;
    bool is_sound = span_of(bytes, &blob);
    while (is_sound && next_record(&blob, &record, &ts)) {
        if (!read_message(record.at, blob.at, &message)) continue;
        Span spelling = take_spelling(&message.nick), id = spelling.size ? spelling : message.user;
        uint64_t hash = xxh3(id.at, id.size);
        is_sound = append(&hashes, &hash, sizeof hash);
    }
    PyObject *found = !is_sound ? NULL : blob.size ? not_a_blob() : bytes_of(&hashes);
    PyMem_RawFree(hashes.at);
    return found;
}

/* As FactColumns reads it. */
typedef struct {
    int32_t row, family;
    uint64_t value;
} Fact;

static inline uint64_t number_of(Span digits) {
    uint64_t number = 0;
    for (size_t i = 0; i < digits.size; i++) number = 10 * number + digits.at[i] - '0';
    return number;
}

static PyObject *facts(PyObject *module, PyObject *bytes) {
    Span blob, record, value;
    Message it;
    Bytes found = {0};
    double ts;
    if (!span_of(bytes, &blob)) return NULL;
    PyThreadState *state = release_gil(blob.size);
    for (int32_t row = 0; next_record(&blob, &record, &ts); row++) {
        if (read_presence(record.at, blob.at, &it)) write_bytes(&found, &(Fact){row, ROOM_FACT, xxh3(it.room.at, it.room.size)}, sizeof(Fact));
        else if (!read_message(record.at, blob.at, &it)) continue;
        Span rest = take_facts(&it.nick);
        for (uint8_t family; (family = next_fact(&rest, &value));)
            write_bytes(&found, &(Fact){row, family, family == CREATED_FACT ? number_of(value) : xxh3(value.at, value.size)}, sizeof(Fact));
    }
    take_gil(state);
    PyObject *all = blob.size          ? not_a_blob()
                    : found.has_failed ? PyErr_NoMemory()
                                       : PyBytes_FromStringAndSize((char *)found.at, found.size);
    free(found.at);
    return all;
}

static PyObject *nicks(PyObject *module, PyObject *bytes) {
    Span blob, record;
    Message message, last = {0};
    double ts;
    PyObject *pairs = span_of(bytes, &blob) ? PySet_New(NULL) : NULL;
    while (pairs && next_record(&blob, &record, &ts)) {
        if (!read_message(record.at, blob.at, &message)) continue;
        take_spelling(&message.nick);
        if (!message.nick.size || (are_equal(message.nick, last.nick) && are_equal(message.user, last.user))) continue;
        last = message;
        PyObject *pair = Py_BuildValue("s#s#", last.user.at, last.user.size, last.nick.at, last.nick.size);
        if (!pair || PySet_Add(pairs, pair) < 0) Py_CLEAR(pairs);
        Py_XDECREF(pair);
    }
    if (pairs && blob.size) Py_SETREF(pairs, not_a_blob());
    return pairs;
}

static PyObject *starting_with(PyObject *module, PyObject *args) {
    PyObject *bytes, *wanted;
    Span blob, prefix, record;
    double ts;
    if (!PyArg_ParseTuple(args, "OO", &bytes, &wanted) || !span_of(bytes, &blob) || !span_of(wanted, &prefix))
        return NULL;
    const uint8_t *first = blob.at, *stop = blob.at;
    int order = -1;
    while (order <= 0 && next_record(&blob, &record, &ts)) {
        order = memcmp(record.at, prefix.at, Py_MIN(record.size, prefix.size)) ?: -(record.size < prefix.size);
        if (order < 0) first = blob.at;
        if (order <= 0) stop = blob.at;
    }
    return order <= 0 && blob.size ? not_a_blob() : PyBytes_FromStringAndSize((const char *)first, stop - first);
}

/* ---- As stored ---- */

static PyObject *listed(PyObject *module, PyObject *bytes) {
    Span blob, record;
    Extent extent = {0};
    double ts;
    if (!span_of(bytes, &blob) || !measure(blob, &extent)) return NULL;
    int width = extent.records < 16 ? 0 : extent.records <= UINT16_MAX ? 2 : 4;
    PyObject *list = PyBytes_FromStringAndSize(NULL, 1 + width + extent.framing + blob.size);
    if (!list) return NULL;
    PyThreadState *state = release_gil(blob.size);
    uint8_t type = width == 4 ? ARRAY32 : width ? ARRAY16 : FIXARRAY + extent.records;
    uint8_t *out = put_size((uint8_t *)PyBytes_AS_STRING(list), type, extent.records, width);
    while (next_record(&blob, &record, &ts)) {
        out = put_bin_size(out, record.size);
        memcpy(out, record.at, record.size);
        out += record.size;
    }
    take_gil(state);
    return list;
}

/* Where the copy of the list's items ends, or NULL. */
static uint8_t *copy_items(const uint8_t *at, const uint8_t *end, uint8_t *out) {
    if (at == end || ((*at & 0xF0) != FIXARRAY && *at != ARRAY16 && *at != ARRAY32)) return NULL;
    ptrdiff_t width = *at == ARRAY32 ? 4 : *at == ARRAY16 ? 2 : 0;
    if (end - at <= width) return NULL;
    size_t items = width ? big_endian(at + 1, width) : *at & 0x0F;
    for (at += 1 + width; items; items--) {
        if (at == end || *at < BIN8 || *at > BIN32 || end - at <= (width = 1 << (*at - BIN8))) return NULL;
        size_t size = big_endian(at + 1, width);
        if ((size_t)(end - (at += 1 + width)) < size) return NULL;
        memcpy(out, at, size);
        out += size, at += size;
    }
    return at == end ? out : NULL;
}

static PyObject *unlisted(PyObject *module, PyObject *args) {
    Py_buffer list;
    if (!PyArg_ParseTuple(args, "y*", &list)) return NULL;
    PyObject *blob = PyBytes_FromStringAndSize(NULL, list.len);
    if (blob) {
        PyThreadState *state = release_gil(list.len);
        uint8_t *start = (uint8_t *)PyBytes_AS_STRING(blob),
                *stop = copy_items(list.buf, (uint8_t *)list.buf + list.len, start);
        take_gil(state);
        if (stop) _PyBytes_Resize(&blob, stop - start);
        else Py_SETREF(blob, not_a_blob());
    }
    PyBuffer_Release(&list);
    return blob;
}

/* ---- The union ---- */

/* A record with its first 16 bytes as numbers, which settle nearly every comparison without a visit to it. */
typedef struct {
    uint64_t high, low;
    Span record;
} Keyed;

static inline Keyed keyed(Span record) {
    uint8_t padded[16] = {0};
    const uint8_t *front = record.size < 16 ? memcpy(padded, record.at, record.size) : record.at;
    return (Keyed){__builtin_bswap64(load64(front)), __builtin_bswap64(load64(front + 8)), record};
}

/* No record is a prefix of another. */
static inline int compare(const Keyed *a, const Keyed *b) {
    if (a->high != b->high) return a->high < b->high ? -1 : 1;
    if (a->low != b->low) return a->low < b->low ? -1 : 1;
    return memcmp(a->record.at, b->record.at, Py_MIN(unmarked_size(a->record), unmarked_size(b->record)));
}

/* Of two copies, so that the order in which they came decides nothing. */
static inline bool has_less_mark(Span a, Span b) {
    size_t size = unmarked_size(a);
    return a.size == b.size && memcmp(a.at + size, b.at + size, a.size - size) < 0;
}

/* A merge sort that drops copies, and returns how many records are left. `spare` has room for half of them. */
static size_t sort_distinct(Keyed *records, size_t size, Keyed *spare) {
    if (size < 2) return size;
    Keyed *right = records + size / 2, *right_end = right + sort_distinct(right, size - size / 2, spare),
          *out = records;
    Keyed *left = spare, *left_end = left + sort_distinct(records, size / 2, spare);
    memcpy(left, records, (left_end - left) * sizeof(Keyed));
    while (left < left_end && right < right_end) {
        int order = compare(left, right);
        *out++ = *(order > 0 || (!order && has_less_mark(right->record, left->record)) ? right : left);
        left += order <= 0, right += order >= 0;
    }
    while (left < left_end) *out++ = *left++;
    while (right < right_end) *out++ = *right++;
    return out - records;
}

static PyObject *ordered(PyObject *module, PyObject *bytes) {
    Span blob, record;
    Extent extent = {0};
    double ts;
    if (!span_of(bytes, &blob) || !measure(blob, &extent)) return NULL;
    Keyed *records = PyMem_New(Keyed, extent.records + extent.records / 2);
    PyObject *sorted = records ? PyBytes_FromStringAndSize(NULL, blob.size) : PyErr_NoMemory();
    if (sorted) {
        PyThreadState *state = release_gil(blob.size);
        for (size_t i = 0; next_record(&blob, &record, &ts); i++) records[i] = keyed(record);
        size_t left = sort_distinct(records, extent.records, records + extent.records), size = 0;
        for (size_t i = 0; i < left; size += records[i++].record.size)
            memcpy(PyBytes_AS_STRING(sorted) + size, records[i].record.at, records[i].record.size);
        take_gil(state);
        _PyBytes_Resize(&sorted, size);
    }
    PyMem_Free(records);
    return sorted;
}

MODULE(blobs, find_hashes, FUNCTION_OF_ONE(count), FUNCTION_OF_ONE(split), FUNCTION_OF_ONE(rows),
       FUNCTION_OF_ONE(nicks), FUNCTION(starting_with), FUNCTION_OF_ONE(listed), FUNCTION(unlisted),
       FUNCTION(slot_runs), FUNCTION_OF_ONE(sent_as_hashes), FUNCTION_OF_ONE(facts), FUNCTION_OF_ONE(ordered))
