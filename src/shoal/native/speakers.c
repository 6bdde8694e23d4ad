/* Finds each name's messages in a blob, its nicks, and its bytes. */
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

/* Reads a record, and gives its account: None unless it is a message or an alias. */
static PyObject *account_of(const uint8_t *at, const uint8_t *end, const uint8_t **next) {
    double ts;
    Span name;
    if (!(*next = read_record(at, end, &ts))) return PyErr_Format(PyExc_ValueError, NOT_A_BLOB);
    bool is_alias = at[0] == FIXARRAY + ALIAS_FIELDS && at[1] == ALIAS_TAG;
    if (!is_alias && !is_message(at, end)) Py_RETURN_NONE;
    if (!read_string(at + 2, *next, &name)) return PyErr_Format(PyExc_ValueError, NOT_A_BLOB);
    return PyLong_FromUnsignedLongLong(xxh3(name.at, name.size) + is_alias);
}

/* What a dict of byte counts has for an account, or -1 with an error set. */
static Py_ssize_t spent_by(PyObject *account, PyObject *spent) {
    PyObject *bytes = PyDict_GetItemWithError(spent, account);
    return bytes ? PyLong_AsSsize_t(bytes) : PyErr_Occurred() ? -1 : 0;
}

static void charge(PyObject *account, PyObject *spent, Py_ssize_t more) {
    Py_ssize_t before = spent_by(account, spent);
    PyObject *after = before < 0 ? NULL : PyLong_FromSsize_t(before + more);
    if (after) PyDict_SetItem(spent, account, after);
    Py_XDECREF(after);
}

static PyObject *admit(PyObject *module, PyObject *args) {
    const uint8_t *blob, *next;
    Py_ssize_t size, most, row_bytes;
    PyObject *spent, *account, *refused;
    if (!PyArg_ParseTuple(args, "y#O!nn", &blob, &size, &PyDict_Type, &spent, &most, &row_bytes)) return NULL;
    if (!(refused = PyFrozenSet_New(NULL))) return NULL;
    Buffer kept = {0};
    for (const uint8_t *at = blob; at < blob + size && !PyErr_Occurred(); at = next) {
        if (!(account = account_of(at, blob + size, &next))) break;
        if (spent_by(account, spent) >= most) PySet_Add(refused, account);
        else append(&kept, at, next - at);
        Py_DECREF(account);
    }
    for (const uint8_t *at = kept.at; at && at < kept.at + kept.size && !PyErr_Occurred(); at = next) {
        if (!(account = account_of(at, kept.at + kept.size, &next))) break;
        if (account != Py_None) charge(account, spent, next - at + row_bytes);
        Py_DECREF(account);
    }
    PyObject *answer = PyErr_Occurred() ? NULL : Py_BuildValue("NO", bytes_of(&kept), refused);
    PyMem_Free(kept.at);
    Py_DECREF(refused);
    return answer;
}

static PyMethodDef functions[] = {
    {"runs", runs, METH_VARARGS, NULL},
    {"nicks", nicks, METH_VARARGS, NULL},
    {"admit", admit, METH_VARARGS, NULL},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.speakers", .m_methods = functions};

PyMODINIT_FUNC PyInit_speakers(void) { return PyModuleDef_Init(&definition); }
