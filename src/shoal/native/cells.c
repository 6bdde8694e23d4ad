/* The two passes over a seat's tokens that numpy is slow at: finding each token's cell, and counting each word's cells.
 * detector/screen/cells.py decides what happens between them. */
#include "module.h"

enum { STARTS, CELLS, COUNTED, SHARED };
enum { TOKENS = SHARED, MESSAGES, LEAST_ROOMS, IN_ROOMS, TAGS, RUNS, TO_LOCATE };
enum { WORDS = SHARED, WANTED, KEYS, COUNTS, PLACES, TO_COUNT };
enum { DIGIT_BITS = 8, DIGITS = 4 };
enum { FEW = 24, MANY = 512 }; /* tokens of a word: so few are sorted by insertion, and so many by `count_low` first */
enum { AHEAD = 32 };           /* tokens whose messages are fetched early */

typedef struct {
    uint32_t user, cell, room_size, tag;
} Message;

typedef struct {
    uint32_t first, times, user, word;
} Run;

/* The most tokens of any word, or -1 unless the starts cut all the tokens into so many words. */
static Py_ssize_t longest_word(const Py_buffer *b, size_t words) {
    const uint64_t *starts = b[STARTS].buf;
    size_t size = b[COUNTED].len, longest = 0;
    if (size > INT32_MAX || ITEMS(b[CELLS], uint32_t) != size || ITEMS(b[STARTS], uint64_t) != words + 1) return -1;
    for (size_t word = 0; word < words; word++) {
        if (starts[word] >= starts[word + 1]) return -1;
        longest = Py_MAX(longest, starts[word + 1] - starts[word]);
    }
    return starts[0] || starts[words] != size ? -1 : (Py_ssize_t)longest;
}

HOT static Py_ssize_t locate_tokens(const Py_buffer *b, uint32_t message_mask, uint32_t below_room) {
    const uint64_t *tokens = b[TOKENS].buf, *starts = b[STARTS].buf;
    const Message *messages = b[MESSAGES].buf;
    uint32_t *cells = b[CELLS].buf, *in_rooms = b[IN_ROOMS].buf, *tags = b[TAGS].buf;
    uint8_t *counted = b[COUNTED].buf;
    Run *runs = b[RUNS].buf, *run = runs;
    size_t size = b[COUNTED].len, known = ITEMS(b[MESSAGES], Message);
    for (uint32_t word = 0; word < ITEMS(b[LEAST_ROOMS], uint32_t); word++) {
        uint32_t least_room = ((uint32_t *)b[LEAST_ROOMS].buf)[word], times = 0;
        Message last = {0};
        for (uint32_t at = starts[word], end = starts[word + 1]; at < end; at++) {
            if (at + AHEAD < size) __builtin_prefetch(messages + (tokens[at + AHEAD] & message_mask));
            if ((tokens[at] & message_mask) >= known) return -1;
            Message message = messages[tokens[at] & message_mask];
            bool new_user = !times | (message.user != last.user);
            in_rooms[at] = message.cell | (new_user | ((message.cell ^ last.cell) > below_room));
            cells[at] = in_rooms[at] & (-(uint32_t)(message.room_size >= least_room) | below_room);
            counted[at] = new_user | (message.cell != last.cell);
            tags[at] = message.tag;
            run += new_user & (times > 1);
            times = (times & (new_user - 1U)) + 1;
            *run = (Run){at + 1 - times, times, message.user, word};
            last = message;
        }
        run += times > 1;
    }
    return run - runs;
}

static PyObject *locate(PyObject *module, PyObject *args) {
    Py_buffer b[TO_LOCATE];
    unsigned message_mask, below_room;
    if (!PyArg_ParseTuple(args, "y*y*y*y*IIw*w*w*w*w*", b + TOKENS, b + STARTS, b + MESSAGES, b + LEAST_ROOMS, &message_mask,
                          &below_room, b + CELLS, b + IN_ROOMS, b + COUNTED, b + TAGS, b + RUNS))
        return NULL;
    size_t size = ITEMS(b[TOKENS], uint64_t);
    Py_ssize_t found = -1;
    if ((size_t)b[COUNTED].len == size && longest_word(b, ITEMS(b[LEAST_ROOMS], uint32_t)) >= 0 &&
        b[IN_ROOMS].len == b[CELLS].len && b[TAGS].len == b[CELLS].len && ITEMS(b[RUNS], Run) > size / 2) {
        Py_BEGIN_ALLOW_THREADS
        found = locate_tokens(b, message_mask, below_room);
        Py_END_ALLOW_THREADS
    }
    return released(b, TO_LOCATE, found < 0 ? NULL : PyLong_FromSsize_t(found), "the arrays do not fit each other");
}

/* An item is a cell, above its token's number in the word, above whether it counts. */
static inline uint64_t item_of(uint64_t cell, size_t number, uint8_t counts) { return cell << 32 | number << 1 | (counts & 1); }

