"""Verdicts on a group that has had several ids."""

import asyncio
import json

import pytest

from shoal.casework.decisions import MOST_RULINGS, AllowlistChange, BadDecision, Conflict, NewVerdict, Verdicts
from shoal.refresh.archive.restored import SameGroups
from tests.support.decisions import bare_node

OWN, STOP_GAP, STRANGER = "g-a", "g-c", "g-b"
CREW = "ann", "bob"


@pytest.fixture
async def casework(tmp_path):
    async with bare_node(tmp_path) as node:
        yield node


async def rule(casework, group, reason):
    casework.site.now += 1
    return await (casework.rule(group, "watch", CREW, reason) if reason else casework.withdraw(group))


async def standing(casework):
    """Each id's standing reason, which must be the same whether it is listed or asked for."""
    listed = await casework.store.verdicts()
    assert listed == [await casework.store.verdicts_on(each.group) for each in listed]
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
async def test_the_newest_standing_verdict_of_either_id_stands_until_it_is_undone_under_either(
    casework, rulings, stands
):
    for group, reason in [(STRANGER, "apart"), *rulings]:
        await rule(casework, group, reason)
    await casework.restored.note(3, {STOP_GAP: OWN})
    assert await standing(casework) == {OWN: stands, STOP_GAP: stands, STRANGER: "apart"}
    for group in STOP_GAP, OWN:
        assert len((await rule(casework, group, None)).rulings) == len(rulings) + 1
        assert await standing(casework) == {STRANGER: "apart"}


async def test_a_later_ruling_stands_though_its_node_has_a_slow_clock(casework):
    await rule(casework, OWN, "old")
    await rule(casework, STOP_GAP, "new")
    await casework.restored.note(3, {STOP_GAP: OWN})
    casework.site.now = 0
    await rule(casework, OWN, "last")
    assert await standing(casework) == {OWN: "last", STOP_GAP: "last"}


async def test_rulings_given_at_once_under_both_ids_are_all_kept_up_to_the_limit(casework):
    await rule(casework, OWN, "old")
    await rule(casework, STOP_GAP, "new")
    await casework.restored.note(3, {STOP_GAP: OWN})
    reasons = [str(number) for number in range(MOST_RULINGS)]
    await asyncio.gather(*(rule(casework, (OWN, STOP_GAP)[int(reason) % 2], reason) for reason in reasons))
    assert {ruling.reason for ruling in (await casework.store.verdicts_on(OWN)).rulings} == set(reasons)


async def test_a_stop_gap_id_that_is_matched_twice_does_not_join_two_groups(casework):
    await rule(casework, STOP_GAP, "given")
    await casework.restored.note(10, {STOP_GAP: OWN})
    await casework.restored.note(10, {"g-e": "g-d"})
    await casework.restored.note(9, {STOP_GAP: STRANGER})
    assert await standing(casework) == {OWN: "given", STOP_GAP: "given"}


def test_ids_that_lead_to_one_another_name_one_group():
    same = SameGroups({"a": "b", "b": "c", "d": "c", "w": "y", "x": "y", "y": "x"})
    assert [same.ids_of(id) for id in "adcwyq"] == [tuple("abcd")] * 3 + [tuple("wxy")] * 2 + [("q",)]
    assert [same.current(id) for id in "adcq"] == list("cccq")


async def test_a_ruling_on_what_somebody_has_since_changed_is_refused_but_a_repeat_is_not(casework):
    async def decide(group, new, by, seen):
        changing = (
            casework.rule(group, new.verdict, CREW, new.reason, by, seen=seen)
            if new
            else casework.withdraw(group, by, seen=seen)
        )
        changed = await changing
        return Verdicts(group, changed.rulings, revision=changed.revision, current_id=changed.current_id)

    mine = NewVerdict("benign", "ours")
    hers = await decide(OWN, mine, "ann", seen=0)
    assert await decide(OWN, mine, "ann", seen=0) == hers
    with pytest.raises(Conflict, match="ann ruled it benign, at 1970-01-01T00:01:40Z"):
        await decide(OWN, NewVerdict("watch", "odd"), "ben", seen=0)
    his = await decide(OWN, NewVerdict("watch", "odd"), "ben", seen=hers.revision)
    with pytest.raises(Conflict, match="ben ruled it watch"):
        await decide(OWN, None, "ann", seen=hers.revision)
    assert await casework.store.verdicts_on(OWN) == his
    for _ in range(2):
        undone = await decide(OWN, None, "ben", seen=his.revision)
    assert [(each.verdict, each.by) for each in undone.rulings] == [("benign", "ann"), ("watch", "ben"), (None, "ben")]


async def test_the_longest_pasts_under_many_ids_still_fit_in_the_ledger(casework):
    ids = [f"g-{number:x}" for number in range(100)]
    for id in ids:
        await rule(casework, id, id)
    await casework.restored.note(3, dict.fromkeys(ids[1:], ids[0]))
    reasons = [f"{number:02}" + "\0" * 998 for number in range(MOST_RULINGS + 1)]
    for reason in reasons:
        last = await rule(casework, ids[-1], reason)
    assert [each.reason for each in last.rulings] == reasons[1:] and last.current_id == ids[0]
    assert (
        max(len(entry.value) for entry in (await casework.site.ledger.scan("verdicts/", "verdicts/~")).values())
        < 160_000
    )


async def test_a_full_allowlist_of_the_first_release_opens_whole_and_can_be_emptied(casework):
    entries = [{"users": [f"bot{n}"], "reason": "ours", "by": "", "at": 5} for n in range(19_000)]
    stored = json.dumps({"entries": entries, "format": 1}, separators=(",", ":")).encode()
    assert 1_000_000 < len(stored) < 1 << 20
    await casework.site.ledger.swap("allowlist", 0, stored)
    change = casework.decisions.change_allowlist
    assert len((await change(AllowlistChange(remove=["bot0"]), "ann")).users) == len(entries) - 1
    with pytest.raises(BadDecision, match="take some names off"):
        await change(AllowlistChange(add=[f"more{n}" for n in range(9000)], reason="too many"), "ann")
    emptied = await change(AllowlistChange(remove=[f"bot{n}" for n in range(19_000)]), "ben")
    assert not emptied.entries and emptied.removed[-1].by == "ben"
    assert 60_000 < len((await casework.site.ledger.get("allowlist")).value) < 66_000


async def test_reverting_goes_back_one_verdict_at_a_time_and_a_repeat_goes_no_further(casework):
    for reason in ("withdrawn", None, "first", "second", "third"):
        last = await rule(casework, OWN, reason)
    for stands in ({OWN: "second"}, {OWN: "first"}, {}):
        seen = last.revision
        for _ in range(2):
            last = await casework.withdraw(OWN, "ben", revert=True, seen=seen)
        assert await standing(casework) == stands
