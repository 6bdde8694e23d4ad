"""What every HTTP handler shares: tokens and roles, JSON in and out, and the status for each kind of failure."""

import asyncio
import contextlib
import fcntl
import gzip
import io
import logging
import re
import socket
import struct
import termios
import time
import zlib
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any, NamedTuple, TypeVar
from urllib.parse import unquote

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.http_exceptions import LineTooLong

from shoal.access.gate import LASTING_LEASE_S, TOKEN_LEASE_S
from shoal.access.sign_on import BadToken
from shoal.access.table import Role, SignOn, acts_as, is_signed
from shoal.ledger.interface import LedgerWentBack
from shoal.node.http.auditing import BODY, CALLER, note_call
from shoal.node.parts import parts_of
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.progress import ASKER
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.errors import described
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING
from shoal.runtime.terminal import moment

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
Hold = Callable[[int], Awaitable[None]]

ROLE, _ERASURES_ENDED = web.RequestKey("role", str), web.RequestKey("erasures_ended", int)
SEARCHING_ROLES: tuple[Role, ...] = "investigator", "admin"
SHOWN_AS = "Shoal-Shown-As"  # whom a page says that it acts as, since a proxy may have signed somebody else on since
CHALLENGE = {"WWW-Authenticate": "Bearer"}
MOST_JSON_BYTES = 1 << 20
STALL_S = 20.0
LEAST_BYTES_A_SECOND = 4 << 10  # of a body, after its first minute
READER_STALL_S, WRITE_BYTES = 60.0, 64 << 10
READ_BUFFER_BYTES = 32 << 10  # a body that nobody is reading is left to TCP once twice this has come
SHUTDOWN_S = 0.2
LONGEST_URL_BYTES = 64 << 10  # a report of a query names its rooms there

log = logging.getLogger(__name__)


class Refusal(Exception):
    def __init__(self, status: int, reason: str, headers: Mapping[str, str] | None = None) -> None:
        super().__init__(reason)
        self.status, self.headers = status, headers


def runner_of(app: web.Application) -> web.AppRunner:
    log.addFilter(_is_own_fault)
    return web.AppRunner(app, logger=log, access_log=None, shutdown_timeout=SHUTDOWN_S, handler_cancellation=True)


class HttpProtocol(web.RequestHandler):
    """One connection. It also gives as JSON the errors that come before any handler, or from a fault in one."""

    def __init__(self, server: web.Server) -> None:
        """aiohttp's own unzipping takes a body that is cut short for a whole one, and goes on with a refused one."""
        loop = asyncio.get_running_loop()
        options: dict[str, Any] = {"access_log": None, "auto_decompress": False, "max_line_size": LONGEST_URL_BYTES}
        super().__init__(server, loop=loop, logger=log, read_bufsize=READ_BUFFER_BYTES, **options)

    def handle_error(
        self, request: web.BaseRequest, status: int = 500, exc: BaseException | None = None, message: str | None = None
    ) -> web.StreamResponse:
        reason = super().handle_error(request, status, exc, message).reason
        if isinstance(exc, LineTooLong):
            reason = f"the URL is over {LONGEST_URL_BYTES >> 10} KiB, or a header is over 8 KiB"
        (response := json({"error": reason}, status)).force_close()
        return response


def _is_own_fault(record: logging.LogRecord) -> bool:
    """A client that hangs up, or does not speak HTTP, is not worth a traceback.

    Nor is aiohttp's slip when a request ends just as a shutdown stops waiting for it. The answer has been sent by then.
    """
    error = record.exc_info[1] if record.exc_info else None
    is_slip = isinstance(error, asyncio.InvalidStateError) and record.msg == "Unhandled exception"
    return not (is_slip or isinstance(error, ConnectionError | HttpProcessingError | web.RequestPayloadError))


class _Bearer(NamedTuple):
    name: str
    role: Role
    is_honoured: Callable[[], bool]


