/* Integers in few bits, at a small cost for each array, since most arrays are short.
 *
 * A number is a symbol, which gives its length and its leading bits, and the rest of its bits. A stream of numbers has
 * a prefix code for its own symbols. Ascending numbers are told by their gaps. Where most numbers are 0, there is a stream
 * of the others, and one of the zeros between them. */
#include "buffer.h"

enum { LITERALS = 16, LITERAL_BITS = 4, SYMBOLS = LITERALS + 2 * (64 - LITERAL_BITS), LONGEST_CODE = 11, CODES_A_WORD = 5 };
enum { SHIFT = 63, ASCENDS = 64, IS_SIGNED = 128, MOST_HEAD = 2 + SYMBOLS / 2 + 4 + 16 };

static inline unsigned symbol_of(uint64_t number) {
    unsigned rest = 62 - __builtin_clzll(number | LITERALS), large = LITERALS + 2 * (rest - LITERAL_BITS) + (number >> rest);
    return large ^ ((large ^ number) & -(number < LITERALS));
}

static inline unsigned rest_bits(unsigned symbol) { return symbol < LITERALS ? 0 : (symbol - LITERALS) / 2 + LITERAL_BITS - 1; }

static inline uint64_t least_of(unsigned symbol) { return symbol < LITERALS ? symbol : (2ULL | (symbol & 1)) << rest_bits(symbol); }

/* Huffman's method, with the counts evened out until no code is too long. A lone symbol gets no bits. */
static void choose_lengths(const uint64_t *counts, uint8_t *lengths) {
    uint64_t weights[2 * SYMBOLS];
    unsigned order[SYMBOLS], parents[2 * SYMBOLS], depths[2 * SYMBOLS], leaves = 0, deepest = LONGEST_CODE + 1;
    for (unsigned symbol = 0; symbol < SYMBOLS; symbol++) {
        if (!counts[symbol]) continue;
        unsigned at = leaves++;
        for (; at && counts[order[at - 1]] > counts[symbol]; at--) order[at] = order[at - 1];
        order[at] = symbol;
    }
    for (uint64_t least = counts[order[leaves - 1]] >> (LONGEST_CODE - 2) | 1; deepest > LONGEST_CODE; least *= 2) {
        for (unsigned leaf = 0; leaf < leaves; leaf++) weights[leaf] = Py_MAX(counts[order[leaf]], least);
        for (unsigned leaf = 0, inner = leaves, node = leaves; node < 2 * leaves - 1; node++) {
            weights[node] = 0;
            for (int side = 0; side < 2; side++) {
                unsigned child = leaf < leaves && (inner == node || weights[leaf] <= weights[inner]) ? leaf++ : inner++;
                weights[node] += weights[child], parents[child] = node;
            }
        }
        depths[2 * leaves - 2] = deepest = 0;
        for (unsigned node = 2 * leaves - 2; node--;) depths[node] = depths[parents[node]] + 1, deepest = Py_MAX(deepest, depths[node]);
    }
    for (unsigned leaf = 0; leaf < leaves; leaf++) lengths[order[leaf]] = depths[leaf];
}

/* The canonical codes, with their first bit lowest. False unless they use up every string of bits. */
static bool assign_codes(const uint8_t *lengths, uint16_t *codes) {
    unsigned next[16 + 1] = {0};
    for (unsigned symbol = 0; symbol < SYMBOLS; symbol++) {
        if (lengths[symbol] > LONGEST_CODE) return false;
        if (lengths[symbol]) next[lengths[symbol] + 1] += 1 << (16 - lengths[symbol]);
    }
    for (unsigned length = 1; length <= LONGEST_CODE; length++) next[length + 1] += next[length];
    for (unsigned symbol = 0; symbol < SYMBOLS; symbol++) {
        unsigned code = lengths[symbol] ? next[lengths[symbol]] : 0;
        if (lengths[symbol]) next[lengths[symbol]] += 1 << (16 - lengths[symbol]);
        for (unsigned bits = 8, mask = 0xFF; code && bits; bits /= 2, mask ^= mask << bits) code = (code & mask) << bits | (code >> bits & mask);
        codes[symbol] = code;
    }
    return next[LONGEST_CODE + 1] == 1 << 16;
}

