"""The traffic against its own truth, counted afresh from the lines."""

import json
from collections import Counter, defaultdict
from dataclasses import replace

import numpy as np
import pytest

from shoal.records.parse import parse
from shoal.traffic import spelling
from shoal.traffic.files import write_files
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.traffic.scenario import PRESETS, Scenario
from shoal.traffic.styles import DECOYS, EVERYDAY_KINDS, KINDS
from shoal.traffic.text import EMOTES, FIRST_EMOTE
from shoal.traffic.truth import held_back, truth
from tests.support.traffic import count_people, made, read

STORMY = Scenario(users=2000, relays=12, seed=3, outages="heavy")
EVENT = replace(STORMY, event=START + 770, event_seconds=240, rises=(START + 800,))  # its raid is in two periods


def lines_of(parcels, relay):
    return Counter((p.due_ms, line) for p in parcels if p.relay == relay for line in p.body.splitlines())


@pytest.mark.parametrize(("scenario", "relay"), [(STORMY, 0), (STORMY, 5), (STORMY, 11), (EVENT, 5)])
def test_a_relay_made_alone_in_small_steps_sends_what_it_does_in_the_whole_network(scenario, relay):
    start, end = START + 780, START + 1020
    whole = Network(scenario).parcels(start, end, range(12), 400, opening=True)
    network = Network(scenario)
    steps = [network.parcels(s, s + 1, range(relay, relay + 1), 400, s == start) for s in range(start, end)]
    assert lines_of([parcel for step in steps for parcel in step], relay) == lines_of(whole, relay) != Counter()


@pytest.mark.parametrize(
    ("scenario", "offset", "seconds"),
    [
        (STORMY, 0, 900),
        (STORMY, 1313, 700),
        (EVENT, 700, 400),
        (replace(STORMY, relays=3, users=500), 0, 1800),
        (Scenario(users=5000, relays=100, seed=1), 100, 200),
        (Scenario(users=1, relays=1), 0, 900),
        (Scenario(users=40, relays=2), -START, 900),
        (PRESETS["one-room"].scenario, 0, 900),
        (PRESETS["bots-only"].scenario, 0, 900),
    ],
)
def test_the_truth_counts_exactly_what_was_sighted(scenario, offset, seconds):
    network, start = Network(scenario), START + offset
    facts = truth(network, start, start + seconds, workers=2)
    messages = count_people(made(network, start, start + seconds))
    people = {person for person, _ in messages}
    assert (facts.unique_messages, facts.users) == (len(messages), len(people))
    assert len({id for _, id in messages}) == len(messages) > 0
    assert all(set(group.members) <= people for group in [*facts.groups, *facts.decoys])


def test_a_stream_that_opens_during_a_netsplit_announces_the_names_in_use():
    network = Network(STORMY)
    split = next(s.split for s in network.weather.spells(START + 100, START + 900) if s.split and s.start > START + 100)
    records = made(network, split.heal - 8, split.heal)
    assert any(record["user"].endswith("_") for record in records if "text" in record)
    assert len(count_people(records)) == truth(network, split.heal - 8, split.heal).unique_messages


def test_relays_agree_on_every_message_and_the_product_accepts_every_line():
    parcels = Network(STORMY).parcels(START, START + 300, range(12), 400)
    body = b"".join(parcel.body for parcel in parcels)
    parsed = parse(body)
    assert not parsed.rejected and len(parsed.records) == sum(parcel.lines for parcel in parcels)
    versions = defaultdict(set)
    for record in map(json.loads, body.splitlines()):
        if "text" in record:
            versions[record["id"]].add((record["ts"], record["room"], record["text"], record["user"].rstrip("_")))
    assert {len(each) for each in versions.values()} == {1}


