"""Asks many lanes one question, and adds their answers up on the way back.

Any member of a lane's crew gives the same answer, and at need so does any other node. So the first is asked, and a mate
as soon as that one has failed or is clearly later than the others. The answer says which lanes it lacks.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, Generic, TypeVar

import msgspec

from shoal.refresh.everyone import branches
from shoal.runtime.errors import described
from shoal.runtime.grid import DIRECT_UP_TO
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import PASSING, in_thread_if_large, or_none, spawn, together
from shoal.windows.calendar import Calendar

Q = TypeVar("Q")
A = TypeVar("A")

LEAST_WAIT_S = 0.2  # before a mate is asked too, counted from when half of the nodes had answered
LONE_WAIT_S = 0.5  # where there are too few nodes to compare
RELAYS_WAIT = 3  # times as long for a node that passes the question on, since it asks mates itself

log = logging.getLogger(__name__)

LanesByNode = dict[str, list[int]]


class OwnTrouble(RetryLater):
    """This node cannot do the work, which does not show that any window is missing."""


class Answers(msgspec.Struct, array_like=True):
    """Encoded `parts` that cover each lane in `by` once. `trouble` says why a node failed by its own fault."""

    parts: list[bytes] = []
    by: dict[int, str] = {}
    trouble: str = ""

    @classmethod
    def joined(cls, some: Sequence["Answers"]) -> "Answers":
        by = {lane: node for each in some for lane, node in each.by.items()}
        return cls([part for each in some for part in each.parts], by, max((e.trouble for e in some), default=""))


class AskLanes(Call[Answers]):
    """The node answers for its own `lanes`, and passes the question on to the other nodes there."""

    traffic, is_patient = "casework", True
    kind: str
    question: bytes
    lanes: LanesByNode


@dataclass(frozen=True)
class LaneWork(Generic[Q, A]):
    """One kind of question: its type and its answer's, what a lane does, and how answers add up.

    If parts of a question are only for some lanes, `narrowed` gives what a few lanes need of it.
    """

    question: type[Q]
    answer: type[A]
    of_lane: Callable[[Q, int], Awaitable[A]]
    merged: Callable[[Q, list[A]], A]
    narrowed: Callable[[Q, list[int]], Q] | None = None


@dataclass
class Gathered(Generic[A]):
    """The sum of the lanes that were answered for, each `by` one node. The others are `unanswered`."""

    value: A
    by: dict[int, str]
    unanswered: list[int]
    trouble: str


class Lanes:
    def __init__(self, name: str, calendar: Calendar, network: Messenger) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._kinds = dict[str, LaneWork[Any, Any]]()
        self.handlers: Handlers = {AskLanes: self._answer}

    def serve(self, work: LaneWork[Q, A]) -> LaneWork[Q, A]:
        """A kind goes by the name of its question's type."""
        self._kinds[work.question.__name__] = work
        return work

    async def ask(
        self, work: LaneWork[Q, A], question: Q, lanes: Iterable[int] | None = None, first: Mapping[int, str] = {}
    ) -> Gathered[A]:
        """These lanes, or all. A lane that is in `first` is asked of that node before its crew."""
        wanted = list(range(len(self._calendar.placement().crews)) if lanes is None else lanes)
        call = AskLanes(work.question.__name__, msgspec.msgpack.encode(question), {})
        assigned = self._assigned(wanted, frozenset(), first)
        found = await _Asking(self, call, question).of(self._branches(assigned, frozenset()), frozenset())
        value = await in_thread_if_large(sum(map(len, found.parts)), partial(_sum, work, question, found.parts))
        return Gathered(value, found.by, [lane for lane in wanted if lane not in found.by], found.trouble)

    async def _answer(self, call: AskLanes) -> Answers:
        if (work := self._kinds.get(call.kind)) is None:
            raise RetryLater(f"this node does not know the question {call.kind}")
        question = msgspec.msgpack.decode(call.question, type=work.question)
        asking = _Asking(self, call, question)
        if call.lanes.keys() == {self._name}:
            found = await asking.own(call.lanes[self._name])
        else:
            found = await asking.of([{node: lanes} for node, lanes in call.lanes.items() if lanes], frozenset())
        if found.parts[1:]:
            value = await in_thread_if_large(sum(map(len, found.parts)), partial(_sum, work, question, found.parts))
            found.parts = [msgspec.msgpack.encode(value)]
        return found

    def _assigned(
        self, lanes: Iterable[int], passed_over: frozenset[str], first: Mapping[int, str] = {}
    ) -> LanesByNode:
        """Less the lanes for which nobody is left."""
        page, crews, assigned = self._calendar.page, self._calendar.placement().crews, defaultdict[str, list[int]](list)
        for lane in lanes:
            crew = page.best_first(crews[lane]) if lane < len(crews) else []
            up = (name for name in crew if name not in page.away and not self._network.is_down(name))
            if node := next((e for e in (first.get(lane), *up, self._name) if e and e not in passed_over), None):
                assigned[node].append(lane)
        return assigned

    def _branches(
        self, assigned: LanesByNode, passed_over: frozenset[str], is_relayed: bool = False
    ) -> list[LanesByNode]:
        """Many nodes are asked along the grid. The first of each branch passes the question on to the rest."""
        layout = self._calendar.placement()
        if (len(assigned) <= DIRECT_UP_TO and not is_relayed) or self._name not in layout.seats:
            return [{node: lanes} for node, lanes in assigned.items()]
        root, away = layout.seats[self._name], self._calendar.page.avoided
        seats = {layout.seats[node] for node in assigned if node in layout.seats}
        corners = {layout.names[layout.grid.corner(root, seat)] for seat in seats}
        seats.update(layout.seats[e] for e in corners if e not in away | passed_over and not self._network.is_down(e))
        others = sorted(seats - {root})
        parts = [[layout.names[seat] for seat in seats] for seats in branches(layout.grid, root, [root, *others])]
        alone = [[node] for node in assigned if node == self._name or node not in layout.seats]
        return [{node: assigned.get(node, []) for node in nodes} for nodes in (*parts, *alone)]


