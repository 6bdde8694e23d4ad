"""JSON documents of any size: an array of messages, or an object that holds such arrays."""

import re
from collections.abc import Callable, Generator, Iterator
from itertools import chain, count, islice

from shoal.records.readers.chunk import BadFile, Chunk, NoMessages, Unreadable
from shoal.records.readers.jsontext import UNDECODED, JsonText, NotJson, Streamed, decoded, runs_past_first_line
from shoal.records.readers.objects import ObjectReader
from shoal.records.readers.rows import Converter
from shoal.records.readers.traversal import Traversal, holds_chat
from shoal.records.receipt import LONGEST_LINE_BYTES

ITEMS_AT_ONCE = 2000
_FIRST_LINES = re.compile(rb"(?:\s*+[^\n]++\n){3}")  # a torn line can take in the next record as its value, but not two
_ENDS_IN_RETURN = re.compile(rb"[^\r]*\}\r\{")  # such lines are read as values with space between them
_OPENERS = (b"{", b"[")
# An array, an object that is indented or holds an array of objects, or the numbered keys that pandas writes by default.
_OPENS_DOCUMENT = re.compile(rb'\[\s*([]{[]|$)|\{(\s*\n\s*"|[^\n]*"\s*:\s*\[\s*[]{]|("[^"]*":\{)?"0":)')


def is_telling(head: bytes, objects: ObjectReader) -> bool:
    """Whether enough of a pipe has arrived to tell a document from JSON Lines. No record waits for the answer."""
    head = head[: head.rfind(b"\n") + 1].lstrip()
    if (head and not head.startswith(_OPENERS)) or _FIRST_LINES.match(head):
        return True
    values = map(decoded, head.splitlines())
    return any(objects.is_chat(each) or holds_chat(each, objects) for each in values) and not runs_past_first_line(head)


def is_document(head: bytes, objects: ObjectReader, is_whole: bool = False) -> bool:
    """As opposed to JSON Lines, whose first line may be an odd one. `is_whole` if the file has no more."""
    if not (head := head[: LONGEST_LINE_BYTES + 1].lstrip()).startswith(_OPENERS):
        return False
    first, _, rest = head.partition(b"\n")
    if (value := decoded(first)) is not UNDECODED:
        is_alone = is_whole and not rest.strip() and not objects.is_chat(value)
        return holds_chat(value, objects) or bool(is_alone and _OPENS_DOCUMENT.match(head))
    if _ENDS_IN_RETURN.match(first) or runs_past_first_line(lines[0] if (lines := _FIRST_LINES.match(head)) else head):
        return True
    return bool(_OPENS_DOCUMENT.match(head)) and not has_record(head, objects)  # it is a broken one, and is told so


def has_record(head: bytes, objects: ObjectReader) -> bool:
    return any(objects.is_chat(decoded(line)) for line in head.split(b"\n") if line.startswith(b"{"))


def chunks(converter: Converter, head: bytes, read: Callable[[int], bytes]) -> Generator[Chunk, None, JsonText]:
    """Items are numbered from 1, in place of lines. It stops where JSON Lines follow a value that took one line."""
    objects, text, numbers = ObjectReader(converter), JsonText(head, read), count(1)
    traversal = Traversal(converter, objects, numbers)

    def values() -> Iterator[object]:
        line = None
        while text.peek() and not (line and text.line > line and _is_a_line(text.peek_line(), objects)):
            start, value = text.line, text.take_streamed() if text.peek() == "[" else text.take_value()
            end = None if isinstance(value, Streamed) else text.line
            traversal.is_alone = line is None and not (end and text.has_more_ready())
            yield value
            line = start if (end or text.line) == start else 0

    try:
        for first in (rows := traversal.rows_of(values())):
            arrived = (row for _, row in zip(iter(text.runs_dry, True), rows, strict=False))
            yield from converter.chunks(chain([first], islice(arrived, ITEMS_AT_ONCE - 1)))
    except NotJson as error:
        problem = f"{converter.source} is not valid JSON after item {next(numbers) - 1:,}: {error}"
        raise (Unreadable if error.is_cut else BadFile)(problem) from None
    if not traversal.found and not text.peek():
        remedy = traversal.advice or 'save the messages as one array, in pandas with orient="records"'
        raise NoMessages(f"{converter.source} is a JSON document with no array of messages; {remedy}")
    return text


def _is_a_line(line: bytes, objects: ObjectReader) -> bool:
    """As opposed to another document."""
    if (value := decoded(line)) is UNDECODED:
        return not (line.startswith(_OPENERS) and runs_past_first_line(line))
    return objects.is_chat(value) or not isinstance(value, list | dict)
