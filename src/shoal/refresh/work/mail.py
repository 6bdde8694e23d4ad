"""Carries a team's payloads between its members, which are child processes, over their nodes' network.

A refresh sends hundreds of payloads from every node, so each goes one way with no reply. The node reads only the
address, and passes the rest on as it is.
"""

import asyncio
import contextlib
import pickle
from collections.abc import Awaitable, Callable, Collection, Iterator
from typing import Any, NoReturn

import msgspec

from shoal.refresh.work.plan import Plan
from shoal.runtime.network import Messenger
from shoal.runtime.processes.child import Notes

UNCLAIMED_FOR_S = 120.0
_NODE = -1  # as the source of a letter: the member's own node


class _Letter(msgspec.Struct, array_like=True, gc=False):
    attempt: str
    source: int
    target: int
    step: int
    payload: memoryview


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(_Letter).decode


class SeatPost:
    """One member's `Post`, in its own process."""

    def __init__(self, notes: Notes, attempt: str, member: int) -> None:
        self._notes, self._attempt, self._member = notes, attempt, member
        self._letters: dict[tuple[int, int], memoryview] = {}
        self._asked = 0

    def send(self, seat: int, step: int, payload: bytes) -> None:
        self._notes.send(_encode(_Letter(self._attempt, self._member, seat, step, memoryview(payload))))

    def receive(self, seat: int, step: int) -> bytes:
        while (seat, step) not in self._letters:
            letter = _decode(self._notes.receive())
            self._letters[letter.source, letter.step] = letter.payload
        return bytes(self._letters.pop((seat, step)))

    def await_release(self) -> None:
        """Until the node calls `Box.release`."""
        self.receive(_NODE, 0)

    def ask_node(self, question: object) -> Any:
        """Every member of a seat must ask the same, in the same order."""
        self._asked += 1
        self.send(_NODE, self._asked, pickle.dumps(question))
        return pickle.loads(self.receive(_NODE, self._asked))


class Box:
    """One member's letters, on its node. They wait here until its process has started, or while it is held."""

    def __init__(self, attempt: str, member: int) -> None:
        self._attempt, self._member = attempt, member
        self._waiting: list[bytes] = []
        self._tell: Callable[[bytes], None] | None = None
        self._is_held = False
        self.is_at_work = True  # as opposed to waiting for a letter, or done
        self.questions = asyncio.Queue[bytes]()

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

    def release(self) -> None:
        self.answer(0, b"")

    def answer(self, number: int, payload: bytes) -> None:
        self.put(_encode(_Letter(self._attempt, _NODE, self._member, number, memoryview(payload))))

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
    def open(self, plan: Plan, seat: int) -> Iterator[dict[int, Box]]:
        """The box of each of the seat's members."""
        keys = [(plan.attempt, seat * plan.cores + process) for process in range(plan.cores)]
        self._claimed.update(keys)
        try:
            yield {key[1]: self._box(key) for key in keys}
        finally:
            self._claimed.difference_update(keys)
            for key in keys:
                del self._boxes[key]

    def send(self, plan: Plan, lost: asyncio.Future[str], note: bytes) -> None:
        """`lost` gets the name of a node that a payload could not reach by any route."""
        if (letter := _decode(note)).target == _NODE:
            self._box((letter.attempt, letter.source)).questions.put_nowait(bytes(letter.payload))
        else:
            self._network.tell(plan.hosts[letter.target // plan.cores], note, lost)

    def _accept(self, note: bytes) -> None:
        if (letter := _decode(note)).source != _NODE:
            self._box((letter.attempt, letter.target)).put(note)

    def _box(self, key: tuple[str, int]) -> Box:
        if key not in self._boxes:
            self._boxes[key] = Box(*key)
            asyncio.get_running_loop().call_later(UNCLAIMED_FOR_S, self._drop_if_unclaimed, key)
        return self._boxes[key]

    def _drop_if_unclaimed(self, key: tuple[str, int]) -> None:
        if key not in self._claimed:
            self._boxes.pop(key, None)
