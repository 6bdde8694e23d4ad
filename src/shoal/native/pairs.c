/* The pairs of words that a user repeats. detector/screen/phrases.py says what they are for. */
#include <string.h>

#include "buffers.h"

enum { WORDS, MESSAGES, USERS, PAIRS, FIRSTS, HALVES, BUFFERS };
enum { USER_BITS = 24 };
#define MIX 0x9E3779B97F4A7C15ULL

typedef struct {
    uint64_t pair;
    uint32_t halves[2];
} Use;

/* `first` counts from 1, so that 0 is an empty slot. */
typedef struct {
    uint32_t first, is_repeated;
} Slot;

static inline void give(const Py_buffer *b, size_t at, Use use, bool is_first) {
    ((uint64_t *)b[PAIRS].buf)[at] = use.pair;
    ((uint8_t *)b[FIRSTS].buf)[at] = is_first;
    memcpy((uint32_t *)b[HALVES].buf + 2 * at, use.halves, sizeof use.halves);
}

/* Gives those of one user's uses whose pair comes more than once. `slots` has room for four each. */
static size_t give_repeated(const Py_buffer *b, size_t found, const Use *uses, size_t count, Slot *slots) {
    unsigned bits = 64 - __builtin_clzll(2 * count - 1);
    memset(slots, 0, sizeof *slots << bits);
    for (size_t at = 0; at < count; at++) {
        size_t place = uses[at].pair >> (64 - bits);
        while (slots[place].first && uses[slots[place].first - 1].pair != uses[at].pair) place = (place + 1) & ((1ULL << bits) - 1);
        Slot *slot = slots + place;
        if (!slot->first) {
            slot->first = at + 1;
            continue;
        }
        if (!slot->is_repeated++) give(b, found++, uses[slot->first - 1], true);
        give(b, found++, uses[at], false);
    }
    return found;
}

HOT static size_t find_pairs(const Py_buffer *b, size_t neighbours, Use *uses, Slot *slots) {
    const uint64_t *words = b[WORDS].buf;
    const uint32_t *messages = b[MESSAGES].buf, *users = b[USERS].buf;
    size_t size = ITEMS(b[WORDS], uint64_t), found = 0, count = 0;
    for (size_t left = 0; left < size; left++) {
        for (size_t right = left + 1; right < size && right <= left + neighbours && messages[right] == messages[left]; right++)
            uses[count++] = (Use){(words[left] * MIX + words[right]) * MIX >> USER_BITS << USER_BITS, {left, right}};
        if (left + 1 < size && users[left + 1] == users[left]) continue;
        if (count > 1) found = give_repeated(b, found, uses, count, slots);
        count = 0;
    }
    return found;
}

static PyObject *repeated(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned char neighbours;
    if (!PyArg_ParseTuple(args, "y*y*y*bw*w*w*", b + WORDS, b + MESSAGES, b + USERS, &neighbours, b + PAIRS, b + FIRSTS, b + HALVES))
        return NULL;
    size_t size = ITEMS(b[WORDS], uint64_t), most = size * neighbours, found;
    if (most > INT32_MAX || ITEMS(b[MESSAGES], uint32_t) != size || ITEMS(b[USERS], uint32_t) != size ||
        ITEMS(b[PAIRS], uint64_t) != most || (size_t)b[FIRSTS].len != most || ITEMS(b[HALVES], uint32_t) != 2 * most)
        return released(b, BUFFERS, NULL, "the arrays do not fit each other");
    Use *uses = PyMem_Malloc(most * (sizeof(Use) + 4 * sizeof(Slot)));
    if (!uses) return released(b, BUFFERS, PyErr_NoMemory(), NULL);
    Py_BEGIN_ALLOW_THREADS
    found = find_pairs(b, neighbours, uses, (Slot *)(uses + most));
    Py_END_ALLOW_THREADS
    PyMem_Free(uses);
    return released(b, BUFFERS, PyLong_FromSize_t(found), NULL);
}

static PyMethodDef functions[] = {{"repeated", repeated, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.pairs", .m_methods = functions};

PyMODINIT_FUNC PyInit_pairs(void) { return PyModuleDef_Init(&definition); }
