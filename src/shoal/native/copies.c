/* Drops the copies among records: in a blob by comparing them, and over time by their fingerprints. */
#include "buffer.h"
#include "record.h"

#define FEWEST_PLACES 64
#define GROUP 32

/* Differs in each process, so that nobody can write messages that crowd into one place. No order depends on it. */
static uint64_t secret[24];

typedef struct {
    uint32_t hash, filled; /* one more than where the record starts in the blob, or 0 */
} Place;

/* Distinct records as a blob, with an index that is at most half full. */
typedef struct {
    Buffer blob;
    Place *places;
    size_t count, size;
} Set;

/* The record's place, or the empty one where it belongs. No record is a prefix of another, so sizes are not kept. */
static inline Place *find(const Set *set, Span record, uint32_t hash) {
    for (size_t at = hash;; at++) {
        Place *place = &set->places[at & (set->size - 1)];
        if (!place->filled) return place;
        size_t start = place->filled - 1;
        if (place->hash == hash && record.size <= set->blob.size - start &&
            !memcmp(set->blob.at + start, record.at, unmarked_size(record)))
            return place;
    }
}

static bool grow(Set *set) {
    size_t size = Py_MAX(4 * set->size, FEWEST_PLACES);
    Place *places = PyMem_Calloc(size, sizeof(Place));
    if (!places) return PyErr_NoMemory();
    for (Place *old = set->places; set->size--; old++) {
        if (!old->filled) continue;
        size_t at = old->hash;
        while (places[at & (size - 1)].filled) at++;
        places[at & (size - 1)] = *old;
    }
    PyMem_Free(set->places);
    set->places = places, set->size = size;
    return true;
}

static inline bool add_one(Set *set, Span record, uint32_t hash) {
    if (2 * set->count >= set->size && !grow(set)) return false;
    Place *place = find(set, record, hash);
    if (place->filled) return true;
    if (!append(&set->blob, record.at, record.size)) return false;
    *place = (Place){hash, set->blob.size - record.size + 1};
    set->count++;
    return true;
}

/* 127 keyed bits of a record, and whether it is saved. `high` is 0 only in an empty place. */
typedef struct {
    uint64_t high, low;
} Print;

enum { SAVED = 1 };

/* An index of fingerprints that is at most three quarters full. */
typedef struct {
    PyObject_HEAD
    Print *prints;
    size_t count, size;
} RecordSet;

static inline Print *place_of(Print *prints, size_t size, Print print) {
    for (size_t at = print.high;; at++) {
        Print *place = &prints[at & (size - 1)];
        if (!place->high || (place->high == print.high && (place->low ^ print.low) <= SAVED)) return place;
    }
}

static bool make_room(RecordSet *set) {
    if (4 * (set->count + GROUP) <= 3 * set->size) return true;
    size_t size = Py_MAX(2 * set->size, FEWEST_PLACES);
    Print *prints = PyMem_Calloc(size, sizeof(Print));
    if (!prints) return PyErr_NoMemory();
    for (Print *old = set->prints; set->size--; old++)
        if (old->high) *place_of(prints, size, *old) = *old;
    PyMem_Free(set->prints);
    set->prints = prints, set->size = size;
    return true;
}

typedef enum { DISTINCT, LACKING, MEET, ADD } Pass;

/* Goes over a blob, and returns the distinct records that the pass picks. Places are fetched a group ahead. */
static inline PyObject *picked(RecordSet *set, PyObject *blob, Pass pass) {
    char *bytes;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(blob, &bytes, &size) < 0) return NULL;
    if (size >= UINT32_MAX) return PyErr_Format(PyExc_OverflowError, "a blob holds less than 4 GiB");
    Set out = {0};
    bool is_sound = true;
    for (const uint8_t *at = (uint8_t *)bytes, *end = at + size, *next; is_sound && at < end;) {
        Span records[GROUP];
        Print prints[GROUP];
        size_t count = 0;
        if (set && !make_room(set)) break;
        for (double ts; count < GROUP && at < end; count++, at = next) {
            if (!(next = read_record(at, end, &ts))) {
                is_sound = PyErr_Format(PyExc_ValueError, NOT_A_BLOB);
                break;
            }
            records[count] = (Span){at, next - at};
            /* Less the number of fields too, so that a marked message is known from its copy with no mark. */
            Hash128 hash = keyed_xxh3(at + 1, unmarked_size(records[count]) - 1, secret, sizeof secret);
            prints[count] = (Print){hash.high ?: 1, hash.low & ~(uint64_t)SAVED};
            if (set) __builtin_prefetch(&set->prints[prints[count].high & (set->size - 1)]);
        }
        for (size_t i = 0; is_sound && i < count; i++) {
            Print *place = set ? place_of(set->prints, set->size, prints[i]) : NULL;
            if (pass == DISTINCT || (pass == LACKING && !(place->low & SAVED))) {
                is_sound = add_one(&out, records[i], prints[i].high >> 32);
            } else if (pass != LACKING && !place->high) {
                *place = prints[i], set->count++;
                is_sound = append(&out.blob, records[i].at, records[i].size);
            }
            if (pass == ADD) place->low |= SAVED;
        }
    }
    PyObject *answer = PyErr_Occurred() ? NULL : bytes_of(&out.blob);
    PyMem_Free(out.blob.at);
    PyMem_Free(out.places);
    return answer;
}

static PyObject *distinct(PyObject *module, PyObject *blob) { return picked(NULL, blob, DISTINCT); }
static PyObject *lacking(PyObject *self, PyObject *blob) { return picked((RecordSet *)self, blob, LACKING); }
static PyObject *meet(PyObject *self, PyObject *blob) { return picked((RecordSet *)self, blob, MEET); }
static PyObject *add(PyObject *self, PyObject *blob) { return picked((RecordSet *)self, blob, ADD); }

static PyObject *nbytes(PyObject *self, void *unused) {
    return PyLong_FromSize_t(((RecordSet *)self)->size * sizeof(Print));
}

static Py_ssize_t length(PyObject *self) { return ((RecordSet *)self)->count; }

static void deallocate(PyObject *self) {
    PyMem_Free(((RecordSet *)self)->prints);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject record_set = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "shoal.native.copies.RecordSet",
    .tp_basicsize = sizeof(RecordSet),
    .tp_new = PyType_GenericNew,
    .tp_dealloc = deallocate,
    .tp_methods = (PyMethodDef[]){{"add", add, METH_O, NULL},
                                  {"meet", meet, METH_O, NULL},
                                  {"lacking", lacking, METH_O, NULL},
                                  {NULL}},
    .tp_getset = (PyGetSetDef[]){{"nbytes", nbytes}, {NULL}},
    .tp_as_sequence = &(PySequenceMethods){.sq_length = length},
};

static int start(PyObject *module) {
    for (int i = 0; i < (int)Py_ARRAY_LENGTH(secret); i++) { /* Python's hashes of texts are keyed for the same reason */
        PyObject *text = PyUnicode_FromFormat("secret %d", i);
        if (!text) return -1;
        secret[i] = PyObject_Hash(text);
        Py_DECREF(text);
    }
    return find_hashes(module) ?: PyModule_AddType(module, &record_set);
}

MODULE(copies, start, FUNCTION_OF_ONE(distinct))
