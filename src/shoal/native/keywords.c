/* The keywords of one text as strings, and those of a blob's or a column's messages as hashes. */
#include "coding.h"
#include "scanner.h"

#define SKELETON_BYTES (MOST_POINTS * UTF8_BYTES) /* of one character, at most */

static uint8_t ascii_skeletons[0x80];
static bool is_in_text_hash[256];

/* Whether it has the form of a link or a host's name: a dot, and then two characters that are no dot or digit. */
static bool is_address(Points word) {
    for (const Point *at = word.at; word.end - at > 2; at++)
        if (at[0] == '.' && !is_among(at[1], ".0123456789") && !is_among(at[2], ".0123456789")) return true;
    return false;
}

/* Writes the word's skeleton at `*out`, and moves that past it. */
static inline uint64_t hash_keyword(Points word, uint8_t **out) {
    uint8_t *start = *out, *end = start;
    bool has_dot = false;
    for (const Point *at = word.at; at < word.end; at++) {
        has_dot |= *at == '.';
        if (*at < 0x80) *end++ = ascii_skeletons[*at];
        else end = write_likeness(end, *at);
    }
    *out = end;
    return (xxh3(start, end - start) & ~rules.address) | (has_dot && is_address(word) ? rules.address : 0);
}

/* What a search compares, which records/keywords.py describes. `scratch` has room for a keyword's skeleton. */
static inline void write_tokens(Bytes *tokens, Points word, uint8_t *scratch) {
    bool has_dot = false, has_path = false;
    for (const Point *at = word.at; at < word.end; at++) has_dot |= *at == '.', has_path |= *at == '/' || *at == '?';
    uint64_t token = 0;
    if (has_path || (has_dot && is_address(word))) token = xxh3(word.at, (word.end - word.at) * sizeof(Point));
    else if (word.at == word.end || !is(kind_of(*word.at), UNSPACED)) token = hash_keyword(word, &scratch);
    else
        for (const Point *at = word.at; at < word.end; at++) {
            uint64_t letter = xxh3(scratch, write_likeness(scratch, *at) - scratch) >> 32;
            write_bytes(tokens, &letter, sizeof letter);
        }
    write_bytes(tokens, &token, sizeof token);
}

/* What is hashed of a text's skeletons end to end, so that it is the same wherever its words are broken or stretched. */
static inline size_t squeeze(uint8_t *letters, const uint8_t *end) {
    uint8_t *out = letters, last = 0;
    for (const uint8_t *at = letters; at < end; at++) {
        uint8_t letter = is_in_text_hash[*at] ? *at : last;
        *out = letter, out += letter != last, last = letter;
    }
    return out - letters;
}

typedef struct {
    Scanner scanner;
    Bytes words, addresses; /* the latter are points, with a space after each keyword */
    PyObject *address_list; /* or NULL if they are not wanted */
    size_t letter_count;
    uint8_t letters[]; /* only the pages that are used take memory */
} Hashing;

static Hashing *start_hashing(PyObject *addresses) {
    Hashing *hashing = malloc(sizeof *hashing + rules.most_keywords * rules.longest_keyword * SKELETON_BYTES + PADDING);
    if (hashing) *hashing = (Hashing){.scanner.is_for_search = PyList_Check(addresses), .address_list = PyList_Check(addresses) ? addresses : NULL};
    return hashing;
}

static inline void add_run(Hashing *hashing, Bytes *words, Points run) {
    write_tokens(words, run, hashing->letters);
    bool may_name_host = false;
    for (const Point *at = run.at; at < run.end; at++) may_name_host |= *at == '.' || *at == '/' || *at == '?' || *at == '[';
    if (!may_name_host) return;
    write_bytes(&hashing->addresses, run.at, (run.end - run.at) * sizeof(Point));
    write_bytes(&hashing->addresses, &(Point){' '}, sizeof(Point));
}

static bool list_addresses(const Hashing *hashing) {
    PyObject *all = PyUnicode_FromKindAndData(PyUnicode_4BYTE_KIND, hashing->addresses.at, hashing->addresses.size / sizeof(Point) - 1);
    PyObject *each = all ? PyObject_CallMethod(all, "split", "s", " ") : NULL;
    bool is_listed = each && !PyList_SetSlice(hashing->address_list, PY_SSIZE_T_MAX, PY_SSIZE_T_MAX, each);
    Py_XDECREF(all), Py_XDECREF(each);
    return is_listed;
}

