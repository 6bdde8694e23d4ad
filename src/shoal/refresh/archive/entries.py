"""What is stored of results: the ledger's head, a pointer for each version, and the object that it points to."""

from typing import Literal

import msgspec

from shoal.windows.seal.seals import Stored
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy

HEAD = "head"


class Head(msgspec.Struct, frozen=True, kw_only=True):
    """Only the lead changes it, by compare-and-swap, so a lead that has been replaced can publish nothing.

    Ranges are named by their end. `done` is the newest published, and `latest` its newest version. Late records in
    windows before `reviewed` have been looked at, except in the `unsealed` ones. `stale` ranges are due to be made
    again now, in that order, and `deferred` ones after the next refresh; `gapped` ones have missing windows.
    """

    format: Literal[1] = 1
    lead: str = ""
    term: int = 0
    claimed_for: int = 0
    version: int = 0
    oldest: int = 1
    latest: int = 0
    done: int = 0
    reviewed: int = 0
    unsealed: tuple[Window, ...] = ()
    stale: tuple[int, ...] = ()
    deferred: tuple[int, ...] = ()
    gapped: tuple[int, ...] = ()


class Pointer(Stored, frozen=True, kw_only=True):
    """`missing` includes the windows before the range whose aliases could not be read."""

    version: int
    start: int
    end: int
    read_through: int
    digest: str
    signature: str
    missing: tuple[Window, ...] = ()

    @property
    def key(self) -> str:
        return pointer_key(self.version)

    @property
    def serial(self) -> int:
        return self.version

    @property
    def copies(self) -> list[Copy]:
        return [Copy("result", self.lane, self.version, self.digest)]


class Published(msgspec.Struct):
    """The stored object. The result stays encoded, since most readers only pass it on."""

    format: Literal[1]
    result: msgspec.Raw
    memory: msgspec.Raw


def pointer_key(version: int) -> str:
    return f"result/{version:012}"


def range_key(end: int) -> str:
    return f"range/{max(end, 0):012}"
