/* The cosines between a sparse matrix's columns, of which tucker/blocks.py wants only the few large ones. */
#include "module.h"

enum { AHEAD = 8 };

/* Row i has the entries from `starts[i]` to before `starts[i + 1]`. */
typedef struct {
    const uint32_t *starts, *indices;
    const double *values;
    size_t rows, entries;
} Sparse;

typedef struct {
    double dot;
    size_t asker; /* the place of the last one that met this column, from 1 */
} Sum;

enum { ASKED, BY_COLUMN, BY_ROW = BY_COLUMN + 3, NORM = BY_ROW + 3, ONE, OTHER, COSINE, BUFFERS };

static Sparse sparse(const Py_buffer *b) {
    size_t entries = Py_MIN(ITEMS(b[1], uint32_t), ITEMS(b[2], double));
    return (Sparse){b[0].buf, b[1].buf, b[2].buf, Py_MAX(ITEMS(b[0], uint32_t), 1) - 1, entries};
}

static inline bool has(Sparse matrix, size_t row) { return row < matrix.rows && matrix.starts[row + 1] <= matrix.entries; }

/* How many pairs were found, or -1. A dot product adds its terms in the order of the rows. */
static Py_ssize_t find_all(const Py_buffer *b, double least, bool only_earlier, Sum *sums, uint32_t *met) {
    Sparse by_column = sparse(b + BY_COLUMN), by_row = sparse(b + BY_ROW);
    const uint32_t *asked = b[ASKED].buf;
    const double *norm = b[NORM].buf;
    size_t columns = ITEMS(b[NORM], double), found = 0;
    size_t room = Py_MIN(Py_MIN(ITEMS(b[ONE], uint32_t), ITEMS(b[OTHER], uint32_t)), ITEMS(b[COSINE], double));
    for (size_t asker = 1; asker <= ITEMS(b[ASKED], uint32_t); asker++) {
        size_t one = asked[asker - 1], count = 0, stop = only_earlier ? one : SIZE_MAX;
        if (one >= columns || !has(by_column, one)) return -1;
        for (size_t at = by_column.starts[one], end = by_column.starts[one + 1]; at < end; at++) {
            size_t row = by_column.indices[at], coming = by_column.indices[Py_MIN(at + AHEAD, end - 1)];
            if (!has(by_row, row) || !has(by_row, coming) || by_row.starts[coming] > by_row.entries) return -1;
            __builtin_prefetch(by_row.indices + by_row.starts[coming]), __builtin_prefetch(by_row.values + by_row.starts[coming]);
            double value = by_column.values[at];
            for (size_t each = by_row.starts[row], last = by_row.starts[row + 1]; each < last; each++) {
                size_t other = by_row.indices[each];
                if (other >= stop) break;
                if (other >= columns) return -1;
                met[count] = other, count += sums[other].asker != asker;
                sums[other] = (Sum){sums[other].dot + value * by_row.values[each], asker};
            }
        }
        for (size_t at = 0; at < count; at++) {
            size_t other = met[at];
            double cosine = sums[other].dot / norm[one] / norm[other];
            sums[other].dot = 0;
            if (!(cosine > least) || other == one) continue;
            if (found == room) return -1;
            ((uint32_t *)b[ONE].buf)[found] = one, ((uint32_t *)b[OTHER].buf)[found] = other, ((double *)b[COSINE].buf)[found++] = cosine;
        }
    }
    return found;
}

static PyObject *above(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    double least;
    int only_earlier;
    if (!PyArg_ParseTuple(args, "dpy*y*y*y*y*y*y*y*w*w*w*", &least, &only_earlier, b + ASKED, b + BY_COLUMN, b + BY_COLUMN + 1, b + BY_COLUMN + 2,
                          b + BY_ROW, b + BY_ROW + 1, b + BY_ROW + 2, b + NORM, b + ONE, b + OTHER, b + COSINE))
        return NULL;
    size_t columns = ITEMS(b[NORM], double);
    Sum *sums = PyMem_Calloc(columns + 1, sizeof *sums);
    uint32_t *met = PyMem_Calloc(columns + 1, sizeof *met);
    Py_ssize_t found = -1;
    if (sums && met) {
        PyThreadState *state = release_gil(b[BY_ROW + 2].len);
        found = find_all(b, least, only_earlier, sums, met);
        take_gil(state);
    } else no_memory();
    PyMem_Free(sums), PyMem_Free(met);
    return released(b, BUFFERS, found < 0 ? NULL : PyLong_FromSsize_t(found), "the matrix does not fit its norms, or the pairs their room");
}

MODULE(cosines, NULL, FUNCTION(above))