/* The words, or NULL. */
static PyObject *end_hashing(Hashing *hashing, bool fits, bool is_whole) {
    fits = fits && !hashing->scanner.hosts.has_failed && !hashing->addresses.has_failed;
    fits = fits && (!hashing->addresses.size || list_addresses(hashing));
    PyObject *words = !fits      ? (PyErr_Occurred() ? NULL : PyErr_NoMemory())
                      : is_whole ? PyByteArray_FromStringAndSize((char *)hashing->words.at, hashing->words.size)
                                 : NULL;
    release_scanner(&hashing->scanner), free(hashing->words.at), free(hashing->addresses.at), free(hashing);
    return words;
}

static bool add_tokens(Hashing *hashing, Bytes *words) {
    for (size_t i = 0; i < hashing->scanner.count; i++) add_run(hashing, words, hashing->scanner.keywords[i]);
    return !words->has_failed;
}

/* An empty run comes before each reading, so that no phrase is found across two. */
static __attribute__((noinline)) bool add_other_readings(Hashing *hashing, Span text) {
    PyObject *runs = ask_about(&hashing->scanner.hosts, rules.other_runs, text);
    Point *points = runs ? PyUnicode_AsUCS4Copy(runs) : NULL;
    if (points && PyUnicode_GET_LENGTH(runs)) {
        add_run(hashing, &hashing->words, (Points){points, points});
        for (Points run = {points, points + PyUnicode_GET_LENGTH(runs)}, rest; run.at < run.end; run = rest)
            rest = cut_at(&run, ' '), add_run(hashing, &hashing->words, run);
    }
    PyMem_Free(points), Py_XDECREF(runs);
    return points && !hashing->words.has_failed;
}

/* Adds the text's keywords to `words`, and leaves its letters in the hashing. False for want of memory. */
static inline bool hash_keywords(Hashing *hashing, Span text, Bytes *words) {
    if (!scan(&hashing->scanner, text) || !has_room(words, hashing->scanner.count * sizeof(uint64_t) + PADDING)) return false;
    if (hashing->scanner.is_for_search) return add_tokens(hashing, words);
    uint8_t *end = hashing->letters;
    uint64_t *out = (uint64_t *)(words->at + words->size);
    for (size_t i = 0; i < hashing->scanner.count; i++) out[i] = hash_keyword(hashing->scanner.keywords[i], &end);
    words->size += hashing->scanner.count * sizeof *out, hashing->letter_count = squeeze(hashing->letters, end);
    return true;
}

static inline bool hash_text(Hashing *hashing, Span text, uint64_t *text_hash) {
    if (!hash_keywords(hashing, text, &hashing->words)) return false;
    if (hashing->scanner.has_readings && !add_other_readings(hashing, text)) return false;
    *text_hash = hashing->scanner.count ? xxh3(hashing->letters, hashing->letter_count) : 0;
    return true;
}

static PyObject *of_messages(PyObject *module, PyObject *args) {
    enum { BLOB, STARTS, WORD_ENDS, TEXTS, BUFFERS };
    Py_buffer given[BUFFERS];
    PyObject *addresses;
    if (!PyArg_ParseTuple(args, "y*y*w*w*O", given + BLOB, given + STARTS, given + WORD_ENDS, given + TEXTS, &addresses)) return NULL;
    if (given[WORD_ENDS].len != given[STARTS].len || given[TEXTS].len != given[STARTS].len)
        return released(given, BUFFERS, NULL, "the arrays differ in size");
    Hashing *hashing = start_hashing(addresses);
    if (!hashing) return released(given, BUFFERS, PyErr_NoMemory(), NULL);

    const uint8_t *blob = given[BLOB].buf, *end = blob + given[BLOB].len;
    const int64_t *starts = given[STARTS].buf;
    int64_t *word_ends = given[WORD_ENDS].buf;
    bool is_whole = true, fits = true;
    Py_BEGIN_ALLOW_THREADS
    for (size_t row = 0; is_whole && fits && row < ITEMS(given[STARTS], int64_t); row++) {
        Message message;
        if (starts[row] >= 0 && (is_whole = starts[row] < end - blob && read_message(blob + starts[row], end, &message)))
            fits = hash_text(hashing, message.text, (uint64_t *)given[TEXTS].buf + row);
        word_ends[row] = hashing->words.size / sizeof(uint64_t);
    }
    let_gil_go(&hashing->scanner.hosts);
    Py_END_ALLOW_THREADS
    return released(given, BUFFERS, end_hashing(hashing, fits, is_whole), NOT_A_BLOB);
}

