/* Finds each name's messages in a blob, its nicks, and whose each record is. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "buffer.h"
#include "record.h"
#include "row.h"

static bool is_same(Span one, Span other) { return one.size == other.size && !memcmp(one.at, other.at, one.size); }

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
        if (!name.at || !is_same(name, message.user)) {
            name = message.user;
            if (!append(&rows, &(Row){.name_hash = xxh3(name.at, name.size), .start = at - blob}, sizeof(Row))) break;
        }
        ((Row *)(rows.at + rows.size))[-1].size += next - at;
    }
    PyObject *answer = PyErr_Occurred() ? NULL : bytes_of(&rows);
    PyMem_Free(rows.at);
    return answer;
}

static PyObject *nicks(PyObject *module, PyObject *args) {
    const uint8_t *blob;
    Py_ssize_t size;
    PyObject *pairs;
    if (!PyArg_ParseTuple(args, "y#", &blob, &size) || !(pairs = PySet_New(NULL))) return NULL;
    Message message, last = {0};
    for (const uint8_t *at = blob, *next; at < blob + size && !PyErr_Occurred(); at = next) {
        double ts;
        if (!(next = read_message(at, blob + size, &message))) {
            if (!(next = read_record(at, blob + size, &ts))) PyErr_SetString(PyExc_ValueError, NOT_A_BLOB);
        } else if (message.nick.size && !(is_same(message.nick, last.nick) && is_same(message.user, last.user))) {
            last = message;
            PyObject *pair = Py_BuildValue("s#s#", last.user.at, last.user.size, last.nick.at, last.nick.size);
            if (pair) PySet_Add(pairs, pair);
            Py_XDECREF(pair);
        }
    }
    if (PyErr_Occurred()) Py_CLEAR(pairs);
    return pairs;
}

static PyObject *rows(PyObject *module, PyObject *args) {
    const uint8_t *blob;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#", &blob, &size)) return NULL;
    Buffer all = {0};
    for (const uint8_t *at = blob, *next; at < blob + size; at = next) {
        Row row = {.start = at - blob};
        Span name;
        if (!(next = read_record(at, blob + size, &row.ts))) {
            PyErr_SetString(PyExc_ValueError, NOT_A_BLOB);
            break;
        }
        row.size = next - at;
        if (at[1] <= ALIAS_TAG && read_string(at + 2, next, &name)) row.name_hash = xxh3(name.at, name.size);
        if (!append(&all, &row, sizeof row)) break;
    }
    PyObject *answer = PyErr_Occurred() ? NULL : bytes_of(&all);
    PyMem_Free(all.at);
    return answer;
}

static PyMethodDef functions[] = {
    {"runs", runs, METH_VARARGS, NULL},
    {"nicks", nicks, METH_VARARGS, NULL},
    {"rows", rows, METH_VARARGS, NULL},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.speakers", .m_methods = functions};

PyMODINIT_FUNC PyInit_speakers(void) { return PyModuleDef_Init(&definition); }
