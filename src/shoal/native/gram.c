/* The Gram matrix of short sparse rows, as its upper triangle. */
#include "module.h"

enum { COLUMNS, LENGTHS, LEFT, RIGHT, TRIANGLE, BUFFERS };

static bool add_rows(const Py_buffer *b, size_t width) {
    const uint32_t *columns = b[COLUMNS].buf, *lengths = b[LENGTHS].buf, *left = b[LEFT].buf, *right = b[RIGHT].buf;
    for (size_t row = 0, at = 0; row < ITEMS(b[LENGTHS], uint32_t); row++) {
        size_t end = at + lengths[row];
        if (end > ITEMS(b[COLUMNS], uint32_t)) return false;
        for (size_t next = at; next < end; next++)
            if (columns[next] >= width || (next > at && columns[next] <= columns[next - 1])) return false;
        for (; at < end; at++) {
            size_t column = columns[at];
            uint32_t weight = left[at], *sums = (uint32_t *)b[TRIANGLE].buf + column * (2 * width - column - 1) / 2;
            if (weight)
                for (size_t other = at; other < end; other++) sums[columns[other]] += weight * right[other];
        }
    }
    return true;
}

static PyObject *add(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned short width;
    if (!PyArg_ParseTuple(args, "y*y*y*y*Hw*", b + COLUMNS, b + LENGTHS, b + LEFT, b + RIGHT, &width, b + TRIANGLE)) return NULL;
    bool fits = b[LEFT].len == b[COLUMNS].len && b[RIGHT].len == b[COLUMNS].len &&
                ITEMS(b[TRIANGLE], uint32_t) == (size_t)width * (width + 1) / 2;
    Py_BEGIN_ALLOW_THREADS
    fits = fits && add_rows(b, width);
    Py_END_ALLOW_THREADS
    return released(b, BUFFERS, fits ? Py_NewRef(Py_None) : NULL, "the rows do not fit the triangle");
}

MODULE(gram, NULL, FUNCTION(add))
