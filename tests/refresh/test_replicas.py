"""Whichever replicas answer, and however they fail or differ, a job gives the result of one ordinary run, or none.

EVERY_FAULT=1 pytest tests/refresh/test_replicas.py  # tries each kind of fault on each seat at each step
"""

import functools
import itertools
import os
import random
import threading
from dataclasses import replace

import numpy as np
import pytest

from shoal.collectives.keyed_sum import AllReduce, Ask
from shoal.collectives.star import Star
from shoal.collectives.team import Team, add
from shoal.collectives.threads import run_team
from shoal.collectives.wire import Diverged, Post, Wire
from shoal.detector.ahead import Ahead
from shoal.detector.detect import prepare
from shoal.detector.long_range import detect_in_range
from shoal.identity.nearby import Nearby
from shoal.records.record import Alias, Heard, mixed, stable_hash, stable_hashes
from shoal.refresh.work.examine import Holdings, examine
from shoal.windows.settings import Settings
from tests.support.chat import PERIOD, START, Chat
from tests.support.replicas import FAULT_S, SILENCE_S, Fault, Job

LANES = range(4)
STAR = Star(rows=((4, 5), (6, 3)), homes=(4, 6, 5, 3, 4, 5, 6))
"""Three lanes that only ask, one that also reduces, and three reducers with no lane, of which the first is the root."""
SEATS = range(len(STAR.homes))
KINDS = "kill", "pause", "cut"


def joined(parts):
    return [item for part in parts for item in part]


def sums(team, replica=None, differs=lambda *_: 0):
    """Every kind of operation, each of which depends on those before. The result tells which seats were counted."""

    def own(stage):
        return differs(replica, stage)

    def shares(part, edges, count):
        return [[item for item in part if low <= item % count < high] for low, high in itertools.pairwise(edges)]

    keys = mixed(np.arange(1 + own("keys"), 40 + team.seat, dtype=np.uint64))
    ones, everyone = np.ones(len(keys), np.int64), AllReduce([team.seat], joined)
    direct = team.ask(Ask.of(keys, ones, lambda _, totals: totals + own("answer")), everyone, in_all=1e12)[0]
    gathered = team.keyed(keys, direct, lambda _, totals: totals)
    items, agreed = team.exchange_and_agree({(team.seat + 3) % team.size: [int(gathered.sum())]}, team.seat, sum)
    finished = team.shared([team.seat, *items], joined, shares, lambda part: sum(part) + own("finish"))
    total = team.sum(np.array([agreed, *finished]), lambda whole: whole + own("root"))
    last = team.agree(total + own("last"), add)
    return team.collect([(team.seat, sorted(everyone.whole), last.tolist())], joined)


def ordinary(work, cores=1):
    """The result with one replica of each seat, and no mail."""
    lanes, root = [lane * cores for lane in LANES], STAR.rows[0][0] * cores
    return run_team(len(SEATS) * cores, work, lanes, root, STAR, cores)[root]


@functools.cache
def calm(cores=1):
    (job := Job(sums, STAR, LANES, seed=0, cores=cores)).run()
    assert job.results == [ordinary(sums, cores)]
    return job


def faults_at_each_step(steps, count):
    """So many of each step's, by a seeded lot."""
    for step in range(1, steps + 1):
        every = [Fault(kind, seat, step) for kind in KINDS for seat in SEATS]
        yield from every if os.environ.get("EVERY_FAULT") else random.Random(step).sample(every, count)


@pytest.mark.parametrize(("cores", "count"), [(1, 5), (2, 1)])
def test_a_mate_carries_the_job_through_a_fault_at_any_step_before_the_lead_knows_of_it(cores, count):
    for seed, fault in enumerate(faults_at_each_step(calm(cores).steps, count)):
        job = Job(sums, STAR, LANES, seed, paired=SEATS, faults=[fault], cores=cores)
        assert [job.run()] == calm(cores).results, fault
        assert not job.errors and job.loop.now < min(SILENCE_S, FAULT_S), fault


