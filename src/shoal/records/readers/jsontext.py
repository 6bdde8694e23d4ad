"""JSON text of any length, decoded one value at a time.

Only its structure must be sound. A stray byte, half of a surrogate pair or an impossible number stays inside its value,
so it costs at most the row that needs that value.
"""

import codecs
import json
import re
from collections.abc import Callable, Iterator
from decimal import Decimal, InvalidOperation
from typing import Any

from shoal.records.receipt import LONGEST_LINE_BYTES

UNDECODED = object()  # in place of what is not JSON
DEEPEST = 12  # containers around a message

_LONGEST_TOKEN = 16  # but for strings and numbers; an error this near the end may only mean that more is to come
_MOST_DIGITS = 4000  # Python refuses to read many more
_KEPT_ITEMS, _KEPT_MEMBERS = 10, 1000
_READ_BYTES = 1 << 20
_SPACE = re.compile(r"[ \t\r\n]*")
_OPENS_OBJECT = re.compile(r'\{\s*"')
_BETWEEN_VALUES = re.compile(r"[ \t\r\n,\]}]*")
_NUMBER_GOES_ON = re.compile(r"[0-9.eE+-]*\Z")


def _fraction(text: str) -> Decimal | None:
    try:
        return Decimal(text)
    except InvalidOperation:
        return None


_HOOKS: dict[str, Any] = {
    "parse_float": _fraction,
    "parse_int": lambda digits: int(digits) if len(digits) < _MOST_DIGITS else None,
    "parse_constant": lambda _: None,  # NaN, which is how Python writes an empty cell
}
_LENIENT, _STRICT = json.JSONDecoder(strict=False, **_HOOKS), json.JSONDecoder(**_HOOKS)


def decoded(line: bytes | str) -> Any:
    """The line's one value, or UNDECODED."""
    try:
        return _STRICT.decode(line if isinstance(line, str) else line.decode(errors="surrogateescape"))
    except (ValueError, RecursionError):
        return UNDECODED


def unwrapped(text: str) -> Any:
    """The JSON that a string is, or else the object in it that a logger has put its own words around, or UNDECODED."""
    if (value := decoded(text)) is UNDECODED and (start := _OPENS_OBJECT.search(text)):
        return decoded(text[start.start() : text.rfind("}") + 1])
    return value


def runs_past_first_line(start: bytes) -> bool:
    """Whether this is sound JSON as far as it goes, and its first value does not end on its first line."""
    text = start.decode(errors="surrogateescape").strip()
    try:
        return "\n" in text[: _STRICT.raw_decode(text + "\n" * start.endswith(b"\n"))[1]]
    except json.JSONDecodeError as error:
        return error.pos >= len(text) or (not start.endswith(b"\n") and _is_cut(error))
    except RecursionError:
        return True


def _is_cut(error: json.JSONDecodeError) -> bool:
    return error.msg.startswith("Unterminated") or len(error.doc) - error.pos < _LONGEST_TOKEN


class NotJson(Exception):
    """`is_cut` if the text was sound until it ended."""

    def __init__(self, cause: str, is_cut: bool) -> None:
        super().__init__("its end is missing" if is_cut else cause)
        self.is_cut = is_cut


class Streamed:
    """An array or an object that is too large to decode whole, or is broken. It must be read to its end, once.

    An array gives its items, and an object each key with its value. The first few are `kept` as they pass.
    """

    def __init__(self, is_array: bool, members: Iterator[tuple[str, Any]]) -> None:
        self.kept: Any = [] if is_array else {}
        self._members = members

    def __iter__(self) -> Iterator[Any]:
        for key, value in self._members:
            if type(self.kept) is list and len(self.kept) < _KEPT_ITEMS:
                self.kept.append(kept(value))
            elif type(self.kept) is dict and len(self.kept) < _KEPT_MEMBERS:
                self.kept[key] = kept(value)
            yield value if type(self.kept) is list else (key, value)


def kept(value: Any) -> Any:
    return value.kept if isinstance(value, Streamed) else value


