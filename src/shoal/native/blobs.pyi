"""A blob is canonical records end to end. Bytes that are not raise ValueError."""

from collections.abc import Iterable

import msgspec

def count(blobs: Iterable[bytes], /) -> int:
    """How many records they hold in all."""

def split(blob: bytes, /) -> list[bytes]: ...
def times(blob: bytes, /) -> bytes:
    """Each record's `ts`, as float64."""

def ordered(blob: bytes, /) -> bytes:
    """The distinct records, in byte order."""

def starting_with(ordered: bytes, prefix: bytes, /) -> bytes: ...
def listed(blob: bytes, /) -> bytes:
    """As a MessagePack list of byte strings, which is how batches and sealed objects hold records."""

def unlisted(listed: bytes | msgspec.Raw, /) -> bytes: ...
