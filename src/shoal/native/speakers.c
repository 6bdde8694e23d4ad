/* Finds each name's messages in a blob. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "buffer.h"
#include "record.h"
#include "row.h"

static PyObject *runs(PyObject *module, PyObject *args) {
    const uint8_t *blob;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#", &blob, &size)) return NULL;
    Buffer rows = {0};
    Span name = {0};
    for (const uint8_t *at = blob, *next; at < blob + size; at = next) {
        Message message;
        if (!(next = read_message(at, blob + size, &message))) {
            PyErr_SetString(PyExc_ValueError, NOT_A_BLOB);
            break;
        }
        if (!name.at || name.size != message.user.size || memcmp(name.at, message.user.at, name.size)) {
            name = message.user;
            if (!append(&rows, &(Row){.name_hash = xxh3(name.at, name.size), .start = at - blob}, sizeof(Row))) break;
        }
        ((Row *)(rows.at + rows.size))[-1].size += next - at;
    }
    PyObject *answer = PyErr_Occurred() ? NULL : bytes_of(&rows);
    PyMem_Free(rows.at);
    return answer;
}

static PyMethodDef functions[] = {{"runs", runs, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.speakers", .m_methods = functions};

PyMODINIT_FUNC PyInit_speakers(void) { return PyModuleDef_Init(&definition); }
