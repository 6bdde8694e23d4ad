/* What every module needs. Arrays reach C as buffers. The caller makes the outputs too, so C checks only their sizes. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__ || __SIZEOF_POINTER__ != 8
#error "Shoal's native modules need a 64-bit, little-endian processor"
#endif

/* Where the loader can choose, a loop is also built for processors with AVX2 and its shifts and bit counts. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define HOT __attribute__((target_clones("arch=x86-64-v3", "default"), flatten))
#else
#define HOT
#endif

#define ITEMS(buffer, type) ((size_t)(buffer).len / sizeof(type))

/* Defines the module shoal.native.`name` with these functions. Unless it is NULL, `start` runs on import. */
#define MODULE(name, start, ...)                                                                             \
    PyMODINIT_FUNC PyInit_##name(void) {                                                                     \
        static PyMethodDef functions[] = {__VA_ARGS__, {NULL}};                                              \
        static PyModuleDef_Slot slots[] = {{Py_mod_exec, start}, {0}};                                       \
        static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "shoal.native." #name, .m_methods = functions}; \
        definition.m_slots = slots + !slots[0].value;                                                        \
        return PyModuleDef_Init(&definition);                                                                \
    }
#define FUNCTION(name) {#name, name, METH_VARARGS, NULL}
#define FUNCTION_OF_ONE(name) {#name, name, METH_O, NULL}

static inline uint64_t load64(const uint8_t *at) {
    uint64_t value;
    memcpy(&value, at, sizeof value);
    return value;
}

/* Sets an error, with or without the GIL, and gives NULL. */
static __attribute__((cold, unused)) PyObject *raised(PyObject *type, const char *complaint) {
    PyGILState_STATE gil = PyGILState_Ensure();
    if (complaint) PyErr_SetString(type, complaint);
    else PyErr_SetNone(type);
    PyGILState_Release(gil);
    return NULL;
}

static inline PyObject *no_memory(void) { return raised(PyExc_MemoryError, NULL); }

#define LONG_BYTES (1 << 18) /* less is done sooner than a busy process would give the GIL back */
#define LONG_IN_THREAD_BYTES (1 << 14) /* any thread but the first, which runs the event loop, can afford to wait for it */

static inline PyThreadState *release_gil(size_t bytes) {
    bool is_long = bytes >= LONG_BYTES || (bytes >= LONG_IN_THREAD_BYTES && PyThreadState_GetID(PyThreadState_Get()) > 1);
    return is_long ? PyEval_SaveThread() : NULL;
}

static inline void take_gil(PyThreadState *state) {
    if (state) PyEval_RestoreThread(state);
}

/* Releases the buffers and passes `result` on. If that is NULL, the error is `complaint` unless one is set. */
static inline PyObject *released(Py_buffer *buffers, size_t count, PyObject *result, const char *complaint) {
    while (count--) PyBuffer_Release(buffers + count);
    if (!result && !PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, complaint);
    return result;
}
