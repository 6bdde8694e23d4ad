/* The screen's hottest loop: from a seat's tokens to the cells that it counts. detector/screen/cells.py has the rules. */
#include <string.h>

#include "buffers.h"

enum { TOKENS, USES, LEAST_ROOMS, MESSAGES, USERS, MEANS, KEYS, COUNTS, PLACES, FLAGS, BUFFERS };
enum { AGAIN, FIRST, HABIT, DEVOTED };
enum { IN_HABIT = 1, IN_REPEAT = 2, IN_COPY = 4 };
enum { MESSAGE_BITS = 28, ROOM_SHIFT = 8, DIGIT_BITS = 7, DIGITS = MESSAGE_BITS / DIGIT_BITS };
enum { FEW = 20, AHEAD = 24 }; /* cells that are sorted by insertion, and tokens whose facts are fetched early */
#define MESSAGE_MASK ((1U << MESSAGE_BITS) - 1)
#define NO_ROOM ((1U << ROOM_SHIFT) - 1)

typedef struct {
    uint32_t user, place_and_copied, room_size, in_room;
} Message;

typedef struct {
    double volume, always_from;
} User;

typedef struct {
    double habit, repeat;
} Means;

typedef struct {
    const uint64_t *tokens;
    const Message *messages;
    const User *users;
    const Means *means;
    size_t token_count, message_count, user_count, longest;
    double all_messages, repeat_ratio, devoted_share;
    uint8_t *flags;
} Seat;

/* An item is a cell, above its token's number in the word, above whether it counts. */
static inline uint64_t item_of(uint32_t cell, size_t number, bool counts) { return (uint64_t)cell << 32 | number << 1 | counts; }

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

static inline const Message *message_at(const Seat *seat, size_t at) { return seat->messages + (seat->tokens[at] & MESSAGE_MASK); }

/* Whether the user of tokens `first` to `end` repeats their word beyond chance. If so they are flagged, and a habit's
 * items are made anew. */
static void judge_repeats(const Seat *seat, size_t word, size_t first, size_t end, double share, uint64_t *items) {
    User user = seat->users[message_at(seat, first)->user];
    size_t times = end - first, longest = times < seat->longest ? times : seat->longest;
    double expected = user.volume * share;
    bool habit = (times >= user.always_from) | (expected * longest < seat->means[longest].habit * times);
    bool repeat = (expected * longest < seat->means[longest].repeat * times) & (times >= seat->repeat_ratio * expected);
    if (!(habit | repeat)) return;
    for (size_t at = first; at < end; at++) {
        seat->flags[at] |= IN_REPEAT | habit * IN_HABIT;
        if (!habit) continue;
        const Message *message = message_at(seat, at);
        uint32_t role = items[at - word] >> 32 & DEVOTED;
        if (role && times >= seat->devoted_share * message->in_room) role = DEVOTED;
        else if (at == first) role = HABIT;
        uint32_t cell = (message->place_and_copied & MESSAGE_MASK & ~DEVOTED) | role;
        items[at - word] = item_of(cell, at - word, items[at - word] & 1);
    }
}

/* The items of one word, whose tokens are `word` to `end`. `repeats` has room for as many numbers. */
static void make_items(const Seat *seat, size_t word, size_t end, uint32_t uses, uint32_t least_room, uint64_t *items,
                       uint64_t *repeats) {
    uint32_t last_user = ~message_at(seat, word)->user, last_place = 0;
    size_t repeat_count = 0;
    for (size_t at = word; at < end; at++) {
        if (at + AHEAD < seat->token_count) __builtin_prefetch(message_at(seat, at + AHEAD));
        Message message = *message_at(seat, at);
        uint32_t place = message.place_and_copied & MESSAGE_MASK & ~DEVOTED, changed = place ^ last_place;
        bool new_user = message.user != last_user;
        uint32_t shown = place & (-(uint32_t)(message.room_size >= least_room) | NO_ROOM);
        items[at - word] = item_of(shown | (new_user | (changed > NO_ROOM)), at - word, new_user | (changed > 0));
        seat->flags[at] = (message.place_and_copied & 1) * IN_COPY;
        repeats[repeat_count] = at;
        repeat_count += !new_user;
        last_user = message.user;
        last_place = place;
    }
    for (size_t next = 0; next < repeat_count;) {
        size_t first = repeats[next] - 1, last = repeats[next++];
        while (next < repeat_count && repeats[next] == last + 1) last = repeats[next++];
        judge_repeats(seat, word, first, last + 1, uses / seat->all_messages, items);
    }
}

