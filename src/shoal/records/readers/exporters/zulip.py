"""Zulip's export, and its API's messages in streams and in private."""

from dataclasses import replace

from shoal.records.readers.exporters.exporter import Exporter, marked
from shoal.records.readers.exporters.shown import Shown
from shoal.records.readers.values import Object

_SYSTEM_BOTS = ("notification-bot@zulip.com", "welcome-bot@zulip.com")
_PREVIEWS = frozenset(("message_embed", "inline-preview-twitter"))
_RESOLVED_TOPIC = "2"  # as the export numbers its types


def _is_notice(row: Object) -> bool:
    return row.get("sender_email") in _SYSTEM_BOTS or ("date_sent" in row and marked(row, "type") == _RESOLVED_TOPIC)


def _describe(row: Object, shown: Shown) -> None:
    if row.get("content_type") == "text/html":
        html, shown.text = shown.text, ""
        shown.add_html(html, _PREVIEWS)


EXPORT = Exporter(
    "date_sent sender content",
    spares={"room": "recipient|display_recipient"},
    is_notice=_is_notice,
    describe=_describe,
)
STREAM = replace(EXPORT, marks="content display_recipient stream_id", spares={"room": "display_recipient"})
PRIVATE = replace(EXPORT, marks="content display_recipient", spares={"room": "recipient_id|display_recipient"})


def opened(row: Object) -> Object:
    message = row.get("message") if row.get("type") == "message" else None
    return message if type(message) is dict and "display_recipient" in message else row
