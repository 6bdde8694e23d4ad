"""JSON Lines to canonical records. A bad line is rejected alone, with a reason that its sender can act on."""

import codecs
import re
from dataclasses import dataclass
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.records.record import Alias, Message, encode, fold, stable_hashes
from shoal.records.times import LATEST_S, epoch_seconds

LONGEST_LINE_BYTES = 1 << 20
LONGEST_TEXT = 1 << 17
LONGEST_NAME = 1024  # also of an id, a room, a relay and a nick
EXACT_BELOW = 1 << 53  # a larger float may have lost its last digits

LINE_TOO_LONG = f"the line is longer than {LONGEST_LINE_BYTES:,} bytes"
NOT_UTF8 = "the line is not valid UTF-8; save or send it as UTF-8"


class Rejected(msgspec.Struct, frozen=True, gc=False):
    line: int
    reason: str


@dataclass(frozen=True)
class Parsed:
    """Parallel columns for the accepted lines, and the rejected ones."""

    records: list[bytes]
    ts: NDArray[np.float64]
    name_hash: NDArray[np.uint64]
    id_hash: NDArray[np.uint64]
    relays: list[str | None]
    lines: list[int]
    rejected: list[Rejected]


_Name = Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_NAME)]
_Label = Annotated[str, msgspec.Meta(max_length=LONGEST_NAME)]


class _Line(msgspec.Struct, gc=False):
    user: _Name | int | float
    ts: float | str
    id: _Label | int | float | None = None
    room: _Label | int | float | None = None
    text: Annotated[str, msgspec.Meta(max_length=LONGEST_TEXT)] | None = None
    relay: _Label | int | float | None = None
    same_as: _Label | int | float | None = None
    nick: _Label | int | float | None = None


_decode_line = msgspec.json.Decoder(_Line).decode

_NAME_RULE = f"a string of 1 to {LONGEST_NAME:,} characters, or an integer"
_LABEL_RULE = f"a string of at most {LONGEST_NAME:,} characters, or an integer"
_RULES = {
    "user": _NAME_RULE,
    "same_as": _NAME_RULE,
    "id": _NAME_RULE,
    "room": _LABEL_RULE,
    "relay": _LABEL_RULE,
    "nick": _LABEL_RULE,
    "text": f"a string of at most {LONGEST_TEXT:,} characters",
    "ts": "epoch seconds, epoch milliseconds or an ISO 8601 string",
}
_FIELD_IN_ERROR = re.compile(r"`(?:\$\.)?(\w+)`$")
_SURROGATE = re.compile(rb"\\u[dD][89a-fA-F]")


def parse(body: bytes, first_line: int = 1) -> Parsed:
    """Blank lines are skipped, but numbered."""
    records: list[bytes] = []
    times: list[float] = []
    names: list[str] = []
    ids: list[str] = []
    relays: list[str | None] = []
    lines: list[int] = []
    rejected: list[Rejected] = []
    for number, line in enumerate(body.split(b"\n"), first_line):
        if not line:
            continue
        try:
            if len(line) > LONGEST_LINE_BYTES:
                raise ValueError(LINE_TOO_LONG)
            # This loop sees every sighting, so the usual message gets through it without a Python call.
            fields = _decode_line(line if line[0] != 0xEF else line.removeprefix(codecs.BOM_UTF8))
            user, ts, id_, room, text, relay = fields.user, fields.ts, fields.id, fields.room, fields.text, fields.relay
            user = user.lower() if type(user) is str and user.isascii() else fold(_string("user", user))
            if type(ts) is not float or not 0.0 < ts <= LATEST_S:
                ts = epoch_seconds(ts)
            if type(relay) is not str and relay is not None:
                relay = _string("relay", relay)
            if type(nick := fields.nick) is not str:
                nick = "" if nick is None else _string("nick", nick)
            if type(id_) is str and id_ and type(room) is str and text is not None and fields.same_as is None:
                records.append(encode(Message(user, id_, ts, room, text, nick)))
            else:
                records.append(encode(_record(fields, user, ts, nick)))
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            if line.removeprefix(codecs.BOM_UTF8).strip():
                rejected.append(Rejected(number, _reason(error, line)))
            continue
        times.append(ts)
        names.append(user)
        ids.append(id_ if type(id_) is str else str(id_).removesuffix(".0"))
        relays.append(relay or None)
        lines.append(number)
    hashes = stable_hashes(names), stable_hashes(ids)
    return Parsed(records, np.array(times, np.float64), *hashes, relays, lines, rejected)


def _record(fields: _Line, user: str, ts: float, nick: str) -> Message | Alias:
    if fields.same_as not in (None, ""):
        if fields.text:
            raise ValueError('the line has both "same_as" and "text"; send the alias and the message as two records')
        return Alias(user, ts, fold(_string("same_as", fields.same_as)))
    if fields.same_as == "" and fields.text is None:
        raise ValueError(f'{_must("same_as")}; if this is a message, its "text" is missing')
    if fields.id == "":
        raise ValueError(_must("id"))
    id_, room, text = _string("id", fields.id), _string("room", fields.room), _string("text", fields.text)
    return Message(user, id_, ts, room, text, nick)


def _string(field: str, value: str | float | None) -> str:
    if value is None:
        raise ValueError(_missing(field))
    if isinstance(value, str):
        return value
    if isinstance(value, float):  # as a data frame writes a column of integers that has gaps
        if not value.is_integer() or abs(value) >= EXACT_BELOW:
            raise ValueError(_must(field))
        value = int(value)
    digits = str(value)
    if len(digits) > LONGEST_NAME:
        raise ValueError(f'"{field}" has more than {LONGEST_NAME:,} digits')
    return digits


def _must(field: str) -> str:
    return f'"{field}" must be {_RULES[field]}'


def _missing(field: str) -> str:
    return f'"{field}" is missing; a message needs id, ts, room, user and text, and an alias ts, user and same_as'


def _reason(error: Exception, line: bytes) -> str:
    if isinstance(error, UnicodeError) or "utf-8" in str(error).lower():
        return NOT_UTF8
    if isinstance(error, RecursionError):
        return "the JSON is nested too deeply"
    if not isinstance(error, msgspec.DecodeError):
        return str(error)
    if not line.removeprefix(codecs.BOM_UTF8).lstrip().startswith(b"{"):
        return "the line is not a JSON object; write one {...} record on each line"
    detail = str(error)
    if isinstance(error, msgspec.ValidationError) and (field := _FIELD_IN_ERROR.search(detail)) and field[1] in _RULES:
        return _missing(field[1]) if "missing" in detail else _must(field[1])
    if "surrogate" in detail or ("truncated" in detail and line.rstrip().endswith(b'"}') and _SURROGATE.search(line)):
        return r"a string holds half of a surrogate pair (\ud800 to \udfff), which is not a character"
    if "trailing characters" in detail:
        return "the line goes on after its record; end each record with a line feed and nothing else"
    return f"the line is not valid JSON: {detail.removeprefix('JSON is malformed: ').lower()}"
