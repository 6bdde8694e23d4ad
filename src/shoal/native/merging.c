/* Merges sorted runs of keys through a tree of losers, with no branch that depends on a key, and adds
 * up their values. */
#include "module.h"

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

MODULE(merging, NULL, FUNCTION(merge), FUNCTION(add))
