/* Drops the copies among records: in a blob by comparing them, and over time by their fingerprints. */
#include "bytes.h"
#include "prints.h"
#include "sightings.h"

enum { SAVED = FLAG };

/* ---- Within a blob ---- */

typedef struct {
    uint32_t hash, filled; /* one more than where the record starts in the blob, or 0 */
} Place;

/* Distinct records as a blob, with an index that is at most half full. */
typedef struct {
    Bytes blob;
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

static bool grow_index(Set *set) {
    size_t size = Py_MAX(4 * set->size, FEWEST_PLACES);
    Place *places = calloc(size, sizeof(Place));
    if (!places) return false;
    for (Place *old = set->places; set->size--; old++) {
        if (!old->filled) continue;
        size_t at = old->hash;
        while (places[at & (size - 1)].filled) at++;
        places[at & (size - 1)] = *old;
    }
    free(set->places);
    set->places = places, set->size = size;
    return true;
}

static inline bool copy_to(Bytes *out, Span record) { return write_bytes(out, record.at, record.size), !out->has_failed; }

static inline bool add_one(Set *set, Span record, uint32_t hash) {
    if (2 * set->count >= set->size && !grow_index(set)) return false;
    Place *place = find(set, record, hash);
    if (place->filled) return true;
    if (!copy_to(&set->blob, record)) return false;
    *place = (Place){hash, set->blob.size - record.size + 1};
    set->count++;
    return true;
}

/* ---- Over time ---- */

/* A sighting is known by 63 keyed bits, and whether it is saved. A message's sightings lie together in one run, so that
 * all of them cost one visit to memory. A full run is moved to one of the next length, and is then used again. */
static const uint32_t RUN_LENGTHS[] = {0, 2, 8, 24, 64};
enum { RUN_KINDS = sizeof RUN_LENGTHS / sizeof *RUN_LENGTHS, LONGEST_RUN = 64 };

/* Its print is of its body, and is flagged once it is held. */
typedef struct {
    Print print;
    uint32_t run, count;
} Sighted;

/* `further` has the sightings that their messages' runs had no room for. */
typedef struct {
    PyObject_HEAD
    Table records, messages, further;
    Bytes runs;
    uint64_t spare_runs[RUN_KINDS]; /* one more than the first one's start, or 0. Each holds the same for the next */
    size_t sightings;
    bool is_in_use;
} RecordSet;

static inline uint64_t *run_at(const RecordSet *set, size_t start) { return (uint64_t *)set->runs.at + start; }

static inline int kind_of_run(size_t count) {
    int kind = 0;
    for (int i = 0; i < RUN_KINDS - 1; i++) kind += count > RUN_LENGTHS[i];
    return kind;
}

static inline bool lengthen_run(RecordSet *set, Sighted *message, size_t more) {
    int old = kind_of_run(message->count), new = kind_of_run(message->count + more);
    if (new == old) return true;
    size_t start = set->runs.size / sizeof(uint64_t), size = RUN_LENGTHS[new] * sizeof(uint64_t);
    if (set->spare_runs[new]) start = set->spare_runs[new] - 1, set->spare_runs[new] = *run_at(set, start);
    else if (start < UINT32_MAX && has_room(&set->runs, size)) set->runs.size += size;
    else return false;
    if (old) {
        memcpy(run_at(set, start), run_at(set, message->run), message->count * sizeof(uint64_t));
        *run_at(set, message->run) = set->spare_runs[old], set->spare_runs[old] = message->run + 1;
    }
    message->run = start;
    return true;
}

static inline uint64_t sighting_print(Print body, Sighting sighting) {
    uint64_t print = mixed(mixed(sighting.time + body.high) + sighting.mark * GOLDEN + body.low);
    return (print & ~(uint64_t)SAVED) ?: 2;
}

/* The word that has the sighting's flag, or NULL if it has not been met. */
static inline uint64_t *find_sighting(const RecordSet *set, const Sighted *message, uint64_t print) {
    for (size_t i = 0; i < message->count; i++)
        if ((run_at(set, message->run)[i] ^ print) <= SAVED) return run_at(set, message->run) + i;
    if (message->count < LONGEST_RUN || !set->further.count) return NULL;
    Print *place = place_of(&set->further, sizeof(Print), (Print){print >> 1});
    return place->high ? &place->low : NULL;
}

static inline bool add_sightings(RecordSet *set, Sighted *message, const uint64_t *prints, size_t count) {
    size_t in_run = Py_MIN(count, LONGEST_RUN - message->count);
    if (!lengthen_run(set, message, in_run) || (in_run < count && !make_room(&set->further, sizeof(Print), count)))
        return false;
    for (size_t i = 0; i < in_run; i++) run_at(set, message->run)[message->count++] = prints[i];
    for (size_t i = in_run; i < count; i++) {
        Print print = {prints[i] >> 1, prints[i] & SAVED};
        fill(&set->further, place_of(&set->further, sizeof(Print), print), print);
    }
    set->sightings += count;
    return true;
}

/* A record of the blob. `packed` has a count only if it is a sighted message, whose `print` is then of its body. */
typedef struct {
    Span record;
    Print print;
    Body body;
    Packed packed;
} Item;

static inline const uint8_t *read_item(const uint8_t *at, const uint8_t *end, Item *item) {
    bool has_sightings = is_sighted(at, end);
    Message message;
    item->packed.count = 0;
    const uint8_t *next = has_sightings ? read_sightings(at, end, &message, &item->packed) : read_record(at, end, &message.ts);
    if (!next) return NULL;
    item->record = (Span){at, next - at};
    /* Less the number of fields too, so that a marked message is known from its copy with no mark. */
    item->print = print_of(has_sightings ? secret_hash_of(item->body = body_of(at, &message))
                                         : secret_hash(at + 1, unmarked_size(item->record) - 1));
    return next;
}

typedef enum { DISTINCT, NOTED, LACKING, MEET, ADD, HOLD } Kind;

/* One pass over a blob. The `notes` make one record, at the time of the first. */
typedef struct {
    RecordSet *set;
    Kind kind;
    Set out;
    Bytes spare, notes;
    uint64_t notes_time;
    bool is_broken;
} Pass;

/* Appends the message with those of its sightings that the pass picks, unless it picks none. */
static inline bool pick_sightings(Pass *pass, const Item *item, Sighted *message) {
    size_t count = item->packed.count, kept = 0, new = 0;
    if (!has_room(&pass->spare, count * (sizeof(Sighting) + sizeof(uint64_t)))) return false;
    Sighting *picked = (Sighting *)pass->spare.at;
    uint64_t *prints = (uint64_t *)(picked + count), flag = pass->kind >= ADD ? SAVED : 0;
    for (size_t i = 0; i < count; i++) {
        Sighting sighting = sighting_at(&item->packed, i);
        uint64_t print = sighting_print(item->print, sighting), *known = find_sighting(pass->set, message, print);
        if (!known || (pass->kind == LACKING && !(*known & SAVED))) picked[kept++] = sighting;
        if (known) *known |= flag;
        else prints[new++] = print | flag;
    }
    if (pass->kind != LACKING) {
        fill(&pass->set->messages, &message->print, item->print);
        if (!add_sightings(pass->set, message, prints, new)) return false;
        if (pass->kind == HOLD) message->print.low |= FLAG;
    }
    Bytes *out = &pass->out.blob;
    if (!kept || kept == count) return !kept || copy_to(out, item->record);
    if (!has_room(out, item->record.size + kept * MOST_SIGHTING_BYTES + MOST_FRAMING_BYTES)) return false;
    out->size = put_sighted(out->at + out->size, item->body, picked, kept) - out->at;
    return true;
}

static inline bool add_note(Pass *pass, const Item *item) {
    Bytes *notes = &pass->notes;
    if (!has_room(notes, item->record.size + MOST_FRAMING_BYTES)) return false;
    if (!notes->size) pass->notes_time = item->packed.first;
    notes->size = put_note(notes->at + notes->size, key_of(item->body), pass->notes_time, &item->packed) - notes->at;
    return true;
}

static inline bool pick(Pass *pass, const Item *item) {
    if (pass->kind == DISTINCT) {
        uint64_t hash = item->packed.count ? secret_hash(item->record.at, item->record.size).high : item->print.high;
        return add_one(&pass->out, item->record, hash >> 32);
    }
    if (item->packed.count) {
        Sighted *message = (Sighted *)place_of(&pass->set->messages, sizeof(Sighted), item->print);
        if (pass->kind != NOTED) return pick_sightings(pass, item, message);
        if (message->print.low & FLAG) return add_note(pass, item);
    }
    if (pass->kind == NOTED) return copy_to(&pass->out.blob, item->record);
    Print *place = place_of(&pass->set->records, sizeof(Print), item->print);
    if (pass->kind == LACKING) return place->low & SAVED || add_one(&pass->out, item->record, item->print.high >> 32);
    bool is_new = fill(&pass->set->records, place, item->print);
    if (pass->kind >= ADD) place->low |= SAVED;
    return !is_new || copy_to(&pass->out.blob, item->record);
}

/* Has the memory that these will need fetched meanwhile: first their entries, and then the runs that those point to. */
static inline void fetch_ahead(const Pass *pass, const Item *items, const Item *end) {
    const RecordSet *set = pass->set;
    for (const Item *item = items; item < end; item++)
        __builtin_prefetch(item->packed.count ? place_at(&set->messages, sizeof(Sighted), item->print.high)
                                              : place_at(&set->records, sizeof(Print), item->print.high));
    for (const Item *item = items; item < end && pass->kind != NOTED; item++) {
        if (!item->packed.count) continue;
        const Sighted *message = (Sighted *)place_of(&set->messages, sizeof(Sighted), item->print);
        for (size_t i = 0; i < message->count; i += 8) __builtin_prefetch(run_at(set, message->run) + i);
    }
}

HOT static bool go_over(Pass *pass, Span blob) {
    RecordSet *set = pass->set;
    for (const uint8_t *at = blob.at, *end = at + blob.size; at < end;) {
        Item items[GROUP], *last = items;
        for (; last < items + GROUP && at < end; last++)
            if (!(at = read_item(at, end, last))) return !(pass->is_broken = true);
        if (set) {
            if (!make_room(&set->records, sizeof(Print), GROUP) || !make_room(&set->messages, sizeof(Sighted), GROUP))
                return false;
            fetch_ahead(pass, items, last);
        }
        for (Item *item = items; item < last; item++)
            if (!pick(pass, item)) return false;
    }
    Bytes *out = &pass->out.blob;
    if (!pass->notes.size) return true;
    if (!has_room(out, pass->notes.size + MOST_FRAMING_BYTES)) return false;
    out->size = put_notes(out->at + out->size, pass->notes_time, (Span){pass->notes.at, pass->notes.size}) - out->at;
    return true;
}

/* The distinct records of a blob that this kind of pass picks. */
static PyObject *picked(PyObject *self, PyObject *bytes, Kind kind) {
    Pass pass = {(RecordSet *)self, kind};
    Span blob;
    if (!span_of(bytes, &blob) || (self && !is_free(pass.set->is_in_use))) return NULL;
    if (blob.size >= UINT32_MAX) return PyErr_Format(PyExc_OverflowError, "a blob holds less than 4 GiB");
    if (self) pass.set->is_in_use = true;
    PyThreadState *state = release_gil(blob.size);
    bool is_sound = go_over(&pass, blob);
    take_gil(state);
    if (self) pass.set->is_in_use = false;
    PyObject *answer = is_sound         ? PyBytes_FromStringAndSize((char *)pass.out.blob.at, pass.out.blob.size)
                       : pass.is_broken ? not_a_blob()
                                        : PyErr_NoMemory();
    free(pass.out.blob.at), free(pass.out.places), free(pass.spare.at), free(pass.notes.at);
    return answer;
}

static PyObject *distinct(PyObject *module, PyObject *blob) { return picked(NULL, blob, DISTINCT); }
static PyObject *noted(PyObject *self, PyObject *blob) { return picked(self, blob, NOTED); }
static PyObject *lacking(PyObject *self, PyObject *blob) { return picked(self, blob, LACKING); }
static PyObject *meet(PyObject *self, PyObject *blob) { return picked(self, blob, MEET); }
static PyObject *add(PyObject *self, PyObject *blob) { return picked(self, blob, ADD); }
static PyObject *hold(PyObject *self, PyObject *blob) { return picked(self, blob, HOLD); }

static PyObject *nbytes(PyObject *self, void *unused) {
    RecordSet *set = (RecordSet *)self;
    size_t prints = set->records.size + set->further.size;
    return PyLong_FromSize_t(prints * sizeof(Print) + set->messages.size * sizeof(Sighted) + set->runs.room);
}

static Py_ssize_t length(PyObject *self) { return ((RecordSet *)self)->records.count + ((RecordSet *)self)->sightings; }

static void deallocate(PyObject *self) {
    RecordSet *set = (RecordSet *)self;
    free(set->records.places), free(set->messages.places), free(set->further.places), free(set->runs.at);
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
