"""Which column or field of an export holds each field of a record."""

import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Literal

from shoal.records.readers.paths import RoomFrom

DayOrder = Literal["dmy", "mdy"]
Places = dict[str, tuple[str, ...]]  # for each field, the names whose values are joined to give it

# Best first, as Slack, Discord, Telegram, Twitch, YouTube, Matrix and Zulip exports name them.
# An id outlasts a name.
_SHOWN_NAMES = "username author.name author commenter.name from sender.name sender user.name"
_USUAL_NAMES = {
    "id": "id message_id msg_id comment_id event_id",
    "ts": "ts date_unixtime timestamp origin_server_ts created_at created_utc published_at sent_at date_sent "
    "datetime date time",
    "user": f"user user_id author.id author_channel_id commenter.id from_id sender_id {_SHOWN_NAMES} bot_id",
    "text": "text content content.body message.body message body comment",
    "room": "room channel_id room_id chat_id channel channel_name recipient_name",
    "nick": f"nick {_SHOWN_NAMES} author.username",
    "relay": "relay",
    "same_as": "same_as",
}
FIELDS = tuple(_USUAL_NAMES)
SPARE_ROOM = "spare_room"  # the next best place, for a row that leaves the best one empty
MARKED_ROOM = "a room that starts with #"  # a place that may hold something else, unless its value has that mark
_TIMES_OF_DAY = ("time", "timeutc", "timegmt", "utctime", "timeofday")  # beside a date


@dataclass(frozen=True)
class Layout:
    """What the user says about their files. `names` maps a field to its column, or to "" if it has none."""

    names: Mapping[str, str] = field(default_factory=dict)
    room: str | None = None
    day_order: DayOrder | None = None
    room_from: RoomFrom | None = None

    def __post_init__(self) -> None:
        if unknown := sorted(self.names.keys() - FIELDS):
            raise ValueError(f"{unknown[0]!r} is not one of Shoal's fields: {', '.join(FIELDS)}")
        if self.day_order not in (None, "dmy", "mdy"):
            raise ValueError(f"the day order is dmy or mdy, not {self.day_order!r}")
        if self.room_from not in (None, "file", "folder"):
            raise ValueError(f"the room is from the file or the folder, not {self.room_from!r}")

    @property
    def names_room(self) -> bool:
        return self.room is not None or self.room_from is not None

    def places(self, names: Collection[str]) -> Places:
        """Where a row with these names has each field. A field that it lacks is left out."""
        spelt = {plain(name): name for name in names} | {name: name for name in names}
        places: Places = {}
        times = [spelt[name] for name in _TIMES_OF_DAY if name in spelt]
        for each, wanted in self.names.items():
            parts = [wanted] if plain(wanted) in spelt else wanted.split("+")
            if wanted and all(plain(part) in spelt for part in parts):
                places[each] = tuple(spelt.get(part) or spelt[plain(part)] for part in parts)
        for each, usual in _USUAL_NAMES.items():
            own_user = each == "nick" and plain(places.get("user", ("user",))[0]) == "user"
            for name in [] if each in self.names else [each] if own_user else usual.split():
                if (found := spelt.get(name) or spelt.get(plain(name))) and (found,) not in places.values():
                    places[each] = (found, *times[:1]) if name == "date" else (found,)
                    break
        if "room" in places and "room" not in self.names:
            rooms = [(spelt[name],) for name in map(plain, _USUAL_NAMES["room"].split()) if name in spelt]
            if spare := [each for each in rooms if each not in places.values()]:
                places[SPARE_ROOM] = spare[-1]
                # A live chat calls a message a chat. A bare `channel` may be a medium, such as "web".
                by_name = (spelt.get("channelname", ""),)
                if plain(places["room"][0]) == "chatid" and "id" not in places:
                    if by_name in spare:
                        places["room"], places[SPARE_ROOM] = by_name, places["room"]
                    elif (bare := (spelt.get("channel", ""),)) in spare:
                        places[MARKED_ROOM] = bare
        return places

    def lacking(self, places: Places) -> list[str]:
        needed = [
            "ts",
            "user",
            *["text"] * ("same_as" not in places),
            *(each for each in FIELDS if self.names.get(each)),
        ]
        return [each for each in dict.fromkeys(needed) if each not in places]

    def advice(self, places: Places, names: Collection[str], noun: str) -> str:
        """For a file or a row that lacks a field."""
        lacking = self.lacking(places)
        sought = ", ".join(self.names.get(each) or each for each in lacking)
        present = ", ".join(name[:40] for name in list(names)[:20] if name) or "none"
        return f"no {noun} named {sought}; say which it is with --map {lacking[0]}=NAME (there are: {present})"


OWN_LAYOUT = Layout()


def plain(name: str) -> str:
    """The form in which names compare, so that AuthorID, author_id and author.id are one."""
    return re.sub(r"[\W_]+", "", name).lower()
