"""Arrays as bytes. Long arrays of integers are packed: keys and counts are most of what the analysis sends."""

import functools
import math
import threading

import msgspec
import numpy as np
import zstandard

from shoal.arrays import Array
from shoal.native import numbers

PACK_FROM_BYTES = 512
MAX_BYTES = 1 << 32
_KINDS = "biufSU"
_SQUEEZE_LEVEL = 9
_FORMS_KEPT = 4096


class _Zstd(threading.local):
    """Making a context costs as much as using it on a small value."""

    def __init__(self) -> None:
        self.compress = zstandard.ZstdCompressor(_SQUEEZE_LEVEL).compress
        self.decompress = zstandard.ZstdDecompressor().decompress


_zstd = _Zstd()
_encode = msgspec.msgpack.Encoder().encode
_decode_form = msgspec.msgpack.Decoder(tuple[str, tuple[int, ...]]).decode


def squeezed(payloads: list[bytes]) -> bytes:
    """For many small values that repeat each other."""
    return _zstd.compress(_encode(payloads))


def unsqueezed(data: bytes) -> list[bytes]:
    if not 0 <= zstandard.frame_content_size(data) <= MAX_BYTES:
        raise ValueError("squeezed values do not say a size that is allowed")
    return msgspec.msgpack.decode(_zstd.decompress(data), type=list[bytes])


def is_worth_packing(array: Array) -> bool:
    return array.nbytes >= PACK_FROM_BYTES and array.dtype.kind in "biu" and array.flags.aligned


def plain(array: Array) -> bytes:
    """The items as they are. Most arrays are tiny and their forms repeat, so each form's header is made once."""
    return _header(array.dtype, array.shape) + array.tobytes()


def from_plain(data: memoryview) -> Array:
    end = data[0] + 1
    dtype, shape, size = _form(data[1:end].tobytes())
    if len(data) - end != size:
        raise ValueError("an array's body does not fit its shape")
    return np.ndarray(shape, dtype, bytearray(data[end:]))


@functools.lru_cache(_FORMS_KEPT)
def _header(dtype: np.dtype[np.generic], shape: tuple[int, ...]) -> bytes:
    if dtype.kind not in _KINDS:
        raise TypeError(f"An array of {dtype} cannot travel between seats.")
    form = _encode((dtype.str, shape))
    return bytes([len(form)]) + form


@functools.lru_cache(_FORMS_KEPT)
def _form(header: bytes) -> tuple[np.dtype[np.generic], tuple[int, ...], int]:
    name, shape = _decode_form(header)
    dtype, count = _allowed(name, shape)
    return dtype, shape, count * dtype.itemsize


def _allowed(name: str, shape: tuple[int, ...]) -> tuple[np.dtype[np.generic], int]:
    dtype, count = np.dtype(name), math.prod(shape)
    if dtype.kind not in _KINDS or not 0 <= count * dtype.itemsize <= MAX_BYTES:
        raise ValueError(f"{count} items of {dtype} are not allowed")
    return dtype, count


def pack(array: Array) -> bytes:
    dtype = array.dtype
    size = -dtype.itemsize if dtype.kind == "i" else dtype.itemsize
    return _header(dtype, array.shape) + numbers.pack(array.ravel(), size)


def unpack(data: memoryview) -> Array:
    end = data[0] + 1
    dtype, shape, _ = _form(data[1:end].tobytes())
    numbers.unpack(data[end:], array := np.empty(shape, dtype), dtype.itemsize)
    return array
