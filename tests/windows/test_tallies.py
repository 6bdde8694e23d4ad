"""An owner's filter of copies, its quotas, and what it puts off."""

import itertools
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from shoal.native import blobs
from shoal.native.copies import distinct
from shoal.records.parse import parse
from shoal.records.record import Alias, Message, encode
from shoal.records.reported import notes_on, relays_of
from shoal.records.sightings import Sightings, sighted
from shoal.runtime import memory as memory_module
from shoal.windows.calendar import Page
from shoal.windows.erasures import Erased
from shoal.windows.save import tallies
from shoal.windows.save.quota import Quota, exemptions, name_bytes
from shoal.windows.seal.contents import pack, unpack
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import EarlierTiming, Settings, Window
from shoal.windows.store.interface import Batches, Bookmark
from tests.identity.test_older_records import saved
from tests.support.cluster import json_lines
from tests.support.scripted import sighting

SETTINGS = Settings(lanes=1)
FIRST, LAST = Window(0, 600), Window(0, 605)  # of a period


def said(slot, names, each=1, size=100, tag=""):
    return b"".join(
        encode(Message(name, f"{tag}{n}", slot * 150.0, "#a", "x" * size)) for name in names for n in range(each)
    )


@pytest.fixture
def owner(monkeypatch):
    """Saves records on a node with so much memory, and gives how many were new and the limits that were met."""

    def start(memory, known=(), now=(0,), stored=(0,), nodes_here=1, batches=()):
        monkeypatch.setattr(tallies, "memory_limit", lambda: memory)
        page = Page(settings=SETTINGS, first=0, closed=599, floor=0, clock=None)
        calendar = SimpleNamespace(page=page, settings=SETTINGS, urls={"a": ""}, erased=Erased())

        async def read(_, after):
            return Batches(list(map(blobs.listed, batches[after.row :])), True, None, Bookmark(len(batches)))

        disk = SimpleNamespace(size=lambda _: sum(map(len, batches)), read=read)
        seals = Seals(None, calendar, None)
        seals.known.update((Window(each.lane, each.slot), each) for each in known)
        kept = tallies.SlotTallies(
            calendar,
            seals,
            None,
            disk,
            lambda: now[0],
            lambda _: stored[0],
            nodes_here=lambda: nodes_here,
        )

        async def save(window, records, succeeds=True, token=""):
            fresh, refused = await kept.admit(window, records, token)
            for each in fresh if succeeds else ():
                await each.note_saved()
                save.batches.append(each.for_crew)
            return blobs.count(each.records for each in fresh), set(refused.values())

        save.batches = []
        return save

    return start


async def test_many_loud_names_leave_most_of_the_lane_to_ordinary_users(owner):
    save = owner(600 << 20)  # 50 MiB for loud names, 225 for a slot, and a paste of 100 kB counts four times
    pasted = [await save(FIRST, said(600, [f"guest{n}"], 10, 100_000)) for n in range(40)]
    assert pasted == [(10, set())] * 13 + [(0, {"crowded"})] * 27
    crowds = [
        await save(FIRST, said(600, [f"user{turn}-{n}" for n in range(100)], 10), token="t") for turn in range(200)
    ]
    assert crowds == [(1000, set())] * 179 + [(0, {"lane"})] * 21, "a message counts for 1 kB, so that is 175 MiB"
    assert await save(FIRST, said(599, ["guest0"], 10, 100_000)) == (10, set()), "another slot has its own"


async def test_copies_are_charged_once_even_while_their_save_fails(owner):
    save, records = owner(2 << 30), said(500, ["ann"], 100, 100_000)
    assert [await save(FIRST, records, succeeds=False) for _ in range(20)] == [(100, set())] * 20
    assert [await save(FIRST, records) for _ in range(2)] == [(100, set()), (0, set())]


async def test_a_backlog_larger_than_the_filter_keeps_most_of_it_and_is_never_refused(owner):
    save, names = owner(64 << 20), [f"u{n}" for n in range(100)]  # room for about 60 of these slots
    turns = [[await save(FIRST, said(slot, names, 20)) for slot in range(500, 580)] for _ in range(3)]
    assert not any(limits for turn in turns for _, limits in turn)
    assert [sum(new for new, _ in turn) <= 25 * 2000 for turn in turns] == [False, True, True]


async def test_only_a_periods_last_window_puts_backlog_off(owner, monkeypatch):
    monkeypatch.setattr(tallies, "LAST_WINDOW_BYTES_A_SECOND", 1)
    monkeypatch.setattr(tallies, "LEAST_LAST_WINDOW_BYTES", 1000)
    save = owner(2 << 30)
    assert [await save(FIRST, said(slot, ["ann"], 10)) for slot in (1, 2)] == [(10, set())] * 2
    assert [await save(LAST, said(slot, ["ann"], 10)) for slot in (3, 4, 3)] == [
        (10, set()),
        (0, {"later"}),
        (0, set()),
    ]
    assert await save(LAST, said(4, ["ann"]) + said(604, ["ann"]) + said(605, ["ann"])) == (2, {"later"})


