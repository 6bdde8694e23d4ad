/* The screen's passes over every token and every count. detector/screen/cells.py and marks.py say what they mean. */
#include "module.h"

/* A cell is a room, a bin and a role, below four flags. A token is a word above a message, and a key a word above a cell. */
enum { ROLE_BITS = 2, BINS = 64, ROOM_SHIFT = 8, LOW_BITS = 28, LOW = (1 << LOW_BITS) - 1, BELOW_ROOM = (1 << ROOM_SHIFT) - 1 };
enum { AGAIN, FIRST, HABIT, DEVOTED, ROLE = DEVOTED };
enum { COUNTS = 1 << LOW_BITS, OWN_SHIFT = LOW_BITS + 1, OWN_HABIT = 1 << OWN_SHIFT, OWN_REPEAT = 2 << OWN_SHIFT, COPY_SHIFT = 31 };
enum { CHUNK = 2048, AHEAD = 192 }; /* tokens that go through each step together, and whose messages are fetched early */
enum { FAR_BYTES = 4096 };         /* how far ahead an array is fetched, where it is read in fits and starts */

/* Lists the places of the flags that are 1. There must be room for 64 more flags. */
static inline size_t flagged(uint8_t *flags, size_t count, uint32_t *restrict places) {
    size_t found = 0;
    memset(flags + count, 0, 64);
    for (size_t first = 0; first < count; first += 64) {
        uint64_t bits = 0;
        for (size_t at = 0; at < 64; at += 8) bits |= (load64(flags + first + at) * 0x0102040810204080 >> 56) << at;
        for (; bits; bits &= bits - 1) places[found++] = first + __builtin_ctzll(bits);
    }
    return found;
}

static inline size_t bin_of(uint32_t cell) { return cell >> ROLE_BITS & (BINS - 1); }

/* Whether the starts cut all of `size` items into so many words. */
static bool cuts(Py_buffer buffer, size_t words, size_t size) {
    const uint64_t *starts = buffer.buf;
    bool fits = size <= INT32_MAX && ITEMS(buffer, uint64_t) == words + 1 && !starts[0] && starts[words] == size;
    for (size_t word = 0; fits && word < words; word++) fits = starts[word] < starts[word + 1];
    return fits;
}

enum { TOKENS, STARTS, CELLS, WORDS, MESSAGES, USERS, LIMITS, COUNTED, REPEATS, TO_RECOUNT };
enum { USER_SHIFT = LOW_BITS + 8 }; /* a message is its user, the times that make them devoted there, and its place */

typedef struct {
    double rate, small_rooms;
} Word;

typedef struct {
    double volume;
    uint32_t always_from, repeats_from;
} User;

typedef struct {
    double habit, repeat;
} Limit;

/* Some tokens that cut no run, which is one user's tokens of one word. Places in a chunk count from its `first`. */
typedef struct {
    const Py_buffer *b;
    double repeat_ratio;
    size_t room, first, count, word, counted, repeats;
    uint64_t *messages;
    uint32_t *cells, *places, *kinds;
    uint8_t *flags;
} Chunk;

static bool fetch_messages(Chunk *chunk) {
    const uint64_t *tokens = (const uint64_t *)chunk->b[TOKENS].buf + chunk->first, *all = chunk->b[MESSAGES].buf;
    uint64_t *restrict messages = chunk->messages;
    size_t left = ITEMS(chunk->b[TOKENS], uint64_t) - chunk->first, known = ITEMS(chunk->b[MESSAGES], uint64_t), at = 0;
    for (size_t end = Py_MIN(CHUNK, left - Py_MIN(left, AHEAD)); at < end; at++) {
        __builtin_prefetch((void *)((uintptr_t)all + (tokens[at + AHEAD] & LOW) * sizeof *all));
        if (at % 8 == 0) __builtin_prefetch((void *)((uintptr_t)(tokens + at) + FAR_BYTES));
        if ((tokens[at] & LOW) >= known) return false;
        messages[at] = all[tokens[at] & LOW];
    }
    for (; at < left; at++) {
        if ((tokens[at] & LOW) >= known || at == chunk->room) return false;
        messages[at] = all[tokens[at] & LOW];
        if (at >= CHUNK && ((tokens[at] ^ tokens[at - 1]) >> LOW_BITS || (messages[at] ^ messages[at - 1]) >> USER_SHIFT)) break;
    }
    chunk->count = at;
    return true;
}

