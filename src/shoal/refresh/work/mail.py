"""Carries a team's payloads between its members, which are child processes, over their nodes' network.

A refresh sends hundreds of payloads from every node, so each goes one way with no reply. A process gives its node all
the small letters of a step at once, and those of a seat's processes for one other seat travel as one note. The
processes of one seat write straight to each other. See journal/every-core.md.
"""

import asyncio
import contextlib
import pickle
import socket
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from functools import partial
from typing import Any, NoReturn

import msgspec

from shoal.collectives.team import Post
from shoal.refresh.work.plan import Plan
from shoal.runtime.network import Messenger
from shoal.runtime.processes.child import Notes
from shoal.runtime.processes.inboxes import Inbox, inboxes_for
from shoal.runtime.processes.pool import Correspondent

UNCLAIMED_FOR_S = 120.0
MOST_HELD_BYTES = 64 << 10  # more go at once, and travel while the step's other payloads are encoded
_NODE = -1  # as the source of a letter: the member's own node


class _Letter(msgspec.Struct, array_like=True, gc=False):
    attempt: str
    source: int
    target: int
    step: int
    payload: memoryview
    enclosed: "Sequence[_Letter]" = ()  # others for the same seat


class _Bundle(msgspec.Struct, array_like=True, gc=False):
    """What a process gives its node. If it has a `shared_step`, every process of the seat gives one for that step."""

    letters: list[_Letter]
    shared_step: int | None = None


_encode = msgspec.msgpack.Encoder().encode
_decode, _decode_bundle = msgspec.msgpack.Decoder(_Letter).decode, msgspec.msgpack.Decoder(_Bundle).decode


class SeatPost(Post):
    """One member's `Post`, in its own process."""

    def __init__(self, notes: Notes, attempt: str, member: int) -> None:
        self._notes, self._attempt, self._member = notes, attempt, member
        self._letters: dict[tuple[int, int], memoryview] = {}
        self._held, self._held_bytes, self._step, self._asked = list[_Letter](), 0, 0, 0
        self._inbox, self._siblings = None, range(0)
        if notes.sockets:
            first = member - member % (cores := len(notes.sockets) - 1)
            self._inbox = Inbox(notes.sockets, member - first, notes.say_waiting)
            self._siblings = range(first, first + cores)

    def send(self, seat: int, step: int, payload: bytes) -> None:
        letter, self._step = _Letter(self._attempt, self._member, seat, step, memoryview(payload)), step
        if self._inbox and seat in self._siblings:
            self._inbox.send(seat - self._siblings.start, _encode(letter))
            return
        self._held.append(letter)
        self._held_bytes += len(payload)
        if self._held_bytes > MOST_HELD_BYTES:
            self._hand_in(None)

    def flush(self, with_seat: bool = False) -> None:
        if self._held or with_seat:
            self._hand_in(self._step if with_seat else None)
        if self._inbox:
            self._inbox.flush()

    def _hand_in(self, shared_step: int | None) -> None:
        self._notes.send(_encode(_Bundle(self._held, shared_step)))
        self._held, self._held_bytes = [], 0

    def receive(self, seat: int, step: int) -> bytes:
        while (seat, step) not in self._letters:
            self.flush()
            letter = _decode((self._inbox if self._inbox and seat in self._siblings else self._notes).receive())
            self._letters[letter.source, letter.step] = letter.payload
        return bytes(self._letters.pop((seat, step)))

    def await_release(self) -> Any:
        """What the node gives `Box.release`."""
        return pickle.loads(self.receive(_NODE, 0))

    def ask_node(self, question: object) -> Any:
        """Every member of a seat must ask the same, in the same order."""
        self._asked += 1
        self.send(_NODE, self._asked, pickle.dumps(question))
        return pickle.loads(self.receive(_NODE, self._asked))


