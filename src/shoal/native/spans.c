/* Short spans of 64-bit items, copied end to end. */
#include "module.h"

enum { SOURCE, STARTS, LENGTHS, TAGS, OUT, BUFFERS };
enum { STRIDE = 16, AHEAD = 8 }; /* Most spans fit in one stride. Copying a whole one costs less than finding their end. */

HOT static bool copy_spans(const Py_buffer *b, uint64_t mask) {
    const uint64_t *restrict items = b[SOURCE].buf, *starts = b[STARTS].buf, *lengths = b[LENGTHS].buf, *tags = b[TAGS].buf;
    uint64_t *restrict out = b[OUT].buf;
    size_t size = ITEMS(b[SOURCE], uint64_t), room = ITEMS(b[OUT], uint64_t), count = ITEMS(b[STARTS], uint64_t);
    if (!b[TAGS].len) tags = NULL;
    for (size_t span = 0; span < count; span++) {
        uint64_t start = starts[span], length = lengths[span], tag = tags ? tags[span] : 0;
        if (start > size || length > size - start || length > room) return false;
        if (span + AHEAD < count && starts[span + AHEAD] < size) __builtin_prefetch(items + starts[span + AHEAD]);
        if (length <= STRIDE && size - start >= STRIDE && room >= STRIDE)
            for (size_t at = 0; at < STRIDE; at++) out[at] = (items[start + at] & mask) | tag;
        else
            for (size_t at = 0; at < length; at++) out[at] = (items[start + at] & mask) | tag;
        out += length, room -= length;
    }
    return !room;
}

static PyObject *copy(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned long long mask;
    if (!PyArg_ParseTuple(args, "y*y*y*Ky*w*", b + SOURCE, b + STARTS, b + LENGTHS, &mask, b + TAGS, b + OUT)) return NULL;
    bool fits = b[LENGTHS].len == b[STARTS].len && (!b[TAGS].len || b[TAGS].len == b[STARTS].len);
    Py_BEGIN_ALLOW_THREADS
    fits = fits && copy_spans(b, mask);
    Py_END_ALLOW_THREADS
    return released(b, BUFFERS, fits ? Py_NewRef(Py_None) : NULL, "the spans do not fit the arrays");
}

MODULE(spans, NULL, FUNCTION(copy))
