"""What an erasure takes, against whom a result would count each message for."""

import json
import random
import re

import msgspec
import numpy as np
import pytest

from shoal.access.audit import start_of
from shoal.access.audit_event import Event
from shoal.casework.sightings import SightingLog, _frames
from shoal.casework.speakers import Utterance, WhoSpoke
from shoal.collectives.team import Team
from shoal.erasure.extent import extent_of
from shoal.identity.people import counted
from shoal.native import blobs
from shoal.records.lifetime import Lifetime
from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.records.record import Alias, Message, Stamp, decode, encode, stable_hash
from shoal.records.sightings import sighted
from shoal.records.table import Table
from shoal.windows.erasures import Erased
from shoal.windows.rows import rows_of
from tests.support.cluster import json_lines
from tests.support.scripted import sighting


def people_of(records, life_s):
    """The ids of each person's messages."""
    messages = Table.of([encode(each) for each in records if isinstance(each, Message)])
    aliases = [each for each in records if isinstance(each, Alias)]
    table, people = counted([messages], aliases, Question(0, 1000), life_s, Team.solo()).table, {}
    for row, person in enumerate(table.user.tolist()):
        people.setdefault(table.names[person], set()).add(table.message(row).id)
    return people


def erased_as(name, *nicks):
    holders = WhoSpoke([], [Utterance(name, 1.0, nick, "m") for nick in nicks], Lifetime(100), 0)
    return Erased([extent_of(holders.at(name, 1), holders, set(), 1, 50)])


@pytest.mark.parametrize("life_s", [200, 10_000])
def test_in_any_tangle_of_names_it_takes_one_person_whole_and_moves_nobody_else(life_s):
    for seed in range(300):
        rng, names = random.Random(seed), "abcdef"
        aliases = [Alias(rng.choice(names), float(ts), rng.choice(names)) for ts in rng.sample(range(0, 1000, 10), 8)]
        messages = [Message(rng.choice(names), f"m{n}", float(rng.randrange(0, 1000, 5)), "", "") for n in range(25)]
        holders = WhoSpoke(
            aliases, [Utterance(each.user, each.ts, "", each.id) for each in messages], Lifetime(life_s), 0
        )
        erased = Erased([extent_of(holders.at(messages[0].user, messages[0].ts), holders, set(), 1, 1000)])
        left = list(map(decode, blobs.split(erased.from_blob(b"".join(map(encode, aliases + messages))))))
        before = people_of(aliases + messages, life_s)
        others = {frozenset(ids) for ids in before.values() if "m0" not in ids}
        assert set(map(frozenset, people_of(left, life_s).values())) == others, seed
        assert {name: erased.is_member(name, 1000) for name in before} == {n: "m0" in before[n] for n in before}, seed


def test_a_seat_that_reads_their_messages_without_their_aliases_counts_them_for_nobody():
    aliases = [Alias("guest", 10.0, "bob"), Alias("guest", 100.0, "ann"), Alias("guest", 300.0, "guest")]
    said = [("bob", 1), ("guest", 20), ("ann", 30), ("guest", 200), ("guest", 400)]
    messages = [Message(user, f"m{ts}", float(ts), "", "") for user, ts in said]
    holders = WhoSpoke(aliases, [Utterance(each.user, each.ts, "", each.id) for each in messages], Lifetime(9000), 0)
    erased = Erased([extent_of(holders.at("guest", 150), holders, set(), 1, 500)])
    left = list(map(decode, blobs.split(erased.from_blob(b"".join(map(encode, aliases))))))
    assert people_of(left + messages, 9000)["(erased 1)"] == {"m200"}, "so the seat has to leave them out"
    later = Message("ann", "m600", 600.0, "", "")
    table = erased.from_table(Table.of(list(map(encode, [*messages, later]))))
    read = list(map(table.message, range(len(table))))
    assert people_of(left + read, 9000) == {"bob": {"m1", "m20"}, "guest": {"m400"}, "ann": {"m600"}}