static inline uint32_t cell_of(uint32_t message, uint32_t moved) {
    return (message & LOW & ~ROLE) | message << COPY_SHIFT | (moved > BELOW_ROOM) * FIRST | (moved > 0) * COUNTS;
}

/* Gives every token its cell as if nobody had a habit. Lists the first and last place of each run of several tokens. */
static size_t place_tokens(const Chunk *chunk) {
    const uint64_t *restrict tokens = (const uint64_t *)chunk->b[TOKENS].buf + chunk->first, *restrict messages = chunk->messages;
    uint32_t *restrict cells = chunk->cells, *restrict is_new = chunk->kinds;
    uint8_t *restrict flags = chunk->flags;
    size_t count = chunk->count;
    cells[0] = cell_of(messages[0], LOW), is_new[0] = is_new[count] = LOW;
    for (size_t at = 1; at < count; at++) {
        uint64_t change = messages[at] ^ messages[at - 1], other = (tokens[at] ^ tokens[at - 1]) >> LOW_BITS | change >> USER_SHIFT;
        is_new[at] = (uint32_t)(other | other >> 32) ? LOW : 0;
        cells[at] = cell_of(messages[at], ((uint32_t)change & LOW & ~ROLE) | is_new[at]);
    }
    for (size_t at = 0; at < count; at++) flags[at] = is_new[at] != is_new[at + 1];
    return flagged(flags, count, chunk->places) / 2;
}

/* Keeps the runs that are habits or repeats, with their flags in `kinds`. */
static size_t keep_repeats(const Chunk *chunk, size_t runs) {
    const Py_buffer *b = chunk->b;
    const uint64_t *ends = (const uint64_t *)b[STARTS].buf + 1, *messages = chunk->messages;
    const User *users = b[USERS].buf;
    const Limit *limits = b[LIMITS].buf;
    uint32_t(*restrict places)[2] = (void *)chunk->places, *restrict kinds = chunk->kinds;
    size_t kept = 0, longest = ITEMS(b[LIMITS], Limit) - 1, last_user = ITEMS(b[USERS], User) - 1;
    for (size_t run = 0; run < runs; run++) __builtin_prefetch(users + Py_MIN(messages[places[run][0]] >> USER_SHIFT, last_user));
    for (size_t run = 0, word = chunk->word; run < runs; word++) {
        double rate = ((const Word *)b[WORDS].buf)[word].rate, ratio = chunk->repeat_ratio;
        for (size_t end = ends[word] - chunk->first; run < runs && places[run][0] < end; run++) {
            int32_t first = places[run][0], last = places[run][1], listed = Py_MIN(last + 1U - first, longest);
            User user = users[Py_MIN(messages[first] >> USER_SHIFT, last_user)];
            double expected = user.volume * rate, times = last + 1 - first;
            bool is_habit = (times >= user.always_from) | (expected * listed < limits[listed].habit * times);
            bool is_repeat = (expected * listed < limits[listed].repeat * times) & (times >= ratio * expected);
            is_repeat = (is_repeat | is_habit) & (times >= user.repeats_from);
            places[kept][0] = first, places[kept][1] = last, kinds[kept] = is_habit * OWN_HABIT | is_repeat * OWN_REPEAT;
            kept += (is_habit | is_repeat) & (rate > 0);
        }
    }
    return kept;
}

static void flag_repeats(Chunk *chunk, size_t runs) {
    const uint64_t *tokens = (const uint64_t *)chunk->b[TOKENS].buf + chunk->first;
    uint64_t *restrict repeats = chunk->b[REPEATS].buf, found = chunk->repeats;
    uint32_t *restrict cells = chunk->cells;
    for (size_t run = 0; run < runs; run++) {
        uint32_t first = chunk->places[2 * run], times = chunk->places[2 * run + 1] + 1 - first;
        uint32_t kind = chunk->kinds[run], is_habit = kind / OWN_HABIT & 1;
        for (size_t at = first; at < first + times; at++) {
            uint32_t is_devoted = cells[at] & is_habit & (times >= (uint8_t)(chunk->messages[at] >> LOW_BITS));
            cells[at] |= kind | is_devoted * DEVOTED;
            repeats[found] = tokens[at] << (64 - LOW_BITS) | tokens[at] >> LOW_BITS, found += kind / OWN_REPEAT;
        }
        cells[first] += is_habit & ((cells[first] & ROLE) == FIRST);
    }
    chunk->repeats = found;
}

