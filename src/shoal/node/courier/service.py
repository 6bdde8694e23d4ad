"""The node's side of its courier: it keeps one running in a large cluster, and tells it what to carry and for whom."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Callable, Sequence
from functools import partial

from shoal.access.gate import LASTING_LEASE_S
from shoal.collectives.replicas import Letter, Replica
from shoal.node.config import Tls
from shoal.node.courier import messages
from shoal.node.courier.courier import serve_as_courier
from shoal.node.courier.line import GREETING
from shoal.node.courier.messages import Arrived, Close, Lease, Lost, Open, Route, Sound, Standing, Tally, Tell
from shoal.node.fronts.messages import hand_over
from shoal.node.http.connections import Connections
from shoal.node.parts import Parts
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.precedence import NICENESS_BESIDE_A_COURIER
from shoal.runtime.grid import DIRECT_UP_TO
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.pool import Correspondent
from shoal.runtime.processes.streams import NoteStream
from shoal.runtime.tasks import first_done

FROM_NODES = DIRECT_UP_TO + 1  # among fewer, a step seldom meets a busy loop, and the process is not worth its memory
LOOK_EVERY_S, MOST_SILENT_LOOKS = 1.0, 10
RESTART_AFTER_S = 2.0

log = logging.getLogger(__name__)


class _CarriedOffice:
    """Implements `Office`."""

    def __init__(self, courier: "CourierProcess", attempt: str, number: int) -> None:
        self._courier, self._attempt, self._number = courier, attempt, number

    def route(self, replicas: Sequence[Replica]) -> None:
        self._courier.send(Route(self._attempt, list(replicas)))

    def accept(self, letter: Letter) -> None:
        self._courier.send(Arrived(memoryview(messages.encode(letter))))

    def close(self) -> None:
        self._courier.close(self._attempt, self._number)


class CourierProcess:
    """Implements `Courier`, for the life of one process."""

    def __init__(self, parts: Parts, members: socket.socket) -> None:
        self.ended, self.has_answered, self.silent_looks = asyncio.Event(), asyncio.Event(), 0
        self.stream = NoteStream(self._hear)
        self._network, self._dispatcher, self._members = parts.keeper.network, parts.dispatcher, members
        self._offices, self._lost = 0, dict[str, asyncio.Future[str]]()

    def send(self, message: object) -> None:
        self.stream.send(messages.encode(message))

    def open(self, plan: Plan, own: Replica, streams: Sequence[socket.socket]) -> _CarriedOffice:
        try:
            socket.send_fds(self._members, [b"+"], [each.fileno() for each in streams])
        except OSError as error:
            raise RetryLater(f"the process that carries its payloads cannot be reached ({error})") from error
        self.send(Open(plan, own))
        self._offices += 1
        return _CarriedOffice(self, plan.attempt, own.number)

    def close(self, attempt: str, number: int) -> None:
        self.send(Close(attempt, number))
        self._offices -= 1
        while self._lost and not self._offices:
            self._lost.popitem()[1].cancel()

    def sound(self, node: str) -> None:
        self.send(Sound(node))

    def _hear(self, note: bytes) -> None:
        match messages.decode_at_node(note):
            case Arrived(letter):
                self._dispatcher.accept_note(bytes(letter))
            case Tell(node, letter) if self._offices:
                if node not in self._lost or self._lost[node].done():
                    self._lost[node] = asyncio.Future()
                    self._lost[node].add_done_callback(lambda lost: None if lost.cancelled() else self.send(Lost(node)))
                self._network.tell(node, bytes(letter), self._lost[node])
            case Tally(letters, nbytes):
                self._dispatcher.count("analysis", nbytes, letters)
                self.silent_looks = 0
                self.has_answered.set()


class Couriers:
    """Without one, the node's own links carry the payloads, as they do those of all other jobs."""

    def __init__(
        self, parts: Parts, tls: Tls | None, connections: Connections, peer_token: Callable[[], str], recovery: int
    ) -> None:
        self._parts, self._tls, self._connections = parts, tls, connections
        self._peer_token, self._recovery = peer_token, recovery

    async def run(self) -> None:
        calendar = self._parts.keeper.calendar
        while True:
            await calendar.until(lambda page: len(calendar.urls) >= FROM_NODES and not page.is_upgrading)
            try:
                await self._keep_one()
            except (RetryLater, TaskFailed, OSError) as error:
                log.warning("The process that carries a refresh's payloads has stopped: %s", error)
            await asyncio.sleep(RESTART_AFTER_S)

    async def _keep_one(self) -> None:
        parts, mail = self._parts, self._parts.refresher.mail
        with contextlib.ExitStack() as stack:
            stream, their_stream = map(stack.enter_context, socket.socketpair())
            members, their_members = map(stack.enter_context, socket.socketpair())
            lines, their_lines = map(stack.enter_context, socket.socketpair(type=socket.SOCK_DGRAM))
            members.setblocking(False)
            lines.setblocking(False)
            courier = CourierProcess(parts, members)

            async def put_to_use() -> None:
                await courier.has_answered.wait()
                their_stream.close()  # so that this end sees the other's
                mail.courier, self._connections.greeted = courier, (GREETING, partial(hand_over, lines))
                await courier.ended.wait()

            mute = Correspondent(lambda _: None, lambda _: None, [their_stream, their_members, their_lines])
            serve = partial(serve_as_courier, parts.keeper.name, self._tls)
            living = parts.refresher.pool.converse(serve, mute, NICENESS_BESIDE_A_COURIER)
            try:
                await first_done(living, courier.stream.run(stream), self._keep_informed(courier), put_to_use())
            finally:
                mail.courier = self._connections.greeted = None
                courier.ended.set()
        raise RetryLater("it has hung up")

    async def _keep_informed(self, courier: CourierProcess) -> None:
        gate, calendar, told = self._parts.access.gate, self._parts.keeper.calendar, None
        while courier.silent_looks < MOST_SILENT_LOOKS:
            token = "" if self._tls else self._peer_token()
            if (standing := Standing(dict(calendar.urls), gate.revoked_certificates, self._recovery, token)) != told:
                courier.send(told := standing)
            courier.send(Lease(LASTING_LEASE_S - gate.unconfirmed_s))
            courier.silent_looks += 1
            await asyncio.sleep(LOOK_EVERY_S)
        raise RetryLater("it hung")
