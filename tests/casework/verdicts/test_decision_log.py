"""The log of decisions, without a cluster."""

import asyncio
import random

import pytest

from shoal.casework.decisions import AllowlistChange, BadDecision, Conflict
from shoal.casework.member_list import Lineup
from shoal.casework.verdicts import log
from shoal.casework.verdicts.deciding import ChangeAsked, NobodyKnown
from shoal.casework.verdicts.entries import NewcomersDropped
from shoal.casework.verdicts.numbers import Numbers
from shoal.identity.names import former_holder
from shoal.runtime.network import RetryLater
from shoal.windows.erasures import Erased
from tests.support.decision_model import Act, covers_of, story
from tests.support.decisions import Node, bare_node, found, taking_in

CREW, OTHERS = ["ann", "bob", "cy"], ["cy", "dan", "eve"]


@pytest.fixture
async def node(tmp_path):
    async with bare_node(tmp_path) as node:
        yield node


def held_by_changes(events, banned="banned", released="released"):
    held = set()
    for event in events:
        joining, leaving = set(getattr(event, banned)), set(getattr(event, released))
        assert leaving <= held and not joining & held
        held = held - leaving | joining
    return held


def held_by_group(events):
    held = {}
    for event in events:
        for id in event.group.other_ids:
            held.pop(id, None)
        is_ban = (event.event, event.verdict) == ("verdict.given", "coordinated")
        held[event.group.id] = event.group.members if is_ban else ()
    return {name for members in held.values() for name in members}


async def ledger_bytes(node):
    return sum(len(each.value) for each in (await node.site.ledger.scan("verdicts/", "verdicts/~")).values())


def test_numbers_behave_as_sets():
    rng = random.Random(1)
    for _ in range(2000):
        a, b = ({number for number in range(24) if rng.random() < share} for share in (rng.random(), rng.random()))
        ours, theirs = Numbers.of(a), Numbers.of(b)
        assert (ours | theirs, ours & theirs, ours - theirs) == tuple(map(Numbers.of, (a | b, a & b, a - b)))
        assert list(ours) == sorted(a) == [each for each in range(25) if each in ours] and len(ours) == len(a)
        assert Numbers.from_gaps(ours.gaps) == ours


@pytest.mark.parametrize("seed", range(4))
async def test_events_lists_and_nodes_agree_whatever_is_decided(node, monkeypatch, seed):
    monkeypatch.setattr(log, "MOST_TAIL_WRITES", 7)
    rng, nodes, names = random.Random(seed), [node, Node(node.site)], [f"u{number}" for number in range(12)]
    spared = set()
    for turn in range(1, 120):
        at, id, draw = rng.choice(nodes), f"g-{rng.randrange(5)}", rng.random()
        before = await at.banned()
        if draw < 0.1 and before:
            spared.add(name := rng.choice(sorted(before)))
            assert (await at.release(name)).released == [name] and await at.banned() == before - {name}
        elif draw < 0.3:
            released = (await at.withdraw(id, revert=draw < 0.2)).released
            assert set(released or ()) == before - await at.banned()
        elif draw < 0.33:
            await at.restored.note(turn, {f"g-{rng.randrange(3, 5)}": "g-0"})
        else:
            verdict, members = rng.choice(["coordinated", "coordinated", "watch", "benign"]), rng.sample(names, 6)
            out, back = members[: rng.randrange(2)], members[2 : 3 + rng.randrange(2)]
            ids = {"sent_as": {name: [name.upper() + rng.choice("ab")] for name in members}}
            given = await at.rule(id, verdict, members, excepting=out, including=back, end=900 * turn, result=ids)
            spared = spared - {*back} | ({*out} if verdict == "coordinated" else set())
            assert set(given.released or ()) == before - await at.banned()
            assert {*back} <= (covered := await at.covered(id)) and not covered & {*out}
        assert not spared & await at.banned()
    bans, events = await node.bans(), await node.events()
    assert bans == await nodes[1].bans() == await Node(node.site).bans() and len(node.site.segments.stored) > 5
    assert held_by_changes(events) == held_by_group(events) == {each.name for each in bans.people}
    assert held_by_changes(events, "banned_ids", "released_ids") == {id for each in bans.people for id in each.ids}
    assert [each.sequence for each in events] == sorted({each.sequence for each in events})
    assert events[-1].sequence <= bans.position


