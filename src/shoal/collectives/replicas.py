"""Carries payloads between seats that may each have several replicas. See journal/replicas.md.

Every member is a deterministic program of its inputs and of the payloads that it takes. So a payload is named by its
source, target and step, and the first copy wins. It goes to every replica of its target, but only a seat's first
replica sends unasked. The others keep theirs, and are asked when a payload is overdue.

Replicas can differ all the same. A copy is therefore taken only if it begins with the past that its target expects,
and the root checks the whole run at each `collect`. Nothing here waits or does I/O.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from shoal.collectives.wire import PAST_BYTES

LEAST_WAIT_S, WAIT_SHARE = 0.04, 0.3
"""Once half of a step's payloads have come, the rest are overdue after this share of the time that those took."""
FEW, FEW_WAIT_S, MANY_WAIT_S = 2, 0.3, 2.0
"""Until then they are overdue after a fixed time. If many are missing, all probably wait for somebody else."""
DELIVER_FROM_BYTES = 256 << 10
"""Short of this, a step's payloads wait for each other, since waking a process costs more than opening one."""


class Replica(msgspec.Struct, frozen=True, array_like=True):
    """A seat's first has the seat's `number`. Any other has one that the job has never used."""

    number: int
    seat: int
    host: str


class Letter(msgspec.Struct, array_like=True, gc=False):
    """From one replica to another. With no payload, it asks for those from `source` to `target` from `step` on."""

    job: str
    sender: int
    receiver: int
    source: int
    target: int
    step: int
    payload: memoryview | None = None


class Surroundings(Protocol):
    def now(self) -> float: ...

    def wake_at(self, time: float) -> None:
        """Has `Mailbox.tick(time)` called then."""

    def send(self, host: str, letter: Letter) -> None:
        """It may arrive twice, and in any order. If it may not have arrived, `Mailbox.resend` must be called."""

    def deliver(self, member: int, letters: list[Letter]) -> None: ...

    def diverge(self, member: int, source: int) -> None:
        """Every replica of the source has offered the member another history than its own."""


@dataclass
class _Wait:
    """One member's, for one step's payloads."""

    step: int
    missing: dict[int, bytes]
    count: int
    began: float
    due: float
    is_overdue: bool = False
    taken: list[Letter] = field(default_factory=list)
    taken_bytes: int = 0
    asked: set[tuple[int, int]] = field(default_factory=set)  # the source, and its replica
    refused: set[tuple[int, int]] = field(default_factory=set)


_Route = tuple[int, int]
"""A source and a target."""