def allow(*roles: Role, lease_s: float = TOKEN_LEASE_S) -> Callable[[Handler], Handler]:
    """Demands a token of one of these roles, and has the call audited. Revoking the token ends the call.

    A call that shows no user may have a longer `lease_s`, for which it is served without the ledger.
    """
    lasting_s = max(lease_s, LASTING_LEASE_S)

    def guard(handler: Handler) -> Handler:
        async def guarded(request: web.Request) -> web.StreamResponse:
            token, gate = await _token_of(request, lease_s), parts_of(request).access.gate
            if lease_s == TOKEN_LEASE_S or not gate.is_cut_off:
                parts_of(request).eraser.follower.require_caught_up()
            request[CALLER], request[ROLE] = token.name, token.role
            ASKER.set(token.name)
            request[_ERASURES_ENDED] = parts_of(request).casework.cases.erasures_ended
            if acts_as(token.role).isdisjoint(roles):
                raise Refusal(403, f"this needs a token of the {' or '.join(roles)} role, not the {token.role}'s")
            try:
                with gate.admitted(lambda: token.is_honoured() and gate.holds(lasting_s), lambda: hang_up(request)):
                    return await handler(request)
            except asyncio.CancelledError:
                note_call(request, None)
                raise

        return guarded

    return guard


async def _token_of(request: web.Request, lease_s: float) -> _Bearer:
    gate, secret = parts_of(request).access.gate, bearer_of(request)
    if gate.sign_on and (not secret or is_signed(secret)):
        await gate.require(TOKEN_LEASE_S)
        if (provider := gate.sign_on) and (signed := _signed_token_of(request, provider)):
            return await _signed_on(request, signed, provider)
    if secret:
        if token := await gate.token_for(secret, lease_s):
            return _Bearer(token.name, token.role, partial(gate.honours, token))
        if token := gate.expired(secret):
            request[CALLER] = token.name
            raise Refusal(401, f"this token expired at {moment(token.until or 0)}", CHALLENGE)
        if name := gate.former_name(secret):
            request[CALLER] = name
            raise Refusal(401, "this token has been revoked", CHALLENGE)
    raise Refusal(401, "send a valid token as Authorization: Bearer TOKEN", CHALLENGE)


def _signed_token_of(request: web.Request, provider: SignOn) -> str | None:
    given = request.headers.get(provider.header, "").rpartition(" ")[2], bearer_of(request) or ""
    return next((each for each in given if each.isascii() and is_signed(each)), None)


async def _signed_on(request: web.Request, signed: str, provider: SignOn) -> _Bearer:
    """A call may outlast the provider's token, which is often good for minutes, but not a change of provider."""
    access = parts_of(request).access
    try:
        name, role = await access.verifier.bearer_of(signed, provider)
    except BadToken as error:
        raise Refusal(401, f"the sign-on is not valid: {error}", CHALLENGE) from None
    request[CALLER] = name
    if _is_from_another_site(request):
        raise Refusal(403, "a page of another site may not make calls with your sign-on")
    if unquote(request.headers.get(SHOWN_AS, "")) not in ("", name):
        raise Refusal(401, "the sign-on is now somebody else's", CHALLENGE)
    if role is None:
        raise Refusal(403, "the sign-on gives you no role here; ask an admin which group you need")
    return _Bearer(name, role, lambda: access.gate.sign_on == provider)


def _is_from_another_site(request: web.Request) -> bool:
    """A proxy adds the token to whatever a browser sends with its cookie. No page can set these two headers."""
    if site := request.headers.get("Sec-Fetch-Site"):
        return site not in ("same-origin", "none")
    origin = request.headers.get("Origin")
    return origin is not None and origin.partition("://")[2] != request.headers.get("X-Forwarded-Host", request.host)


def attachment(body: bytes, content_type: str, name: str) -> web.Response:
    """An answer that a browser saves as a file of that name."""
    headers = {"Content-Type": content_type, "Content-Disposition": f'attachment; filename="{name}"'}
    return web.Response(body=body, headers=headers)


