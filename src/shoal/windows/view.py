"""Keeps one agreed view of which nodes are usable, by roll calls through the ledger. See journal/the-view.md.

    a node sees that the view is wrong --> it calls a roll --> every node probes its peers, and writes its answer
    --> the caller reads the answers, chooses a side, and writes the calendar once

The ledger is the one thing that both sides of a split can reach, so the caller hears both, whichever side it is on.
Nobody marks another node on its own word, or strikes out its own mark. While the view is right, nothing is written.

Only a full disk needs no roll. Its node changes its last answer, and one write lists all whose answers say so.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Mapping
from functools import partial
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Entry, Ledger
from shoal.runtime.errors import LedgerUnavailable
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import PASSING, Signal, keep_trying, or_none, spawn, together
from shoal.runtime.terminal import some
from shoal.windows.calendar import Calendar, Page
from shoal.windows.liveness import Liveness, Probe
from shoal.windows.save.rerouting import writable_layout
from shoal.windows.sides import Sides
from shoal.windows.standing import Standings
from shoal.windows.store.interface import Disk

ROLL = "roll"  # every key of a roll call begins so
ANSWERS = ROLL + "/"

LOOK_EVERY_S = 0.5
SUSPECT_AFTER_S = 3.0  # of a peer's silence, or the disk's. With a roll's own wait, a quick restart marks nobody
START_UP_S = 30.0  # a peer that has never been heard may only be slow to start
LISTEN_S, PROBE_AGAIN_S = 2.5, 0.25  # a link is given up after 2 s of silence
READ_EVERY_S = 0.35
ASK_AFTER_S = 0.5  # the nodes that have not answered by then, whether they have the ledger
LAST_ANSWER_S = LISTEN_S + 2.0
STALE_AFTER_S = 10.0  # of a roll, for a caller that was paused or lost the ledger
ROLL_GAP_S = LISTEN_S + 1.0
WRITTEN_WITHIN_S = 0.25  # a roll is dated before the ledger has it
MOST_GAPS_WHEN_AWAY, MOST_GAPS = 4, 16  # between the rolls that a node calls for the same complaint
RETURNS_WITHIN_ROLLS = 2
WRITABLE_FOR_S = 10.0  # a disk that has just been given room may soon be full again
LIST_FULL_EVERY_S, LIST_FULL_TURN_S = 1.0, 0.002  # the latter for each seat, so that they seldom race
MOST_NAMED = 20

DiskState = Literal["well", "full", "hung"]

log = logging.getLogger(__name__)


class Roll(msgspec.Struct, frozen=True):
    """`at` is its caller's clock. It only tells a node that returns how long to wait before it calls another."""

    number: int = 0
    at: float = 0.0


class RollAnswer(msgspec.Struct, frozen=True, omit_defaults=True):
    """The peers that a node did not hear in a roll. It `is_sure` if any of them has been silent for long.

    A node that `has_its_past` has no use for a note of its absence, so the write that takes it back ends that too.
    """

    number: int
    roster: int
    silent: tuple[str, ...] = ()
    disk: DiskState = "well"
    is_sure: bool = False
    has_its_past: bool = False


_decode_answer = msgspec.json.Decoder(RollAnswer).decode


class HasLedger(Call[bool]):
    """Whether the node can read the ledger now."""


class _Complaint(NamedTuple):
    """What a node sees that the view does not show."""

    suspects: frozenset[str]
    is_away: bool
    is_hung: bool
    is_stuck: bool


