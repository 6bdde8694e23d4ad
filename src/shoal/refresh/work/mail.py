"""Carries a team's payloads between its members, which are child processes, over their nodes' network.

A refresh sends hundreds of payloads from every node, so each goes one way with no reply. A process gives its node all
the small payloads of a step at once, and is woken once for all that it awaits. The processes of one seat write
straight to each other. What to send to which replica is decided in collectives/replicas.py.

Where the node has a courier, a refresh's mailboxes are in that process, so that no payload waits for the node's loop.
"""

import asyncio
import contextlib
import pickle
import socket
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NoReturn, Protocol

import msgspec

from shoal.collectives.replicas import Letter, Mailbox, Replica
from shoal.collectives.team import Post
from shoal.collectives.wire import Diverged
from shoal.refresh.work.plan import JobKind, Plan
from shoal.runtime import timeline
from shoal.runtime.network import RetryLater, Teller
from shoal.runtime.processes.child import Notes
from shoal.runtime.processes.inboxes import Inbox, inboxes_for
from shoal.runtime.processes.pool import Correspondent

UNCLAIMED_FOR_S = 120.0
MOST_HELD_BYTES = 256 << 10  # more go at once, and travel while the step's other payloads are encoded
FIRST_RESEND_S, LAST_RESEND_S = 0.25, 8.0
_NODE = -1  # as a source or target: the member's own node

_Arrival = tuple[int, int, memoryview | None]
"""The source, the step and the payload. With none, the source has only offered other histories."""


class _Bundle(msgspec.Struct, array_like=True, gc=False):
    """What a process gives its node: payloads by target, and the pasts of the sources that it now awaits."""

    step: int
    payloads: list[tuple[int, memoryview]]
    awaited: dict[int, bytes]


_encode = msgspec.msgpack.Encoder().encode
_decode, _decode_bundle = msgspec.msgpack.Decoder(Letter).decode, msgspec.msgpack.Decoder(_Bundle).decode
_decode_arrivals = msgspec.msgpack.Decoder(list[_Arrival]).decode


class SeatPost(Post):
    """One member's `Post`, in its own process."""

    def __init__(self, notes: Notes, member: int) -> None:
        self._notes, self._member = notes, member
        self._arrived: dict[tuple[int, int], memoryview] = {}
        self._held, self._held_bytes, self._asked = list[tuple[int, memoryview]](), 0, 0
        self._inbox, self._siblings = None, range(0)
        self._courier = next((each for each in notes.sockets if each.type == socket.SOCK_STREAM), None)
        if inboxes := [each for each in notes.sockets if each is not self._courier]:
            first = member - member % (cores := len(inboxes) - 1)
            self._inbox = Inbox(inboxes, member - first, notes.note_wait)
            self._siblings = range(first, first + cores)

    def send(self, seat: int, step: int, payload: bytes) -> None:
        if self._inbox and seat in self._siblings:
            self._inbox.send(seat - self._siblings.start, _encode([(self._member, step, payload)]))
            return
        self._held.append((seat, memoryview(payload)))
        self._held_bytes += len(payload)
        if self._held_bytes > MOST_HELD_BYTES:
            self._hand_in(step, {})

    def flush(self, step: int, awaited: Mapping[int, bytes]) -> None:
        awaited = {source: past for source, past in awaited.items() if source not in self._siblings}
        if self._held or awaited:
            self._hand_in(step, awaited)
        if self._inbox:
            self._inbox.flush()

    def _hand_in(self, step: int, awaited: dict[int, bytes]) -> None:
        bundle, self._held, self._held_bytes = _encode(_Bundle(step, self._held, awaited)), [], 0
        if self._courier:
            self._notes.send(bundle, beside=self._courier)
            bundle = _encode(_Bundle(step, [], {}))  # the node still tells the lead how far it has come
        self._notes.send(bundle)

    def _next_note(self, seat: int) -> bytes:
        if self._inbox and seat in self._siblings:
            return self._inbox.receive()
        return self._notes.receive(beside=self._courier) if self._courier else self._notes.receive()

    def receive(self, seat: int, step: int) -> bytes:
        while (seat, step) not in self._arrived:
            for source, its_step, payload in _decode_arrivals(self._next_note(seat)):
                if payload is None:
                    raise Diverged(f"by step {step}, member {source} has gone on from another replica's payloads")
                self._arrived[source, its_step] = payload
        return bytes(self._arrived.pop((seat, step)))

    def await_release(self) -> Any:
        """What the node gives `Box.release`."""
        with timeline.waiting(_NODE, 0):
            return pickle.loads(self.receive(_NODE, 0))

    def ask_node(self, question: object) -> Any:
        """Every member of a seat must ask the same, in the same order."""
        self._asked += 1
        self._notes.send(_encode(_Bundle(0, [(_NODE, memoryview(pickle.dumps(question)))], {})))
        with timeline.waiting(_NODE, self._asked):
            return pickle.loads(self.receive(_NODE, self._asked))