/* ---- Texts that are stored as pieces from a dictionary, each of which is scanned only once ---- */

/* What a piece comes to, if that is so little. `reach` is 0 until it has been scanned. */
enum { PIECE_WORDS = 2, PIECE_LETTERS = 27, IS_SCANNED = 8, PIECES_AHEAD = 32 };

typedef struct {
    uint64_t words[PIECE_WORDS];
    uint8_t letters[PIECE_LETTERS], letter_count, word_count, in_keywords, symbols, reach;
} Piece;

typedef struct {
    const uint8_t *letters;
    const int64_t *starts;
    Piece *pieces;
    EntryReader reader;
    Bytes entries, scratch;
} Pieces;

static inline Span spelling_of(const Pieces *all, int64_t entry) {
    return (Span){all->letters + all->starts[entry], all->starts[entry + 1] - all->starts[entry]};
}

static __attribute__((noinline)) void scan_piece(Hashing *hashing, Pieces *all, int64_t entry) {
    const Scanner *scanner = &hashing->scanner;
    Piece *piece = all->pieces + entry;
    Span spelling = spelling_of(all, entry);
    piece->reach = IS_SCANNED | NEEDS_ITS_TEXT, all->scratch.size = 0;
    if (spelling.size > UINT8_MAX || !hash_keywords(hashing, spelling, &all->scratch)) return;
    size_t count = all->scratch.size / sizeof(uint64_t);
    if (count > PIECE_WORDS || hashing->letter_count > PIECE_LETTERS || scanner->text.size > UINT8_MAX) return;
    *piece = (Piece){{0}, {0}, hashing->letter_count, count, scanner->in_keywords, scanner->symbols,
                     IS_SCANNED | reach_of_piece(scanner)};
    memcpy(piece->words, all->scratch.at, sizeof piece->words), memcpy(piece->letters, hashing->letters, sizeof piece->letters);
}

/* False if the text has to be scanned whole. */
static inline bool add_up(Hashing *hashing, Pieces *all, const int64_t *entry, const int64_t *end, uint64_t *text_hash) {
    uint8_t letters[4096], *out = letters + 1;
    if (!has_room(&hashing->words, (rules.most_keywords + PIECE_WORDS) * sizeof(uint64_t))) return false;
    uint64_t *words = (uint64_t *)(hashing->words.at + hashing->words.size);
    size_t count = 0, in_keywords = 0, symbols = 0;
    *letters = 0;
    for (int barred = NEEDS_ITS_TEXT; entry < end; entry++) {
        const Piece *piece = all->pieces + *entry;
        if (!piece->reach) scan_piece(hashing, all, *entry);
        if (piece->reach & barred || count >= rules.most_keywords || out + PIECE_LETTERS > letters + sizeof letters) return false;
        barred = NEEDS_ITS_TEXT | (piece->reach & ENDS_ALONE ? IS_ALONE : 0);
        memcpy(words + count, piece->words, sizeof piece->words);
        count += piece->word_count, in_keywords += piece->in_keywords, symbols += piece->symbols;
        out -= (piece->letter_count > 0) & (*piece->letters == out[-1]);
        out = (uint8_t *)memcpy(out, piece->letters, PIECE_LETTERS) + piece->letter_count;
    }
    if (count >= rules.most_keywords || is_art(in_keywords, symbols)) return false;
    hashing->words.size += count * sizeof *words, *text_hash = count ? xxh3(letters + 1, out - letters - 1) : 0;
    return true;
}

