"""A segment's bytes: each distinct term of up to 64 objects, with a bit for each object that has it.

The terms are in order of their fingerprints, and are cut into buckets by the top bits. A bucket is a section of the
file, so a look-up reads a few kilobytes. The first section lists the objects' digests.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from shoal.arrays.runs import firsts, ranges
from shoal.native import joining, splitting
from shoal.windows.segments.terms import FINGERPRINT_BITS, Numbers, ObjectTerms

OBJECT_BITS = 6
MOST_OBJECTS = 1 << OBJECT_BITS
_SHOWING_BITS = 64 - FINGERPRINT_BITS - OBJECT_BITS  # of a key to sort by, for the showing's place among them all


class Postings(NamedTuple):
    """Terms, as in `ObjectTerms`. Bit n of a term's `objects` says whether the segment's object n has it."""

    fingerprints: Numbers
    showings: Numbers
    objects: Numbers


class _TermBucket(msgspec.Struct, array_like=True):
    """Each pair is a column of numbers. `planes` has each term's first byte of objects, and then the next."""

    gaps: tuple[bytes, bytes]
    showings: tuple[bytes, bytes]
    planes: bytes


def _buckets_of(fingerprints: Numbers, buckets: int) -> Numbers:
    return fingerprints * np.uint64(buckets) >> np.uint64(FINGERPRINT_BITS)


def sections_with(fingerprints: Numbers, buckets: int) -> list[int]:
    return [1 + bucket for bucket in np.unique(_buckets_of(fingerprints, buckets)).tolist()]


def digests_in(first_section: bytes) -> list[str]:
    return first_section.decode().split()


def sections_of(terms: Mapping[str, ObjectTerms], buckets: int) -> list[bytes]:
    """A segment of the objects with these digests, in their order."""
    fingerprints, showings, objects = _inverted(list(terms.values()))
    planes = objects.view(np.uint8).reshape(-1, objects.itemsize)[:, : -(-len(terms) // 8)].T
    compress = zstandard.ZstdCompressor(
        compression_params=zstandard.ZstdCompressionParameters(compression_level=1, min_match=7)
    ).compress

    def column(numbers: Numbers) -> tuple[bytes, bytes]:
        symbols, bits = splitting.numbers(numbers)
        return compress(symbols), bits

    def section(part: slice) -> bytes:
        gaps = column(np.diff(fingerprints[part], prepend=np.uint64(0)))
        shown = column(showings[part]) if showings[part].any() else (b"", b"")
        return msgspec.msgpack.encode(_TermBucket(gaps, shown, compress(planes[:, part].tobytes())))

    edges = np.searchsorted(_buckets_of(fingerprints, buckets), np.arange(buckets + 1, dtype=np.uint64))
    return [" ".join(terms).encode(), *(section(slice(*each)) for each in pairwise(edges.tolist()))]


def _inverted(each_object: Sequence[ObjectTerms]) -> Postings:
    fingerprints, showings = ObjectTerms.joined(each_object)
    distinct, nicks = np.union1d(showings[showings > 0], np.uint64(0)), np.flatnonzero(showings)
    keys = fingerprints << np.uint64(_SHOWING_BITS)
    keys[nicks] |= np.searchsorted(distinct, showings[nicks]).view(np.uint64)
    numbers = np.repeat(np.arange(len(each_object), dtype=np.uint8), [len(each.showings) for each in each_object])
    keys = np.sort(keys << np.uint64(OBJECT_BITS) | numbers)
    starts = np.flatnonzero(firsts(terms := keys >> np.uint64(OBJECT_BITS)))
    objects = np.bitwise_or.reduceat(np.uint64(1) << (keys & np.uint64(MOST_OBJECTS - 1)), starts)
    fingerprints, places = np.divmod(terms[starts], np.uint64(1 << _SHOWING_BITS))
    return Postings(fingerprints, distinct[places], objects)


def _postings(section: bytes, zstd: zstandard.ZstdDecompressor) -> Postings:
    def column(packed: bytes, bits: bytes) -> Numbers:
        joining.numbers(symbols := zstd.decompress(packed), bits, numbers := np.empty(len(symbols), np.int64))
        return numbers.view(np.uint64)

    bucket = msgspec.msgpack.decode(section, type=_TermBucket)
    fingerprints = np.cumsum(column(*bucket.gaps))
    objects = np.zeros_like(fingerprints)
    if count := len(objects):
        planes = np.frombuffer(zstd.decompress(bucket.planes), np.uint8).reshape(-1, count)
        objects.view(np.uint8).reshape(count, -1).T[: len(planes)] = planes
    return Postings(fingerprints, column(*bucket.showings) if bucket.showings[0] else np.zeros_like(objects), objects)


def postings_of(wanted: Numbers, buckets: Iterable[bytes]) -> list[tuple[int, int]]:
    """The showing and the objects of each term in these buckets whose fingerprint is wanted."""
    found, zstd = list[tuple[int, int]](), zstandard.ZstdDecompressor()
    for fingerprints, showings, objects in (_postings(each, zstd) for each in buckets):
        if len(fingerprints):
            near = wanted[wanted.searchsorted(fingerprints[0]) : wanted.searchsorted(fingerprints[-1], "right")]
            first = fingerprints.searchsorted(near)
            hits = ranges(first, fingerprints.searchsorted(near, "right") - first)
            found += zip(showings[hits].tolist(), objects[hits].tolist(), strict=True)
    return found


def terms_by_object(sections: Sequence[bytes]) -> dict[str, ObjectTerms]:
    """Undoes `sections_of`, so that segments are merged and thinned without reading their objects again."""
    zstd = zstandard.ZstdDecompressor()
    postings = Postings(*map(np.concatenate, zip(*(_postings(each, zstd) for each in sections[1:]), strict=True)))

    def terms_of(number: int) -> ObjectTerms:
        own = np.flatnonzero(postings.objects & np.uint64(1 << number))
        return ObjectTerms(postings.fingerprints[own], postings.showings[own])

    return {digest: terms_of(number) for number, digest in enumerate(digests_in(sections[0]))}
