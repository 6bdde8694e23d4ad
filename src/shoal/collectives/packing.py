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
_FEW_MATCHES = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6)
"""Nearly all the gain is from coding common bytes in fewer bits, so little time goes on looking for repeats."""


class _Packed(msgspec.Struct, array_like=True, gc=False):
    """One plane is the items. Two, and the `body`, are from `numbers.split`."""

    dtype: str
    shape: tuple[int, ...]
    planes: tuple[memoryview, ...]
    body: memoryview = memoryview(b"")
    shift: int = 0
    ascending: bool = False
    below: int = 0


class _Zstd(threading.local):
    """Making a context costs as much as using it on a small array."""

    def __init__(self) -> None:
        self._compress = zstandard.ZstdCompressor(compression_params=_FEW_MATCHES).compress
        self._decompress = zstandard.ZstdDecompressor().decompress

    def packed(self, plane: bytes) -> memoryview:
        return memoryview(self._compress(plane))

    def unpacked(self, plane: memoryview, most: int) -> bytes:
        if not 0 <= zstandard.frame_content_size(plane) <= most:
            raise ValueError("an array's body does not fit its shape")
        return self._decompress(plane)


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(_Packed).decode
_decode_form = msgspec.msgpack.Decoder(tuple[str, tuple[int, ...]]).decode
_zstd = _Zstd()


def squeezed(payloads: list[bytes]) -> bytes:
    """For many small values that repeat each other."""
    return zstandard.compress(_encode(payloads), _SQUEEZE_LEVEL)


def unsqueezed(data: bytes) -> list[bytes]:
    return msgspec.msgpack.decode(_zstd.unpacked(memoryview(data), MAX_BYTES), type=list[bytes])


def is_worth_packing(array: Array) -> bool:
    return array.nbytes >= PACK_FROM_BYTES and array.dtype.kind in "biu"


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
    if dtype.itemsize == 1:
        return _encode(_Packed(dtype.str, array.shape, (_zstd.packed(array.tobytes()),)))
    symbols, lows, bits, shift, ascending, below = numbers.split(array.ravel(), dtype.itemsize)
    planes = _zstd.packed(symbols), _zstd.packed(lows)
    return _encode(_Packed(dtype.str, array.shape, planes, memoryview(bits), shift, ascending, below))


def unpack(data: memoryview) -> Array:
    packed = _decode(data)
    dtype, count = _allowed(packed.dtype, packed.shape)
    planes = [_zstd.unpacked(plane, count) for plane in packed.planes]
    if len(planes) == 1:
        return np.frombuffer(planes[0], dtype).reshape(packed.shape).copy()
    array, (symbols, lows) = np.empty(packed.shape, dtype), planes
    numbers.join(symbols, lows, packed.body, packed.shift, packed.ascending, packed.below, array, dtype.itemsize)
    return array
