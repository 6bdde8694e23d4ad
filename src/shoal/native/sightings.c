/* The sightings of a blob's messages, as arrays. */
#include "buffer.h"
#include "sightings.h"

/* The next message, with its record's start. False at the blob's end, and where it is wrong, which sets an error. */
static inline bool next_message(Span *rest, const uint8_t **record, Message *message, Packed *packed) {
    for (const uint8_t *end = rest->at + rest->size; rest->size;) {
        bool is_one = is_message(*record = rest->at, end);
        const uint8_t *next = is_one ? read_sightings(*record, end, message, packed) : read_record(*record, end, &message->ts);
        if (!next) return not_a_blob();
        *rest = (Span){next, end - next};
        if (is_one) return true;
    }
    return false;
}

static PyObject *expanded(PyObject *module, PyObject *bytes) {
    Span blob;
    if (!span_of(bytes, &blob)) return NULL;
    Buffer starts = {0}, marks = {0}, times = {0};
    const uint8_t *record;
    Message message;
    Packed packed;
    int64_t count = 0;
    while (append(&starts, &count, sizeof count) && next_message(&blob, &record, &message, &packed) &&
           reserve(&marks, packed.count * sizeof(uint32_t)) && reserve(&times, packed.count * sizeof(uint64_t))) {
        for (size_t i = 0; i < packed.count; i++, count++) {
            Sighting one = sighting_at(&packed, i);
            ((uint32_t *)marks.at)[count] = one.mark, ((uint64_t *)times.at)[count] = one.time;
        }
        marks.size = count * sizeof(uint32_t), times.size = count * sizeof(uint64_t);
    }
    PyObject *answer = PyErr_Occurred() ? NULL : Py_BuildValue("NNN", bytes_of(&starts), bytes_of(&marks), bytes_of(&times));
    PyMem_RawFree(starts.at), PyMem_RawFree(marks.at), PyMem_RawFree(times.at);
    return answer;
}

static PyObject *outermost(PyObject *module, PyObject *bytes) {
    Span blob;
    if (!span_of(bytes, &blob)) return NULL;
    Buffer marks = {0};
    const uint8_t *record;
    Message message;
    Packed packed;
    while (next_message(&blob, &record, &message, &packed)) {
        uint32_t pair[] = {mark_at(&packed, 0), mark_at(&packed, packed.count - 1)};
        if (!append(&marks, pair, sizeof pair)) break;
    }
    PyObject *answer = PyErr_Occurred() ? NULL : bytes_of(&marks);
    PyMem_RawFree(marks.at);
    return answer;
}

/* An index of marks that is at most an eighth full, so that nearly every probe is the only one. */
typedef struct {
    struct Tally { int64_t mark, count; } *places;
    size_t used, bits;
} Tallies;

static inline struct Tally *tally_of(const Tallies *all, uint32_t mark) {
    for (size_t at = mark * (secret[0] | 1) >> (64 - all->bits);; at++) {
        struct Tally *place = &all->places[at & (((size_t)1 << all->bits) - 1)];
        if (place->mark == mark || !place->count) return place;
    }
}

static bool make_room(Tallies *all, size_t more) {
    Tallies larger = {NULL, all->used, all->bits};
    while (8 * all->used + 2 * more > (size_t)1 << larger.bits) larger.bits++;
    if (all->places && larger.bits == all->bits) return true;
    if (!(larger.places = PyMem_RawCalloc((size_t)1 << larger.bits, sizeof(struct Tally)))) return no_memory();
    for (size_t i = 0; all->places && i < (size_t)1 << all->bits; i++)
        if (all->places[i].count) *tally_of(&larger, all->places[i].mark) = all->places[i];
    PyMem_RawFree(all->places);
    *all = larger;
    return true;
}

static PyObject *tallied(PyObject *module, PyObject *bytes) {
    Span blob;
    if (!span_of(bytes, &blob)) return NULL;
    Tallies all = {.bits = 4};
    const uint8_t *record;
    Message message;
    Packed packed;
    while (next_message(&blob, &record, &message, &packed) && make_room(&all, packed.count))
        for (size_t i = 0; i < packed.count; i++) {
            struct Tally *tally = tally_of(&all, mark_at(&packed, i));
            if (!tally->count++) tally->mark = mark_at(&packed, i), all.used++;
        }
    size_t kept = 0;
    for (size_t i = 0; all.places && i < (size_t)1 << all.bits; i++)
        if (all.places[i].count) all.places[kept++] = all.places[i];
    PyObject *answer = PyErr_Occurred() ? NULL : PyBytes_FromStringAndSize((char *)all.places, kept * sizeof(struct Tally));
    PyMem_RawFree(all.places);
    return answer;
}

static PyObject *only(PyObject *module, PyObject *args) {
    PyObject *bytes;
    Py_buffer keep;
    Span blob;
    if (!PyArg_ParseTuple(args, "Sy*", &bytes, &keep)) return NULL;
    span_of(bytes, &blob);
    Buffer out = {0}, spare = {0};
    const uint8_t *record, *done = blob.at, *end = blob.at + blob.size;
    Message message;
    Packed packed;
    size_t seen = 0;
    while (next_message(&blob, &record, &message, &packed) && (seen += packed.count) <= (size_t)keep.len &&
           reserve(&spare, packed.count * sizeof(Sighting))) {
        Sighting *all = (Sighting *)spare.at;
        size_t kept = 0;
        for (size_t i = 0; i < packed.count; i++)
            if (((uint8_t *)keep.buf)[seen - packed.count + i]) all[kept++] = sighting_at(&packed, i);
        if (kept == packed.count) continue;
        if (!append(&out, done, record - done) ||
            !reserve(&out, blob.at - record + kept * MOST_SIGHTING_BYTES + MOST_FRAMING_BYTES))
            break;
        if (kept) out.size = put_sighted(out.at + out.size, body_of(record, &message), all, kept) - out.at;
        done = blob.at;
    }
    bool is_sound = !PyErr_Occurred() && seen == (size_t)keep.len && append(&out, done, end - done);
    PyObject *answer = is_sound ? bytes_of(&out) : NULL;
    PyMem_RawFree(out.at), PyMem_RawFree(spare.at);
    return released(&keep, 1, answer, "each sighting needs one flag");
}

static PyObject *stripped(PyObject *bytes, bool keeps_times) {
    Span blob;
    if (!span_of(bytes, &blob)) return NULL;
    Buffer out = {0};
    const uint8_t *record, *done = blob.at, *end = blob.at + blob.size;
    Message message;
    Packed packed;
    while (next_message(&blob, &record, &message, &packed)) {
        size_t place = out.size + (record - done);
        if (!append(&out, done, message.after - done)) break;
        out.at[place] = Py_MIN(*record, FIXARRAY + MESSAGE_FIELDS), done = blob.at;
        if (!keeps_times) put_time(out.at + place + body_of(record, &message).front.size, as_bits(-1));
    }
    PyObject *answer = !PyErr_Occurred() && append(&out, done, end - done) ? bytes_of(&out) : NULL;
    PyMem_RawFree(out.at);
    return answer;
}

static PyObject *plain(PyObject *module, PyObject *bytes) { return stripped(bytes, true); }
static PyObject *timeless(PyObject *module, PyObject *bytes) { return stripped(bytes, false); }

MODULE(sightings, find_hashes, FUNCTION_OF_ONE(expanded), FUNCTION_OF_ONE(tallied), FUNCTION(only), FUNCTION_OF_ONE(plain),
       FUNCTION_OF_ONE(outermost), FUNCTION_OF_ONE(timeless))
