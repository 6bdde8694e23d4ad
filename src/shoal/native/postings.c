/* Orders a seat's messages, finds those that it has seen before, and brings its sorted tokens up to date.
 * detector/index/messages.py and postings.py call these. */
#include "buffer.h"
#include "sorted.h"

enum { LOW_BITS = 28, LOW = (1 << LOW_BITS) - 1 }; /* as in cells.c */
enum { PLACE_BITS = 9, RANKED = 1 << PLACE_BITS }; /* a sort key's lowest bits are free for its place among its user's */
enum { BLOCK = 1024, AHEAD = 192 }; /* items that go through each step together, and fetches that are under way */

enum { WORDS, WORD_STARTS, SUMS, TO_SUM };

/* Running totals spare a branch that would depend on each row's length. */
HOT static PyObject *word_sums(PyObject *module, PyObject *args) {
    Py_buffer b[TO_SUM];
    if (!PyArg_ParseTuple(args, "y*y*w*", b + WORDS, b + WORD_STARTS, b + SUMS)) return NULL;
    const uint64_t *words = b[WORDS].buf, *starts = b[WORD_STARTS].buf;
    uint64_t *sums = b[SUMS].buf, totals[BLOCK + 1], total = 0, before = 0;
    size_t size = ITEMS(b[WORDS], uint64_t), rows = ITEMS(b[SUMS], uint64_t), row = 0;
    bool fits = ITEMS(b[WORD_STARTS], uint64_t) == rows + 1;
    for (size_t first = fits ? starts[0] : 0; fits && first <= size; first += BLOCK) {
        size_t count = Py_MIN(BLOCK, size - first);
        totals[0] = total;
        for (size_t at = 0; at < count; at++) totals[at + 1] = total += words[first + at];
        for (; row < rows && starts[row + 1] - first <= count; row++) {
            sums[row] += totals[starts[row + 1] - first] - before;
            before = totals[starts[row + 1] - first];
        }
    }
    return released(b, TO_SUM, fits && row == rows ? Py_NewRef(Py_None) : NULL, "the rows do not fit the words");
}

enum { KEEP, USER, ROOM, BIN, ROW_CHECKS, ROW_STARTS, USER_STARTS, ROWS, KEYS, CHECKS, LENGTHS, TO_ORDER };
enum { ROOM_BITS = 30, ROOM_SHIFT = 63 - ROOM_BITS, BIN_SHIFT = ROOM_SHIFT - 6 }; /* of a sort key, as in messages.py */

typedef struct {
    int64_t key;
    uint64_t check;
    int32_t row, length;
} Item;

static int by_key(const void *one, const void *other) {
    return (((Item *)one)->key > ((Item *)other)->key) - (((Item *)one)->key < ((Item *)other)->key);
}

static inline void put(const Py_buffer *b, size_t at, Item item) {
    ((int64_t *)b[KEYS].buf)[at] = item.key, ((uint64_t *)b[CHECKS].buf)[at] = item.check;
    ((int32_t *)b[ROWS].buf)[at] = item.row, ((int32_t *)b[LENGTHS].buf)[at] = item.length;
}

/* Few keys are sorted soonest by counting the smaller ones, which needs no branch. */
static void sort_user(const Py_buffer *b, size_t start, Item *items, size_t count) {
    if (count > RANKED) {
        qsort(items, count, sizeof *items, by_key);
        for (size_t at = 0; at < count; at++) put(b, start + at, items[at]);
        return;
    }
    typedef int64_t Four __attribute__((vector_size(32)));
    union {
        int64_t each[RANKED + 8];
        Four fours[RANKED / 4 + 2];
    } own, ranks;
    for (size_t at = 0; at < count; at++) own.each[at] = items[at].key | at;
    memset(own.each + count, 0, 8 * sizeof(int64_t));
    for (size_t four = 0; 4 * four < count; four += 2) {
        Four low = {0}, high = {0};
        for (size_t at = 0; at < count; at++) low -= own.each[at] < own.fours[four], high -= own.each[at] < own.fours[four + 1];
        ranks.fours[four] = low, ranks.fours[four + 1] = high;
    }
    for (size_t at = 0; at < count; at++) put(b, start + ranks.each[at], items[at]);
}