class Mailbox:
    """One replica's, for all of its `cores` members.

    If the job `is_hedged`, payloads are kept to its end. Otherwise each goes once its target has shown that it came.
    """

    def __init__(self, job: str, own: Replica, cores: int, is_hedged: bool, around: Surroundings) -> None:
        self._job, self._own, self._cores, self._is_hedged, self._around = job, own, cores, is_hedged, around
        self._speaks = own.number == own.seat
        self._listed: Sequence[Replica] = ()
        self._by_number: dict[int, Replica] = {}
        self._by_seat = defaultdict[int, list[Replica]](list)
        self._kept = defaultdict[_Route, dict[int, memoryview]](dict)
        self._sent = defaultdict[tuple[_Route, int], set[int]](set)  # for a route and step, the replicas that have it
        self._orders = defaultdict[tuple[_Route, int], set[int]](set)  # and those that have asked for it too soon
        self._strangers: list[Letter] = []
        self._early = defaultdict[tuple[int, int], list[Letter]](list)  # by target and step
        self._waits: dict[int, _Wait] = {}

    def route(self, replicas: Sequence[Replica]) -> None:
        """The job's replicas now. New ones are sent all that they have missed."""
        if replicas == self._listed:
            return
        new = {each.number for each in replicas} - self._by_number.keys()
        self._listed, self._by_number = list(replicas), {each.number: each for each in replicas}
        self._by_seat.clear()
        for each in replicas:
            self._by_seat[each.seat].append(each)
        self._speaks |= self._by_seat[self._own.seat][:1] == [self._own]
        for route, kept in list(self._kept.items()) if self._speaks else ():
            self._send(route, kept, [each for each in self._replicas_of(route[1]) if each.number in new])
        strangers, self._strangers = self._strangers, []
        for letter in strangers:
            self.accept(letter)
        for member, wait in self._waits.items():
            self._chase(member, wait)

    def post(self, source: int, target: int, step: int, payload: memoryview) -> None:
        if target // self._cores == self._own.seat:
            self.accept(Letter(self._job, self._own.number, self._own.number, source, target, step, payload))
            return
        route = source, target
        self._kept[route][step], orders = payload, self._orders.pop((route, step), ())
        self._send(route, [step], [each for each in self._replicas_of(target) if self._speaks or each.number in orders])

    def expect(self, member: int, step: int, pasts: Mapping[int, bytes]) -> None:
        """The member will take a payload from each of these sources, if it begins with that past."""
        now = self._around.now()
        due = now + (FEW_WAIT_S if len(pasts) <= FEW else MANY_WAIT_S)
        wait = self._waits[member] = _Wait(step, dict(pasts), len(pasts), now, due)
        for letter in self._early.pop((member, step), ()):
            self.accept(letter)
        if wait.missing and self._is_hedged:
            self._around.wake_at(wait.due)

    def accept(self, letter: Letter) -> None:
        wait = self._waits.get(letter.target)
        if letter.payload is None:
            self._answer(letter)
        elif wait is None or letter.step > wait.step:
            self._early[letter.target, letter.step].append(letter)
        elif letter.step == wait.step and letter.source in wait.missing:
            if letter.payload[:PAST_BYTES] == wait.missing[letter.source]:
                self._take(letter, len(letter.payload), wait)
            else:
                wait.refused.add((letter.source, letter.sender))
                self._chase(letter.target, wait)

    def tick(self, time: float) -> None:
        for member, wait in self._waits.items():
            if not wait.is_overdue and wait.due <= time:
                wait.is_overdue = True
                self._chase(member, wait)

    def resend(self, host: str) -> None:
        """Some of what was sent to this host may not have arrived."""
        theirs = {each.number for each in self._listed if each.host == host}
        for (route, step), have in list(self._sent.items()):
            if lost := have & theirs:
                have -= lost
                self._send(route, [step], [self._by_number[number] for number in lost])
        for member, wait in self._waits.items():
            wait.asked = {each for each in wait.asked if each[1] not in theirs}
            self._chase(member, wait)

    def close(self) -> None:
        """Drops all that it holds, and sends no more."""
        for held in self._by_seat, self._kept, self._sent, self._early, self._waits:
            held.clear()

    def _take(self, letter: Letter, size: int, wait: _Wait) -> None:
        del wait.missing[letter.source]
        wait.taken.append(letter)
        wait.taken_bytes += size
        if not self._is_hedged:
            kept = self._kept[route := (letter.target, letter.source)]
            for step in [step for step in kept if step < letter.step]:
                del kept[step]
                self._sent.pop((route, step), None)
        elif len(wait.missing) == wait.count // 2 > 0:
            now = self._around.now()
            wait.due = now + max(LEAST_WAIT_S, WAIT_SHARE * (now - wait.began))
            self._around.wake_at(wait.due)
        if not wait.missing or wait.taken_bytes >= DELIVER_FROM_BYTES:
            taken, wait.taken, wait.taken_bytes = wait.taken, [], 0
            self._around.deliver(letter.target, taken)

    def _chase(self, member: int, wait: _Wait) -> None:
        """Asks for what is overdue or has been refused. A seat's first replica sends all that it has anyway."""
        refused = {source for source, _ in wait.refused}
        for source in [each for each in wait.missing if wait.is_overdue or each in refused]:
            if source // self._cores == self._own.seat:
                continue
            hopes = [each for each in self._replicas_of(source) if (source, each.number) not in wait.refused]
            if source in refused and not hopes:
                wait.missing.clear()
                self._around.diverge(member, source)
                return
            for each in hopes:
                if each.number != each.seat and (source, each.number) not in wait.asked:
                    wait.asked.add((source, each.number))
                    ask = Letter(self._job, self._own.number, each.number, source, member, wait.step)
                    self._around.send(each.host, ask)

    def _answer(self, ask: Letter) -> None:
        """A replica that is asked for what it has is ahead of its seat's first, so it sends unasked from now on."""
        route = ask.source, ask.target
        if (asker := self._by_number.get(ask.sender)) is None:
            self._strangers.append(ask)
        elif ask.step in self._kept[route]:
            self._speaks = True
            self._send(route, [step for step in self._kept[route] if step >= ask.step], [asker])
        else:
            self._orders[route, ask.step].add(asker.number)

    def _send(self, route: _Route, steps: Iterable[int], replicas: Collection[Replica]) -> None:
        for step in steps if replicas else ():
            have, payload = self._sent[route, step], self._kept[route][step]
            for each in replicas:
                if each.number not in have:
                    have.add(each.number)
                    self._around.send(
                        each.host, Letter(self._job, self._own.number, each.number, *route, step, payload)
                    )

    def _replicas_of(self, member: int) -> list[Replica]:
        return self._by_seat[member // self._cores]
