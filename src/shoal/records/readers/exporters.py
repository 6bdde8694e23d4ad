"""The shape of each known exporter's rows. Any other row is read by plain names, or as `--map` says."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Exporter:
    """A row is this exporter's if it has each of the `marks`. Names that are parted by a bar are tried in turn.

    `forwards` lead to the words of a row with no text of its own: what it forwards or shares, or a picture's caption.
    A row is a notice of a join, a leave or a pin if it has one of the values in `notices`.
    """

    marks: str
    names: Mapping[str, str]
    forwards: str = ""
    notices: Mapping[str, Collection[str]] = field(default_factory=dict)


_SLACK_NOTICES = {"subtype": ("channel_join", "channel_leave", "group_join", "group_leave", "pinned_item")}
_DISCORD_NOTICES = {
    "type": ("GuildMemberJoin", "ChannelPinnedMessage", "ThreadCreated", "RecipientAdd", "RecipientRemove")
}
SLACK_APP = Exporter("ts text bot_id", {"user": "user|username|bot_id"}, notices=_SLACK_NOTICES)
SLACK = Exporter("ts text type|subtype", {"user": "user"}, "attachments.*.text", _SLACK_NOTICES)
DISCORD = Exporter(  # its API, and DiscordChatExporter
    "timestamp content author.id|author.name",
    {"ts": "timestamp", "user": "author.id", "text": "content"},
    "forwardedMessage.content message_snapshots.*.message.content",
    _DISCORD_NOTICES,
)
TELEGRAM = Exporter(
    "type date|date_unixtime from|from_id|actor|actor_id",
    {"ts": "date_unixtime", "user": "from_id|from", "text": "text"},
    notices={"type": ("service",)},
)
TELEGRAM_BOT = Exporter(
    "message_id|id date chat.id", {"user": "from.id|from_user.id", "text": "text|caption", "room": "chat.id"}, "caption"
)
TELETHON = Exporter(
    "_ date from_id._",
    {
        "user": "from_id.user_id|from_id.channel_id|from_id.chat_id",
        "text": "message",
        "room": "peer_id.channel_id|peer_id.chat_id|peer_id.user_id",
    },
    notices={"_": ("MessageService",)},
)
MATRIX = Exporter(
    "origin_server_ts type", {"id": "event_id", "ts": "origin_server_ts", "user": "sender", "text": "content.body"}
)
TWITCH = Exporter(
    "created_at commenter._id message.body", {"ts": "created_at", "user": "commenter._id", "text": "message.body"}
)
YOUTUBE = Exporter(
    "message_id timestamp message author.id",
    {"id": "message_id", "ts": "timestamp", "user": "author.id", "text": "message"},
)
ZULIP = Exporter("date_sent sender content", {"ts": "date_sent", "text": "content"})
_ALL = (SLACK_APP, SLACK, DISCORD, TELEGRAM, TELEGRAM_BOT, TELETHON, MATRIX, TWITCH, YOUTUBE, ZULIP)
# An export that was flattened or cut down loses its marks, and its joins would look like a flood of one text.
NO_EXPORTER = Exporter("", {}, notices={**_SLACK_NOTICES, **_DISCORD_NOTICES})
OWN_RECORD = Exporter("id ts room user text", {})  # whose other fields mean nothing


def exporter_of(names: set[str]) -> Exporter:
    fitting = (each for each in (OWN_RECORD, *_ALL) if all(names & {*mark.split("|")} for mark in each.marks.split()))
    return next(fitting, NO_EXPORTER)
