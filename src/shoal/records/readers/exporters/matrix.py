"""Matrix's events, as servers give them and Element exports them."""

import re

from shoal.records.readers.exporters.exporter import Exporter, Moves, file_tags, marked
from shoal.records.readers.exporters.shown import QUOTATION, Shown
from shoal.records.readers.values import Object, at, first_at, objects_at

_POLL, _UNSTABLE_POLL = "m.poll.start", "org.matrix.msc3381.poll.start"
_SPOKEN_TYPES = ("m.room.message", "m.sticker", _POLL, _UNSTABLE_POLL)
_FILES = "m.image", "m.file", "m.audio", "m.video"
_QUOTATION = re.compile(r"\A> (?:\* )?<@.*\n(?:>.*\n)*\n?")
_QUOTATION_IN_HTML = re.compile(r"(?s)\A<mx-reply>.*?</mx-reply>")
_EARLIER_MEMBERSHIP = "unsigned.prev_content.membership", "prev_content.membership"
_PROFILES = "m.per_message_profile", "com.beeper.per_message_profile"


def is_undecrypted(row: Object) -> bool:
    """Element writes its own error in place of a text that it could not decrypt."""
    return row.get("type") == "m.room.encrypted" or at(row, "content.msgtype") == "m.bad.encrypted"


def _is_notice(row: Object) -> bool:
    """A message whose type is `m.notice` is its sender's own, and people see it."""
    if type(row.get("type")) is not str:
        return False
    is_request = at(row, "content.msgtype") == "m.key.verification.request"
    return marked(row, "type") not in _SPOKEN_TYPES or not row.get("content") or is_request


def _presences(row: Object) -> Moves:
    """A new name or picture repeats the membership, and an invitation that is declined ends none."""
    now, before = at(row, "content.membership"), first_at(row, *_EARLIER_MEMBERSHIP)
    if row.get("type") != "m.room.member" or not (who := row.get("state_key")):
        return []
    if now == "join" and before != "join":
        return [("join", who)]
    has_left = before == "join" if before else who == row.get("sender")
    return [("part", who)] if now in ("leave", "ban") and has_left else []


def _describe(row: Object, shown: Shown) -> None:
    """`body` is only a fallback for the HTML, and for an edit's new content. A bridge gives each speaker a profile."""
    for content in objects_at(row, "content"):
        if (profile := first_at(content, *_PROFILES)) and (name := at(profile, "id")):
            shown.speaker = f"{row.get('sender')}/{name}", at(profile, "displayname")
            shown.via = marked(row, "sender")
        shown.tags += file_tags(objects_at(content, "info"), "size", "w", "h")
        is_reply = _may_quote(content)
        if shown.text == content.get("body"):
            shown.text = _own_body(content, is_reply)
        if is_reply and _QUOTATION.match(marked(content, "body")):
            shown.remarks.append(QUOTATION)
        for version in (each for each in (content, content.get("m.new_content")) if type(each) is dict):
            is_marked = version is content or bool(_QUOTATION_IN_HTML.match(marked(version, "formatted_body")))
            shown.add({"body": _own_body(version, is_reply and is_marked)}, "body")
            if type(html := version.get("formatted_body")) is str:
                shown.add_html(_QUOTATION_IN_HTML.sub("", html))
            if type(poll := first_at(version, "m.poll", _UNSTABLE_POLL)) is dict:
                for part in objects_at(poll, "question|answers"):
                    shown.add({"words": first_at(part, "org.matrix.msc1767.text", "m.text")}, "words words.body")


def _may_quote(content: Object) -> bool:
    """An edit does not say that it is of a reply, but repeats the quotation. Old clients did in its new content too."""
    relation = relation if type(relation := content.get("m.relates_to")) is dict else {}
    is_edit = relation.get("rel_type") == "m.replace" and type(content.get("m.new_content")) is dict
    return is_edit or "m.in_reply_to" in relation


def _own_body(content: Object, is_reply: bool) -> str:
    """Without the quotation that a reply begins with. A file's is only its name, unless it has another."""
    body = body if type(body := content.get("body")) is str else ""
    if content.get("msgtype") in _FILES and content.get("filename") in (None, body):
        return ""
    return _QUOTATION.sub("", body) if is_reply else body


MATRIX = Exporter(
    "origin_server_ts type",
    {"id": "event_id", "ts": "origin_server_ts", "user": "sender", "text": "content.body"},
    is_notice=_is_notice,
    presences=_presences,
    describe=_describe,
    may_lack_text=True,
)
