"""Facts, joins and parts, from a line to a sealed object and a table."""

import itertools
import json
import random

import pytest

from shoal.native import blobs
from shoal.records.fact_columns import FactColumns
from shoal.records.facts import Facts, Family
from shoal.records.folding import IdForm
from shoal.records.parse import parse
from shoal.records.record import Message, Presence, decode, stable_hash
from shoal.records.table import Table
from shoal.windows.erasures import Erased, Erasure
from shoal.windows.save.quota import Quota
from shoal.windows.seal.contents import Opened, pack, unpack
from shoal.windows.seal.salvage import lines_of
from shoal.windows.settings import Settings, Window
from tests.support.cluster import json_lines
from tests.support.scripted import START, chatter, sighting

SAID = sighting("m1", START + 10, "Alice") | {"nick": "Al"}
JOIN = {"id": "j1", "ts": START + 5, "relay": "r0", "room": "#docks", "user": "Alice", "kind": "join"}
FACTS = {"tags": ["net:b", "image:a"], "created": START - 600, "via": "bridge-east"}
KEPT = Facts(("image:a", "net:b"), START - 600, "bridge-east")
SETTINGS = Settings(lanes=1)
WINDOW = Window(0, START // SETTINGS.window_s)


def parsed(*lines, **options):
    return parse(json_lines(lines).encode(), **options)


def read(line):
    (record,) = parsed(line).records
    return decode(record)


def sealed(lines):
    return pack(WINDOW, parsed(*lines).as_saved(), SETTINGS)


def test_a_message_keeps_its_facts_beside_its_nick_and_spelling():
    message = read(SAID | FACTS)
    assert (message.facts, message.nick, message.sent_as, message.text) == (KEPT, "Al", "Alice", SAID["text"])
    assert blobs.nicks(parsed(SAID | FACTS).blob) == {("alice", "Al")}


@pytest.mark.parametrize("kind", ["join", "part", "JOIN"])
@pytest.mark.parametrize("text", [{}, {"text": None}, {"text": ""}])
def test_a_join_or_a_part_needs_no_text_and_is_no_message(kind, text):
    it = read(JOIN | FACTS | {"kind": kind} | text)
    assert isinstance(it, Presence)
    assert (it.kind, it.id, it.room, it.sent_as, it.facts) == (kind.lower(), "j1", "#docks", "Alice", KEPT)
    assert not len(Table.of(parsed(JOIN | text).as_saved()))


def test_a_record_with_text_is_a_message_and_one_with_neither_is_rejected():
    assert parsed(SAID | {"kind": "join"}).records == parsed(SAID).records
    assert '"text" is missing' in parsed(JOIN | {"kind": "kick"}).rejected[0].reason
    assert '"room" is missing; a join' in parsed(JOIN | {"room": None}).rejected[0].reason
    assert read(JOIN | {"id": None}).id == str(START + 5)


@pytest.mark.parametrize(
    "other",
    [
        *({"tags": each} for each in ("a", 7, {"color": "red"}, ["a", 1], [["a"]], [], [" "], ["x" * 1025], None)),
        *({"via": each} for each in (7, ["web"], {"id": 1}, "", "x" * 1025, True)),
        *({"created": each} for each in (SAID["ts"], SAID["ts"] * 1000, SAID["ts"] - 1.5, SAID["ts"] + 60)),
        *({"created": each} for each in ("2026-01-01T00:00:10Z", 0, -5, 1e300, "yesterday", "1/2/2020", True, {})),
        *({"kind": each} for each in ("youtube#message", 3, ["join"])),
    ],
    ids=lambda each: json.dumps(each)[:30],
)
def test_a_field_that_means_something_else_changes_nothing(other):
    assert parsed(SAID | other).records == parsed(SAID).records


@pytest.mark.parametrize("created", [START - 86_400 + 0.9, (START - 86_400) * 1000, "2025-12-31T01:00:00+01:00"])
def test_created_takes_every_form_of_a_time(created):
    assert read(SAID | {"created": created}).facts.created == START - 86_400


def test_no_nick_can_pass_for_facts():
    forged = read(SAID | {"nick": read(sighting("1", START, "al") | FACTS).shown})
    assert forged.facts == Facts()


def test_which_of_many_tags_are_kept_does_not_depend_on_their_order():
    tags = [f"tag{number:02}" for number in range(50)]
    assert read(SAID | {"tags": random.Random(0).sample(tags * 2, 100)}).facts.tags == tuple(tags[:32])


def test_during_an_upgrade_a_line_is_taken_as_the_older_nodes_take_it_and_any_loss_is_listed():
    lines = SAID, SAID | FACTS, JOIN, JOIN | {"text": ""}, SAID | {"created": SAID["ts"], "kind": "message"}
    found = parsed(*lines, ids=IdForm.FOLDED)
    assert [(type(each), each.shown) for each in map(decode, found.records)] == [
        (Message, e) for e in ("Al", "Al", "", "Al")
    ]
    assert found.stripped.tolist() == [2, 4]
    assert [(each.line, "upgrade" in each.reason) for each in found.rejected] == [(3, True)]


def test_copies_are_sealed_alike_in_any_order_and_a_join_keeps_its_earliest_time():
    copies = SAID, SAID | FACTS | {"relay": "r1"}, JOIN, JOIN | {"ts": START + 4.5, "relay": "r1"}, JOIN | {"id": "j2"}
    (packed,) = {sealed(each) for each in itertools.permutations(copies)}
    contents = unpack(packed.main)
    assert [(it.id, it.ts) for it in map(decode, blobs.split(contents.presences))] == [
        ("j1", START + 4.5),
        ("j2", START + 5),
    ]
    assert (len(contents.messages), packed.records) == (2, 4)


def test_a_relay_that_reports_only_joins_is_not_heard():
    lines = parsed(SAID, JOIN | {"relay": "r1"})
    assert [relay for *_, relay in lines.deal(lines.spans(150) * 0, lines.spans(150))[1]] == ["r0"]


def test_columns_and_salvage_give_the_facts_back():
    lines = [each | {"nick": "Nick", "created": START - 600} for each in chatter(80, START, START + 150)]
    stored = sealed([*lines, SAID | FACTS, JOIN | FACTS]).main
    nicks = Opened.of(stored).columns.nick
    assert set(nicks.folded_hashes().tolist()) == {stable_hash("nick"), stable_hash("al")}
    contents = unpack(stored)
    again = parse(b"".join(lines_of(contents, {"r0", "r1", "r2"}, 0)))
    assert pack(WINDOW, again.as_saved(), SETTINGS).main == stored

    table = Table.of_blob(contents.blob)
    row, family, value = table.facts()
    is_hers = table.user[row] == table.names.index("alice")
    tags, via = [(Family.TAG, stable_hash(tag)) for tag in KEPT.tags], (Family.VIA, stable_hash("bridge-east"))
    assert list(zip(family[is_hers], value[is_hers], strict=True)) == [(Family.CREATED, START - 600), *tags, via]
    assert row[family == Family.CREATED].tolist() == list(range(len(table)))
    joined = FactColumns.of(contents.presences)
    assert {(Family.ROOM, stable_hash("#docks")), (Family.KIND, stable_hash("join")), *tags} < {
        *zip(*joined[1:], strict=True)
    }


def test_facts_do_not_use_up_a_persons_bytes_for_the_second():
    burst = [sighting(f"m{number}", START + 1, text=f"word{number} " * 20) for number in range(40)]
    plain, tagged = (Table.of(parsed(*(e | more for e in burst)).as_saved()) for more in ({}, {"tags": ["x" * 900]}))
    assert plain.text.tolist() == tagged.text.tolist() and 1 < len(set(plain.text.tolist())) < len(burst)


def test_joins_count_towards_their_names_quota_and_their_copies_take_room():
    quota, flood = Quota(WINDOW.slot, 20_000, 1 << 30), parsed(*(JOIN | {"id": number} for number in range(50))).blob
    quota.charge(flood)
    assert quota.refusals(quota.bill(parsed(JOIN, JOIN | {"user": "bob"}).blob))[0].sum() == 1
    copy = parsed(JOIN | {"id": 7, "ts": START + 6}).blob
    assert (quota.bill(copy).bytes.tolist(), quota.bill(copy).lane_bytes) == ([0], len(copy))


def test_an_erasure_takes_the_joins_of_the_time_when_a_name_was_theirs():
    erasure = Erasure(
        number=1, until=START + 99, founder=0, sightings={}, shared={stable_hash("alice"): [(0, START + 6)]}
    )
    others = JOIN | {"ts": START + 7}, JOIN | {"user": "bob"}
    assert Erased([erasure]).from_blob(parsed(JOIN, *others).blob) == parsed(*others).blob