@pytest.mark.parametrize("seed", range(4))
async def test_newcomers_are_taken_in_and_let_go_as_the_model_says_whichever_nodes_do_it(node, monkeypatch, seed):
    """The model also refuses an addition of anybody who is spared, or whom that verdict has let go."""
    monkeypatch.setattr(log, "MOST_TAIL_WRITES", 7)
    rng, nodes, names = random.Random(seed), [node, Node(node.site)], [f"u{number}" for number in range(30)]
    history, intakes, room, additions = [], {}, {}, []
    await node.decisions.change_allowlist(AllowlistChange(add=["listed"], reason="ours"), "ben")
    for turn in range(1, 150):
        at, id, draw, some = rng.choice(nodes), f"g-{rng.randrange(3)}", rng.random(), rng.sample(names, 5)
        before = await at.covered(id)
        if draw < 0.35 and id in intakes:
            intake, stranger = rng.choice([*intakes[id][-1:] * 4, *intakes[id]]), f"new{turn}"
            await asyncio.gather(*(each.take_in(intake, ["listed", stranger, *some], 900 * turn) for each in nodes))
            taken, left = await at.covered(id) - before, room.get(id, 0) * (intake == intakes[id][-1])
            assert len(taken) <= left and (stranger in taken) == bool(left) and "listed" not in taken
            room[id] = room.get(id, 0) - len(taken)
            history.append(Act("take", id, shown=frozenset(taken)))
            additions += [sorted(taken)] * bool(taken)
        elif draw < 0.43:
            some = rng.sample(sorted(before), len(before) // 3)
            people = Numbers.of(each.person for each in (await at.bans()).people if each.name in some)
            await asyncio.gather(
                *(it.intakes.write(NewcomersDropped(group=id, people=people, version=1)) for it in nodes)
            )
            history.append(Act("drop", id, out=frozenset(some)))
        elif draw < 0.52:
            id = next((each.group for each in reversed(history) if each.kind == "take" and each.shown), id)
            await at.deciding.end_intake(ChangeAsked(id, "ann", 0), keep=draw < 0.44)
            history, room[id] = history + [Act("take back", id)] * (draw >= 0.44), 0
        elif draw < 0.57 and (banned := sorted(await at.banned())):
            await at.release(name := rng.choice(banned))
            history.append(Act("release", out=frozenset([name])))
        elif draw < 0.7 and id in story(None, history)[0]:
            left = (await at.withdraw(id, revert=draw < 0.67)).standing
            history, room[id] = [*history, Act("undo" if left else "withdraw", id)], 0
        else:
            verdict = rng.choice(["coordinated"] * 5 + ["benign"])
            room[id] = rng.choice([0, 3, 8, 20]) * (verdict == "coordinated")
            out, back, terms = some[: rng.random() < 0.3], some[1:2], taking_in(room[id]) if room[id] else None
            given = await at.rule(id, verdict, some, f"{turn}", "ann", out, back, 900 * turn, intake=terms)
            intakes |= {id: [*intakes.get(id, ()), given.revision]} if terms else {}
            history.append(Act("give", id, verdict, *map(frozenset, (some, out, back))))
        people = {*names, *(name for each in additions for name in each)}
        for label, (_, covered) in covers_of(history, people).items():
            assert await at.covered(label) == covered
    events = await node.events()
    assert [
        each.newcomers.members for each in events if each.newcomers and each.newcomers.change == "taken"
    ] == additions
    assert {each.newcomers.change for each in events if each.newcomers} == {"taken", "dropped", "undone"}
    assert held_by_changes(events) == held_by_group(events) == await node.banned() == await Node(node.site).banned()


async def test_an_addition_that_an_exception_or_the_allowlist_overtakes_is_planned_again(node):
    intake, colleague = (await node.rule("g-a", "coordinated", CREW, intake=taking_in(9))).revision, Node(node.site)
    swap, meanwhile = (
        node.site.ledger.swap,
        [
            lambda: colleague.decisions.change_allowlist(AllowlistChange(add=["dan"], reason="ours"), "ben"),
            lambda: colleague.rule("g-b", "coordinated", ["eve", "zoe"], excepting=["eve"]),
        ],
    )

    async def overtaken(*arguments):
        node.site.ledger.swap = swap
        await meanwhile.pop()()
        node.site.ledger.swap = overtaken if meanwhile else swap
        return await swap(*arguments)

    node.site.ledger.swap = overtaken
    await node.take_in(intake, ["dan", "eve", "fay"])
    assert not meanwhile and await node.covered("g-a") == {*CREW, "fay"}


async def test_an_intake_goes_on_under_the_id_that_takes_over_from_a_stop_gap(node):
    await node.rule("g-a", "coordinated", CREW)
    intake = (await node.rule("g-b", "coordinated", CREW, intake=taking_in(9))).revision
    await node.take_in(intake, ["dan"])
    await node.restored.note(3, {"g-b": "g-a"})
    await node.take_in(intake, ["eve"])
    assert await node.covered("g-a") == {*CREW, "dan", "eve"}
    assert (await node.deciding.end_intake(ChangeAsked("g-a", "ann", 0), keep=False)).released == ["dan", "eve"]


async def test_an_exception_to_a_ban_spares_everywhere_and_any_other_only_leaves_out(node):
    await node.rule("g-a", "coordinated", CREW)
    await node.rule("g-b", "watch", OTHERS, excepting=["cy"])
    again = await node.rule("g-b", "watch", OTHERS, "again")
    assert [each.name for each in again.outcome.passed_over] == ["cy"] and "cy" in await node.banned()
    assert (await node.rule("g-b", "coordinated", OTHERS)).outcome.added == OTHERS
    outcome = (await node.rule("g-b", "coordinated", OTHERS, "cleared", excepting=["cy"])).outcome
    assert (outcome.released, outcome.groups, await node.covered("g-a")) == (["cy"], ["g-a"], {"ann", "bob"})
    (passed,) = (await node.rule("g-c", "coordinated", ["cy", "fay"])).outcome.passed_over
    assert (passed.name, passed.decision.group, passed.decision.reason) == ("cy", "g-b", "cleared")
    await node.withdraw("g-b", revert=True)
    assert "cy" not in await node.banned()
    await node.rule("g-c", "coordinated", ["cy", "fay"], including=["cy"])
    assert [each.groups for each in (await node.bans()).people if each.name == "cy"] == [["g-c"]]


@pytest.mark.parametrize(
    ("newer", "members", "are_joined"),
    [
        ("benign", CREW, True),
        ("coordinated", OTHERS, True),
        ("benign", CREW[1:], False),
        ("benign", [*CREW, "dan", "eve"], False),
    ],
)
async def test_joining_ids_takes_a_verdict_only_from_those_who_have_had_a_later_one(node, newer, members, are_joined):
    await node.rule("g-a", "coordinated", CREW)
    await node.rule("g-b", newer, members)
    before = await node.banned()
    await node.restored.note(3, {"g-b": "g-a"})
    assert await node.banned() == (set() if are_joined and newer == "benign" else before)
    assert (await node.covered("g-a") == await node.covered("g-b")) == are_joined
    await node.rule("g-a", "coordinated", ["yan", "zoe"])
    assert held_by_group(events := await node.events()) == held_by_changes(events) == await node.banned()
    assert events[-1].group.other_ids == ["g-b"] * are_joined


async def test_a_verdict_finds_a_renamed_person_in_a_result_from_before_the_rename(node):
    await node.rule("g-a", "watch", CREW, result={"other_names": {"cy": ["sid"]}})
    await node.rule("g-b", "coordinated", ["bob", "sid"], end=900_000)
    _, (listed,) = await node.store.with_member_lists(["g-b"])
    assert listed.covered == ["bob", "sid"] and listed.cover(Lineup.in_result(*found("g-b", CREW))).ruled == CREW[1:]


async def test_a_member_who_is_erased_while_the_verdict_is_on_its_way_is_not_covered(node):
    class OfBob(Erased):
        def since(self, ended):
            return self

        def is_member(self, member, end):
            return member == "bob"

    node.calendar.erased = OfBob()
    assert (await node.rule("g-a", "coordinated", CREW)).outcome.banned == ["ann", "cy"]


async def test_no_later_holder_of_a_name_is_taken_for_the_first(node):
    await node.rule("g-a", "coordinated", CREW, excepting=["cy"])
    second = former_holder("cy", 800_000.0)
    later = {"held_since": {second: 2000.0, "cy": 800_000.0}}
    outcome = (await node.rule("g-b", "coordinated", [second, "cy", "dan"], end=900_000, result=later)).outcome
    assert not outcome.passed_over


async def test_a_withdrawal_says_who_stays_banned_and_by_what(node):
    for id, members in ("g-a", CREW), ("g-b", OTHERS):
        await node.rule(id, "coordinated", members)
    withdrawn = await node.withdraw("g-a")
    assert (withdrawn.released, withdrawn.outcome.still_banned) == (["ann", "bob"], {"cy": ["g-b"]})


async def test_a_release_changes_nothing_but_that_persons_bans(node):
    await node.rule("g-a", "coordinated", CREW, result={"sent_as": {"cy": ["Cy"]}})
    await node.rule("g-b", "watch", OTHERS)
    renamed = {"other_names": {"cy": ["sid"]}, "sent_as": {"cy": ["Sid"]}}
    await node.rule("g-c", "coordinated", OTHERS, end=1800, result=renamed)
    revision = (await node.store.verdicts_on("g-a")).revision
    for _ in range(2):
        released = await node.release("Sid", call="once")
        assert (released.released_ids, released.groups) == (["Cy", "Sid"], ["g-a", "g-c"])
    assert [each.group for each in released.person.verdicts] == ["g-b"] and not (await node.release("cy")).groups
    verdicts = await node.store.verdicts_on("g-a")
    assert (verdicts.revision, verdicts.standing.member_list.members) == (revision, 2)
    with pytest.raises(NobodyKnown):
        await node.release("nobody")
    await node.rule("g-d", "benign", ["gus", "hal"])
    with pytest.raises(Conflict, match="not on the ban list"):
        await node.release("gus")


async def test_a_name_that_two_banned_people_have_had_is_never_guessed_and_stays_until_both_are_released(node):
    await node.rule("g-a", "coordinated", CREW)
    await node.rule("g-b", "coordinated", OTHERS, end=2700, result={"held_since": {"cy": 1000.0}})
    with pytest.raises(Conflict, match="several people"):
        await node.release("cy")
    first, second = (each.person for each in (await node.bans()).people if each.name == "cy")
    assert [(await node.release(person=each)).released_ids for each in (first, second)] == [[], ["cy"]]


async def test_a_save_is_refused_if_its_outcome_is_not_the_one_shown(node):
    await node.rule("g-a", "coordinated", CREW, excepting=["cy"])
    shown = await node.preview("g-b", "coordinated", OTHERS)
    await node.rule("g-a", "coordinated", CREW, including=["cy"], by="ben")
    with pytest.raises(Conflict, match="no longer do what you were shown"):
        await node.rule("g-b", "coordinated", OTHERS, fingerprint=shown.fingerprint)
    shown = await node.preview("g-b", "coordinated", OTHERS)
    await node.decisions.change_allowlist(AllowlistChange(add=["dan"], reason="ours"), "ben")
    for guard in {"fingerprint": shown.fingerprint}, {"shown": OTHERS}:
        with pytest.raises(Conflict):
            await node.rule("g-b", "coordinated", OTHERS, **guard)
    shown = await node.preview("g-b", "coordinated", OTHERS)
    await node.rule("g-z", "coordinated", ["yan", "zoe"])
    assert (await node.rule("g-b", "coordinated", OTHERS, fingerprint=shown.fingerprint)).outcome == shown
    with pytest.raises(Conflict):
        await node.withdraw("g-b", fingerprint=shown.fingerprint)
    with pytest.raises(BadDecision, match="cover nobody"):
        await node.rule("g-z", "coordinated", ["yan", "zoe"], excepting=["yan", "zoe"])


async def test_two_nodes_that_write_at_once_lose_nothing_while_the_tail_moves_out(node, monkeypatch):
    monkeypatch.setattr(log, "MOST_TAIL_WRITES", 5)
    nodes, crews = [node, Node(node.site)], [[f"a{number}", f"b{number}", "both"] for number in range(40)]
    await asyncio.gather(*(nodes[at % 2].rule(f"g-{at}", "coordinated", crew) for at, crew in enumerate(crews)))
    bans = await Node(node.site).bans()
    assert sorted(each.name for each in bans.people) == sorted({name for crew in crews for name in crew})
    assert len(await node.site.ledger.scan(log.TAIL, log.TAIL + "~")) <= 5 and len(node.site.segments.stored) <= 7


async def test_a_flood_never_passes_through_the_ledger_and_giving_it_again_stores_no_name(node):
    flood = [f"bot{number}" for number in range(20_000)]
    await node.rule("g-a", "coordinated", flood)
    for turn in range(2, 5):
        await node.rule("g-a", "coordinated", flood, excepting=[flood[turn]], end=900 * turn)
    assert await ledger_bytes(node) < 2000 and len(node.site.segments.stored) == 1
    assert len(await Node(node.site).banned()) == len(flood) - 3


async def test_a_log_that_cannot_be_read_is_never_taken_for_a_shorter_one(node, monkeypatch):
    monkeypatch.setattr(log, "MOST_TAIL_WRITES", 1)
    await node.rule("g-a", "coordinated", CREW, excepting=["cy"])
    await node.rule("g-z", "watch", ["yan", "zoe"])
    node.site.segments.is_down, cold = True, Node(node.site)
    for call in cold.bans(), cold.covered("g-a"), cold.rule("g-b", "coordinated", OTHERS):
        with pytest.raises(RetryLater):
            await call
    for id in "g-b", "g-c":  # a node that has read it goes on, and the tail waits
        await node.rule(id, "coordinated", OTHERS)
    node.site.segments.is_down = False
    assert await cold.banned() == {"ann", "bob", "dan", "eve"}


async def test_no_number_is_given_twice_after_a_segment_is_lost(node, monkeypatch):
    monkeypatch.setattr(log, "MOST_TAIL_WRITES", 1)
    for id in "g-a", "g-b", "g-c":
        await node.rule(id, "coordinated", CREW)
    node.site.segments.stored.clear()
    await (cold := Node(node.site)).rule("g-z", "watch", ["yan", "zoe"])
    assert not await cold.banned()


async def test_the_events_of_groups_whose_people_had_one_id_in_turn_keep_their_order(node):
    await node.rule("g-a", "coordinated", ["carol", "ann"])
    await node.rule("g-b", "coordinated", ["carol", "bob"], end=1800, result={"held_since": {"carol": 905.0}})
    await node.rule("g-c", "coordinated", ["dan", "eve"], end=1800)
    assert len({each.person for each in (await node.bans()).people}) == 6
    circles = await node.store.circles(["g-a", "g-b", "g-c"])
    assert circles["g-a"] == circles["g-b"] != circles["g-c"]
