"""One lasting connection to a peer, and the judging of its silence.

Silence is counted in this node's own ticks and not in seconds, so that a node that was itself paused or starved does
not wake up to find everybody else dead. A silent link fails its calls. If third nodes still hear the peer, only the
link is at fault: its notes are sent again through one of them, and its patient calls wait for it to clear.
"""

import asyncio
import itertools
import logging
import socket
from collections.abc import Awaitable, Callable, Collection
from http import HTTPStatus
from typing import NamedTuple, cast

import aiohttp

from shoal.node.rpc import redials
from shoal.node.rpc.channel import Channel, Kind
from shoal.node.rpc.dialler import PATH, Dialler
from shoal.node.rpc.segments import Segments, round_trip_s, segments_of
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Signal, or_none, spawn

STRANGER = f"refuses {PATH} (404): it runs another release that cannot work beside this one, or has lost its address"
SILENT = "is silent"
PING_AFTER_TICKS = 2
PING_NOTES_AFTER_TICKS = 4  # a silent host is found sooner, by the call that brought it the plan
ASK_OTHERS_EVERY_TICKS = 4
DOWN_AFTER_TICKS = 8
MOST_PATIENT_TICKS = 32  # TCP's fifth try comes 6.2 s after a loss

Detour = Callable[[str, list[bytes]], Awaitable[bool]]
log = logging.getLogger(__name__)


class _Note(NamedTuple):
    payload: bytes
    lost: asyncio.Future[str]


