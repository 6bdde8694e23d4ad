"""Carries a team's payloads between its members, which are child processes, over their nodes' network.

A refresh sends hundreds of payloads from every node, so each goes one way with no reply. A process gives its node all
the small payloads of a step at once, and is woken once for all that it awaits. The processes of one seat write
straight to each other. What to send to which replica is decided in collectives/replicas.py.
"""

import asyncio
import contextlib
import pickle
import socket
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NoReturn

import msgspec

from shoal.collectives.replicas import Letter, Mailbox, Replica
from shoal.collectives.team import Post
from shoal.collectives.wire import Diverged
from shoal.refresh.work.plan import Plan
from shoal.runtime import timeline
from shoal.runtime.network import Messenger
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
        if notes.sockets:
            first = member - member % (cores := len(notes.sockets) - 1)
            self._inbox = Inbox(notes.sockets, member - first, notes.note_wait)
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
        self._notes.send(_encode(_Bundle(step, self._held, awaited)))
        self._held, self._held_bytes = [], 0

    def receive(self, seat: int, step: int) -> bytes:
        while (seat, step) not in self._arrived:
            way = self._inbox if self._inbox and seat in self._siblings else self._notes
            for source, its_step, payload in _decode_arrivals(way.receive()):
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

    def __init__(self, member: int, mailbox: Mailbox, sockets: Sequence[socket.socket]) -> None:
        self.member, self._mailbox = member, mailbox
        self._waiting: list[bytes] = []
        self._tell: Callable[[bytes], None] | None = None
        self._is_held = self._is_paused = False
        self._pause: Callable[[bool], None] = lambda _: None
        self.step = 0  # the last that it has reached
        self.pid: int | None = None
        self.questions = asyncio.Queue[bytes]()
        self.sockets = sockets  # for its process, to reach the seat's others

    def connect(self, tell: Callable[[bytes], None]) -> None:
        self._tell = tell
        self._pass_on()

    def hear(self, note: bytes) -> None:
        bundle = _decode_bundle(note)
        self.step = max(self.step, bundle.step)
        for target, payload in bundle.payloads:
            if target == _NODE:
                self.questions.put_nowait(bytes(payload))
            else:
                self._mailbox.post(self.member, target, bundle.step, payload)
        if bundle.awaited:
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


class _Office:
    """One replica's mailbox and its surroundings. Notes that no route has carried are sent again, ever more slowly."""

    def __init__(self, plan: Plan, own: Replica, network: Messenger) -> None:
        self._network, self._loop = network, asyncio.get_running_loop()
        self.mailbox = Mailbox(plan.attempt, own, plan.cores, plan.is_hedged, self)
        self.boxes: dict[int, Box] = {}
        self._lost: dict[str, asyncio.Future[str]] = {}
        self._losses, self._timers = Counter[str](), list[asyncio.TimerHandle]()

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
    """A letter may arrive before its replica has heard of the job, and then waits for it."""

    def __init__(self, network: Messenger) -> None:
        self._network = network
        self._offices: dict[tuple[str, int], _Office] = {}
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
        key, office = (plan.attempt, own.number), _Office(plan, own, self._network)
        with contextlib.closing(office), inboxes_for(0 if may_be_held else plan.cores) as inboxes:
            for process, member in enumerate(range(own.seat * plan.cores, (own.seat + 1) * plan.cores)):
                office.boxes[member] = Box(member, office.mailbox, inboxes[process] if inboxes else ())
            office.mailbox.route(replicas)
            for letter in self._unclaimed.pop(key, ()):
                office.mailbox.accept(letter)
            self._offices[key] = office
            try:
                yield office.boxes
            finally:
                del self._offices[key]

    def route(self, attempt: str, replicas: Sequence[Replica]) -> None:
        """Tells this node's replicas of a job which others there are now."""
        for (its_attempt, _), office in self._offices.items():
            if its_attempt == attempt:
                office.mailbox.route(replicas)

    def correspondent(self, box: Box) -> Correspondent:
        """For the box's process."""
        return Correspondent(box.connect, box.hear, box.sockets, box.pause_with, partial(setattr, box, "pid"))

    def _accept(self, note: bytes) -> None:
        letter = _decode(note)
        if office := self._offices.get(key := (letter.job, letter.receiver)):
            office.mailbox.accept(letter)
        elif key in self._unclaimed:
            self._unclaimed[key].append(letter)
        else:
            self._unclaimed[key] = [letter]
            asyncio.get_running_loop().call_later(UNCLAIMED_FOR_S, self._unclaimed.pop, key, None)
