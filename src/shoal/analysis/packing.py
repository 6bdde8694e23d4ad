"""Arrays as bytes. Long arrays of integers are packed: keys and counts are most of what the analysis sends."""

import math
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

PACK_FROM_BYTES = 2048
MAX_BYTES = 1 << 32
_KINDS = "biufSU"
_LEVEL = 1


class _Packed(msgspec.Struct, array_like=True):
    """`body` is the items as they are or, with `planes`, their lowest bytes, next lowest and so on, compressed."""

    dtype: str
    shape: tuple[int, ...]
    body: memoryview
    planes: int = 0
    deltas: bool = False


_decoder = msgspec.msgpack.Decoder(_Packed)


def pack(array: NDArray[Any]) -> bytes:
    if array.dtype.kind not in _KINDS:
        raise TypeError(f"An array of {array.dtype} cannot travel between seats.")
    if array.dtype.kind not in "biu" or array.nbytes < PACK_FROM_BYTES:
        return msgspec.msgpack.encode(_Packed(array.dtype.str, array.shape, memoryview(array.tobytes())))
    numbers = array.ravel().view(f"<u{array.itemsize}")
    deltas = bool((numbers[1:] > numbers[:-1]).all())
    if deltas:
        numbers = np.ediff1d(numbers, to_begin=numbers[:1])
    planes = max(1, (int(numbers.max()).bit_length() + 7) // 8)
    by_plane = np.ascontiguousarray(numbers.view(np.uint8).reshape(len(numbers), -1).T[:planes])
    body = memoryview(zstandard.compress(by_plane.data, _LEVEL))
    return msgspec.msgpack.encode(_Packed(array.dtype.str, array.shape, body, planes, deltas))


def unpack(data: memoryview) -> NDArray[Any]:
    packed = _decoder.decode(data)
    dtype, count = np.dtype(packed.dtype), math.prod(packed.shape)
    if dtype.kind not in _KINDS or not 0 <= count * dtype.itemsize <= MAX_BYTES:
        raise ValueError(f"{count} items of {dtype} are not allowed")
    if not packed.planes:
        return np.frombuffer(packed.body, dtype).reshape(packed.shape).copy()
    if packed.planes > dtype.itemsize or zstandard.frame_content_size(packed.body) != count * packed.planes:
        raise ValueError("an array's body does not fit its shape")
    by_plane = np.frombuffer(zstandard.decompress(packed.body), np.uint8).reshape(packed.planes, count)
    by_item = np.zeros((count, dtype.itemsize), np.uint8)
    for at, plane in enumerate(by_plane):
        by_item[:, at] = plane
    numbers = by_item.view(f"<u{dtype.itemsize}").ravel()
    if packed.deltas:
        np.cumsum(numbers, out=numbers)
    return numbers.view(dtype).reshape(packed.shape)
