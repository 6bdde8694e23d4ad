"""JSON documents of any size: an array of messages, or an object that holds such arrays."""

import contextlib
import io
import re
from collections.abc import Callable, Iterator
from itertools import count, takewhile
from typing import Any

import ijson

from shoal.records.parse import LONGEST_LINE_BYTES
from shoal.records.readers.chunk import BadFile, Chunk
from shoal.records.readers.jsonlines import UNDECODABLE, decode
from shoal.records.readers.layout import Layout
from shoal.records.readers.objects import ObjectReader, is_message
from shoal.records.readers.rows import Converter

ITEMS_AT_ONCE = 2000
_ARRAYS = ("messages", "comments", "data", "items", "records", "rows", "results")
_ROOMS = ("channel.name", "streamer.name", "name")  # beside the array, in Discord, Twitch and Telegram exports
_HOLDS_ARRAY = re.compile(rb'"(?:%b)"\s*:\s*\[' % "|".join(_ARRAYS).encode())
# An array, an indented object, or the objects with numbered keys that pandas writes by default.
_OPENS_DOCUMENT = re.compile(rb'\[\s*([]{[]|$)|\{[ \t\r]*\n\s*"|\{("[^"]*":\{)?"0":')


def is_document(head: bytes, layout: Layout) -> bool:
    head = head[: LONGEST_LINE_BYTES + 1].lstrip()
    first = head[: head.find(b"\n") + 1 or None]
    if not _OPENS_DOCUMENT.match(head) and not (first.startswith(b"{") and _HOLDS_ARRAY.search(first)):
        return False
    # A first line that is whole may be only an odd one in JSON Lines.
    return _decoded(first) is None or not any(is_message(_decoded(line), layout) for line in head.splitlines())


def _decoded(line: bytes) -> object:
    try:
        return decode(line)
    except UNDECODABLE:
        return None


def chunks(converter: Converter, head: bytes, read: Callable[[int], bytes]) -> Iterator[Chunk]:
    """Items are numbered from 1, in place of lines."""
    objects, numbers, batch = ObjectReader(converter), count(1), list[tuple[int, Any]]()
    room = None
    try:
        for room, items in _arrays(converter, head, _Rejoined(head, read)):
            for item in items:
                batch.append((next(numbers), item))
                if len(batch) == ITEMS_AT_ONCE:
                    yield from converter.chunks(objects.rows(batch, room))
                    batch = []
            yield from converter.chunks(objects.rows(batch, room))
            batch = []
    except (ijson.JSONError, UnicodeError) as error:
        yield from converter.chunks(objects.rows(batch, room))
        cause = str(error).splitlines()[0].removeprefix("b'").partition("\\n")[0]
        raise BadFile(f"{converter.source} is not valid JSON after item {next(numbers) - 1:,}: {cause}") from None


def _arrays(converter: Converter, head: bytes, file: "_Rejoined") -> Iterator[tuple[str | None, Iterator[Any]]]:
    """Each array of messages, and its room if the document names one."""
    if head.lstrip().startswith(b"["):
        yield None, ijson.items(file, "item", multiple_values=True)
    elif _starts_with_message(head, converter.layout):
        yield None, ijson.items(file, "", multiple_values=True)
    else:
        events, names, found = ijson.parse(file, multiple_values=True), dict[str, str](), False
        for path, event, value in events:
            if path.endswith("name"):
                names[path] = value
            elif event == "start_array" and (key := path.rpartition(".")[2]) in _ARRAYS:
                room = next(filter(None, (names.pop(path.removesuffix(key) + name, None) for name in _ROOMS)), None)
                inside = takewhile(lambda event, end=(path, "end_array", None): event != end, events)  # type: ignore[misc]
                yield room, ijson.items(inside, f"{path}.item")
                found = True
        if not found:
            raise BadFile(
                f"{converter.source} is a JSON document with no array named {', '.join(_ARRAYS)}; "
                'save the messages as one array, in pandas with orient="records"'
            )


def _starts_with_message(head: bytes, layout: Layout) -> bool:
    """As in what jq prints: one indented object after another."""
    with contextlib.suppress(ijson.JSONError, UnicodeError):
        return is_message(next(ijson.items(io.BytesIO(head), "", multiple_values=True), None), layout)
    return False


class _Rejoined:
    def __init__(self, head: bytes, read: Callable[[int], bytes]) -> None:
        self._head, self._read = io.BytesIO(head), read

    def read(self, most: int) -> bytes:
        return self._head.read(most) or (self._read(most) if most else b"")
