"""Values as bytes between seats: MessagePack, extended with arrays, tuples and long integers."""

from typing import Any

import msgspec
import numpy as np
import zstandard
from msgspec.msgpack import Ext

from shoal.collectives import packing
from shoal.runtime import timeline

FORMAT = b"\x06"
_ARRAY, _SCALAR, _TUPLE, _LONG, _PACKED = range(5)
_PLAIN = {type(None), bool, float, str, bytes}


class MalformedPayload(ValueError):
    """The bytes are not a value that `encode` wrote."""


def encode(value: object, *, packed: bool = True) -> bytes:
    """Structs travel as builtins, for the receiver to `msgspec.convert`; everything else keeps its type.

    Arrays are better not `packed` in a payload that will be squeezed, since packing hides their repeats.
    """
    with timeline.sending():
        return FORMAT + msgspec.msgpack.encode(_extended(value, packed))


def decode(payload: bytes) -> Any:
    if payload[:1] != FORMAT:
        raise MalformedPayload("A seat sent a payload in an unknown format.")
    try:
        with timeline.sending():
            return _unpack(memoryview(payload)[1:])
    except (
        ValueError,
        IndexError,
        TypeError,
        SyntaxError,
        OverflowError,
        RecursionError,
        zstandard.ZstdError,
    ) as error:
        raise MalformedPayload(f"A seat sent a malformed payload: {error}") from error


def _extended(value: object, packed: bool) -> object:
    if type(value) in _PLAIN:
        return value
    if isinstance(value, np.ndarray):
        return (
            Ext(_PACKED, packing.pack(value))
            if packed and packing.is_worth_packing(value)
            else Ext(_ARRAY, packing.plain(value))
        )
    match value:
        case np.generic():
            return Ext(_SCALAR, packing.plain(np.asarray(value)))
        case int():
            fits = -(2**63) <= value < 2**64
            return value if fits else Ext(_LONG, value.to_bytes(value.bit_length() // 8 + 1, "little", signed=True))
        case list():
            return value if set(map(type, value)) <= _PLAIN else [_extended(item, packed) for item in value]
        case tuple():
            return Ext(_TUPLE, msgspec.msgpack.encode(_extended(list(value), packed)))
        case dict():
            return {_plain_key(key): _extended(item, packed) for key, item in value.items()}
        case msgspec.Struct():
            return value
    raise TypeError(f"A {type(value).__name__} cannot travel between seats.")


def _plain_key(key: object) -> object:
    return key.item() if isinstance(key, np.generic) else key


def _unpack(data: memoryview) -> Any:
    return _decoder.decode(data)


def _unpack_extension(code: int, data: memoryview) -> object:
    if code == _ARRAY:
        return packing.from_plain(data)
    if code == _PACKED:
        return packing.unpack(data)
    if code == _SCALAR:
        return packing.from_plain(data)[()]
    if code == _TUPLE:
        return tuple(_unpack(data))
    if code == _LONG:
        return int.from_bytes(data, "little", signed=True)
    raise ValueError(f"extension {code} is unknown")


_decoder = msgspec.msgpack.Decoder(ext_hook=_unpack_extension)