static bool hash_whole(Hashing *hashing, Pieces *all, const int64_t *entry, const int64_t *end, uint64_t *text_hash) {
    Bytes *text = &all->scratch;
    for (text->size = 0; entry < end; entry++)
        write_bytes(text, spelling_of(all, *entry).at, spelling_of(all, *entry).size), write_bytes(text, " ", 1);
    return !text->has_failed && hash_text(hashing, (Span){text->at, text->size - 1}, text_hash);
}

/* Reads a text's entries into `all`, and starts fetching their pieces from memory. NULL if that fails. */
static inline const int64_t *read_entries(Pieces *all, size_t count) {
    if (!has_numbers(&all->reader.codes, count) || !has_room(&all->entries, count * sizeof(int64_t))) return NULL;
    int64_t *entries = (int64_t *)all->entries.at;
    EntryReader reader = all->reader; /* a copy that stays in registers */
    for (size_t i = 0; i < count; i++) {
        const Piece *piece = all->pieces + (entries[i] = read_entry(&reader));
        __builtin_prefetch(piece), __builtin_prefetch(&piece->reach);
    }
    all->reader = reader;
    return reader.codes.has_failed ? NULL : entries;
}

enum { LETTERS, STARTS, SYMBOLS, BITS, COUNTS, COLUMN_BUFFERS };

/* False unless the starts are sound. Its `pieces` are NULL for want of memory. */
static bool open_pieces(Pieces *all, const Py_buffer *given) {
    const int64_t *starts = given[STARTS].buf;
    size_t edges = ITEMS(given[STARTS], int64_t);
    bool is_whole = edges && !*starts && starts[edges - 1] <= given[LETTERS].len;
    for (size_t entry = 1; entry < edges; entry++) is_whole &= starts[entry - 1] <= starts[entry];
    NumberReader codes = {{given[SYMBOLS].buf, given[SYMBOLS].len}, {given[BITS].buf, given[BITS].len}};
    *all = (Pieces){given[LETTERS].buf, starts, calloc(edges + 1, sizeof(Piece)), {codes, edges - 1}};
    return is_whole;
}

static PyObject *of_pieces(PyObject *module, PyObject *args) {
    enum { ROWS = COLUMN_BUFFERS, WORD_ENDS, TEXTS, BUFFERS };
    Py_buffer given[BUFFERS];
    PyObject *addresses;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*y*w*w*O", given + LETTERS, given + STARTS, given + SYMBOLS, given + BITS,
                          given + COUNTS, given + ROWS, given + WORD_ENDS, given + TEXTS, &addresses))
        return NULL;
    Hashing *hashing = start_hashing(addresses);
    if (!hashing) return released(given, BUFFERS, PyErr_NoMemory(), NULL);
    const int64_t *counts = given[COUNTS].buf, *rows = given[ROWS].buf;
    Pieces all;
    bool is_whole = open_pieces(&all, given) && given[WORD_ENDS].len == given[ROWS].len && given[TEXTS].len == given[ROWS].len;
    bool fits = all.pieces;
    Py_BEGIN_ALLOW_THREADS
    for (size_t place = 0, next = 0; is_whole && fits && place < ITEMS(given[ROWS], int64_t); place++) {
        size_t row = rows[place];
        if (rows[place] >= 0 && (is_whole = next <= row && row < ITEMS(given[COUNTS], int64_t) && counts[row] > 0)) {
            while (next < row) all.reader.next += skip_numbers(&all.reader.codes, counts[next++]);
            const int64_t *first = read_entries(&all, counts[next++]);
            uint64_t *hash = (uint64_t *)given[TEXTS].buf + place;
            if (!first) is_whole = false, fits = !all.entries.has_failed;
            else if (!add_up(hashing, &all, first, first + counts[row], hash))
                fits = hash_whole(hashing, &all, first, first + counts[row], hash);
        }
        ((int64_t *)given[WORD_ENDS].buf)[place] = hashing->words.size / sizeof(uint64_t);
    }
    let_gil_go(&hashing->scanner.hosts);
    Py_END_ALLOW_THREADS
    free(all.pieces), free(all.entries.at), free(all.scratch.at);
    return released(given, BUFFERS, end_hashing(hashing, fits, is_whole), NOT_COLUMNS);
}