/* Pools the small rooms of frequent words, and clears the cells of words that are too rare. */
static void simplify(Chunk *chunk) {
    const uint64_t *starts = chunk->b[STARTS].buf;
    uint32_t *restrict cells = chunk->cells;
    for (size_t at = 0, end; at < chunk->count; at = end) {
        Word word = ((const Word *)chunk->b[WORDS].buf)[chunk->word];
        end = Py_MIN(starts[chunk->word + 1] - chunk->first, chunk->count);
        chunk->word += chunk->first + end == starts[chunk->word + 1];
        if (!word.rate) memset(cells + at, 0, (end - at) * sizeof *cells);
        else if (word.small_rooms > 0 && word.small_rooms <= LOW)
            for (int32_t small = word.small_rooms; at < end; at++)
                cells[at] &= !(cells[at] & OWN_HABIT) & ((int32_t)(cells[at] & LOW) >= small) ? ~LOW | BELOW_ROOM : ~0;
    }
}

static void list_keys(Chunk *chunk) {
    const uint64_t *tokens = (const uint64_t *)chunk->b[TOKENS].buf + chunk->first;
    const uint32_t *cells = chunk->cells;
    uint64_t *restrict keys = chunk->b[COUNTED].buf;
    size_t count = chunk->count, found = chunk->counted;
    for (size_t at = 0; at < count; at++)
        keys[found] = (tokens[at] & ~(uint64_t)LOW) | (cells[at] & LOW), found += (cells[at] & COUNTS) != 0;
    memcpy((uint32_t *)chunk->b[CELLS].buf + chunk->first, cells, count * sizeof *cells);
    chunk->counted = found;
}

HOT static bool recount_tokens(Chunk *chunk) {
    for (; chunk->first < ITEMS(chunk->b[TOKENS], uint64_t); chunk->first += chunk->count) {
        if (!fetch_messages(chunk)) return false;
        flag_repeats(chunk, keep_repeats(chunk, place_tokens(chunk)));
        simplify(chunk);
        list_keys(chunk);
    }
    return true;
}

static PyObject *recount(PyObject *module, PyObject *args) {
    Py_buffer b[TO_RECOUNT];
    Chunk chunk = {b};
    unsigned longest_run;
    if (!PyArg_ParseTuple(args, "y*y*w*y*y*y*y*dIw*w*", b + TOKENS, b + STARTS, b + CELLS, b + WORDS, b + MESSAGES, b + USERS,
                          b + LIMITS, &chunk.repeat_ratio, &longest_run, b + COUNTED, b + REPEATS))
        return NULL;
    size_t size = ITEMS(b[TOKENS], uint64_t), each = (chunk.room = (size_t)CHUNK + longest_run) + 64;
    if (!(chunk.messages = PyMem_Malloc(each * (sizeof(uint64_t) + 3 * sizeof(uint32_t) + 1))))
        return released(b, TO_RECOUNT, PyErr_NoMemory(), NULL);
    chunk.cells = (uint32_t *)(chunk.messages + each), chunk.places = chunk.cells + each, chunk.kinds = chunk.places + each;
    chunk.flags = (uint8_t *)(chunk.kinds + each);
    bool fits = cuts(b[STARTS], ITEMS(b[WORDS], Word), size) && ITEMS(b[CELLS], uint32_t) == size && ITEMS(b[USERS], User) &&
                ITEMS(b[LIMITS], Limit) && b[COUNTED].len == b[TOKENS].len && b[REPEATS].len == b[TOKENS].len;
    Py_BEGIN_ALLOW_THREADS
    fits = fits && recount_tokens(&chunk);
    Py_END_ALLOW_THREADS
    PyMem_Free(chunk.messages);
    PyObject *sizes = fits ? Py_BuildValue("nn", chunk.counted, chunk.repeats) : NULL;
    return released(b, TO_RECOUNT, sizes, "the arrays do not fit each other");
}

enum { KEYS, KEY_COUNTS, WORD_ROWS, ROOM_ROWS, TO_SUM };

/* Of the keys from `start` up to `end`: all counts, and those of at least each role. */
typedef struct {
    uint32_t start, end, word, said, users, repeaters, devoted;
} Row;

