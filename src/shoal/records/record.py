"""The five things that a window holds, and their one canonical encoding.

Equal records encode to equal bytes, so a window is a set of byte strings and copies merge by equality.
A saved message also says who reported it (sightings.py and marks.py), which is left out of that.
In byte order, all records of one kind are adjacent, and so are all messages of one name and layout.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import cast

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from shoal.records.facts import Facts, Family, Kind, values_in
from shoal.records.folding import fold as fold
from shoal.records.folding import stable_hash as stable_hash
from shoal.records.spelling import nick_and_spelling


class Stub(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=0):
    """The front of a message, which decodes without its text. `user` is folded, and `ts` is in epoch seconds."""

    user: str
    id: str
    ts: float


class Message(Stub, frozen=True):
    """A line of chat. `shown` holds its `nick`, `sent_as` and `facts`, as spelling.py and facts.py describe."""

    room: str
    text: str
    shown: str = ""

    @property
    def nick(self) -> str:
        """The name that the speaker showed, as it was spelt, or empty."""
        return nick_and_spelling(self.shown)[0]

    @property
    def sent_as(self) -> str:
        """The `user` as its sender gave it, capitals included."""
        return nick_and_spelling(self.shown)[1] or self.user

    @property
    def facts(self) -> Facts:
        """Those of this copy. Another may have others."""
        return Facts.of(self.shown)

    @property
    def essence(self) -> tuple[str, str, str, str]:
        """Copies that agree in this pool their facts."""
        return self.user, self.id, self.room, self.text


def pooled_facts(copies: Iterable[bytes]) -> dict[tuple[str, str, str, str], Facts]:
    """Of these encoded messages, by their essences."""
    shown = defaultdict[tuple[str, str, str, str], set[str]](set)
    for each in map(decode_message, copies):
        shown[each.essence].add(each.shown)
    return {essence: Facts.united(map(Facts.of, some)) for essence, some in shown.items()}


def decode_messages(blob: bytes, count: int) -> list[Message]:
    """So many, end to end. With an array's header before them, one call decodes them all."""
    return _decode_messages(b"\xdd" + count.to_bytes(4) + blob)


class Alias(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=1):
    """From `ts` on, the folded name `user` belongs to the person known as `same_as`."""

    user: str
    ts: float
    same_as: str


class Heard(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=2):
    """`relay` sighted something in the slot that starts at `ts`."""

    relay: str
    ts: float


class Stamp(msgspec.Struct, array_like=True, frozen=True, order=True, gc=False, tag=3):
    """`relay` gave the time `ts` to the message with this hash. In heavy traffic only a sample of sightings leave one.

    It goes wherever the messages of `name_hash` do, so that all the stamps of one message meet.
    """

    message: int
    relay: str
    ts: float
    name_hash: int = 0


class Presence(msgspec.Struct, array_like=True, frozen=True, gc=False, tag=5):
    """`user` joined or left `room`. It is no message, so no table has a row for it.

    `shown` is as a message's, with no nick. It also holds the `id` and the `kind`, which keeps the fields so few that
    these records sort before all messages.
    """

    user: str
    ts: float
    room: str
    shown: str

    @property
    def id(self) -> str:
        return values_in(self.shown)[Family.ID][0]

    @property
    def kind(self) -> Kind:
        return cast(Kind, values_in(self.shown)[Family.KIND][0])

    @property
    def sent_as(self) -> str:
        return nick_and_spelling(self.shown)[1] or self.user

    @property
    def facts(self) -> Facts:
        return Facts.of(self.shown)


Record = Message | Alias | Heard | Stamp | Presence

encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Record).decode
decode_message = msgspec.msgpack.Decoder(Message).decode
_decode_messages = msgspec.msgpack.Decoder(list[Message]).decode
decode_presence = msgspec.msgpack.Decoder(Presence).decode
decode_stub = msgspec.msgpack.Decoder(Stub).decode

# An encoding starts with its array's length and its tag. Release 0.1.0 stored messages without the `nick`.
MARKED_PREFIX = b"\x98\x00"  # of a message with one more field (marks.py)
SIGHTED_PREFIX = b"\x99\x00"  # of one with two more (sightings.py)
MESSAGE_PREFIXES = b"\x96\x00", encode(Message("", "", 0.0, "", ""))[:2], MARKED_PREFIX, SIGHTED_PREFIX
ALIAS_PREFIX = encode(Alias("", 0.0, ""))[:2]
HEARD_PREFIX = encode(Heard("", 0.0))[:2]
STAMP_PREFIX = encode(Stamp(0, "", 0.0))[:2]
PRESENCE_PREFIX = encode(Presence("", 0.0, "", ""))[:2]
NOTES_PREFIX = b"\x93\x04"  # of further sightings of saved messages, which only an open window's batches have

_MIXING = (np.uint64(30), np.uint64(0xBF58476D1CE4E5B9)), (np.uint64(27), np.uint64(0x94D049BB133111EB))
_LAST_SHIFT = np.uint64(31)


def stable_hashes(texts: Iterable[str]) -> NDArray[np.uint64]:
    """`stable_hash` of each text."""
    return np.fromiter(map(xxhash.xxh3_64_intdigest, map(str.encode, texts)), np.uint64)


def mixed(numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """A one-to-one scramble (SplitMix64's), so that sums of related numbers do not collide."""
    numbers = np.array(numbers, np.uint64)
    for shift, odd in _MIXING:
        numbers ^= numbers >> shift
        numbers *= odd
    numbers ^= numbers >> _LAST_SHIFT
    return numbers
