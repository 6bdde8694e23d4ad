"""What a sender may say of a message or a join besides its words: `tags`, `created` and `via`.

They are appended to the record's `shown`, as its spelling is (spelling.py). So they are saved, sealed, backed up and
erased with their record, and a record that has none pays nothing. Each is a letter for its family, its size in two
bytes of seven bits, and its value. Then come the size of them all, in three such bytes, and `END`.
native/facts.h writes this form, and native/record.h reads it.

A tag may stand for an address. Show its value only in an investigator's audited read.
"""

from collections.abc import Iterable
from enum import IntEnum
from typing import Annotated, Literal

import msgspec

END = "\0\t"
SIZE_BYTES = 3

HIDDEN = "[hidden]"  # in place of a tag, where its value may not be shown

Kind = Literal["message", "join", "part"]
Tag = Annotated[str, msgspec.Meta(min_length=1, max_length=1024)]


class Family(IntEnum):
    CREATED = ord("c")
    ID = ord("i")  # this and the next two are only a join's or a part's
    KIND = ord("k")
    ROOM = ord("r")  # only in columns
    TAG = ord("t")
    VIA = ord("v")


class Facts(msgspec.Struct, frozen=True, omit_defaults=True):
    """`tags` are distinct and in order, `created` is when the account was made, and `via` names a bridge."""

    tags: tuple[str, ...] = ()
    created: int | None = None
    via: str | None = None

    @classmethod
    def of(cls, shown: str) -> "Facts":
        found = values_in(shown)
        created, via = (found.get(family, [None])[0] for family in (Family.CREATED, Family.VIA))
        return cls(tuple(found.get(Family.TAG, ())), int(created) if created else None, via)

    @classmethod
    def united(cls, copies: Iterable["Facts"]) -> "Facts":
        """What a message's copies say between them. Where they disagree, it takes the least."""
        tags, created, via = set[str](), set[int | None](), set[str | None]()
        for each in copies:
            tags.update(each.tags)
            created.add(each.created)
            via.add(each.via)
        return cls(tuple(sorted(tags)), min(filter(None, created), default=None), min(filter(None, via), default=None))

    @property
    def fields(self) -> dict[str, object]:
        """As a sender would give them."""
        return dict(msgspec.to_builtins(self))


def split_off(shown: str) -> tuple[str, bytes]:
    """What comes before the facts, and their bytes."""
    if not shown.endswith(END):
        return shown, b""
    high, middle, low = (both := shown[: -len(END)].encode())[-SIZE_BYTES:].rjust(SIZE_BYTES, b"\x7f")
    start = len(both) - SIZE_BYTES - (high << 14 | middle << 7 | low)
    return (both[:start].decode(), both[start:-SIZE_BYTES]) if start >= 0 else (shown, b"")


def values_in(shown: str) -> dict[int, list[str]]:
    """By their families."""
    facts, at, found = split_off(shown)[1], 0, dict[int, list[str]]()
    while at < len(facts):
        family, high, low = facts[at : (start := at + 3)]
        found.setdefault(family, []).append(facts[start : (at := start + (high << 7 | low))].decode())
    return found
