"""The fields of a JSON object, wherever an exporter has put them. Each object is read by itself alone."""

import re
from collections.abc import Iterable, Iterator
from decimal import Decimal
from typing import Any

from shoal.records.readers.joining import joined
from shoal.records.readers.layout import Places, plain
from shoal.records.readers.rows import NESTED, Converter, Fields, Row, with_one_room
from shoal.records.receipt import RejectedLine

Outcome = Fields | str  # or why there are none

MOST_SHAPES = 1000
OUTSIDE_ARRAYS = "that an object holds by key, since only arrays of messages are read"
_USUAL_DEPTH = 2  # as in author.id; deeper fields are found only by --map
_DEEPEST_REPLY = 100
_DEEPEST_NAMED = 6  # objects around replies that are not read, and yet are named
_NOT_AN_OBJECT = 'the item is not a JSON object; in pandas, save with orient="records"'
_NEEDED = ("ts", "user", "text")
_SCALARS = (str, int, Decimal, type(None))
# What Telegram, Discord and Slack write under a user's name when they join, leave or pin.
_NOTICES = {
    "type": ("service", "GuildMemberJoin", "ChannelPinnedMessage", "ThreadCreated", "RecipientAdd", "RecipientRemove"),
    "subtype": ("channel_join", "channel_leave", "group_join", "group_leave", "pinned_item"),
}
# Reactions, earlier versions and forwards have a message's fields too, so only its name shows an array to hold replies.
_WHERE = "thread|reply|child|sub|nested|all|top|toplevel|latest|recent|forum|topic"
_REPLIES = re.compile(
    r"(?!quot|forward|fwd|related|parent|moderat|internal|suggest).*(replies|comments|children)(list)?"
    rf"|({_WHERE})?(answers|responses|posts)(list)?"
    r"|(thread|reply|child|sub)(s|messages)?"
)
# Others of these, such as a moderator's comments or suggested replies, may be no part of the chat, and are only named.
_LIKE_REPLIES = re.compile(
    rf"(?!quot|forward|fwd|related|parent).*(replies|comments|children)(list)?|{_REPLIES.pattern}"
)
_WRAPPERS = ("data", "items", "list", "nodes", "edges", "records", "results", "messages")  # as in replies.data
_INHERITED = ("room", "relay")  # by a reply that names none
_MATRIX_MESSAGES = ("m.room.message", "m.sticker")


