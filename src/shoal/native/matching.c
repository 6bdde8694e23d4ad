/* Adds up signatures' weights by message, and drops the users who cannot have acted. detector/confirm/match.py goes on.

   Each word's tokens are in order of message, so a candidate is matched one block of messages at a time, with the sums in
   the cache. Each block starts at one of its leading words. If those are few beside the rest, a block is one message. */
#include "module.h"

#include <math.h>

enum { TOKENS, TALK, USER, BIN, LENGTH, TO_BEAT, USER_STARTS, DILUTION, WORDS, CANDIDATES, LIFTS, COPIES, KEYS, ODDS, BUFFERS };
enum { HIT_BITS = 16, IS_COPY = 1 << (HIT_BITS - 1), PARTS_OF_A_NAT = 8, BLOCK = 1 << 15, AHEAD = 48, READS_A_SKIP = 10 };

/* The tokens from `next` to `end` are yet to be read, and those from `in_block` to `next` are in the sums. */
typedef struct {
    uint64_t next, end, leads, weights[2], in_block;
} Word;

typedef struct {
    uint64_t words, fewest_words, next_copy, end_of_copies;
    double base;
} Candidate;

typedef union {
    uint64_t sum;
    double odds;
} Value;

/* A sum holds the weights above the hits. `favoured` has a bit for each message of the block that may favour the candidate,
   and `filled` one for each of its numbers. */
typedef struct {
    const Py_buffer *b;
    size_t bins, found;
    unsigned message_mask;
    double weight_unit, longest;
    uint64_t *sums, favoured[BLOCK / 64], filled[BLOCK / 64 / 64];
} Seat;

static inline size_t message_at(const Seat *seat, size_t token) { return ((const uint64_t *)seat->b[TOKENS].buf)[token] & seat->message_mask; }

static inline void skip_to(const Seat *seat, Word *word, size_t message) {
    size_t step = 1;
    for (; word->next + step <= word->end && message_at(seat, word->next + step - 1) < message; step *= 2) word->next += step;
    while (step /= 2)
        if (word->next + step <= word->end && message_at(seat, word->next + step - 1) < message) word->next += step;
}

static inline void favour(Seat *seat, size_t place, uint64_t does) {
    seat->favoured[place >> 6] |= does << (place & 63), seat->filled[place >> 12] |= does << (place >> 6 & 63);
}

/* Leading words come first, and the rest count only beside one. A sum is tested after each word, and so after its last. */
static inline void add_word(Seat *seat, const Candidate *candidate, Word *word, size_t first, size_t size) {
    const uint64_t *tokens = seat->b[TOKENS].buf, amounts[2] = {word->weights[0] << HIT_BITS | 1, word->weights[1] << HIT_BITS | 1};
    const uint8_t *talk = seat->b[TALK].buf;
    int64_t least = fmax(-0x1p40, fmin(0x1p40, floor(-candidate->base / seat->weight_unit)));
    bool leads = word->leads;
    skip_to(seat, word, first);
    size_t at = word->in_block = word->next, end = word->end, mask = seat->message_mask, fewest = candidate->fewest_words;
    for (size_t place; at < end && (place = (tokens[at] & mask) - first) < size; at++) {
        uint64_t sum = seat->sums[place] += amounts[talk[at] & 1] * (leads | (seat->sums[place] != 0));
        __builtin_prefetch((void *)((uintptr_t)(tokens + at) + AHEAD * sizeof *tokens));
        favour(seat, place, ((uint16_t)sum >= fewest) & (((int64_t)sum >> HIT_BITS) > least));
    }
    word->next = at;
}

static inline double odds_of(const Seat *seat, const Candidate *candidate, uint64_t sum) {
    return sum & IS_COPY ? seat->longest : ((int64_t)sum >> HIT_BITS) * seat->weight_unit + candidate->base;
}

