/* xxHash's own functions, which the xxhash package has already loaded. __init__.py finds their addresses. */
#pragma once

#include "module.h"

typedef struct {
    uint64_t low, high;
} Hash128;

static uint64_t (*xxh3)(const void *data, size_t size);
static Hash128 (*keyed_xxh3)(const void *data, size_t size, const void *secret, size_t secret_size);

#define GOLDEN 0x9E3779B97F4A7C15ULL /* 2**64 over the golden ratio, which scatters neighbouring numbers */

/* Differs in each process, so that nobody can write messages that crowd into one place. No order depends on it. */
static uint64_t secret[24];

static inline Hash128 secret_hash(const void *data, size_t size) { return keyed_xxh3(data, size, secret, sizeof secret); }

/* SplitMix64's one-to-one scramble. */
static inline uint64_t mixed(uint64_t number) {
    number = (number ^ number >> 30) * 0xBF58476D1CE4E5B9ULL;
    number = (number ^ number >> 27) * 0x94D049BB133111EBULL;
    return number ^ number >> 31;
}

/* A module that hashes must run this as it starts. */
static inline int find_hashes(PyObject *module) {
    for (int i = 0; i < (int)Py_ARRAY_LENGTH(secret); i++) { /* Python's hashes of texts are keyed for the same reason */
        PyObject *text = PyUnicode_FromFormat("secret %d", i);
        if (!text) return -1;
        secret[i] = PyObject_Hash(text);
        Py_DECREF(text);
    }
    PyObject *package = PyImport_ImportModule("shoal.native");
    PyObject *found = package ? PyObject_CallMethod(package, "hash_addresses", NULL) : NULL;
    unsigned long long plain, keyed;
    int is_found = found && PyArg_ParseTuple(found, "KK", &plain, &keyed);
    if (is_found) xxh3 = (void *)(uintptr_t)plain, keyed_xxh3 = (void *)(uintptr_t)keyed;
    Py_XDECREF(package), Py_XDECREF(found);
    return is_found - 1;
}
