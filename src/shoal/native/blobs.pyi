"""A blob is canonical records end to end. Bytes that are not raise ValueError."""

from collections.abc import Iterable

import msgspec

def count(blobs: Iterable[bytes], /) -> int:
    """How many records they hold in all."""

def split(blob: bytes, /) -> list[bytes]: ...
def rows(blob: bytes, /) -> bytes:
    """A Row for each record, with only its `ts`, `start` and `size`, and the `name_hash` of any `user`."""

def slot_runs(blob: bytes, window_s: int, /) -> bytes:
    """A Row for each run of records in one slot, with only its `start`, its `size` and its first record's `ts`."""

def sent_as_hashes(blob: bytes, /) -> bytes:
    """The stable hash of each message's `sent_as`, in 64 bits. Other records are passed over."""

def facts(blob: bytes, /) -> bytes:
    """For each fact, its record's number and its family in 32 bits each, and its value in 64. See `FactColumns`."""

def nicks(blob: bytes, /) -> set[tuple[str, str]]:
    """Each name with each nick that its messages show. Other records are passed over."""

def ordered(blob: bytes, /) -> bytes:
    """The distinct records, in byte order. Of those that differ only in their marks, the first."""

def starting_with(ordered: bytes, prefix: bytes, /) -> bytes: ...
def listed(blob: bytes, /) -> bytes:
    """As a MessagePack list of byte strings, which is how batches and sealed objects hold records."""

def unlisted(listed: bytes | msgspec.Raw, /) -> bytes: ...
