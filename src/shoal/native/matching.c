/* Adds up signatures' weights by message, and drops the users who cannot have acted. detector/confirm/match.py goes on. */
#include "buffers.h"

enum { TOKENS, TALK, MESSAGES, DILUTION, LOG_ACTIVITY, WORDS, CANDIDATES, LIFTS, COPIES, KEYS, ODDS, BUFFERS };
enum { MESSAGE_BITS = 28, HIT_BITS = 16, IS_COPY = 1 << (HIT_BITS - 1), AHEAD = 16 };
enum { FAVOURS = 1 << MESSAGE_BITS, MAY_ACT = 2 << MESSAGE_BITS };
#define MESSAGE_MASK ((1U << MESSAGE_BITS) - 1)
#define WEIGHT_UNIT 0x1p-24 /* any number of half precision is a whole number of these */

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
    uint32_t user;
    uint16_t length, bin;
} Message;

/* `seen` has a bit for each message, and `blocks` for each 64. */
typedef struct {
    Message *all;
    uint64_t *seen, *blocks;
    size_t messages;
} Sums;

static inline bool add(Sums sums, uint64_t message, uint64_t amount) {
    if (message >= sums.messages) return false;
    sums.all[message].sum += amount;
    sums.seen[message >> 6] |= 1ULL << (message & 63);
    sums.blocks[message >> 12] |= 1ULL << (message >> 6 & 63);
    return true;
}

static inline void fetch_early(const Py_buffer *b, Sums sums, size_t token) {
    if (token >= (size_t)b[TALK].len) return;
    size_t message = ((const uint64_t *)b[TOKENS].buf)[token] & MESSAGE_MASK;
    __builtin_prefetch(sums.all + (message < sums.messages ? message : 0));
}

static inline bool is_within(uint64_t first, uint64_t count, size_t size) { return first <= size && count <= size - first; }

static bool add_all(const Py_buffer *b, Sums sums, const Candidate *candidate, const Word *words) {
    const uint64_t *tokens = b[TOKENS].buf, *copies = b[COPIES].buf;
    const uint8_t *talk = b[TALK].buf;
    for (const Word *word = words; word < words + candidate->words; word++) {
        if (!is_within(word->first, word->count, b[TALK].len)) return false;
        uint64_t amounts[2] = {word->weights[0] << HIT_BITS | 1, word->weights[1] << HIT_BITS | 1};
        for (size_t at = word->first, end = at + word->count; at < end; at++) {
            fetch_early(b, sums, at + AHEAD);
            if (!add(sums, tokens[at] & MESSAGE_MASK, amounts[talk[at] & 1])) return false;
        }
    }
    if (!is_within(candidate->first_copy, candidate->copies, ITEMS(b[COPIES], uint64_t))) return false;
    for (size_t at = candidate->first_copy, end = at + candidate->copies; at < end; at++)
        if (!add(sums, copies[at], IS_COPY)) return false;
    return true;
}

static inline unsigned pop_bit(uint64_t *bits) {
    unsigned lowest = __builtin_ctzll(*bits);
    *bits &= *bits - 1;
    return lowest;
}

/* Lists the messages that were added to, in order. Returns how many, or -1 if there is no room for them. */
static Py_ssize_t list_seen(Sums sums, uint64_t *messages, size_t room) {
    size_t count = 0;
    for (size_t top = 0; top <= sums.messages >> 12; top++)
        while (sums.blocks[top]) {
            size_t block = top << 6 | pop_bit(sums.blocks + top);
            uint64_t bits = sums.seen[block];
            sums.seen[block] = 0;
            if (count + __builtin_popcountll(bits) > room) return -1;
            while (bits) messages[count++] = block << 6 | pop_bit(&bits);
        }
    return count;
}

/* Does for `add_all` and `list_seen` where there is one word and no copy, so that the messages come in order. */
static Py_ssize_t list_word(const Py_buffer *b, Sums sums, const Word *word, uint64_t *messages, size_t room) {
    if (!is_within(word->first, word->count, b[TALK].len) || word->count > room) return -1;
    const uint64_t *tokens = (const uint64_t *)b[TOKENS].buf + word->first;
    const uint8_t *talk = (const uint8_t *)b[TALK].buf + word->first;
    for (size_t at = 0, count = word->count; at < count; at++) {
        fetch_early(b, sums, word->first + at + AHEAD);
        if ((messages[at] = tokens[at] & MESSAGE_MASK) >= sums.messages) return -1;
        sums.all[messages[at]].sum = word->weights[talk[at] & 1] << HIT_BITS | 1;
    }
    return word->count;
}

/* Clears the listed messages' sums and gives their odds. Each `item` gains its user and flags above its message.
 * No store's place waits for a result here, since later loads would have to wait with it. */
