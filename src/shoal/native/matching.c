/* Adds up signatures' weights by message, and drops the users who cannot have acted. detector/confirm/match.py goes on. */
#include "module.h"

enum { TOKENS, TALK, MESSAGES, USER, USER_STARTS, DILUTION, WORDS, CANDIDATES, LIFTS, COPIES, KEYS, ODDS, BUFFERS };
enum { HIT_BITS = 16, IS_COPY = 1 << (HIT_BITS - 1), BINS = 256, AHEAD = 16 };

typedef struct {
    uint64_t first, count, weights[2];
} Word;

typedef struct {
    uint64_t words, fewest_words, first_copy, copies;
    double base;
} Candidate;

/* `sum` holds the weights above the hits, and is 0 between candidates. One fetch brings all that a token needs. */
typedef struct {
    uint64_t sum;
    float to_beat;
    uint16_t length;
    uint8_t bin, unused;
} Message;

/* `suspects` has a bit for each user, and `lifts` is the present candidate's, with its base. */
typedef struct {
    const Py_buffer *b;
    Message *messages;
    size_t token_count, message_count, user_count, found;
    uint64_t *suspects;
    unsigned message_mask;
    double weight_unit, longest, lifts[BINS];
} Seat;

static inline bool is_within(uint64_t first, uint64_t count, size_t size) { return first <= size && count <= size - first; }

static inline double weights_of(const Seat *seat, uint64_t sum) { return ((int64_t)sum >> HIT_BITS) * seat->weight_unit; }

static inline bool suspect(Seat *seat, size_t message) {
    uint32_t user = ((const uint32_t *)seat->b[USER].buf)[message];
    if (user < seat->user_count) seat->suspects[user >> 6] |= 1ULL << (user & 63);
    return user < seat->user_count;
}

/* A message's sum is tested after each word, and so after its last. */
static bool add_word(Seat *seat, Word word, uint64_t fewest_words) {
    const uint64_t *tokens = seat->b[TOKENS].buf, amounts[2] = {word.weights[0] << HIT_BITS | 1, word.weights[1] << HIT_BITS | 1};
    const uint8_t *talk = seat->b[TALK].buf;
    Message *messages = seat->messages;
    size_t count = seat->message_count, mask = seat->message_mask;
    if (!is_within(word.first, word.count, seat->token_count)) return false;
    for (size_t at = word.first, end = at + word.count; at < end; at++) {
        size_t message = tokens[at] & mask;
        if (at + AHEAD < end) __builtin_prefetch((void *)((uintptr_t)messages + (tokens[at + AHEAD] & mask) * sizeof *messages));
        if (message >= count) return false;
        uint64_t sum = messages[message].sum += amounts[talk[at] & 1];
        bool may_act = weights_of(seat, sum) + seat->lifts[messages[message].bin] > messages[message].to_beat;
        if (may_act & ((uint16_t)sum >= fewest_words) && !suspect(seat, message)) return false;
    }
    return true;
}

/* Lists the user's messages that favour the candidate. */
static bool list_user(Seat *seat, size_t number, const Candidate *candidate, size_t user) {
    const uint64_t *starts = seat->b[USER_STARTS].buf;
    const double *dilution = seat->b[DILUTION].buf;
    if (starts[user + 1] > seat->message_count) return false;
    for (size_t at = starts[user], end = starts[user + 1]; at < end; at++) {
        Message message = seat->messages[at];
        if (!message.sum) continue;
        double odds = weights_of(seat, message.sum) + candidate->base;
        uint32_t hits = (uint16_t)message.sum;
        if (hits < IS_COPY && !(odds > 0 && hits >= candidate->fewest_words)) continue;
        if (message.length >= ITEMS(seat->b[DILUTION], double) || seat->found >= ITEMS(seat->b[KEYS], uint64_t)) return false;
        odds -= hits * dilution[message.length];
        ((uint64_t *)seat->b[KEYS].buf)[seat->found] = (uint64_t)number << 32 | at;
        ((double *)seat->b[ODDS].buf)[seat->found++] = hits < IS_COPY && odds < seat->longest ? odds : seat->longest;
    }
    return true;
}

