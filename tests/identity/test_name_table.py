"""A name table gives exactly the answers that resolving every saved alias gives."""

import random
import tracemalloc

import pytest

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.identity import aliases, chains, checkpoint
from shoal.identity.checkpoint import Checkpoint, Sections, sections_of
from shoal.identity.clocks import KnownClocks, WrongClock
from shoal.identity.name_table import Bounds, NameHistory, NameTable
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Alias, Message, encode, stable_hashes
from shoal.records.reported import plain, reported_by
from shoal.records.table import Table
from tests.identity.test_people import rows

WINDOW_S, RUN, RUNS = 100, 10, 6
RUN_S = RUN * WINDOW_S
ERRORS = {"r0": 0, "r1": 0.4, "r2": 0.9, "slow": -70, "fast": 25, "far": -900, "lagging": 200}


def drawn_clocks(draw):
    clocks = []
    for relay in draw.sample(["slow", "fast", "far", "lagging"], draw.choice([0, 0, 1, 2, 4])):
        since, error = draw.choice([0, draw.randrange(RUNS * RUN_S)]), ERRORS[relay]
        kind = draw.choice([{}, {"stands": True}, {"at_times": True}, {"against": draw.choice(["r0", "slow"])}])
        most = error + 40 * (relay == "lagging")
        clocks.append(WrongClock(relay, error, most, since, since + draw.randrange(1, 4 * RUN_S), **kind))
    return tuple(sorted(clocks))