class Box:
    """One member's letters, on its node. They wait here until its process has started, or while it is held."""

    def __init__(self, attempt: str, member: int) -> None:
        self._attempt, self.member = attempt, member
        self._waiting: list[bytes] = []
        self._tell: Callable[[bytes], None] | None = None
        self._is_held = False
        self.is_at_work = True  # as opposed to waiting for a letter, or done
        self.pid: int | None = None
        self.questions = asyncio.Queue[bytes]()
        self.sockets: Sequence[socket.socket] = ()  # for its process, to reach the seat's others
        self.bundles = defaultdict[int, list[_Bundle]](list)  # on a seat's first box: those that wait, by step

    def note_waiting(self, is_waiting: bool) -> None:
        self.is_at_work = not is_waiting

    def connect(self, tell: Callable[[bytes], None]) -> None:
        self._tell = tell
        self._pass_on()

    def put(self, note: bytes) -> None:
        self._waiting.append(note)
        self._pass_on()

    def hold(self, is_held: bool) -> None:
        """A member that is held stops at its next payload."""
        self._is_held = is_held
        self._pass_on()

    def release(self, value: object = None) -> None:
        self.answer(0, pickle.dumps(value))

    def answer(self, number: int, payload: bytes) -> None:
        self.put(_encode(_Letter(self._attempt, _NODE, self.member, number, memoryview(payload))))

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


class Mail:
    """A payload may arrive before its seat has heard of the attempt, so boxes are made on demand."""

    def __init__(self, network: Messenger) -> None:
        self._network = network
        self._boxes: dict[tuple[str, int], Box] = {}
        self._claimed = set[tuple[str, int]]()
        network.listen(self._accept)

    @contextlib.contextmanager
    def open(self, plan: Plan, seat: int, may_be_held: bool = False) -> Iterator[dict[int, Box]]:
        """The box of each of the seat's members. If they `may_be_held`, all their letters must pass through those."""
        keys = [(plan.attempt, seat * plan.cores + process) for process in range(plan.cores)]
        self._claimed.update(keys)
        boxes = {key[1]: self._box(key) for key in keys}
        try:
            with inboxes_for(0 if may_be_held else plan.cores) as inboxes:
                for box, sockets in zip(boxes.values(), inboxes, strict=False):
                    box.sockets = sockets
                yield boxes
        finally:
            self._claimed.difference_update(keys)
            for key in keys:
                del self._boxes[key]

    def correspondent(self, plan: Plan, box: Box, lost: asyncio.Future[str]) -> Correspondent:
        """For the box's process. `lost` gets the name of a node that a payload could not reach by any route."""
        hear, on_begun = partial(self._send, plan, box, lost), partial(setattr, box, "pid")
        return Correspondent(box.connect, hear, box.note_waiting, box.sockets, on_begun=on_begun)

    def _send(self, plan: Plan, box: Box, lost: asyncio.Future[str], note: bytes) -> None:
        bundles = [_decode_bundle(note)]
        if plan.cores > 1 and (step := bundles[0].shared_step) is not None:
            waiting = self._box((plan.attempt, box.member - box.member % plan.cores)).bundles
            waiting[step] += bundles
            bundles = waiting.pop(step) if len(waiting[step]) == plan.cores else []
        by_seat = defaultdict[int, list[_Letter]](list)
        for letter in (letter for bundle in bundles for letter in bundle.letters):
            if letter.target == _NODE:
                box.questions.put_nowait(bytes(letter.payload))
            else:
                by_seat[letter.target // plan.cores].append(letter)
        for seat, (first, *others) in by_seat.items():
            first.enclosed = others
            self._network.tell(plan.hosts[seat], _encode(first), lost)

    def _accept(self, note: bytes) -> None:
        first = _decode(note)
        letters, first.enclosed = [first, *first.enclosed], ()
        for letter in letters:
            if letter.source != _NODE:
                self._box((letter.attempt, letter.target)).put(_encode(letter) if letters[1:] else note)

    def _box(self, key: tuple[str, int]) -> Box:
        if key not in self._boxes:
            self._boxes[key] = Box(*key)
            asyncio.get_running_loop().call_later(UNCLAIMED_FOR_S, self._drop_if_unclaimed, key)
        return self._boxes[key]

    def _drop_if_unclaimed(self, key: tuple[str, int]) -> None:
        if key not in self._claimed:
            self._boxes.pop(key, None)
