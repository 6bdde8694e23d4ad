"""Ranges of hours: what the quarter hours find, once each, and slow campaigns too."""

import itertools
from dataclasses import replace

import numpy as np
import pytest

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.detector import long_range
from shoal.detector.findings import Group, KeywordRate, Timeline
from shoal.detector.long_range import detect_in_range
from shoal.detector.parts import _spans
from shoal.detector.stitch import stitched
from shoal.records.question import Question
from shoal.records.record import Message, encode, fold, stable_hashes
from shoal.records.table import Table
from shoal.traffic.scenario import PRESETS, Scenario
from shoal.traffic.score import score
from tests.support.chat import PERIOD, START, central, generated

HOURS = Question(START, START + 6 * 3600)


def spread(table, seats, question, run=detect_in_range):
    seat = (stable_hashes(table.names) % np.uint64(seats))[table.user]
    return run_team(seats, lambda team: (run(table.take(seat == team.seat), question, team), team.hops))[0]


def test_hours_show_each_quick_group_once_on_any_seats(seed):
    records, facts = generated(Scenario(users=500, seed=3 + seed), 6 * 3600)
    table = Table.of(records)
    groups = detect_in_range(table, HOURS, Team.solo()).groups
    outcome = score(facts, [group.members for group in groups])
    assert min(match.f1 for match in outcome.matches if match.planted.difficulty == "plain") >= 0.9
    assert not outcome.false_groups
    assert all(sum(group.timeline.counts) == group.messages for group in groups)
    assert spread(table, 3, HOURS)[0].groups == groups


def test_hours_still_show_a_slow_campaign(seed):
    records, facts = generated(
        replace(PRESETS["slow-campaign"].scenario, users=500, messages=6, sizes=(20,), seed=seed), 6 * 3600
    )
    groups = detect_in_range(Table.of(records), HOURS, Team.solo()).groups
    assert score(facts, [group.members for group in groups]).mean_f1("hard") >= 0.9
    for whole in central(Table.of(records), HOURS).groups:
        assert all(group.messages >= whole.messages for group in groups if group.members == whole.members)


def test_a_slow_campaign_is_found_among_its_members_many_habits(seed):
    preset = PRESETS["slow-campaign"]
    records, facts = generated(replace(preset.scenario, seed=302 + seed), preset.seconds)
    groups = central(Table.of(records), HOURS).groups
    assert min(match.f1 for match in score(facts, [group.members for group in groups]).matches) >= 0.9


def hour_of(scripts):
    """Each quarter has its own chat, and four waves of each of its scripts, which are people and words."""
    random, said = np.random.default_rng(1), []
    for quarter, each in enumerate(scripts):
        for wave, (people, words) in itertools.product(range(4), each):
            for person in people:
                ts = START + 900 * quarter + 100 + 200 * wave + 3 * random.random()
                text = " ".join(random.permutation(words))
                said.append(Message(f"crew{person}", f"x{len(said)}", ts, f"#r{random.integers(40)}", text))
    chat = generated(Scenario(users=300, seed=1, groups=0, decoys=False), 3600)[0]
    return Table.of([*chat, *map(encode, said)]), said


@pytest.mark.parametrize("kind", ["finds that share people", "new words in each part", "accounts take turns"])
def test_a_long_ranges_counts_and_rates_are_those_of_the_messages(kind):
    words = [[f"q{script}x{word}z" for word in range(4)] for script in range(4)]
    both = words[0] + words[1]
    scripts = {
        "finds that share people": [[(range(10), words[0]), (range(10, 20), both), (range(20, 30), words[1])]]
        + [[(range(30), both)]] * 3,
        "new words in each part": [[(range(12), own)] for own in words],
        "accounts take turns": [[(range(10 * part, 10 * part + 10), words[0])] for part in range(4)],
    }
    table, said = hour_of(scripts[kind])
    groups = spread(table, 3, Question(START, START + 3600))[0].groups
    assert {member for group in groups for member in group.members} == {message.user for message in said}
    for group in groups:
        theirs = [message.text.split() for message in said if message.user in group.members]
        assert 0.9 * len(theirs) <= group.messages == sum(group.timeline.counts) <= len(theirs)
        shares = [sum(word in text for text in theirs) / len(theirs) for word in group.keywords]
        assert [rate.members for rate in group.rates] == pytest.approx(shares, rel=0.005)


def test_a_period_pays_nothing():
    table = Table.of(generated(Scenario(users=500, seed=3))[0])
    assert spread(table, 2, PERIOD) == spread(table, 2, PERIOD, long_range.detect)


@pytest.mark.parametrize(("quarters", "each", "parts"), [(97, 500, 97), (96, 100, 19), (70_000, 30, 199), (3, 1, 0)])
def test_parts_are_quarter_hours_unless_too_quiet_or_too_many(quarters, each, parts):
    spans = _spans(np.arange(quarters), np.full(quarters, each))
    assert 0.8 * parts <= len(spans) <= parts + (parts > 100)
    assert not parts or spans.ravel().tolist() == [0, *np.repeat(spans[1:, 0], 2), quarters * 900]


