/* The keywords of one text as strings, and those of a blob's messages as hashes. */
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
        else end = write_skeleton(end, *at);
    }
    *out = end;
    return (xxh3(start, end - start) & ~rules.address) | (has_dot && is_address(word) ? rules.address : 0);
}

/* Of a text's skeletons end to end, so that it is the same wherever its words are broken or stretched. */
static inline uint64_t hash_letters(uint8_t *letters, const uint8_t *end) {
    uint8_t *out = letters, last = 0;
    for (const uint8_t *at = letters; at < end; at++) {
        uint8_t letter = is_in_text_hash[*at] ? *at : last;
        *out = letter, out += letter != last, last = letter;
    }
    return xxh3(letters, out - letters);
}

typedef struct {
    Scanner scanner;
    uint64_t *words;
    size_t count, room;
    uint8_t letters[]; /* only the pages that are used take memory */
} Hashing;

static inline bool hash_text(Hashing *hashing, Span text, uint64_t *text_hash) {
    if (hashing->room - hashing->count < rules.most_keywords) {
        uint64_t *words = realloc(hashing->words, (hashing->room = 2 * hashing->room + rules.most_keywords) * sizeof *words);
        if (!words) return false;
        hashing->words = words;
    }
    if (!scan(&hashing->scanner, text)) return false;
    uint8_t *end = hashing->letters;
    for (size_t i = 0; i < hashing->scanner.count; i++)
        hashing->words[hashing->count++] = hash_keyword(hashing->scanner.keywords[i], &end);
    *text_hash = hashing->scanner.count ? hash_letters(hashing->letters, end) : 0;
    return true;
}

static PyObject *of_messages(PyObject *module, PyObject *args) {
    enum { BLOB, STARTS, WORD_ENDS, TEXTS, BUFFERS };
    Py_buffer given[BUFFERS];
    if (!PyArg_ParseTuple(args, "y*y*w*w*", given + BLOB, given + STARTS, given + WORD_ENDS, given + TEXTS)) return NULL;
    if (given[WORD_ENDS].len != given[STARTS].len || given[TEXTS].len != given[STARTS].len)
        return released(given, BUFFERS, NULL, "the arrays differ in size");
    Hashing *hashing = malloc(sizeof *hashing + rules.most_keywords * rules.longest_keyword * SKELETON_BYTES);
    if (!hashing) return released(given, BUFFERS, PyErr_NoMemory(), NULL);
    memset(hashing, 0, offsetof(Hashing, letters));

    const uint8_t *blob = given[BLOB].buf, *end = blob + given[BLOB].len;
    const int64_t *starts = given[STARTS].buf;
    int64_t *word_ends = given[WORD_ENDS].buf;
    bool is_whole = true, fits = true;
    Py_BEGIN_ALLOW_THREADS
    for (size_t row = 0; is_whole && fits && row < ITEMS(given[STARTS], int64_t); row++) {
        Message message;
        if (starts[row] >= 0 && (is_whole = starts[row] < end - blob && read_message(blob + starts[row], end, &message)))
            fits = hash_text(hashing, message.text, (uint64_t *)given[TEXTS].buf + row);
        word_ends[row] = hashing->count;
    }
    Py_END_ALLOW_THREADS
    PyObject *words = !fits      ? PyErr_NoMemory()
                      : is_whole ? PyByteArray_FromStringAndSize((char *)hashing->words, hashing->count * sizeof(uint64_t))
                                 : NULL;
    release_scanner(&hashing->scanner), free(hashing->words), free(hashing);
    return released(given, BUFFERS, words, NOT_A_BLOB);
}

static PyObject *of_text(PyObject *module, PyObject *text) {
    Py_ssize_t size;
    const char *utf8 = PyUnicode_AsUTF8AndSize(text, &size);
    if (!utf8) return NULL;
    Scanner scanner = {0};
    PyObject *found = scan(&scanner, (Span){(const uint8_t *)utf8, size}) ? PyList_New(scanner.count) : PyErr_NoMemory();
    for (size_t i = 0; found && i < scanner.count; i++) {
        Points word = scanner.keywords[i];
        PyObject *spelt = PyUnicode_FromKindAndData(PyUnicode_4BYTE_KIND, word.at, word.end - word.at);
        if (spelt) PyList_SET_ITEM(found, i, spelt);
        else Py_CLEAR(found);
    }
    release_scanner(&scanner);
    return found;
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
    if (!PyArg_ParseTuple(args, "y(IIIIIIIIIIIIIKy#y#y#)", &table, &rules.most_keywords, &rules.longest_keyword, &rules.piece,
                          &rules.least_art, &rules.symbols_a_letter, &rules.most_emphases, &rules.most_marks,
                          &rules.longest_attributes, &rules.longest_colour, &rules.most_labels, &rules.longest_label,
                          &rules.longest_last_label, &rules.longest_parameter, &rules.address, &rules.schemes, &size,
                          &rules.page_parameters, &size, &rules.tags, &size))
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

MODULE(keywords, find_hashes, FUNCTION(load), FUNCTION_OF_ONE(of_text), FUNCTION(of_messages), FUNCTION(likeness))