def test_a_name_is_not_theirs_before_they_took_it_even_if_no_other_holder_is_known():
    """His lines may be behind a split, or have expired and be in a backup."""
    aliases = [Alias("guest", 50.0, "guest"), Alias("desk", 60.0, "guest")]
    holders = WhoSpoke(aliases, [Utterance("desk", 200.0, "", "m")], Lifetime(9000), 100)
    erasure = extent_of(holders.at("desk", 200), holders, set(), 1, 500)
    said = [
        Message(name, "m", ts, "", "")
        for name, ts in (("guest", 40.0), ("desk", 55.0), ("guest", 55.0), ("desk", 70.0))
    ]
    assert Erased([erasure]).from_blob(b"".join(map(encode, said))) == b"".join(map(encode, said[:2]))


def test_a_later_copy_within_the_second_goes_though_only_the_first_was_read():
    said = [Utterance("guest", 50.2, "", "hers"), Utterance("guest", 50.6, "", "his")]
    holders = WhoSpoke([Alias("guest", 50.3, "guest")], said, Lifetime(9000), 0)
    erased = Erased([extent_of(holders.at("guest", 50.2), holders, set(), 1, 500)])
    copies = [encode(Message("guest", id, ts, "", "")) for id, ts in (("hers", 50.2), ("hers", 50.4), ("his", 50.6))]
    assert erased.from_blob(b"".join(copies)) == copies[2]


def test_a_message_loses_just_the_sightings_that_are_theirs_and_goes_with_the_last():
    erased = erased_as("ann")
    until = erased.each[0].until
    theirs, later = [("r0", until - 9), ("r1", until - 1)], [("r2", until + 1)]
    gone, split, kept = (Message(user, id, 0.0, "#a", "hi") for user, id in (("ann", "1"), ("ann", "2"), ("bob", "3")))
    records = [sighted(gone, theirs), sighted(split, theirs + later), sighted(kept, theirs)]
    assert erased.from_blob(b"".join(records)) == records[2] + sighted(split, later)
    assert erased.from_table(Table.of(records)).records(np.arange(2)) == records[1:]


def test_their_stamps_go_and_later_records_stay():
    theirs = [Stamp(1, "r0", 5.0, stable_hash("ann")), Message("ann", "1", 49.0, "", ""), Alias("x", 3.0, "ann")]
    kept = [
        Stamp(1, "r0", 5.0, stable_hash("bob")),
        Message("ann", "2", 50.0, "", ""),
        Message("bob", "", 1.0, "", "ann"),
    ]
    left = erased_as("ann").from_blob(b"".join(map(encode, theirs + kept)))
    assert left == b"".join(map(encode, [*kept, Alias("x", 3.0, "(erased 1)")]))


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("Ann, hannah, anna and ann_2 saw @ANN", "[erased], hannah, anna and ann_2 saw @[erased]"),
        ("ask Zoë B. or zoë", "ask [erased] or zoë"),
        ("Straße", "Straße"),
    ],
)
def test_a_name_is_masked_only_as_a_whole_word(before, after):
    assert erased_as("ann", "zoë b.").from_text(before) == after


@pytest.mark.parametrize(
    ("name", "before", "after"),
    [
        ("анна", "Жанна, Анна и Сюзанна", "Жанна, [erased] и Сюзанна"),
        ("rené", "Renée met René", "Renée met [erased]"),
        ("राम", "रामायण राम", "रामायण [erased]"),
        ("安娜", "我看安娜是bot", "我看[erased]是bot"),
        ("ann", "我看ann是bot", "我看[erased]是bot"),
    ],
)
def test_words_have_edges_in_every_script(name, before, after):
    assert erased_as(name).from_text(before) == after


@pytest.mark.parametrize("earlier", [Alias("desk", 10.0, "carl"), Message("desk", "own", 10.0, "", "")])
def test_what_they_say_later_under_a_shared_name_is_not_its_earlier_holders(earlier):
    records = [earlier, Message("desk", "his", 20.0, "", ""), Alias("desk", 100.0, "ann")]
    aliases = [each for each in records if isinstance(each, Alias)]
    holders = WhoSpoke(aliases, [Utterance("desk", 20.0, "", "his")], Lifetime(9000), 0)
    erased = Erased([extent_of(holders.at("desk", 150), holders, set(), 1, 200)])
    left = erased.from_blob(b"".join(map(encode, records)))
    assert b"ann" not in left and erased.from_blob(left) is left
    people = people_of([*map(decode, blobs.split(left)), Message("desk", "hers", 300.0, "", "")], 9000)
    assert people.pop("(erased 1)") == {"hers"}
    assert people == people_of(records, 9000)


