"""JSON text of any length, decoded one value at a time.

Only its structure must be sound. A stray byte, half of a surrogate pair or an impossible number stays inside its value,
so it costs at most the row that needs that value.
"""

import codecs
import json
import re
from collections.abc import Callable
from decimal import Decimal, InvalidOperation
from typing import Any

from shoal.records.parse import LONGEST_LINE_BYTES

UNDECODED = object()
"""In place of a value that is too large or too deep to decode whole, or is not JSON."""

_LONGEST_TOKEN = 16  # but for strings and numbers; an error this near the end may only mean that more is to come
_MOST_DIGITS = 4000  # Python refuses to read many more
_READ_BYTES = 1 << 20
_SPACE = re.compile(r"[ \t\r\n]*")
_BETWEEN_VALUES = re.compile(r"[ \t\r\n,\]}]*")
_NUMBER_GOES_ON = re.compile(r"[0-9.eE+-]*\Z")


def _fraction(text: str) -> Decimal | None:
    try:
        return Decimal(text)
    except InvalidOperation:
        return None


def _decoder(strict: bool) -> json.JSONDecoder:
    return json.JSONDecoder(
        parse_float=_fraction,
        parse_int=lambda digits: int(digits) if len(digits) < _MOST_DIGITS else None,
        parse_constant=lambda _: None,  # NaN, which is how Python writes an empty cell
        strict=strict,
    )


_LENIENT, _STRICT = _decoder(strict=False), _decoder(strict=True)


def decoded(line: bytes) -> Any:
    """The line's one value, or UNDECODED."""
    try:
        return _STRICT.decode(line.decode(errors="surrogateescape"))
    except (ValueError, RecursionError):
        return UNDECODED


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


class JsonText:
    """It reads on only when it must, so a pipe's values are given as they arrive."""

    def __init__(self, head: bytes, read: Callable[[int], bytes] = lambda _: b"") -> None:
        self._read, self._utf8 = read, codecs.getincrementaldecoder("utf-8")("surrogateescape")
        self._text, self._has_ended = self._utf8.decode(head), False
        self._at = self._value_end = self._counted = 0
        self._line = 1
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

    def peek_value(self) -> Any:
        """The next value, which `pass_value` then passes. Only an object or an array can be UNDECODED."""
        is_container = self.peek() in ("{", "[")
        while True:
            try:
                value, self._value_end = self._decode(self._at)
                is_open = not is_container and _NUMBER_GOES_ON.match(self._text, self._value_end)
                if not is_open or not self._read_more():
                    return value
                continue
            except json.JSONDecodeError as error:
                is_cut, cause = _is_cut(error), error.msg.lower()
                was_at_end = error.pos >= len(self._text) or error.msg.startswith("Unterminated")
            except RecursionError:
                return UNDECODED
            if is_cut and (not is_container or self._waiting() < LONGEST_LINE_BYTES) and self._read_more():
                continue
            if is_container:
                return UNDECODED
            raise NotJson(f"{cause} on line {self.line:,}", was_at_end)

    def ends_after_value(self) -> bool:
        """Whether nothing follows the value that `peek_value` gave."""
        while _SPACE.fullmatch(self._text, self._value_end):
            if not self._read_more():
                return True
        return False

    def pass_value(self) -> None:
        self._at = self._value_end

    def take_as_written(self) -> bytes:
        """The next value."""
        if self.peek_value() is UNDECODED:
            raise NotJson(f"a value on line {self.line:,} is broken", is_cut=False)
        written = self._text[self._at : self._value_end]
        self.pass_value()
        return written.encode(errors="surrogateescape")

    def take(self, expected: str) -> str:
        """One of these characters."""
        if not (found := self.peek()) or found not in expected:
            raise NotJson(f"expecting {' or '.join(map(repr, expected))} on line {self.line:,}", not found)
        self._at += 1
        return found

    def goes_on(self, closing: str, is_first: bool) -> bool:
        """Passes what stands before a container's next member, or else its end."""
        if self.peek() == closing:
            self._at += 1
            return False
        if not is_first:
            self.take("," + closing)
            if self.peek() == closing:
                raise NotJson(f"there is a comma too many on line {self.line:,}", is_cut=False)
        return True

    def take_key(self) -> str:
        if self.peek() != '"':
            self.take('"')
        key: str = self.peek_value()
        self.pass_value()
        self.take(":")
        return key

    def skip_container(self) -> None:
        """However deep it is."""
        depth = 0
        while True:
            if (found := self.peek()) and found in "[{]},:":
                depth += (found in "[{") - (found in "]}")
                self._at += 1
            else:
                self.peek_value()
                self.pass_value()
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
        self._value_end, self._at, self._counted = self._value_end - self._at, 0, 0
        self._decoded = self._dry_at = None
        return bool(more)


def elements_of(array: bytes) -> list[bytes]:
    """Each as it is written. Raises NotJson unless the text is one array."""
    text, elements = JsonText(array), list[bytes]()
    text.take("[")
    while text.goes_on("]", is_first=not elements):
        elements.append(text.take_as_written())
    if text.peek():
        raise NotJson("there is more after the array", is_cut=False)
    return elements