class Link:
    """While it is down, calls fail at once and it keeps trying to connect. `links` are all that its node has."""

    def __init__(self, name: str, url: str, dialler: Dialler, detour: Detour, links: Collection["Link"]) -> None:
        self.name, self.url = name, url
        self._links, self._called = links, Signal()
        self.down: str | None = None
        self.unused_ticks = self._quiet_ticks = self._arrivals = self._note_ticks = 0
        self._heard_of_at = 0  # the quiet tick since which a third node has heard the peer
        self._dialler, self._detour, self._numbers = dialler, detour, itertools.count(1)
        self._waiting: dict[int, asyncio.Future[bytes]] = {}
        self._patient = set[int]()
        self._notes: list[_Note] = []  # those that may not have arrived
        self._pinged: int | None = None  # how many of them the answer to the ping will vouch for
        self._sounded = self._connected = self._stalled = False
        self._channel = Channel(self._receive)
        self._connection: socket.socket | None = None
        self._counted = Segments()
        self._task = spawn(self._connect())

    async def call(self, payload: bytes, is_patient: bool) -> bytes:
        self.unused_ticks = 0
        if self.down and not (is_patient and self._stalled):
            raise RetryLater(f"{self.name} {self.down}")
        number, channel = next(self._numbers), self._channel
        reply = self._waiting[number] = asyncio.get_running_loop().create_future()
        if is_patient:
            self._patient.add(number)
        channel.send(Kind.CALL, number, payload)
        try:
            return cast(bytes, await reply)
        finally:
            self._patient.discard(number)
            if self._waiting.pop(number, None):
                channel.send(Kind.CANCEL, number)

    def tell(self, note: bytes, lost: asyncio.Future[str]) -> None:
        self.unused_ticks = 0
        self._notes.append(_Note(note, lost))
        if self.down or self._heard_of_at:
            self._send_round()
        else:
            self._channel.send(Kind.NOTE, next(self._numbers), note)

    def sound(self) -> None:
        self.unused_ticks, self._sounded = 0, True

    def note_call(self) -> None:
        """The peer has dialled this node, so there is no need to wait before dialling it again."""
        self._called.fire()

    def tick(self) -> None:
        """Suspicion outlasts a cancelled call, so that impatient callers still find out a silent peer."""
        self.unused_ticks = 0 if self._waiting else self.unused_ticks + 1
        expecting = self._waiting or self._sounded or self._pinged is not None or self._quiet_ticks
        if self._arrivals != self._channel.arrivals or not expecting or (self.down and not self._stalled):
            self._arrivals, self._quiet_ticks, self._heard_of_at = self._channel.arrivals, 0, 0
            if self._stalled:
                self.down, self._stalled = None, False
        else:
            self._quiet_ticks += 1
        self._note_ticks = self._note_ticks + 1 if self._notes else 0
        ticks = self._quiet_ticks
        is_due = ticks >= PING_AFTER_TICKS or self._note_ticks >= PING_NOTES_AFTER_TICKS
        if is_due and self._pinged is None:
            self._pinged = len(self._notes) if self._channel.is_drained else 0  # a ping passes a large note
            self._sounded, self._note_ticks = False, 0
            self._channel.send(Kind.PING, 0)
        if self._quiet_ticks >= DOWN_AFTER_TICKS:
            self._judge_silence()
        if ticks and not ticks % ASK_OTHERS_EVERY_TICKS and (self._notes or self._patient):
            spawn(self._ask_others(self._quiet_ticks, self._channel, self._arrivals))

    def new_segments(self) -> Segments:
        """Since this was last asked. A link that is down has none."""
        if self.down or not self._connected:
            return Segments()
        before, self._counted = self._counted, segments_of(self._connection)
        return Segments(max(self._counted.resent - before.resent, 0), max(self._counted.sent - before.sent, 0))

    @property
    def round_trip_s(self) -> float:
        return round_trip_s(self._connection) if self._connected else 0.0

    def close(self) -> None:
        self._task.cancel()
        self._lose(self._take_notes())
        self._fail("is no longer linked", quietly=True)

    async def _ask_others(self, tick: int, channel: Channel, arrivals: int) -> None:
        if await or_none(self._detour(self.name, [])) and channel is self._channel and channel.arrivals == arrivals:
            self._heard_of_at = max(self._heard_of_at, tick)
            self._send_round()

    def _judge_silence(self) -> None:
        is_alive = self._quiet_ticks - self._heard_of_at < DOWN_AFTER_TICKS
        if not is_alive:
            self._lose(self._take_notes())
        if is_alive and self._patient and self._quiet_ticks < MOST_PATIENT_TICKS:
            self._stall()
            return
        self._fail(SILENT)
        if self._connected:
            self._task.cancel()
            self._task = spawn(self._connect())

    def _stall(self) -> None:
        """The socket is kept, since its end would cancel the patient calls."""
        if not self._stalled:
            log.warning("The link to %s is silent, though other nodes hear it.", self.name)
        self.down, self._stalled = SILENT, True
        self._send_round()
        self._give_up(self._waiting.keys() - self._patient)

    def _give_up(self, calls: set[int]) -> None:
        for reply in map(self._waiting.get, calls):
            if reply and not reply.done():
                reply.set_exception(RetryLater(f"{self.name} {SILENT}"))

    def _take_notes(self) -> list[_Note]:
        notes, self._notes, self._pinged = self._notes, [], self._pinged and 0
        return [note for note in notes if not note.lost.done()]

    def _send_round(self) -> None:
        async def send(notes: list[_Note]) -> None:
            if not await or_none(self._detour(self.name, [note.payload for note in notes])):
                self._lose(notes)

        if notes := self._take_notes():
            spawn(send(notes))

    def _lose(self, notes: list[_Note]) -> None:
        for note in notes:
            if not note.lost.done():
                note.lost.set_result(self.name)

    def _receive(self, kind: Kind, number: int, payload: bytes) -> None:
        if kind is Kind.PING:
            del self._notes[: self._pinged or 0]
            self._pinged = None
        elif (reply := self._waiting.pop(number, None)) and not reply.done():
            if kind is Kind.REPLY:
                reply.set_result(payload)
            else:
                reply.set_exception(RetryLater(f"{self.name} says: {payload.decode(errors='replace')}"))

    def _fail(self, why: str, quietly: bool = False) -> None:
        is_news = self.down != STRANGER if why == STRANGER else not self.down
        if is_news and not quietly:
            log.warning("%s %s.", self.name, why)
        waiting, self._waiting, self.down = self._waiting, {}, why
        self._send_round()
        self._channel, self._pinged, self._sounded, self._stalled = Channel(self._receive), None, False, False
        self._arrivals = self._quiet_ticks = self._heard_of_at = 0
        for reply in waiting.values():
            if not reply.done():
                reply.set_exception(RetryLater(f"{self.name} {why}"))

    async def _connect(self) -> None:
        loop, failures = asyncio.get_running_loop(), 0
        while True:
            self._connected, calls, began, status = False, self._called.count, loop.time(), 0
            try:
                async with self._dialler.dial(self.name, self.url, has_failed=self.down is not None) as transport:
                    self._connected, self.down, self._stalled = True, None, False
                    self._quiet_ticks = self._heard_of_at = 0
                    self._connection, self._counted = transport.get_extra_info("socket"), Segments()
                    await self._channel.run(transport)
                self._fail("closed the link")
                failures, calls, began = 0, self._called.count, loop.time()
            except (aiohttp.ClientError, OSError) as error:
                status = error.status if isinstance(error, aiohttp.ClientResponseError) else 0
                is_stranger = status == HTTPStatus.NOT_FOUND
                self._fail(STRANGER if is_stranger else f"cannot be reached ({str(error) or 'timed out'})")
            self._connected, failures = False, failures + 1
            is_starting = status == HTTPStatus.SERVICE_UNAVAILABLE
            sharing = sum(is_starting or each.down is not None for each in self._links)
            await self._called.after(calls, began + redials.pause_s(failures, sharing) - loop.time())
