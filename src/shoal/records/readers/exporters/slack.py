"""Slack's exports, its history and its events."""

import re

from shoal.records.readers.exporters.exporter import Exporter, Moves, file_tags, is_true, marked
from shoal.records.readers.exporters.shown import PREVIEW, QUOTATION, Shown
from shoal.records.readers.values import Object, at, first_at, objects_at

_NOTICE = re.compile(
    r"(channel|group)_(join|leave|topic|purpose|name|(un)?archive|convert_to_\w+|posting_permissions|canvas_updated)"
    r"|(un)?pinned_item|bot_(add|remove|enable|disable)|reminder_(add|delete)|message_(changed|deleted|replied)"
    r"|huddle_thread|sh_room_\w+|tombstone|ekm_access_denied|(file|document)_mention|tabbed_canvas_updated"
    r"|joiner_notification\w*|slackbot_response|app_conversation_(join|leave)|assistant_app_thread"
)
_BLOCKS = "blocks.**.text|url|title_url"
_ATTACHMENT = (
    f"pretext|author_name|title|title_link|text|footer|author_link fields.title|value actions.text|url {_BLOCKS}"
)
_MEMBERS_ID = re.compile(r"(?i)\s*[UW](?=.*\d)[A-Z\d]{8,}\s*")
_OWN_TIME = re.compile(r"\d{10}\.(?!0{6})\d{6}")  # other programs write Slack's fields too, with coarser times
_PRIVATE = ("D", "G")  # how the ids of direct and group messages begin


def is_notice(row: Object) -> bool:
    return bool(_NOTICE.fullmatch(marked(row, "subtype")))


def _presences(row: Object) -> Moves:
    found = re.fullmatch("(?:channel|group)_(join|leave)", marked(row, "subtype"))
    return [("join" if found[1] == "join" else "part", None)] if found else []


def opened(row: Object) -> Object:
    """The message in an event. A change that leaves the words as they were, as a preview does, stays a notice."""
    if row.get("type") == "events_api" and type(row.get("payload")) is dict:
        row = row["payload"]
    if row.get("type") == "event_callback" and at(row, "event.type") in ("message", "app_mention"):
        row = row["event"] if type(row.get("event")) is dict else row
    if row.get("subtype") == "message_changed" and type(message := row.get("message")) is dict:
        is_edit = any(message.get(name) != at(row, f"previous_message.{name}") for name in ("text", "blocks"))
        return {"channel": row.get("channel"), **message} if is_edit else row
    return row


def _describe(row: Object, shown: Shown) -> None:
    """An app may speak under any name, as a bridge does, but never as a member. With blocks, `text` is a fallback."""
    if row.get("bot_id") and (name := row.get("username")):
        app = row.get("user") or (row["bot_id"] if _MEMBERS_ID.fullmatch(str(name)) else None)
        shown.speaker = (f"{app}/{name}", name) if app else (name, None)
        shown.via = marked(row, "bot_id")
    shown.tags += file_tags(objects_at(row, "files"), "size", "original_w", "original_h")
    shown.add(row, f"{_BLOCKS} files.initial_comment.comment")
    for attachment in objects_at(row, "attachments"):
        is_message = any(is_true(attachment.get(name)) for name in ("is_share", "is_msg_unfurl"))
        if shown.text and is_message and not marked(attachment, "channel_id").startswith(_PRIVATE):
            shown.remarks.append(QUOTATION)
        elif shown.text and not is_message and _is_preview(attachment, row):
            shown.remarks.append(PREVIEW)
            shown.add(attachment, "original_url")
        else:
            shown.add(attachment, _ATTACHMENT)


def _is_preview(attachment: Object, row: Object) -> bool:
    """An app can write any attachment, so its own count only if they are for a link in its text."""
    link = first_at(attachment, "original_url", "from_url")
    return bool(link) and (not row.get("bot_id") or str(link) in marked(row, "text").replace("&amp;", "&"))


SLACK = Exporter(
    "ts text|blocks|attachments type|subtype|bot_id",
    presences=_presences,
    describe=_describe,
    may_lack_text=True,
    is_id=lambda ts: type(ts) is str and bool(_OWN_TIME.fullmatch(ts)),
)
EVENT = Exporter("type event.type", is_notice=lambda row: row.get("type") == "event_callback")