class ObjectReader:
    """Finds the places once for each set of names."""

    def __init__(self, converter: Converter) -> None:
        self._converter, self.layout = converter, converter.layout
        self.has_room_in_path = bool(converter.room)
        self._mapped = [part for name in self.layout.names.values() for part in name.split("+")]
        self._shapes: dict[tuple[str, ...], tuple[Places, bool]] = {}
        self._last: tuple[object, tuple[Places, bool]] = None, ({}, False)

    def is_chat(self, value: object) -> bool:
        return isinstance(value, dict) and (self._shape(value)[1] or _is_notice(value) or _is_undecrypted(value))

    def is_nearly_chat(self, value: object) -> bool:
        """Whether it lacks no more than one of a message's fields."""
        return isinstance(value, dict) and (self.is_chat(value) or len(self._shape(value)[0].keys() & _NEEDED) >= 2)

    def may_be_header(self, value: dict[str, Any]) -> bool:
        """An API answers with a time, its caller and a `message` such as "ok", and so has all that a message has."""
        places, is_message = self._shape(value)
        return (
            is_message and not {"id", "room"} <= places.keys() and plain("+".join(places.get("text", ()))) == "message"
        )

    def advice_on(self, value: dict[str, Any]) -> str:
        return self.layout.advice(self._shape(value)[0], self._names(value), "field")

    def rejection(self, value: object) -> Outcome:
        """Of a value that is not chat. The parser has the better words for a row that has Shoal's own names."""
        if not isinstance(value, dict):
            return _NOT_AN_OBJECT
        if not self.layout.names and "id" in value and len(value.keys() & {*_NEEDED, "same_as"}) >= 2:
            return {name: _plain(value[name]) for name in value.keys() & {*self._shape(value)[0], *_NEEDED}}
        return f"the record has {self.advice_on(value)}"

    def outcomes(self, value: object) -> list[Outcome]:
        """The value's own, unless it is left out, and those of any replies inside it."""
        if not isinstance(value, dict):
            return [_NOT_AN_OBJECT]
        own = self._own(value)
        thread = own[0] if own and isinstance(own[0], dict) else {}
        return [*own, *self._replies(value, thread, _DEEPEST_REPLY)]

    def replies_in(self, record: object) -> list[Outcome]:
        """Of one that is in Shoal's own form. A reply may have a line of its own too, which only its id can match."""
        if not isinstance(record, dict):
            return []
        known = {key: inner for key, inner in record.items() if key in _NEEDED or may_hold_replies(key)}
        replies = list(self._replies(known, record, _DEEPEST_REPLY))
        read = [each for each in replies if isinstance(each, str) or each.get("id") not in (None, "")]
        if len(read) < len(replies):
            self.leave_out("inside other messages, for want of an id", len(replies) - len(read))
        return read

    def numbered(self, number: int, outcomes: Iterable[Outcome]) -> list[Row]:
        return [(number, RejectedLine(number, each) if isinstance(each, str) else each) for each in outcomes]

    def put_in_room(self, row: Row, room_id: str | None, name: str | None) -> None:
        assert isinstance(row[1], dict)
        row[1]["room"] = room_id or name
        if room_id and name:
            self._converter.remarks.room_is(room_id, name)

    def leave_out(self, what: str, count: int = 1) -> None:
        self._converter.remarks.left_out[what][self._converter.source] += count

    def _own(self, value: dict[str, Any]) -> list[Outcome]:
        if _is_undecrypted(value):
            self.leave_out("that the exporter could not decrypt")
            return []
        if _is_notice(value):
            self._converter.remarks.notices[self._converter.source] += 1
            return []
        places, is_message = self._shape(value)
        if not is_message:
            return [self.rejection(value)]
        self._converter.tell(places)
        fields = {each: _field(each, [at(value, name) for name in names]) for each, names in places.items()}
        return [with_one_room(fields)]

    def _replies(self, value: dict[str, Any], thread: Fields, depth: int) -> Iterator[Outcome]:
        """Those that are called replies and have their fields where it has. Others are only named."""
        for key, member in value.items():
            is_keyed = type(member) is dict and dict in map(type, member.values()) and may_hold_replies(key)
            if is_keyed and (keyed := sum(map(self.is_chat, member.values()))):
                self.leave_out(OUTSIDE_ARRAYS, keyed)
        for key, name, level, items in _arrays_in(value):
            if level > _USUAL_DEPTH or not (inner := [item for item in items if self.is_chat(item)]):
                if name and (unread := sum(map(_may_hold_text, items))):
                    self.leave_out(f'of "{key:.40}" inside other messages, in another form than theirs', unread)
                continue
            places = self._shape(value)[0]
            are_replies = _REPLIES.fullmatch(name) and any(_alike(places, self._shape(item)[0]) for item in inner)
            if not depth or not ((key, level) == ("messages", 1) or are_replies):
                self.leave_out(f'of "{key:.40}" inside other messages', len(inner))
                continue
            for item in filter(lambda item: isinstance(item, dict), items):
                for outcome in self._own(item):
                    if isinstance(outcome, dict):
                        lacking = (name for name in _INHERITED if name in thread and outcome.get(name) is None)
                        outcome |= {name: _plain(thread[name]) for name in lacking} | {NESTED: True}
                    yield outcome
                yield from self._replies(item, thread, depth - 1)

    def _shape(self, value: dict[str, Any]) -> tuple[Places, bool]:
        """Its places, and whether they make a message."""
        if value is not self._last[0]:
            if (shape := self._shapes.get(names := self._names(value))) is None:
                places = self.layout.places(names)
                if len(self._shapes) >= MOST_SHAPES:
                    self._shapes.clear()
                shape = self._shapes[names] = places, not self.layout.lacking(places)
            self._last = value, shape
        return self._last[1]

    def _names(self, value: dict[str, Any]) -> tuple[str, ...]:
        return *_leaves(value), *(part for part in self._mapped if at(value, part) is not None)


