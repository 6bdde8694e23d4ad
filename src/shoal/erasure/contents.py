"""Stored objects without a person. Each function gives None if there was nothing to take out. They run in a child."""

from typing import NamedTuple

import msgspec
import zstandard

from shoal.access.audit import batch_without
from shoal.casework.case import KeptCase
from shoal.casework.case_json import case_from
from shoal.casework.case_store import packed_case
from shoal.casework.erasing import case_without
from shoal.casework.member_list import MemberList
from shoal.casework.verdicts.entries import decode_segment
from shoal.native import blobs
from shoal.refresh.archive.entries import Published
from shoal.refresh.archive.erasing import ResealedWindows, published_without
from shoal.refresh.archive.memory import Memory
from shoal.refresh.result import Result
from shoal.windows.erasures import Erased
from shoal.windows.rows import are_sent, rows_of, tags_of
from shoal.windows.seal.contents import records_in, stored
from shoal.windows.settings import Window


class Thinned(NamedTuple):
    """A window's object, and how many messages, joins, parts or aliases it has lost."""

    blob: bytes
    lost: int
    is_empty: bool


def of_window(blob: bytes, window: Window, erased: Erased) -> Thinned | None:
    if (kept := erased.from_blob(records := records_in(blob))) is records:
        return None
    kept = blobs.ordered(kept)
    return Thinned(stored(window, kept), _counted(records) - _counted(kept), not kept)


def _counted(records: bytes) -> int:
    return int(are_sent(tags_of(records, rows_of(records))).sum())


def of_result(blob: bytes, erased: Erased, resealed: ResealedWindows) -> bytes | None:
    left = published_without(value := zstandard.decompress(blob), erased, resealed)
    return None if left is value else zstandard.compress(left, 1)


def predates(blob: bytes, erased: Erased) -> bool:
    """Whether a result names them for a range that had ended when they were erased, as no later one can."""
    published = msgspec.json.decode(zstandard.decompress(blob), type=Published)
    result = msgspec.json.decode(published.result, type=Result)
    named = [(each.user, result.end) for each in result.capped.loudest]
    named += [(name, result.end) for name in result.members]
    named += [(name, result.start) for track in result.tracking.values() for name in track.left]
    for known in msgspec.json.decode(published.memory, type=Memory).groups:
        named += [(name, seen.end) for seen in known.appearances for name in known.roster(seen)]
    return any(end <= each.until and each.is_member(name, end) for each in erased.each for name, end in named)


def of_audit(blob: bytes, erased: Erased) -> bytes | None:
    left = batch_without(value := zstandard.decompress(blob), erased)
    return None if left is value else zstandard.compress(left)


def of_member_list(blob: bytes, number: int, erased: Erased) -> bytes | None:
    member_list = msgspec.json.decode(zstandard.decompress(blob), type=MemberList)
    return None if (left := member_list.without(erased)) == member_list else packed_case(left, number)


def of_segment(blob: bytes, number: int, erased: Erased) -> bytes | None:
    segment = decode_segment(zstandard.decompress(blob))
    return None if (left := segment.without(erased)) == segment else left.packed(number)


def of_case(
    blob: bytes, number: int, erased: Erased, resealed: ResealedWindows
) -> tuple[bytes, KeptCase | None] | None:
    """With what its pointer is to say, which is None if nobody is left in it."""
    case = case_from(zstandard.decompress(blob))
    if (left := case_without(case, erased, resealed)) == case:
        return None
    return (packed_case(left, number), KeptCase.of(left)) if left else (b"", None)