/* ---- Sifting such texts for one keyword, which takes two bytes of each piece ---- */

enum { LACKS_IT, HAS_IT, MAY_HAVE_IT, HAS_WORD = 16, STARTS_ALONE = 32 };

typedef struct {
    uint8_t reach, symbols;
} Glance;

/* A link may have the word as its host, which is not decided here. */
static inline Glance glance_at(Hashing *hashing, Span spelling, Bytes *words, uint64_t word) {
    hashing->addresses.size = words->size = 0;
    if (spelling.size > UINT8_MAX || !hash_keywords(hashing, spelling, words)) return (Glance){NEEDS_ITS_TEXT};
    const Scanner *scanner = &hashing->scanner;
    if (scanner->count > PIECE_WORDS || scanner->text.size > UINT8_MAX || hashing->addresses.size) return (Glance){NEEDS_ITS_TEXT};
    Glance glance = {reach_of_piece(scanner), scanner->symbols};
    if (is(scanner->text.shape[0], LATIN) && !is(scanner->text.shape[1], SPACED)) glance.reach |= STARTS_ALONE;
    for (size_t i = 0; i < words->size / sizeof word; i++) glance.reach |= ((uint64_t *)words->at)[i] == word ? HAS_WORD : 0;
    return glance;
}

static HOT bool sift_rows(EntryReader reader, const Glance *glances, const int64_t *counts, uint8_t *out, size_t rows) {
    for (size_t row = 0; row < rows && has_numbers(&reader.codes, counts[row]); row++) {
        size_t reach = 0, last = 0, is_pair = 0, is_spaced = 0, symbols = 0;
        for (int64_t i = 0; i < counts[row]; i++) {
            Glance glance = glances[read_entry(&reader)];
            is_spaced |= is_pair & !!(glance.reach & STARTS_ALONE); /* it takes three letters */
            is_pair = (last & ENDS_ALONE) & !!(glance.reach & IS_ALONE);
            reach |= last = glance.reach, symbols += glance.symbols;
        }
        bool is_long = (size_t)counts[row] * PIECE_WORDS >= rules.most_keywords;
        out[row] = is_spaced || is_long || reach & NEEDS_ITS_TEXT || is_art(0, symbols) ? MAY_HAVE_IT : reach & HAS_WORD ? HAS_IT : LACKS_IT;
    }
    return !reader.codes.has_failed;
}

static PyObject *sift(PyObject *module, PyObject *args) {
    enum { OUT = COLUMN_BUFFERS, BUFFERS };
    Py_buffer given[BUFFERS];
    unsigned long long word;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*w*K", given + LETTERS, given + STARTS, given + SYMBOLS, given + BITS, given + COUNTS,
                          given + OUT, &word))
        return NULL;
    Hashing *hashing = start_hashing(Py_None);
    if (!hashing) return released(given, BUFFERS, PyErr_NoMemory(), NULL);
    hashing->scanner.is_for_search = true; /* addresses are noted, but never listed */
    Pieces all;
    bool is_whole = open_pieces(&all, given) && (size_t)given[OUT].len == ITEMS(given[COUNTS], int64_t);
    Glance *glances = (Glance *)all.pieces;
    Py_BEGIN_ALLOW_THREADS
    for (size_t entry = 0; is_whole && glances && entry < all.reader.count; entry++)
        glances[entry] = glance_at(hashing, spelling_of(&all, entry), &all.scratch, word);
    is_whole = is_whole && glances && sift_rows(all.reader, glances, given[COUNTS].buf, given[OUT].buf, given[OUT].len);
    let_gil_go(&hashing->scanner.hosts);
    Py_END_ALLOW_THREADS
    hashing->addresses.size = 0;
    PyObject *nothing = end_hashing(hashing, glances, is_whole);
    free(glances), free(all.scratch.at);
    return released(given, BUFFERS, nothing, NOT_COLUMNS);
}

