"""The three things that a window holds, and their one canonical encoding.

Equal records encode to equal bytes, so a window is a set of byte strings and copies merge by equality.
In byte order, all records of one kind are adjacent, and so are all messages of one name.
"""

import unicodedata
from collections.abc import Iterable

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray


class Message(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=0):
    """One message under one folded name. `ts` is always a float, in epoch seconds."""

    user: str
    id: str
    ts: float
    room: str
    text: str


class Alias(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=1):
    """From `ts` on, the folded name `user` belongs to the person known as `same_as`."""

    user: str
    ts: float
    same_as: str


class Heard(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=2):
    """`relay` sighted something in the slot that starts at `ts`."""

    relay: str
    ts: float


Record = Message | Alias | Heard

encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Record).decode

# An encoding starts with its array's length and its tag.
MESSAGE_PREFIX = encode(Message("", "", 0.0, "", ""))[:2]
ALIAS_PREFIX = encode(Alias("", 0.0, ""))[:2]
HEARD_PREFIX = encode(Heard("", 0.0))[:2]


def fold(name: str) -> str:
    """The form in which names compare."""
    return unicodedata.normalize("NFKC", unicodedata.normalize("NFKC", name).casefold())


def stable_hash(text: str) -> int:
    """64 bits that are the same on every machine. A name's lane is its hash modulo the number of lanes."""
    return xxhash.xxh3_64_intdigest(text.encode())


def stable_hashes(texts: Iterable[str]) -> NDArray[np.uint64]:
    """`stable_hash` of each text."""
    return np.fromiter(map(xxhash.xxh3_64_intdigest, map(str.encode, texts)), np.uint64)


def mixed(numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """A one-to-one scramble (SplitMix64's), so that sums of related numbers do not collide."""
    numbers = (numbers ^ (numbers >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    numbers = (numbers ^ (numbers >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return numbers ^ (numbers >> np.uint64(31))