typedef struct {
    uint8_t *at;
    uint64_t pending;
    unsigned filled;
} Writer;

/* Writes up to 56 bits, and may overwrite the 8 bytes after them. */
static inline void write_bits(Writer *writer, uint64_t bits, unsigned count) {
    writer->pending |= bits << writer->filled, writer->filled += count;
    memcpy(writer->at, &writer->pending, sizeof writer->pending);
    writer->at += writer->filled >> 3, writer->pending >>= writer->filled & ~7U, writer->filled &= 7;
}

/* A stream is its first and last symbols, their codes' lengths, the size of the codes, the codes and the other bits. */
static uint8_t *write_stream(uint8_t *out, const uint64_t *numbers, size_t count, uint8_t *restrict symbols) {
    uint64_t counts[2][SYMBOLS] = {{0}}, least[SYMBOLS];
    uint8_t lengths[SYMBOLS + 1] = {0}, rest[SYMBOLS];
    uint16_t codes[SYMBOLS + 1] = {0};
    unsigned first = SYMBOLS, last = 0;
    if (!count) return out;
    for (size_t at = 0; at < count; at++) counts[at & 1][symbols[at] = symbol_of(numbers[at])]++;
    for (unsigned symbol = 0; symbol < SYMBOLS; symbol++)
        if (counts[0][symbol] += counts[1][symbol])
            first = Py_MIN(first, symbol), last = symbol, least[symbol] = least_of(symbol), rest[symbol] = rest_bits(symbol);
    *out++ = first, *out++ = last;
    if (first < last) {
        choose_lengths(counts[0], lengths), assign_codes(lengths, codes);
        for (unsigned symbol = first; symbol <= last; symbol += 2) *out++ = lengths[symbol] | lengths[symbol + 1] << 4;
        Writer writer = {out + sizeof(uint32_t)};
        memset(symbols + count, SYMBOLS, CODES_A_WORD);
        for (size_t at = 0; at < count; at += CODES_A_WORD) {
            uint64_t bits = 0, filled = 0;
            for (size_t one = 0; one < CODES_A_WORD; one++) bits |= (uint64_t)codes[symbols[at + one]] << filled, filled += lengths[symbols[at + one]];
            write_bits(&writer, bits, filled);
        }
        uint32_t size = writer.at + (writer.filled > 0) - out;
        memcpy(out, &size, sizeof size), out += size;
    }
    Writer writer = {out};
    for (size_t at = 0; last >= LITERALS && at < count; at++) {
        uint64_t bits = numbers[at] - least[symbols[at]], left = rest[symbols[at]];
        if (left > 56) write_bits(&writer, (uint8_t)bits, 8), bits >>= 8, left -= 8;
        write_bits(&writer, bits, left);
    }
    return writer.at + (writer.filled > 0);
}

/* At least 57 bits from this one on, with zeros past the end. */
static inline uint64_t bits_from(const uint8_t *bytes, size_t size, size_t bit) {
    uint64_t some = 0;
    if (__builtin_expect((bit >> 3) + 8 <= size, 1)) some = load64(bytes + (bit >> 3));
    else
        for (size_t at = size; at > bit >> 3;) some = some << 8 | bytes[--at];
    return some >> (bit & 7);
}

/* Returns where the codes end, or NULL. */
static const uint8_t *read_symbols(const uint8_t *in, const uint8_t *end, unsigned first, unsigned last, uint8_t *restrict symbols, size_t count) {
    uint8_t lengths[SYMBOLS] = {0};
    uint16_t codes[SYMBOLS], table[1 << LONGEST_CODE];
    size_t longest = 0, head = (last - first) / 2 + 1, bit = 8 * sizeof(uint32_t);
    if ((size_t)(end - in) < head) return NULL;
    for (unsigned at = 0; at <= last - first; at++) lengths[first + at] = in[at / 2] >> at % 2 * 4 & 15, longest = Py_MAX(longest, lengths[first + at]);
    in += head;
    size_t size = (uint32_t)bits_from(in, end - in, 0), mask = (1 << longest) - 1;
    if (size > (size_t)(end - in) || !assign_codes(lengths, codes)) return NULL;
    for (unsigned symbol = first; symbol <= last; symbol++)
        for (size_t at = codes[symbol]; lengths[symbol] && at <= mask; at += 1 << lengths[symbol]) table[at] = symbol << 8 | lengths[symbol];
    for (size_t at = 0; at < count; at += CODES_A_WORD) {
        uint64_t bits = bits_from(in, size, bit);
        for (size_t one = 0; one < CODES_A_WORD; one++) {
            unsigned entry = table[bits & mask];
            symbols[at + one] = entry >> 8, bits >>= entry & 63, bit += (uint8_t)entry;
        }
    }
    return in + size;
}

