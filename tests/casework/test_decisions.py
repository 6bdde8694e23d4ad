"""Verdicts on a group that has had several ids."""

import asyncio
from types import SimpleNamespace

import pytest

from shoal.casework.decisions import MOST_RULINGS, Decisions, NewVerdict
from shoal.ledger.opening import open_ledger
from shoal.refresh.restored import RestoredIds, SameGroups
from tests.support.etcd import closing, patiently

OWN, STOP_GAP, STRANGER = "g-a", "g-c", "g-b"


@pytest.fixture
async def desk(tmp_path):
    async with closing(open_ledger(str(tmp_path / "ledger.db"), None, tmp_path / "seen")) as ledger:
        await patiently(ledger.get, "any")
        desk = SimpleNamespace(ledger=ledger, restored=RestoredIds(ledger), now=100)
        desk.decisions = Decisions(ledger, desk.restored, lambda: desk.now)
        yield desk


async def rule(desk, group, reason):
    desk.now += 1
    return await desk.decisions.rule(group, reason and NewVerdict("watch", reason))


async def standing(desk):
    """Each id's standing reason, which must be the same whether it is listed or asked for."""
    listed = await desk.decisions.verdicts()
    assert listed == [await desk.decisions.verdicts_on(each.group) for each in listed]
    return {each.group: each.standing.reason for each in listed if each.standing}


@pytest.mark.parametrize(
    ("rulings", "stands"),
    [
        ([(STOP_GAP, "only")], "only"),
        ([(OWN, "only")], "only"),
        ([(OWN, "old"), (STOP_GAP, "new")], "new"),
        ([(STOP_GAP, "old"), (OWN, "new")], "new"),
        ([(OWN, "old"), (STOP_GAP, "slip"), (STOP_GAP, None)], "old"),
        ([(OWN, "slip"), (STOP_GAP, "kept"), (OWN, None)], "kept"),
    ],
)
async def test_the_newest_standing_verdict_of_either_id_stands_until_it_is_undone_under_either(desk, rulings, stands):
    for group, reason in [(STRANGER, "apart"), *rulings]:
        await rule(desk, group, reason)
    await desk.restored.note(3, {STOP_GAP: OWN})
    assert await standing(desk) == {OWN: stands, STOP_GAP: stands, STRANGER: "apart"}
    for group in STOP_GAP, OWN:
        assert len((await rule(desk, group, None)).rulings) == len(rulings) + 1
        assert await standing(desk) == {STRANGER: "apart"}


async def test_a_later_ruling_stands_though_its_node_has_a_slow_clock(desk):
    await rule(desk, OWN, "old")
    await rule(desk, STOP_GAP, "new")
    await desk.restored.note(3, {STOP_GAP: OWN})
    desk.now = 0
    await rule(desk, OWN, "last")
    assert await standing(desk) == {OWN: "last", STOP_GAP: "last"}


async def test_rulings_given_at_once_under_both_ids_are_all_kept_up_to_the_limit(desk):
    await rule(desk, OWN, "old")
    await rule(desk, STOP_GAP, "new")
    await desk.restored.note(3, {STOP_GAP: OWN})
    reasons = [str(number) for number in range(MOST_RULINGS)]
    await asyncio.gather(*(rule(desk, (OWN, STOP_GAP)[int(reason) % 2], reason) for reason in reasons))
    assert {ruling.reason for ruling in (await desk.decisions.verdicts_on(OWN)).rulings} == set(reasons)


async def test_a_verdict_stored_by_the_first_release_follows_too(desk):
    stored = b'{"group":"g-a","rulings":[{"verdict":"benign","reason":"ours","by":"","at":5}],"format":1}'
    await desk.ledger.swap("verdict/g-a", 0, stored)
    assert await standing(desk) == {OWN: "ours"}
    await desk.restored.note(3, {STOP_GAP: OWN})
    assert await standing(desk) == {OWN: "ours", STOP_GAP: "ours"}


async def test_a_stop_gap_id_that_is_matched_twice_does_not_join_two_groups(desk):
    await rule(desk, STOP_GAP, "given")
    await desk.restored.note(10, {STOP_GAP: OWN})
    await desk.restored.note(10, {"g-e": "g-d"})
    await desk.restored.note(9, {STOP_GAP: STRANGER})
    assert await standing(desk) == {OWN: "given", STOP_GAP: "given"}


def test_ids_that_lead_to_one_another_name_one_group():
    same = SameGroups({"a": "b", "b": "c", "d": "c", "w": "y", "x": "y", "y": "x"})
    assert [same.ids_of(id) for id in "adcwyq"] == [tuple("abcd")] * 3 + [tuple("wxy")] * 2 + [("q",)]
