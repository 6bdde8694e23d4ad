/* Splits messages into the columns of a sealed object. */
#include "layout.h"

/* What is left to write of a message once all the relays are known. `time` is in the unit of its `form`. */
typedef struct {
    const uint8_t *marks;
    uint64_t time;
    uint32_t count, relay_set;
    uint8_t form;
} Row;

typedef struct {
    int64_t lead, samples;
    uint32_t rank;
} Relay;

typedef struct {
    StringWriter strings[STRING_COLUMNS];
    NumberWriter numbers[NUMBER_COLUMNS];
    Dictionary marks;
    Bytes ids, rows, relays, scratch;
} Splitter;

static inline Packed packed_of(const Row *row) { return (Packed){.marks = row->marks, .count = row->count, .form = row->form}; }

/* Eight bytes at a time. That many always follow a text in its record. */
static inline const uint8_t *after_piece(const uint8_t *at, const uint8_t *end) {
    const uint64_t ones = 0x0101010101010101ULL;
    for (; at < end; at += sizeof ones) {
        uint64_t bytes = load64(at) ^ ' ' * ones, spaces = (bytes - ones) & ~bytes & 0x80 * ones;
        if (spaces) return Py_MIN(at + __builtin_ctzll(spaces) / 8, end);
    }
    return end;
}

/* A text's first piece is never SAME, so a reader can skip texts by their symbols alone. */
static inline void write_text(Splitter *splitter, Span text) {
    const Dictionary *known = &splitter->strings[PIECE].dictionary;
    size_t count = 0;
    splitter->strings[PIECE].last = SIZE_MAX;
    for (const uint8_t *at = text.at, *end = at + text.size; at <= end;) {
        Keyed pieces[32]; /* all cut before any is looked up, so that their slots are on their way from memory together */
        size_t cut = 0;
        for (; at <= end && cut < Py_ARRAY_LENGTH(pieces); at += pieces[cut++].string.size + 1) {
            pieces[cut] = keyed((Span){at, after_piece(at, end) - at});
            if (known->slots) __builtin_prefetch(known->slots + place_of(known, pieces[cut].key));
        }
        for (size_t i = 0; i < cut; i++, count++) write_string(splitter->strings + PIECE, pieces[i]);
    }
    write_number(splitter->numbers + PIECE_COUNT, count);
}

/* Whether joining would give these very bytes back. */
static inline bool is_canonical(const Message *message, const Packed *packed, size_t size) {
    size_t sightings = packed_size(packed->count, packed->form), least = 4 + FLOAT_BYTES + (1 << wider(sightings)) + sightings;
    Span strings[] = {message->user, message->id, message->room, message->text, message->nick};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(strings); i++) least += string_header_size(strings[i].size) + strings[i].size;
    bool has_first = !(packed->form & WIDTH);
    for (size_t i = 0; !has_first && i < packed->count; i++) has_first = !offset_at(packed, i);
    return has_first && size == least;
}

static inline Row row_of(const Packed *packed) {
    Row row = {packed->marks, .count = packed->count, .form = packed->form};
    if (!to_ms(packed->first, &row.time)) return row.time = packed->first, row;
    bool in_seconds = row.time % 1000 == 0 && (row.form & IN_MS || !(row.form & WIDTH));
    for (size_t i = 0; in_seconds && row.form & WIDTH && i < row.count; i++) in_seconds = offset_at(packed, i) % 1000 == 0;
    row.form |= in_seconds ? ALL_IN_SECONDS : TIME_IN_MS;
    if (in_seconds) row.time /= 1000;
    return row;
}

/* Each column is in one of these groups, which can be written apart. */
enum { TEXTS = 1, SIGHTINGS = 2, LABELS = 4 };

static HOT bool write_strings(Splitter *splitter, int groups, const uint8_t *at, const uint8_t *end) {
    for (const uint8_t *next; at < end; at = next) {
        Message message;
        Packed packed;
        if (!is_sighted(at, end) || !(next = read_sightings(at, end, &message, &packed))) return false;
        if (!is_canonical(&message, &packed, next - at)) return false;
        if (groups & TEXTS) write_text(splitter, message.text);
        if (groups & LABELS) {
            write_lasting_string(splitter->strings + USER, message.user);
            write_lasting_string(splitter->strings + ROOM, message.room);
            write_number(splitter->numbers + ID_SIZE, message.id.size);
            write_bytes(&splitter->ids, message.id.at, message.id.size);
            /* An empty nick, like a lone mark, may start within 8 bytes of the blob's end. */
            write_lasting_string(splitter->strings + NICK, message.nick.size ? message.nick : (Span){at, 0});
        }
        if (!(groups & SIGHTINGS)) continue;
        uint64_t lone = mark_at(&packed, 0);
        Span marks = {packed.count > 1 ? packed.marks : (uint8_t *)&lone, packed.count * sizeof(uint32_t)};
        Row row = row_of(&packed);
        row.relay_set = write_lasting_string(splitter->strings + RELAY_SET, marks);
        write_bytes(&splitter->rows, &row, sizeof row);
    }
    return true;
}

