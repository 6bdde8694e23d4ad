"""Finds the messages in a JSON value, and the room of each.

An array holds messages if it has a usual name, or if any of its items is one. Its other items are then rejected.
"""

from collections.abc import Generator, Iterator
from dataclasses import dataclass, field
from typing import Any

from shoal.records.readers.jsontext import UNDECODED, JsonText, NotJson
from shoal.records.readers.objects import OUTSIDE_ARRAYS, ObjectReader, Outcome, at
from shoal.records.readers.rows import PADDING, Row
from shoal.records.readers.waiting import HeldBack

USUAL_ARRAYS = ("messages", "comments", "data", "items", "records", "rows", "results")
_ANSWERS = ("data", "items", "records", "rows", "results")  # of an API; no thread keeps its replies so
# In a room that says who made it and when, and so is nearly a message itself.
_ROOMS_ARRAYS = (*USUAL_ARRAYS, "posts", "entries", "chats", "lines", "events")
# Beside the array, in Discord, Twitch, Slack, Telegram and Element exports.
# An id outlasts a name, and no two rooms share one.
_ROOM_IDS = ("channel.id", "streamer.id", "channel_id", "room_id", "chat_id")
_SURE_ROOM_NAMES = ("channel.name", "streamer.name", "room_name", "channel_name", "room")
# A bare `name` may be a workspace's or an export's, and a bare `channel` a medium such as "web".
_ROOM_NAMES = ("channel.name", "streamer.name", "name", "room_name", "channel_name", "channel", "room")
_DEEPEST = 12  # containers around a message
_MOST_MEMBERS = 1000  # of an object, that are kept to be read as its own fields


@dataclass
class _Holder:
    """An object that is being read. Its room may come after its messages, as it does when keys are sorted.

    If it names none, its messages go to the object whose member it is. An array's items pass nothing on.
    """

    around: "_Holder | None" = None
    is_listed: bool = False  # as an array's item, so that it is one of several and no export's header
    members: dict[str, Any] = field(default_factory=dict)
    roomless: HeldBack[Row] = field(default_factory=HeldBack)
    from_members: HeldBack[Row] = field(default_factory=HeldBack)

    def room(self) -> tuple[str | None, str | None]:
        """Its id and its name. A bare `id` goes with a bare `name`, and both may be those of the export."""
        is_header = not self.is_listed and self._first("id") and self._first("name")
        is_marked = (self._first("channel") or "").startswith("#")
        if is_header and (name := self._first(*_SURE_ROOM_NAMES, *["channel"] * is_marked)):
            return self._first(*_ROOM_IDS), name
        return self._first(*_ROOM_IDS, *["id"] * ("name" in self.members)), self._first(*_ROOM_NAMES)

    def room_for_members(self) -> tuple[str | None, str | None]:
        return self.room() if self.is_listed else (self._first(*_ROOM_IDS), self._first(*_SURE_ROOM_NAMES))

    def _first(self, *places: str) -> str | None:
        values = (at(self.members, place) for place in places)
        return next(filter(None, (str(each).strip(PADDING) for each in values if type(each) in (str, int))), None)


@dataclass
class _Array:
    """`others` are its items that are no messages, until it is known to hold some."""

    name: str
    holder: _Holder | None
    holds_messages: bool
    others: HeldBack[Outcome] = field(default_factory=HeldBack)
    near_misses: int = 0
    keyed: int = 0  # messages inside the others


def holds_chat(value: object, objects: ObjectReader) -> bool:
    """Whether this is no row, but has some inside it. What is attached to a row, such as a quotation, makes no room."""
    if isinstance(value, dict) and objects.is_nearly_chat(value):
        if objects.is_chat(value):
            return objects.may_be_header(value) and any(_is_answer(value.get(key), objects) for key in _ANSWERS)
        value = {key: inner for key, inner in value.items() if key in _ROOMS_ARRAYS}
    return _has_chat(value, objects, _DEEPEST)


def _is_answer(value: object, objects: ObjectReader) -> bool:
    arrays = map(value.get, USUAL_ARRAYS) if isinstance(value, dict) else [value]
    return any(isinstance(array, list) and any(map(objects.is_chat, array)) for array in arrays)


def _keyed_chat(value: object, objects: ObjectReader, depth: int) -> int:
    """How many messages are inside a value that has no array of them."""
    inner = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    containers = (each for each in inner if depth and isinstance(each, list | dict))
    return sum(objects.is_chat(each) or _keyed_chat(each, objects, depth - 1) for each in containers)


def _has_chat(value: object, objects: ObjectReader, depth: int) -> bool:
    if depth and isinstance(value, list):
        return any(objects.is_chat(item) or _has_chat(item, objects, depth - 1) for item in value)
    if depth and isinstance(value, dict):
        is_room = isinstance(value.get("messages"), list)
        return is_room or any(_has_chat(inner, objects, depth - 1) for inner in value.values())
    return False


