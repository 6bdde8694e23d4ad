/* Each user's ticks as a bit mask, and what detector/timing reads from the masks. */
#include "module.h"

#include <math.h>

enum { WORDS = 8, TICKS = 64 * WORDS, AHEAD = 32, SPELL = 64 /* what the ticks of one spell share, in fixed point */ };

typedef struct {
    uint64_t words[WORDS];
} Mask;

static inline size_t listed(Mask mask, uint32_t *ticks) {
    size_t count = 0;
    for (unsigned word = 0; word < WORDS; word++)
        for (uint64_t bits = mask.words[word]; bits; bits &= bits - 1) ticks[count++] = word << 6 | __builtin_ctzll(bits);
    return count;
}

enum { TIMES, ROW, BIN, USER, TICK, VOLUME, SPOKE, COLUMNS };

HOT static bool mark_all(const Py_buffer *b, double start, double bin_s, unsigned per_bin) {
    const double *times = b[TIMES].buf;
    const uint32_t *row = b[ROW].buf, *user = b[USER].buf;
    const uint8_t *bin = b[BIN].buf;
    uint16_t *ticks = b[TICK].buf;
    uint64_t *volume = b[VOLUME].buf;
    Mask *masks = b[SPOKE].buf;
    size_t rows = ITEMS(b[TIMES], double), users = ITEMS(b[SPOKE], Mask), width = ITEMS(b[VOLUME], uint64_t);
    for (size_t at = 0, count = b[BIN].len; at < count; at++) {
        if (row[at] >= rows || user[at] >= users) return false;
        if (at + AHEAD < count) __builtin_prefetch((void *)((uintptr_t)times + row[at + AHEAD] * sizeof *times));
        double bins = (times[row[at]] - start) / bin_s, part = (bins - floor(bins)) * per_bin;
        size_t tick = part >= 0 ? bin[at] * per_bin + (unsigned)part : width;
        if (tick >= width) return false;
        ticks[at] = tick, volume[tick]++, masks[user[at]].words[tick >> 6] |= 1ULL << (tick & 63);
    }
    return true;
}

static PyObject *mark(PyObject *module, PyObject *args) {
    Py_buffer b[COLUMNS];
    double start, bin_s;
    unsigned short per_bin;
    if (!PyArg_ParseTuple(args, "y*y*y*y*ddHw*w*w*", b + TIMES, b + ROW, b + BIN, b + USER, &start, &bin_s, &per_bin, b + TICK,
                          b + VOLUME, b + SPOKE))
        return NULL;
    size_t count = b[BIN].len;
    bool fits = ITEMS(b[ROW], uint32_t) == count && b[USER].len == b[ROW].len && ITEMS(b[TICK], uint16_t) == count &&
                ITEMS(b[VOLUME], uint64_t) <= TICKS;
    return released(b, COLUMNS, fits && mark_all(b, start, bin_s, per_bin) ? Py_NewRef(Py_None) : NULL, "the messages do not fit the ticks");
}

/* People talk in spells, and a group's moments fall outside them. So a user's ticks within a bin of each other share one
   weight, which grows with the square of the user's spells: 1 for four spells, and 4 for eight. */
static inline void weigh_by_spells(const uint32_t *ticks, size_t count, uint32_t per_bin, uint32_t *weights) {
    uint64_t spells = 0;
    for (size_t at = 0; at < count; at++) {
        uint32_t near = 0;
        for (size_t other = 0; other < count; other++) near += ticks[other] + per_bin - ticks[at] <= 2 * per_bin;
        spells += weights[at] = SPELL / near;
    }
    for (size_t at = 0; at < count; at++) weights[at] = weights[at] * spells * spells / (16 * SPELL * SPELL * SPELL);
}