def drawn_reports(draw, names):
    """Each with the slot that saved it. Renames come in bursts, often at a checkpoint's edge, and some come late."""
    saved, unnamed, ts = [], draw.choice([0, 0, 0.1, 1]), RUN_S
    for _ in range(draw.choice([20, 150])):
        edge, anywhere = draw.randrange(1, RUNS) * RUN_S + draw.choice([-40, -0.5, 0]), draw.randrange(RUNS * RUN_S)
        ts = draw.choice([anywhere, anywhere, edge, ts + draw.choice([0, 0.5, 25, 59, 61, 70])])
        old, new = draw.choices(names, k=2)
        for relay in draw.sample(sorted(ERRORS), draw.choice([1, 1, 2, 5])):
            at = float(max(ts + ERRORS[relay] + draw.randrange(40) * (relay == "lagging"), 0))
            slot = int(max(ts, at) // WINDOW_S) + draw.choice([0] * 8 + [1, 25])
            halves = (Alias(user, at, old) for user in (new, old)[: draw.choice([1, 2, 2, 2])])
            relays = [relay] * (draw.random() >= unnamed)
            saved += [(slot, reported_by(each, relays)) for each in halves]
    return saved


def table_of(saved, stop, draw, clocks):
    """Most runs before the slot `stop` have a checkpoint, which may have been made by other clocks."""
    raw, checkpoints = [], []
    for run in range(stop // RUN + 1):
        own = [each for each in saved if each[0] // RUN == run]
        if draw.random() < 0.85:
            sections = sections_of(
                own, run * RUN_S, (run + 1) * RUN_S, draw.choice([clocks, drawn_clocks(draw)]), 1 + run % 3
            )
            checkpoints.append(Checkpoint(str(run), Sections(sections).read, stop))
        else:
            raw += [alias for slot, alias in own if slot < stop]
    return NameTable(raw, checkpoints)


def outcome(parts):
    return (
        rows(parts),
        sum(each.fingerprint for each in parts) % 2**64,
        sorted(pair for each in parts for pair in each.held_since.items()),
        sum(each.doubts.contested_names for each in parts),
    )


def listed(history):
    events = history.events(None)
    notes = (events.notes[start : start + size] for start, size in zip(events.start, events.size, strict=True))
    return sorted(zip(*(each.tolist() for each in events[:5]), notes, strict=True))


@pytest.mark.parametrize("seed", range(200))
def test_it_counts_as_all_the_saved_aliases_do(seed, monkeypatch):
    draw = random.Random(seed)
    names = [f"n{number}" for number in range(draw.choice([4, 15, 80]))]
    saved, clocks = drawn_reports(draw, names), drawn_clocks(draw)
    start, life = draw.randrange(30, 56) * WINDOW_S, Lifetime(draw.randrange(500, 5000), ((2500, 700),) * (seed % 2))
    question, nearby = Question(start, start + 300), Nearby(start - 300, start + draw.choice([300, 600]), (), clocks)
    stop, read_through = start // WINDOW_S, nearby.until // WINDOW_S + draw.choice([0, 40])
    said = [Message(draw.choice(names), f"m{n}", start + draw.randrange(-600, 600) / 2, "", "") for n in range(40)]
    every = [alias for slot, alias in saved if slot < read_through]
    expected = outcome([counted([Table.of(list(map(encode, said)))], every, question, life, Team.solo(), nearby)])

    table = table_of(saved, stop, draw, clocks)
    table = NameTable.joined([table, NameTable([alias for slot, alias in saved if stop <= slot < read_through])])
    within = KnownClocks(clocks), Bounds(life.oldest_at(nearby.since), question.end, nearby.until), Team.solo()
    assert listed(NameHistory(table, *within)) == listed(NameHistory(NameTable(every), *within))
    for asked, both_ways in (None, False), (names[:2], False), (names[:2], True):
        assert {*plain(table.reports(asked, both_ways))} == {*plain(NameTable(every).reports(asked, both_ways))}

    def work(team):
        seats = team.seats_of(stable_hashes(each.user for each in said))
        own = Table.of([encode(each) for each, seat in zip(said, seats, strict=True) if seat == team.seat])
        return counted([own], table, question, life, team, nearby)

    monkeypatch.setattr(aliases, "WHOLE_FROM", draw.choice([0, 2]))
    monkeypatch.setattr(chains, "LEAST_ROUNDS", draw.choice([1, 3, 40]))
    monkeypatch.setattr(chains, "MOST_AT_ROOT", draw.choice([0, 20, 1000]))
    assert outcome(run_team(draw.choice([1, 2, 5]), work)) == expected


def test_a_range_reads_events_only_from_checkpoints_that_have_a_name_that_spoke_and_no_reports():
    read = {}

    def checkpoint(run):
        saved = [(run * RUN, Alias(f"guest{run}x{n}", run * RUN_S + 100.0 + n, f"user{n}")) for n in range(500)]
        sections = Sections(sections_of(saved, run * RUN_S, (run + 1) * RUN_S, ()))
        return Checkpoint(str(run), lambda some: read.setdefault(run, set()).update(some) or sections.read(some))

    said = Table.of([encode(Message(name, name, 30.0 * RUN_S, "", "")) for name in ("guest7x3", "user3", "user4")])
    table = NameTable([], list(map(checkpoint, range(30))))
    found = counted([said], table, Question(30 * RUN_S, 31 * RUN_S), 40 * RUN_S, Team.solo())
    assert [row[0] for row in rows([found])] == ["user3", "user3", "user4"]
    assert {run for run, numbers in read.items() if len(numbers) > 2} == {7}
    assert max(read[7]) < len(sections_of([], 0, RUN_S, ())) - 1


def test_a_checkpoint_is_made_in_the_memory_that_the_quota_charges_for_its_aliases(monkeypatch):
    monkeypatch.setattr(checkpoint, "PARTED_AT_ONCE", 1000)
    saved = ((number // 1000, Alias(f"guest{number}", number / 100, f"user{number}")) for number in range(30_000))
    tracemalloc.start()
    try:
        sections = sections_of(saved, -1000, 1000, (), pieces=20)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    made = Checkpoint("", Sections(sections).read)
    assert plain(made.reports(stable_hashes(["guest7"]))) == [Alias("guest7", 0.07, "user7")]
    assert made.header.events == 30_000 and peak < 280 * 30_000