static bool match_one(Seat *seat, size_t number, const Candidate *candidate, const Word *words) {
    const uint64_t *tokens = seat->b[TOKENS].buf;
    if (!is_within(candidate->first_copy, candidate->copies, ITEMS(seat->b[COPIES], uint64_t))) return false;
    const uint64_t *copies = (const uint64_t *)seat->b[COPIES].buf + candidate->first_copy;
    for (size_t word = 0; word < candidate->words; word++)
        if (!add_word(seat, words[word], candidate->fewest_words)) return false;
    for (size_t at = 0; at < candidate->copies; at++) {
        if (copies[at] >= seat->message_count || !suspect(seat, copies[at])) return false;
        seat->messages[copies[at]].sum |= IS_COPY;
    }
    for (size_t block = 0; block <= seat->user_count >> 6; block++)
        for (uint64_t *bits = seat->suspects + block; *bits; *bits &= *bits - 1)
            if (!list_user(seat, number, candidate, block << 6 | __builtin_ctzll(*bits))) return false;
    Message *messages = seat->messages;
    for (const Word *word = words; word < words + candidate->words; word++)
        for (size_t at = word->first, end = at + word->count; at < end; at++) messages[tokens[at] & seat->message_mask].sum = 0;
    for (size_t at = 0; at < candidate->copies; at++) messages[copies[at]].sum = 0;
    return true;
}

HOT static bool match_all(Seat *seat, size_t bins) {
    const Py_buffer *b = seat->b;
    for (size_t number = 0, first_word = 0; number < ITEMS(b[CANDIDATES], Candidate); number++) {
        Candidate candidate = ((const Candidate *)b[CANDIDATES].buf)[number];
        if (!is_within(first_word, candidate.words, ITEMS(b[WORDS], Word)) || candidate.words >= IS_COPY) return false;
        for (size_t bin = 0; bin < bins; bin++) seat->lifts[bin] = ((double *)b[LIFTS].buf)[number * bins + bin] + candidate.base;
        if (!match_one(seat, number, &candidate, (const Word *)b[WORDS].buf + first_word)) return false;
        first_word += candidate.words;
    }
    return true;
}

static PyObject *odds(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    Seat seat = {b};
    unsigned char bins;
    if (!PyArg_ParseTuple(args, "y*y*w*y*y*y*y*y*y*y*bIddw*w*", b + TOKENS, b + TALK, b + MESSAGES, b + USER, b + USER_STARTS,
                          b + DILUTION, b + WORDS, b + CANDIDATES, b + LIFTS, b + COPIES, &bins, &seat.message_mask,
                          &seat.weight_unit, &seat.longest, b + KEYS, b + ODDS))
        return NULL;
    seat.messages = b[MESSAGES].buf, seat.message_count = ITEMS(b[MESSAGES], Message);
    seat.token_count = b[TALK].len, seat.user_count = ITEMS(b[USER_STARTS], uint64_t) - 1;
    bool done = ITEMS(b[TOKENS], uint64_t) == seat.token_count && ITEMS(b[USER], uint32_t) == seat.message_count &&
                ITEMS(b[USER_STARTS], uint64_t) && b[KEYS].len == b[ODDS].len &&
                ITEMS(b[LIFTS], double) == bins * ITEMS(b[CANDIDATES], Candidate);
    if (done) {
        if (!(seat.suspects = PyMem_Calloc((seat.user_count >> 6) + 1, sizeof(uint64_t))))
            return released(b, BUFFERS, PyErr_NoMemory(), NULL);
        Py_BEGIN_ALLOW_THREADS
        done = match_all(&seat, bins);
        Py_END_ALLOW_THREADS
        PyMem_Free(seat.suspects);
    }
    return released(b, BUFFERS, done ? PyLong_FromSize_t(seat.found) : NULL, "the arrays do not fit each other");
}

MODULE(matching, NULL, FUNCTION(odds))