def _sum(work: LaneWork[Q, A], question: Q, parts: list[bytes]) -> A:
    return work.merged(question, [msgspec.msgpack.decode(part, type=work.answer) for part in parts])


class _Asking:
    """One node's share in one question."""

    def __init__(self, lanes: Lanes, call: AskLanes, question: object) -> None:
        self._lanes, self._call, self._question, self._work = lanes, call, question, lanes._kinds[call.kind]

    async def own(self, lanes: list[int]) -> Answers:
        async def of_lane(lane: int) -> Answers:
            try:
                answer = await self._work.of_lane(self._question, lane)
            except (*PASSING, OSError, MemoryError) as error:
                log.info("Lane %d could not be read here: %s", lane, error)
                is_own = isinstance(error, OwnTrouble | OSError | MemoryError)
                return Answers(trouble=(str(error) or described(error)) if is_own else "")
            return Answers([msgspec.msgpack.encode(answer)], {lane: self._lanes._name})

        return Answers.joined(await together(map(of_lane, lanes)))

    async def of(self, parts: list[LanesByNode], passed_over: frozenset[str], may_race: bool = True) -> Answers:
        """Each part is asked of its first node. If it `may_race`, so are the mates of one that is late."""
        asked = [spawn(self._first_of(part)) for part in parts]
        wait_s = spawn(_wait_once_half_are_done(asked)) if may_race else None
        try:
            both = zip(parts, asked, strict=True)
            return Answers.joined(await together(self._or_mates(*each, passed_over, wait_s) for each in both))
        finally:
            for task in filter(None, (*asked, wait_s)):
                task.cancel()

    async def _first_of(self, part: LanesByNode) -> Answers | None:
        if part.keys() == {self._lanes._name}:
            return await self.own(part[self._lanes._name])
        question, narrowed = self._call.question, self._work.narrowed
        if narrowed:
            question = msgspec.msgpack.encode(narrowed(self._question, [lane for own in part.values() for lane in own]))
        call = AskLanes(self._call.kind, question, part)
        return await or_none(self._lanes._network.call(next(iter(part)), call))

    async def _or_mates(
        self,
        part: LanesByNode,
        first: "asyncio.Task[Answers | None]",
        passed_over: frozenset[str],
        wait_s: "asyncio.Task[float] | None",
    ) -> Answers:
        wanted, is_relay = [lane for lanes in part.values() for lane in lanes], len(part) > 1
        passed_over |= {next(iter(part))}

        async def from_others(lanes: list[int], may_race: bool) -> Answers:
            parts = self._lanes._branches(self._lanes._assigned(lanes, passed_over), passed_over, is_relay)
            return await self.of(parts, passed_over, may_race)

        async def in_turn() -> Answers:
            found = await first
            if found and is_relay:  # which has asked the mates already
                return found
            left = [lane for lane in wanted if not (found and lane in found.by)]
            return (
                Answers.joined([found or Answers(), await from_others(left, bool(wait_s))])
                if left
                else found or Answers()
            )

        async def when_late(wait_s: "asyncio.Task[float]") -> Answers | None:
            await asyncio.sleep(await asyncio.shield(wait_s) * (RELAYS_WAIT if is_relay else 1))
            found = None if first.done() else await from_others(wanted, may_race=is_relay)
            return found if found and len(found.by) == len(wanted) else None

        if wait_s is None:
            return await in_turn()
        usual, backup = spawn(in_turn()), spawn(when_late(wait_s))
        try:
            await asyncio.wait([usual, backup], return_when=asyncio.FIRST_COMPLETED)
            return usual.result() if usual.done() else backup.result() or await usual
        finally:
            usual.cancel()
            backup.cancel()


async def _wait_once_half_are_done(asked: Sequence["asyncio.Task[Any]"]) -> float:
    """How much longer the rest then have. It is as long again, so that work which is long everywhere is done once."""
    if len(asked) <= 2:
        return LONE_WAIT_S
    now, left = asyncio.get_running_loop().time, set(asked)
    began = now()
    while 2 * len(left) > len(asked):
        _, left = await asyncio.wait(left, return_when=asyncio.FIRST_COMPLETED)
    return max(now() - began, LEAST_WAIT_S)
