"""The shape of each known exporter's rows. Any other row is read by plain names, or as `--map` says."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace


@dataclass(frozen=True)
class Exporter:
    """A row is this exporter's if it has each of the `marks`. Names that are parted by a bar are tried in turn.

    Its `names` outrank the plain ones, so they are only ids if other programs write its marks too. Its `spares`
    are for a row that has the field under no plain name.

    `forwards` lead to the words of a row with no text of its own: what it forwards or shares, or a picture's caption.
    A row is a notice of a join, a leave or a pin if it has one of the values in `notices`.
    """

    marks: str
    names: Mapping[str, str] = field(default_factory=dict)
    forwards: str = ""
    spares: Mapping[str, str] = field(default_factory=dict)
    notices: Mapping[str, Collection[str]] = field(default_factory=dict)


_SLACK_NOTICES = {"subtype": ("channel_join", "channel_leave", "group_join", "group_leave", "pinned_item")}
_DISCORD_NOTICES = {
    "type": ("GuildMemberJoin", "ChannelPinnedMessage", "ThreadCreated", "RecipientAdd", "RecipientRemove")
}
# An export that was flattened or cut down loses its marks, and its joins would look like a flood of one text.
_NOTICES = {**_SLACK_NOTICES, **_DISCORD_NOTICES}
SLACK_APP = Exporter("ts text bot_id", notices=_NOTICES)
SLACK = Exporter("ts text type|subtype", forwards="attachments.*.text", notices=_NOTICES)
DISCORD = Exporter(  # its API, and DiscordChatExporter
    "timestamp content author.id|author.name",
    {"user": "author.id"},
    forwards="forwardedMessage.content message_snapshots.*.message.content",
    notices=_NOTICES,
)
TELEGRAM = Exporter(
    "type date|date_unixtime from_id|actor|actor_id|date_unixtime|text_entities",
    {"user": "from_id"},
    notices={"type": ("service",)},
)
TELEGRAM_POST = Exporter("message_id|id date chat.id", forwards="caption", spares={"text": "caption"}, notices=_NOTICES)
TELEGRAM_BOT = replace(
    TELEGRAM_POST,
    marks=f"{TELEGRAM_POST.marks} from.id|from_user.id",
    names={"user": "from.id|from_user.id", "room": "chat.id"},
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
YOUTUBE = Exporter("message_id timestamp message author.id", {"user": "author.id"})
ZULIP = (  # its export, and its API's messages in streams and in private
    Exporter("date_sent sender content", spares={"room": "recipient|display_recipient"}),
    Exporter("content display_recipient stream_id", spares={"room": "display_recipient"}),
    Exporter("content display_recipient", spares={"room": "recipient_id|display_recipient"}),
)
_ALL = (SLACK_APP, SLACK, DISCORD, TELEGRAM, TELEGRAM_BOT, TELEGRAM_POST, TELETHON, MATRIX, TWITCH, YOUTUBE, *ZULIP)
NO_EXPORTER = Exporter("", notices=_NOTICES)
OWN_RECORD = Exporter("id ts room user text")  # whose other fields mean nothing


def exporter_of(names: set[str]) -> Exporter:
    fitting = (each for each in (OWN_RECORD, *_ALL) if all(names & {*mark.split("|")} for mark in each.marks.split()))
    return next(fitting, NO_EXPORTER)