class View:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        ledger: Ledger,
        network: Messenger,
        disk: Disk,
        liveness: Liveness,
        wall: Callable[[], float],
        is_stuck: Callable[[], bool],
        has_its_past: Callable[[], bool],
    ) -> None:
        """`is_stuck` says whether records are waiting long for a crew to save them, or have found none."""
        self._name, self._calendar, self._ledger, self._network = name, calendar, ledger, network
        self._disk, self._liveness, self._wall, self._is_stuck = disk, liveness, wall, is_stuck
        self._has_its_past, self._loop = has_its_past, asyncio.get_running_loop()
        self._roll, self._roll_revision, self._rolled_at, self._rolls = Roll(), 0, -math.inf, Signal()
        self._roll_wanted = Signal()
        self._answer_revision = self._rolls_while_away = 0
        self._silent_since: dict[str, float] = {}  # the present peers whose links are down
        self._unwritable_at = self._full_listed_at = -math.inf
        self._full = calendar.page.standings.full
        self.handlers: Handlers = {HasLedger: self._has_ledger}

    @property
    def is_aside(self) -> bool:
        """Whether the others go on without this node, and it cannot reach them."""
        away = self._calendar.page.away
        return self._name in away and any(name not in away for name in self._silent_since)

    @property
    def why_away(self) -> str:
        """A node that only its peers cannot call can still pass records on, so it does not stand aside."""
        is_kept_out = self.is_aside or self._rolls_while_away > RETURNS_WITHIN_ROLLS
        return "cut off from some of the others" if is_kept_out else "returning"

    async def until_given_up(self) -> None:
        """Until the others go on without this node while its disk hangs. Whoever still waits for it waits in vain."""
        while True:
            await self._calendar.until(lambda page: self._name in page.away)
            if self._disk.stalled_s() > SUSPECT_AFTER_S:
                return
            await asyncio.sleep(LOOK_EVERY_S)

    async def run(self) -> None:
        if entry := await keep_trying(partial(self._ledger.get, ROLL), "read the last roll call"):
            self._learn(entry, age_s=abs(self._wall() - msgspec.json.decode(entry.value, type=Roll).at))
        rolls = self._follow(), self._keep_answering(), self._keep_calling(), self._keep_looking()
        await together([*rolls, self._keep_disk_listed()])

    async def _follow(self) -> None:
        while True:
            self._learn(await keep_trying(lambda: self._ledger.watch(ROLL, self._roll_revision), "follow roll calls"))

    def _learn(self, entry: Entry, age_s: float = 0.0) -> None:
        if entry.revision > self._roll_revision:
            self._roll, self._roll_revision = msgspec.json.decode(entry.value, type=Roll), entry.revision
            self._rolled_at = self._loop.time() - age_s
            if age_s < ROLL_GAP_S:
                self._rolls.fire()

    # Calling a roll

    async def _keep_looking(self) -> None:
        """A complaint that rolls do not settle, as on the smaller side of a split, is made less and less often.

        A node that was paused or had lost the ledger has only just heard of the last roll, so it goes by its date.
        """
        last, rolls_before = None, 0
        while True:
            if (complaint := self._complaint()) != last:
                last, rolls_before = complaint, self._rolls.count
            most_gaps = MOST_GAPS_WHEN_AWAY if self._name in self._calendar.page.away else MOST_GAPS
            gaps = min(max(self._rolls.count - rolls_before - 1, 1) ** 2, most_gaps)
            age_s = self._loop.time() - self._rolled_at
            if complaint and complaint.is_away and self._rolls_while_away <= 1 and self._rolls.count == rolls_before:
                age_s = max(age_s, self._wall() - self._roll.at - WRITTEN_WITHIN_S)
            if complaint and age_s >= gaps * ROLL_GAP_S:
                self._roll_wanted.fire()
            await asyncio.sleep(LOOK_EVERY_S)

    async def _keep_calling(self) -> None:
        while True:
            await self._roll_wanted.after(self._roll_wanted.count)
            with contextlib.suppress(*PASSING):
                await self._call_roll()

    def _complaint(self) -> _Complaint | None:
        is_away, is_hung = self._name in self._calendar.page.away, self._disk_state() == "hung"
        complaint = _Complaint(self._suspects(), is_away, is_hung, self._is_stuck())
        return complaint if any(complaint) and not (is_away and is_hung) else None

    def _suspects(self) -> frozenset[str]:
        """Mates are probed every second. Any other peer's link is found down by the calls that use it."""
        now, heard_at, away = self._loop.time(), self._liveness.heard_at, set(self._calendar.page.away)
        watched = {*self._calendar.placement().peers_of(self._name), *heard_at} - away
        silent = filter(self._network.is_down, sorted(watched))
        self._silent_since = {name: self._silent_since.get(name, now) for name in silent}
        has_started = self._liveness.uptime_s > START_UP_S
        since = {name: heard_at.get(name) or (at if has_started else now) for name, at in self._silent_since.items()}
        return frozenset(name for name, at in since.items() if now - at > SUSPECT_AFTER_S)

    def _disk_state(self) -> DiskState:
        if self._disk.stalled_s() > SUSPECT_AFTER_S:
            return "hung"
        if not self._disk.can_write():
            self._unwritable_at = self._loop.time()
        return "full" if self._loop.time() < self._unwritable_at + WRITABLE_FOR_S else "well"

    async def _call_roll(self) -> None:
        """Many nodes may have the same complaint. One wins the entry, and the others learn that it has."""
        value = msgspec.json.encode(roll := Roll(self._roll.number + 1, self._wall()))
        if revision := await self._ledger.swap(ROLL, self._roll_revision, value):
            self._learn(Entry(value, revision))
            await self._gather(roll.number)
        elif entry := await self._ledger.get(ROLL):
            self._learn(entry)

    async def _gather(self, number: int) -> None:
        """It waits for every node that was heard. A view with no majority may rest on late answers, so it waits too."""
        began, calendar, has_ledger = self._loop.time(), self._calendar, dict[str, bool | None]()

        async def ask(name: str) -> None:
            has_ledger[name] = await or_none(self._network.call(name, HasLedger()))

        while True:
            await asyncio.sleep(READ_EVERY_S)
            is_last = self._loop.time() > began + LAST_ANSWER_S
            findings = RollFindings(number, await self._answers(), calendar, has_ledger)
            if is_last or (findings.has_majority and not findings.awaited):
                break
            if findings.has_majority and self._is_stuck() and self._loop.time() > began + ASK_AFTER_S:
                for name in sorted(findings.awaited.difference(has_ledger)):
                    has_ledger[name] = None
                    spawn(ask(name))

        def change(page: Page) -> Page:
            is_fresh = page.roster == findings.roster and self._loop.time() < began + STALE_AFTER_S
            return findings.applied_to(page) if is_fresh else page

        await self._apply(change)

    async def _apply(self, change: Callable[[Page], Page]) -> None:
        if change(self._calendar.page) != self._calendar.page:
            page = await self._calendar.update(change)
            left_out = some([*page.away, *(f"{name} (full)" for name in page.standings.full)], MOST_NAMED)
            log.warning("New windows will now avoid: %s.", left_out or "nobody")

    async def _answers(self) -> dict[str, RollAnswer]:
        """Each node's last. That of a node which has left is deleted."""
        found = await self._ledger.scan(ANSWERS, ROLL + "0")
        answers = {key.removeprefix(ANSWERS): _decode_answer(entry.value) for key, entry in found.items()}
        if answers.keys() - self._calendar.urls.keys():
            await self._calendar.refresh()  # it may have only just joined
        for name in sorted(answers.keys() - self._calendar.urls.keys()):
            await self._ledger.delete(ANSWERS + name, ANSWERS + name + "\0")
        return answers

    # Listing a full disk

    async def _keep_disk_listed(self) -> None:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if self._must_list_disk():
                with contextlib.suppress(*PASSING):
                    await self._list_disk()

    def _must_list_disk(self) -> bool:
        page, now = self._calendar.page, self._loop.time()
        if page.standings.full != self._full:
            self._full, self._full_listed_at = page.standings.full, now
        return (self._disk_state() == "full") != (self._name in self._full) and self._name not in page.away

    async def _list_disk(self) -> None:
        entry = await self._ledger.get(key := ANSWERS + self._name)
        last, revision = (_decode_answer(entry.value), entry.revision) if entry else (RollAnswer(0, 0), 0)
        if (answer := replace(last, disk=self._disk_state())) != last:
            await self._ledger.swap(key, revision, msgspec.json.encode(answer))
        await asyncio.sleep(max(self._full_listed_at + LIST_FULL_EVERY_S - self._loop.time(), 0))
        await asyncio.sleep(LIST_FULL_TURN_S * self._calendar.placement().seats.get(self._name, 0))
        if self._calendar.page.standings.full == (listed := self._full):
            full = _full_by(await self._answers())
            await self._apply(lambda page: _with_full(page, full) if page.standings.full == listed else page)

    # Answering

    async def _has_ledger(self, _: HasLedger) -> bool:
        """The read also shows this node a roll that its watch has missed. One that fails may outlast the roll."""
        is_in_doubt = self._calendar.lacks_ledger() or self._calendar.last_read_failed
        try:
            async with asyncio.timeout(ASK_AFTER_S if is_in_doubt else None):
                if entry := await self._ledger.get(ROLL):
                    self._learn(entry)
        except (LedgerUnavailable, TimeoutError):
            return False
        return True

    async def _keep_answering(self) -> None:
        answered = 0
        while True:
            await self._rolls.after(answered)
            answered = self._rolls.count
            self._rolls_while_away = self._rolls_while_away + 1 if self._name in self._calendar.page.away else 0
            with contextlib.suppress(*PASSING):
                await self._write(await self._answer(self._roll.number))

    async def _answer(self, number: int) -> RollAnswer:
        """While nodes are left out, this one's mates may be further off than its usual peers."""
        page = self._calendar.page
        layout = writable_layout(self._calendar)
        mates = (name for lane in layout.lanes_of(self._name) for name in layout.crews[lane] if name != self._name)
        peers = list(dict.fromkeys([*layout.peers_of(self._name), *mates]))
        until = self._loop.time() + LISTEN_S
        heard = await together(self._hears(name, until) for name in peers)
        while self._disk.stalled_s() > PROBE_AGAIN_S and self._loop.time() < until:
            await asyncio.sleep(PROBE_AGAIN_S)
        silent = tuple(name for name, is_heard in zip(peers, heard, strict=True) if not is_heard)
        return RollAnswer(number, page.roster, silent, self._disk_state(), bool(self._suspects()), self._has_its_past())

    async def _hears(self, name: str, until: float) -> bool:
        while await or_none(self._network.call(name, Probe())) is None:
            if (left_s := until - self._loop.time()) <= 0:
                return False
            await asyncio.sleep(min(PROBE_AGAIN_S, left_s + 0.001))
        return True

    async def _write(self, answer: RollAnswer) -> None:
        key, value = ANSWERS + self._name, msgspec.json.encode(answer)
        while not (revision := await self._ledger.swap(key, self._answer_revision, value)):
            self._answer_revision = entry.revision if (entry := await self._ledger.get(key)) else 0
        self._answer_revision = revision


