"""Neither a memo nor the short cut for plain majorities changes anything that is counted or measured."""

import json
import random

import numpy as np
import pytest

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.identity import chains, measuring
from shoal.identity.clocks import by_mark
from shoal.identity.measuring import ClockReadings, Measuring
from shoal.identity.memo import CountingMemo
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.identity.votes import AlikeVotes, VoteKind
from shoal.records.question import Question
from shoal.records.record import Alias, Message, encode, stable_hash, stable_hashes
from shoal.records.table import Located, Table
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from tests.identity.network import drawn
from tests.identity.scenes import HORIZON_S, WINDOW_S, Saved, listed
from tests.support.scripted import START


def summary(seats):
    totals = [(*vars(each).values(),)[1:-2] + tuple(column.tolist() for column in each.word) for each in seats]
    return listed(seats), totals


@pytest.mark.parametrize("relays", [60, 400])
def test_majorities_count_and_measure_as_the_general_rules_do(relays, monkeypatch):
    network = Network(Scenario(users=100, relays=relays, outages="heavy", own_times=True, groups=0, decoys=False))
    bodies = (each.body for each in network.parcels(START - 150, START + 1050, range(relays), 60_000))
    saved, tallies = Saved([json.loads(line) for body in bodies for line in body.splitlines()]), []
    table = ClockReadings.table
    monkeypatch.setattr(ClockReadings, "table", lambda own, *a: tallies.append(own._settled.rows) or table(own, *a))
    short = saved.count(START, START + HORIZON_S)
    monkeypatch.setattr(Located, "buffers", lambda _: ())
    assert summary(saved.count(START, START + HORIZON_S)) == summary(short)
    assert tallies[0].tolist() == tallies[1].tolist()
    assert short[0].clocks and short[0].doubts.disputed > 30 and short[0].other_names


@pytest.mark.parametrize("seed", range(6))
def test_a_memo_changes_nothing_whatever_comes_or_goes(seed):
    """Windows and aliases come and go, the range slides, and the table of clocks is gained and lost."""
    saved, draw = (
        Saved([record for _, record in drawn(seed, START, is_restless=True).reports[::2]]),
        random.Random(seed),
    )
    seats, clocks = 1 + seed % 2, ()
    part = stable_hashes(saved.table.names)[saved.table.user] % seats + seats * (saved.table.ts // 450 % 6)
    tables = [saved.table.take(part == number) for number in range(6 * seats)]
    memos = [CountingMemo() for _ in range(seats)]

    def count(memos, start, lacking, until, clocks):
        def work(team):
            own = [each for at, each in enumerate(tables[team.seat :: seats]) if at != lacking]
            aliases = [e for e in saved.aliases if e.ts < until and team.seat_of(stable_hash(e.user)) == team.seat]
            question, nearby = Question(start, start + 900), Nearby(start - 900, start + 900, clocks=clocks)
            readings = ClockReadings(Measuring(start, start + 900, WINDOW_S, HORIZON_S), saved.relays)
            return counted(own, aliases, question, 86_400, team, nearby, readings, memo=memos[team.seat])

        return run_team(seats, work)

    for start in range(START, START + 1500, 300):
        job = start, draw.randrange(9), start + draw.choice([500, 750, 2000]), draw.choice([clocks, clocks, ()])
        afresh = count([None] * seats, *job)
        assert summary(count(memos, *job)) == summary(afresh)
        clocks = afresh[0].clocks
        for memo in memos:
            memo.numbering.sweep()


@pytest.mark.parametrize("seed", [1, 2])
def test_votes_that_are_merged_and_shared_measure_as_single_ones_do_in_fewer_rounds(seed, monkeypatch):
    saved, tallies, rounds = Saved([record for _, record in drawn(seed, START).reports]), [], []
    stored, in_league, agree = saved.clocks([START]), measuring._in_league, Team.agree
    monkeypatch.setattr(measuring, "_in_league", lambda own, word: tallies.append(own.rows) or in_league(own, word))
    monkeypatch.setattr(Team, "agree", lambda team, *a: rounds.append(team.seat) or agree(team, *a))
    short, fewer = saved.count(START + 900, START + 1800, stored, seats=3), rounds.count(0)
    monkeypatch.setattr(measuring, "MOST_SHARED", -1)
    monkeypatch.setattr(AlikeVotes, "merged", lambda kinds: kinds)
    assert summary(saved.count(START + 900, START + 1800, stored, seats=3)) == summary(short)
    assert len(tallies) == 6 and all(np.array_equal(each, tallies[0]) for each in tallies)
    assert rounds.count(0) - fewer == fewer + 1 + measuring.RECOUNTS


def test_a_large_team_shares_more_close_votes_than_a_small_one(monkeypatch):
    saved, rounds = Saved([record for _, record in drawn(1, START).reports]), []
    stored, agree = saved.clocks([START]), Team.agree
    monkeypatch.setattr(ClockReadings, "shared", lambda readings, _: readings.whole())
    monkeypatch.setattr(Team, "agree", lambda team, *a: rounds.append(team.seat) or agree(team, *a))

    def measured(large_team):
        rounds.clear()
        monkeypatch.setattr(measuring, "LARGE_TEAM", large_team)
        return summary(saved.count(START + 900, START + 1800, stored, seats=3)), rounds.count(0)

    monkeypatch.setattr(measuring, "MOST_SHARED", 1)
    (small, more), (large, fewer) = measured(3), measured(1e-6)
    assert large == small and more == fewer + 1 + measuring.RECOUNTS


def test_only_relays_that_were_off_or_are_listed_are_judged(monkeypatch):
    """Among hundreds of lanes nearly every relay has some close vote, and a verdict on it would change nothing."""
    saved, judged = Saved([record for _, record in drawn(1, START).reports]), []
    stored, table, verdict_on = saved.clocks([START]), ClockReadings.table, measuring.verdict_on
    usual = saved.count(START + 900, START + 1800, stored)
    monkeypatch.setattr(measuring, "verdict_on", lambda own, *a: judged.append(own) or verdict_on(own, *a))
    monkeypatch.setattr(ClockReadings, "table", lambda o, s, w, *a: table(o, s, w._replace(close=w.compared), *a))
    assert summary(saved.count(START + 900, START + 1800, stored)) == summary(usual)
    assert 0 < len(judged) < len(usual[0].word.compared)
    assert all(own[0].mark in by_mark(stored) or any(each.kind & VoteKind.OFF for each in own) for own in judged)


def test_what_seats_send_as_they_follow_chains_does_not_depend_on_their_checkpoints(monkeypatch):
    """A node's checkpoints change its estimate of a history's size, and its mates must send the same bytes."""
    aliases = [Alias(f"n{number}", 100.0, f"n{number + 1}") for number in range(6)]
    table, begin = Table.of([encode(Message("n0", "1", 150.0, "#room", "hello"))]), chains.Walks.__init__

    def sent_with(more):
        def work(team):
            sent, send = [], team._wire.send
            team._wire.send = lambda *given: (sent.append(given), send(*given))
            own = [each for each in aliases if team.seat_of(stable_hash(each.user)) == team.seat]
            counted([table] * (team.seat_of(stable_hash("n0")) == team.seat), own, Question(0, 900), 3600, team)
            return sent

        def begun(walks, its, *rest):
            begin(walks, its._replace(size=its.size + more), *rest)

        monkeypatch.setattr(chains.Walks, "__init__", begun)
        return run_team(5, work)

    assert sent_with(0) == sent_with(23)
