/* A field of 64-bit keys, replaced by its rank among the values that it takes. The keys keep their order. */
#include "buffers.h"

enum { KEYS, VALUES, OUT, BUFFERS };
enum { MOST_BITS = 24 };

static inline unsigned rank_bits(size_t count) { return count ? 63 - __builtin_clzll(2 * count - 1) : 0; }

/* `seen` has a clear bit for each value, and `before` a place for each 64 of them. */
HOT static size_t rank_keys(const Py_buffer *b, unsigned low, unsigned bits, uint64_t *seen, uint32_t *before) {
    const uint64_t *keys = b[KEYS].buf, mask = (1ULL << bits) - 1, low_mask = (1ULL << low) - 1;
    uint64_t *out = b[OUT].buf;
    uint32_t *values = b[VALUES].buf;
    size_t size = ITEMS(b[KEYS], uint64_t), count = 0;
    for (size_t at = 0; at < size; at++) seen[(keys[at] >> low & mask) >> 6] |= 1ULL << (keys[at] >> low & mask & 63);
    for (size_t block = 0; block <= mask >> 6; block++) {
        before[block] = count;
        for (uint64_t rest = seen[block]; rest; rest &= rest - 1) values[count++] = block << 6 | __builtin_ctzll(rest);
    }
    unsigned width = rank_bits(count);
    for (size_t at = 0; at < size; at++) {
        uint64_t key = keys[at], value = key >> low & mask;
        uint64_t rank = before[value >> 6] + __builtin_popcountll(seen[value >> 6] & ((1ULL << (value & 63)) - 1));
        out[at] = (key >> (low + bits) << width | rank) << low | (key & low_mask);
    }
    return count;
}

HOT static bool restore_keys(const Py_buffer *b, unsigned low, unsigned bits) {
    const uint64_t *keys = b[KEYS].buf, low_mask = (1ULL << low) - 1;
    const uint32_t *values = b[VALUES].buf;
    uint64_t *out = b[OUT].buf;
    size_t count = ITEMS(b[VALUES], uint32_t), size = ITEMS(b[KEYS], uint64_t);
    unsigned width = rank_bits(count);
    if (width > bits) return false;
    for (size_t at = 0; at < size; at++) {
        uint64_t key = keys[at], rank = key >> low & ((1ULL << width) - 1);
        if (rank >= count) return false;
        out[at] = (key >> (low + width) << bits | values[rank]) << low | (key & low_mask);
    }
    return true;
}

static bool fits(const Py_buffer *b, unsigned low, unsigned bits) {
    return bits <= MOST_BITS && low + bits < 64 && b[OUT].len == b[KEYS].len;
}

static PyObject *rank(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned char low, bits;
    if (!PyArg_ParseTuple(args, "y*bbw*w*", b + KEYS, &low, &bits, b + VALUES, b + OUT)) return NULL;
    if (!fits(b, low, bits) || ITEMS(b[VALUES], uint32_t) != ITEMS(b[KEYS], uint64_t))
        return released(b, BUFFERS, NULL, "the field or the arrays do not fit the keys");
    size_t blocks = (1U << bits >> 6) + 1;
    uint64_t *seen = PyMem_Calloc(blocks, sizeof(uint64_t) + sizeof(uint32_t));
    PyObject *count = seen ? PyLong_FromSize_t(rank_keys(b, low, bits, seen, (uint32_t *)(seen + blocks))) : PyErr_NoMemory();
    PyMem_Free(seen);
    return released(b, BUFFERS, count, NULL);
}

static PyObject *restore(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned char low, bits;
    if (!PyArg_ParseTuple(args, "y*bby*w*", b + KEYS, &low, &bits, b + VALUES, b + OUT)) return NULL;
    bool done = fits(b, low, bits) && restore_keys(b, low, bits);
    return released(b, BUFFERS, done ? Py_NewRef(Py_None) : NULL, "the keys do not fit their field's values");
}

static PyMethodDef functions[] = {{"rank", rank, METH_VARARGS, NULL}, {"restore", restore, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.fields", .m_methods = functions};

PyMODINIT_FUNC PyInit_fields(void) { return PyModuleDef_Init(&definition); }