class JsonText:
    """It reads on only when it must, so a pipe's values are given as they arrive."""

    def __init__(self, head: bytes, read: Callable[[int], bytes] = lambda _: b"") -> None:
        self._read, self._utf8 = read, codecs.getincrementaldecoder("utf-8")("surrogateescape")
        self._text, self._has_ended = self._utf8.decode(head), False
        self._at, self._counted, self._line = 0, 0, 1
        self._decoded: tuple[int, Any, int] | None = None  # where it starts, a value, and where it ends
        self._dry_at: int | None = None

    @property
    def line(self) -> int:
        self._line += self._text.count("\n", self._counted, self._at)
        self._counted = self._at
        return self._line

    def has_more_ready(self) -> bool:
        self._at = _SPACE.match(self._text, self._at).end()  # type: ignore[union-attr]
        return self._at < len(self._text)

    def runs_dry(self) -> bool:
        """Whether reading on may wait, since the next value has not arrived whole. It says so once in a place."""
        if self._dry_at == self._at:
            return False
        try:
            self._decode(_BETWEEN_VALUES.match(self._text, self._at).end())  # type: ignore[union-attr]
        except (json.JSONDecodeError, RecursionError):
            self._dry_at = self._at
        return self._dry_at == self._at

    def peek(self) -> str:
        """The next character that is not a space. It is empty at the end."""
        while not self.has_more_ready() and self._read_more():
            pass
        return self._text[self._at : self._at + 1]

    def peek_line(self) -> bytes:
        """Or as much of it as a line may hold."""
        while (end := self._text.find("\n", self._at) + 1) == 0 and self._waiting() < LONGEST_LINE_BYTES:
            if not self._read_more():
                break
        return self._text[self._at : end or None].encode(errors="surrogateescape")

    def take_value(self, depth: int = DEEPEST) -> Any:
        """The next one. Only `depth` containers are streamed, and what lies deeper in them is passed over."""
        is_container = self.peek() in ("{", "[")
        while True:
            try:
                value, end = self._decode(self._at)
                if is_container or not _NUMBER_GOES_ON.match(self._text, end) or self._has_ended:
                    self._at = end
                    return value
                self._read_more()
            except json.JSONDecodeError as error:
                is_at_end = error.pos >= len(self._text) or error.msg.startswith("Unterminated")
                if _is_cut(error) and (not is_container or self._waiting() < LONGEST_LINE_BYTES) and self._read_more():
                    continue
                if not is_container:
                    raise NotJson(f"{error.msg.lower()} on line {self.line:,}", is_at_end) from None
                break
            except RecursionError:
                break
        if depth:
            return self.take_streamed(depth)
        self._skip_container()
        return None

    def take_streamed(self, depth: int = DEEPEST) -> Streamed:
        is_array = self._take("[{") == "["
        return Streamed(is_array, ((key, self.take_value(depth - 1)) for key in self._keys("]" if is_array else "}")))

    def elements(self) -> Iterator[bytes]:
        """Of a text that is one array, each as it is written."""
        self._take("[")
        for _ in self._keys("]"):
            self.peek()
            try:
                start, self._at = self._at, self._decode(self._at)[1]
            except (json.JSONDecodeError, RecursionError):
                raise NotJson(f"a value on line {self.line:,} is broken", is_cut=False) from None
            yield self._text[start : self._at].encode(errors="surrogateescape")
        if self.peek():
            raise NotJson("there is more after the array", is_cut=False)

    def _keys(self, closing: str) -> Iterator[str]:
        """Passes what stands before each of a container's members, and then its end."""
        if self.peek() == closing:
            self._take(closing)
            return
        while True:
            key = ""
            if closing == "}":
                key = self.take_value() if self.peek() == '"' else self._take('"')
                self._take(":")
            yield key
            if self._take("," + closing) == closing:
                return
            if self.peek() == closing:
                raise NotJson(f"there is a comma too many on line {self.line:,}", is_cut=False)

    def _take(self, expected: str) -> str:
        """One of these characters."""
        if not (found := self.peek()) or found not in expected:
            raise NotJson(f"expecting {' or '.join(map(repr, expected))} on line {self.line:,}", not found)
        self._at += 1
        return found

    def _skip_container(self) -> None:
        depth = 0
        while True:
            if (found := self.peek()) and found in "[{]},:":
                depth += (found in "[{") - (found in "]}")
                self._at += 1
            else:
                self.take_value()
            if not depth:
                return

    def rest(self) -> bytes:
        """What has been read and not passed."""
        return self._text[self._at :].encode(errors="surrogateescape") + self._utf8.getstate()[0]

    def _decode(self, start: int) -> tuple[Any, int]:
        if not self._decoded or self._decoded[0] != start:
            self._decoded = start, *_LENIENT.raw_decode(self._text, start)
        return self._decoded[1:]

    def _waiting(self) -> int:
        return len(self._text) - self._at

    def _read_more(self) -> bool:
        if self._has_ended:
            return False
        more = self._read(max(_READ_BYTES, self._waiting()))
        self._has_ended, self._line = not more, self.line
        self._text = self._text[self._at :] + self._utf8.decode(more, final=not more)
        self._at, self._counted, self._decoded, self._dry_at = 0, 0, None, None
        return bool(more)


def elements_of(array: bytes) -> list[bytes]:
    return list(JsonText(array).elements())