static int compare_numbers(const void *a, const void *b) { return (load64(a) > load64(b)) - (load64(a) < load64(b)); }

/* A set's marks ascend, so each is written as a small step in the list of all marks. It is left as its relay's number. */
static bool write_relay_sets(Splitter *splitter) {
    Dictionary *sets = &splitter->strings[RELAY_SET].dictionary;
    uint32_t *members = (uint32_t *)sets->letters.at;
    for (size_t i = 0; i < sets->letters.size / sizeof *members; i++)
        members[i] = entry_of(&splitter->marks, keyed((Span){(uint8_t *)&(uint64_t){members[i]}, sizeof *members}));
    size_t count = splitter->marks.count;
    if (splitter->marks.letters.has_failed || splitter->marks.starts.has_failed) return false;
    if (!has_room(&splitter->relays, count * sizeof(Relay)) || !has_room(&splitter->scratch, count * sizeof(uint64_t))) return false;

    Relay *relays = (Relay *)splitter->relays.at;
    uint64_t *sorted = (uint64_t *)splitter->scratch.at;
    for (size_t i = 0; i < count; i++) sorted[i] = (uint64_t)((uint32_t *)splitter->marks.letters.at)[i] << 32 | i;
    qsort(sorted, count, sizeof *sorted, compare_numbers);
    for (size_t rank = 0; rank < count; rank++) {
        relays[(uint32_t)sorted[rank]] = (Relay){.rank = rank};
        write_number(splitter->numbers + RELAY_MARK, sorted[rank] >> 32);
    }
    for (size_t set = 0, i = 0; set < sets->count; set++)
        for (uint32_t last = 0; i < start_of(sets, set + 1) / sizeof *members; last = relays[members[i++]].rank)
            write_number(splitter->numbers + RELAY_GAP, relays[members[i]].rank - last);
    return true;
}

static inline const uint32_t *members_of(const Splitter *splitter, const Row *row) {
    const Dictionary *sets = &splitter->strings[RELAY_SET].dictionary;
    return (const uint32_t *)(sets->letters.at + start_of(sets, row->relay_set));
}

/* Of up to VOTERS offsets, which is enough to outvote a few wrong clocks. */
enum { VOTERS = 9 };

static inline uint64_t median_offset(const Packed *packed) {
    uint64_t some[VOTERS], median = 0;
    size_t count = Py_MIN(packed->count, VOTERS);
    for (size_t i = 0; i < VOTERS; i++) some[i] = i < count ? offset_at(packed, i) : UINT32_MAX;
    for (size_t i = 0; i < count; i++) {
        size_t below = 0;
        for (size_t j = 0; j < VOTERS; j++) below += some[j] < some[i];
        median = Py_MAX(median, some[i] * (below <= count / 2));
    }
    return median;
}

/* A relay's lead is how far its times are ahead of the others', on average over each set's first message and a sample. */
enum { SAMPLE_EVERY = 8 };

static void write_leads(Splitter *splitter, const Row *rows, size_t count) {
    Relay *relays = (Relay *)splitter->relays.at;
    for (size_t number = 0, sets = 0; number < count; number++) {
        const Row *row = rows + number;
        bool is_first = row->relay_set == sets;
        sets += is_first;
        if (!has_leads(row->form) || (!is_first && number % SAMPLE_EVERY)) continue;
        Packed packed = packed_of(row);
        const uint32_t *members = members_of(splitter, row);
        uint64_t median = median_offset(&packed);
        for (size_t i = 0; i < row->count; i++)
            relays[members[i]].lead += offset_at(&packed, i) - median, relays[members[i]].samples++;
    }
    int64_t *by_rank = (int64_t *)splitter->scratch.at;
    for (Relay *relay = relays; relay < relays + splitter->marks.count; relay++)
        by_rank[relay->rank] = relay->lead /= Py_MAX(relay->samples, 1);
    for (size_t rank = 0; rank < splitter->marks.count; rank++)
        write_number(splitter->numbers + RELAY_LEAD, (uint64_t)by_rank[rank] << 1 ^ -(uint64_t)(by_rank[rank] < 0));
}

static inline void write_offsets(Splitter *splitter, const Row *row) {
    Packed packed = packed_of(row);
    NumberWriter *column = splitter->numbers + OFFSET;
    if (!has_leads(row->form)) {
        for (size_t i = 0; i < row->count; i++)
            write_number(column, row->form & ALL_IN_SECONDS ? offset_at(&packed, i) / 1000 : offset_at(&packed, i));
    } else if (has_room(&splitter->scratch, row->count * sizeof(int64_t))) {
        const Relay *relays = (Relay *)splitter->relays.at;
        const uint32_t *members = members_of(splitter, row);
        int64_t *rest = (int64_t *)splitter->scratch.at, lowest = INT64_MAX;
        for (size_t i = 0; i < row->count; i++)
            rest[i] = offset_at(&packed, i) - relays[members[i]].lead, lowest = Py_MIN(lowest, rest[i]);
        for (size_t i = 0; i < row->count; i++) write_number(column, rest[i] - lowest);
    }
}