@pytest.mark.parametrize(("sealed_mib", "taken"), [(0, 15), (4, 8), (8, 1)])
async def test_a_window_takes_half_of_the_room_that_is_left_for_aliases(owner, sealed_mib, taken):
    lapsed = SimpleNamespace(lane=0, slot=-10_000, alias_bytes=8 << 20)  # kept only for a range that has failed
    sealed = SimpleNamespace(lane=0, slot=599, alias_bytes=sealed_mib << 20, own_records=0)
    save = owner(64 << 20, [lapsed, sealed])  # 8 MiB, and 282 bytes for each

    def renames(turn):
        return b"".join(encode(Alias(f"new{turn:02}-{n:03}", 600 * 150.0, "old")) for n in range(1000))

    answers = [await save(FIRST, renames(turn)) for turn in range(16)]
    assert answers == [(1000, set())] * taken + [(0, {"aliases"})] * (16 - taken)


async def test_twenty_relays_that_report_each_alias_take_only_their_names_room_and_are_sealed_as_one(owner):
    save, blob = owner(64 << 20), b""  # a window has room for 15,000 aliases
    for relay in range(20):
        lines = ({"ts": 90_000, "relay": f"r{relay}", "user": f"new{n}", "same_as": "old"} for n in range(2000))
        parsed = parse(json_lines(lines).encode())
        blob += (records := parsed.blob + b"".join(note for _, note in notes_on(parsed)))
        assert (await save(FIRST, records))[1] == set()
    packed = pack(FIRST, [blob], SETTINGS)
    assert packed.records == 2000
    assert {len(relays_of(each)) for each in unpack(packed.aliases).aliases} == {20}


async def test_a_last_window_takes_only_the_backlog_that_it_can_store_before_its_close(owner):
    now, stored = [606 * 150 - 2], [0]  # time for 4 MiB, and 2 MiB may be left
    save = owner(2 << 30, now=now, stored=stored)
    answers = [await save(LAST, said(slot, ["ann"], 25, 100_000)) for slot in range(4)]
    assert answers == [(25, set())] * 3 + [(0, {"later"})]
    stored[0] = 5_000_000
    assert await save(LAST, said(3, ["ann"], 25, 100_000)) == (25, set())


def restamped(names, each, ts, size=100):
    return b"".join(encode(Message(name, str(n), ts, "#a", "x" * size)) for name in names for n in range(each))


async def test_twenty_relays_that_stamp_their_own_copies_do_not_fill_the_lane(owner):
    save, names = owner(64 << 20), [f"u{n}" for n in range(100)]  # half of the lane is 5,600 such records
    answers = [await save(FIRST, restamped(names, 10, 90_000.9 - relay / 50)) for relay in range(20)]
    assert answers == [(1000, set())] * 20


async def test_a_name_pays_once_for_a_message_however_far_apart_its_copies_are(owner):
    save = owner(64 << 30)
    answers = [await save(FIRST, restamped(["ann"], 100, 90_000.0 + 5 * relay, 100_000)) for relay in range(8)]
    assert answers == [(100, set())] * 8
    assert await save(FIRST, said(600, ["ann"], 400, 100_000, "more")) == (400, set())
    past_the_limit = said(600, ["ann"], 1, 10, "last") + restamped(["ann"], 3, 90_100.0, 100_000)
    assert await save(FIRST, past_the_limit) == (3, {"name"})


async def test_endless_copies_of_one_name_leave_half_of_the_lane_to_others(owner):
    save = owner(600 << 20)
    answers = [await save(FIRST, restamped(["ann"], 100, 90_000 + n / 1000, 100_000)) for n in range(8)]
    assert answers[-1] == (0, {"crowded"})
    assert await save(FIRST, said(600, ["bob"], 10)) == (10, set())


def test_a_names_limit_follows_the_horizon_of_its_slot():
    settings = replace(SETTINGS, horizon_s=3600, earlier_timings=(EarlierTiming(900, 900, 86_400, until=90_000),))
    assert [name_bytes(settings, slot) >> 20 for slot in (599, 600)] == [42, 10]


async def test_each_token_that_floods_a_full_lane_leaves_room_for_the_next(owner):
    save, taken = owner(64 << 20), Counter()
    for token in ("", "first", "second"):
        for turn in range(300):
            new, limits = await save(FIRST, said(600, [f"{token}{turn}-{n}" for n in range(100)]), token=token)
            taken[token] += new
        assert limits == {"lane"}
    assert taken[""] > 6 * taken["first"] > 9 * taken["second"] > 0
    assert await save(FIRST, said(600, ["ann"]), token="third") == (1, set())


