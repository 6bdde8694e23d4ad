"""The fields of a JSON object, wherever an exporter has put them."""

from collections.abc import Iterator
from typing import Any

from shoal.records.readers.layout import Layout, Places, joined
from shoal.records.readers.rows import Converter, Fields, Row
from shoal.records.receipt import RejectedLine

MOST_SHAPES = 1000
_USUAL_DEPTH = 2  # as in author.id; deeper fields are found only by --map
_NOT_AN_OBJECT = 'the item is not a JSON object; in pandas, save with orient="records"'
# What Telegram, Discord and Slack write under a user's name when they join, leave or pin.
_NOTICES = {
    "type": ("service", "GuildMemberJoin", "ChannelPinnedMessage", "ThreadCreated", "RecipientAdd", "RecipientRemove"),
    "subtype": ("channel_join", "channel_leave", "group_join", "group_leave", "pinned_item"),
}
_MATRIX_MESSAGES = ("m.room.message", "m.sticker", "m.room.encrypted")


class ObjectReader:
    """Finds the places once for each set of keys."""

    def __init__(self, converter: Converter) -> None:
        self._converter, self._layout = converter, converter.layout
        self._places: dict[tuple[str, ...], Places] = {}

    def rows(self, numbered: list[tuple[int, Any]], room: str | None = None) -> list[Row]:
        """Values that are bytes pass through. `room` is that of the document around the objects."""
        rows = [(number, self._row(number, value, room)) for number, value in numbered]
        self._converter.has_ids |= any(isinstance(row, dict) and row.get("id") is not None for _, row in rows)
        if not room:
            self._converter.has_rooms |= any(isinstance(row, dict) and row.get("room") is not None for _, row in rows)
        return rows

    def _row(self, number: int, value: Any, room: str | None) -> Fields | RejectedLine | bytes:
        if not isinstance(value, dict):
            return value if isinstance(value, bytes) else RejectedLine(number, _NOT_AN_OBJECT)
        if _is_notice(value):
            self._converter.remarks.notices[self._converter.source] += 1
            return b""
        places = self._places.get(shape := tuple(value), {})
        fields = _fields(value, places)
        if not places or fields.get("user") is None or isinstance(fields["user"], dict):
            names = list(_names(value, self._layout))
            if self._layout.lacking(places := self._layout.places(names)):
                return self._lacking(number, value, places, names)
            if len(self._places) < MOST_SHAPES:
                self._places[shape] = places
            self._converter.tell(places)
            fields = _fields(value, places)
        if room and not self._layout.names_room and fields.get("room") is None:
            fields["room"] = room
        return fields

    def _lacking(self, number: int, value: dict[str, Any], places: Places, names: list[str]) -> Fields | RejectedLine:
        """The parser has the better words for a row that has Shoal's own names."""
        if not self._layout.names and len(value.keys() & {"ts", "user", "text", "same_as"}) >= 2:
            fields = {name: value[name] for name in value.keys() & {*places, "ts", "user", "text"}}
            if self._converter.has_ids or "id" in value:
                return fields
        return RejectedLine(number, f"the record has {self._layout.advice(places, names, 'field')}")


def _is_notice(value: dict[str, Any]) -> bool:
    """In Matrix, that is any event but a message, and a message that has been redacted."""
    if "origin_server_ts" in value and isinstance(kind := value.get("type"), str):
        return kind not in _MATRIX_MESSAGES or value.get("content") == {}
    return any(value.get(key) in kinds for key, kinds in _NOTICES.items())


def is_chat(value: object, layout: Layout) -> bool:
    return isinstance(value, dict) and (_is_notice(value) or is_message(value, layout))


def has_room(value: object, layout: Layout) -> bool:
    return isinstance(value, dict) and "room" in layout.places(list(_names(value, layout)))


def advice_on(value: dict[str, Any], layout: Layout) -> str:
    names = list(_names(value, layout))
    return layout.advice(layout.places(names), names, "field")


def is_message(value: object, layout: Layout) -> bool:
    return isinstance(value, dict) and not layout.lacking(layout.places(list(_names(value, layout))))


def _names(value: dict[str, Any], layout: Layout) -> Iterator[str]:
    yield from _leaves(value, _USUAL_DEPTH)
    yield from (part for name in layout.names.values() for part in name.split("+") if _at(value, part) is not None)


def _leaves(value: dict[str, Any], depth: int) -> Iterator[str]:
    for key, inner in value.items():
        if not isinstance(inner, dict):
            yield key
        elif depth > 1:
            yield from (f"{key}.{leaf}" for leaf in _leaves(inner, depth - 1))


def _fields(value: dict[str, Any], places: Places) -> Fields:
    fields = {
        each: _at(value, names[0]) if len(names) == 1 else joined([str(_at(value, name)) for name in names])
        for each, names in places.items()
    }
    if fields.get("text", "") is None:
        fields["text"] = ""  # a picture or a sticker
    return fields


def _at(value: Any, name: str) -> Any:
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