static const uint8_t *read_stream(const uint8_t *in, const uint8_t *end, uint64_t *restrict numbers, size_t count, uint8_t *restrict symbols) {
    if (!in || !count) return in;
    if (end - in < 2 || in[0] > in[1] || in[1] >= SYMBOLS) return NULL;
    unsigned first = *in++, last = *in++;
    if (first == last) memset(symbols, first, count);
    else if (!(in = read_symbols(in, end, first, last, symbols, count))) return NULL;
    if (last < LITERALS) {
        for (size_t at = 0; at < count; at++) numbers[at] = symbols[at];
        return in;
    }
    uint64_t least[SYMBOLS], size = end - in, bit = 0;
    uint8_t rest[SYMBOLS];
    for (unsigned symbol = first; symbol <= last; symbol++) least[symbol] = least_of(symbol), rest[symbol] = rest_bits(symbol);
    for (size_t at = 0; at < count; at++) {
        uint64_t left = rest[symbols[at]], bits = bits_from(in, size, bit);
        if (left > 56) bits = (uint8_t)bits | bits_from(in, size, bit + 8) << 8;
        numbers[at] = least[symbols[at]] + (bits & ((1ULL << left) - 1)), bit += left;
    }
    return (bit + 7) / 8 <= size ? in + (bit + 7) / 8 : NULL;
}

/* An array is told in parts of this many items, which keeps the work in the cache. */
enum { PART = 1 << 13 };

typedef struct {
    uint64_t items[PART], numbers[PART + 1];
    uint8_t symbols[PART + CODES_A_WORD];
} Scratch;

/* A part is its form, the base that it counts from, how many numbers it lists, and its streams. */
static uint8_t *write_part(uint8_t *out, Scratch *scratch, size_t count) {
    uint64_t *restrict items = scratch->items, *restrict numbers = scratch->numbers;
    uint64_t differ = 0, any = 0, falls = 0, zeros = 0;
    for (size_t at = 0; at < count; at++) differ |= items[at] ^ items[0], any |= items[at];
    for (size_t at = 1; at < count; at++) falls |= items[at] < items[at - 1];
    unsigned is_signed = falls && any >> 63, shift = __builtin_ctzll(differ | 1ULL << 63);
    uint64_t base = falls ? items[0] & ((1ULL << shift) - 1) : items[0];
    numbers[0] = 0;
    if (!falls) for (size_t at = 1; at < count; at++) numbers[at] = (items[at] - items[at - 1]) >> shift;
    else if (!is_signed) for (size_t at = 0; at < count; at++) numbers[at] = items[at] >> shift;
    else for (size_t at = 0; at < count; at++) numbers[at] = (items[at] ^ -(items[at] >> 63)) >> shift << 1 | items[at] >> 63;
    for (size_t at = 0; at < count; at++) zeros += !numbers[at];
    uint16_t listed = 4 * zeros > 3 * count ? count - zeros : count;
    *out++ = shift | !falls * ASCENDS | is_signed * IS_SIGNED;
    memcpy(out, &base, sizeof base), out += sizeof base;
    memcpy(out, &listed, sizeof listed), out += sizeof listed;
    if (listed < count) {
        for (size_t at = 0, found = 0; found < listed; at++) items[found] = at, found += numbers[at] != 0;
        for (size_t at = 0; at < listed; at++) numbers[at] = numbers[items[at]];
        for (size_t at = listed; at-- > 1;) items[at] -= items[at - 1] + 1;
        out = write_stream(out, items, listed, scratch->symbols);
    }
    return write_stream(out, numbers, listed, scratch->symbols);
}

