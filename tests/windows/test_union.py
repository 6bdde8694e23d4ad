"""Sealing and reading in memory that follows one slot's distinct records."""

import io
import random
import tracemalloc
from unittest.mock import Mock

import msgspec
import pytest

from shoal.native import blobs
from shoal.native.copies import RecordSet
from shoal.records.record import Alias, Message, encode
from shoal.records.sightings import sighted
from shoal.windows.seal import union as unions
from shoal.windows.seal.contents import digest_of, pack, unpack
from shoal.windows.seal.seals import LatePart, Seal, as_runs
from shoal.windows.seal.sources import sources_of
from shoal.windows.seal.union import Union
from shoal.windows.settings import Settings, Window

SETTINGS, WINDOW = Settings(lanes=1, window_s=10, every_s=60, horizon_s=60), Window(0, 10_000)


def messages(slot, count, size=100):
    return [encode(Message(f"u{n % 50}", f"{slot}-{n}", slot * 10.0 + n % 10, "#a", "x" * size)) for n in range(count)]


@pytest.fixture
def small(monkeypatch):
    for name in ("UNMERGED_BYTES", "UNSPILLED_BYTES", "SMALL_PART_BYTES"):
        monkeypatch.setattr(unions, name, 200_000)


@pytest.mark.usefixtures("small")
def test_a_large_window_of_copies_in_any_order_is_sealed_in_little_memory(tmp_path):
    by_slot = {slot: messages(slot, 1000) for slot in range(WINDOW.slot - 40, WINDOW.slot + 1)}
    alias = Alias("u1", (WINDOW.slot - 7) * 10.0, "u2")
    records = [encode(alias), *(record for some in by_slot.values() for record in some)] * 5
    random.Random(0).shuffle(records)
    batches = [blobs.listed(b"".join(records[first : first + 500])) for first in range(0, len(records), 500)]
    union = Union(WINDOW, SETTINGS, lambda: (tmp_path / "scratch").open("w+b"))
    tracemalloc.start()
    for batch in batches:
        union.add([batch], frozenset())
    parts = [union.pack_late(slots) for slots in union.late_stretches()]
    packed, (_, peak) = union.pack(), tracemalloc.get_traced_memory()
    tracemalloc.stop()
    union.close()
    assert peak < sum(map(len, batches)) / 10
    found = {slot: unpack(part.stored).messages for part in parts for slot in part.slots}
    assert found | {WINDOW.slot: unpack(packed.main).messages} == {slot: sorted(some) for slot, some in by_slot.items()}
    assert (unpack(packed.aliases).aliases, packed.late, packed.late_alias) == ([alias], (), WINDOW.slot - 7)


@pytest.mark.parametrize(("slots", "parts"), [(600, 100), (9000, 750)])
def test_a_trickle_over_many_slots_makes_a_part_for_each_period_and_a_small_seal(slots, parts):
    union = Union(WINDOW, SETTINGS, io.BytesIO)
    union.add([blobs.listed(b"".join(messages(slot, 1)[0] for slot in range(slots)))], frozenset())
    stretches = union.late_stretches()
    assert (len(stretches), [slot for some in stretches for slot in some]) == (parts, list(range(slots)))
    most = (LatePart(2 * 10**9, 2 * 10**9, 10**8, "0" * 32),) * unions.MOST_PARTS
    assert len(msgspec.json.encode(most)) < 80_000


async def test_only_the_wanted_times_are_fetched_and_their_copies_merged():
    stored, fetched = {}, []

    def put(slot, records):
        blob = pack(Window(0, slot), records, SETTINGS).main
        stored[digest_of(blob)] = blob
        return digest_of(blob)

    def seal(slot, **fields):
        return Seal(lane=0, slot=slot, owner="a", holders=("a",), late=as_runs([3, 50]), **fields)

    async def fetch(digest, holders, lane):
        fetched.append(digest)
        return stored[digest]

    def parts(slot):
        return tuple(LatePart(own, own, slot, put(slot, messages(own, slot))) for own in (3, 50))

    seals = [seal(slot, records=2 * slot, digest="none", parts=parts(slot)) for slot in (100, 101, 102)]
    seals += [seal(slot, records=9, digest=put(slot, messages(3, 4) + messages(50, 5))) for slot in (98, 99)]
    sources = sources_of(seals, range(48, 54), SETTINGS)
    read = [unpack(await source.fetch(Mock(fetch=fetch))).messages for source in sources]
    assert read == [sorted(messages(50, 5)), sorted(messages(50, 102))]
    assert fetched == [seals[3].digest, seals[4].digest, *(each.parts[1].digest for each in seals[:3])]


@pytest.mark.parametrize("kept_bytes", [0, 1 << 20])
def test_notes_find_their_late_messages_whichever_is_taken_or_packed_first(monkeypatch, kept_bytes):
    monkeypatch.setattr(unions, "UNSPILLED_BYTES", kept_bytes)
    said = [Message("ann", id, 0.0, "#a", "hello") for id in ("packed before", "taken after", "erased")]
    first, second = ([sighted(each, [by]) for each in said] for by in (("r0", 50.0), ("r1", 51.5)))
    (owner := RecordSet()).hold(b"".join(first))
    union, parts = Union(WINDOW, SETTINGS, io.BytesIO), []
    for batch in first[0], owner.noted(b"".join(second)), first[1]:
        union.add([blobs.listed(batch)], frozenset())
        parts += [unpack(union.pack_late(slots).stored).messages for slots in union.late_stretches()]
    assert parts == [[first[0]], [second[0]], [sighted(said[1], [("r0", 50.0), ("r1", 51.5)])]]
    assert not union.pack().records
