/* xxHash's own functions, which the xxhash package has already loaded. __init__.py finds their addresses. */
#pragma once

#include "module.h"

typedef struct {
    uint64_t low, high;
} Hash128;

static uint64_t (*xxh3)(const void *data, size_t size);
static Hash128 (*keyed_xxh3)(const void *data, size_t size, const void *secret, size_t secret_size);

/* A module that hashes must run this as it starts. */
static inline int find_hashes(PyObject *module) {
    PyObject *package = PyImport_ImportModule("shoal.native");
    PyObject *found = package ? PyObject_CallMethod(package, "hash_addresses", NULL) : NULL;
    unsigned long long plain, keyed;
    int is_found = found && PyArg_ParseTuple(found, "KK", &plain, &keyed);
    if (is_found) xxh3 = (void *)(uintptr_t)plain, keyed_xxh3 = (void *)(uintptr_t)keyed;
    Py_XDECREF(package), Py_XDECREF(found);
    return is_found - 1;
}