static HOT void write_times(Splitter *splitter) {
    const Row *rows = (Row *)splitter->rows.at, *end = rows + splitter->rows.size / sizeof *rows;
    uint64_t earliest[UNITS] = {UINT64_MAX, UINT64_MAX, UINT64_MAX};
    for (const Row *row = rows; row < end; row++) earliest[unit_of(row->form)] = Py_MIN(earliest[unit_of(row->form)], row->time);
    for (int unit = 0; unit < UNITS; unit++) write_number(splitter->numbers + TIME, earliest[unit]);
    write_leads(splitter, rows, end - rows);
    for (const Row *row = rows; row < end; row++) {
        write_number(splitter->numbers + FORM, row->form);
        write_number(splitter->numbers + TIME, row->time - earliest[unit_of(row->form)]);
        if (row->form & WIDTH) write_offsets(splitter, row);
    }
}

static Bytes **list_numbers(Bytes **out, NumberWriter *writer) { return *out++ = &writer->symbols, *out++ = &writer->bits, out; }

/* The streams in their order, and then the other memory. Returns the list's end. */
enum { MOST_LISTED = STREAMS + STRING_COLUMNS + 5 };

static Bytes **list_bytes(Bytes **out, Splitter *splitter) {
    for (StringWriter *each = splitter->strings; each < splitter->strings + STRING_COLUMNS; each++)
        *out++ = &each->dictionary.letters, out = list_numbers(list_numbers(out, &each->sizes), &each->codes);
    for (int column = 0; column < NUMBER_COLUMNS; column++) out = list_numbers(out, splitter->numbers + column);
    *out++ = &splitter->ids, *out++ = &splitter->rows, *out++ = &splitter->relays, *out++ = &splitter->scratch;
    *out++ = &splitter->marks.letters, *out++ = &splitter->marks.starts;
    for (int column = 0; column < STRING_COLUMNS; column++) *out++ = &splitter->strings[column].dictionary.starts;
    return out;
}

static bool have_fitted(Bytes **each, Bytes **end) {
    while (each < end && !(*each)->has_failed) each++;
    return each == end;
}

static void finish(Splitter *splitter) {
    for (int column = 0; column < NUMBER_COLUMNS; column++) write_bits(splitter->numbers + column, 0, 7);
    for (StringWriter *each = splitter->strings; each < splitter->strings + STRING_COLUMNS; each++)
        write_bits(&each->sizes, 0, 7), write_bits(&each->codes, 0, 7);
    splitter->strings[RELAY_SET].dictionary.letters.size = 0; /* RELAY_GAP has them */
}

static PyObject *split(PyObject *module, PyObject *args) {
    PyObject *ordered;
    Span blob;
    int groups = TEXTS | SIGHTINGS | LABELS;
    if (!PyArg_ParseTuple(args, "O|i", &ordered, &groups) || !span_of(ordered, &blob)) return NULL;
    const uint8_t *first = blob.at, *end = blob.at + blob.size;
    while (first && first < end && !is_sighted(first, end)) first = read_record(first, end, &(double){0});
    if (!first) return not_a_blob();
    if (first == end) Py_RETURN_NONE;

    Splitter splitter = {0};
    Bytes *all[MOST_LISTED], **all_end = list_bytes(all, &splitter);
    PyThreadState *state = release_gil(blob.size);
    bool is_split = write_strings(&splitter, groups, first, end);
    if (is_split && groups & SIGHTINGS && have_fitted(all, all_end) && write_relay_sets(&splitter)) write_times(&splitter);
    finish(&splitter);
    take_gil(state);

    PyObject *streams = !is_split ? NULL : have_fitted(all, all_end) ? PyList_New(STREAMS) : PyErr_NoMemory();
    for (int i = 0; streams && i < STREAMS; i++) {
        PyObject *stream = PyBytes_FromStringAndSize((char *)all[i]->at, all[i]->size);
        if (stream) PyList_SET_ITEM(streams, i, stream);
        else Py_CLEAR(streams);
    }
    for (Bytes **each = all; each < all_end; each++) free((*each)->at);
    for (int column = 0; column < STRING_COLUMNS; column++) free(splitter.strings[column].dictionary.slots);
    free(splitter.marks.slots);
    return !is_split ? Py_NewRef(Py_None) : streams ? Py_BuildValue("nN", first - blob.at, streams) : NULL;
}

static PyObject *numbers(PyObject *module, PyObject *args) {
    Py_buffer given;
    if (!PyArg_ParseTuple(args, "y*", &given)) return NULL;
    NumberWriter writer = {0};
    for (size_t i = 0; i < ITEMS(given, uint64_t); i++) write_number(&writer, ((uint64_t *)given.buf)[i]);
    write_bits(&writer, 0, 7);
    Bytes *symbols = &writer.symbols, *bits = &writer.bits;
    bool fits = has_room(symbols, 0) && !symbols->has_failed && !bits->has_failed;
    PyObject *streams = fits ? Py_BuildValue("y#y#", symbols->at, symbols->size, bits->at, bits->size) : PyErr_NoMemory();
    free(symbols->at), free(bits->at);
    return released(&given, 1, streams, NULL);
}

MODULE(splitting, find_hashes, FUNCTION(split), FUNCTION(numbers))