def group(people, words, part=0):
    return Group(
        members=[f"u{person:03}" for person in people],
        keywords=words.split(),
        rooms=["#r"],
        score=10.0,
        messages=len(people),
        rates=[KeywordRate(word, 0.5, 0.0) for word in words.split()],
        timeline=Timeline(900 * part, 30, [len(people)]),
    )


def sizes(whole, parts):
    return sorted(len(one.members) for one, _ in stitched(whole, parts))


def test_accounts_that_take_turns_at_one_script_are_one_group():
    parts = [[group(range(10 * part, 10 * part + 10), "cheap pocket watches", part)] for part in range(4)]
    [(one, finds)] = stitched([group(range(5, 45), "cheap watches")], parts)
    assert (len(one.members), sorted(finds), one.keywords) == (45, [0, 1, 2, 3, 4], ["cheap", "pocket", "watches"])


@pytest.mark.parametrize(
    "scripts", [("join", "join our signals group"), ("join us now a.example/go", "join us now b.example/go")]
)
def test_crews_of_different_hours_are_not_joined_by_a_few_common_words(scripts):
    parts = [[group(range(10 * part, 10 * part + 10), words, part)] for part, words in enumerate(scripts)]
    assert [len(one.members) for one, _ in stitched([], parts)] == [10, 10]


def test_a_crew_that_changes_its_words_is_one_group_without_its_bystander():
    parts = [[group([*range(20), *[99] * (part == 3)], f"word{part}x", part)] for part in range(20)]
    assert sizes([], parts) == [20]


@pytest.mark.parametrize("lure", ["coins.example/go", "cheap pocket watches"])
def test_raiders_who_stop_after_the_first_part_stay_in_their_group(lure):
    parts = [[group(range(15 if part else 20), lure, part)] for part in range(8)]
    assert sizes([], parts) == sizes([group(range(20), lure)], parts) == [20]


def test_one_part_that_blends_two_crews_moves_nobody_between_them():
    apart = [group(range(30), "cheap pocket watches"), group(range(30, 38), "vote for marlowe")]
    assert sizes([], [*[apart] * 4, [group(range(38), "cheap pocket watches")]]) == [8, 30]


def test_crews_that_the_parts_tell_apart_stay_apart():
    apart, blend = (
        [group(range(20), "same words"), group(range(20, 50), "same words")],
        [group(range(50), "same words")],
    )
    assert sizes(blend, [apart, apart, blend, apart]) == [20, 30]


def test_the_parts_decide_the_pattern():
    whole, part = group(range(20), "cheap watches"), group(range(20), "cheap watches")
    whole.pattern, whole.messages, part.pattern = "steady", 500, "lockstep"
    [(one, finds)] = stitched([whole], [[part], [part]])
    assert (one.pattern, sorted(finds)) == ("lockstep", [0, 1, 2])


def test_part_of_a_crew_is_its_own_group_only_with_its_own_words():
    crew = group(range(40), "cheap watches")
    assert sizes([], [[crew], [crew], [group(range(10), "cheap")], [group(range(30, 38), "vote now")]]) == [8, 40]


def test_a_range_that_is_too_large_to_hold_still_shows_a_slow_campaign_on_any_seats(monkeypatch):
    scenario = replace(PRESETS["slow-campaign"].scenario, users=1000, messages=6, groups=1, sizes=(20,))
    records, facts = generated(scenario, 6 * 3600)
    monkeypatch.setattr(long_range, "MOST_WHOLE", len(records) // 6)
    groups = detect_in_range(table := Table.of(records), HOURS, team := Team.solo()).groups
    assert [group.members for group in groups] == [sorted(map(fold, each.members)) for each in facts.groups]
    assert list(+team.skipped) == ["slow_messages"]
    assert spread(table, 3, HOURS)[0].groups == groups


@pytest.mark.parametrize("most_unsampled", [0, 10**9])
def test_hours_in_one_room_show_its_conversations_with_all_their_messages(monkeypatch, most_unsampled):
    monkeypatch.setattr("shoal.detector.conversations.MOST_UNSAMPLED", most_unsampled)
    records, facts = generated(PRESETS["one-room"].scenario, 2 * 3600)
    table, question = Table.of(records), Question(START, START + 2 * 3600, ("#any",))
    groups = detect_in_range(table, question, Team.solo()).groups
    assert min(match.f1 for match in score(facts, [group.members for group in groups]).matches) == 1
    assert sum(group.messages for group in groups) == len(table)


def test_a_search_for_conversations_counts_the_messages_beyond_its_sample(monkeypatch):
    monkeypatch.setattr("shoal.detector.conversations.MOST_UNSAMPLED", 0)
    records = [encode(Message(f"u{n % 5}", str(n), START + 7.0 * n, "#a", f"w{n % 97} w{n % 89}")) for n in range(1000)]
    detect_in_range(Table.of(records), Question(START, START + 2 * 3600, ("#a",)), team := Team.solo())
    assert 400 < team.skipped["conversation_messages"] < 600
