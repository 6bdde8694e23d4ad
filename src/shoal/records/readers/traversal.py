"""Finds the messages in a JSON value, and the room of each.

An array holds messages if it has a usual name, or if any of its items is one. Its other items are then rejected.
"""

import re
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import repeat
from typing import Any

from shoal.records.readers.jsontext import DEEPEST, NotJson, Streamed, kept
from shoal.records.readers.layout import PADDING, plain
from shoal.records.readers.objects import HELD_BY_KEY, ObjectReader
from shoal.records.readers.rows import Converter, Row
from shoal.records.readers.values import at
from shoal.records.readers.waiting import HeldBack

_ANSWERS = ("data", "items", "records", "rows", "results")  # of an API; no thread keeps its replies so
_STATUS = re.compile(
    r"(ok|done|empty|(\w+ ){0,3}success(ful(ly)?)?|not found|no (more |new )?(data|content|\w+s)( found)?)?[.!]?",
    re.IGNORECASE,
)
_USUAL_ARRAYS = ("messages", "comments", *_ANSWERS)
_ROOMS_ARRAYS = (*_USUAL_ARRAYS, "posts", "entries", "chats", "lines", "events")  # where it is nearly a message itself
# Beside the array, in Discord, Twitch, Slack, Telegram and Element exports. An id outlasts a name.
_ROOM_IDS = ("channel.id", "streamer.id", "channel_id", "room_id", "chat_id")
_SURE_ROOM_NAMES = ("channel.name", "streamer.name", "room_name", "channel_name", "room")
# A bare `name` may be a workspace's or an export's, and a bare `channel` a medium such as "web".
_ROOM_NAMES = ("channel.name", "streamer.name", "name", "room_name", "channel_name", "channel", "room")
_SETTLE = "give --room-from id if the id is the room, or else name the room with --room"
_PAGES = (
    'whose "message" stands beside an array, as in the header of a page of messages; '
    "where that array is empty, --map text=message reads them"
)

_Room = tuple[str, str]  # its id and its name, either of which may be empty


def holds_chat(value: object, objects: ObjectReader) -> bool:
    """Whether this is no row, but has some inside it. What is attached to a row, such as a quotation, makes no room."""
    if type(value) is dict and objects.is_chat(value):
        return _is_page(value, objects)
    if type(value) is dict and objects.is_nearly_chat(value):
        value = {key: inner for key, inner in value.items() if key in _ROOMS_ARRAYS}
    return any(_chat_in(value, objects))


def _is_page(value: dict[str, Any], objects: ObjectReader) -> bool:
    """An API answers with a time, its caller and a `message` such as "ok", and so has all that a message has."""
    shape = objects.shape(value)
    if value.keys().isdisjoint(_ANSWERS) or shape.lacking or {"id", "room"} <= shape.places.keys():
        return False
    answers = [value.get(key) for key in _ANSWERS]
    answers += [each.get(key) for each in answers if type(each) is dict for key in _USUAL_ARRAYS]
    may_be_empty = shape.envelope and shape.places.keys().isdisjoint(("id", "room"))  # unless --map names the text
    is_empty = may_be_empty and _STATUS.fullmatch(str(at(value, shape.envelope) or "")) and not objects.has_read(shape)
    is_answer = (any(map(objects.is_chat, each)) if each else is_empty for each in answers if type(each) is list)
    return plain(shape.places.get("text", ("",))[0]) == "message" and any(is_answer)


def _chat_in(value: object, objects: ObjectReader, depth: int = DEEPEST) -> Iterator[bool]:
    """For each message inside the value, whether it is in an array. One called `messages` counts even if empty."""
    if type(value) is dict and type(value.get("messages")) is list:
        yield True
    for inner in value.values() if type(value) is dict else value if type(value) is list else ():
        if depth and type(inner) in (list, dict):
            if objects.is_chat(inner):
                yield type(value) is list
            yield from _chat_in(inner, objects, depth - 1)


def _first(members: dict[str, Any], *places: str) -> str:
    values = (at(members, place) for place in places)
    return next(filter(None, (str(each).strip(PADDING) for each in values if type(each) in (str, int))), "")