static void sort_items(uint64_t *items, uint64_t *spare, size_t count) {
    if (count <= FEW) {
        for (size_t next = 1; next < count; next++) {
            uint64_t carried = items[next];
            for (size_t at = 0; at < next; at++) {
                uint64_t here = items[at];
                items[at] = here < carried ? here : carried;
                carried = here < carried ? carried : here;
            }
            items[next] = carried;
        }
        return;
    }
    uint32_t starts[1 << DIGIT_BITS][DIGITS] = {{0}}, before[DIGITS] = {0};
#define DIGIT(item, digit) ((item) >> (32 + (digit) * DIGIT_BITS) & ((1 << DIGIT_BITS) - 1))
    for (size_t at = 0; at < count; at++)
        for (int digit = 0; digit < DIGITS; digit++) starts[DIGIT(items[at], digit)][digit]++;
    for (int value = 0; value < 1 << DIGIT_BITS; value++)
        for (int digit = 0; digit < DIGITS; digit++) {
            uint32_t these = starts[value][digit];
            starts[value][digit] = before[digit];
            before[digit] += these;
        }
    for (int digit = 0; digit < DIGITS; digit += 2) {
        for (size_t at = 0; at < count; at++) spare[starts[DIGIT(items[at], digit)][digit]++] = items[at];
        for (size_t at = 0; at < count; at++) items[starts[DIGIT(spare[at], digit + 1)][digit + 1]++] = spare[at];
    }
}

/* Most tokens of a common word are in cells of one digit, which are counted with no sort. Their keys come first.
 * The other tokens become items, of which it returns the number. */
static inline size_t count_low(const uint32_t *cells, const uint8_t *counted, size_t length, uint64_t word, uint64_t *keys,
                               int32_t *counts, int32_t *places, size_t *found, uint64_t *items) {
    enum { LOW = 1 << DIGIT_BITS };
    uint64_t sums[2 * LOW] = {0}; /* tokens, above those that count. The upper half takes the other cells' */
    int32_t place_of[LOW] = {0};
    size_t left = 0;
    for (size_t at = 0; at < length; at++) {
        bool is_high = cells[at] >= LOW;
        sums[cells[at] % LOW + is_high * LOW] += 1ULL << 32 | (counted[at] & 1);
        items[left] = item_of(cells[at], at, counted[at]);
        left += is_high;
    }
    for (size_t cell = 0; cell < LOW; cell++)
        if (sums[cell]) keys[*found] = word | cell, counts[*found] = sums[cell], place_of[cell] = (*found)++;
    for (size_t at = 0; at < length; at++) places[at] = place_of[cells[at] % LOW];
    return left;
}

HOT static size_t count_runs(const Py_buffer *b, size_t found, uint64_t *items, size_t longest) {
    const uint64_t *words = b[WORDS].buf, *starts = b[STARTS].buf;
    uint64_t *keys = b[KEYS].buf;
    int32_t *counts = b[COUNTS].buf;
    for (size_t word = 0; word < ITEMS(b[WORDS], uint64_t); word++) {
        size_t length = starts[word + 1] - starts[word];
        const uint32_t *cells = (uint32_t *)b[CELLS].buf + starts[word];
        const uint8_t *counted = (uint8_t *)b[COUNTED].buf + starts[word];
        int32_t *places = (int32_t *)b[PLACES].buf + starts[word];
        if (!((uint8_t *)b[WANTED].buf)[word]) {
            memset(places, -1, length * sizeof *places);
            continue;
        }
        if (length >= MANY) length = count_low(cells, counted, length, words[word], keys, counts, places, &found, items);
        else
            for (size_t at = 0; at < length; at++) items[at] = item_of(cells[at], at, counted[at]);
        sort_items(items, items + longest, length);
        uint64_t last = UINT64_MAX;
        uint32_t total = 0;
        for (size_t at = 0; at < length; at++) {
            bool is_new = items[at] >> 32 != last;
            found += is_new;
            total = (total & (is_new - 1U)) + (items[at] & 1);
            keys[found - 1] = words[word] | (last = items[at] >> 32);
            counts[found - 1] = total;
            places[(uint32_t)items[at] >> 1] = found - 1;
        }
    }
    return found;
}

static PyObject *count(PyObject *module, PyObject *args) {
    Py_buffer b[TO_COUNT];
    Py_ssize_t found;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*nw*w*w*", b + WORDS, b + STARTS, b + WANTED, b + CELLS, b + COUNTED, &found,
                          b + KEYS, b + COUNTS, b + PLACES))
        return NULL;
    size_t size = b[COUNTED].len, room = ITEMS(b[KEYS], uint64_t);
    Py_ssize_t longest = longest_word(b, b[WANTED].len);
    if (longest < 0 || ITEMS(b[WORDS], uint64_t) != (size_t)b[WANTED].len || ITEMS(b[PLACES], int32_t) != size ||
        found < 0 || found + size > room || room > INT32_MAX || ITEMS(b[COUNTS], int32_t) != room)
        return released(b, TO_COUNT, NULL, "the arrays do not fit each other");
    uint64_t *items = PyMem_Malloc(2 * longest * sizeof *items);
    if (!items) return released(b, TO_COUNT, PyErr_NoMemory(), NULL);
    Py_BEGIN_ALLOW_THREADS
    found = count_runs(b, found, items, longest);
    Py_END_ALLOW_THREADS
    PyMem_Free(items);
    return released(b, TO_COUNT, PyLong_FromSsize_t(found), NULL);
}

MODULE(cells, NULL, FUNCTION(locate), FUNCTION(count))
