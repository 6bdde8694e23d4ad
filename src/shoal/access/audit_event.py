"""One entry of the audit log."""

import json
import re
from typing import TYPE_CHECKING, Literal
from urllib.parse import quote_plus, unquote_plus

import msgspec
from msgspec.structs import replace

if TYPE_CHECKING:
    from shoal.windows.erasures import Erased


_QUERY_VALUE = re.compile(r"(?<==)[^&]+")
_JSON_VALUE = re.compile(r'"(?P<text>(?:[^"\\]|\\.)*)(?P<end>"?)(?P<is_key>:?)|[^"]+', re.DOTALL)
_ESCAPES = re.compile(r'(?:\\["\\/bfnrt]|\\u[0-9a-fA-F]{4})+')
Action = Literal["read", "export", "ruling", "change"]


class Event(msgspec.Struct, frozen=True, kw_only=True):
    """One call, or `times` like calls, the last of them at `at`. `status` is null if the caller hung up first.

    `name` is the token's, `call` has the method, path and query, and `detail` the start of a JSON body.
    For a search, a conversation or a watch's matches, `detail` lists the people whose messages were shown.
    """

    at: float
    name: str
    action: Action
    call: str
    detail: str
    status: int | None
    node: str
    address: str
    times: int = 1

    def without(self, erased: "Erased") -> "Event":
        """With their names masked in the values of its query and its body."""

        def in_query(match: re.Match[str]) -> str:
            masked = erased.from_text(value := unquote_plus(match[0]))
            return match[0] if masked == value else quote_plus(masked, safe="[]")

        def in_body(match: re.Match[str]) -> str:
            if not match["text"]:
                return erased.from_text(match[0])
            value = (
                _ESCAPES.sub(lambda some: json.loads(f'"{some[0]}"'), match["text"]).encode(errors="replace").decode()
            )
            if match["is_key"] or (masked := erased.from_text(value)) == value:
                return match[0]
            return msgspec.json.encode(masked).decode()[:-1] + match["end"]

        if not erased:
            return self
        return replace(self, call=_QUERY_VALUE.sub(in_query, self.call), detail=_JSON_VALUE.sub(in_body, self.detail))