class Traversal:
    """`numbers` gives each item its own. `advice` says what the likeliest array lacked, for when none is `found`."""

    def __init__(self, converter: Converter, objects: ObjectReader, numbers: Iterator[int]) -> None:
        self._converter, self._objects, self._numbers = converter, objects, numbers
        self.found, self.advice, self.is_alone = 0, "", False  # the last is for a value that is its file's only one

    def rows_of(self, items: Iterable[Any], name: str = "", depth: int = 0, are_rows: bool = False) -> Iterator[Row]:
        """Of an array's items, or else of the outermost values. Those may be messages too, as jq prints them."""
        objects, others, near_misses = self._objects, deque[str](), 0
        self.found += are_rows
        for item in items:
            found, is_row = self.found, objects.is_chat(item)
            if isinstance(item, Streamed) or holds_chat(item, objects) or (not depth and self._is_document(item)):
                yield from self._inside(item, name, depth + 1, is_listed=depth > 0)
                if type(item := kept(item)) is dict and _is_page(item, objects):
                    self._converter.leave_out(_PAGES)
                    continue
                is_row = objects.is_chat(item)
            elif not (is_row or are_rows) and (keyed := sum(1 for _ in _chat_in(item, objects))):
                self._converter.leave_out(HELD_BY_KEY, keyed)
            if is_row:
                are_rows, self.found = True, self.found + 1
            elif self.found > found:
                continue
            if are_rows:
                while others:
                    yield next(self._numbers), others.popleft()
                yield from zip(repeat(next(self._numbers)), objects.outcomes(item))
                continue
            others.append(sys.intern(objects.rejection(item)))
            near_misses += objects.is_nearly_chat(item)
            if name and type(item) is dict and (near_misses or not self.advice):
                self.advice = f'"{name:.40}" has {objects.shape(item).advice("field")}'
        if not depth and self.found:
            yield from ((next(self._numbers), reason) for reason in others)
        elif near_misses and depth and not are_rows:
            self._converter.leave_out(f'of "{name:.40}", which lack a time, a user or a text', near_misses)

    def _is_document(self, value: object) -> bool:
        """A header can have two of a message's fields. Such an object is a row only if it is one of several."""
        if not self._objects.is_nearly_chat(value):
            return type(value) is list or (type(value) is dict and self.is_alone)
        return self.is_alone and not self._objects.is_chat(value) and any(_chat_in(value, self._objects))

    def _inside(self, value: Any, name: str, depth: int, is_listed: bool) -> Iterator[Row]:
        """An object gives its room to those of its messages that name none. They wait if that may come after them."""
        value = Streamed(False, iter(value.items())) if type(value) is dict else value
        if type(members := kept(value)) is list and depth <= DEEPEST:
            yield from self.rows_of(
                value, name, depth, are_rows=depth == 1 or (name in _USUAL_ARRAYS and not is_listed)
            )
        if type(members) is not dict or depth > DEEPEST:
            return
        roomless, problem = HeldBack[tuple[Row, bool]](), None
        try:
            for key, inner in value:
                is_own = type(kept(inner)) is list
                room = is_own and self._room(members, name, depth, is_listed)
                for row in self._inside(inner, key, depth + 1, is_listed=False):
                    if self._converter.layout.names_room or type(row[1]) is not dict or row[1].get("room") is not None:
                        yield row
                    elif type(room) is tuple and room[0]:
                        yield self._placed(row, room, is_listed)
                    else:
                        roomless.add((row, is_own))
                if self._objects.is_chat(kept(inner)):
                    self._converter.leave_out(HELD_BY_KEY)
        except (NotJson, EOFError) as error:
            problem = error
        own = self._room(members, name, depth, is_listed)
        sure = own if is_listed else (_first(members, *_ROOM_IDS), _first(members, *_SURE_ROOM_NAMES))
        yield from (self._placed(row, own if is_own else sure, is_listed) for row, is_own in roomless.taken())
        if problem:
            raise problem

    def _room(self, members: dict[str, Any], listed_as: str, depth: int, is_listed: bool) -> _Room | str:
        """That of an object's own arrays, or why it is in doubt."""
        name, is_one_of_several = _first(members, *_ROOM_NAMES), is_listed or (depth == 1 and not self.is_alone)
        if (room_id := _first(members, *_ROOM_IDS)) or not (own_id := _first(members, "id")):
            return room_id, name
        if self._converter.layout.room_from == "id":
            return own_id, name or _first(members, "title")
        if not is_listed and _first(members, "name"):  # the id and the name may be those of the export
            channel = _first(members, "channel")
            if sure := _first(members, *_SURE_ROOM_NAMES, *["channel"] * channel.startswith("#")):
                return "", sure
            if channel and not is_one_of_several:
                return f'the room may be the "id" or the "channel" beside the messages; {_SETTLE}'
        if "name" in members:
            return own_id, name
        may_be_room = is_one_of_several and not plain(listed_as).endswith(("threads", "topics", "posts"))
        if may_be_room and _first(members, "title") and not (name or self._converter.room):
            return f'the "id" and "title" beside the messages may be a room\'s or a thread\'s; {_SETTLE}'
        return "", name

    def _placed(self, row: Row, room: _Room | str, is_listed: bool) -> Row:
        """With no room here or in the path, a row is left to the object around, unless this one is an array's item."""
        if isinstance(room, str):
            return row[0], room
        assert isinstance(row[1], dict)
        row[1]["room"] = room[0] or room[1] or self._converter.room or ("" if is_listed else None)
        if all(room):
            self._converter.remarks.room_is(*room)
        return row