static const uint8_t *read_part(const uint8_t *in, const uint8_t *end, Scratch *scratch, size_t count) {
    uint64_t *restrict items = scratch->items, *zeros = scratch->numbers, *others = zeros + PART / 2, base;
    uint16_t listed;
    if ((size_t)(end - in) < 1 + sizeof base + sizeof listed) return NULL;
    unsigned form = *in++, shift = form & SHIFT;
    memcpy(&base, in, sizeof base), in += sizeof base;
    memcpy(&listed, in, sizeof listed), in += sizeof listed;
    if (listed == count) in = read_stream(in, end, items, count, scratch->symbols);
    else if (listed > count / 4) return NULL;
    else {
        in = read_stream(read_stream(in, end, zeros, listed, scratch->symbols), end, others, listed, scratch->symbols);
        memset(items, 0, count * sizeof *items);
        for (size_t one = 0, at = 0; in && one < listed; one++) {
            if (zeros[one] >= count - at) return NULL;
            at += zeros[one], items[at++] = others[one];
        }
    }
    if (!in) return NULL;
    if (form & ASCENDS) for (size_t at = 0; at < count; at++) items[at] = base += items[at] << shift;
    else if (form & IS_SIGNED) for (size_t at = 0; at < count; at++) items[at] = (items[at] >> 1 ^ -(items[at] & 1)) << shift | base;
    else if (shift) for (size_t at = 0; at < count; at++) items[at] = items[at] << shift | base;
    return in;
}

/* Runs `statement` with `Item` as the type that has this many bytes, or minus as many if it is signed. */
#define CASE(size, type, statement) case size: { typedef type Item; statement; break; }
#define BY_TYPE(size, statement)                                                                                \
    switch (size) {                                                                                             \
        CASE(1, uint8_t, statement) CASE(2, uint16_t, statement) CASE(4, uint32_t, statement) CASE(8, uint64_t, statement) \
        CASE(-1, int8_t, statement) CASE(-2, int16_t, statement) CASE(-4, int32_t, statement) CASE(-8, int64_t, statement) \
    }

static inline bool is_size(int size) { return size >= -8 && size <= 8 && __builtin_popcount(abs(size)) == 1; }

HOT static PyObject *pack(PyObject *module, PyObject *args) {
    Py_buffer array;
    int size;
    if (!PyArg_ParseTuple(args, "y*i", &array, &size)) return NULL;
    if (!is_size(size)) return released(&array, 1, NULL, "numbers have 1, 2, 4 or 8 bytes");
    Scratch *scratch = PyMem_Malloc(sizeof *scratch);
    Buffer out = {0};
    bool has_room = scratch || PyErr_NoMemory();
    for (size_t first = 0, all = array.len / abs(size); has_room && first < all; first += PART) {
        size_t count = Py_MIN(PART, all - first);
        BY_TYPE(size, for (size_t at = 0; at < count; at++) scratch->items[at] = ((const Item *)array.buf)[first + at])
        if ((has_room = reserve(&out, 3 * MOST_HEAD + 10 * count))) out.size = write_part(out.at + out.size, scratch, count) - out.at;
    }
    PyObject *packed = has_room ? bytes_of(&out) : NULL;
    PyMem_Free(scratch), PyMem_RawFree(out.at);
    return released(&array, 1, packed, NULL);
}

HOT static PyObject *unpack(PyObject *module, PyObject *args) {
    Py_buffer b[2];
    int size;
    if (!PyArg_ParseTuple(args, "y*w*i", b, b + 1, &size)) return NULL;
    Scratch *scratch = PyMem_Malloc(sizeof *scratch);
    if (!scratch) return released(b, 2, PyErr_NoMemory(), NULL);
    const uint8_t *in = is_size(size) ? b[0].buf : NULL, *end = (const uint8_t *)b[0].buf + b[0].len;
    void *restrict array = b[1].buf;
    for (size_t first = 0, all = in ? b[1].len / abs(size) : 0; in && first < all; first += PART) {
        size_t count = Py_MIN(PART, all - first);
        if ((in = read_part(in, end, scratch, count)))
            BY_TYPE(abs(size), for (size_t at = 0; at < count; at++) ((Item *)array)[first + at] = scratch->items[at])
    }
    PyMem_Free(scratch);
    return released(b, 2, in == end ? Py_NewRef(Py_None) : NULL, "an array's body does not fit its shape");
}

MODULE(numbers, NULL, FUNCTION(pack), FUNCTION(unpack))
