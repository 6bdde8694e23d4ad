/* Drops the copies among records. Records are compared whole, so no hash's collision can lose one. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "buffer.h"
#include "record.h"

#define FEWEST_PLACES 64
#define GROUP 32
#define CACHE_LINE 64

/* Differs in each process, so that nobody can write messages that crowd into one place. No order depends on it. */
static uint64_t secret[2];

static inline uint32_t hash_of(Span record) {
    uint8_t padded[16] = {0};
    const uint8_t *last = record.size < 16 ? memcpy(padded, record.at, record.size) : record.at + record.size - 16;
    uint64_t hash = secret[1] + record.size;
    for (size_t at = 0; at + 16 < record.size; at += 16)
        hash = xxh_folded_product(load64(record.at + at) ^ secret[0], load64(record.at + at + 8) ^ hash);
    return xxh_avalanche(xxh_folded_product(load64(last) ^ secret[0], load64(last + 8) ^ hash));
}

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
            !memcmp(set->blob.at + start, record.at, record.size))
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

/* Adds the blob's records, but for those in `known`. A large set's places and records are fetched a group ahead. */
static bool add_all(Set *set, PyObject *blob, const Set *known) {
    char *bytes;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(blob, &bytes, &size) < 0) return false;
    if (set->blob.size + size >= UINT32_MAX) return PyErr_Format(PyExc_OverflowError, "a set holds less than 4 GiB");
    const Set *large = known ? known : set;
    for (const uint8_t *at = (uint8_t *)bytes, *end = at + size, *next; at < end;) {
        Span records[GROUP];
        uint32_t hashes[GROUP];
        size_t count = 0;
        for (double ts; count < GROUP && at < end; count++, at = next) {
            if (!(next = read_record(at, end, &ts))) return PyErr_Format(PyExc_ValueError, NOT_A_BLOB);
            hashes[count] = hash_of(records[count] = (Span){at, next - at});
            if (large->size) __builtin_prefetch(&large->places[hashes[count] & (large->size - 1)]);
        }
        for (size_t i = 0; large->size && i < count; i++) {
            Place place = large->places[hashes[i] & (large->size - 1)];
            for (size_t ahead = 0; place.filled && place.hash == hashes[i] && ahead < 3 * CACHE_LINE;
                 ahead += CACHE_LINE)
                __builtin_prefetch(large->blob.at + Py_MIN(place.filled + ahead, large->blob.size));
        }
        for (size_t i = 0; i < count; i++) {
            if (known && known->count && find(known, records[i], hashes[i])->filled) continue;
            if (!add_one(set, records[i], hashes[i])) return false;
        }
    }
    return true;
}

static void release(Set *set) {
    PyMem_Free(set->blob.at);
    PyMem_Free(set->places);
}

static PyObject *distinct_but(PyObject *blob, const Set *known) {
    Set fresh = {0};
    PyObject *records = add_all(&fresh, blob, known) ? bytes_of(&fresh.blob) : NULL;
    release(&fresh);
    return records;
}

static PyObject *distinct(PyObject *module, PyObject *blob) { return distinct_but(blob, NULL); }

typedef struct {
    PyObject_HEAD
    Set set;
} RecordSet;

static PyObject *add(PyObject *self, PyObject *blob) {
    return add_all(&((RecordSet *)self)->set, blob, NULL) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *lacking(PyObject *self, PyObject *blob) { return distinct_but(blob, &((RecordSet *)self)->set); }

static PyObject *nbytes(PyObject *self, void *unused) { return PyLong_FromSize_t(((RecordSet *)self)->set.blob.size); }

static Py_ssize_t length(PyObject *self) { return ((RecordSet *)self)->set.count; }

static void deallocate(PyObject *self) {
    release(&((RecordSet *)self)->set);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject record_set = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "shoal.native.copies.RecordSet",
    .tp_basicsize = sizeof(RecordSet),
    .tp_new = PyType_GenericNew,
    .tp_dealloc = deallocate,
    .tp_methods = (PyMethodDef[]){{"add", add, METH_O, NULL}, {"lacking", lacking, METH_O, NULL}, {NULL}},
    .tp_getset = (PyGetSetDef[]){{"nbytes", nbytes}, {NULL}},
    .tp_as_sequence = &(PySequenceMethods){.sq_length = length},
};

static int start(PyObject *module) {
    for (int i = 0; i < 2; i++) { /* Python's hashes of texts are keyed for the same reason */
        PyObject *text = PyUnicode_FromFormat("secret %d", i);
        if (!text) return -1;
        secret[i] = PyObject_Hash(text);
        Py_DECREF(text);
    }
    return PyModule_AddType(module, &record_set);
}

static PyMethodDef functions[] = {{"distinct", distinct, METH_O, NULL}, {NULL}};
static PyModuleDef_Slot slots[] = {{Py_mod_exec, start}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.copies", .m_methods = functions,
                                 .m_slots = slots};

PyMODINIT_FUNC PyInit_copies(void) { return PyModuleDef_Init(&definition); }
