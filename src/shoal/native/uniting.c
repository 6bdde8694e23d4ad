/* Unites the sightings of each message in each slot. Sealing gives this whole windows, so it works without the GIL. */
#include "sightings.h"

#define FEW 48 /* sightings, which are sorted by insertion */
#define AHEAD 8

typedef enum { SOUND, NO_MEMORY, NOT_WHOLE } Outcome;

/* A record, or one of a record's notes. The parts of one message are chained from the first of its records. */
typedef struct {
    uint64_t hash; /* of a sighted message's body and slot, or a note's key */
    int64_t slot;
    uint32_t start, size, next; /* `next` is one more than a part's number, or 0 */
    uint32_t notes;             /* where a note's record starts */
    enum { OTHER, FIRST, JOINED, NOTE, TAKEN_NOTE } kind;
} Part;

typedef struct {
    Span blob;
    int64_t window_s;
    Part *parts;
    uint32_t *places; /* one more than a part's number */
    Sighting *sightings;
    size_t count, room, mask, notes, sightings_room;
    uint8_t *out;
    size_t out_size, out_room;
} Union;

static bool grown(void *array, size_t *room, size_t wanted, size_t item_bytes) {
    if (wanted <= *room) return true;
    void *larger = PyMem_RawRealloc(*(void **)array, (wanted = Py_MAX(wanted, 2 * *room)) * item_bytes);
    if (larger) *(void **)array = larger, *room = wanted;
    return larger;
}

static inline int64_t slot_of(const Union *all, uint64_t time) {
    return time < as_bits(LATEST_IN_MS) ? (int64_t)((double)(int64_t)as_time(time) / all->window_s) : -1;
}

static inline bool add_part(Union *all, const uint8_t *at, const uint8_t *next, Part part) {
    if (!grown(&all->parts, &all->room, all->count + 1, sizeof part)) return false;
    part.start = at - all->blob.at, part.size = next - at;
    all->parts[all->count++] = part;
    return true;
}

static Outcome list_notes(Union *all, const uint8_t **record, const uint8_t *end) {
    double since;
    Span notes;
    Part part = {.notes = *record - all->blob.at, .kind = NOTE};
    if (!(*record = read_bin(read_float(*record + 2, end, &since), end, &notes))) return NOT_WHOLE;
    for (const uint8_t *at = notes.at, *next; at < *record; at = next, all->notes++) {
        Packed packed;
        if (!(next = read_note(at, *record, as_bits(since), &part.hash, &packed))) return NOT_WHOLE;
        part.slot = slot_of(all, packed.first);
        if (!add_part(all, at, next, part)) return NO_MEMORY;
    }
    return SOUND;
}

/* A sighted message, or else a join or a part, which has only its time in `packed`. */
static inline const uint8_t *read_copy(const uint8_t *at, const uint8_t *end, Message *message, Packed *packed) {
    if (!is_presence(at, end)) return read_sightings(at, end, message, packed);
    if ((at = read_presence(at, end, message))) *packed = (Packed){.first = as_bits(message->ts)};
    return at;
}

static Outcome list_parts(Union *all) {
    for (const uint8_t *at = all->blob.at, *end = at + all->blob.size, *next; at < end; at = next) {
        Part part = {.kind = OTHER};
        Message message;
        Packed packed;
        if (is_notes(next = at, end)) {
            Outcome outcome = list_notes(all, &next, end);
            if (outcome) return outcome;
            continue;
        }
        if (!is_sighted(at, end) && !is_presence(at, end)) {
            next = read_record(at, end, &message.ts);
        } else if ((next = read_copy(at, end, &message, &packed))) {
            part = (Part){.slot = slot_of(all, packed.first), .kind = FIRST};
            part.hash = mixed(secret_hash_of(body_of(at, &message)).high + part.slot);
        }
        if (!next) return NOT_WHOLE;
        if (!add_part(all, at, next, part)) return NO_MEMORY;
    }
    return SOUND;
}

/* These three read what `list_parts` has checked. */

static inline Body read_part(const Union *all, const Part *part, Packed *packed) {
    const uint8_t *at = all->blob.at + part->start;
    Message message;
    return read_copy(at, at + part->size, &message, packed) ? body_of(at, &message) : (Body){{at}, {at}};
}

static inline uint64_t time_of_notes(const Union *all, const Part *note) {
    return big_endian(all->blob.at + note->notes + 3, sizeof(uint64_t));
}

