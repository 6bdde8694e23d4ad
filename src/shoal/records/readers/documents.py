"""JSON documents of any size: an array of messages, or an object that holds such arrays."""

import re
from collections.abc import Callable, Generator
from itertools import count

from shoal.records.parse import LONGEST_LINE_BYTES
from shoal.records.readers.chunk import BadFile, Chunk, NoMessages, Unreadable
from shoal.records.readers.jsontext import UNDECODED, JsonText, NotJson, decoded, runs_past_first_line
from shoal.records.readers.objects import ObjectReader
from shoal.records.readers.rows import Converter, Row
from shoal.records.readers.traversal import USUAL_ARRAYS, Traversal, holds_chat

ITEMS_AT_ONCE = 2000
_TELLING_LINES = 3  # a torn line can take in the next record as its value, but not two
_FIRST_LINES = re.compile(rb"(?:\s*+[^\n]++\n){%d}" % _TELLING_LINES)
_OPENERS = (b"{", b"[")
_HOLDS_OBJECTS = re.compile(rb'"\s*:\s*\[\s*\{')
_HOLDS_ARRAY = re.compile(rb'"(?:%b)"\s*:\s*\[' % "|".join(USUAL_ARRAYS).encode())
# An array, an indented object, or the objects with numbered keys that pandas writes by default.
_OPENS_DOCUMENT = re.compile(rb'\[\s*([]{[]|$)|\{[ \t\r]*\n\s*"|\{("[^"]*":\{)?"0":')


def is_telling(head: bytes, objects: ObjectReader) -> bool:
    """Whether enough of a pipe has arrived to tell a document from JSON Lines. No record waits for the answer."""
    head = head[: head.rfind(b"\n") + 1].lstrip()
    if (head and not head.startswith(_OPENERS)) or _FIRST_LINES.match(head):
        return True
    values = map(decoded, head.splitlines())
    return any(objects.is_chat(each) or holds_chat(each, objects) for each in values) and not runs_past_first_line(head)


def is_document(head: bytes, objects: ObjectReader, is_whole: bool = False) -> bool:
    """As opposed to JSON Lines, whose first line may be an odd one. `is_whole` if the file has no more."""
    head = head[: LONGEST_LINE_BYTES + 1].lstrip()
    if not head.startswith(_OPENERS):
        return False
    first = head[: head.find(b"\n") + 1 or None]
    is_alone = first.rstrip() == head.rstrip()
    holds_array = _HOLDS_ARRAY.search(first) or (is_alone and _HOLDS_OBJECTS.search(first))
    looks_it = bool(_OPENS_DOCUMENT.match(head) or (first.startswith(b"{") and holds_array))
    if (value := decoded(first)) is not UNDECODED:
        return holds_chat(value, objects) or (is_whole and is_alone and looks_it and not objects.is_chat(value))
    if runs_past_first_line(lines[0] if (lines := _FIRST_LINES.match(head)) else head):
        return True
    return looks_it and not has_record(head, objects)  # it is a broken one, and is told so


def has_record(head: bytes, objects: ObjectReader) -> bool:
    return any(objects.is_chat(decoded(line)) for line in head.split(b"\n") if line.startswith(b"{"))


def wrapping_of(head: bytes, objects: ObjectReader) -> str | None:
    """What stands before a document that was pasted or annotated, and so is no longer JSON."""
    for marks, wrapping in ((b"```", "a Markdown code fence"), ((b"//", b"/*", b"#"), "a comment")):
        if head.startswith(marks) and is_document(head.partition(b"\n")[2], objects, is_whole=True):
            return wrapping
    return None


def chunks(
    converter: Converter, head: bytes, read: Callable[[int], bytes]
) -> Generator[Chunk, None, tuple[bytes, int]]:
    """Items are numbered from 1, in place of lines.

    If JSON Lines follow a value that took one line, it returns what it has read of them, and their first line's number.
    """
    objects, text, numbers, batch = ObjectReader(converter), JsonText(head, read), count(1), list[Row]()
    traversal, line_before = Traversal(objects, text, numbers), None
    try:
        while text.peek() and not (line_before and text.line > line_before and _is_a_line(text.peek_line(), objects)):
            line = text.line
            for row in traversal.next_value():
                batch.append(row)
                if len(batch) >= ITEMS_AT_ONCE or text.runs_dry():
                    yield from converter.chunks(batch)
                    batch = []
            line_before = line if text.line == line else None
            if text.runs_dry() or not text.has_more_ready():
                yield from converter.chunks(batch)
                batch = []
    except NotJson as error:
        yield from converter.chunks(batch)
        problem = f"{converter.source} is not valid JSON after item {next(numbers) - 1:,}: {error}"
        raise (Unreadable if error.is_cut else BadFile)(problem) from None
    except EOFError:
        yield from converter.chunks(batch)
        raise
    leftovers = list(traversal.leftovers())
    if not traversal.found and not text.peek():
        remedy = traversal.advice or 'save the messages as one array, in pandas with orient="records"'
        raise NoMessages(f"{converter.source} is a JSON document with no array of messages; {remedy}")
    yield from converter.chunks(batch + leftovers)
    return text.rest(), text.line


def _is_a_line(line: bytes, objects: ObjectReader) -> bool:
    """As opposed to another document."""
    if (value := decoded(line)) is UNDECODED:
        return not (line.startswith(_OPENERS) and runs_past_first_line(line))
    return objects.is_chat(value) or not isinstance(value, list | dict)