HOT static bool order_rows(const Py_buffer *b) {
    const uint8_t *keep = b[KEEP].buf, *bin = b[BIN].buf;
    const uint32_t *user = b[USER].buf;
    const uint64_t *room = b[ROOM].buf, *checks = b[ROW_CHECKS].buf, *words = b[ROW_STARTS].buf;
    uint64_t *restrict ends = (uint64_t *)b[USER_STARTS].buf + 1, total = 0, most = 0;
    int32_t *rows = b[ROWS].buf;
    size_t users = ITEMS(b[USER_STARTS], uint64_t) - 1, size = ITEMS(b[ROWS], int32_t), given = b[KEEP].len;
    memset(b[USER_STARTS].buf, 0, b[USER_STARTS].len);
    for (size_t row = 0; row < given; row++) {
        if (user[row] >= users) return false;
        ends[user[row]] += keep[row] != 0;
    }
    for (size_t one = 0; one < users; one++) most = Py_MAX(most, ends[one]), total += ends[one], ends[one] = total - ends[one];
    Item *items = total == size ? malloc((most + 1) * sizeof *items) : NULL;
    if (!items) return false;
    for (size_t row = 0; row < given; row++)
        if (keep[row]) rows[ends[user[row]]++] = row;
    for (size_t one = 0, start = 0; one < users; start = ends[one++]) {
        for (size_t at = start; at < ends[one]; at++) {
            size_t row = rows[at], soon = rows[Py_MIN(at + AHEAD / 3, size - 1)];
            __builtin_prefetch(room + soon), __builtin_prefetch(checks + soon), __builtin_prefetch(words + soon);
            uint64_t key = room[row] >> (64 - ROOM_BITS) << ROOM_SHIFT | (uint64_t)bin[row] << BIN_SHIFT;
            items[at - start] = (Item){key | (checks[row] >> (64 - BIN_SHIFT) & -RANKED), checks[row], row, words[row + 1] - words[row]};
        }
        sort_user(b, start, items, ends[one] - start);
    }
    free(items);
    return true;
}

static PyObject *order(PyObject *module, PyObject *args) {
    Py_buffer b[TO_ORDER];
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*y*w*w*w*w*w*", b + KEEP, b + USER, b + ROOM, b + BIN, b + ROW_CHECKS, b + ROW_STARTS,
                          b + USER_STARTS, b + ROWS, b + KEYS, b + CHECKS, b + LENGTHS))
        return NULL;
    Py_ssize_t rows = b[KEEP].len;
    bool fits = b[USER].len == 4 * rows && b[ROOM].len == 8 * rows && b[BIN].len == rows && b[ROW_CHECKS].len == 8 * rows &&
                b[ROW_STARTS].len == 8 * (rows + 1) && rows <= INT32_MAX && ITEMS(b[USER_STARTS], uint64_t) &&
                b[LENGTHS].len == b[ROWS].len && b[KEYS].len == 2 * b[ROWS].len && b[CHECKS].len == b[KEYS].len;
    Py_BEGIN_ALLOW_THREADS
    fits = fits && order_rows(b);
    Py_END_ALLOW_THREADS
    return released(b, TO_ORDER, fits ? Py_NewRef(Py_None) : NULL, "the rows could not be put in order");
}

enum { SPANS, OLD_KEYS, OLD_CHECKS, NEW_KEYS, NEW_CHECKS, NEW_NUMBERS, IS_KNOWN, TO_MATCH };

HOT static PyObject *match(PyObject *module, PyObject *args) {
    Py_buffer b[TO_MATCH];
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*w*w*", b + SPANS, b + OLD_KEYS, b + OLD_CHECKS, b + NEW_KEYS, b + NEW_CHECKS,
                          b + NEW_NUMBERS, b + IS_KNOWN))
        return NULL;
    const uint64_t(*spans)[4] = b[SPANS].buf, *old_checks = b[OLD_CHECKS].buf, *new_checks = b[NEW_CHECKS].buf;
    const int64_t *old_keys = b[OLD_KEYS].buf, *new_keys = b[NEW_KEYS].buf;
    int32_t *restrict numbers = b[NEW_NUMBERS].buf;
    uint8_t *restrict is_known = b[IS_KNOWN].buf;
    size_t olds = ITEMS(b[NEW_NUMBERS], int32_t), news = b[IS_KNOWN].len;
    bool fits = ITEMS(b[OLD_KEYS], int64_t) == olds && ITEMS(b[OLD_CHECKS], uint64_t) == olds &&
                ITEMS(b[NEW_KEYS], int64_t) == news && ITEMS(b[NEW_CHECKS], uint64_t) == news;
    for (size_t span = 0; fits && span < ITEMS(b[SPANS], *spans); span++) {
        size_t old = spans[span][0], old_end = spans[span][1], new = spans[span][2], new_end = spans[span][3];
        fits = old_end <= olds && new_end <= news;
        while (fits && old < old_end && new < new_end) {
            int64_t was = old_keys[old], is = new_keys[new];
            bool is_same = (was == is) & (old_checks[old] == new_checks[new]);
            numbers[old] = new | (is_same - 1), is_known[new] = is_same;
            old += was <= is, new += is <= was;
        }
    }
    return released(b, TO_MATCH, fits ? Py_NewRef(Py_None) : NULL, "the arrays do not fit each other");
}