static inline double diluted(const Seat *seat, const Candidate *candidate, uint64_t sum, size_t message) {
    size_t length = ((const uint32_t *)seat->b[LENGTH].buf)[message];
    double dilution = sum & IS_COPY || length >= ITEMS(seat->b[DILUTION], double) ? 0 : ((const double *)seat->b[DILUTION].buf)[length];
    return fmin(odds_of(seat, candidate, sum) - (uint16_t)sum * dilution, seat->longest);
}

/* From `first` on, the outputs hold the favoured messages and their sums. Those of users who may have acted become keys and
   odds. Most messages fail the first test, which reads a single byte of them. */
static inline bool keep_suspects(Seat *seat, size_t number, const Candidate *candidate, size_t first) {
    const Py_buffer *b = seat->b;
    const uint8_t *to_beat = b[TO_BEAT].buf, *bin = b[BIN].buf;
    const uint64_t *starts = b[USER_STARTS].buf;
    const double *lifts = (const double *)b[LIFTS].buf + number * seat->bins;
    uint64_t *keys = b[KEYS].buf;
    Value *values = b[ODDS].buf;
    double highest = -INFINITY;
    for (size_t each = 0; each < seat->bins; each++) highest = fmax(highest, lifts[each]);
    size_t end = seat->found, unread = seat->found = first;
    for (size_t at = first; at < end; at = at < unread ? unread : at + 1) {
        if (at + AHEAD < end) {
            size_t soon = keys[at + AHEAD / 2];
            soon *= (odds_of(seat, candidate, values[at + AHEAD / 2].sum) + highest) * PARTS_OF_A_NAT >= to_beat[soon];
            __builtin_prefetch(to_beat + keys[at + AHEAD]), __builtin_prefetch(bin + soon);
            __builtin_prefetch((const uint32_t *)b[LENGTH].buf + soon), __builtin_prefetch((const uint32_t *)b[USER].buf + soon);
        }
        uint64_t message = keys[at], sum = values[at].sum;
        if ((odds_of(seat, candidate, sum) + highest) * PARTS_OF_A_NAT < to_beat[message]) continue;
        if (bin[message] >= seat->bins) return false;
        if ((diluted(seat, candidate, sum, message) + lifts[bin[message]]) * PARTS_OF_A_NAT < to_beat[message]) continue;
        size_t user = ((const uint32_t *)b[USER].buf)[message];
        if (user + 1 >= ITEMS(b[USER_STARTS], uint64_t)) return false;
        for (; unread < end && keys[unread] < starts[user + 1]; unread++) {
            message = keys[unread], sum = values[unread].sum;
            if (message < starts[user] || odds_of(seat, candidate, sum) <= 0) continue;
            values[seat->found].odds = diluted(seat, candidate, sum, message);
            keys[seat->found++] = (uint64_t)number << 32 | message;
        }
    }
    return true;
}

/* The next message with a leading word or the text. */
static inline size_t next_block(const Seat *seat, const Candidate *candidate, const Word *words) {
    size_t first = SIZE_MAX;
    if (candidate->next_copy < candidate->end_of_copies) first = ((const uint64_t *)seat->b[COPIES].buf)[candidate->next_copy] & seat->message_mask;
    for (const Word *word = words; word < words + candidate->words; word++)
        if (word->leads && word->next < word->end && message_at(seat, word->next) < first) first = message_at(seat, word->next);
    return first;
}

static inline size_t block_size(const Candidate *candidate, const Word *words) {
    size_t all = 0, leading = candidate->end_of_copies - candidate->next_copy;
    for (const Word *word = words; word < words + candidate->words; word++)
        all += word->end - word->next, leading += word->leads * (word->end - word->next);
    return leading * candidate->words * READS_A_SKIP < all ? 1 : BLOCK;
}

