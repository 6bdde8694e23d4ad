/* Reads the columns of a sealed object, and joins them into the records that they were split from. */
#include "layout.h"

/* Entry e is the letters from `starts[e]` to `starts[e + 1]`. PADDING readable bytes follow them. */
typedef struct {
    EntryReader entries;
    uint8_t *letters;
    size_t *starts;
} StringReader;

typedef struct {
    StringReader strings[STRING_COLUMNS];
    NumberReader numbers[NUMBER_COLUMNS];
    Span ids;
    uint64_t earliest[UNITS];
    int64_t *leads; /* one for each mark among the relay sets' letters */
    uint64_t *offsets;
    uint8_t *out, *end; /* SLACK writable bytes follow */
    bool lacks_memory;
} Joiner;

enum { SLACK = 4 * PADDING };

static void *allocate(Joiner *joiner, size_t count, size_t size) {
    void *memory = calloc(count + PADDING, size);
    joiner->lacks_memory |= !memory;
    return memory;
}

static inline NumberReader numbers_in(const Span *streams) { return (NumberReader){streams[0], streams[1]}; }

static bool open_strings(Joiner *joiner, StringReader *reader, const Span *streams, size_t letters) {
    NumberReader sizes = numbers_in(streams + 1);
    size_t count = sizes.symbols.size;
    reader->entries = (EntryReader){numbers_in(streams + 1 + NUMBER_STREAMS), count};
    if (!(reader->starts = allocate(joiner, count, sizeof(size_t))) || !(reader->letters = allocate(joiner, letters, 1))) return false;
    memcpy(reader->letters, streams->at, Py_MIN(streams->size, letters));
    for (size_t entry = 0; entry < count; entry++) {
        uint64_t size = read_number(&sizes);
        if (size > letters - reader->starts[entry]) return false;
        reader->starts[entry + 1] = reader->starts[entry] + size;
    }
    return !sizes.has_failed;
}

static bool open_relay_sets(Joiner *joiner) {
    StringReader *sets = joiner->strings + RELAY_SET;
    size_t relays = joiner->numbers[RELAY_MARK].symbols.size, members = joiner->numbers[RELAY_GAP].symbols.size;
    joiner->leads = allocate(joiner, members, sizeof(int64_t));
    uint64_t *listed = joiner->offsets = allocate(joiner, Py_MAX(members, 2 * relays), sizeof(uint64_t));
    if (joiner->lacks_memory) return false;
    for (size_t rank = 0; rank < relays; rank++) {
        uint64_t lead = read_number(joiner->numbers + RELAY_LEAD);
        listed[2 * rank] = read_number(joiner->numbers + RELAY_MARK), listed[2 * rank + 1] = lead >> 1 ^ -(lead & 1);
    }
    for (size_t set = 0, i = 0; set < sets->entries.count; set++)
        for (uint32_t rank = 0; i < sets->starts[set + 1] / sizeof rank; i++) {
            if ((rank += read_number(joiner->numbers + RELAY_GAP)) >= relays) return false;
            ((uint32_t *)sets->letters)[i] = listed[2 * (size_t)rank], joiner->leads[i] = listed[2 * (size_t)rank + 1];
        }
    return true;
}

static bool open_columns(Joiner *joiner, const Span *streams) {
    for (int column = 0; column < NUMBER_COLUMNS; column++)
        joiner->numbers[column] = numbers_in(streams + STRING_COLUMNS * STRING_STREAMS + column * NUMBER_STREAMS);
    for (int column = 0; column < STRING_COLUMNS; column++) {
        const Span *own = streams + column * STRING_STREAMS;
        size_t letters = column == RELAY_SET ? joiner->numbers[RELAY_GAP].symbols.size * sizeof(uint32_t) : own->size;
        if (!open_strings(joiner, joiner->strings + column, own, letters)) return false;
    }
    for (int unit = 0; unit < UNITS; unit++) joiner->earliest[unit] = read_number(joiner->numbers + TIME);
    joiner->ids = streams[STREAMS - 1];
    return open_relay_sets(joiner);
}

static inline Span next_string(StringReader *reader) {
    size_t *start = reader->starts + read_entry(&reader->entries);
    return (Span){reader->letters + start[0], start[1] - start[0]};
}

/* Like the readers of record.h, these return NULL if there is no room, or if they are given NULL. */
static inline bool fits(const uint8_t *out, const uint8_t *end, size_t size) { return out && end - out >= (ptrdiff_t)size; }

