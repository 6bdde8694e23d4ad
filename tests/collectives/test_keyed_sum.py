"""Keyed sums that share their hops, and the screen however its work is cut."""

import numpy as np
import pytest

from shoal.arrays import runs
from shoal.collectives.keyed_sum import AllReduce, Ask, AskWithSum
from shoal.collectives.star import Star
from shoal.collectives.threads import run_team
from shoal.detector.index.tokens import Index, message_of, word_of
from shoal.detector.screen.entries import screen
from shoal.records.record import mixed
from shoal.records.table import Table
from shoal.traffic.scenario import Scenario
from tests.support.chat import PERIOD, generated


def totals(_, counts):
    return counts


def hashes(count):
    return mixed(np.arange(1, count + 1, dtype=np.uint64))


@pytest.mark.parametrize("size", [1, 5, 19])
def test_several_asks_take_the_payloads_of_one(size):
    def work(team):
        sent, send = [], team._wire.send
        team._wire.send = lambda target, payload: (sent.append(target), send(target, payload))
        seats = Ask.of(hashes(50), np.ones(50, bool), totals)
        team.ask(seats)
        alone = len(sent)
        nothing = Ask.of(hashes(0), np.ones((0, 2)), totals)
        own = Ask.of(hashes(size)[[team.seat] * 2], np.array([team.seat, -300]), totals).then(np.negative)
        results = [result.tolist() for result in team.ask(seats, nothing, own)]
        assert results == [[size] * 50, [], [300 - team.seat] * 2]
        assert len(sent) == 2 * alone

    run_team(size, work)


@pytest.mark.parametrize("size", [1, 3, 19])
def test_blocks_never_part_keys_that_share_their_high_bits(size, monkeypatch):
    monkeypatch.setattr(runs, "IN_CACHE", 64)
    rng = np.random.default_rng(size)
    family = np.minimum(rng.zipf(1.3, (size, 3000)), 500) - 1
    keys = hashes(500)[family] << 10 | rng.integers(0, 1024, family.shape, np.uint64)

    def family_total(keys, counts):
        _, of = np.unique(keys >> 10, return_inverse=True)
        return np.bincount(of, counts)[of]

    results = run_team(size, lambda team: team.ask(Ask.of(keys[team.seat], np.ones(3000, bool), family_total, 10))[0])
    assert np.array_equal(results, np.bincount(family.ravel())[family])


@pytest.mark.parametrize(("size", "cores"), [(19, 1), (36, 2)])
def test_keys_are_shared_out_evenly_and_have_the_same_owners_by_either_way(size, cores):
    def work(team):
        ask = Ask.of(hashes(8000), np.ones(8000, bool), lambda own, _: np.full(len(own), team.seat))
        return team.ask(ask)[0], team.ask(ask, in_all=1e12)[0]

    by_rows, direct = run_team(size, work, cores=cores)[0]
    owned = np.bincount(direct, minlength=len(Star.of(size // cores).reducers) * cores)
    assert np.array_equal(by_rows, direct)
    assert owned.min() > 0.7 * owned.mean()


@pytest.mark.parametrize(("size", "cores"), [(1, 1), (5, 1), (19, 1), (38, 2)])
def test_an_agreement_holds_each_part_once_and_adds_no_hop(size, cores):
    def work(team):
        agreement = AllReduce([team.seat], lambda parts: sorted(seat for part in parts for seat in part))
        team.ask(Ask.of(hashes(50), np.ones(50, bool), totals), agreement)
        assert agreement.whole == list(range(size))
        assert team.hops <= 4

    run_team(size, work, cores=cores)


@pytest.mark.parametrize("in_all", [0, 1e12])
@pytest.mark.parametrize(("size", "cores"), [(1, 1), (5, 1), (19, 1), (38, 2)])
def test_a_sum_that_goes_with_an_ask_reaches_every_owner_whole_even_from_seats_without_keys(size, cores, in_all):
    def work(team):
        keys, part = hashes(500)[: 500 * (team.seat % 2 == 0)], (np.arange(size) == team.seat).astype(np.int64)
        ask = AskWithSum.of(keys, np.ones(len(keys), bool), part, lambda whole, own, _: np.tile(whole, (len(own), 1)))
        assert np.array_equal(team.ask(ask, in_all=in_all)[0], np.ones((len(keys), size)))
        assert team.hops <= 4

    run_team(size, work, cores=cores)


def screened(table, seats):
    def work(team):
        own = table.take(table.user % seats == team.seat)
        index = Index.of(own, PERIOD, team)
        entries, is_talk, _ = screen(index, team)
        ids, talk = index.table.id[index.row], index.tokens[is_talk]
        kept = np.column_stack([ids[entries.message], entries.word, entries.weight, entries.timed])
        return kept, np.column_stack([ids[message_of(talk)], word_of(talk)])

    return [sorted(np.concatenate(rows).tolist()) for rows in zip(*run_team(seats, work), strict=True)]


def test_the_screen_keeps_the_same_in_any_blocks(monkeypatch):
    table = Table.of(generated(Scenario(users=1000, seed=4))[0])
    monkeypatch.setattr(runs, "IN_CACHE", 1 << 30)
    whole = screened(table, 1)
    assert all(len(rows) > 1000 for rows in whole)
    monkeypatch.setattr(runs, "IN_CACHE", 200)
    assert screened(table, 1) == whole
    assert screened(table, 18) == whole


def test_very_many_keys_skip_the_corners():
    def work(team):
        sums = team.ask(Ask.of(hashes(500), np.ones(500, bool), totals), in_all=1e9)[0]
        return set(sums.tolist()), team.hops

    assert run_team(24, work) == [({24}, 2)] * 24