static bool match_one(Seat *seat, size_t number, Candidate candidate, Word *words) {
    const uint64_t *copies = seat->b[COPIES].buf;
    size_t found_before = seat->found;
    for (size_t first, size = block_size(&candidate, words); (first = next_block(seat, &candidate, words)) != SIZE_MAX;) {
        for (int leads = 1; leads >= 0; leads--)
            for (Word *word = words; word < words + candidate.words; word++)
                if (!word->leads == !leads) add_word(seat, &candidate, word, first, size);
        for (size_t place; candidate.next_copy < candidate.end_of_copies; candidate.next_copy++) {
            if ((place = (copies[candidate.next_copy] & seat->message_mask) - first) >= size) break;
            seat->sums[place] |= IS_COPY, favour(seat, place, true);
        }
        for (size_t top = 0; top << 12 < size; top++)
            for (uint64_t *filled = seat->filled + top; *filled; *filled &= *filled - 1) {
                size_t at = top << 6 | __builtin_ctzll(*filled);
                for (uint64_t *bits = seat->favoured + at; *bits; *bits &= *bits - 1) {
                    size_t place = at << 6 | __builtin_ctzll(*bits);
                    if (first + place >= (size_t)seat->b[BIN].len || seat->found >= ITEMS(seat->b[KEYS], uint64_t)) return false;
                    ((Value *)seat->b[ODDS].buf)[seat->found].sum = seat->sums[place];
                    ((uint64_t *)seat->b[KEYS].buf)[seat->found++] = first + place;
                    seat->sums[place] = 0;
                }
            }
        for (const Word *word = words; word < words + candidate.words; word++)
            for (size_t at = word->in_block, end = word->next; at < end; at++) seat->sums[(message_at(seat, at) - first) % BLOCK] = 0;
    }
    return keep_suspects(seat, number, &candidate, found_before);
}

HOT static bool match_all(Seat *seat) {
    const Py_buffer *b = seat->b;
    Word *words = b[WORDS].buf;
    size_t left = ITEMS(b[WORDS], Word);
    for (size_t at = 0; at < left; at++)
        if (words[at].next > words[at].end || words[at].end > (size_t)b[TALK].len) return false;
    for (size_t number = 0; number < ITEMS(b[CANDIDATES], Candidate); number++) {
        Candidate candidate = ((const Candidate *)b[CANDIDATES].buf)[number];
        if (candidate.words > left || candidate.words >= IS_COPY || candidate.end_of_copies > ITEMS(b[COPIES], uint64_t)) return false;
        if (!match_one(seat, number, candidate, words)) return false;
        words += candidate.words, left -= candidate.words;
    }
    return true;
}

static PyObject *odds(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    Seat seat = {b};
    unsigned char bins;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*y*y*y*w*y*y*y*bIddw*w*", b + TOKENS, b + TALK, b + USER, b + BIN, b + LENGTH, b + TO_BEAT,
                          b + USER_STARTS, b + DILUTION, b + WORDS, b + CANDIDATES, b + LIFTS, b + COPIES, &bins, &seat.message_mask,
                          &seat.weight_unit, &seat.longest, b + KEYS, b + ODDS))
        return NULL;
    seat.bins = bins;
    bool done = ITEMS(b[TOKENS], uint64_t) == (size_t)b[TALK].len && ITEMS(b[USER], uint32_t) == (size_t)b[BIN].len &&
                b[LENGTH].len == b[USER].len && b[TO_BEAT].len == b[BIN].len && b[KEYS].len == b[ODDS].len &&
                ITEMS(b[LIFTS], double) == bins * ITEMS(b[CANDIDATES], Candidate);
    if (!(seat.sums = PyMem_Calloc(BLOCK, sizeof *seat.sums))) return released(b, BUFFERS, PyErr_NoMemory(), NULL);
    Py_BEGIN_ALLOW_THREADS
    done = done && match_all(&seat);
    Py_END_ALLOW_THREADS
    PyMem_Free(seat.sums);
    return released(b, BUFFERS, done ? PyLong_FromSize_t(seat.found) : NULL, "the arrays do not fit each other");
}

MODULE(matching, NULL, FUNCTION(odds))