static inline uint8_t *put_string_size(uint8_t *out, size_t size) {
    return size < 32 ? put_size(out, FIXSTR | size, 0, 0) : put_size(out, STR8 + wider(size), size, 1 << wider(size));
}

/* Of a dictionary, whose padding lets a short one be copied in one move. */
static inline uint8_t *put_letters(uint8_t *out, Span string) {
    if (string.size > PADDING) return put_bytes(out, string.at, string.size);
    return (uint8_t *)memcpy(out, string.at, PADDING) + string.size;
}

static inline uint8_t *put_string(uint8_t *out, const uint8_t *end, Span string) {
    return fits(out, end, string.size) ? put_letters(put_string_size(out, string.size), string) : NULL;
}

/* The size is known only at the end, so the text is written after the shortest header, and then moved. */
static inline uint8_t *put_text(uint8_t *out, const uint8_t *end, StringReader *pieces, size_t count) {
    if (!out || !count || !has_numbers(&pieces->entries.codes, count)) return NULL;
    StringReader reader = *pieces; /* a copy that stays in registers, as no byte that is written can be part of it */
    uint8_t *at = out + 1;
    while (count--) {
        Span piece = next_string(&reader);
        if (!fits(at, end, piece.size)) return NULL;
        at = put_letters(at, piece), *at++ = ' ';
    }
    *pieces = reader;
    size_t size = at - out - 2, header = string_header_size(size);
    if (header > 1) memmove(out + header, out + 1, size);
    return put_string_size(out, size) + size;
}

static inline uint8_t *put_offsets(uint8_t *out, Joiner *joiner, uint64_t form, const int64_t *leads, size_t count) {
    NumberReader reader = joiner->numbers[OFFSET];
    uint64_t *offsets = joiner->offsets, scale = form & ALL_IN_SECONDS ? 1000 : 1;
    int64_t lowest = has_leads(form) ? INT64_MAX : 0;
    if (has_leads(form))
        for (size_t i = 0; i < count; i++) offsets[i] = read_number(&reader) + leads[i], lowest = Py_MIN(lowest, (int64_t)offsets[i]);
    else
        for (size_t i = 0; i < count; i++) offsets[i] = read_number(&reader) * scale;
    joiner->numbers[OFFSET] = reader;
    for (size_t i = 0; i < count; i++, out += form & WIDTH) put_bytes(out, &(uint64_t){offsets[i] - lowest}, sizeof lowest);
    return out;
}

static inline bool join_row(Joiner *joiner, bool is_wanted) {
    NumberReader *numbers = joiner->numbers;
    StringReader *strings = joiner->strings;
    Span user = next_string(strings + USER), nick = next_string(strings + NICK), room = next_string(strings + ROOM);
    Span marks = next_string(strings + RELAY_SET), id = {joiner->ids.at, read_number(numbers + ID_SIZE)};
    uint64_t pieces = read_number(numbers + PIECE_COUNT), form = read_number(numbers + FORM);
    uint64_t time = joiner->earliest[unit_of(form)] + read_number(numbers + TIME);
    size_t count = marks.size / sizeof(uint32_t), sightings = packed_size(count, form);
    if (id.size > joiner->ids.size || (form & WIDTH) > sizeof time) return false;
    joiner->ids.at += id.size, joiner->ids.size -= id.size;
    if (!is_wanted) {
        strings[PIECE].entries.next += skip_numbers(&strings[PIECE].entries.codes, pieces);
        if (form & WIDTH) skip_numbers(numbers + OFFSET, count);
        return true;
    }
    uint8_t *end = joiner->end, *out = put_string(put_size(joiner->out, FIXARRAY + SIGHTED_FIELDS, MESSAGE_TAG, 1), end, user);
    if (!fits(out, end, id.size)) return false;
    out = put_bytes(put_string_size(out, id.size), id.at, id.size);
    out = put_time(out, form & ALL_IN_SECONDS ? from_ms(time * 1000) : form & TIME_IN_MS ? from_ms(time) : time);
    out = put_string(put_text(put_string(out, end, room), end, strings + PIECE, pieces), end, nick);
    if (!fits(out, end, 2 + (1 << wider(sightings)) + sightings)) return false;
    *out++ = form & (WIDTH | IN_MS);
    out = put_bytes(put_bin_size(out, sightings), marks.at, count * sizeof(uint32_t));
    const int64_t *leads = joiner->leads + (marks.at - strings[RELAY_SET].letters) / sizeof(uint32_t);
    joiner->out = form & WIDTH ? put_offsets(out, joiner, form, leads, count) : out;
    return true;
}

