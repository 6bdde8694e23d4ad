"""The rules of a line in plain Python, on a JSON library: what the native parser must agree with."""

import codecs
import contextlib
import json
import re
from typing import Annotated

import msgspec

from shoal.records.folding import LONGEST_NAME
from shoal.records.parse import LEAST_AGE_S, LINE_TOO_LONG, LONGEST_TEXT, NOT_UTF8
from shoal.records.readers.layout import PADDING
from shoal.records.receipt import LONGEST_LINE_BYTES, RejectedLine
from shoal.records.record import Alias, Message, Presence, fold
from shoal.records.spelling import with_spelling
from shoal.records.times import epoch_seconds

EXACT_BELOW = 1 << 53
MOST_TAGS = 32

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
    kind: msgspec.Raw = msgspec.Raw(b"null")
    tags: msgspec.Raw = msgspec.Raw(b"null")
    created: msgspec.Raw = msgspec.Raw(b"null")
    via: msgspec.Raw = msgspec.Raw(b"null")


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


def parse(body):
    """The number, record and relay of each sound line, and the rejections."""
    accepted, rejected = [], []
    for number, line in enumerate(body.split(b"\n"), 1):
        if not line.removeprefix(codecs.BOM_UTF8).strip():
            continue
        try:
            if len(line) > LONGEST_LINE_BYTES:
                raise ValueError(LINE_TOO_LONG)
            fields = _decode_line(line.removeprefix(codecs.BOM_UTF8))
            user, ts = fold(_string("user", fields.user)), epoch_seconds(fields.ts)
            relay = "" if fields.relay is None else _string("relay", fields.relay)
            nick = "" if fields.nick is None else _string("nick", fields.nick)
            accepted.append((number, _record(fields, user, ts, nick), relay or None))
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            rejected.append(RejectedLine(number, _reason(error, line)))
    return accepted, rejected


def _record(fields: _Line, user: str, ts: float, nick: str) -> Message | Alias | Presence:
    if fields.same_as not in (None, ""):
        if fields.text:
            raise ValueError('the line has both "same_as" and "text"; send the alias and the message as two records')
        return Alias(user, ts, fold(_string("same_as", fields.same_as)))
    sent_as = _string("user", fields.user)
    if not fields.text and (kind := _fact(_value(fields.kind))).isascii() and kind.lower() in ("join", "part"):
        if fields.room is None:
            raise ValueError('"room" is missing; a join or a part needs ts, room, user and kind')
        id_ = _string("id", "" if fields.id is None else fields.id) or str(int(ts))
        shown = "" if sent_as == user else with_spelling("", sent_as)
        return Presence(user, ts, _string("room", fields.room), shown + _facts(fields, ts, id_, kind.lower()))
    if fields.same_as == "" and fields.text is None:
        raise ValueError(f'{_must("same_as")}; if this is a message, its "text" is missing')
    if fields.id == "":
        raise ValueError(_must("id"))
    id_, room, text = _string("id", fields.id), _string("room", fields.room), _string("text", fields.text)
    shown = nick if sent_as == user else with_spelling(nick, sent_as)
    return Message(user, id_, ts, room, text, shown + _facts(fields, ts))


def _value(raw: msgspec.Raw):
    return json.loads(bytes(raw).decode(errors="surrogateescape"), parse_int=float)


def _fact(value) -> str:
    is_sound = isinstance(value, str) and not re.search("[\udc80-\udcff]", value)
    return value.strip(PADDING) if is_sound and len(value.strip(PADDING)) <= LONGEST_NAME else ""


def _facts(fields: _Line, ts: float, id_: str = "", kind: str = "") -> str:
    given, tags, created = _value(fields.created), _value(fields.tags), ""
    if (given := given if type(given) is float else _fact(given)) and str(given)[0] in "0123456789":
        with contextlib.suppress(ValueError):
            created = str(int(at)) if 1 <= (at := epoch_seconds(given)) <= ts - LEAST_AGE_S else ""
    tags = sorted({*map(_fact, tags)} - {""}) if type(tags) is list and all(type(e) is str for e in tags) else []
    items = [("c", created), ("i", id_), ("k", kind), *(("t", e) for e in tags[:MOST_TAGS])]
    items.append(("v", _fact(_value(fields.via))))
    facts = "".join(family + _size(value, 2) + value for family, value in items if value)
    return facts and f"{facts}{_size(facts, 3)}\0\t"


def _size(text: str, width: int) -> str:
    return "".join(chr(len(text.encode()) >> 7 * place & 127) for place in reversed(range(width)))


def _string(field: str, value: str | float | None) -> str:
    if value is None:
        raise ValueError(_missing(field))
    if isinstance(value, str):
        if field != "text" and value != value.strip(PADDING):
            raise ValueError(f'"{field}" starts or ends with a space')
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