static inline Packed packed_of(const Union *all, const Part *part) {
    Packed packed = {0};
    const uint8_t *at = all->blob.at + part->start;
    if (part->kind >= NOTE) read_note(at, at + part->size, time_of_notes(all, part), &(uint64_t){0}, &packed);
    else read_part(all, part, &packed);
    return packed;
}

static inline void chain(Union *all, Part *first, Part *part) { part->next = first->next, first->next = part - all->parts + 1; }

static inline bool is_same(const Union *all, const Part *a, const Part *b) {
    if (a->hash != b->hash || a->slot != b->slot) return false;
    Packed unused;
    Body one = read_part(all, a, &unused), other = read_part(all, b, &unused);
    return are_equal(one.front, other.front) && are_equal(one.back, other.back);
}

static void join_records(Union *all) {
    for (Part *part = all->parts, *end = part + all->count; part < end; part++) {
        if (end - part > AHEAD) __builtin_prefetch(&all->places[part[AHEAD].hash & all->mask]);
        for (size_t at = part->hash; part->kind == FIRST; at++) {
            uint32_t *place = &all->places[at & all->mask];
            if (!*place) *place = part - all->parts + 1;
            if (&all->parts[*place - 1] == part) break;
            if (is_same(all, &all->parts[*place - 1], part)) chain(all, &all->parts[*place - 1], part), part->kind = JOINED;
        }
    }
}

static inline size_t start_of_key(const Part *part) { return mixed((part->hash ^ secret[0]) + part->slot); }

/* The place of the message with this part's key and slot, or else an empty one. */
static inline uint32_t *place_of_key(Union *all, const Part *part) {
    for (size_t at = start_of_key(part);; at++) {
        uint32_t *place = &all->places[at & all->mask];
        if (!*place || (all->parts[*place - 1].hash == part->hash && all->parts[*place - 1].slot == part->slot)) return place;
    }
}

static void join_notes(Union *all) {
    Part *end = all->parts + all->count;
    memset(all->places, 0, (all->mask + 1) * sizeof *all->places);
    for (Part *part = all->parts; part < end; part++) {
        if (part->kind != FIRST) continue;
        part->hash = key_of(read_part(all, part, &(Packed){0}));
        *place_of_key(all, part) = part - all->parts + 1;
    }
    for (Part *part = all->parts; part < end; part++) {
        if (end - part > AHEAD) __builtin_prefetch(&all->places[start_of_key(part + AHEAD) & all->mask]);
        uint32_t first = part->kind == NOTE ? *place_of_key(all, part) : 0;
        if (first) chain(all, &all->parts[first - 1], part), part->kind = TAKEN_NOTE;
    }
}

static inline bool is_before(Sighting a, Sighting b) { return a.mark < b.mark || (a.mark == b.mark && a.time < b.time); }

static int compare(const void *a, const void *b) {
    return is_before(*(Sighting *)b, *(Sighting *)a) - is_before(*(Sighting *)a, *(Sighting *)b);
}

static inline size_t sort_distinct(Sighting *all, size_t count) {
    if (count > FEW) qsort(all, count, sizeof *all, compare);
    size_t kept = 0;
    for (size_t i = 0; i < count; i++) {
        Sighting one = all[i];
        size_t at = kept;
        for (; at && is_before(one, all[at - 1]); at--) all[at] = all[at - 1];
        if (at && !is_before(all[at - 1], one)) memmove(all + at, all + at + 1, (kept - at) * sizeof one);
        else all[at] = one, kept++;
    }
    return kept;
}

static inline uint8_t *room_for(Union *all, size_t more) {
    return grown(&all->out, &all->out_room, all->out_size + more, 1) ? all->out + all->out_size : NULL;
}

static uint8_t *put_united(Union *all, const Part *first) {
    size_t count = 0;
    uint64_t earliest = UINT64_MAX;
    for (const Part *part = first; part; part = part->next ? &all->parts[part->next - 1] : NULL) {
        Packed packed = packed_of(all, part);
        earliest = Py_MIN(earliest, packed.first);
        if (!grown(&all->sightings, &all->sightings_room, count + packed.count, sizeof(Sighting))) return NULL;
        for (size_t i = 0; i < packed.count; i++) all->sightings[count++] = sighting_at(&packed, i);
    }
    count = sort_distinct(all->sightings, count);
    uint8_t *out = room_for(all, first->size + count * MOST_SIGHTING_BYTES + MOST_FRAMING_BYTES);
    Body body = read_part(all, first, &(Packed){0});
    if (!out || count) return out ? put_sighted(out, body, all->sightings, count) : NULL;
    return put_bytes(put_time(put_bytes(out, body.front.at, body.front.size), earliest), body.back.at, body.back.size);
}

