"""Arrays as bytes. Long arrays of integers are packed: keys and counts are most of what the analysis sends."""

import math
import threading
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

PACK_FROM_BYTES = 2048
MAX_BYTES = 1 << 32
_KINDS = "biufSU"
_LEVEL = 1
_TIERS = {1: (1,), 2: (1, 1), 4: (1, 2, 1), 8: (1, 2, 1, 2, 2)}
"""For each size of integer, the bytes in each of its tiers, from the lowest."""


class _Packed(msgspec.Struct, array_like=True):
    """`body` is the items as they are or, if `tiered`, compressed tiers.

    Ascending items are a `first` and the tiers of their gaps, less `shift` zero bits. Compressing those gains little.
    """

    dtype: str
    shape: tuple[int, ...]
    body: memoryview
    tiered: bool = False
    first: int | None = None
    shift: int = 0


class _Zstd(threading.local):
    """Making a context costs as much as using it on a small array."""

    def __init__(self) -> None:
        self.compress = zstandard.ZstdCompressor(_LEVEL).compress
        self.decompress = zstandard.ZstdDecompressor().decompress


_decoder = msgspec.msgpack.Decoder(_Packed)
_zstd = _Zstd()


def pack(array: NDArray[Any]) -> bytes:
    if array.dtype.kind not in _KINDS:
        raise TypeError(f"An array of {array.dtype} cannot travel between seats.")
    if array.dtype.kind not in "biu" or array.nbytes < PACK_FROM_BYTES:
        return msgspec.msgpack.encode(_Packed(array.dtype.str, array.shape, memoryview(array.tobytes())))
    numbers = array.ravel().view(f"<u{array.itemsize}")
    if not (numbers[1:] > numbers[:-1]).all():
        body = memoryview(_zstd.compress(_tiers(numbers)))
        return msgspec.msgpack.encode(_Packed(array.dtype.str, array.shape, body, True))
    gaps = numbers[1:] - numbers[:-1]
    used_bits = int(np.bitwise_or.reduce(gaps))
    shift = (used_bits & -used_bits).bit_length() - 1
    gaps >>= shift
    body = memoryview(_tiers(gaps))
    return msgspec.msgpack.encode(_Packed(array.dtype.str, array.shape, body, True, int(numbers[0]), shift))


def unpack(data: memoryview) -> NDArray[Any]:
    packed = _decoder.decode(data)
    dtype, count = np.dtype(packed.dtype), math.prod(packed.shape)
    if dtype.kind not in _KINDS or not 0 <= count * dtype.itemsize <= MAX_BYTES:
        raise ValueError(f"{count} items of {dtype} are not allowed")
    if not packed.tiered:
        return np.frombuffer(packed.body, dtype).reshape(packed.shape).copy()
    if dtype.kind not in "biu" or count < 2:
        raise ValueError(f"{count} items of {dtype} cannot be in tiers")
    if packed.first is None:
        if not 0 < zstandard.frame_content_size(packed.body) <= count * (dtype.itemsize + 1):
            raise ValueError("an array's body does not fit its shape")
        numbers = _from_tiers(memoryview(_zstd.decompress(packed.body)), count, dtype.itemsize)
    else:
        gaps = _from_tiers(packed.body, count - 1, dtype.itemsize)
        numbers = np.empty(count, gaps.dtype)
        numbers[0] = packed.first
        np.left_shift(gaps, packed.shift, out=numbers[1:])
        np.cumsum(numbers, out=numbers)
    return numbers.view(dtype).reshape(packed.shape)


def _tiers(numbers: NDArray[Any]) -> bytes:
    """Each number's lowest tier, then a bit for each that says whether it has more; then the same for those."""
    *lower, top = _TIERS[numbers.itemsize]
    parts = []
    for width in lower:
        if not len(numbers):
            break
        has_more = numbers >= 1 << 8 * width
        parts += [numbers.astype(f"<u{width}").data, np.packbits(has_more).data]
        numbers = numbers.take(has_more.nonzero()[0]) >> 8 * width
    return b"".join([*parts, numbers.astype(f"<u{top}").data])


def _from_tiers(body: memoryview, count: int, itemsize: int) -> NDArray[Any]:
    *lower, top = _TIERS[itemsize]
    tiers, at = [], 0
    for width in lower:
        if not count:
            break
        low = np.frombuffer(body, f"<u{width}", count, at)
        bits = np.frombuffer(body, np.uint8, -(-count // 8), at + low.nbytes)
        has_more = np.unpackbits(bits, count=count).view(bool).nonzero()[0]
        tiers.append((low, has_more))
        at, count = at + low.nbytes + bits.nbytes, len(has_more)
    if len(body) != at + count * top:
        raise ValueError("an array's body does not fit its shape")
    numbers = np.frombuffer(body, f"<u{top}", count, at).astype(f"<u{itemsize}")
    for low, has_more in reversed(tiers):
        high, numbers = numbers << 8 * low.itemsize, low.astype(numbers.dtype)
        high |= numbers.take(has_more)
        numbers[has_more] = high
    return numbers
