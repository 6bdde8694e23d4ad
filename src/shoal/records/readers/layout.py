"""Which column or field of an export holds each field of a record."""

import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, get_args

from shoal.records.readers.exporters.exporter import Exporter
from shoal.records.readers.exporters.known import COLUMNS, NO_EXPORTER, OWN_RECORD, exporter_of
from shoal.records.readers.jsontext import unwrapped
from shoal.records.readers.values import leaves

DayOrder = Literal["dmy", "mdy", "ymd"]
RoomFrom = Literal["file", "folder", "id"]
Fields = dict[str, Any]  # a time in several columns is a tuple of their cells
Outcome = Fields | str  # of a row: its fields, or why it is rejected

PADDING = " \t\n\v\f\r\u00a0"  # around a name, an id or a room, in any format; the parser looks for the same
# Best first. An id outlasts a name.
_USER_IDS = "user_id author.id author_channel_id commenter.id from_id sender_id from_user.id"
_SHOWN_NAMES = "username author.name author commenter.name from sender.name sender user.name"
_PLAIN_NAMES = {
    "id": "id message_id msg_id comment_id event_id",
    "ts": "ts date_unixtime timestamp origin_server_ts created_at created_utc published_at sent_at date_sent "
    "datetime date time",
    "user": f"user {_USER_IDS} {_SHOWN_NAMES} bot_id",
    "text": "text content content.body message.body message body comment",
    "room": "room channel_id room_id chat_id channel channel_name recipient_name",
    "nick": f"nick {_SHOWN_NAMES} author.username",
    "relay": "relay",
    "same_as": "same_as",
}
FACTS = ("kind", "tags", "created", "via")
FIELDS = (*_PLAIN_NAMES, *FACTS, "record")  # the last is for an envelope, which holds the whole row in one field
TIME_NAMES = _PLAIN_NAMES["ts"].split()
NEEDED = ("ts", "user", "text")
ONCE = "once"  # a key in the fields of a row whose equals are the same message
_SPARE_ROOM = "spare room"  # for a row that leaves the best place empty
_BARE_CHANNEL = "bare channel"  # beside a `chat_id` that may be the message's own; it may be a medium such as "web"
_XML_VALUES = (".$", "._", ".#text")  # where converters from XML put an element's value, beside its attributes
_TIMES_OF_DAY = ("time", "timeutc", "timegmt", "utctime", "timeofday")  # beside a date


@dataclass(frozen=True, eq=False)
class Shape:
    """How rows with certain names are read. Each field's `places` are the names whose values are joined to give it.

    `lacking` has the name under which each missing field was sought. The text's name is an `envelope` if it may hold
    a whole record instead. The places of the `facts` are kept apart, since they never decide what a row is.
    """

    names: Collection[str]
    places: dict[str, tuple[str, ...]]
    lacking: dict[str, str]
    exporter: Exporter
    envelope: str
    facts: dict[str, tuple[str, ...]] = field(default_factory=dict)

    def advice(self, noun: str) -> str:
        present = ", ".join(name[:40] for name in list(self.names)[:20] if name) or "none"
        return (
            f"no {noun} named {', '.join(self.lacking.values())}; "
            f"say which it is with --map {next(iter(self.lacking), 'text')}=NAME (there are: {present})"
        )

    def outcome(self, fields: Fields) -> Outcome:
        """Given the value in each place."""
        if self.envelope and holds_record(fields.get("text")):
            return (
                f'"{self.envelope}" holds a whole record; give --map record={self.envelope} to read that, '
                f"or --map text={self.envelope} if it is what was said"
            )
        if self.exporter.is_id(fields.get("ts")):
            fields[ONCE] = True
        spare, channel = fields.pop(_SPARE_ROOM, None), fields.pop(_BARE_CHANNEL, None)
        if str(channel).lstrip(PADDING).startswith("#"):
            fields["room"] = channel
        elif fields.get("room") in (None, "") and spare not in (None, ""):
            fields["room"] = spare
        elif channel not in (None, "") and str(channel) != str(fields.get("room")):
            (one,), (other,) = self.places["room"], self.places[_BARE_CHANNEL]
            return f'"{one}" or "{other}" may be the room; give --map room={one} or --map room={other}'
        return fields