static inline void close_row(Row *row, const Row *from, const Row *to) {
    *row = (Row){from->end, to->end, from->word, to->said - from->said, to->users - from->users,
                 to->repeaters - from->repeaters, to->devoted - from->devoted};
}

HOT static PyObject *sums(PyObject *module, PyObject *args) {
    Py_buffer b[TO_SUM];
    unsigned fewest;
    if (!PyArg_ParseTuple(args, "y*y*Iw*w*", b + KEYS, b + KEY_COUNTS, &fewest, b + WORD_ROWS, b + ROOM_ROWS)) return NULL;
    const uint64_t *keys = b[KEYS].buf;
    const uint32_t *counts = b[KEY_COUNTS].buf;
    Row *words = b[WORD_ROWS].buf, *rooms = b[ROOM_ROWS].buf, all = {0}, word = {0}, room = {0};
    size_t size = ITEMS(b[KEYS], uint64_t), found = 0;
    if (size > INT32_MAX || ITEMS(b[KEY_COUNTS], uint32_t) != size || ITEMS(b[WORD_ROWS], Row) < size || ITEMS(b[ROOM_ROWS], Row) < size)
        return released(b, TO_SUM, NULL, "the arrays do not fit each other");
    for (size_t at = 0; at < size; at++) {
        uint32_t role = keys[at] & ROLE, count = counts[at];
        uint64_t change = at + 1 < size ? keys[at] ^ keys[at + 1] : UINT64_MAX;
        all.end++, all.said += count, all.users += count * (role >= FIRST);
        all.repeaters += count * (role >= HABIT), all.devoted += count * (role == DEVOTED);
        if (change <= BELOW_ROOM) continue;
        close_row(rooms + found, &room, &all);
        found += all.users - room.users >= fewest;
        if (change > LOW) close_row(words + all.word++, &word, &all), word = all;
        room = all;
    }
    return released(b, TO_SUM, Py_BuildValue("In", all.word, found), NULL);
}

enum { SPANS = KEY_COUNTS + 1, COLUMNS, TABLE, TO_BIN };

HOT static PyObject *by_bin(PyObject *module, PyObject *args) {
    Py_buffer b[TO_BIN];
    unsigned char width;
    if (!PyArg_ParseTuple(args, "y*y*y*y*bw*", b + KEYS, b + KEY_COUNTS, b + SPANS, b + COLUMNS, &width, b + TABLE)) return NULL;
    const uint64_t *keys = b[KEYS].buf;
    const uint32_t *counts = b[KEY_COUNTS].buf, (*spans)[3] = b[SPANS].buf;
    const uint8_t *columns = b[COLUMNS].buf;
    size_t size = ITEMS(b[KEYS], uint64_t);
    bool fits = ITEMS(b[KEY_COUNTS], uint32_t) == size && b[COLUMNS].len == BINS;
    for (size_t bin = 0; fits && bin < BINS; bin++) fits = columns[bin] < width;
    for (size_t span = 0; fits && span < ITEMS(b[SPANS], *spans); span++) {
        size_t end = spans[span][1], row = spans[span][2];
        if (!(fits = end <= size && (row + 1) * width <= ITEMS(b[TABLE], uint32_t))) break;
        uint32_t *restrict totals = (uint32_t *)b[TABLE].buf + row * width;
        for (size_t at = spans[span][0]; at < end; at++) totals[columns[bin_of(keys[at])]] += counts[at];
    }
    return released(b, TO_BIN, fits ? Py_NewRef(Py_None) : NULL, "the arrays do not fit each other");
}

enum { NOTICES = CELLS + 1, BOARD, TALK, LISTED, MARKS, TO_MARK };
enum { EVERY_BIN = BINS, PLACES = 1 << (LOW_BITS - ROOM_SHIFT), MARK_BITS = 8 };

