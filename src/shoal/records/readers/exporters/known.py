"""Finds the program that wrote a row. Any other row is read by plain names, or as `--map` says."""

from shoal.records.readers.exporters import discord, matrix, slack, streams, telegram, zulip
from shoal.records.readers.exporters.exporter import Exporter
from shoal.records.readers.values import Object

NO_EXPORTER = Exporter("")
OWN_RECORD = Exporter("id ts room user text")  # whose other fields mean nothing
NOTICE_MARKS = ("type", "subtype", "message_type")  # of a row that is no known program's
_LIKELIEST_FIRST = (
    OWN_RECORD,
    slack.SLACK,
    discord.DISCORD,
    telegram.DESKTOP,
    telegram.BOT,
    telegram.POST,
    telegram.TELETHON,
    matrix.MATRIX,
    streams.TWITCH,
    streams.CHAT_DOWNLOADER,
    streams.YOUTUBE_API,
    zulip.EXPORT,
    zulip.STREAM,
    zulip.PRIVATE,
    streams.CHAT_DOWNLOADERS_ACTION,
    telegram.UPDATE,
    discord.GATEWAY_EVENT,
    slack.EVENT,
)

# Those that the exporters go by, for a table whose header was spelt anew.
COLUMNS = (
    *(name for each in _LIKELIEST_FIRST for name in each.marks.replace("|", " ").split()),
    *("system_message", "header_primary_text", "sender_email", "content_type", "webhook_id", "author.username"),
    *streams.COMMENTS,
    *("attachments", "files", "state_key", "content.membership"),
    *("author.bot", "author.isBot", "author.discriminator", "forwardedMessage.content", "message_snapshots"),
    *(
        "reply_markup.inline_keyboard",
        "inline_bot_buttons",
        "quote.text",
        "quote.entities",
        "external_reply.message_id",
    ),
)


def exporter_of(names: set[str]) -> Exporter:
    return next((each for each in _LIKELIEST_FIRST if each.fits(names)), NO_EXPORTER)


def opened(row: Object) -> Object:
    """The message that a platform delivered to a bot inside an event, or else the row itself."""
    return zulip.opened(discord.opened(slack.opened(telegram.opened(row))))


def why_no_message(row: Object, exporter: Exporter) -> tuple[str, str] | None:
    """What kind of row it is instead, and why it is left out.

    An export that was cut down loses its marks, so names of notices that no other program uses count in any row.
    """
    if exporter is matrix.MATRIX and matrix.is_undecrypted(row):
        return "item", "that the exporter could not decrypt"
    tests = exporter.is_notice, slack.is_notice, discord.is_named_notice, streams.is_youtubes_notice
    is_notice = exporter is not OWN_RECORD and any(test(row) for test in tests)
    return ("notice", "of gifts, pins and the like") if is_notice else None
