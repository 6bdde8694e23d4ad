/* The two kinds of column in a sealed object: numbers, and strings from a dictionary. Nothing here needs the GIL.
 * A writer that runs out of memory, or a reader that runs out of bytes, sets its `has_failed` and goes on harmlessly. */
#pragma once

#include "bytes.h"
#include "record.h"

/* A number is a one-byte symbol, which zstd then codes by its frequency, and low bits that would not compress.
 * Small numbers are their own symbols. Each doubling after that has four, and the last symbol has all 64 bits. */
enum { SMALL_BITS = 7, SMALL = 1 << SMALL_BITS, WIDEST = 255 };

static inline int low_bits_of(int symbol) { return symbol < SMALL ? 0 : (symbol - SMALL) / 4 + SMALL_BITS - 2; }
static inline uint64_t least_of(int symbol) { return symbol < SMALL ? (uint64_t)symbol : (4ULL + symbol % 4) << low_bits_of(symbol); }

/* A string's code says that it is the same as the one before, or the dictionary's next, or else which it is. */
enum { SAME, NEXT, FIRST_ENTRY };

/* ---- Writing ---- */

typedef struct {
    Bytes symbols, bits;
    uint64_t waiting; /* fewer than 8 bits */
    int waiting_bits;
} NumberWriter;

static inline void write_bits(NumberWriter *writer, uint64_t bits, int count) {
    if (!has_room(&writer->bits, sizeof bits)) return;
    uint64_t all = writer->waiting | bits << writer->waiting_bits;
    count += writer->waiting_bits;
    uint8_t *out = writer->bits.at + writer->bits.size;
    writer->bits.size += count >> 3, writer->waiting = all >> (count & ~7), writer->waiting_bits = count & 7;
    memcpy(out, &all, sizeof all);
}

static inline void write_number(NumberWriter *writer, uint64_t number) {
    int is_large = -(number >= SMALL), low = (61 - __builtin_clzll(number | SMALL)) & is_large;
    int symbol = (number >> low) + ((SMALL + 4 * (low - SMALL_BITS + 1)) & is_large);
    if (symbol >= WIDEST) symbol = WIDEST, write_bits(writer, (uint32_t)number, 32), write_bits(writer, number >> 32, 32);
    else write_bits(writer, number & ((1ULL << low) - 1), low);
    write_bytes(&writer->symbols, &(uint8_t){symbol}, 1);
}

/* No two strings of one size have the same `key` unless they have over 8 bytes. `entry` counts from 1. */
typedef struct {
    uint64_t key;
    uint32_t size, entry;
} Slot;

/* Past so many, a dictionary takes a string again each time that it comes, so that its table stays within 16 MiB. */
enum { MOST_REMEMBERED = 1 << 19, FIRST_SLOTS = 1 << 10 };

/* Strings in the order that they first came. `starts` has a size_t for each. */
typedef struct {
    Bytes letters, starts;
    Slot *slots;
    size_t count, slot_count;
} Dictionary;

static inline size_t place_of(const Dictionary *dictionary, uint64_t key) { return key & (dictionary->slot_count - 1); }

static __attribute__((noinline)) bool add_slots(Dictionary *dictionary) {
    size_t before = dictionary->slot_count, count = before ? 4 * before : FIRST_SLOTS;
    Slot *old = dictionary->slots, *slots = calloc(count, sizeof *slots);
    if (!slots) return !(dictionary->letters.has_failed = true);
    dictionary->slots = slots, dictionary->slot_count = count;
    for (Slot *slot = old; slot < old + before; slot++) {
        if (!slot->entry) continue;
        size_t place = place_of(dictionary, slot->key);
        while (slots[place].entry) place = (place + 1) & (count - 1);
        slots[place] = *slot;
    }
    free(old);
    return true;
}

static inline size_t start_of(const Dictionary *dictionary, size_t entry) {
    return entry < dictionary->count ? ((size_t *)dictionary->starts.at)[entry] : dictionary->letters.size;
}

typedef struct {
    Span string;
    uint64_t key;
} Keyed;

/* The 8 bytes from the string's start must be readable. */
static inline Keyed keyed(Span string) {
    if (string.size > sizeof(uint64_t)) return (Keyed){string, secret_hash(string.at, string.size).low};
    return (Keyed){string, mixed((load64(string.at) & ((1ULL << 4 * string.size << 4 * string.size) - 1)) ^ secret[0])};
}

