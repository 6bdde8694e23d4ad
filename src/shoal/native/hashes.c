/* Hashes of many texts or numbers at once. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "xxh3.h"

static PyObject *of_texts(PyObject *module, PyObject *args) {
    PyObject *texts;
    if (!PyArg_ParseTuple(args, "O!", &PyList_Type, &texts)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(texts);
    PyObject *hashes = PyByteArray_FromStringAndSize(NULL, count * sizeof(uint64_t));
    for (Py_ssize_t i = 0; hashes && i < count; i++) {
        Py_ssize_t size;
        const char *text = PyUnicode_AsUTF8AndSize(PyList_GET_ITEM(texts, i), &size);
        if (text) ((uint64_t *)PyByteArray_AS_STRING(hashes))[i] = xxh3(text, size);
        else Py_CLEAR(hashes);
    }
    return hashes;
}

static PyObject *mix(PyObject *module, PyObject *args) {
    Py_buffer numbers;
    if (!PyArg_ParseTuple(args, "w*", &numbers)) return NULL;
    for (uint8_t *at = numbers.buf, *end = at + numbers.len / 8 * 8; at < end; at += 8) {
        uint64_t number = load64(at);
        number = (number ^ number >> 30) * 0xBF58476D1CE4E5B9ULL;
        number = (number ^ number >> 27) * 0x94D049BB133111EBULL;
        number ^= number >> 31;
        memcpy(at, &number, sizeof number);
    }
    PyBuffer_Release(&numbers);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {{"of_texts", of_texts, METH_VARARGS, NULL}, {"mix", mix, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "shoal.native.hashes", .m_methods = functions};

PyMODINIT_FUNC PyInit_hashes(void) { return PyModuleDef_Init(&definition); }
