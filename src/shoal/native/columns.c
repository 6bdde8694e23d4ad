/* A blob's messages as columns. */
#include "sightings.h"

enum { BLOB, STARTS, NUMBERS, USER, ID, TS, ROOM, DIGESTS, BUFFERS };

/* What a message's sightings come to. It is DIGEST in records/sightings.py. */
typedef struct {
    double last;
    int32_t count;
    bool is_old, is_unnamed;
} Digest;

static inline Digest digest_of(const Packed *packed, bool is_old) {
    bool is_unnamed = mark_at(packed, packed->count - 1) == NO_RELAY; /* the greatest mark */
    return (Digest){as_time(last_time(packed)), packed->count, is_old, is_unnamed};
}

/* Returns how many messages there are, or -1. `user` gets whether a row's name differs from that of the row before. */
static Py_ssize_t fill(const Py_buffer *given, size_t records) {
    const uint8_t *blob = given[BLOB].buf, *at = blob, *end = blob + given[BLOB].len;
    int64_t *starts = given[STARTS].buf;
    size_t row = 0;
    Span user = {0};
    for (size_t number = 0; number < records; number++) {
        Message message;
        starts[number] = at - blob;
        Packed packed;
        bool is_row = is_message(at, end), is_old = !is_sighted(at, end);
        if (!(at = is_row ? read_sightings(at, end, &message, &packed) : read_record(at, end, &message.ts))) return -1;
        if (!is_row) continue;
        ((Digest *)given[DIGESTS].buf)[number] = digest_of(&packed, is_old);
        ((int64_t *)given[NUMBERS].buf)[row] = number;
        ((int32_t *)given[USER].buf)[row] = !row || !are_equal(user, message.user);
        ((uint64_t *)given[ID].buf)[row] = xxh3(message.id.at, message.id.size);
        ((double *)given[TS].buf)[row] = message.ts;
        ((uint64_t *)given[ROOM].buf)[row++] = xxh3(message.room.at, message.room.size);
        user = message.user;
    }
    starts[records] = at - blob;
    return at == end ? (Py_ssize_t)row : -1;
}

/* -1 after an exception. */
static long number_of(PyObject *numbers, Span user) {
    PyObject *name = PyUnicode_DecodeUTF8((const char *)user.at, user.size, NULL);
    PyObject *next = name ? PyLong_FromSsize_t(PyDict_GET_SIZE(numbers)) : NULL;
    PyObject *found = next ? PyDict_SetDefault(numbers, name, next) : NULL;
    long number = found ? PyLong_AsLong(found) : -1;
    Py_XDECREF(name);
    Py_XDECREF(next);
    return number;
}

/* In a sorted blob each name's messages are adjacent, so a string is made only once for each name. */
static PyObject *number_names(const Py_buffer *given, Py_ssize_t rows) {
    const uint8_t *blob = given[BLOB].buf, *end = blob + given[BLOB].len;
    const int64_t *starts = given[STARTS].buf, *records = given[NUMBERS].buf;
    int32_t *user = given[USER].buf;
    PyObject *numbers = PyDict_New();
    for (Py_ssize_t row = 0; numbers && row < rows; row++) {
        Message message;
        if (!user[row]) user[row] = user[row - 1];
        else if (!read_message(blob + starts[records[row]], end, &message) || (user[row] = number_of(numbers, message.user)) < 0)
            Py_CLEAR(numbers);
    }
    PyObject *answer = numbers ? Py_BuildValue("nN", rows, PyDict_Keys(numbers)) : NULL;
    Py_XDECREF(numbers);
    return answer;
}

static PyObject *of_blob(PyObject *module, PyObject *args) {
    Py_buffer given[BUFFERS];
    if (!PyArg_ParseTuple(args, "y*w*w*w*w*w*w*w*", given + BLOB, given + STARTS, given + NUMBERS, given + USER, given + ID,
                          given + TS, given + ROOM, given + DIGESTS))
        return NULL;
    size_t records = ITEMS(given[USER], int32_t);
    for (int column = STARTS; column < BUFFERS; column++)
        if (column != USER && (column == DIGESTS ? ITEMS(given[column], Digest) : ITEMS(given[column], int64_t)) !=
                                  records + (column == STARTS))
            return released(given, BUFFERS, NULL, "the arrays differ in size");
    Py_ssize_t rows;
    Py_BEGIN_ALLOW_THREADS
    rows = fill(given, records);
    Py_END_ALLOW_THREADS
    return released(given, BUFFERS, rows < 0 ? NULL : number_names(given, rows), NOT_A_BLOB);
}

MODULE(columns, find_hashes, FUNCTION(of_blob))
