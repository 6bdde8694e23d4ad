/* Merges sorted runs of keys through a tree of losers, with no branch that depends on a key, and adds
 * up their values. */
#include "buffer.h"
#include "sorted.h"

enum { KEYS, ENDS, DISTINCT, PLACES, BUFFERS };

typedef struct {
    uint64_t key, run;
} Entry;

typedef struct {
    size_t at, end;
} Run;

static inline uint64_t next_key(const uint64_t *keys, Run run) { return run.at < run.end ? keys[run.at] : UINT64_MAX; }

/* `tree` has room for 3 entries a run, and `count` is a power of two. */
static size_t merge_runs(const uint64_t *keys, Run *runs, size_t count, Entry *tree, uint64_t *distinct, int32_t *places) {
    Entry *winners = tree + count;
    for (size_t run = 0; run < count; run++) winners[count + run] = (Entry){next_key(keys, runs[run]), run};
    for (size_t node = count - 1; node; node--) {
        bool right_wins = winners[2 * node + 1].key < winners[2 * node].key;
        winners[node] = winners[2 * node + right_wins];
        tree[node] = winners[2 * node + !right_wins];
    }
    uint64_t key = winners[1].key, run = winners[1].run, last = UINT64_MAX;
    size_t found = 0;
    while (key != UINT64_MAX) {
        found += key != last;
        distinct[found - 1] = last = key;
        __builtin_prefetch(keys + runs[run].at + 16);
        places[runs[run].at++] = found - 1;
        key = next_key(keys, runs[run]);
        for (size_t node = (count + run) / 2; node; node /= 2) {
            Entry rival = tree[node];
            bool swaps = rival.key < key;
            uint64_t change = (rival.run ^ run) & -(uint64_t)swaps;
            tree[node].key = rival.key > key ? rival.key : key;
            key = rival.key < key ? rival.key : key;
            tree[node].run = rival.run ^ change;
            run ^= change;
        }
    }
    bool any_left = false; /* the largest key of all looks like a run's end */
    for (run = 0; run < count; run++)
        for (; runs[run].at < runs[run].end; any_left = true) places[runs[run].at++] = found;
    if (any_left) distinct[found++] = UINT64_MAX;
    return found;
}

static PyObject *merge(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    if (!PyArg_ParseTuple(args, "y*y*w*w*", b + KEYS, b + ENDS, b + DISTINCT, b + PLACES)) return NULL;
    size_t size = ITEMS(b[KEYS], uint64_t), given = ITEMS(b[ENDS], uint64_t), count = 1, start = 0, found = 0;
    while (count < given) count *= 2;
    Run *runs = PyMem_Calloc(count, sizeof(Run) + 3 * sizeof(Entry));
    if (!runs) return released(b, BUFFERS, PyErr_NoMemory(), NULL);
    bool fits = size <= INT32_MAX && ITEMS(b[DISTINCT], uint64_t) == size && ITEMS(b[PLACES], int32_t) == size;
    for (size_t run = 0; run < given; start = runs[run++].end) {
        runs[run] = (Run){start, ((uint64_t *)b[ENDS].buf)[run]};
        fits &= start <= runs[run].end;
    }
    if ((fits &= start == size)) {
        Py_BEGIN_ALLOW_THREADS
        found = merge_runs(b[KEYS].buf, runs, count, (Entry *)(runs + count), b[DISTINCT].buf, b[PLACES].buf);
        Py_END_ALLOW_THREADS
    }
    PyMem_Free(runs);
    return released(b, BUFFERS, fits ? PyLong_FromSize_t(found) : NULL, "the runs do not fit the keys");
}

enum { VALUES, VALUE_PLACES, TOTALS, ADDING_BUFFERS };

#define ADD(type)                                                                                          \
    for (size_t row = 0; row < rows; row++)                                                                \
        for (size_t column = 0; column < width; column++)                                                  \
            totals[places[row] * width + column] += ((const type *)b[VALUES].buf)[row * width + column]

static inline __attribute__((always_inline)) bool add_rows(const Py_buffer *b, size_t width, size_t size) {
    const uint32_t *places = b[VALUE_PLACES].buf;
    uint64_t *restrict totals = b[TOTALS].buf;
    size_t rows = ITEMS(b[VALUE_PLACES], uint32_t);
    uint32_t last = 0;
    for (size_t row = 0; row < rows; row++) last = places[row] > last ? places[row] : last;
    if ((size_t)b[VALUES].len != rows * width * size || (rows && (last + 1ULL) * width > ITEMS(b[TOTALS], uint64_t)))
        return false;
    if (size == 1) ADD(uint8_t);
    else if (size == 2) ADD(uint16_t);
    else if (size == 8) ADD(uint64_t);
    else return false;
    return true;
}