HOT static bool is_sound(const Seat *seat) {
    uint32_t last_message = 0, last_user = 0;
    for (size_t at = 0; at < seat->token_count; at++) {
        uint32_t message = seat->tokens[at] & MESSAGE_MASK;
        last_message = message > last_message ? message : last_message;
    }
    for (size_t at = 0; at < seat->message_count; at++)
        last_user = seat->messages[at].user > last_user ? seat->messages[at].user : last_user;
    return !seat->token_count || (last_message < seat->message_count && last_user < seat->user_count);
}

enum { UNSOUND = -1, NO_MEMORY = -2 };

HOT static Py_ssize_t count_cells(const Seat *seat, const Py_buffer *b, uint32_t fewest_uses) {
    const uint32_t *uses = b[USES].buf, *least_rooms = b[LEAST_ROOMS].buf;
    uint64_t *keys = b[KEYS].buf, *items = NULL;
    int32_t *counts = b[COUNTS].buf, *places = b[PLACES].buf;
    size_t room = 0, words = 0, word_count = ITEMS(b[USES], uint32_t), word = 0, end;
    Py_ssize_t found = 0;
    for (; word < seat->token_count && words < word_count; word = end, words++) {
        uint64_t key = seat->tokens[word] & ~(uint64_t)MESSAGE_MASK;
        for (end = word + 1; end < seat->token_count && (seat->tokens[end] ^ key) <= MESSAGE_MASK;) end++;
        size_t length = end - word;
        if (uses[words] < fewest_uses) {
            for (size_t at = word; at < end; at++) places[at] = -1, seat->flags[at] = 0;
            continue;
        }
        if (length > room) {
            free(items);
            room = length + length / 2;
            if (!(items = malloc(2 * room * sizeof *items))) return NO_MEMORY;
        }
        make_items(seat, word, end, uses[words], least_rooms[words], items, items + room);
        sort_items(items, items + room, length);
        uint32_t last = UINT32_MAX, total = 0;
        for (size_t at = 0; at < length; at++) {
            uint32_t cell = items[at] >> 32;
            bool is_new = cell != last;
            found += is_new;
            total = (total & (is_new - 1U)) + (items[at] & 1);
            keys[found - 1] = key | (last = cell);
            counts[found - 1] = total;
            places[word + ((uint32_t)items[at] >> 1)] = found - 1;
        }
    }
    free(items);
    return word == seat->token_count ? found : UNSOUND;
}

static PyObject *count(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    Seat seat;
    unsigned fewest_uses;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*y*(Iddd)w*w*w*w*", b + TOKENS, b + USES, b + LEAST_ROOMS, b + MESSAGES,
                          b + USERS, b + MEANS, &fewest_uses, &seat.all_messages, &seat.repeat_ratio,
                          &seat.devoted_share, b + KEYS, b + COUNTS, b + PLACES, b + FLAGS))
        return NULL;
    size_t size = seat.token_count = ITEMS(b[TOKENS], uint64_t);
    seat.tokens = b[TOKENS].buf;
    seat.messages = b[MESSAGES].buf, seat.message_count = ITEMS(b[MESSAGES], Message);
    seat.users = b[USERS].buf, seat.user_count = ITEMS(b[USERS], User);
    seat.means = b[MEANS].buf, seat.longest = ITEMS(b[MEANS], Means) - 1;
    seat.flags = b[FLAGS].buf;
    Py_ssize_t found = UNSOUND;
    if (size <= INT32_MAX && ITEMS(b[MEANS], Means) && b[LEAST_ROOMS].len == b[USES].len &&
        ITEMS(b[KEYS], uint64_t) == size && ITEMS(b[COUNTS], int32_t) == size && ITEMS(b[PLACES], int32_t) == size &&
        ITEMS(b[FLAGS], uint8_t) == size) {
        Py_BEGIN_ALLOW_THREADS
        if (is_sound(&seat)) found = count_cells(&seat, b, fewest_uses);
        Py_END_ALLOW_THREADS
    }
    if (found == NO_MEMORY) PyErr_NoMemory();
    return released(b, BUFFERS, found < 0 ? NULL : PyLong_FromSsize_t(found), "the arrays do not fit each other");
}

static PyMethodDef functions[] = {{"count", count, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.cells", .m_methods = functions};

PyMODINIT_FUNC PyInit_cells(void) { return PyModuleDef_Init(&definition); }