static HOT bool join_rows(Joiner *joiner, const bool *wanted, size_t rows) {
    while (rows && !wanted[rows - 1]) rows--;
    bool is_whole = true;
    for (size_t row = 0; is_whole && row < rows; row++) is_whole = join_row(joiner, wanted[row]);
    for (int column = 0; column < NUMBER_COLUMNS; column++) is_whole &= !joiner->numbers[column].has_failed;
    for (int column = 0; column < STRING_COLUMNS; column++) is_whole &= !joiner->strings[column].entries.codes.has_failed;
    return is_whole;
}

static PyObject *records(PyObject *module, PyObject *args) {
    PyObject *given, *blob = NULL;
    Py_buffer wanted;
    const char *before;
    Py_ssize_t size, before_size;
    if (!PyArg_ParseTuple(args, "O!y*ny#", &PyTuple_Type, &given, &wanted, &size, &before, &before_size)) return NULL;
    Span streams[STREAMS];
    bool is_whole = PyTuple_GET_SIZE(given) == STREAMS && size >= 0 && size < PY_SSIZE_T_MAX / 2;
    for (int i = 0; is_whole && i < STREAMS; i++) is_whole = span_of(PyTuple_GET_ITEM(given, i), streams + i);
    if (!is_whole || !(blob = PyBytes_FromStringAndSize(NULL, before_size + size + SLACK))) return released(&wanted, 1, NULL, NOT_COLUMNS);

    uint8_t *start = (uint8_t *)PyBytes_AS_STRING(blob);
    Joiner joiner = {.out = put_bytes(start, before, before_size), .end = start + before_size + size};
    PyThreadState *state = release_gil(size);
    is_whole = open_columns(&joiner, streams) && join_rows(&joiner, wanted.buf, wanted.len);
    take_gil(state);
    for (StringReader *each = joiner.strings; each < joiner.strings + STRING_COLUMNS; each++) free(each->letters), free(each->starts);
    free(joiner.leads), free(joiner.offsets);
    if (is_whole) _PyBytes_Resize(&blob, joiner.out - start);
    else Py_CLEAR(blob);
    return released(&wanted, 1, joiner.lacks_memory ? PyErr_NoMemory() : blob, NOT_COLUMNS);
}

static HOT bool read_column(EntryReader reader, bool as_entries, int64_t *out) {
    for (size_t i = 0; i < reader.codes.symbols.size; i++) out[i] = as_entries ? read_entry(&reader) : read_number(&reader.codes);
    return !reader.codes.has_failed;
}

static PyObject *numbers(PyObject *module, PyObject *args) {
    enum { SYMBOLS, BITS, OUT, BUFFERS };
    Py_buffer given[BUFFERS];
    Py_ssize_t entries = -1;
    if (!PyArg_ParseTuple(args, "y*y*w*|n", given + SYMBOLS, given + BITS, given + OUT, &entries)) return NULL;
    EntryReader reader = {{{given[SYMBOLS].buf, given[SYMBOLS].len}, {given[BITS].buf, given[BITS].len}}, entries};
    PyThreadState *state = release_gil(given[SYMBOLS].len);
    bool is_whole = ITEMS(given[OUT], int64_t) == reader.codes.symbols.size && read_column(reader, entries >= 0, given[OUT].buf);
    take_gil(state);
    return released(given, BUFFERS, is_whole ? Py_NewRef(Py_None) : NULL, NOT_COLUMNS);
}

static PyObject *hashes(PyObject *module, PyObject *args) {
    enum { LETTERS, SIZES, OUT, BUFFERS };
    Py_buffer given[BUFFERS];
    if (!PyArg_ParseTuple(args, "y*y*w*", given + LETTERS, given + SIZES, given + OUT)) return NULL;
    Span rest = {given[LETTERS].buf, given[LETTERS].len};
    const uint64_t *sizes = given[SIZES].buf;
    bool is_whole = given[OUT].len == given[SIZES].len;
    for (size_t i = 0; is_whole && i < ITEMS(given[SIZES], uint64_t) && (is_whole = sizes[i] <= rest.size); i++)
        ((uint64_t *)given[OUT].buf)[i] = xxh3(rest.at, sizes[i]), rest.at += sizes[i], rest.size -= sizes[i];
    return released(given, BUFFERS, is_whole ? Py_NewRef(Py_None) : NULL, NOT_COLUMNS);
}

MODULE(joining, start_reading, FUNCTION(records), FUNCTION(numbers), FUNCTION(hashes))