class Box:
    """One member's end of the mail, on its node. Notes wait here until its process has started, or while it is held."""

    def __init__(self, member: int, mailbox: Mailbox | None, sockets: Sequence[socket.socket]) -> None:
        self.member, self._mailbox, self.has_courier = member, mailbox, mailbox is None
        self._waiting: list[bytes] = []
        self._tell: Callable[[bytes], None] | None = None
        self._is_held = self._is_paused = False
        self._pause: Callable[[bool], None] = lambda _: None
        self.step = 0  # the last that it has reached
        self.pid: int | None = None
        self.questions = asyncio.Queue[bytes]()
        self.sockets = sockets  # for its process, to reach the seat's others and any courier

    def connect(self, tell: Callable[[bytes], None]) -> None:
        self._tell = tell
        self._pass_on()

    def hear(self, note: bytes) -> None:
        bundle = _decode_bundle(note)
        self.step = max(self.step, bundle.step)
        for target, payload in bundle.payloads:
            if target == _NODE:
                self.questions.put_nowait(bytes(payload))
            elif self._mailbox:
                self._mailbox.post(self.member, target, bundle.step, payload)
        if bundle.awaited and self._mailbox:
            self._mailbox.expect(self.member, bundle.step, bundle.awaited)

    def put(self, arrivals: list[_Arrival]) -> None:
        self._waiting.append(_encode(arrivals))
        self._pass_on()

    def hold(self, is_held: bool) -> None:
        """A member that is held stops at its next payload."""
        self._is_held = is_held
        self._pass_on()

    def pause(self, is_paused: bool) -> None:
        """One that is paused stops at once, or as soon as it has started."""
        self._is_paused = is_paused
        self._pause(is_paused)

    def pause_with(self, pause: Callable[[bool], None]) -> None:
        self._pause = pause
        pause(self._is_paused)

    def release(self, value: object = None) -> None:
        self.answer(0, pickle.dumps(value))

    def answer(self, number: int, payload: bytes) -> None:
        self.put([(_NODE, number, memoryview(payload))])

    def _pass_on(self) -> None:
        if self._tell and not self._is_held:
            for note in self._waiting:
                self._tell(note)
            self._waiting.clear()


async def answer_questions(boxes: Collection[Box], answer: Callable[[Any], Awaitable[object]]) -> NoReturn:
    """A seat's members all get one answer, once each has asked, so they agree on what could be read."""
    number = 0
    while True:
        number += 1
        question, *_ = [await box.questions.get() for box in boxes]
        payload = pickle.dumps(await answer(pickle.loads(question)), 5)
        for box in boxes:
            box.answer(number, payload)


class Office(Protocol):
    """Where one replica's mailbox is."""

    def route(self, replicas: Sequence[Replica]) -> None: ...

    def accept(self, letter: Letter) -> None: ...

    def close(self) -> None: ...


class Courier(Protocol):
    """Another process of this node, which has a `Mail` of its own."""

    ended: asyncio.Event

    def open(self, plan: Plan, own: Replica, streams: Sequence[socket.socket]) -> Office:
        """It gets copies of the `streams`, of which each leads to a member."""

    def sound(self, node: str) -> None: ...


class _Office:
    """One replica's mailbox and its surroundings. Notes that no route has carried are sent again, ever more slowly."""

    def __init__(self, plan: Plan, own: Replica, network: Teller) -> None:
        self._network, self._loop = network, asyncio.get_running_loop()
        self.mailbox = Mailbox(plan.attempt, own, plan.cores, plan.is_hedged, self)
        self.boxes: dict[int, Box] = {}
        self._lost: dict[str, asyncio.Future[str]] = {}
        self._losses, self._timers = Counter[str](), list[asyncio.TimerHandle]()

    def route(self, replicas: Sequence[Replica]) -> None:
        self.mailbox.route(replicas)

    def accept(self, letter: Letter) -> None:
        self.mailbox.accept(letter)

    def now(self) -> float:
        return self._loop.time()

    def wake_at(self, time: float) -> None:
        self._timers.append(self._loop.call_at(time, self.mailbox.tick, time))

    def send(self, host: str, letter: Letter) -> None:
        if (lost := self._lost.get(host)) is None:
            lost = self._lost[host] = self._loop.create_future()
            lost.add_done_callback(self._note_loss)
        if not lost.done():
            self._network.tell(host, _encode(letter), lost)

    def deliver(self, member: int, letters: list[Letter]) -> None:
        self.boxes[member].put([(each.source, each.step, each.payload) for each in letters])

    def diverge(self, member: int, source: int) -> None:
        self.boxes[member].put([(source, 0, None)])

    def close(self) -> None:
        for timer in self._timers:
            timer.cancel()
        while self._lost:
            self._lost.popitem()[1].cancel()
        self.mailbox.close()

    def _note_loss(self, lost: asyncio.Future[str]) -> None:
        if self._lost:
            pause_s = min(FIRST_RESEND_S * 2 ** min(self._losses[host := lost.result()], 16), LAST_RESEND_S)
            self._losses[host] += 1
            self._timers.append(self._loop.call_later(pause_s, self._resend, host))

    def _resend(self, host: str) -> None:
        del self._lost[host]
        self.mailbox.resend(host)