HOT static PyObject *add(PyObject *module, PyObject *args) {
    Py_buffer b[ADDING_BUFFERS];
    unsigned char size;
    unsigned width;
    bool fits;
    if (!PyArg_ParseTuple(args, "y*Iby*w*", b + VALUES, &width, &size, b + VALUE_PLACES, b + TOTALS)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    fits = width == 1 ? add_rows(b, 1, size) : add_rows(b, width, size);
    Py_END_ALLOW_THREADS
    return released(b, ADDING_BUFFERS, fits ? Py_NewRef(Py_None) : NULL, "the values do not fit their places");
}

enum { LEFT_KEYS, LEFT_COUNTS, RIGHT_KEYS, RIGHT_COUNTS, SUM_KEYS, SUM_COUNTS, PLUS_BUFFERS };

HOT static size_t add_counts(const Py_buffer *b) {
    const uint64_t *left = b[LEFT_KEYS].buf, *right = b[RIGHT_KEYS].buf;
    const uint32_t *left_counts = b[LEFT_COUNTS].buf, *right_counts = b[RIGHT_COUNTS].buf;
    uint64_t *restrict keys = b[SUM_KEYS].buf;
    uint32_t *restrict counts = b[SUM_COUNTS].buf;
    size_t lefts = ITEMS(b[LEFT_KEYS], uint64_t), rights = ITEMS(b[RIGHT_KEYS], uint64_t), l = 0, r = 0, found = 0;
    for (size_t strides_until = lefts > 2 * rights ? lefts - Py_MIN(lefts, STRIDE) : 0; l < lefts && r < rights;) {
        if (l < strides_until) {
            size_t below = how_many_below(left + l, right[r]);
            memcpy(keys + found, left + l, STRIDE * sizeof *keys), memcpy(counts + found, left_counts + l, STRIDE * sizeof *counts);
            found += below, l += below;
        }
        uint64_t one = left[l], other = right[r];
        uint32_t takes_left = one <= other, takes_right = other <= one;
        uint32_t count = (left_counts[l] & -takes_left) + (right_counts[r] & -takes_right);
        keys[found] = Py_MIN(one, other), counts[found] = count;
        found += count != 0, l += takes_left, r += takes_right;
    }
    for (; l < lefts; l++, found++) keys[found] = left[l], counts[found] = left_counts[l];
    for (; r < rights; r++, found++) keys[found] = right[r], counts[found] = right_counts[r];
    return found;
}

static PyObject *plus(PyObject *module, PyObject *args) {
    Py_buffer b[PLUS_BUFFERS];
    if (!PyArg_ParseTuple(args, "y*y*y*y*w*w*", b, b + 1, b + 2, b + 3, b + 4, b + 5)) return NULL;
    bool fits = b[SUM_KEYS].len == b[LEFT_KEYS].len + b[RIGHT_KEYS].len;
    for (int keys = 0; keys < PLUS_BUFFERS; keys += 2) fits &= ITEMS(b[keys], uint64_t) == ITEMS(b[keys + 1], uint32_t);
    PyThreadState *state = release_gil(b[SUM_KEYS].len);
    size_t found = fits ? add_counts(b) : 0;
    take_gil(state);
    return released(b, PLUS_BUFFERS, fits ? PyLong_FromSize_t(found) : NULL, "the counts do not fit the keys");
}

HOT static PyObject *count(PyObject *module, PyObject *args) {
    Py_buffer b[2];
    if (!PyArg_ParseTuple(args, "w*w*", b, b + 1)) return NULL;
    uint64_t *keys = b[0].buf;
    uint32_t *counts = b[1].buf, times = 0;
    size_t size = ITEMS(b[0], uint64_t), found = 0;
    if (ITEMS(b[1], uint32_t) != size) return released(b, 2, NULL, "the counts do not fit the keys");
    for (uint64_t at = 0, last = size ? ~keys[0] : 0; at < size; at++) {
        bool is_new = keys[at] != last;
        found += is_new;
        keys[found - 1] = last = keys[at];
        counts[found - 1] = times = (times & (is_new - 1U)) + 1;
    }
    return released(b, 2, PyLong_FromSize_t(found), NULL);
}

/* The topics of sorted notices are in order too, since a wide one's notices come before those of its narrow ones. */
HOT static PyObject *concerning(PyObject *module, PyObject *args) {
    Py_buffer b[4];
    unsigned char wide_bits, narrow_bits;
    unsigned long long least_narrow;
    if (!PyArg_ParseTuple(args, "y*y*bbKw*w*", b, b + 1, &wide_bits, &narrow_bits, &least_narrow, b + 2, b + 3)) return NULL;
    if (b[2].len != b[0].len || b[3].len != b[0].len) return released(b, 4, NULL, "each notice needs room");
    const uint64_t *notices = b[0].buf, *keys = b[1].buf, *key = keys, *end = key + ITEMS(b[1], uint64_t);
    uint64_t wide = UINT64_MAX << (wide_bits & 63), narrow = UINT64_MAX << (narrow_bits & 63);
    uint64_t *restrict places = b[2].buf, *restrict rests = b[3].buf;
    size_t found = 0;
    for (size_t at = 0; at < ITEMS(b[0], uint64_t); at++) {
        uint64_t is_wide = (notices[at] & ~wide) < least_narrow, mask = is_wide ? wide : narrow, topic = notices[at] & mask;
        for (size_t below = STRIDE; below == STRIDE && end - key >= STRIDE; key += below) below = how_many_below(key, topic);
        while (key < end && *key < topic) key++;
        if (key == end) break;
        places[found] = key - keys, rests[found] = notices[at] - topic + (-narrow & -is_wide);
        found += (*key & mask) == topic;
    }
    return released(b, 4, PyLong_FromSize_t(found), NULL);
}

MODULE(merging, NULL, FUNCTION(merge), FUNCTION(add), FUNCTION(plus), FUNCTION(count), FUNCTION(concerning))