/* `board` has the present word's marks for each room, and is all 0 between words. */
HOT static size_t mark_tokens(const Py_buffer *b, uint8_t is_talk, uint8_t in_any_room) {
    const uint64_t *tokens = b[TOKENS].buf, *starts = b[STARTS].buf, *notice = b[NOTICES].buf;
    const uint64_t *last = notice + ITEMS(b[NOTICES], uint64_t);
    uint8_t *restrict board = b[BOARD].buf, flags[CHUNK + 64], in_room[CHUNK];
    uint64_t *restrict listed = b[LISTED].buf;
    uint16_t *restrict marks = b[MARKS].buf;
    uint32_t places[CHUNK];
    size_t found = 0;
    for (size_t word = 0; word + 1 < ITEMS(b[STARTS], uint64_t); word++) {
        uint64_t key = tokens[starts[word]] & ~(uint64_t)LOW, bins = 0;
        __builtin_prefetch(tokens + starts[Py_MIN(word + 8, ITEMS(b[STARTS], uint64_t) - 1)]);
        uint8_t of_bin[BINS + 1] = {0};
        while (notice < last && *notice < key) notice++;
        for (size_t bin; notice < last && (bin = (*notice ^ key) >> ROOM_SHIFT) <= EVERY_BIN; notice++)
            of_bin[bin] = *notice, bins |= (uint64_t)(bin < BINS) << bin % BINS;
        const uint64_t *own = notice;
        uint32_t wanted = OWN_REPEAT | (of_bin[EVERY_BIN] ? OWN_HABIT : 0);
        for (; notice < last && (*notice ^ key) <= LOW; notice++) board[(*notice & LOW) >> ROOM_SHIFT] = *notice;
        for (size_t first = starts[word]; first < starts[word + 1]; first += CHUNK) {
            const uint32_t *restrict cells = (const uint32_t *)b[CELLS].buf + first, low_bins = bins, high_bins = bins >> 32;
            uint8_t *restrict talk = (uint8_t *)b[TALK].buf + first;
            size_t count = Py_MIN(CHUNK, starts[word + 1] - first);
            for (size_t at = 0; at < count; at++) {
                uint32_t bin = cells[at] >> ROLE_BITS, is_marked = (bin & 32 ? high_bins : low_bins) >> (bin & 31);
                flags[at] = (is_marked | cells[at] >> COPY_SHIFT | talk[at]) & 1, in_room[at] = 0;
            }
            for (size_t at = 0; own < notice && at < count; at++) in_room[at] = board[(cells[at] & LOW) >> ROOM_SHIFT];
            for (size_t at = 0; at < count; at++) {
                talk[at] = in_room[at] == is_talk;
                flags[at] |= ((cells[at] & wanted) != 0) & !talk[at];
            }
            for (uint32_t *at = places, *end = at + flagged(flags, count, places); at < end; at++, found++) {
                uint32_t cell = cells[*at];
                __builtin_prefetch((void *)((uintptr_t)(cells + *at) + FAR_BYTES));
                uint32_t mark = ((of_bin[bin_of(cell)] | of_bin[EVERY_BIN]) & (in_any_room | (talk[*at] - 1))) | in_room[*at];
                listed[found] = first + *at, marks[found] = mark | cell >> OWN_SHIFT << MARK_BITS;
            }
        }
        for (; own < notice; own++) board[(*own & LOW) >> ROOM_SHIFT] = 0;
    }
    for (size_t at = 0; at < found; at++) listed[at] = tokens[listed[at]];
    return found;
}

static PyObject *mark(PyObject *module, PyObject *args) {
    Py_buffer b[TO_MARK];
    unsigned char is_talk, in_any_room;
    if (!PyArg_ParseTuple(args, "y*y*y*y*w*bbw*w*w*", b + TOKENS, b + STARTS, b + CELLS, b + NOTICES, b + BOARD, &is_talk,
                          &in_any_room, b + TALK, b + LISTED, b + MARKS))
        return NULL;
    size_t size = ITEMS(b[TOKENS], uint64_t), found;
    if (!ITEMS(b[STARTS], uint64_t) || !cuts(b[STARTS], ITEMS(b[STARTS], uint64_t) - 1, size) || b[BOARD].len != PLACES ||
        ITEMS(b[CELLS], uint32_t) != size || (size_t)b[TALK].len != size || b[LISTED].len != b[TOKENS].len ||
        ITEMS(b[MARKS], uint16_t) != size)
        return released(b, TO_MARK, NULL, "the arrays do not fit each other");
    Py_BEGIN_ALLOW_THREADS
    found = mark_tokens(b, is_talk, in_any_room);
    Py_END_ALLOW_THREADS
    return released(b, TO_MARK, PyLong_FromSize_t(found), NULL);
}

MODULE(cells, NULL, FUNCTION(recount), FUNCTION(sums), FUNCTION(by_bin), FUNCTION(mark))