async def test_a_name_stays_over_its_quota_when_the_owner_changes(owner, monkeypatch):
    monkeypatch.setattr(tallies, "READ_WAIT_S", None)
    save = owner(64 << 30, batches=[said(600, ["ann"], 500, 100_000)])
    assert await save(FIRST, said(600, ["ann"], tag="more")) == (0, {"name"})


async def test_a_new_owner_of_a_full_lane_refuses_nothing_that_the_last_one_took(owner, monkeypatch):
    monkeypatch.setattr(tallies, "READ_WAIT_S", None)
    save = owner(48 << 20, batches=[said(600, ["ann"], 50, 100_000)])
    assert await save(FIRST, said(600, ["ann"], 2, 100_000)) == (2, set())
    assert await save(FIRST, said(600, ["ann"], 3, 100_000) + said(600, ["bob"])) == (1, {"lane"})


async def test_twenty_relays_whose_stamps_are_seconds_apart_do_not_fill_the_lane(owner):
    save, names = owner(64 << 20), [f"u{n}" for n in range(100)]
    assert [await save(FIRST, restamped(names, 10, 90_000.0 + relay), token="t") for relay in range(20)] == [
        (1000, set())
    ] * 20


@pytest.mark.parametrize(("nodes_here", "saved_again"), [(1, 0), (64, 20_000)])
async def test_the_nodes_of_one_machine_share_its_memory_for_known_copies(owner, monkeypatch, nodes_here, saved_again):
    monkeypatch.setattr(memory_module, "_machine_bytes", lambda: 100 << 20)
    save, records = owner(1 << 30, nodes_here=nodes_here), said(600, [f"user{n}" for n in range(2000)], 10, 10)
    assert [(await save(FIRST, records))[0] for _ in range(2)] == [20_000, saved_again]


async def test_a_refused_line_is_not_reported_as_saved_for_its_copy_from_another_relay(owner):
    save = owner(64 << 30)
    await save(FIRST, said(600, ["ann"], 500, 100_000))
    copies = saved(sighting("late", 90_001, "ann") | {"relay": relay} for relay in "ab")
    assert await save(FIRST, copies) == (0, {"name"})
    assert not exemptions(
        copies, distinct(copies), b"", 600, dict.fromkeys(Quota(600, 1, 1).bill(copies).accounts.tolist(), "name")
    )


def reported(relay, names, each, ts=90_000.0, size=100):
    said = (Message(name, str(n), 0.0, "#a", "x" * size) for name in names for n in range(each))
    return b"".join(sighted(message, [(f"r{relay}", ts + relay / 8)]) for message in said)


async def test_a_further_relay_costs_a_short_note_and_a_repeat_costs_nothing(owner):
    save, names = owner(64 << 20), [f"u{n}" for n in range(100)]
    assert [await save(FIRST, reported(relay, names, 10)) for relay in range(20)] == [(1000, set())] * 20
    assert [await save(FIRST, reported(relay, names, 10)) for relay in range(20)] == [(0, set())] * 20
    assert len(save.batches[0]) > 120_000 and all(len(batch) < 18_000 for batch in save.batches[1:])
    sealed = unpack(pack(FIRST, save.batches[::-1], SETTINGS).main).blob
    assert sealed == unpack(pack(FIRST, (reported(relay, names, 10) for relay in range(20)), SETTINGS).main).blob
    assert (blobs.count([sealed]), len(Sightings.of_blob(sealed).ts)) == (1000, 20_000)


async def test_no_note_refers_to_a_message_whose_save_failed(owner):
    save = owner(64 << 20)
    await save(FIRST, reported(0, ["ann"], 1), succeeds=False)
    await save(FIRST, reported(1, ["ann"], 1))
    await save(FIRST, reported(0, ["ann"], 1))
    assert save.batches[0] == reported(1, ["ann"], 1)
    assert Sightings.of(unpack(pack(FIRST, save.batches, SETTINGS).main).messages).starts.tolist() == [0, 2]


async def test_a_quiet_name_that_many_relays_report_keeps_its_fair_share_of_a_crowded_lane(owner):
    save = owner(600 << 20)
    for relay in range(20):
        await save(FIRST, reported(relay, ["quiet"], 20))
    while await save(FIRST, said(600, [f"guest{len(save.batches)}"], 1, 100_000)) == (1, set()):
        pass
    await save(FIRST, said(600, [f"user{n}" for n in range(1000)]))
    assert [await save(FIRST, reported(relay, ["quiet"], 30)) for relay in range(20)] == [(10, set())] * 20
    assert await save(FIRST, reported(0, ["quiet"], 1000)) == (0, {"crowded"})


