"""Stays connected to a server, and spools what it hears."""

import asyncio
import contextlib
import math
import re
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
from irctokens.line import build

from shoal.client.feeds.irc.keyholders import COMPANY_PREFIX, NOTE_PREFIX, SIGN_PREFIX, Keyholders
from shoal.client.feeds.irc.session import Login, Session, WantsTls
from shoal.client.feeds.irc.wire import bytes_of, line_from, readable
from shoal.client.feeds.spool import Spool
from shoal.client.watermarks import source_name
from shoal.records.readers.chunk import Chunk
from shoal.records.watermark import NEVER
from shoal.runtime.errors import CommandError
from shoal.runtime.tasks import first_done
from shoal.runtime.terminal import moment, note

READ_BYTES = 1 << 18
REQUEST_S = 0.5  # between two requests, which keeps within servers' flood limits
QUIET_S = 30.0  # then the server is pinged, and after as long again it is taken for dead
FIRST_RETRY_S, LONGEST_RETRY_S = 0.5, 15.0
FORGET_EVERY_S = 3600.0
LOOK_EVERY_S = 2.0
ROOMS, TLS_POLICY = "rooms", "tls for "
IN_TRANSIT_S = 0.25  # allowed for servers that cannot be asked, and for clocks that differ


@dataclass(frozen=True)
class IrcServer:
    host: str
    port: int
    tls: ssl.SSLContext | None = None

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class Listener:
    """Its checkpoint holds the addresses that clones have spoken from. `trouble` says why it cannot hear, if it cannot.

    The spool also keeps who holds each name, in step with the aliases. It keeps the rooms too, because a server may
    refuse to list them to a client that has just connected.
    """

    def __init__(self, server: IrcServer, login: Login, relay: str, rooms: Sequence[str], spool: Spool) -> None:
        self._server, self._login, self._relay, self._rooms, self._spool = server, login, relay, rooms, spool
        spool.name_source(source_name("irc", " ".join([str(server), *sorted(rooms)])))
        self._shared = msgspec.json.decode(spool.checkpoint or b"{}", type=dict[str, float])
        self._shared_saved = len(self._shared)
        self._holders = Keyholders(*map(spool.recall_all, (NOTE_PREFIX, COMPANY_PREFIX, SIGN_PREFIX)))
        self._records, self._forgot_at = 0, -math.inf
        self._known_rooms = (spool.recall(ROOMS) or b"").decode(errors="surrogateescape").split(" ")
        self.trouble: str | None = None
        self._tls_port, self._tls_until = msgspec.json.decode(spool.recall(f"{TLS_POLICY}{server}") or b"[0,0]")
        if spool.lost_since:
            note(f"warning: the last run ended with its disk full, and lost lines from {moment(spool.lost_since)} on")

    async def run(self) -> None:
        retry_s, said, is_upgrading = FIRST_RETRY_S, None, False
        while True:
            self._note_deafness()
            known_rooms = [*filter(None, self._known_rooms)]
            server = self._server
            if not server.tls and (is_upgrading or time.time() < self._tls_until):
                server, is_upgrading = IrcServer(server.host, self._tls_port, ssl.create_default_context()), False
            session = Session(
                str(server), self._login, self._rooms, self._shared, known_rooms, self._holders, bool(server.tls)
            )
            try:
                await self._attend(server, session)
            except WantsTls as demand:
                self._tls_port, is_upgrading = demand.port, True
                continue
            except OSError as error:
                if session.welcomed:
                    retry_s, said = FIRST_RETRY_S, None
                if said != (trouble := str(error) or "it does not answer"):
                    note(f"warning: {server} is not heard, and will be tried again: {trouble}")
                said, self.trouble = trouble, f"it is not connected to {server} ({readable(trouble)})"
            finally:
                self._keep_tls_policy(session)
            await asyncio.sleep(retry_s)
            retry_s = min(2 * retry_s, LONGEST_RETRY_S)

    def _keep_tls_policy(self, session: Session) -> None:
        """A server that has asked for TLS is not tried in the clear again for as long as it says."""
        if not self._server.tls and session.tls_only_for_s is not None:
            self._tls_until = time.time() + min(session.tls_only_for_s, 1e10)
            self._spool.remember(f"{TLS_POLICY}{self._server}", msgspec.json.encode([self._tls_port, self._tls_until]))

    async def _attend(self, server: IrcServer, session: Session) -> None:
        async with asyncio.timeout(QUIET_S):
            reader, writer = await asyncio.open_connection(server.host, server.port, ssl=server.tls)
        with contextlib.closing(writer):
            try:
                await first_done(self._hear(session, reader, writer), self._ask(session, writer), self._watch(session))
            finally:
                with contextlib.suppress(OSError, CommandError):
                    self._catch_up(session, is_last=True)

    async def _ask(self, session: Session, writer: asyncio.StreamWriter) -> None:
        while True:
            await asyncio.sleep(REQUEST_S if session.welcomed else REQUEST_S / 10)
            self._catch_up(session)
            if session.welcomed:
                self._ask_how_far(session)
            _send_replies(session, writer)
            if session.welcomed and (request := session.rooms.next_request()):
                writer.write(bytes_of(request))

    def _ask_how_far(self, session: Session) -> None:
        """From time to time, and at once when a slot has ended that it cannot yet vouch for."""
        servers, now = session.linked_servers, time.time()

        def has_slot_ended(since: float, until: float) -> bool:
            return self._spool.progress.has_slot_ended(since - IN_TRANSIT_S, until - IN_TRANSIT_S)

        servers.ask(is_urgent=has_slot_ended(max(servers.began, 0.0), now))
        listed_at = session.rooms.listed_at
        if has_slot_ended(listed_at, now) or has_slot_ended(servers.passed_on(listed_at), servers.passed_on()):
            session.rooms.list_early()

    def _note_deafness(self) -> None:
        if self._spool.progress.since != NEVER:
            self._spool.begin_run(NEVER)

    def _note_hearing(self, session: Session) -> None:
        """After the lines that came before the last answers have been spooled.

        Unless its rooms are named, only a later list can show that no room has been opened which it does not hear.
        """
        progress = self._spool.progress
        if progress.since in (None, NEVER) and session.hears_all:
            self._spool.begin_run(time.time())
        before = session.linked_servers.passed_on(math.inf if self._rooms else session.rooms.listed_at) - IN_TRANSIT_S
        if progress.state.runs[-1].heard_to != before:
            progress.note_heard(before)
            progress.vouch(self._spool.last_number, {self._relay: before})

    async def _watch(self, session: Session) -> None:
        """A trouble counts once it has lasted for two looks, so one that the listener mends by itself is not told."""
        earlier = list[str]()
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if not session.welcomed:
                continue
            if session.tls_only_for_s and self._tls_until < time.time() + session.tls_only_for_s / 2:
                self._keep_tls_policy(session)
            troubles = [*session.troubles, *filter(None, [self._spool.trouble])]
            if earlier or not troubles:
                self._tell(readable(", and ".join(troubles)) or None)
            earlier = troubles
            if (rooms := session.rooms.worth_remembering()) != self._known_rooms:
                self._known_rooms = rooms
                self._spool.remember(ROOMS, " ".join(rooms).encode(errors="surrogateescape"))

    def _tell(self, trouble: str | None) -> None:
        if _kind(trouble) != _kind(self.trouble):
            note(f"warning: {self._server} is not fully heard: {trouble}" if trouble else f"{self._server} is heard")
        self.trouble = trouble

    async def _hear(self, session: Session, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        rest = b""
        while True:
            if time.monotonic() - self._forgot_at > FORGET_EVERY_S:
                self._forgot_at = time.monotonic()
                session.speakers.forget_stale(time.time())
            _send_replies(session, writer)
            *lines, rest = (rest + await _arrived(reader, writer)).split(b"\n")
            for line in filter(bytes.strip, lines):
                try:
                    session.take(line_from(line))
                except (ValueError, IndexError):
                    note(f"warning: {self._server} sent a line that is not IRC: {line[:200]!r}")
            self._catch_up(session)
            if len(rest) > READ_BYTES:
                raise ConnectionError("what it sends is not IRC")

    def _catch_up(self, session: Session, is_last: bool = False) -> None:
        session.speakers.window_s = self._spool.progress.window_s
        try:
            while True:
                try:
                    session.catch_up(is_last)
                    break
                except (ValueError, IndexError) as error:
                    note(f"warning: {self._server} sent a line that is not IRC: {error}")
        finally:
            if not session.hears_all:
                self._note_deafness()
            self._save(session)
        self._note_hearing(session)

    def _save(self, session: Session) -> None:
        changed, notes = len(self._shared) != self._shared_saved, self._holders.changes()
        if session.records or changed or notes:
            records = [
                {name: readable(value) if isinstance(value, str) else value for name, value in each.items()}
                for each in session.records
            ]
            body = msgspec.json.Encoder().encode_lines([{**each, "relay": self._relay} for each in records])
            lines = range(self._records + 1, self._records + 1 + len(session.records))
            checkpoint = msgspec.json.encode(self._shared) if changed else None
            self._spool.add([Chunk(str(self._server), body, lines)], checkpoint, notes=notes)
            self._records, self._shared_saved = self._records + len(lines), len(self._shared)
            session.records.clear()


def _send_replies(session: Session, writer: asyncio.StreamWriter) -> None:
    writer.write(b"".join(map(bytes_of, session.replies)))
    session.replies.clear()


def _kind(trouble: str | None) -> str:
    """Without its numbers, as a server may count down the seconds until it will list its rooms."""
    return re.sub(r"[0-9]+[a-z]?", "", trouble or "")


async def _arrived(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> bytes:
    for _ in range(2):
        try:
            async with asyncio.timeout(QUIET_S):
                data = await reader.read(READ_BYTES)
        except TimeoutError:
            writer.write(bytes_of(build("PING", ["shoal"])))
            continue
        if not data:
            raise ConnectionError("it closed the connection")
        return data
    raise TimeoutError