def caller(request: web.Request) -> str:
    """The name of the token that a guarded call came with."""
    return request[CALLER]


def may_search(request: web.Request) -> bool:
    """Whether a guarded call may be shown the messages of people who are in no reported group."""
    return request[ROLE] in SEARCHING_ROLES


def bearer_of(request: web.Request) -> str | None:
    scheme, _, given = request.headers.get("Authorization", "").partition(" ")
    return given if scheme.lower() == "bearer" and given.isascii() else None


def hang_up(request: web.Request) -> None:
    if request.transport:
        request.transport.abort()


def reset_if_closed(request: web.Request | asyncio.Transport, is_on: bool) -> None:
    """While it is on, the client gets an error when the connection ends, even if that is because the node dies."""
    if connection := request.get_extra_info("socket"):
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_on, 0))


def json(value: object, status: int = 200, headers: Mapping[str, str] | None = None) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(value), status=status, headers=headers, content_type="application/json"
    )


def unsent_bytes(transport: asyncio.Transport | None) -> int:
    """With those in the system's buffer, which can hold megabytes and makes room only in large steps."""
    if not transport or transport.is_closing():
        return 0
    unsent, connection = transport.get_write_buffer_size(), transport.get_extra_info("socket")
    with contextlib.suppress(OSError, ValueError):  # only Linux tells
        unsent += struct.unpack("i", fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4)))[0]
    return unsent


async def tell_erasures(request: web.Request, response: web.StreamResponse) -> None:
    """How many had ended when the call began, so that a client knows when to drop what it was shown before.

    A receipt for records shows nobody, and may come from a front, which knows of no erasure.
    """
    if (ended := request.get(_ERASURES_ENDED)) is not None and request.path != "/v1/records":
        response.headers["Shoal-Erasures"] = str(ended)


async def write(request: web.Request, response: web.StreamResponse, data: bytes) -> None:
    """Returns once the reader has taken nearly all of it. Raises TimeoutError if the reader stalls.

    A listing ends with RetryLater once an erasure has, since it may have read the person's messages before that.
    """
    loop, look_every_s = asyncio.get_running_loop(), READER_STALL_S / 12
    looking: asyncio.TimerHandle

    def look(before: int | None) -> None:
        nonlocal looking
        if (unsent := unsent_bytes(request.transport)) != before and not patience.expired():
            patience.reschedule(loop.time() + READER_STALL_S)
        looking = loop.call_later(look_every_s, look, unsent)

    for start in range(0, len(data), WRITE_BYTES):
        ended = request.get(_ERASURES_ENDED) if request.method == "GET" else None
        if ended is not None and ended != parts_of(request).casework.cases.erasures_ended:
            raise RetryLater("somebody has been erased since it began")
        async with asyncio.timeout(READER_STALL_S) as patience:
            looking = loop.call_later(look_every_s, look, None)
            try:
                await response.write(data[start : start + WRITE_BYTES])
            finally:
                looking.cancel()


async def _hold_freely(_: int) -> None:
    pass


async def read_body(request: web.Request, most_bytes: int, hold: Hold = _hold_freely, front: bytes = b"") -> bytes:
    """Plain or gzipped. `hold` is told of every further byte that the body takes up, and may wait, or raise to refuse.

    `front` is what has been read of it already.
    """
    encoding = request.headers.get("Content-Encoding", "identity").lower()
    if encoding not in ("identity", "gzip"):
        raise Refusal(415, "send the body as it is, or with Content-Encoding: gzip", {"Accept-Encoding": "gzip"})
    _limit(request.content_length or 0, most_bytes)
    await hold(len(front))
    body, began = continuing(front), time.monotonic()
    while piece := await next_piece(request):
        if time.monotonic() > began + 3 * STALL_S + body.tell() / LEAST_BYTES_A_SECOND:
            raise Refusal(408, "the body came too slowly; send it again in smaller parts")
        _limit(body.tell() + len(piece), most_bytes)
        asked_at = time.monotonic()
        await hold(len(piece))
        began += time.monotonic() - asked_at  # that wait was not the sender's slowness
        body.write(piece)
    return await _unzipped(body.getvalue(), most_bytes, hold) if encoding == "gzip" else body.getvalue()