static PyObject *listed_keywords(PyObject *text, bool is_for_search) {
    Py_ssize_t size;
    const char *utf8 = PyUnicode_AsUTF8AndSize(text, &size);
    if (!utf8) return NULL;
    Scanner scanner = {.is_for_search = is_for_search};
    bool is_scanned = scan(&scanner, (Span){(const uint8_t *)utf8, size});
    let_gil_go(&scanner.hosts);
    PyObject *found = is_scanned ? PyList_New(scanner.count) : PyErr_Occurred() ? NULL : PyErr_NoMemory();
    for (size_t i = 0; found && i < scanner.count; i++) {
        Points word = scanner.keywords[i];
        PyObject *spelt = PyUnicode_FromKindAndData(PyUnicode_4BYTE_KIND, word.at, word.end - word.at);
        if (spelt) PyList_SET_ITEM(found, i, spelt);
        else Py_CLEAR(found);
    }
    release_scanner(&scanner);
    return found;
}

static PyObject *of_text(PyObject *module, PyObject *text) { return listed_keywords(text, false); }
static PyObject *runs_of_text(PyObject *module, PyObject *text) { return listed_keywords(text, true); }

static PyObject *tokens(PyObject *module, PyObject *args) {
    PyObject *keyword;
    if (!PyArg_ParseTuple(args, "U", &keyword)) return NULL;
    Py_ssize_t size = PyUnicode_GET_LENGTH(keyword);
    Point *points = PyUnicode_AsUCS4Copy(keyword);
    uint8_t *scratch = PyMem_Malloc(size * SKELETON_BYTES);
    Bytes found = {.has_failed = !points || !scratch};
    if (!found.has_failed) write_tokens(&found, (Points){points, points + size}, scratch);
    PyObject *answer = found.has_failed ? PyErr_NoMemory() : PyBytes_FromStringAndSize((char *)found.at, found.size);
    PyMem_Free(points), PyMem_Free(scratch), free(found.at);
    return answer;
}

static PyObject *likeness(PyObject *module, PyObject *args) {
    PyObject *keyword, *answer = NULL;
    if (!PyArg_ParseTuple(args, "U", &keyword)) return NULL;
    Py_ssize_t size = PyUnicode_GET_LENGTH(keyword);
    Point *points = PyUnicode_AsUCS4Copy(keyword);
    uint8_t *skeleton = PyMem_Malloc(size * SKELETON_BYTES), *end = skeleton;
    if (points && skeleton) {
        unsigned long long hash = hash_keyword((Points){points, points + size}, &end);
        answer = Py_BuildValue("s#K", skeleton, (Py_ssize_t)(end - skeleton), hash);
    } else PyErr_NoMemory();
    PyMem_Free(points), PyMem_Free(skeleton);
    return answer;
}

static PyObject *load(PyObject *module, PyObject *args) {
    const char *table;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y(IIIIIIIIIIIIIKy#y#y#OOO)", &table, &rules.most_keywords, &rules.longest_keyword, &rules.piece,
                          &rules.least_art, &rules.symbols_a_letter, &rules.most_emphases, &rules.most_marks,
                          &rules.longest_attributes, &rules.longest_colour, &rules.most_labels, &rules.longest_label,
                          &rules.longest_last_label, &rules.longest_parameter, &rules.address, &rules.schemes, &size,
                          &rules.page_parameters, &size, &rules.tags, &size, &rules.opened_host, &rules.unmasked,
                          &rules.other_runs))
        return NULL;
    Py_INCREF(args); /* for good, since the rules point into it */
    if (!read_characters(table)) return PyErr_Format(PyExc_ValueError, "the table of characters is damaged");
    fill_sets();
    for (Point point = 0; point < 0x80; point++) {
        uint8_t skeleton[SKELETON_BYTES];
        write_skeleton(skeleton, point);
        ascii_skeletons[point] = *skeleton;
    }
    for (int byte = 0; byte < 256; byte++) is_in_text_hash[byte] = !is_among(byte, " .'_#");
    Py_RETURN_NONE;
}

MODULE(keywords, start_reading, FUNCTION(load), FUNCTION_OF_ONE(of_text), FUNCTION(of_messages), FUNCTION(of_pieces),
       FUNCTION(sift), FUNCTION(likeness), FUNCTION_OF_ONE(runs_of_text), FUNCTION(tokens))