@pytest.mark.parametrize("order", ["relay by relay", "together", "newest first"])
async def test_a_backlog_that_outgrows_the_filter_is_not_charged_for_its_copies(owner, order):
    save, names = owner(16 << 20), [f"u{n}" for n in range(100)]  # a slot is assured 2 MiB, and takes a third of that
    sent = list(itertools.product(range(20), range(500, 524)))
    if order != "relay by relay":
        sent.sort(key=lambda each: each[1], reverse=order == "newest first")
    for relay, slot in sent:
        assert await save(FIRST, reported(relay, names, 4, slot * 150.0)) == (400, set())


async def test_nor_is_it_for_the_copies_of_its_aliases(owner):
    save = owner(16 << 20)  # a window has room for 3,700 aliases
    for _, slot in itertools.product(range(20), range(500, 530)):
        renames = b"".join(encode(Alias(f"new{n}", slot * 150.0, "old")) for n in range(100))
        assert (await save(FIRST, renames + said(slot, [f"u{n}" for n in range(100)], 8)))[1] == set()


@pytest.mark.parametrize("slot", [590, 600], ids=["late", "live"])
async def test_a_flood_still_meets_its_limit_beside_such_a_backlog(owner, slot):
    save, names, taken = owner(32 << 20), [f"u{n}" for n in range(100)], 0
    for turn in range(200):
        await save(FIRST, reported(0, names, 8, (300 + turn) * 150.0))
        taken += (await save(FIRST, reported(0, [f"{turn}-{n}" for n in range(100)], 1, slot * 150.0)))[0]
    assert 11_000 < taken < (13_000 if slot == 600 else 19_000), "its limit is 12 MiB, and a message counts for 1 kB"


async def busy_slot(save, slot, messages, users):
    """Ordinary talk that 20 relays report, in which a few people say far more than most. Gives what was saved."""
    random, saved = np.random.default_rng(slot), 0
    pace = random.lognormal(0, 1, users)
    relays = [(f"r{relay}", slot * 150.0 + relay / 7) for relay in range(20)]
    for first in range(0, messages, 250):
        speakers = enumerate(random.choice(users, 250, p=pace / pace.sum()).tolist(), first)
        batch = b"".join(sighted(Message(f"u{user}", str(n), 0.0, "#room", "x" * 55), relays) for n, user in speakers)
        saved += (await save(Window(0, slot), batch, token="t"))[0]
    return saved


@pytest.mark.parametrize(
    ("memory", "users", "usual", "times"), [(2 << 30, 5000, 18_750, 10), (8 << 30, 83_000, 312_500, 3)]
)
async def test_a_busy_slot_fits_on_the_documented_nodes(owner, memory, users, usual, times):
    scale = memory >> 26  # every figure is divided by this
    save, usual = owner(memory // scale), 250 * (usual // scale // 250 + 1)
    loads = [usual] * 5 + [times * usual] + [usual] * 2
    assert [await busy_slot(save, 600 + at, load, users // scale) for at, load in enumerate(loads)] == loads


async def test_a_busy_slot_is_not_forgotten_while_its_copies_come(owner):
    save, names = owner(32 << 20), [f"u{n}" for n in range(700)]
    assert [await save(FIRST, reported(relay, names, 10, size=50)) for relay in range(20)] == [(7000, set())] * 20
    assert await save(FIRST, reported(0, names, 10, size=50)) == (0, set())


@pytest.mark.parametrize("slots", [range(600, 612), range(611, 599, -1)], ids=["live", "newest first"])
async def test_no_horizon_takes_more_than_the_memory_and_every_slot_keeps_its_part(owner, monkeypatch, slots):
    monkeypatch.setattr(tallies.SlotTallies, "_forget", lambda *_: None)
    save, taken = owner(16 << 20), Counter()
    for slot, turn in itertools.product(slots, range(80)):
        taken[slot] += (await save(Window(0, 612), said(slot, [f"{turn}-{n}" for n in range(100)])))[0]
    in_mib = [taken[slot] / 1024 for slot in sorted(taken)]  # a message counts for about 1 kB
    assert max(sum(in_mib[first : first + 6]) for first in range(7)) < 16.5, "each slot's last batch passes its limit"
    assert 1.7 < min(in_mib) < 5.5 < max(in_mib)


async def test_a_new_owner_goes_by_the_records_of_the_windows_before(owner):
    async def taken(records):
        seal = SimpleNamespace(lane=0, slot=599, alias_bytes=0, own_records=records)
        save = owner(16 << 20, [seal])
        return sum([(await save(FIRST, said(600, [f"{turn}-{n}" for n in range(100)])))[0] for turn in range(80)])

    assert await taken(6000) < 2500 < 5500 < await taken(100)
