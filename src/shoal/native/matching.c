/* Adds up signatures' weights by message, and drops the users who cannot have acted. detector/confirm/match.py goes on. */
#include "buffers.h"

enum { TOKENS, TALK, USER, BIN, LENGTH, DILUTION, LOG_ACTIVITY, SUMS, WORDS, CANDIDATES, LIFTS, COPIES, KEYS, ODDS, BUFFERS };
enum { MESSAGE_BITS = 28, HIT_BITS = 16, IS_COPY = 1 << (HIT_BITS - 1) };
#define MESSAGE_MASK ((1U << MESSAGE_BITS) - 1)
#define WEIGHT_UNIT 0x1p-24 /* any number of half precision is a whole number of these */

typedef struct {
    uint64_t first, count, weights[2];
} Word;

typedef struct {
    uint64_t words, fewest_words, first_copy, copies;
    double base;
} Candidate;

/* A sum holds a message's weights above its hits. `seen` has a bit for each message, and `blocks` for each 64. */
typedef struct {
    uint64_t *sums, *seen, *blocks;
    size_t messages;
} Sums;

static inline bool add(Sums sums, uint64_t message, uint64_t amount) {
    if (message >= sums.messages) return false;
    sums.sums[message] += amount;
    sums.seen[message >> 6] |= 1ULL << (message & 63);
    return true;
}

static inline bool is_within(uint64_t first, uint64_t count, size_t size) { return first <= size && count <= size - first; }

static bool add_all(const Py_buffer *b, Sums sums, const Candidate *candidate, const Word *words) {
    const uint64_t *tokens = b[TOKENS].buf, *copies = b[COPIES].buf;
    const uint8_t *talk = b[TALK].buf;
    for (const Word *word = words; word < words + candidate->words; word++) {
        if (!is_within(word->first, word->count, b[TALK].len)) return false;
        uint64_t amounts[2] = {word->weights[0] << HIT_BITS | 1, word->weights[1] << HIT_BITS | 1};
        for (size_t at = word->first, end = at + word->count; at < end; at++) {
            if (!add(sums, tokens[at] & MESSAGE_MASK, amounts[talk[at] & 1])) return false;
            sums.blocks[(tokens[at] & MESSAGE_MASK) >> 12] |= 1ULL << (tokens[at] >> 6 & 63);
        }
    }
    if (!is_within(candidate->first_copy, candidate->copies, ITEMS(b[COPIES], uint64_t))) return false;
    for (size_t at = candidate->first_copy, end = at + candidate->copies; at < end; at++) {
        if (!add(sums, copies[at], IS_COPY)) return false;
        sums.blocks[copies[at] >> 12] |= 1ULL << (copies[at] >> 6 & 63);
    }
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

HOT static Py_ssize_t match_all(const Py_buffer *b, Sums sums, size_t bins, double longest) {
    const Candidate *candidates = b[CANDIDATES].buf;
    const uint32_t *users = b[USER].buf, *lengths = b[LENGTH].buf;
    const uint8_t *bin = b[BIN].buf;
    const double *dilution = b[DILUTION].buf, *log_activity = b[LOG_ACTIVITY].buf, *lifts = b[LIFTS].buf;
    uint64_t *keys = b[KEYS].buf;
    double *all_odds = b[ODDS].buf;
    size_t found = 0, first_word = 0;
    for (size_t number = 0; number < ITEMS(b[CANDIDATES], Candidate); number++, lifts += bins) {
        Candidate candidate = candidates[number];
        if (!is_within(first_word, candidate.words, ITEMS(b[WORDS], Word)) || candidate.words >= IS_COPY) return -1;
        if (!add_all(b, sums, &candidate, (const Word *)b[WORDS].buf + first_word)) return -1;
        first_word += candidate.words;
        Py_ssize_t seen = list_seen(sums, keys + found, ITEMS(b[KEYS], uint64_t) - found);
        if (seen < 0) return -1;
        size_t favoured = found, user_start = found;
        for (size_t at = found; at < found + seen; at++) {
            uint64_t message = keys[at], sum = sums.sums[message], hits = sum & (IS_COPY - 1), is_copy = sum & IS_COPY;
            double odds = ((int64_t)sum >> HIT_BITS) * WEIGHT_UNIT + candidate.base;
            sums.sums[message] = 0;
            keys[favoured] = (sum & (2 * IS_COPY - 1)) << 32 | message;
            all_odds[favoured] = odds;
            favoured += (is_copy > 0) | ((odds > 0) & (hits >= candidate.fewest_words));
        }
        uint32_t last_user = UINT32_MAX;
        bool acted = false;
        for (size_t at = found; at < favoured; at++) {
            uint32_t message = keys[at], hits = keys[at] >> 32, user = users[message];
            if (user >= ITEMS(b[LOG_ACTIVITY], double) || lengths[message] >= ITEMS(b[DILUTION], double) || bin[message] >= bins)
                return -1;
            size_t same_user = -(size_t)(user == last_user), stays = same_user | -(size_t)acted;
            found = (found & stays) | (user_start & ~stays);
            user_start = (user_start & same_user) | (found & ~same_user);
            double odds = hits & IS_COPY ? longest : all_odds[at] - (int32_t)hits * dilution[lengths[message]];
            odds = odds < longest ? odds : longest;
            acted = (acted & same_user) | (odds + lifts[bin[message]] > log_activity[user]);
            keys[found] = (uint64_t)number << 32 | message;
            all_odds[found++] = odds;
            last_user = user;
        }
        if (!acted) found = user_start;
    }
    return found;
}

static PyObject *odds(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned char bins;
    double longest;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*y*y*w*y*y*y*y*bdw*w*", b + TOKENS, b + TALK, b + USER, b + BIN, b + LENGTH,
                          b + DILUTION, b + LOG_ACTIVITY, b + SUMS, b + WORDS, b + CANDIDATES, b + LIFTS, b + COPIES,
                          &bins, &longest, b + KEYS, b + ODDS))
        return NULL;
    size_t messages = b[BIN].len, blocks = (messages >> 6) + 1;
    uint64_t *bits = PyMem_Calloc(blocks + (messages >> 12) + 1, sizeof *bits);
    if (!bits) return released(b, BUFFERS, PyErr_NoMemory(), NULL);
    Py_ssize_t found = -1;
    if (ITEMS(b[TOKENS], uint64_t) == (size_t)b[TALK].len && ITEMS(b[USER], uint32_t) == messages &&
        ITEMS(b[LENGTH], uint32_t) == messages && ITEMS(b[SUMS], uint64_t) == messages && b[KEYS].len == b[ODDS].len &&
        ITEMS(b[LIFTS], double) == bins * ITEMS(b[CANDIDATES], Candidate)) {
        Py_BEGIN_ALLOW_THREADS
        found = match_all(b, (Sums){b[SUMS].buf, bits, bits + blocks, messages}, bins, longest);
        Py_END_ALLOW_THREADS
    }
    PyMem_Free(bits);
    return released(b, BUFFERS, found < 0 ? NULL : PyLong_FromSsize_t(found), "the arrays do not fit each other");
}

static PyMethodDef functions[] = {{"odds", odds, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.matching", .m_methods = functions};

PyMODINIT_FUNC PyInit_matching(void) { return PyModuleDef_Init(&definition); }
