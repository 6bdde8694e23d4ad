/* Integers as two planes of bytes, which compress well, and bits that would not.
 *
 * A number below SMALL is just its symbol. For a larger one the symbol gives the length of all but its lowest byte. That
 * byte goes to the second plane, and the rest, less its leading 1, to the bits. Ascending numbers are told by their gaps,
 * but their lowest byte stays as it is: a key's lowest fields have few values, and a difference would blur them. */
#include "module.h"

enum { SMALL = 192, MOST_UPPER_BITS = 56, SLACK = 8 };

#define BY_WIDTH(width, call, ...) \
    ((width) == 2 ? call(2, __VA_ARGS__) : (width) == 4 ? call(4, __VA_ARGS__) : call(8, __VA_ARGS__))

static inline uint64_t item(size_t width, const uint8_t *items, size_t at) {
    uint64_t number = 0;
    memcpy(&number, items + at * width, width);
    return number;
}

static inline bool is_width(Py_ssize_t width) { return width == 2 || width == 4 || width == 8; }

static inline __attribute__((always_inline)) PyObject *split_items(size_t width, const uint8_t *items, size_t count) {
    uint64_t first = count ? item(width, items, 0) : 0, used = 0, last = 0;
    bool ascending = true;
    for (size_t at = 0; at < count; at++) {
        uint64_t number = item(width, items, at);
        used |= number ^ first;
        ascending &= number >= last;
        last = number;
    }
    int shift = __builtin_ctzll(used | 1ULL << 63);
    uint8_t *symbols = PyMem_Malloc(count * (2 + width) + SLACK);
    if (!symbols) return PyErr_NoMemory();
    uint8_t *lows = symbols + count, *low = lows, *bits = lows + count, *bit = bits;
    uint64_t base = 0, carried = ascending ? UINT64_MAX : 0, pending = 0;
    unsigned filled = 0;
    for (size_t at = 0; at < count; at++) {
        uint64_t number = item(width, items, at) >> shift, gap = number - base, is_large = gap >= SMALL;
        uint64_t upper = ((number >> 8) - (base >> 8)) & -is_large;
        unsigned length = 63 - __builtin_clzll(upper << 1 | 1), rest = length - (length > 0);
        symbols[at] = gap ^ ((gap ^ (SMALL + length)) & -is_large);
        *low = number;
        low += is_large;
        pending |= (upper & ((1ULL << rest) - 1)) << filled;
        filled += rest;
        memcpy(bit, &pending, sizeof pending);
        bit += filled >> 3;
        pending >>= filled & ~7U;
        filled &= 7;
        base = number & carried;
    }
    PyObject *parts = Py_BuildValue("y#y#y#iNK", symbols, (Py_ssize_t)count, lows, low - lows, bits,
                                    bit - bits + (filled > 0), shift, PyBool_FromLong(ascending),
                                    (unsigned long long)first & ((1ULL << shift) - 1));
    PyMem_Free(symbols);
    return parts;
}

HOT static PyObject *split(PyObject *module, PyObject *args) {
    Py_buffer items;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "y*n", &items, &width)) return NULL;
    PyObject *parts = is_width(width) ? BY_WIDTH(width, split_items, items.buf, items.len / width) : NULL;
    return released(&items, 1, parts, "numbers have 2, 4 or 8 bytes");
}

/* The 8 bytes from `at`, with zeros past the end. */
static inline uint64_t bytes_from(const uint8_t *bytes, size_t size, size_t at) {
    if (__builtin_expect(at + 8 <= size, 1)) return load64(bytes + at);
    uint64_t some = 0;
    if (at < size) memcpy(&some, bytes + at, size - at);
    return some;
}

enum { SYMBOLS, LOWS, BITS, OUT, BUFFERS };

static inline __attribute__((always_inline)) bool join_items(size_t width, const Py_buffer *b, int shift, bool ascending,
                                                             uint64_t below) {
    const uint8_t *symbols = b[SYMBOLS].buf, *lows = b[LOWS].buf, *bits = b[BITS].buf;
    uint8_t *out = b[OUT].buf;
    size_t count = b[SYMBOLS].len, low_count = b[LOWS].len, size = b[BITS].len, low = 0, bit = 0;
    uint64_t base = 0, carried = ascending ? UINT64_MAX : 0;
    for (size_t at = 0; at < count; at++) {
        uint64_t symbol = symbols[at], is_large = symbol >= SMALL;
        unsigned length = (symbol - SMALL) & -is_large, rest = length - (length > 0);
        if (length > MOST_UPPER_BITS) return false;
        uint64_t upper = (bytes_from(bits, size, bit >> 3) >> (bit & 7) & ((1ULL << rest) - 1)) | (1ULL << length >> 1);
        uint64_t added = upper << 8 | (uint8_t)bytes_from(lows, low_count, low);
        uint64_t number = (base & ~(-is_large & 0xFF)) + (symbol ^ ((symbol ^ added) & -is_large));
        low += is_large;
        bit += rest;
        base = number & carried;
        number = number << shift | below;
        memcpy(out + at * width, &number, width);
    }
    return low == low_count && (bit + 7) / 8 == size;
}

HOT static PyObject *join(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    int shift, ascending;
    unsigned long long below;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "y*y*y*ipKw*n", b + SYMBOLS, b + LOWS, b + BITS, &shift, &ascending, &below, b + OUT, &width))
        return NULL;
    bool fits = is_width(width) && shift >= 0 && shift < 64 && b[OUT].len == b[SYMBOLS].len * width &&
                BY_WIDTH(width, join_items, b, shift, ascending, below);
    return released(b, BUFFERS, fits ? Py_NewRef(Py_None) : NULL, "an array's body does not fit its shape");
}

MODULE(numbers, NULL, FUNCTION(split), FUNCTION(join))
