"""One call to a webhook's receiver, and how long to wait after one that fails."""

import asyncio
import base64
import contextlib
import hmac
import random
import re
import time
from collections.abc import Callable
from email.utils import mktime_tz, parsedate_tz
from typing import NamedTuple

import msgspec

from shoal.casework.events.bodies import Event
from shoal.casework.events.chat import for_discord, for_slack
from shoal.casework.events.posting import AnswerHead, NotHttp, posted
from shoal.casework.events.webhook import SECRET_PREFIX, Format

ANSWER_S = 10.0
FIRST_PAUSE_S = 0.5
LONGEST_RETRY_AFTER_S = 86_400.0
GONE = 401, 404, 410  # from Slack or Discord, for a deleted webhook. Discord shuts out those who go on calling one
STOPPED = "so it is not called until it is added again or given a new URL"

_FORMATS: dict[Format, Callable[[Event], object]] = {"json": lambda it: it, "slack": for_slack, "discord": for_discord}


class CallFailure(NamedTuple):
    """Why a call was not taken. The trouble `is_general` if a call about another event would likely meet it too."""

    trouble: str
    is_general: bool = True
    retry_after_s: float = 0.0
    is_gone: bool = False  # the receiver has said that this URL will never work again


def request_for(event: Event, format: Format, secret: str | None) -> tuple[dict[str, str], bytes]:
    """The headers and the body of a call, signed as Standard Webhooks says."""
    body, now = msgspec.json.encode(_FORMATS[format](event)), str(int(time.time()))
    headers = {"Content-Type": "application/json", "Idempotency-Key": event.id}
    headers |= {"webhook-id": event.id, "webhook-timestamp": now}
    if secret:
        key = base64.b64decode(secret.removeprefix(SECRET_PREFIX))
        signature = hmac.digest(key, f"{event.id}.{now}.".encode() + body, "sha256")
        headers["webhook-signature"] = f"v1,{base64.b64encode(signature).decode()}"
    return headers, body


async def post(url: str, format: Format, headers: dict[str, str], body: bytes) -> CallFailure | None:
    try:
        async with asyncio.timeout(ANSWER_S):
            answer = await posted(_confirming(url) if format == "discord" else url, headers, body)
    except TimeoutError:
        return CallFailure(f"the receiver did not answer within {ANSWER_S:.0f} s")
    except NotHttp:
        return CallFailure("the receiver's answer was not HTTP")
    except (OSError, ValueError) as error:
        return CallFailure(f"the call failed: {error}")
    if 200 <= answer.status < 300:
        return None
    if format != "json" and answer.status in GONE:
        return CallFailure(f"the receiver answered {answer.status}, {STOPPED}", is_gone=True)
    is_general = answer.status >= 500 or answer.status in (408, 429)
    return CallFailure(f"the receiver answered {answer.status}", is_general, _asked_pause_s(answer, url, format))


def _confirming(url: str) -> str:
    """Unless it is told to wait, Discord answers 204 before it has saved the message, and even if it then fails to."""
    address, _, query = url.partition("#")[0].partition("?")
    others = [each for each in query.split("&") if each and each.partition("=")[0] != "wait"]
    return f"{address}?{'&'.join([*others, 'wait=true'])}"


def _may_count_milliseconds(url: str, format: Format) -> bool:
    """Discord does so before version 8 of its API, and where the URL names none. It also takes Slack's format."""
    return format != "json" and bool(re.search(r"/api(/v[1-7])?/webhooks/", url))


def _asked_pause_s(answer: AnswerHead, url: str, format: Format) -> float:
    """The proxy in front of Discord sends none of Discord's own headers, and always counts seconds."""
    headers, now = {name.lower(): str(value) for name, value in answer.headers.items()}, time.time()
    if (
        format == "json"
        or answer.status != 429
        or not any(each.startswith(("x-ratelimit-", "via")) for each in headers)
    ):
        return retry_after_s(headers.get("retry-after", ""), now)
    asked_s = retry_after_s(headers.get("retry-after", ""), now, 0.001 if _may_count_milliseconds(url, format) else 1)
    return max(asked_s, retry_after_s(headers.get("x-ratelimit-reset-after", ""), now))


def retry_after_s(header: str, now: float, unit_s: float = 1) -> float:
    """The header has a number or a date. Anything else asks for no wait."""
    with contextlib.suppress(ValueError, OverflowError):
        seconds = mktime_tz(date) - now if (date := parsedate_tz(header)) else float(header) * unit_s
        if seconds > 0:
            return min(seconds, LONGEST_RETRY_AFTER_S)
    return 0.0


class Backoff:
    """A pause that doubles with each failure. Up to a third of it is left to chance, so that callers spread out."""

    def __init__(self, longest_s: float) -> None:
        self._longest_s = longest_s
        self.reset()

    def reset(self) -> None:
        self._pause_s, self._until = FIRST_PAUSE_S, 0.0

    def fail(self) -> None:
        self._until = time.monotonic() + self._pause_s * random.uniform(2 / 3, 1)
        self._pause_s = min(2 * self._pause_s, self._longest_s)

    @property
    def left_s(self) -> float:
        return self._until - time.monotonic()
