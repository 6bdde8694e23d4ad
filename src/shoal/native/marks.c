/* The screen's judgement of each word, from its counts by room, bin and role. detector/screen/marks.py has the terms. */
#include <math.h>

#include "buffers.h"

enum { KEYS, COUNTS, SHARES, MARKS, BUFFERS };
enum { AGAIN, FIRST, HABIT, DEVOTED };
enum { SHARED_HABIT = 1, BURST = 2, CLEAR_BURST = 4, ANY_BURST = 8, TALK = 16, CLEAR_HABIT = 32, CLEAR_ANY_BURST = 64 };
enum { MESSAGE_BITS = 28, SIZE_SHIFT = 23, ROOM_SHIFT = 8, ROLE_BITS = 2, BINS = 64, SIZES = 32 };
#define RAISED 1.25      /* times its share of the traffic, for a bin to be looked at */
#define DENSE 3          /* times other rooms' rate, for a room to be looked at */
#define MOST_DEVOTED 0.4 /* of a room's users of a word, for it to be said among other things */

typedef struct {
    double fewest_users, habit_chance, subject_repeats, burst_sigmas, clear_sigmas, room_sigmas, second_use;
    const double *shares;
    size_t bins;
} Rules;

/* Running totals over a word's keys, up to the end of one room's. */
typedef struct {
    int64_t users, habits, devoted;
    uint8_t halvings, is_talk;
} Room;

static inline double xlogy(double x, double y) { return x ? x * log(y) : 0; }

/* As detector/chance.py has it. */
static double sigmas(double count, double total, double share) {
    share = fmin(fmax(share, 1e-12), 1 - 1e-9);
    total = fmax(total, fmax(count, 1e-9));
    if (!(count > total * share)) return 0;
    double rest = total - count;
    return sqrt(fmax(2 * (xlogy(count, count / (total * share)) + xlogy(rest, rest / (total * (1 - share)))), 0));
}

static inline size_t bin_of(uint64_t key) { return key >> ROLE_BITS & (BINS - 1); }

/* Fills rooms 1 and up, and returns the last one's number. */
static size_t add_up_rooms(const uint64_t *keys, const int64_t *counts, size_t size, Room *rooms) {
    Room sums = rooms[0] = (Room){0};
    size_t last = 0;
    for (size_t at = 0; at < size; at++) {
        unsigned role = keys[at] & DEVOTED;
        last += !at || (keys[at] ^ keys[at - 1]) >> ROOM_SHIFT;
        sums.users += counts[at] & -(int64_t)(role >= FIRST);
        sums.habits += counts[at] & -(int64_t)(role >= HABIT);
        sums.devoted += counts[at] & -(int64_t)(role == DEVOTED);
        sums.halvings = keys[at] >> SIZE_SHIFT & (SIZES - 1);
        rooms[last] = sums;
    }
    return last;
}

/* Finds the rooms that say the word far more than others do, and returns the totals of the rest. The second pass sets
 * aside the rooms that the first found, so that a large room's jargon hides no small one's. */
static Room find_talk(const Rules *rules, Room *rooms, size_t last) {
    Room strays = rooms[last];
    for (int pass = 0; pass < 2; pass++) {
        double total = strays.users;
        for (Room *room = rooms + 1; room <= rooms + last; room++) {
            int64_t users = room->users - room[-1].users, devoted = room->devoted - room[-1].devoted;
            double here = users - 1, share = 2.0 / (1ULL << room->halvings);
            if (!((users >= 2) & (here * (1 - share) > DENSE * share * (total - users)))) continue;
            if (room->is_talk || room->halvings <= 1 || !(devoted < MOST_DEVOTED * users)) continue;
            if (!(room->is_talk = sigmas(here, total - 1, share) > rules->room_sigmas)) continue;
            strays.users -= users;
            strays.habits -= room->habits - room[-1].habits;
        }
        if (strays.users == total) break;
    }
    return strays;
}

static inline float above(const Rules *rules, double count, double total, double share) {
    return (count >= rules->fewest_users - 1) & (count > RAISED * total * share) ? sigmas(count, total, share) : 0;
}