@dataclass(frozen=True)
class Layout:
    """What the user says about their files. `names` maps a field to its column, or to "" if it has none."""

    names: Mapping[str, str] = field(default_factory=dict)
    room: str | None = None
    day_order: DayOrder | None = None
    room_from: RoomFrom | None = None
    quotes: bool | None = None

    def __post_init__(self) -> None:
        if unknown := sorted(self.names.keys() - FIELDS):
            raise ValueError(f"{unknown[0]!r} is not one of Shoal's fields: {', '.join(FIELDS)}")
        if self.day_order not in (None, *get_args(DayOrder)):
            raise ValueError(f"the day order is dmy, mdy or ymd, not {self.day_order!r}")
        if self.room_from not in (None, *get_args(RoomFrom)):
            raise ValueError(f"the room is from the file, the folder or the id, not {self.room_from!r}")

    @property
    def names_room(self) -> bool:
        return self.room is not None or self.room_from in ("file", "folder")

    @property
    def paths(self) -> list[str]:
        return [part for name in self.names.values() for part in name.split("+") if part]

    def shape(self, names: Collection[str], is_table: bool = False) -> Shape:
        """A field is where the user says, under its own name, where its exporter puts it, or under a plain one."""
        spelt = _xml_values(names) | {plain(name): name for name in names} | {name: name for name in names}
        exporter = exporter_of(set(map(as_documented, names) if is_table else names))
        places = dict[str, tuple[str, ...]]()
        placing = NO_EXPORTER if is_table else exporter  # a table has all of its columns, whichever a row fills
        for each, wanted in self.names.items():
            parts = [wanted] if plain(wanted) in spelt else wanted.split("+")
            found = tuple(name for part in parts if (name := spelt.get(part, spelt.get(plain(part)))) is not None)
            if (
                wanted
                and found
                and (is_table or each != "record")
                and (len(found) == len(parts) or not (is_table or each == "ts"))
            ):
                places[each] = found
        if is_table and (record := self.names.get("record")):
            return Shape(names, places, {} if "record" in places else {"record": record}, exporter, "")
        facts = {each: places.pop(each) for each in FACTS if each in places}
        declared = {} if "user" in self.names else placing.names
        times = [spelt[name] for name in _TIMES_OF_DAY if name in spelt]
        for each, usual in _PLAIN_NAMES.items():
            is_own_user = each == "nick" and plain(places.get("user", ("user",))[0]) == "user"
            others = [] if is_own_user else [*declared.get(each, "").split("|"), *usual.split()]
            spares = placing.spares.get(each, "").split("|")
            for name in [] if each in self.names else filter(None, [each, *others, *spares]):
                if (place := spelt.get(name) or spelt.get(plain(name))) and (place,) not in places.values():
                    places[each] = (place, *times[:1]) if name == "date" else (place,)
                    break
        if placing.may_lack_text and "text" not in self.names:
            places.setdefault("text", (placing.names.get("text", "text"),))
        if "room" in places and "room" not in self.names:
            places |= _other_rooms(places, spelt)
        for each in FACTS if exporter in (NO_EXPORTER, OWN_RECORD) else ():
            if each in spelt and each not in self.names and not any(spelt[each] in some for some in places.values()):
                facts[each] = (spelt[each],)
        has_no_words = is_table and "kind" in facts and ("kind" in self.names or len(names) == len(places | facts))
        needed = ["ts", "user", *["text"] * ("same_as" not in places and not has_no_words)]
        needed += filter(self.names.get, (*_PLAIN_NAMES, *FACTS * is_table))
        lacking = {each: self.names.get(each) or each for each in needed if each not in places | facts}
        text = places.get("text", ("text",))[0]
        is_own = all(plain(places.get(each, (each,))[0]) == each for each in NEEDED)
        may_wrap = placing is NO_EXPORTER and "text" not in self.names and not is_own
        return Shape(names, places, lacking, exporter, text if may_wrap else "", facts)


OWN_LAYOUT = Layout()


def _other_rooms(places: dict[str, tuple[str, ...]], spelt: dict[str, str]) -> dict[str, tuple[str, ...]]:
    rooms = {name: (spelt[name],) for name in map(plain, _PLAIN_NAMES["room"].split()) if name in spelt}
    if not (spare := {name: place for name, place in rooms.items() if place not in places.values()}):
        return {}
    others: dict[str, tuple[str, ...]] = {_SPARE_ROOM: [*spare.values()][-1]}
    if plain(places["room"][0]) == "chatid" and "id" not in places:  # a live chat calls a message a chat
        if "channelname" in spare:
            return {"room": spare["channelname"], _SPARE_ROOM: places["room"]}
        if "channel" in spare:
            return others | {_BARE_CHANNEL: spare["channel"]}
    return others


def _xml_values(names: Collection[str]) -> dict[str, str]:
    """By their elements' plain names. A type tag has such a name too, but has fields beside it and no attributes."""
    with_fields = {name.partition(".")[0] for name in names if re.search(r"\._*[^\W_]", name)}
    values = ((name.partition(".")[0], name) for name in names if name.endswith(_XML_VALUES))
    return {plain(element): name for element, name in values if element not in with_fields}


def plain(name: str) -> str:
    """The form in which AuthorID, author_id and author.id are one. A type tag such as `from_id._` keeps its own."""
    return name if re.search(r"[./][_$@]+$|^[^_].*__$", name) else re.sub(r"[\W_]+", "", name).lower()


_DOCUMENTED = {plain(name): name for name in COLUMNS} | {name: name for name in COLUMNS}


def as_documented(column: str) -> str:
    """As its platform spells it."""
    return _DOCUMENTED.get(column) or _DOCUMENTED.get(plain(column)) or column.lower()


def holds_record(text: object) -> bool:
    is_object = type(text) is str and "{" in text and type(value := unwrapped(text)) is dict
    return is_object and not OWN_LAYOUT.shape(leaves(value)).lacking
