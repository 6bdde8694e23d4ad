/* Drops the copies among records: in a blob by comparing them, and over time by their fingerprints. */
#include "buffer.h"
#include "sightings.h"

#define FEWEST_PLACES 64
#define GROUP 32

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

/* Two indexes of fingerprints, each at most three quarters full. A sighted message is in `prints`, without its
 * sightings, only once it is held. Each sighting has 63 keyed bits in `sightings`, and whether it is saved. */
typedef struct {
    PyObject_HEAD
    Print *prints;
    uint64_t *sightings;
    size_t count, size, sightings_count, sightings_size;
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

static inline uint64_t *sighting_place(uint64_t *places, size_t size, uint64_t print) {
    for (size_t at = print >> 2;; at++) {
        uint64_t *place = &places[at & (size - 1)];
        if (!*place || (*place ^ print) <= SAVED) return place;
    }
}

static bool make_sightings_room(RecordSet *set, size_t more) {
    size_t size = Py_MAX(set->sightings_size, FEWEST_PLACES);
    while (4 * (set->sightings_count + more) > 3 * size) size *= 2;
    if (size == set->sightings_size) return true;
    uint64_t *places = PyMem_Calloc(size, sizeof *places);
    if (!places) return PyErr_NoMemory();
    for (uint64_t *old = set->sightings; set->sightings_size--; old++)
        if (*old) *sighting_place(places, size, *old) = *old;
    PyMem_Free(set->sightings);
    set->sightings = places, set->sightings_size = size;
    return true;
}

static inline uint64_t sighting_print(Print body, Sighting sighting) {
    uint64_t print = mixed(mixed(sighting.time + body.high) + sighting.mark * GOLDEN + body.low);
    return (print & ~(uint64_t)SAVED) ?: 2;
}

/* A record of the blob. `packed` has a count only if it is a sighted message, whose `print` is then of its body. */
typedef struct {
    Span record;
    Print print;
    Message message;
    Packed packed;
} Item;

static inline const uint8_t *read_item(const uint8_t *at, const uint8_t *end, Item *item) {
    bool has_sightings = is_sighted(at, end);
    item->packed.count = 0;
    const uint8_t *next = has_sightings ? read_sightings(at, end, &item->message, &item->packed)
                                        : read_record(at, end, &item->message.ts);
    if (!next) return NULL;
    item->record = (Span){at, next - at};
    /* Less the number of fields too, so that a marked message is known from its copy with no mark. */
    Hash128 hash = has_sightings ? secret_hash_of(body_of(at, &item->message))
                                 : secret_hash(at + 1, unmarked_size(item->record) - 1);
    item->print = (Print){hash.high ?: 1, hash.low & ~(uint64_t)SAVED};
    return next;
}

typedef enum { DISTINCT, LACKING, MEET, ADD, HOLD } Pass;

/* Appends the message with those of its sightings that the pass picks, unless it picks none. */
static inline bool pick_sightings(RecordSet *set, const Item *item, Pass pass, Buffer *out, Buffer *spare) {
    size_t count = item->packed.count, kept = 0;
    if (!reserve(spare, count * sizeof(Sighting)) || !make_sightings_room(set, pass == LACKING ? 0 : count)) return false;
    Sighting *all = (Sighting *)spare->at;
    for (size_t i = 0; i < count; i++) {
        all[i] = sighting_at(&item->packed, i);
        __builtin_prefetch(&set->sightings[sighting_print(item->print, all[i]) >> 2 & (set->sightings_size - 1)]);
    }
    for (size_t i = 0; i < count; i++) {
        uint64_t print = sighting_print(item->print, all[i]);
        uint64_t *place = sighting_place(set->sightings, set->sightings_size, print);
        if (pass == LACKING ? !(*place & SAVED) : !*place) all[kept++] = all[i];
        if (pass != LACKING && !*place) *place = print, set->sightings_count++;
        if (pass >= ADD) *place |= SAVED;
    }
    if (!kept || kept == count) return !kept || append(out, item->record.at, item->record.size);
    if (!reserve(out, item->record.size + kept * MOST_SIGHTING_BYTES + MOST_FRAMING_BYTES)) return false;
    out->size = put_sighted(out->at + out->size, body_of(item->record.at, &item->message), all, kept) - out->at;
    return true;
}

static inline bool pick(RecordSet *set, const Item *item, Pass pass, Set *out, Buffer *spare) {
    if (pass == DISTINCT) {
        Print print = item->print;
        if (item->packed.count) print.high = secret_hash(item->record.at, item->record.size).high;
        return add_one(out, item->record, print.high >> 32);
    }
    if (item->packed.count && pass != HOLD) return pick_sightings(set, item, pass, &out->blob, spare);
    Print *place = place_of(set->prints, set->size, item->print);
    if (pass == LACKING) return place->low & SAVED || add_one(out, item->record, item->print.high >> 32);
    bool is_new = !place->high;
    if (is_new) *place = item->print, set->count++;
    if (pass >= ADD) place->low |= SAVED;
    if (item->packed.count) return pick_sightings(set, item, pass, &out->blob, spare);
    return !is_new || append(&out->blob, item->record.at, item->record.size);
}

/* Goes over a blob, and returns the distinct records that the pass picks. Places are fetched a group ahead. */
static inline PyObject *picked(RecordSet *set, PyObject *blob, Pass pass) {
    char *bytes;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(blob, &bytes, &size) < 0) return NULL;
    if (size >= UINT32_MAX) return PyErr_Format(PyExc_OverflowError, "a blob holds less than 4 GiB");
    Set out = {0};
    Buffer spare = {0};
    bool is_sound = true;
    for (const uint8_t *at = (uint8_t *)bytes, *end = at + size; is_sound && at < end;) {
        Item items[GROUP];
        size_t count = 0;
        if (set && !make_room(set)) break;
        for (; count < GROUP && at < end; count++) {
            Item *item = &items[count];
            if (!(at = read_item(at, end, item))) {
                is_sound = not_a_blob();
                break;
            }
            if (set && (!item->packed.count || pass == HOLD))
                __builtin_prefetch(&set->prints[item->print.high & (set->size - 1)]);
            if (set && item->packed.count && set->sightings) {
                uint64_t first = sighting_print(item->print, sighting_at(&item->packed, 0));
                __builtin_prefetch(&set->sightings[first >> 2 & (set->sightings_size - 1)]);
            }
        }
        for (size_t i = 0; is_sound && i < count; i++) is_sound = pick(set, &items[i], pass, &out, &spare);
    }
    PyMem_Free(spare.at);
    PyObject *answer = PyErr_Occurred() ? NULL : bytes_of(&out.blob);
    PyMem_Free(out.blob.at);
    PyMem_Free(out.places);
    return answer;
}