/* Marks the bins that are above the word's share of the traffic, alone or with a neighbour. */
static void mark_bursts(const Rules *rules, const int64_t *counts, double total, uint8_t burst, uint8_t clear, uint8_t *marks) {
    const double *shares = rules->shares;
    float before = 0;
    for (size_t bin = 0; bin < rules->bins; bin++) {
        float after = bin + 1 < rules->bins ? above(rules, counts[bin] + counts[bin + 1], total, shares[bin] + shares[bin + 1]) : 0;
        if (counts[bin] > RAISED * total * shares[bin]) {
            float most = fmaxf(above(rules, counts[bin], total, shares[bin]), fmaxf(before, after));
            marks[bin] |= (most > rules->burst_sigmas) * burst | (most > rules->clear_sigmas) * clear;
        }
        before = after;
    }
}

static void mark_word(const Rules *rules, const uint64_t *keys, const int64_t *counts, size_t size, Room *rooms, uint8_t *marks) {
    Room strays = find_talk(rules, rooms, add_up_rooms(keys, counts, size, rooms));
    int64_t by_bin[2][BINS] = {{0}}, *stray = by_bin[0], *everywhere = by_bin[1], total = 0, stray_total = 0;
    for (size_t at = 0, room = 0; at < size; at++) {
        room += !at || (keys[at] ^ keys[at - 1]) >> ROOM_SHIFT;
        by_bin[marks[at] = rooms[room].is_talk][bin_of(keys[at])] += counts[at];
    }
    for (size_t bin = 0; bin < BINS; bin++) total += everywhere[bin] += stray[bin], stray_total += stray[bin];
    double chance = fmin(rules->habit_chance, rules->second_use * total);
    bool shared = strays.habits >= rules->fewest_users && sigmas(strays.habits, strays.users, chance) > rules->burst_sigmas;
    bool clear = shared && sigmas(strays.habits, strays.users, rules->subject_repeats) > rules->burst_sigmas;
    uint8_t of_bin[2][BINS] = {{0}};
    mark_bursts(rules, stray, stray_total, BURST, CLEAR_BURST, of_bin[0]);
    mark_bursts(rules, everywhere, total, ANY_BURST, CLEAR_ANY_BURST, of_bin[1]);
    for (size_t bin = 0; bin < BINS; bin++) {
        of_bin[0][bin] |= of_bin[1][bin] | shared * SHARED_HABIT | clear * CLEAR_HABIT;
        of_bin[1][bin] |= TALK;
    }
    for (size_t at = 0; at < size; at++) marks[at] = of_bin[marks[at]][bin_of(keys[at])];
}

HOT static bool mark_words(const Rules *rules, const uint64_t *keys, const int64_t *counts, size_t size, uint8_t *marks) {
    Room *rooms = malloc((size + 1) * sizeof *rooms);
    if (!rooms) return false;
    for (size_t word = 0, end; word < size; word = end) {
        for (end = word + 1; end < size && !((keys[end] ^ keys[word]) >> MESSAGE_BITS);) end++;
        mark_word(rules, keys + word, counts + word, end - word, rooms, marks + word);
    }
    free(rooms);
    return true;
}

static PyObject *mark(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    Rules r;
    if (!PyArg_ParseTuple(args, "y*y*y*(ddddddd)w*", b + KEYS, b + COUNTS, b + SHARES, &r.fewest_users, &r.habit_chance,
                          &r.subject_repeats, &r.burst_sigmas, &r.clear_sigmas, &r.room_sigmas, &r.second_use, b + MARKS))
        return NULL;
    r.shares = b[SHARES].buf, r.bins = ITEMS(b[SHARES], double);
    size_t size = b[MARKS].len;
    bool done = ITEMS(b[KEYS], uint64_t) == size && ITEMS(b[COUNTS], int64_t) == size && r.bins <= BINS;
    if (done) {
        Py_BEGIN_ALLOW_THREADS
        done = mark_words(&r, b[KEYS].buf, b[COUNTS].buf, size, b[MARKS].buf);
        Py_END_ALLOW_THREADS
        if (!done) PyErr_NoMemory();
    }
    return released(b, BUFFERS, done ? Py_NewRef(Py_None) : NULL, "the arrays do not fit each other");
}

static PyMethodDef functions[] = {{"mark", mark, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.marks", .m_methods = functions};

PyMODINIT_FUNC PyInit_marks(void) { return PyModuleDef_Init(&definition); }
