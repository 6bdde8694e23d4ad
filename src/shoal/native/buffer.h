/* Bytes that grow at their end. Only `bytes_of` needs the GIL. PyMem_RawFree frees them. */
#pragma once

#include "module.h"

typedef struct {
    uint8_t *at;
    size_t size, room;
} Buffer;

/* Makes room for `more` bytes, or raises MemoryError. */
static inline bool reserve(Buffer *buffer, size_t more) {
    if (buffer->at && buffer->room - buffer->size >= more) return true;
    size_t room = Py_MAX(2 * buffer->room, buffer->size + more);
    uint8_t *at = PyMem_RawRealloc(buffer->at, room);
    if (!at) return no_memory();
    buffer->at = at, buffer->room = room;
    return true;
}

static inline bool append(Buffer *buffer, const void *data, size_t size) {
    if (!reserve(buffer, size)) return false;
    memcpy(buffer->at + buffer->size, data, size);
    buffer->size += size;
    return true;
}

static inline PyObject *bytes_of(const Buffer *buffer) {
    return PyBytes_FromStringAndSize((const char *)buffer->at, buffer->size);
}
