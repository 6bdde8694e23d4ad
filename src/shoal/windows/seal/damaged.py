"""Reads what is left in a file of windows that fails its digest. Nothing shows whether the damage changed a record."""

import contextlib
import re
from collections.abc import Iterator

import msgspec
import zstandard

from shoal.native import blobs
from shoal.records.record import HEARD_PREFIX
from shoal.windows.seal.contents import Contents, records_in
from shoal.windows.seal.salvage import lines_of

_UNREADABLE = ValueError, LookupError, OverflowError, MemoryError, msgspec.MsgspecError, zstandard.ZstdError


def lines_by_object(file: bytes) -> Iterator[list[bytes] | None]:
    """For the object, or each of a pack's, the lines that can be sent again. None if it cannot be unpacked.

    It does not need a pack's table. What looks like an object's start may lie within one, and is then passed over.
    """
    stop, starts = 0, [each.start() for each in re.finditer(re.escape(zstandard.FRAME_HEADER), file)]
    for start in (each for each in starts or [0] if each >= stop):
        try:
            (frame := zstandard.ZstdDecompressor().decompressobj()).decompress(memoryview(file)[start:])
            stop = len(file) - len(frame.unused_data) if frame.eof else start
            records = blobs.split(records_in(file[start:stop]))
        except _UNREADABLE:
            yield None
        else:
            yield list(_lines_in(records))


def _lines_in(records: list[bytes]) -> Iterator[bytes]:
    """One record at a time, so that a spoilt one costs no other."""
    relays = set[str]()
    for record in records:
        with contextlib.suppress(*_UNREADABLE):
            if record.startswith(HEARD_PREFIX):
                relays.update(each.relay for each in Contents.of(record).heard)
            else:
                yield from list(lines_of(Contents.of(record), relays, 0))