enum { TOKENS, NUMBERS, ADDED, TO_MEND };

/* Writing starts so far before the old tokens that it never overtakes the reading. Returns where it ends, or -1. */
HOT static Py_ssize_t mend_tokens(const Py_buffer *b, size_t start, size_t end) {
    uint64_t *tokens = b[TOKENS].buf, staying[BLOCK];
    const int32_t *numbers = b[NUMBERS].buf;
    const uint64_t *added = b[ADDED].buf, *last = added + ITEMS(b[ADDED], uint64_t);
    size_t out = start - (last - added), known = ITEMS(b[NUMBERS], int32_t);
    for (size_t first = start; first < end; first += BLOCK) {
        size_t count = 0, next = 0;
        for (size_t at = first; at < Py_MIN(end, first + BLOCK); at++) {
            if (at + AHEAD < end) __builtin_prefetch((void *)((uintptr_t)numbers + (tokens[at + AHEAD] & LOW) * 4));
            if ((tokens[at] & LOW) >= known) return -1;
            int32_t number = numbers[tokens[at] & LOW];
            staying[count] = (tokens[at] & ~(uint64_t)LOW) | number, count += number >= 0;
        }
        while (count - next >= STRIDE && added < last) {
            size_t below = how_many_below(staying + next, *added), is_next = below < STRIDE;
            memcpy(tokens + out, staying + next, STRIDE * sizeof *tokens);
            tokens[out + below] = *added;
            next += below, added += is_next, out += below + is_next;
        }
        for (; next < count && added < last; out++) {
            bool is_old = staying[next] < *added;
            tokens[out] = is_old ? staying[next] : *added;
            next += is_old, added += !is_old;
        }
        memcpy(tokens + out, staying + next, (count - next) * sizeof *tokens);
        out += count - next;
    }
    while (added < last) tokens[out++] = *added++;
    return out;
}

static PyObject *mend(PyObject *module, PyObject *args) {
    Py_buffer b[TO_MEND];
    Py_ssize_t start, end, new_end = -1;
    if (!PyArg_ParseTuple(args, "w*nny*y*", b + TOKENS, &start, &end, b + NUMBERS, b + ADDED)) return NULL;
    if ((Py_ssize_t)ITEMS(b[ADDED], uint64_t) <= start && start <= end && (size_t)end <= ITEMS(b[TOKENS], uint64_t)) {
        Py_BEGIN_ALLOW_THREADS
        new_end = mend_tokens(b, start, end);
        Py_END_ALLOW_THREADS
    }
    return released(b, TO_MEND, new_end < 0 ? NULL : PyLong_FromSsize_t(new_end), "the arrays do not fit each other");
}

HOT static PyObject *once(PyObject *module, PyObject *args) {
    Py_buffer buffer;
    if (!PyArg_ParseTuple(args, "w*", &buffer)) return NULL;
    uint64_t *tokens = buffer.buf, last = ITEMS(buffer, uint64_t) ? ~tokens[0] : 0;
    size_t count = 0;
    for (size_t at = 0, size = ITEMS(buffer, uint64_t); at < size; at++) {
        uint64_t token = tokens[count] = tokens[at];
        count += token != last;
        last = token;
    }
    return released(&buffer, 1, PyLong_FromSize_t(count), NULL);
}

/* Most tokens are of common words, which are passed over in strides. */
static PyObject *word_starts(PyObject *module, PyObject *args) {
    Py_buffer buffer;
    if (!PyArg_ParseTuple(args, "y*", &buffer)) return NULL;
    const uint64_t *tokens = buffer.buf;
    uint64_t size = ITEMS(buffer, uint64_t), at = 0;
    Buffer starts = {0};
    bool has_room;
    while ((has_room = append(&starts, &at, sizeof at)) && at < size) {
        uint64_t top = tokens[at] | LOW;
        for (size_t stride = 16; at + 16 < size && tokens[at + 16] <= top; stride = 16)
            for (; at + stride < size && tokens[at + stride] <= top; stride *= 2) at += stride;
        while (at < size && tokens[at] <= top) at++;
    }
    PyObject *result = has_room ? bytes_of(&starts) : NULL;
    PyMem_RawFree(starts.at);
    return released(&buffer, 1, result, NULL);
}

MODULE(postings, NULL, FUNCTION(word_sums), FUNCTION(order), FUNCTION(match), FUNCTION(mend), FUNCTION(once), FUNCTION(word_starts))
