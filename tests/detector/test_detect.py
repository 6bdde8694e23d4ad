"""The detector on generated networks and on odd inputs."""

from dataclasses import replace

import pytest

from shoal.records.question import Question
from shoal.records.record import Message, encode
from shoal.records.table import Table
from shoal.traffic.scenario import PRESETS, Scenario
from shoal.traffic.score import score
from tests.support.chat import PERIOD, START, Chat, best_f1, central, generated, spread


def table_of(lines):
    """Lines are (user, second, text), all in one room."""
    return Table.of(
        [
            encode(Message(user, str(at), START + float(second), "#r", text))
            for at, (user, second, text) in enumerate(lines)
        ]
    )


def scored(facts, findings):
    return score(facts, [group.members for group in findings.groups])


@pytest.fixture(scope="module")
def network(seed):
    records, facts = generated(Scenario(users=4000, seed=1 + seed))
    table = Table.of(records)
    return table, facts, central(table)


def test_finds_every_kind_of_planted_group_and_no_decoy(network):
    _, facts, findings = network
    outcome = scored(facts, findings)
    assert outcome.mean_f1("plain") >= 0.97
    assert outcome.mean_f1("hard") >= 0.8
    assert not outcome.false_groups
    assert {match.planted.kind for match in outcome.matches if match.f1 >= 0.8} == set(Scenario.kinds)
    assert [group.score for group in findings.groups] == sorted((g.score for g in findings.groups), reverse=True)


@pytest.mark.parametrize("seats", [3, 19])
def test_any_split_and_row_order_gives_the_central_groups(network, seats):
    table, _, findings = network
    root, *others = spread(table, seats)
    assert root.groups == findings.groups
    assert root.fit == pytest.approx(findings.fit, rel=1e-4)
    assert others == [None] * (seats - 1)


def test_decoys_alone_give_no_group(seed):
    assert central(Table.of(generated(Scenario(users=3000, seed=2 + seed, groups=0))[0])).groups == []


def test_more_groups_than_components(seed):
    scenario = Scenario(users=3000, seed=3 + seed, groups=110, kinds=("lockstep", "farm", "raid"), sizes=(8, 12))
    records, facts = generated(scenario)
    outcome = scored(facts, central(Table.of(records)))
    assert sum(match.f1 >= 0.9 for match in outcome.matches) == 110
    assert not outcome.false_groups


def test_hours_show_a_slow_campaign_that_one_period_does_not(seed):
    records, facts = generated(
        replace(PRESETS["slow-campaign"].scenario, users=500, messages=6, sizes=(20,), seed=seed), 6 * 3600
    )
    table = Table.of(records)
    assert scored(facts, central(table, Question(START, START + 6 * 3600))).mean_f1("hard") >= 0.9
    assert central(table.take(table.ts < PERIOD.end)).groups == []


def test_drill_down_recovers_a_rooms_subgroups(seed):
    records, facts = generated(replace(PRESETS["one-room"].scenario, seed=seed))
    table = Table.of(records)
    question = Question(PERIOD.start, PERIOD.end, rooms=(table.message(0).room,))
    findings = central(table, question)
    assert [match.f1 for match in scored(facts, findings).matches] == [1.0] * 4
    assert spread(table, 5, question)[0].groups == findings.groups


def test_only_the_drill_down_reports_ordinary_conversations(seed):
    chat = Chat(users=30, seed=4 + seed)
    circles = [chat.newcomers(6, "#den") for _ in range(4)]
    for circle in circles:
        subject = chat.rare(20)
        for person in circle * 20:
            chat.say(person, chat.any_time(), chat.pick(subject, 2) + chat.filler(8))
    table = chat.table()
    den = table.take([row for row in range(len(table)) if table.message(row).room == "#den"])
    groups = central(den, Question(PERIOD.start, PERIOD.end, rooms=("#den",))).groups
    assert [best_f1(circle, groups) for circle in circles] == [1.0] * 4
    assert {group.pattern for group in groups} == {"conversation"}
    assert central(table).groups == []


@pytest.mark.parametrize(
    "lines",
    [[], [("a", 1, "hello there")], [(f"u{n}", n % 900, "") for n in range(40) for _ in range(6)]],
    ids=["nothing", "one message", "empty texts"],
)
@pytest.mark.parametrize("rooms", [None, ("#r",)])
def test_too_little_links_nobody(lines, rooms):
    question = Question(PERIOD.start, PERIOD.end, rooms)
    assert central(table_of(lines), question).groups == []
    assert spread(table_of(lines), 3, question)[0].groups == []


@pytest.mark.parametrize("seconds", [10, 60, 900, 3 * 86_400])
@pytest.mark.parametrize("crews", [1, 3])
def test_bots_with_no_background_over_any_range(seconds, crews):
    lines = [
        (f"bot{crew}-{n}", seconds * (turn + crew / 4 + n / 100) / 6, f"buy{crew} cheap{crew} coin{crew}")
        for crew in range(crews)
        for n in range(8)
        for turn in range(6)
    ]
    question = Question(START, START + seconds)
    groups = central(table_of(lines), question).groups
    assert sorted(group.members for group in groups) == [[f"bot{crew}-{n}" for n in range(8)] for crew in range(crews)]
    assert spread(table_of(lines), 4, question)[0].groups == groups


def test_a_stray_early_message_does_not_blur_the_times(seed):
    chat = Chat(users=500, seed=5 + seed)
    people = chat.chatters(15)
    chat.lockstep(people, chat.rare(6), chat.turns(6))
    chat.records.append(encode(Message("early", "e", START - 30 * 86_400.0, "#r", "hello")))
    [group] = central(chat.table(), Question(START - 30 * 86_400, PERIOD.end)).groups
    assert (group.members, group.pattern) == (sorted(people), "lockstep")


def test_twenty_thousand_people_saying_one_word_are_no_group():
    assert central(table_of([(f"u{n}", 300 + n % 60, "goal") for n in range(20_000)])).groups == []


def test_a_group_shows_its_keywords_rooms_and_times(seed):
    chat = Chat(users=500, seed=6 + seed)
    people = chat.newcomers(10)
    for person in people:
        for second in (65, 245, 605, 785):
            chat.say(person, second, ["Zorblat", "https://example.org/win?utm_source=" + person, "quuxy"], "#target")
    table = chat.table()
    [group] = central(table).groups
    assert sorted(group.keywords) == ["example.org/win", "quuxy", "zorblat"]
    assert (group.members, group.rooms, group.pattern, group.messages) == (sorted(people), ["#target"], "lockstep", 40)
    assert [(rate.keyword, rate.members, rate.background) for rate in group.rates] == [
        (k, 1, 0) for k in group.keywords
    ]
    assert (group.timeline.start, group.timeline.bin_s) == (START, 30)
    assert {at: n for at, n in enumerate(group.timeline.counts) if n} == {2: 10, 8: 10, 20: 10, 26: 10}


def test_more_members_and_more_turns_score_higher(seed):
    chat = Chat(users=1000, seed=7 + seed)
    crews = [(chat.chatters(size), turns) for size, turns in ((20, 8), (10, 8), (10, 4))]
    for people, turns in crews:
        chat.lockstep(people, chat.rare(6), chat.turns(turns))
    assert [group.members for group in central(chat.table()).groups] == [sorted(people) for people, _ in crews]
