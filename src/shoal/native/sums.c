/* Adds up the screen's counts by word, room, bin and role in one pass. detector/screen/marks.py judges the sums. */
#include "module.h"

enum { KEYS, COUNTS, CELLS, BY_BIN, BY_ROLE, ROOMS, BUFFERS };
enum { ROLES = 4 };

typedef struct {
    int32_t word, start, end, by_role[ROLES];
} Room;

HOT static Py_ssize_t add_up(const Py_buffer *b, unsigned word_shift, unsigned room_shift, int32_t least) {
    const uint64_t *keys = b[KEYS].buf, *counts = b[COUNTS].buf;
    int64_t *cells = b[CELLS].buf;
    uint64_t *by_bin = b[BY_BIN].buf, *by_role = b[BY_ROLE].buf, below_room = (1ULL << room_shift) - 1;
    size_t size = ITEMS(b[KEYS], uint64_t), words = ITEMS(b[BY_ROLE], uint64_t[ROLES]), word = 0;
    size_t bins = words ? ITEMS(b[BY_BIN], uint64_t) / words : 0;
    Room *rooms = b[ROOMS].buf, *room = rooms;
    uint32_t sums[ROLES] = {0}, start = 0;
    for (size_t at = 0; at < size; at++) {
        uint64_t key = keys[at], change = at + 1 < size ? key ^ keys[at + 1] : UINT64_MAX;
        size_t role = key % ROLES, bin = (key & below_room) / ROLES;
        if (word >= words || bin >= bins) return -1;
        by_bin[cells[at] = word * bins + bin] += counts[at];
        by_role[word * ROLES + role] += counts[at];
        for (size_t each = 0; each < ROLES; each++) sums[each] += counts[at] & -(uint32_t)(each == role);
        *room = (Room){word, start, at + 1, {sums[0], sums[1], sums[2], sums[3]}};
        uint32_t goes_on = -(uint32_t)(change <= below_room);
        room += !goes_on & ((int32_t)(sums[1] + sums[2] + sums[3]) >= least);
        for (size_t each = 0; each < ROLES; each++) sums[each] &= goes_on;
        start = (start & goes_on) | ((at + 1) & ~goes_on);
        word += change >> word_shift != 0;
    }
    return room - rooms;
}

static PyObject *by_room(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned char word_shift, room_shift;
    int least;
    if (!PyArg_ParseTuple(args, "y*y*bbiw*w*w*w*", b + KEYS, b + COUNTS, &word_shift, &room_shift, &least, b + CELLS,
                          b + BY_BIN, b + BY_ROLE, b + ROOMS))
        return NULL;
    size_t size = ITEMS(b[KEYS], uint64_t);
    Py_ssize_t found = -1;
    if (size < INT32_MAX && word_shift < 64 && room_shift < 64 && ITEMS(b[COUNTS], uint64_t) == size &&
        ITEMS(b[CELLS], int64_t) == size && ITEMS(b[ROOMS], Room) == size) {
        Py_BEGIN_ALLOW_THREADS
        found = add_up(b, word_shift, room_shift, least);
        Py_END_ALLOW_THREADS
    }
    return released(b, BUFFERS, found < 0 ? NULL : PyLong_FromSsize_t(found), "the arrays do not fit each other");
}

MODULE(sums, NULL, FUNCTION(by_room))