def test_a_late_record_of_whoever_took_a_name_that_they_had_freed_is_kept():
    holders = WhoSpoke([Alias("zed", 10.0, "ann"), Alias("ann", 10.0, "ann")], [], Lifetime(9000), 0)
    erased = Erased([extent_of(holders.at("zed", 20), holders, set(), 1, 500)])
    theirs = [Message("ann", "1", 9.0, "", ""), Alias("ann", 10.5, "ann"), Message("zed", "2", 400.0, "", "")]
    kept = [Message("ann", "3", 100.0, "", ""), Alias("bob", 110.0, "ann")]
    assert erased.from_blob(b"".join(map(encode, theirs + kept))) == b"".join(map(encode, kept))


def test_their_backlog_is_refused_if_a_late_alias_gives_them_back_the_name_that_they_had_freed():
    holders = WhoSpoke([Alias("away", 10.0, "ann"), Alias("ann", 10.0, "ann")], [], Lifetime(9000), 0)
    erased = Erased([extent_of(holders.at("away", 20), holders, set(), 1, 500)])
    records = [
        Message("ann", "stranger's", 50.0, "", ""),
        Alias("ann", 99.0, "away"),
        Message("ann", "", 100.0, "", ""),
    ]
    blob = b"".join(map(encode, records))
    assert sorted(erased.among(blob, rows_of(blob))) == [1, 2]


def test_an_audit_event_loses_the_name_however_it_was_escaped_and_keeps_its_shape():
    call, detail = (
        "GET /v1/user?user=Zo%C3%AB+B.&a=user&b=x%20y",
        r'{"user": ["Zo\u00eb B.", "bob"], "reason": "a user...',
    )
    event = Event(at=1, name="admin", action="read", call=call, detail=detail, status=200, node="n0", address="")
    masked = event.without(erased_as("user", "zoë b."))
    assert masked.call == "GET /v1/user?user=[erased]&a=[erased]&b=x%20y"
    assert masked.detail == '{"user": ["[erased]", "bob"], "reason": "a [erased]...'


@pytest.mark.parametrize("name", ["светлана", "annabel", "a😀z"])
def test_no_part_of_a_name_stays_in_a_body_that_was_cut_short(name):
    for pad in range(70):
        body = json.dumps({"reason": "x" * pad + f"\n{name} leads\t{name}, " * 99})
        event = Event(
            at=1, name="admin", action="ruling", call="", detail=start_of(body), status=200, node="", address=""
        )
        detail = event.without(erased_as(name)).detail.removeprefix('{"reason": "' + "x" * pad)
        assert set(re.split(r"\\[nt]|[ ,.]", detail)) == {"", "[erased]", "leads"}


async def test_only_their_sightings_leave_the_files(tmp_path):
    class Calendar:
        class settings:
            window_s = 150

    sightings = SightingLog("n0", Calendar, None, tmp_path)
    parsed = parse(
        json_lines(sighting(n, 1_767_225_600 + 50 * n, "ann" if n % 2 else "bob") for n in range(8)).encode()
    )
    for span, keys in sightings.keys_of(parsed.name_hash, parsed.ts.copy()).items():
        frame = msgspec.msgpack.encode([1, ["relay"], (np.frombuffer(keys, np.uint64) << np.uint64(16)).tobytes()])
        (tmp_path / f"{span}-1").write_bytes(len(frame).to_bytes(4, "little") + frame)
    await sightings.erase(sightings.keys_of(parsed.name_hash[1::2], parsed.ts[1::2].copy()))
    left = [np.frombuffer(frame.entries, np.uint64) for path in tmp_path.iterdir() for frame in _frames(path)]
    wanted = b"".join(sightings.keys_of(parsed.name_hash[::2], parsed.ts[::2].copy()).values())
    assert sorted(np.concatenate(left) >> np.uint64(16)) == sorted(np.frombuffer(wanted, np.uint64))