/* Both matrices' entries are the halves of one number, so that a pair of ticks costs one addition. */
HOT static bool add_pairs(const Mask *masks, size_t users, uint32_t per_bin, size_t width, uint64_t *triangle) {
    uint32_t ticks[TICKS], apart[TICKS];
    for (const Mask *mask = masks; mask < masks + users; mask++) {
        size_t count = listed(*mask, ticks);
        if (count && ticks[count - 1] >= width) return false;
        weigh_by_spells(ticks, count, per_bin, apart);
        uint64_t evenly = 256 / (count + 8);
        for (size_t at = 0; at < count; at++) {
            uint64_t weight = (uint64_t)apart[at] << 32, *sums = triangle + ticks[at] * (2 * width - ticks[at] - 1) / 2;
            for (size_t other = at; other < count; other++) sums[ticks[other]] += evenly + weight * apart[other];
        }
    }
    return true;
}

static PyObject *between(PyObject *module, PyObject *args) {
    enum { MASKS, TRIANGLE, BUFFERS };
    Py_buffer b[BUFFERS];
    unsigned short per_bin, width;
    if (!PyArg_ParseTuple(args, "y*HHw*", b + MASKS, &per_bin, &width, b + TRIANGLE)) return NULL;
    bool fits = ITEMS(b[TRIANGLE], uint64_t) == (size_t)width * (width + 1) / 2;
    Py_BEGIN_ALLOW_THREADS
    fits = fits && add_pairs(b[MASKS].buf, ITEMS(b[MASKS], Mask), per_bin, width, b[TRIANGLE].buf);
    Py_END_ALLOW_THREADS
    return released(b, BUFFERS, fits ? Py_NewRef(Py_None) : NULL, "the ticks do not fit the triangle");
}

typedef struct {
    Mask mask;
    const uint64_t *wave;
    const double *gain;
    double fewest, least;
} Moments;

static inline bool may_keep(const Moments *moments, Mask mask, double ordinary) {
    size_t count = 0;
    for (unsigned word = 0; word < WORDS; word++) count += __builtin_popcountll(mask.words[word] &= moments->mask.words[word]);
    if (count < moments->fewest) return false;
    uint32_t ticks[TICKS];
    listed(mask, ticks);
    double ratio = 1, in_wave = 0, each = 1 / ordinary;
    for (size_t at = 0; at < count; at++) {
        double ends = at + 1 == count || moments->wave[ticks[at + 1]] != moments->wave[ticks[at]];
        in_wave += moments->gain[ticks[at]] * each;
        ratio *= 1 + ends * in_wave, in_wave *= 1 - ends;
    }
    return ratio > moments->least;
}

HOT static void try_all(const Moments *moments, const Mask *masks, const double *ordinary, size_t users, uint8_t *may) {
    for (size_t user = 0; user < users; user++) may[user] = may[user] && may_keep(moments, masks[user], ordinary[user]);
}

static PyObject *narrow(PyObject *module, PyObject *args) {
    enum { MASKS, ORDINARY, WAVE, GAIN, MAY, BUFFERS };
    Py_buffer b[BUFFERS];
    Moments moments = {0};
    if (!PyArg_ParseTuple(args, "y*y*y*y*ddw*", b + MASKS, b + ORDINARY, b + WAVE, b + GAIN, &moments.fewest, &moments.least, b + MAY))
        return NULL;
    size_t users = b[MAY].len, width = ITEMS(b[GAIN], double);
    bool fits = ITEMS(b[MASKS], Mask) == users && ITEMS(b[ORDINARY], double) == users && b[WAVE].len == b[GAIN].len && width <= TICKS;
    if (fits) {
        moments.wave = b[WAVE].buf, moments.gain = b[GAIN].buf;
        for (size_t tick = 0; tick < width; tick++) moments.mask.words[tick >> 6] |= (uint64_t)(moments.gain[tick] > 0) << (tick & 63);
        try_all(&moments, b[MASKS].buf, b[ORDINARY].buf, users, b[MAY].buf);
    }
    return released(b, BUFFERS, fits ? Py_NewRef(Py_None) : NULL, "the arrays do not fit each other");
}

MODULE(ticks, NULL, FUNCTION(mark), FUNCTION(between), FUNCTION(narrow))