class Mail:
    """A letter may arrive before its replica has heard of the job. It then waits, or is given to `pass_on`."""

    def __init__(self, network: Teller, pass_on: Callable[[bytes], None] | None = None) -> None:
        self.courier: Courier | None = None
        self._network, self._pass_on = network, pass_on
        self._offices: dict[tuple[str, int], Office] = {}
        self._couriers: dict[tuple[str, int], Courier] = {}
        self._unclaimed: dict[tuple[str, int], list[Letter]] = {}
        network.listen(self._accept)

    @contextlib.contextmanager
    def open(
        self,
        plan: Plan,
        own: Replica,
        replicas: Sequence[Replica],
        may_be_held: bool = False,
    ) -> Iterator[dict[int, Box]]:
        """The box of each of the replica's members. Others may ask for its payloads for as long as this is open.

        If the members `may_be_held`, all their payloads must pass through the boxes.
        """
        key, members = (plan.attempt, own.number), range(own.seat * plan.cores, (own.seat + 1) * plan.cores)
        with contextlib.ExitStack() as stack:
            inboxes = stack.enter_context(inboxes_for(0 if may_be_held else plan.cores)) or [[] for _ in members]
            office: Office
            if courier := self._courier_for(plan.job.kind):
                pairs = [tuple(map(stack.enter_context, socket.socketpair())) for _ in members]
                office = courier.open(plan, own, [theirs for _, theirs in pairs])
                for sockets, (ours, theirs) in zip(inboxes, pairs, strict=True):
                    sockets.append(ours)
                    theirs.close()
                boxes = {member: Box(member, None, sockets) for member, sockets in zip(members, inboxes, strict=True)}
                self._couriers[key] = courier
                stack.callback(self._couriers.pop, key)
            else:
                office = own_office = _Office(plan, own, self._network)
                boxes = own_office.boxes
                for member, sockets in zip(members, inboxes, strict=True):
                    boxes[member] = Box(member, own_office.mailbox, sockets)
            stack.callback(office.close)
            office.route(replicas)
            for letter in self._unclaimed.pop(key, ()):
                office.accept(letter)
            self._offices[key] = office
            stack.callback(self._offices.pop, key)
            yield boxes

    async def until_lost(self, attempt: str, own: Replica) -> NoReturn:
        """Raises RetryLater once an open replica's payloads have gone with a courier."""
        courier = self._couriers.get((attempt, own.number))
        await (courier.ended if courier else asyncio.Event()).wait()
        raise RetryLater("the process that carried its payloads has ended")

    def sound(self, node: str, kind: JobKind) -> None:
        """Opens or wakes the way that such a job's letters will take."""
        (self._courier_for(kind) or self._network).sound(node)

    def route(self, attempt: str, replicas: Sequence[Replica]) -> None:
        """Tells this node's replicas of a job which others there are now."""
        for (its_attempt, _), office in self._offices.items():
            if its_attempt == attempt:
                office.route(replicas)

    def correspondent(self, box: Box) -> Correspondent:
        """For the box's process."""
        return Correspondent(box.connect, box.hear, box.sockets, box.pause_with, partial(setattr, box, "pid"))

    def _courier_for(self, kind: JobKind) -> Courier | None:
        """Other jobs can wait, and must not hold up a refresh's letters."""
        return self.courier if kind == "refresh" else None

    def _accept(self, note: bytes) -> None:
        letter = _decode(note)
        if office := self._offices.get(key := (letter.job, letter.receiver)):
            office.accept(letter)
        elif self._pass_on:
            self._pass_on(note)
        elif key in self._unclaimed:
            self._unclaimed[key].append(letter)
        else:
            self._unclaimed[key] = [letter]
            asyncio.get_running_loop().call_later(UNCLAIMED_FOR_S, self._unclaimed.pop, key, None)