def may_hold_replies(key: str) -> bool:
    """Of a message's own member."""
    return key == "messages" or bool(_LIKE_REPLIES.fullmatch(plain(key)))


def _is_notice(value: dict[str, Any]) -> bool:
    """In Matrix, that is any event but a message, and a message that has been redacted."""
    if "origin_server_ts" in value and isinstance(kind := value.get("type"), str):
        return kind not in _MATRIX_MESSAGES or value.get("content") == {}
    return any(value.get(key) in kinds for key, kinds in _NOTICES.items())


def _is_undecrypted(value: dict[str, Any]) -> bool:
    """Element puts its own error in place of the text."""
    return "origin_server_ts" in value and (
        value.get("type") == "m.room.encrypted" or at(value, "content.msgtype") == "m.bad.encrypted"
    )


def _alike(one: Places, other: Places) -> bool:
    """A bot's message has its user in another place than a person's, so two of the three will do."""
    shared = [name for name in _NEEDED if name in one and one[name] == other.get(name)]
    return len(shared) == len(one.keys() & _NEEDED) or (len(shared) == 2 and other.get("user") == ("user",))


def _leaves(value: dict[str, Any]) -> list[str]:
    names = list[str]()
    for key, inner in value.items():
        if type(inner) is dict:
            names += [f"{key}.{name}" for name, leaf in inner.items() if type(leaf) is not dict]
        else:
            names.append(key)
    return names


def _arrays_in(value: dict[str, Any], level: int = 1, around: str = "") -> Iterator[tuple[str, str, int, list[Any]]]:
    """Each with its key, the name like those of replies that it goes by if any, and how deep it lies."""
    for key, inner in value.items():
        if type(inner) in (list, dict) and inner:
            name = plain(key) if _LIKE_REPLIES.fullmatch(plain(key)) else around if key.lower() in _WRAPPERS else ""
            if type(inner) is list:
                yield key, name, level, inner
            elif level < _DEEPEST_NAMED:
                yield from _arrays_in(inner, level + 1, name)


def _may_hold_text(item: object) -> bool:
    """Slack's `replies` only point to messages that are beside their thread."""
    return isinstance(item, dict) and not item.keys() <= {"id", "user", "ts"}


def _field(name: str, values: list[Any]) -> object:
    if len(values) == 1:
        return _flat_text(values[0], "") if name == "text" else _plain(values[0])
    parts = [_flat_text(value, " ") for value in values]
    if not all(isinstance(part, str) for part in parts):
        return []
    return tuple(parts) if name == "ts" else joined(map(str, parts))


def _plain(value: object) -> object:
    """Nothing but a scalar can be a field, and an empty array is rejected as well as a deep one."""
    return value if isinstance(value, _SCALARS) else []


def _flat_text(text: object, between_strings: str) -> object:
    """Telegram and YouTube give a text with links as a list of pieces, and pandas one of digits as a number.

    A picture or a sticker has none.
    """
    if isinstance(text, list):
        pieces = [piece.get("text", "") if isinstance(piece, dict) else piece for piece in text]
        between = between_strings if pieces == text else ""
        return between.join(pieces) if all(isinstance(piece, str) for piece in pieces) else []
    return "" if text is None else str(text) if type(text) in (int, Decimal) else _plain(text)


def at(value: Any, name: str) -> Any:
    if name in value:
        return value[name]
    for step in name.split("."):
        if isinstance(value, list) and step.isdecimal() and int(step) < len(value):
            value = value[int(step)]
        elif isinstance(value, dict):
            value = value.get(step)
        else:
            return None
    return value