/* The string's number, once it has been added if need be. */
static inline size_t entry_of(Dictionary *dictionary, Keyed sought) {
    Span string = sought.string;
    uint64_t key = sought.key;
    bool is_short = string.size <= sizeof(uint64_t), remembers = dictionary->count < MOST_REMEMBERED;
    if (remembers && 2 * dictionary->count >= dictionary->slot_count && !add_slots(dictionary)) return 0;
    Slot *slot;
    for (size_t place = place_of(dictionary, key); (slot = dictionary->slots + place)->entry;
         place = (place + 1) & (dictionary->slot_count - 1))
        if (slot->key == key && slot->size == string.size &&
            (is_short || !memcmp(dictionary->letters.at + start_of(dictionary, slot->entry - 1), string.at, string.size)))
            return slot->entry - 1;
    if (!has_room(&dictionary->starts, sizeof(size_t)) || !has_room(&dictionary->letters, string.size)) return 0;
    write_bytes(&dictionary->starts, &dictionary->letters.size, sizeof(size_t));
    write_bytes(&dictionary->letters, string.at, string.size);
    if (remembers) *slot = (Slot){key, string.size, dictionary->count + 1};
    return dictionary->count++;
}

typedef struct {
    Dictionary dictionary;
    NumberWriter sizes, codes;
    size_t last;
} StringWriter;

static inline size_t write_string(StringWriter *writer, Keyed given) {
    size_t next = writer->dictionary.count, entry = entry_of(&writer->dictionary, given);
    if (entry == next) write_number(&writer->sizes, given.string.size);
    write_number(&writer->codes, entry == next ? NEXT : entry == writer->last ? SAME : FIRST_ENTRY + entry);
    return writer->last = entry;
}

/* The same, but quicker for a string that is most often the one before. */
static inline size_t write_lasting_string(StringWriter *writer, Span string) {
    const Dictionary *known = &writer->dictionary;
    size_t start = start_of(known, writer->last), size = start_of(known, writer->last + 1) - start;
    if (!known->count || !are_equal(string, (Span){known->letters.at + start, size})) return write_string(writer, keyed(string));
    write_bytes(&writer->codes.symbols, &(uint8_t){SAME}, 1);
    return writer->last;
}

/* ---- Reading ---- */

#define NOT_COLUMNS "the bytes are not whole columns"

typedef struct {
    Span symbols, bits;
    size_t count, bit; /* that have been read */
    bool has_failed;
} NumberReader;

static inline uint64_t read_bits(NumberReader *reader, int count) {
    size_t byte = reader->bit >> 3, size = reader->bits.size;
    uint64_t all = 0;
    if (byte + sizeof all <= size) all = load64(reader->bits.at + byte);
    else if (reader->bit + count > 8 * size) reader->has_failed = true;
    else if (count) memcpy(&all, reader->bits.at + byte, size - byte);
    all >>= reader->bit & 7;
    reader->bit += count;
    return all & ((1ULL << count) - 1);
}

/* What each symbol stands for. A module that reads must run `start_reading` as it starts. */
static uint64_t least[256];
static uint8_t low_bits[256];

static inline int start_reading(PyObject *module) {
    for (int symbol = 0; symbol < WIDEST; symbol++) least[symbol] = least_of(symbol), low_bits[symbol] = low_bits_of(symbol);
    low_bits[WIDEST] = 64;
    return find_hashes(module);
}

static inline bool has_numbers(NumberReader *reader, size_t count) {
    return reader->symbols.size - reader->count >= count || !(reader->has_failed = true);
}

static inline uint64_t read_number(NumberReader *reader) {
    if (!has_numbers(reader, 1)) return 0;
    uint8_t symbol = reader->symbols.at[reader->count++];
    if (symbol != WIDEST) return least[symbol] + read_bits(reader, low_bits[symbol]);
    uint64_t low = read_bits(reader, 32);
    return low | read_bits(reader, 32) << 32;
}

/* Returns how many of them were NEXT. */
static inline size_t skip_numbers(NumberReader *reader, size_t count) {
    if (!has_numbers(reader, count)) return 0;
    size_t bits = 0, nexts = 0;
    for (const uint8_t *at = reader->symbols.at + reader->count, *end = at + count; at < end; at++)
        bits += low_bits[*at], nexts += *at == NEXT;
    reader->count += count, reader->bit += bits;
    return nexts;
}

/* Codes, read as the numbers of their entries. Those are always below `count`, or else 0. */
typedef struct {
    NumberReader codes;
    size_t count, next, last;
} EntryReader;

static inline size_t read_entry(EntryReader *reader) {
    uint64_t code = read_number(&reader->codes), choices[] = {reader->last, reader->next, code - FIRST_ENTRY};
    size_t entry = choices[Py_MIN(code, FIRST_ENTRY)];
    reader->next += code == NEXT;
    if (entry >= reader->count) reader->codes.has_failed = true, entry = 0;
    return reader->last = entry;
}
