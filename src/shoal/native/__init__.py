"""The measured hot spots, in C. Each .c file is one module, and its .pyi file says what it does."""

import ctypes
from importlib import import_module


def hash_addresses() -> tuple[int | None, ...]:
    """For hashing.h. The xxhash package ships no header, but its extension exports the whole C library."""
    library = ctypes.CDLL(import_module("xxhash._xxhash").__file__)
    functions = library.XXH3_64bits, library.XXH3_128bits_withSecret
    return tuple(ctypes.cast(function, ctypes.c_void_p).value for function in functions)