/* The blob, with a note in place of each held message. The notes make one record, at the time of the first. */
static PyObject *noted(PyObject *self, PyObject *bytes) {
    RecordSet *set = (RecordSet *)self;
    Span blob;
    if (!span_of(bytes, &blob) || !make_room(set)) return NULL;
    Buffer out = {0}, notes = {0};
    uint64_t first = 0;
    bool is_sound = true;
    for (const uint8_t *at = blob.at, *end = at + blob.size; is_sound && at < end;) {
        Item item;
        if (!(at = read_item(at, end, &item))) {
            is_sound = not_a_blob();
        } else if (!item.packed.count || !place_of(set->prints, set->size, item.print)->high) {
            is_sound = append(&out, item.record.at, item.record.size);
        } else if ((is_sound = reserve(&notes, item.record.size + MOST_FRAMING_BYTES))) {
            if (!notes.size) first = item.packed.first;
            uint64_t key = key_of(body_of(item.record.at, &item.message));
            notes.size = put_note(notes.at + notes.size, key, first, &item.packed) - notes.at;
        }
    }
    if (is_sound && notes.size && reserve(&out, notes.size + MOST_FRAMING_BYTES))
        out.size = put_notes(out.at + out.size, first, (Span){notes.at, notes.size}) - out.at;
    PyObject *answer = PyErr_Occurred() ? NULL : bytes_of(&out);
    PyMem_Free(out.at), PyMem_Free(notes.at);
    return answer;
}

static PyObject *distinct(PyObject *module, PyObject *blob) { return picked(NULL, blob, DISTINCT); }
static PyObject *lacking(PyObject *self, PyObject *blob) { return picked((RecordSet *)self, blob, LACKING); }
static PyObject *meet(PyObject *self, PyObject *blob) { return picked((RecordSet *)self, blob, MEET); }
static PyObject *add(PyObject *self, PyObject *blob) { return picked((RecordSet *)self, blob, ADD); }
static PyObject *hold(PyObject *self, PyObject *blob) { return picked((RecordSet *)self, blob, HOLD); }

static PyObject *nbytes(PyObject *self, void *unused) {
    RecordSet *set = (RecordSet *)self;
    return PyLong_FromSize_t(set->size * sizeof(Print) + set->sightings_size * sizeof(uint64_t));
}

static Py_ssize_t length(PyObject *self) { return ((RecordSet *)self)->count + ((RecordSet *)self)->sightings_count; }

static void deallocate(PyObject *self) {
    PyMem_Free(((RecordSet *)self)->prints);
    PyMem_Free(((RecordSet *)self)->sightings);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject record_set = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "shoal.native.copies.RecordSet",
    .tp_basicsize = sizeof(RecordSet),
    .tp_new = PyType_GenericNew,
    .tp_dealloc = deallocate,
    .tp_methods = (PyMethodDef[]){{"add", add, METH_O, NULL},
                                  {"hold", hold, METH_O, NULL},
                                  {"noted", noted, METH_O, NULL},
                                  {"meet", meet, METH_O, NULL},
                                  {"lacking", lacking, METH_O, NULL},
                                  {NULL}},
    .tp_getset = (PyGetSetDef[]){{"nbytes", nbytes}, {NULL}},
    .tp_as_sequence = &(PySequenceMethods){.sq_length = length},
};

static int start(PyObject *module) { return find_hashes(module) ?: PyModule_AddType(module, &record_set); }

MODULE(copies, start, FUNCTION_OF_ONE(distinct))