static bool weigh(const Py_buffer *b, Sums sums, const Candidate *candidate, const double *lifts, size_t bins, double longest,
                  uint64_t *items, double *all_odds, size_t count) {
    const double *dilution = b[DILUTION].buf, *log_activity = b[LOG_ACTIVITY].buf, base = candidate->base;
    size_t users = ITEMS(b[LOG_ACTIVITY], double), lengths = ITEMS(b[DILUTION], double), fewest = candidate->fewest_words;
    for (size_t at = 0; at < count; at++) {
        Message message = sums.all[items[at]];
        if (message.user >= users || message.length >= lengths || message.bin >= bins) return false;
        uint32_t hits = message.sum & (IS_COPY - 1);
        double odds = ((int64_t)message.sum >> HIT_BITS) * WEIGHT_UNIT + base;
        uint64_t favours = (odds > 0) & (hits >= fewest);
        odds -= (int32_t)hits * dilution[message.length];
        if (odds > longest || message.sum & IS_COPY) odds = longest, favours |= (message.sum & IS_COPY) > 0;
        uint64_t may_act = favours & (odds + lifts[message.bin] > log_activity[message.user]);
        all_odds[at] = odds;
        items[at] |= (uint64_t)message.user << 32 | favours * FAVOURS | may_act * MAY_ACT;
    }
    for (size_t at = 0; at < count; at++) sums.all[items[at] & MESSAGE_MASK].sum = 0;
    return true;
}

/* Keeps the messages that favour the candidate, of users with one that may be an act. Returns how many. */
static size_t keep_actors(uint64_t candidate, uint64_t *items, double *odds, size_t count) {
    size_t kept = 0;
    for (size_t at = 0, done = 0; at < count; at++) {
        if (!(items[at] & MAY_ACT)) continue;
        uint64_t user = items[at] >> 32;
        while (at > done && items[at - 1] >> 32 == user) at--;
        for (done = at; done < count && items[done] >> 32 == user; done++) {
            if (!(items[done] & FAVOURS)) continue;
            items[kept] = candidate << 32 | (items[done] & MESSAGE_MASK);
            odds[kept++] = odds[done];
        }
        at = done - 1;
    }
    return kept;
}

HOT static Py_ssize_t match_all(const Py_buffer *b, Sums sums, size_t bins, double longest) {
    const Candidate *candidates = b[CANDIDATES].buf;
    const double *lifts = b[LIFTS].buf;
    uint64_t *keys = b[KEYS].buf;
    double *all_odds = b[ODDS].buf;
    size_t found = 0, first_word = 0;
    for (size_t number = 0; number < ITEMS(b[CANDIDATES], Candidate); number++, lifts += bins) {
        Candidate candidate = candidates[number];
        if (!is_within(first_word, candidate.words, ITEMS(b[WORDS], Word)) || candidate.words >= IS_COPY) return -1;
        const Word *words = (const Word *)b[WORDS].buf + first_word;
        first_word += candidate.words;
        size_t room = ITEMS(b[KEYS], uint64_t) - found;
        Py_ssize_t seen = -1;
        if (candidate.words == 1 && !candidate.copies) seen = list_word(b, sums, words, keys + found, room);
        else if (add_all(b, sums, &candidate, words)) seen = list_seen(sums, keys + found, room);
        if (seen < 0) return -1;
        if (!weigh(b, sums, &candidate, lifts, bins, longest, keys + found, all_odds + found, seen)) return -1;
        found += keep_actors(number, keys + found, all_odds + found, seen);
    }
    return found;
}

static PyObject *odds(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned char bins;
    double longest;
    if (!PyArg_ParseTuple(args, "y*y*w*y*y*y*y*y*y*bdw*w*", b + TOKENS, b + TALK, b + MESSAGES, b + DILUTION, b + LOG_ACTIVITY,
                          b + WORDS, b + CANDIDATES, b + LIFTS, b + COPIES, &bins, &longest, b + KEYS, b + ODDS))
        return NULL;
    size_t messages = ITEMS(b[MESSAGES], Message), blocks = (messages >> 6) + 1;
    uint64_t *bits = PyMem_Calloc(blocks + (messages >> 12) + 1, sizeof *bits);
    if (!bits) return released(b, BUFFERS, PyErr_NoMemory(), NULL);
    Py_ssize_t found = -1;
    if (ITEMS(b[TOKENS], uint64_t) == (size_t)b[TALK].len && b[KEYS].len == b[ODDS].len &&
        ITEMS(b[LIFTS], double) == bins * ITEMS(b[CANDIDATES], Candidate)) {
        Py_BEGIN_ALLOW_THREADS
        found = match_all(b, (Sums){b[MESSAGES].buf, bits, bits + blocks, messages}, bins, longest);
        Py_END_ALLOW_THREADS
    }
    PyMem_Free(bits);
    return released(b, BUFFERS, found < 0 ? NULL : PyLong_FromSsize_t(found), "the arrays do not fit each other");
}

static PyMethodDef functions[] = {{"odds", odds, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.matching", .m_methods = functions};

PyMODINIT_FUNC PyInit_matching(void) { return PyModuleDef_Init(&definition); }
