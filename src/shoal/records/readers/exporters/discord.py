"""Discord's API and gateway, and DiscordChatExporter."""

import re

from shoal.records.readers.exporters.exporter import Exporter, Moves, file_tags, id_tags, is_true, marked
from shoal.records.readers.exporters.shown import PREVIEW, Shown
from shoal.records.readers.values import Object, at, first_at, objects_at

_SPOKEN_TYPES = ("0", "19", "20", "23")  # a message, a reply, and the answers to the two kinds of command
_NAMED_NOTICE = re.compile(
    "GuildMemberJoin|Channel(PinnedMessage|NameChange|IconChange)|Thread(Created|StarterMessage)|Recipient(Add|Remove)"
    "|PollResult"
)
_SNOWFLAKE = re.compile("[0-9]{17,20}")
_EMBED = "title|description|url author.name|url fields.name|value footer.text"
_BESIDE = "components.**.content|label|placeholder|description|url poll.question.text poll.answers.poll_media.text"
_EPOCH_S, _BELOW_THE_MS = 1_420_070_400, 22  # an id starts with the milliseconds since then
_GUILD_INSTALL, _USER_INSTALL = "0", "1"
_ANSWER = (
    "FILES: read COUNT as spoken by the app that answered, and not by whoever gave the command; "
    "the export does not show that app to be their own",
    "command's answer",
)


def is_named_notice(row: Object) -> bool:
    """The exporter writes the names of the types that it knows, and the numbers of the others."""
    return bool(_NAMED_NOTICE.fullmatch(marked(row, "type")))


def _is_notice(row: Object) -> bool:
    """Other programs have these marks too, and number their types in their own ways."""
    kind = marked(row, "type")
    is_unspoken = kind == "Call" or (kind.isdecimal() and kind not in _SPOKEN_TYPES)
    return is_unspoken and _is_surely_discords(row)


def _is_surely_discords(row: Object) -> bool:
    return "embeds" in row or bool(_SNOWFLAKE.fullmatch(marked(row, "id")))


def _presences(row: Object) -> Moves:
    return [("join", None)] if marked(row, "type") in ("7", "GuildMemberJoin") else []


def opened(row: Object) -> Object:
    return row["d"] if row.get("t") in ("MESSAGE_CREATE", "MESSAGE_UPDATE") and type(row.get("d")) is dict else row


def _describe(row: Object, shown: Shown) -> None:
    is_app = bool(row.get("webhook_id")) or is_true(first_at(row, "author.bot", "author.isBot"))
    _name_speaker(row, shown, is_app)
    if _SNOWFLAKE.fullmatch(user := str(shown.speaker[0] if shown.speaker else at(row, "author.id"))):
        shown.created = (int(user) >> _BELOW_THE_MS) // 1000 + _EPOCH_S if _is_surely_discords(row) else None
    _add_parts(row, shown.text, shown, is_app)
    for forward in objects_at(row, "message_snapshots.message forwardedMessage"):
        shown.add(forward, "content")
        _add_parts(forward, marked(forward, "content"), shown, is_app=False)


def _name_speaker(row: Object, shown: Shown, is_app: bool) -> None:
    """A webhook takes a name for each message, and alone among apps has no discriminator.

    Anybody may press a button of somebody's own app, so its answer is its owner's and not its caller's.
    """
    if caller := first_at(row, "interaction_metadata.user", "interaction.user"):
        owners = at(row, "interaction_metadata.authorizing_integration_owners")
        if type(owners) is dict and _USER_INSTALL in owners and _GUILD_INSTALL not in owners:
            owner = owners[_USER_INSTALL]
            shown.speaker = owner, at(caller, "username") if at(caller, "id") == owner else None
        else:
            shown.remarks.append(_ANSWER)
    elif is_app and (row.get("webhook_id") or at(row, "author.discriminator") in ("0000", "0")):
        hook, name = at(row, "author.id"), first_at(row, "author.username", "author.name")
        shown.speaker = (f"{hook}/{name}", name) if hook and name else None
        shown.via = str(hook) if shown.speaker else ""


def _add_parts(message: Object, text: str, shown: Shown, is_app: bool) -> None:
    """Only an app can write an embed. Discord adds the others, for the links in a text."""
    shown.add(message, _BESIDE)
    for size in "size", "fileSizeBytes":
        shown.tags += file_tags(objects_at(message, "attachments"), size, "width", "height")
    shown.tags += id_tags("sticker", objects_at(message, "sticker_items|stickers"), "id")
    for embed in objects_at(message, "embeds"):
        if "://" in text and embed.get("url") and (not is_app or embed.get("type", "rich") != "rich"):
            shown.remarks.append(PREVIEW)
        else:
            shown.add(embed, _EMBED)


DISCORD = Exporter(
    "timestamp content author.id|author.name",
    {"user": "author.id"},
    is_notice=_is_notice,
    presences=_presences,
    describe=_describe,
)
GATEWAY_EVENT = Exporter("op t s", is_notice=lambda row: type(row.get("op")) is int)
