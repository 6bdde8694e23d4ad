"""A courier's life: it keeps the mailboxes that its node opens, and joins their members to its lines."""

import contextlib
import gc
import socket
import threading
from typing import NoReturn

import uvloop

from shoal.node.config import Tls
from shoal.node.courier import messages
from shoal.node.courier.lines import Lines
from shoal.node.courier.messages import Arrived, Close, Lease, Lost, Open, Route, Sound, Standing, Tell
from shoal.node.fronts.messages import take_over
from shoal.refresh.work.mail import Mail
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import Notes
from shoal.runtime.processes.streams import NoteStream
from shoal.runtime.tasks import first_done, spawn


def serve_as_courier(name: str, tls: Tls | None, notes: Notes) -> NoReturn:
    """The node's pool ends the process."""
    threading.Thread(target=notes.receive, daemon=True).start()  # which answers the pool's pings
    gc.freeze()
    uvloop.run(serve(name, tls, *notes.sockets))
    raise RetryLater("its node has hung up")


async def serve(name: str, tls: Tls | None, node: socket.socket, members: socket.socket, lines: socket.socket) -> None:
    """The last two are hatches, through which the node hands it members' streams and new lines."""
    courier = _Courier(name, tls, members)
    take_over(lines, lambda connection, _: spawn(courier.lines.answer(connection)))
    await first_done(courier.node.run(node), courier.lines.watch())


class _Courier:
    def __init__(self, name: str, tls: Tls | None, members: socket.socket) -> None:
        self.node = NoteStream(self._obey)
        self.lines = Lines(name, tls, lambda node, letter: self._send(Tell(node, memoryview(letter))))
        self._mail = Mail(self.lines, lambda letter: self._send(Arrived(memoryview(letter))))
        self._members, self._open = members, dict[tuple[str, int], contextlib.ExitStack]()

    def _send(self, message: object) -> None:
        self.node.send(messages.encode(message))

    def _obey(self, note: bytes) -> None:
        match message := messages.decode_at_courier(note):
            case Arrived(letter):
                self.lines.accept(bytes(letter))
            case Open():
                self._begin(message)
            case Route(attempt, replicas):
                self._mail.route(attempt, replicas)
            case Close(attempt, number):
                self._open.pop((attempt, number)).close()
            case Sound(node):
                self.lines.sound(node)
            case Lost(node):
                self.lines.lose(node)
            case Standing():
                self.lines.follow(message)
            case Lease(seconds):
                self._send(self.lines.renew(seconds))

    def _begin(self, opening: Open) -> None:
        plan, own = opening.plan, opening.own
        stack = self._open[plan.attempt, own.number] = contextlib.ExitStack()
        boxes = stack.enter_context(self._mail.open(plan, own, (), may_be_held=True))
        for box, number in zip(boxes.values(), socket.recv_fds(self._members, 1, plan.cores)[1], strict=True):
            box.connect((stream := NoteStream(box.hear)).send)
            stack.callback(spawn(stream.run(socket.socket(fileno=number))).cancel)