class Traversal:
    """`numbers` gives each item its own. `advice` says what the likeliest array lacked, for when none is `found`."""

    def __init__(self, objects: ObjectReader, text: JsonText, numbers: Iterator[int]) -> None:
        self._objects, self._text, self._numbers = objects, text, numbers
        self._outermost = _Array("", None, holds_messages=False)
        self.found, self.advice = 0, ""
        self._messages = self._keyed = 0

    def next_value(self) -> Iterator[Row]:
        """The rows of one outermost value. It may be a message itself, as in what jq prints."""
        if self._text.peek() == "[":
            yield from self._array(_Array("", None, holds_messages=True), 1)
        else:
            yield from self._item(self._outermost, 0)

    def leftovers(self) -> Iterator[Row]:
        """The outermost values that held no messages."""
        if self.found and self._keyed:
            self._objects.leave_out(OUTSIDE_ARRAYS, self._keyed)
        return self._others(self._outermost)

    def _array(self, array: _Array, depth: int) -> Iterator[Row]:
        self.found += array.holds_messages
        self._text.take("[")
        is_first = True
        try:
            while self._text.goes_on("]", is_first):
                is_first = False
                yield from self._item(array, depth)
        finally:
            array.others.drop()
        self._keyed += 0 if array.holds_messages else array.keyed
        if array.near_misses and not array.holds_messages:
            self._objects.leave_out(f'of "{array.name:.40}", which lack a time, a user or a text', array.near_misses)

    def _item(self, array: _Array, depth: int) -> Iterator[Row]:
        value, found = self._text.peek_value(), self.found
        is_document = not depth and isinstance(value, dict) and self._is_document(value)
        if value is UNDECODED or is_document or holds_chat(value, self._objects):
            value = yield from self._container(array.name, array.holder, depth + 1, None)
        else:
            self._text.pass_value()
            if not array.holds_messages:
                array.keyed += _keyed_chat(value, self._objects, _DEEPEST)
        if self._objects.is_chat(value):
            array.holds_messages, self.found, self._messages = True, self.found + 1, self._messages + 1
        elif self.found > found:
            return
        if array.holds_messages:
            yield from self._others(array)
            yield from self._placed(next(self._numbers), self._objects.outcomes(value), array.holder)
            return
        array.others.add(self._objects.rejection(value))
        array.near_misses += self._objects.is_nearly_chat(value)
        if isinstance(value, dict) and array.name:
            advice = f'"{array.name:.40}" has {self._objects.advice_on(value)}'
            self.advice = max(self.advice, advice, key=lambda each: (each != "", "named ts, user" not in each))

    def _is_document(self, value: dict[str, Any]) -> bool:
        """A header can have two of a message's fields. Such an object is a row only if it is one of several."""
        objects = self._objects
        if not objects.is_nearly_chat(value):
            return True
        may_be = not (self.found or self._outermost.near_misses or objects.is_chat(value))
        return may_be and _has_chat(value, objects, _DEEPEST) and self._text.ends_after_value()

    def _others(self, array: _Array) -> Iterator[Row]:
        for outcome in array.others.taken():
            yield from self._objects.numbered(next(self._numbers), [outcome])

    def _container(
        self, name: str, holder: _Holder | None, depth: int, around: _Holder | None
    ) -> Generator[Row, None, object]:
        """Returns an object's members, but for any that are too large, unless it is a header like a message."""
        if depth > _DEEPEST:
            self._text.skip_container()
        elif self._text.peek() == "[":
            yield from self._array(_Array(name, holder, holds_messages=False), depth)
        else:
            return (yield from self._object(depth, around))
        return None

    def _object(self, depth: int, around: _Holder | None) -> Generator[Row, None, object]:
        holder, is_first = _Holder(around, is_listed=not around and depth > 1), True
        has_answer = False
        self._text.take("{")
        try:
            while self._text.goes_on("}", is_first):
                is_first, key, value = False, self._text.take_key(), self._text.peek_value()
                messages = self._messages
                yield from self._member(holder, key, value, depth + 1)
                has_answer |= key in _ANSWERS and self._messages > messages
        except (NotJson, EOFError):
            yield from self._released(holder)
            raise
        yield from self._released(holder)
        if has_answer and self._objects.may_be_header(holder.members):
            self._objects.leave_out('whose "message" stands beside an array of messages, as a header\'s does')
            return {}
        return holder.members

    def _member(self, holder: _Holder, key: str, value: object, depth: int) -> Iterator[Row]:
        if key in USUAL_ARRAYS and self._text.peek() == "[":
            yield from self._array(_Array(key, holder, holds_messages=True), depth)
            return
        if value is UNDECODED or isinstance(value, list | dict):
            members = yield from self._container(key, holder, depth, holder)
            value = members if value is UNDECODED else value
            self._keyed += self._objects.is_chat(members)
        else:
            self._text.pass_value()
        if len(holder.members) < _MOST_MEMBERS:
            holder.members[key] = value

    def _placed(self, number: int, outcomes: list[Outcome], holder: _Holder | None) -> Iterator[Row]:
        for row in self._objects.numbered(number, outcomes):
            if (
                holder
                and isinstance(row[1], dict)
                and row[1].get("room") is None
                and not self._objects.layout.names_room
            ):
                if not (room := holder.room())[0]:
                    holder.roomless.add(row)
                    continue
                self._objects.put_in_room(row, *room)
            yield row

    def _released(self, holder: _Holder) -> Iterator[Row]:
        for rows, room in ((holder.roomless, holder.room()), (holder.from_members, holder.room_for_members())):
            for row in rows.taken():
                is_roomless = not any(room) and not self._objects.has_room_in_path
                if holder.around and is_roomless:
                    holder.around.from_members.add(row)
                    continue
                self._objects.put_in_room(row, *room)
                yield row
