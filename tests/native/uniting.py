"""Sighted messages in plain Python, as in docs/internals/formats.md, and the native code checked against that."""

import contextlib
import struct
from collections import Counter, defaultdict

import msgspec
import numpy as np

from shoal.native import blobs, sightings
from shoal.native.copies import RecordSet, distinct
from shoal.records.marks import NO_RELAY, mark_for
from shoal.records.record import NOTES_PREFIX, Message, decode, encode
from shoal.records.sightings import Sightings, only, relay_counts, united
from shoal.records.table import Columns, Table

WINDOW_S = 150


def bits(ts):
    return struct.unpack("<Q", struct.pack("<d", ts))[0]


def record_of(body, seen):
    """`body` is a message with no time, and `seen` has pairs of a mark and a time."""
    marks, times = zip(*sorted(set(seen)), strict=True)
    in_ms = len(set(times)) > 1 and all(round(ts * 1000) / 1000 == ts for ts in times)
    numbers = [round(ts * 1000) if in_ms else bits(ts) for ts in times]
    width = -(-(max(numbers) - min(numbers)).bit_length() // 8)
    packed = b"".join(mark.to_bytes(4, "little") for mark in marks)
    packed += b"".join((number - min(numbers)).to_bytes(width, "little") for number in numbers)
    return encode((0, body.user, body.id, min(times), body.room, body.text, body.shown, width + 16 * in_ms, packed))


def records_of(reports):
    """One for each message in each slot."""
    seen = defaultdict(set)
    for body, mark, ts in reports:
        seen[body, ts // WINDOW_S].add((mark, ts))
    return [record_of(body, some) for (body, _), some in seen.items()]


def reports_in(blob):
    found = Sightings.of_blob(blob)
    bodies = [msgspec.structs.replace(each, ts=0.0) for each in map(decode, blobs.split(blob)) if type(each) is Message]
    return list(zip(map(bodies.__getitem__, found.owner), found.mark.tolist(), found.ts.tolist(), strict=True))


def some_reports(rng, records):
    bodies = [msgspec.structs.replace(each, ts=0.0) for each in map(decode, records[:6]) if type(each) is Message]
    reports = []
    for body in [*bodies, Message("u", "1", 0.0, "", ""), Message("u", "1", 0.0, "", "", "nick")]:
        at, spread = rng.choice((0.001, 140.0, 1.8e9, 1.8e9 + 149)), rng.choice((0, 0.2, 3, 400))
        digits = rng.choice(([0], [3], [3, 3, 3, 6], [9]))
        for _ in range(rng.choice((1, 1, 2, 20, 70))):
            mark = rng.choice((NO_RELAY, mark_for(f"r{rng.randrange(30)}")))
            reports.append((body, mark, round(at + rng.uniform(0, spread), rng.choice(digits))))
    return reports


def in_batches(rng, reports):
    """With repeats, and each batch united or not."""
    batches = defaultdict(list)
    for each in reports + rng.sample(reports, len(reports) // 2):
        batches[rng.randrange(4)].append(each)
    return [
        b"".join(records_of(some) if rng.random() < 0.5 else (records_of([each])[0] for each in some))
        for some in batches.values()
    ]


def check_uniting(rng, others, damaged):
    reports = some_reports(rng, others)
    records, batches = records_of(reports), in_batches(rng, reports)
    parts = [*batches, *others]
    rng.shuffle(parts)
    assert sorted(blobs.split(united(b"".join(parts), WINDOW_S))) == sorted(records + others)
    assert distinct(b"".join(records * 2)) == b"".join(records)
    _check_reading(rng, records, others, set(reports))
    noted = _check_owner(rng, batches, records)

    seen = RecordSet()
    seen.hold(batches[0])
    calls = sightings.expanded, sightings.tallied, sightings.timeless, Columns.of, seen.noted, seen.lacking, seen.hold
    for whole in b"".join(records), noted:
        broken = bytearray(damaged(rng, whole) if rng.random() < 0.3 else whole)
        for _ in range(2 * bool(broken)):
            broken[rng.randrange(len(broken))] = rng.choice((0, 1, 8, 15, 16, 0x99, 255, rng.randrange(256)))
        for call in *calls, lambda blob, whole=whole: united(blob + whole, WINDOW_S), _every_other:
            with contextlib.suppress(ValueError):
                call(bytes(broken))


def _every_other(blob):
    return only(blob, np.arange(len(Sightings.of_blob(blob).ts)) % 2 == 0)


def _check_reading(rng, records, others, reports):
    blob = b"".join(records)
    listed = reports_in(blob)
    assert set(listed) == reports and len(listed) == len(reports)
    marks, counts = relay_counts([blob, b"", blob])
    assert dict(zip(marks.tolist(), counts.tolist(), strict=True)) == Counter(mark for _, mark, _ in listed * 2)
    assert sightings.plain(b"".join(others + records)) == b"".join(map(encode, map(decode, others + records)))
    assert sightings.timeless(blob) == b"".join(encode(msgspec.structs.replace(decode(r), ts=-1.0)) for r in records)

    old = reports_in(b"".join(others))
    keep = np.array([rng.random() < 0.6 for _ in listed] + [True] * len(old), np.bool_)
    left = records_of(each for each, stays in zip(listed, keep, strict=False) if stays)
    assert only(b"".join(records + others), keep) == b"".join(left + others)

    summary, each = Table.of([*others, *records]).summary(), [reports_in(record) for record in records]
    assert summary.last.tolist() == [ts for _, _, ts in old] + [max(ts for _, _, ts in some) for some in each]
    assert summary.count.tolist() == [1] * len(old) + list(map(len, each))
    assert summary.is_old.tolist() == [True] * len(old) + [False] * len(each)
    assert summary.is_unnamed.tolist() == [True] * len(old) + [some[-1][1] == NO_RELAY for some in each]


def _check_owner(rng, batches, records):
    """An owner saves each sighting once, and each message's text once in each slot. Returns what it saves."""
    sets, saved, known = defaultdict(RecordSet), [], set()
    for batch in batches:
        by_slot = defaultdict(bytes)
        for record in blobs.split(united(batch, WINDOW_S)):
            by_slot[decode(record).ts // WINDOW_S] += record
        for slot, blob in by_slot.items():
            fresh = sets[slot].lacking(blob)
            assert fresh == b"".join(records_of(each for each in reports_in(blob) if each not in known))
            assert (sets[slot].meet(blob), sets[slot].meet(blob), sets[slot].lacking(blob)) == (fresh, b"", fresh)
            saved += blobs.split(sets[slot].noted(fresh))
            sets[slot].hold(fresh)
            known.update(reports_in(fresh))
    notes = [record for record in saved if record.startswith(NOTES_PREFIX)]
    assert len(saved) - len(notes) == len(records)
    rng.shuffle(saved)
    cut = rng.randrange(len(saved) + 1)
    first_half = united(b"".join(saved[:cut]), WINDOW_S)
    assert sorted(blobs.split(united(b"".join([first_half, *saved[cut:], *notes]), WINDOW_S))) == sorted(records)
    return b"".join(saved)
