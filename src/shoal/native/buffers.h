/* Arrays reach C as buffers. The caller makes the outputs too, so all that C must check is their sizes. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <stdbool.h>
#include <stdint.h>

/* Where the loader can choose, a loop is also built for processors with AVX2 and its shifts and bit counts. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define HOT __attribute__((target_clones("arch=x86-64-v3", "default"), flatten))
#else
#define HOT
#endif

#define ITEMS(buffer, type) ((size_t)(buffer).len / sizeof(type))

/* Releases the buffers and passes `result` on. If that is NULL, the error is `complaint` unless one is set. */
static inline PyObject *released(Py_buffer *buffers, size_t count, PyObject *result, const char *complaint) {
    while (count--) PyBuffer_Release(buffers + count);
    if (!result && !PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, complaint);
    return result;
}