def test_a_replica_that_is_called_in_replays_the_job_from_any_step():
    for seed, fault in enumerate(faults_at_each_step(calm().steps, 5)):
        job = Job(sums, STAR, LANES, seed, faults=[fault], spares=3)
        assert [job.run()] == calm().results and not job.errors, fault


@pytest.mark.parametrize("seed", range(400 if os.environ.get("EVERY_FAULT") else 20))
def test_many_faults_at_once_cost_only_time(seed):
    rng = random.Random(seed)
    faults = [Fault(rng.choice(KINDS), rng.randrange(16), rng.randint(1, calm().steps)) for _ in range(8)]
    job = Job(sums, STAR, LANES, seed, paired=rng.sample(SEATS, rng.randrange(8)), faults=faults, spares=40)
    assert [job.run()] == calm().results and not job.errors


def test_a_job_that_keeps_no_payloads_sends_again_what_a_cut_has_lost():
    for seed, fault in enumerate(faults_at_each_step(calm().steps, 1)):
        job = Job(sums, STAR, LANES, seed, faults=[fault._replace(kind="cut")], is_hedged=False)
        assert [job.run()] == calm().results, fault


def test_a_mate_sends_nothing_until_its_first_replica_is_slow():
    job = Job(sums, STAR, LANES, seed=1, paired=[0])
    job.run()
    assert job.letters[0] > 0 == job.letters[len(SEATS)]
    hedged, alone = (Job(sums, STAR, LANES, 1, paired=paired, slowness={0: 100}) for paired in ([0], []))
    assert hedged.run() == alone.run()
    assert hedged.loop.now < alone.loop.now / 4


STAGES = {"keys": SEATS, "answer": STAR.reducers, "finish": STAR.reducers, "root": [4], "last": SEATS}


@pytest.mark.parametrize("stage", STAGES)
def test_replicas_that_differ_give_the_result_of_one_of_them_or_none(stage):
    outcomes = []
    for seed in range(20):
        rng = random.Random(seed)
        seat = rng.choice(STAGES[stage])

        def work(team, replica, is_other=None, seat=seat):
            is_other = replica.number != replica.seat if is_other is None else is_other
            return sums(team, None, lambda _, its: int(its == stage and team.seat == seat and is_other))

        either = [ordinary(functools.partial(work, replica=None, is_other=each)) for each in (False, True)]
        assert either[0] != either[1]
        faults = [Fault(rng.choice(KINDS), seat, rng.randint(1, calm().steps))]
        slowness = {number: rng.choice([1, 1, 8]) for number in range(2 * len(SEATS))}
        job = Job(work, STAR, LANES, seed, paired=SEATS, faults=faults, slowness=slowness)
        outcomes.append([*either, None].index(job.run()))
        assert all(isinstance(error, Diverged) for error in job.errors)
    assert {0, 1} <= set(outcomes)


class Unheard(Post):
    def send(self, seat, step, payload):
        pass


def test_the_root_refuses_a_run_in_which_two_seats_took_different_copies():
    """Seat 0 takes what one replica of seat 1 sent, and has no more to do with it. The root hears from another."""

    def work(team):
        if team.seat == 1:
            other, team._wire._post = team._wire._post, Unheard()
            Wire(other, 1).swap([0], ["one"], [])
            team._wire.swap([0], ["two"], [])
            team._wire._post = other
        else:
            team._wire.swap([], [], [1] * (team.seat == 0))
        return team.collect(1, sum)

    with pytest.raises(Diverged):
        run_team(3, work, root=2)