def continuing(front: bytes) -> io.BytesIO:
    """A buffer that copies nothing unless more is written to it. Most bodies come in one piece."""
    (buffer := io.BytesIO(front)).seek(0, io.SEEK_END)
    return buffer


def _limit(size: int, most_bytes: int) -> None:
    if size > most_bytes:
        raise Refusal(413, f"the body is over {most_bytes >> 20} MiB; send it in smaller parts")


async def next_piece(request: web.Request) -> bytes:
    try:
        if request.content.is_eof():
            return request.content.read_nowait()
        async with asyncio.timeout(STALL_S):
            return await request.content.readany()
    except TimeoutError:
        raise Refusal(408, f"no more of the body came for {STALL_S:.0f} s; send it again") from None
    except (web.RequestPayloadError, HttpProcessingError, ConnectionError) as error:
        raise Refusal(400, "the body is cut short; send it again") from error


async def _unzipped(zipped: bytes, most_bytes: int, hold: Hold) -> bytes:
    file, body = gzip.GzipFile(fileobj=io.BytesIO(zipped)), bytearray()
    try:
        while piece := await asyncio.to_thread(file.read, 1 << 20):
            _limit(len(body) + len(piece), most_bytes)
            await hold(len(piece))
            body += piece
    except (EOFError, zlib.error, gzip.BadGzipFile) as error:
        raise Refusal(400, f"the body is not a whole gzip file: {error}") from error
    return bytes(body)


async def read_json(request: web.Request, shape: type[T], most_bytes: int = MOST_JSON_BYTES) -> T:
    try:
        request[BODY] = body = await read_body(request, most_bytes)
        return msgspec.json.decode(body, type=shape)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise Refusal(400, _own_words(error) or f"the body is not what this call takes: {error}") from error


def read_parameters(request: web.Request, shape: type[T], repeated: str = "") -> T:
    """The parameters named in `repeated` are read as lists."""
    lists = repeated.split()
    given = {name: request.query.getall(name) if name in lists else value for name, value in request.query.items()}
    try:
        return msgspec.convert(given, shape, strict=False)
    except msgspec.ValidationError as error:
        if whole := re.match(r"Expected `int[^`]*`, got `str` - at `\$\.(\w+)`", str(error)):
            raise Refusal(400, f"{whole[1]} must be a whole number, not {given[whole[1]]!r}") from error
        raise Refusal(400, _own_words(error) or f"the parameters are not what this call takes: {error}") from error


def _own_words(error: Exception) -> str | None:
    """A shape's own check raises a ValueError that is already a plain sentence."""
    return str(error.__cause__) if type(error.__cause__) is ValueError else None


@web.middleware
async def errors_as_json(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except Refusal as error:
        return json({"error": str(error)}, error.status, error.headers)
    except NotSealed as error:
        return json({"error": str(error)}, 409, {"Retry-After": str(error.retry_after_s)})
    except TooLarge as error:
        return json({"error": str(error)}, 400)
    except CannotAnalyse as error:
        return json({"error": f"the range could not be analysed: {error}"}, 422)
    except NotRetained as error:
        return json({"error": str(error)}, 410)
    except (*PASSING, LedgerWentBack) as error:
        return json({"error": str(error)}, 503, {"Retry-After": "1"})
    except OSError as error:
        log.warning("A request met trouble with this machine: %s", error)
        return json({"error": f"this node has trouble: {described(error)}"}, 503, {"Retry-After": "1"})
    except web.HTTPClientError as error:
        allowed = {"Allow": error.headers["Allow"]} if "Allow" in error.headers else None
        return json({"error": f"{error.reason}: {request.method} {request.rel_url.raw_path}"}, error.status, allowed)
