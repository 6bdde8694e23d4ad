"""JSON documents of any size: an array of messages, or an object that holds such arrays."""

import contextlib
import io
import pickle
import re
import tempfile
from collections import deque
from collections.abc import Callable, Iterator
from itertools import chain, count, islice, takewhile
from typing import IO, Any

import ijson

from shoal.records.parse import LONGEST_LINE_BYTES
from shoal.records.readers.chunk import BadFile, Chunk, NoMessages
from shoal.records.readers.jsonlines import UNDECODABLE, decode
from shoal.records.readers.layout import Layout
from shoal.records.readers.objects import ObjectReader, advice_on, has_room, is_chat, is_message
from shoal.records.readers.rows import Converter

Event = tuple[str, str, Any]

ITEMS_AT_ONCE = 2000
_ARRAYS = ("messages", "comments", "data", "items", "records", "rows", "results")
# Beside the array, in Discord, Twitch, Telegram and Element exports.
_ROOMS = ("channel.name", "streamer.name", "name", "room_name", "channel_name", "channel", "room")
_MOST_PEEKED = 2000  # events; an item with more is a container of messages, and not one itself
_HOLDS_OBJECTS = re.compile(rb'"\s*:\s*\[\s*\{')
_HOLDS_ARRAY = re.compile(rb'"(?:%b)"\s*:\s*\[' % "|".join(_ARRAYS).encode())
# An array, an indented object, or the objects with numbered keys that pandas writes by default.
_OPENS_DOCUMENT = re.compile(rb'\[\s*([]{[]|$)|\{[ \t\r]*\n\s*"|\{("[^"]*":\{)?"0":')


def is_document(head: bytes, layout: Layout) -> bool:
    head = head[: LONGEST_LINE_BYTES + 1].lstrip()
    first = head[: head.find(b"\n") + 1 or None]
    holds_array = _HOLDS_ARRAY.search(first) or (first.rstrip() == head.rstrip() and _HOLDS_OBJECTS.search(first))
    if not _OPENS_DOCUMENT.match(head) and not (first.startswith(b"{") and holds_array):
        return False
    # A first line that is whole may be only an odd one in JSON Lines.
    return _decoded(first) is None or not any(is_message(_decoded(line), layout) for line in head.splitlines())


def wrapping_of(head: bytes, layout: Layout) -> str | None:
    """What stands before a document that was pasted or annotated, and so is no longer JSON."""
    for marks, wrapping in ((b"```", "a Markdown code fence"), ((b"//", b"/*", b"#"), "a comment")):
        if head.startswith(marks) and is_document(head.partition(b"\n")[2], layout):
            return wrapping
    return None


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
        hint = "; is there a comma too many?" if "unallowed token" in cause or "object key" in cause else ""
        raise BadFile(f"{converter.source} is not valid JSON after item {next(numbers) - 1:,}: {cause}{hint}") from None


def _arrays(converter: Converter, head: bytes, file: "_Rejoined") -> Iterator[tuple[str | None, Iterator[Any]]]:
    """Each array of messages, and its room if the document names one."""
    if head.lstrip().startswith(b"["):
        yield None, ijson.items(file, "item", multiple_values=True)
    elif _starts_with_message(head, converter.layout):
        yield None, ijson.items(file, "", multiple_values=True)
    else:
        yield from _Traversal(converter, ijson.parse(file, multiple_values=True)).arrays()


class _Traversal:
    """Finds the arrays of messages in an object: those with a usual name, and any other that starts with a message."""

    def __init__(self, converter: Converter, events: Iterator[Event]) -> None:
        self._converter, self._layout, self._unread = converter, converter.layout, events
        self._peeked = deque[Event]()
        self._names: dict[str, str] = {}
        self._waiting: dict[str, IO[bytes]] = {}  # for each open object, the messages that await its name
        self._advice = ""

    def arrays(self) -> Iterator[tuple[str | None, Iterator[Any]]]:
        found = False
        try:
            while event := next(self._events(), None):
                path, kind, value = event
                if kind == "string" and path.endswith(_ROOMS):
                    self._names[path] = value
                elif kind == "end_map":
                    yield from self._close(f"{path}." if path else "")
                elif kind == "start_array" and self._holds_messages(path):
                    found = True
                    yield from self._array(path)
        except (ijson.JSONError, UnicodeError):
            for prefix in list(self._waiting):
                yield from self._close(prefix)
            raise
        if not found:
            remedy = self._advice or 'save the messages as one array, in pandas with orient="records"'
            raise NoMessages(f"{self._converter.source} is a JSON document with no array of messages; {remedy}")

    def _events(self) -> Iterator[Event]:
        peeked = (self._peeked.popleft() for _ in range(len(self._peeked)))
        return chain(peeked, self._unread) if self._peeked else self._unread

    def _holds_messages(self, path: str) -> bool:
        if path.rpartition(".")[2] in _ARRAYS:
            return True
        first = list[Event]()
        for event in islice(self._events(), _MOST_PEEKED):
            first.append(event)
            if first[0][1] != "start_map" or event[:2] == (f"{path}.item", "end_map"):
                break
        self._peeked.extendleft(reversed(first))
        if first[-1][:2] != (f"{path}.item", "end_map"):
            return False
        item = next(ijson.items(iter(first), f"{path}.item"))
        if is_chat(item, self._layout):
            return True
        advice = f'"{path:.40}" has {advice_on(item, self._layout)}'
        self._advice = max(self._advice, advice, key=lambda each: (each != "", "named ts, user" not in each))
        return False

    def _array(self, path: str) -> Iterator[tuple[str | None, Iterator[Any]]]:
        """The room's name may come after its messages, as it does when keys are sorted."""
        prefix, end = path.removesuffix(path.rpartition(".")[2]), (path, "end_array", None)
        items = ijson.items(takewhile(lambda event: event != end, self._events()), f"{path}.item")
        if (room := self._room(prefix)) or self._layout.names_room:
            yield room, items
            return
        for item in items:
            if prefix not in self._waiting:
                if has_room(item, self._layout):
                    yield None, chain([item], items)
                    return
                self._waiting[prefix] = tempfile.TemporaryFile()  # noqa: SIM115
            pickle.dump(item, self._waiting[prefix])

    def _room(self, prefix: str) -> str | None:
        return next(filter(None, (self._names.get(prefix + name) for name in _ROOMS)), None)

    def _close(self, prefix: str) -> Iterator[tuple[str | None, Iterator[Any]]]:
        """An object has ended. One in an array passes no name on to the next."""
        if file := self._waiting.pop(prefix, None):
            with file:
                end, _ = file.tell(), file.seek(0)
                yield self._room(prefix), (pickle.load(file) for _ in iter(lambda: file.tell() < end, False))
        if not prefix or prefix.endswith("item."):
            self._names = {path: name for path, name in self._names.items() if not path.startswith(prefix)}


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