/* A note whose message is not here stays, as a record of its own. */
static Outcome put_parts(Union *all) {
    if (!room_for(all, all->blob.size + 1)) return NO_MEMORY;
    for (const Part *part = all->parts; part < all->parts + all->count; part++) {
        if (part->kind == JOINED || part->kind == TAKEN_NOTE) continue;
        Span bytes = {all->blob.at + part->start, part->size};
        uint8_t *out = part->next ? put_united(all, part) : room_for(all, bytes.size + MOST_FRAMING_BYTES);
        if (!out) return NO_MEMORY;
        if (part->kind == NOTE) out = put_notes(out, time_of_notes(all, part), bytes);
        else if (!part->next) out = put_bytes(out, bytes.at, bytes.size);
        all->out_size = out - all->out;
    }
    return SOUND;
}

/* Leaves no `out` if nothing is to change. */
static Outcome unite(Union *all) {
    Outcome outcome = list_parts(all);
    if (outcome) return outcome;
    size_t size = 2;
    while (size < 2 * (all->count - all->notes)) size *= 2;
    if (!(all->places = PyMem_RawCalloc(size, sizeof *all->places))) return NO_MEMORY;
    all->mask = size - 1;
    join_records(all);
    if (all->notes) join_notes(all);
    for (size_t i = 0; i < all->count; i++)
        if (all->parts[i].next) return put_parts(all);
    return SOUND;
}

static PyObject *united(PyObject *module, PyObject *args) {
    PyObject *bytes;
    long long window_s;
    Union all = {0};
    if (!PyArg_ParseTuple(args, "SL", &bytes, &window_s) || !span_of(bytes, &all.blob)) return NULL;
    if ((all.window_s = window_s) < 1) return PyErr_Format(PyExc_ValueError, "a slot lasts at least a second");
    if (all.blob.size >= UINT32_MAX) return PyErr_Format(PyExc_OverflowError, "a blob holds less than 4 GiB");
    PyThreadState *state = release_gil(all.blob.size);
    Outcome outcome = unite(&all);
    PyMem_RawFree(all.parts), PyMem_RawFree(all.places), PyMem_RawFree(all.sightings);
    take_gil(state);
    PyObject *answer = outcome == NO_MEMORY ? PyErr_NoMemory()
                       : outcome            ? not_a_blob()
                       : all.out            ? PyBytes_FromStringAndSize((char *)all.out, all.out_size)
                                            : Py_NewRef(bytes);
    PyMem_RawFree(all.out);
    return answer;
}

static bool add_key(Union *all, uint64_t key) {
    uint8_t *out = room_for(all, sizeof key);
    if (out) all->out_size = put_bytes(out, &key, sizeof key) - all->out;
    return out;
}

static Outcome list_keys(Union *all) {
    for (const uint8_t *at = all->blob.at, *end = at + all->blob.size, *next; at < end; at = next) {
        Message message;
        if (is_notes(next = at, end)) {
            Outcome outcome = list_notes(all, &next, end);
            for (size_t i = 0; !outcome && i < all->count; i++) outcome = add_key(all, all->parts[i].hash) ? SOUND : NO_MEMORY;
            if (outcome) return outcome;
            all->count = 0;
        } else if (!(next = is_sighted(at, end) ? read_message(at, end, &message) : read_record(at, end, &message.ts))) {
            return NOT_WHOLE;
        } else if (is_sighted(at, end) && !add_key(all, key_of(body_of(at, &message)))) {
            return NO_MEMORY;
        }
    }
    return SOUND;
}

static PyObject *keys(PyObject *module, PyObject *bytes) {
    Union all = {.window_s = 1};
    if (!span_of(bytes, &all.blob)) return NULL;
    PyThreadState *state = release_gil(all.blob.size);
    Outcome outcome = list_keys(&all);
    take_gil(state);
    PyObject *answer = outcome == NO_MEMORY ? PyErr_NoMemory()
                       : outcome            ? not_a_blob()
                                            : PyBytes_FromStringAndSize((char *)all.out, all.out_size);
    PyMem_RawFree(all.parts), PyMem_RawFree(all.out);
    return answer;
}

MODULE(uniting, find_hashes, FUNCTION(united), FUNCTION_OF_ONE(keys))