def _full_by(last_answers: Mapping[str, RollAnswer]) -> set[str]:
    return {name for name, each in last_answers.items() if each.disk == "full"}


def _with_full(page: Page, full: set[str]) -> Page:
    return replace(page, standings=replace(page.standings, full=tuple(sorted(full.difference(page.away)))))


class RollFindings:
    """What the answers to one roll say."""

    def __init__(
        self,
        number: int,
        last_answers: Mapping[str, RollAnswer],
        calendar: Calendar,
        has_ledger: Mapping[str, bool | None],
    ) -> None:
        layout, roster = calendar.placement(), calendar.page.roster
        self.roster, self._names = roster, set(layout.names)
        last = {name: each for name, each in last_answers.items() if name in self._names}
        self._answers = {name: each for name, each in last.items() if each.number >= number and each.roster == roster}
        peers = {name: layout.peers_of(name) for name in layout.names}
        self._sides = Sides(peers, {name: each.silent for name, each in self._answers.items()})
        # One roll may be missed while the ledger changes its leader. A node that misses two has lost the ledger.
        self._deaf = {name for name in self._names if (last[name].number if name in last else 0) < number - 1}
        says_so = {name for name, has in has_ledger.items() if has is False}.difference(self._answers)
        self._deaf |= says_so
        self.has_majority = self._sides.is_majority(self._answers)
        self.awaited = self._sides.heard.difference(calendar.page.away, self._answers, says_so)

    def applied_to(self, page: Page) -> Page:
        present = self._names.difference(page.away)
        unfit = {name for name, each in self._answers.items() if each.disk == "hung"}
        unfit |= self._deaf & self._sides.heard
        full = _full_by(self._answers).union(page.standings.full)
        kept = self._sides.chosen(present, unfit, may_keep_bad_links=not full) or present
        if not any(each.is_sure for each in self._answers.values()):  # the roll was called for something else
            kept = kept | (present - unfit)
        standings = Standings(
            away=tuple(sorted(self._names - kept)),
            full=tuple(sorted(full & kept)),
            slow=tuple(name for name in page.standings.slow if name in kept),
        )
        page = replace(page, standings=standings)
        for name in sorted(self._answers.keys() & page.notes.absences.keys() - set(page.unusable)):
            page = page.with_return(name, None) if self._answers[name].has_its_past else page
        return page
