"""What every HTTP handler shares: tokens and roles, JSON in and out, and the status for each kind of failure."""

import hmac
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

import msgspec
from aiohttp import web

from shoal.ledger.interface import LedgerWentBack
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.windows.tasks import PASSING

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

MOST_JSON_BYTES = 1 << 20
TOKENS = web.AppKey("tokens", Mapping[str, str])


class Refusal(Exception):
    def __init__(self, status: int, reason: str, headers: Mapping[str, str] | None = None) -> None:
        super().__init__(reason)
        self.status, self.headers = status, headers


def runner_of(app: web.Application) -> web.AppRunner:
    return web.AppRunner(app, access_log=None, shutdown_timeout=0.2, handler_cancellation=True)


def allow(*roles: str) -> Callable[[Handler], Handler]:
    """Demands the token of one of these roles."""

    def guard(handler: Handler) -> Handler:
        async def guarded(request: web.Request) -> web.StreamResponse:
            role = role_of(request)
            if role is None:
                raise Refusal(401, "send a valid token as Authorization: Bearer TOKEN", {"WWW-Authenticate": "Bearer"})
            if role not in roles:
                raise Refusal(403, f"this needs the token of the {' or '.join(roles)} role, not the {role}'s")
            return await handler(request)

        return guarded

    return guard


def role_of(request: web.Request) -> str | None:
    scheme, _, given = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not given or not given.isascii():
        return None
    return next((role for role, token in request.app[TOKENS].items() if hmac.compare_digest(given, token)), None)


def json(value: object, status: int = 200, headers: Mapping[str, str] | None = None) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(value), status=status, headers=headers, content_type="application/json"
    )


async def read_body(request: web.Request, most_bytes: int) -> bytes:
    """A body that says it is too long is refused before it is read."""
    body, too_long = bytearray(), Refusal(413, f"the body is over {most_bytes >> 20} MiB; send it in smaller parts")
    if (request.content_length or 0) > most_bytes:
        raise too_long
    try:
        async for piece in request.content.iter_any():
            body += piece
            if len(body) > most_bytes:
                raise too_long
    except (web.RequestPayloadError, ConnectionError) as error:
        raise Refusal(400, "the body is cut short, or is not in the encoding that its headers name") from error
    return bytes(body)


async def read_json(request: web.Request, shape: type[T]) -> T:
    try:
        return msgspec.json.decode(await read_body(request, MOST_JSON_BYTES), type=shape)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise Refusal(400, f"the body is not what this call takes: {error}") from error


def read_parameters(request: web.Request, shape: type[T], repeated: str = "") -> T:
    """The parameter named `repeated` is read as a list."""
    given = {name: request.query.getall(name) if name == repeated else value for name, value in request.query.items()}
    try:
        return msgspec.convert(given, shape, strict=False)
    except msgspec.ValidationError as error:
        raise Refusal(400, f"the parameters are not what this call takes: {error}") from error


@web.middleware
async def errors_as_json(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except Refusal as error:
        return json({"error": str(error)}, error.status, error.headers)
    except NotSealed as error:
        return json({"error": str(error)}, 409, {"Retry-After": str(error.retry_after_s)})
    except NotRetained as error:
        return json({"error": str(error)}, 410)
    except (*PASSING, LedgerWentBack) as error:
        return json({"error": str(error)}, 503, {"Retry-After": "1"})
    except web.HTTPClientError as error:
        allowed = {"Allow": error.headers["Allow"]} if "Allow" in error.headers else None
        return json({"error": f"{error.reason}: {request.method} {request.rel_url.raw_path}"}, error.status, allowed)
