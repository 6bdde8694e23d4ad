"""What is stored of results: the ledger's head, a pointer for each version, and the object that it points to."""

from typing import Literal

import msgspec

from shoal.refresh.archive.head import ClockFindings, VersionNumbers
from shoal.refresh.result import FIRST_LONG, is_long
from shoal.windows.seal.seals import Stored
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy

HEAD, LONG_HEAD = "head", "long"

MOST_MISSING = 256  # so that a pointer fits in one write to the ledger with the head


class Head(ClockFindings, frozen=True, kw_only=True):
    """Only the `lead` changes it, by compare-and-swap, so a lead that has been replaced can publish nothing.

    Each claim has a new `term`, and is `claimed_for` the range that ends then.
    """

    format: Literal[1] = 1
    lead: str = ""
    term: int = 0
    claimed_for: int = 0


class LongHead(VersionNumbers, frozen=True, kw_only=True):
    """The head of the long results. An erasure raises its `term`, so that none which was begun before is published.

    The newest was begun after the periods' version `as_of`, at this `erasure_step`, and has these `inputs` and stored
    `records` in so many `hours`. `failure` says why the range that ends at `failed_end` could not be analysed.
    """

    format: Literal[1] = 1
    oldest: int = FIRST_LONG
    term: int = 0
    as_of: int = 0
    erasure_step: int = 0
    inputs: str = ""
    records: int = 0
    hours: int = 0
    has_gaps: bool = False
    awaits_until: int = 0  # as in the newest one's coverage
    failed_end: int = 0
    failure: str | None = None

    def number_after(self, version: int) -> int:
        return max(super().number_after(version), 0 if version else self.oldest)


class Pointer(Stored, frozen=True, kw_only=True):
    """`missing` includes the windows before the range whose aliases could not be read.

    It lists only the newest. `more_missing` counts the rest, which the result itself lists.
    A long result expires with the periods' version `as_of`.
    """

    version: int
    start: int
    end: int
    read_through: int
    digest: str
    signature: str
    missing: tuple[Window, ...] = ()
    more_missing: int = 0
    as_of: int = 0
    failure: str | None = None
    interim: bool = False

    @property
    def key(self) -> str:
        return pointer_key(self.version)

    @property
    def serial(self) -> int:
        return self.version

    @property
    def copies(self) -> list[Copy]:
        return [Copy("long" if is_long(self.version) else "result", self.lane, self.version, self.digest)]


class Published(msgspec.Struct, omit_defaults=True):
    """The stored object. The result stays encoded, since most readers only pass it on.

    `twinned` has a hash of each copy in the range whose message counts over a horizon before it.
    """

    format: Literal[1]
    result: msgspec.Raw
    memory: msgspec.Raw
    twinned: bytes = b""


def pointer_key(version: int) -> str:
    return f"result/{version:012}"


def range_key(end: int) -> str:
    return f"range/{max(end, 0):012}"