def test_heavy_outages_bring_chains_of_names_backlogs_silence_resends_and_disorder():
    parcels = Network(STORMY).parcels(START, START + 900, range(12), 400)
    sent = [(p.due_ms / 1000, json.loads(line)) for p in sorted(parcels) for line in p.body.splitlines()]
    messages = [(due, record) for due, record in sent if "text" in record]
    assert any(record.get("same_as", "").endswith("_") for _, record in sent)
    assert len({(r["id"], r["user"]) for _, r in messages}) > 1.01 * len({r["id"] for _, r in messages})
    assert np.mean([due - record["ts"] > 10 for due, record in messages]) > 0.05
    assert len({(record["relay"], record["ts"] // 150) for _, record in sent}) < 12 * 6
    sightings = len({(r["id"], r["relay"]) for _, r in messages})
    assert (len(messages) - sightings) / sightings == pytest.approx(0.02, abs=0.002)
    times = [record["ts"] for due, record in messages if record["relay"] == "r000" and due - record["ts"] < 2]
    assert np.mean(np.diff(times) < 0) > 0.05


@pytest.mark.parametrize("relays", [3, 20, 100])
def test_few_messages_are_sighted_only_late_by_default(relays):
    first = {}
    for parcel in sorted(Network(Scenario(users=2000, relays=relays)).parcels(START, START + 900, range(relays), 400)):
        for record in map(json.loads, parcel.body.splitlines()):
            first.setdefault(record["id"], parcel.due_ms / 1000 - record["ts"])
    assert 0 < np.mean(np.array(list(first.values())) > 2) < 0.01


@pytest.mark.parametrize(("relays", "copies"), [(2, 2), (20, 3), (400, 20)])
def test_each_user_is_seen_by_a_twentieth_of_the_relays_and_some_relays_are_hot(relays, copies):
    sees = Network(Scenario(users=3000, relays=relays)).people.sees
    assert set(sees.sum(axis=0)) == {copies}
    assert relays == 2 or sees.sum(axis=1).max() > 2 * np.median(sees.sum(axis=1))


@pytest.mark.parametrize("offset", [0, 150, 600, 86_400 + 450])
def test_any_horizon_sees_every_kind_of_group_act(offset):
    network = Network(Scenario(users=4000, outages="none"))
    facts = truth(network, START + offset, START + offset + 900)
    assert {group.kind for group in facts.groups} == set(EVERYDAY_KINDS)
    assert {group.difficulty for group in facts.groups} == {"plain", "hard"}
    for group, planted in zip(facts.groups, network.groups, strict=True):
        assert len(group.members) >= 0.9 * len(planted.members)


def test_members_say_their_keywords_and_twins_share_what_they_should():
    network = Network(Scenario(users=4000, seed=5))
    facts = truth(network, START, START + 900)
    said = defaultdict(set)
    for (person, _), record in count_people(made(network, START, START + 900)).items():
        said[person].update(record["text"].split())
    for group in facts.groups:
        assert not group.keywords or all(len(said[member] & set(group.keywords)) >= 3 for member in group.members)
    assert {decoy.kind for decoy in facts.decoys} == set(DECOYS)
    twins = {kind: [group for group in facts.groups if group.kind == kind][:2] for kind in KINDS}
    assert twins["same-words"][0].keywords == twins["same-words"][1].keywords
    assert set(twins["overlapping"][0].members) & set(twins["overlapping"][1].members)
    lines = network.script(START // 900).between(START, START + 900, np.ones(network.people.cohorts, bool))
    one, other = (lines.posts.ms[lines.troupe == facts.groups.index(group)] for group in twins["same-times"])
    assert np.abs(one - other).max() < 6000


def test_decoys_are_new_people_in_each_period():
    network = Network(Scenario(users=4000))
    first, second = (set(d.members) for d in truth(network, START, START + 1800).decoys if d.kind == "news")
    assert len(first & second) < len(first) / 5


def test_presets():
    def planted(name, seconds=900):
        return truth(Network(PRESETS[name].scenario), START, START + seconds).groups

    assert planted("no-groups") == []
    assert [group.difficulty for group in planted("many-groups")] == ["plain"] * 120
    assert sorted(len(group.members) for group in planted("one-room")) == [7, 7, 8, 8]
    brief, long = (sum(len(g.members) for g in planted("slow-campaign", seconds)) for seconds in (900, 6 * 3600))
    assert brief < long / 2 and long >= 48


def test_an_event_doubles_the_chat_in_four_rooms_and_has_walls_and_attacks_that_strike_once():
    scenario = replace(PRESETS["live-event"].scenario, users=4000, relays=3, outages="none", event=START + 430)
    network, span = Network(scenario), scenario.event_span
    said = list(count_people(made(network, span.start - 900, span.stop + 450)).values())
    attacks = {group.name: set(spelling.names(group.members)) for group in network.groups if group.once}
    before, during = (
        [it for it in said if first <= it["ts"] < first + 900] for first in (span.start - 900, span.start)
    )
    assert 1.85 < len(during) / len(before) < 2.15
    hot = dict(Counter(it["room"] for it in during).most_common(4))
    assert 0.85 < sum(it["room"] not in hot for it in during) / sum(it["room"] not in hot for it in before) < 1.15
    emotes = set(spelling.words(FIRST_EMOTE + np.arange(EMOTES)))
    walls = [it for it in said if set(it["text"].split()) <= emotes]
    assert len({it["room"] for it in walls}) == 4 and all(int(it["ts"]) in span for it in walls)
    assert 0.05 < len(walls) / len(during) < 0.12
    raid = [it["ts"] for it in said if it["user"] in attacks["event-raid-0"]]
    assert len(raid) == 8 * 200 and span.start + 420 <= min(raid) < START + 900 < max(raid) < span.start + 480
    planted = {group.name: set(group.members) for group in truth(network, span.start, span.stop).groups}
    assert len(attacks) == 11 and attacks.items() <= planted.items()
    assert attacks.keys().isdisjoint(group.name for group in truth(network, span.stop, span.stop + 900).groups)


def test_each_rise_adds_half_of_the_first_rate():
    network = Network(Scenario(groups=0, decoys=False, outages="none", rises=(START + 900, START + 1800)))
    first, *later = (truth(network, at, at + 900).unique_messages for at in range(START, START + 2700, 900))
    assert [count / first for count in later] == pytest.approx([1.5, 2], rel=0.04)


def test_no_two_tokens_spell_alike():
    words = spelling.words(np.arange(600_000))
    names = spelling.names(np.arange(600_000))
    assert len({*words, *names}) == 1_200_000


def test_files_are_the_same_with_any_number_of_workers_and_differ_by_seed(tmp_path):
    scenario = Scenario(users=24_000, relays=4, outages="heavy")
    assert write_files(scenario, tmp_path / "one") == write_files(scenario, tmp_path / "two", workers=2)
    for path in (tmp_path / "one").iterdir():
        assert path.read_bytes() == (tmp_path / "two" / path.name).read_bytes()
    facts = write_files(STORMY, tmp_path / "small", seconds=200)
    assert len(count_people(read(tmp_path / "small"))) == facts.unique_messages
    assert write_files(replace(STORMY, seed=4), tmp_path / "small", seconds=200).groups != facts.groups


def test_a_larger_network_can_keep_the_relays_that_see_each_user():
    people = Network(Scenario(users=500, relays=1000, seen_by=0.02)).people
    assert set(people.sees.sum(0)) == {20}


def test_what_a_split_holds_back_is_what_no_relay_sends_before_it_heals():
    network = Network(STORMY)
    spell = next(each for each in network.weather.spells(START, START + 900) if each.split)
    start, end = spell.start, spell.start + 10
    parcels = network.parcels(start, spell.split.heal, range(12), 400)
    sent = (json.loads(line) for p in parcels if p.due_ms < spell.split.heal * 1000 for line in p.body.splitlines())
    early = {each["id"] for each in sent if "text" in each and start <= each["ts"] < end}
    assert (
        held_back(network, start, end, spell.split.heal) == truth(network, start, end).unique_messages - len(early) > 0
    )


def test_a_split_that_has_healed_excuses_only_what_its_relays_have_not_sent_yet():
    network = Network(STORMY)
    spell = next(each for each in network.weather.spells(START, START + 900) if each.split and each.split.start > START)
    start, end, heal = spell.start, spell.start + 10, spell.split.heal
    assert held_back(network, start, end, heal + 2) == held_back(network, start + 4, end, heal) > 0
    assert held_back(network, start, end, heal + 5) == 0


@pytest.mark.parametrize("scenario", [STORMY, Scenario(users=2000, relays=400, seed=1)])
def test_with_own_times_the_same_records_are_sent_and_a_right_clock_has_each_true_time(scenario):
    def times_in(network):
        times = defaultdict(dict)
        for parcel in network.parcels(START, START + 120, range(scenario.relays), 400, opening=True):
            for each in map(json.loads, parcel.body.splitlines()):
                ts, relay = each.pop("ts"), each.pop("relay")
                assert times[each["id"]].setdefault((relay, *each.items()), ts) == ts  # a repeat has the same time
        return times

    network = Network(replace(scenario, own_times=True))
    true, own, wrong = times_in(Network(scenario)), times_in(network), truth(network, START, START + 1).wrong_clocks
    assert sorted(wrong.values()) == ([-30] if scenario.relays == 12 else [-95, -30, -7, 3, 4])
    assert {id: set(copies) for id, copies in own.items()} == {id: set(copies) for id, copies in true.items()}
    delays = []
    for id, copies in own.items():
        after = {copy: round(ts - wrong.get(copy[0], 0) - true[id][copy], 3) for copy, ts in copies.items()}
        right = [delay for copy, delay in after.items() if copy[0] not in wrong]
        assert min(right, default=0) == 0 and 0 <= min(after.values()) <= max(after.values()) <= 0.4
        delays += after.values()
    assert len(set(delays)) > 300