@functools.cache
def traffic():
    """Two groups, and some of one's members speak as guests."""
    chat = Chat(300, seed=3)
    group = chat.newcomers(14)
    guests = {f"guest{number}": person for number, person in enumerate(group[:5])}
    chat.lockstep([*guests, *group[5:]], chat.rare(6), chat.turns(5), room=chat.any_room())
    chat.lockstep(chat.chatters(15), chat.rare(8), chat.turns(6))
    return chat.table(), [Alias(name, float(START), same_as) for name, same_as in guests.items()]


def analysis(team, replica=None, without=None):
    """Each replica has met its users in another order, and every other one has worked ahead on some of them."""
    (table, aliases), lanes = traffic(), len(team.lanes)
    rng, ahead = np.random.default_rng(replica and replica.number), Ahead()
    rows = np.flatnonzero((stable_hashes(table.names) % np.uint64(lanes) == team.seat)[table.user])
    own = table.take(rows[rows != without])
    number = rng.permutation(len(own.names))
    own = replace(own, names=[own.names[at] for at in np.argsort(number)], user=number[own.user].astype(np.int32))
    if replica and replica.number % 2:
        prepare(own.take(np.flatnonzero(own.ts < START + 600)), PERIOD, ahead)
    known = [alias for alias in aliases if stable_hash(alias.user) % lanes == team.seat]
    heard = [Heard("r0", float(START))] * (team.seat < lanes)
    holdings = Holdings([own], known, heard, [], Nearby(PERIOD.start, PERIOD.end))
    detect = functools.partial(detect_in_range, ahead=ahead)
    result = examine(holdings, PERIOD, Settings(lanes=lanes), team, None, detect)
    return result and (result.messages, result.users, result.signature, [group.members for group in result.groups])


@functools.cache
def central(without=None):
    result = analysis(Team.solo(), without=without)
    assert len(result[-1]) == 2
    return result


@functools.cache
def analysis_steps():
    (job := Job(analysis, STAR, LANES, seed=0)).run()
    assert job.results == [central()]
    return job.steps


@pytest.mark.parametrize("part", range(4))
def test_the_analysis_equals_the_central_run_with_a_fault_at_each_step(part):
    for seed, fault in list(enumerate(faults_at_each_step(analysis_steps(), 1)))[part::4]:
        job = Job(analysis, STAR, LANES, seed, [fault.replica] * (seed // 4 % 2), [fault], spares=3)
        assert job.run() == central() and not job.errors, (fault, job.errors)


@pytest.mark.parametrize("seed", range(6))
def test_runners_that_read_different_messages_give_the_central_result_of_one_of_them_or_none(seed):
    table, rng = traffic()[0], random.Random(seed)
    row = rng.randrange(len(table))
    seat = stable_hash(table.names[table.user[row]]) % len(LANES)

    def work(team, replica):
        return analysis(team, replica, without=row if replica.number >= len(SEATS) else None)

    job = Job(work, STAR, LANES, seed, [seat], [Fault(KINDS[seed % 3], seat, 1 + seed * analysis_steps() // 12)])
    assert job.run() in (central(), central(row), None)


@pytest.mark.parametrize("seed", range(6))
def test_replicas_whose_floats_differ_stand_in_for_each_other(seed, monkeypatch):
    """Mates' processors round every decomposition differently."""
    eigh, here, nudged = np.linalg.eigh, threading.local(), []

    def rounded_otherwise(matrix):
        energy, axes = eigh(matrix)
        nudged.append(here.is_mate)
        return (np.nextafter(energy, np.inf), np.nextafter(axes, np.inf)) if here.is_mate else (energy, axes)

    def work(team, replica):
        here.is_mate = replica.number != replica.seat
        return analysis(team, replica)

    steps, expected = analysis_steps(), central()
    monkeypatch.setattr(np.linalg, "eigh", rounded_otherwise)
    faults = [Fault(KINDS[seed % 3], seat, 1 + (seed + 2) * steps // 8) for seat in (seed, 6)]
    job = Job(work, STAR, LANES, seed, SEATS, faults)
    assert job.run() == expected and not job.errors and any(nudged)
