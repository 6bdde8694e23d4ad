/* Deals parsed records to their windows. */
#include "row.h"
#include "sightings.h"

/* Numbers the distinct pairs of integers, in the order that they come. */
typedef struct {
    int64_t (*pairs)[2];
    uint32_t *places; /* one more than a pair's number */
    size_t count, mask;
} Numbering;

static inline size_t number_of(Numbering *numbering, int64_t first, int64_t second) {
    size_t at = ((uint64_t)first * GOLDEN + second) * GOLDEN >> 32;
    for (;; at++) {
        uint32_t *place = &numbering->places[at & numbering->mask];
        if (!*place) {
            numbering->pairs[numbering->count][0] = first, numbering->pairs[numbering->count][1] = second;
            *place = ++numbering->count;
        }
        if (numbering->pairs[*place - 1][0] == first && numbering->pairs[*place - 1][1] == second) return *place - 1;
    }
}

static bool start_numbering(Numbering *numbering, size_t most) {
    size_t size = 2;
    while (size < 2 * most) size *= 2;
    *numbering =
        (Numbering){PyMem_Malloc(most * sizeof *numbering->pairs), PyMem_Calloc(size, sizeof(uint32_t)), 0, size - 1};
    return numbering->pairs && numbering->places;
}

typedef struct {
    size_t size;
    int64_t last_relay;
    char *out;
} Hand;

typedef struct {
    Py_buffer blob, rows, lanes, slots, marks;
    PyObject *relays;
    Py_ssize_t relay_count;
    Numbering windows, sightings;
    uint32_t *hand_of_row;
    Hand *hands;
} Deal;

static inline int64_t integer_at(const Py_buffer *column, size_t row) {
    return load64((const uint8_t *)column->buf + 8 * row);
}

static inline Row row_at(const Deal *deal, size_t number) {
    Row row;
    memcpy(&row, (const char *)deal->rows.buf + number * sizeof row, sizeof row);
    return row;
}

/* How many bytes the row gains for its relay. */
static inline size_t gain_of(const Deal *deal, Row row) {
    if (!deal->marks.len || !row.size || ((const uint8_t *)deal->blob.buf)[row.start] != FIXARRAY + MESSAGE_FIELDS) return 0;
    return LONE_SIGHTING_BYTES;
}

static bool measure_hands(Deal *deal, size_t count) {
    for (size_t i = 0; i < count; i++) {
        Row row = row_at(deal, i);
        if (row.start < 0 || row.size < 0 || row.size > deal->blob.len - row.start || row.relay < 0 ||
            row.relay >= deal->relay_count)
            return raised(PyExc_ValueError, "a row is not of this blob");
        size_t known = deal->windows.count,
               number = number_of(&deal->windows, integer_at(&deal->lanes, i), integer_at(&deal->slots, i));
        Hand *hand = &deal->hands[deal->hand_of_row[i] = number];
        if (number == known) *hand = (Hand){0};
        hand->size += row.size + gain_of(deal, row);
        const uint8_t *record = (const uint8_t *)deal->blob.buf + row.start;
        if (row.relay && row.relay != hand->last_relay && !is_presence(record, record + row.size))
            number_of(&deal->sightings, number, hand->last_relay = row.relay);
    }
    return true;
}

static bool are_measured(Deal *deal, size_t count) {
    deal->relay_count = PyList_GET_SIZE(deal->relays);
    PyThreadState *state = release_gil(deal->rows.len);
    bool is_sound = measure_hands(deal, count);
    take_gil(state);
    return is_sound;
}

static PyObject *fill_hands(Deal *deal, size_t count) {
    PyObject *hands = PyList_New(deal->windows.count);
    for (size_t i = 0; hands && i < deal->windows.count; i++) {
        PyObject *blob = PyBytes_FromStringAndSize(NULL, deal->hands[i].size);
        if (blob) deal->hands[i].out = PyBytes_AS_STRING(blob);
        long long lane = deal->windows.pairs[i][0], slot = deal->windows.pairs[i][1];
        PyObject *hand = Py_BuildValue("(LL)N", lane, slot, blob);
        if (hand) PyList_SET_ITEM(hands, i, hand);
        else Py_CLEAR(hands);
    }
    PyThreadState *state = release_gil(deal->blob.len);
    for (size_t i = 0; hands && i < count; i++) {
        Row row = row_at(deal, i);
        Hand *hand = &deal->hands[deal->hand_of_row[i]];
        memcpy(hand->out, (const char *)deal->blob.buf + row.start, row.size);
        size_t gain = gain_of(deal, row);
        if (gain) {
            uint8_t *after = (uint8_t *)hand->out + row.size;
            uint32_t mark;
            memcpy(&mark, (const char *)deal->marks.buf + sizeof mark * row.relay, sizeof mark);
            *(uint8_t *)hand->out = FIXARRAY + SIGHTED_FIELDS;
            put_lone_sighting(after, mark);
        }
        hand->out += row.size + gain;
    }
    take_gil(state);
    return hands;
}

static PyObject *list_sightings(Deal *deal) {
    PyObject *sighted = PyList_New(deal->sightings.count);
    for (size_t i = 0; sighted && i < deal->sightings.count; i++) {
        int64_t *window = deal->windows.pairs[deal->sightings.pairs[i][0]];
        PyObject *relay = PyList_GET_ITEM(deal->relays, deal->sightings.pairs[i][1]);
        PyObject *one = Py_BuildValue("LLO", (long long)window[0], (long long)window[1], relay);
        if (one) PyList_SET_ITEM(sighted, i, one);
        else Py_CLEAR(sighted);
    }
    return sighted;
}

static PyObject *deal(PyObject *module, PyObject *args) {
    Deal deal = {0};
    PyObject *hands, *dealt = NULL;
    if (!PyArg_ParseTuple(args, "y*y*O!y*y*|y*", &deal.blob, &deal.rows, &PyList_Type, &deal.relays, &deal.lanes,
                          &deal.slots, &deal.marks))
        return NULL;
    size_t count = deal.rows.len / sizeof(Row);
    if ((size_t)deal.lanes.len != count * sizeof(int64_t) || deal.slots.len != deal.lanes.len || count >= UINT32_MAX)
        PyErr_SetString(PyExc_ValueError, "each row needs a lane and a slot, of 64 bits");
    else if (deal.marks.len && deal.marks.len != (Py_ssize_t)sizeof(uint32_t) * PyList_GET_SIZE(deal.relays))
        PyErr_SetString(PyExc_ValueError, "each relay needs a mark");
    else if (!start_numbering(&deal.windows, count) || !start_numbering(&deal.sightings, count) ||
             !(deal.hand_of_row = PyMem_New(uint32_t, count)) || !(deal.hands = PyMem_New(Hand, count)))
        PyErr_NoMemory();
    else if (are_measured(&deal, count) && (hands = fill_hands(&deal, count)))
        dealt = Py_BuildValue("NN", hands, list_sightings(&deal));
    void *arrays[] = {deal.windows.pairs,    deal.windows.places, deal.sightings.pairs,
                      deal.sightings.places, deal.hand_of_row,    deal.hands};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(arrays); i++) PyMem_Free(arrays[i]);
    Py_buffer *views[] = {&deal.blob, &deal.rows, &deal.lanes, &deal.slots, &deal.marks};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(views); i++) PyBuffer_Release(views[i]);
    return dealt;
}

MODULE(dealing, NULL, FUNCTION(deal))
