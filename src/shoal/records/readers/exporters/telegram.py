"""Telegram Desktop's exports, the bot API's messages and updates, and Telethon's messages."""

from dataclasses import replace

from shoal.records.readers.exporters.exporter import Exporter, Moves, file_tags, id_tags, is_true, marked
from shoal.records.readers.exporters.shown import PREVIEW, QUOTATION, Shown
from shoal.records.readers.values import Object, at, first_at, objects_at

_UPDATES_WITH_A_MESSAGE = (
    "message", "edited_message", "channel_post", "edited_channel_post", "business_message", "edited_business_message",
)  # fmt: skip
_OTHER_UPDATES = (
    "callback_query", "inline_query", "chosen_inline_result", "shipping_query", "pre_checkout_query", "poll",
    "poll_answer", "my_chat_member", "chat_member", "chat_join_request", "message_reaction", "message_reaction_count",
    "chat_boost", "removed_chat_boost", "business_connection", "deleted_business_messages", "purchased_paid_media",
)  # fmt: skip
# The bot API marks a service message only by the field that says what happened. Pyrogram adds `service`.
_SERVICE_FIELDS = (
    "service", "new_chat_", "left_chat_", "delete_chat_photo", "group_chat_created", "supergroup_chat_created",
    "channel_chat_created", "chat_owner_", "message_auto_delete_timer_changed", "migrate_", "pinned_message",
    "successful_payment", "refunded_payment", "users_shared", "user_shared", "chat_shared", "gift", "unique_gift",
    "connected_website", "write_access_allowed", "passport_data", "proximity_alert_triggered", "boost_added",
    "chat_background_set", "checklist_tasks_", "forum_topic_", "general_forum_topic_", "giveaway_", "video_chat_",
    "voice_chat_", "paid_message_price_changed", "direct_message_price_changed", "suggested_post_", "web_app_data",
)  # fmt: skip
_BOT_MEDIA = (
    "poll.question|description|explanation poll.options.text checklist.**.title|text "
    "contact.first_name|last_name|phone_number venue.title|address game|invoice.title|description|text "
    "giveaway.prize_description link_preview_options.url"
)
_BOT_FILES = "animation|audio|document|sticker|video|video_note|voice"
_BOT_BUTTONS = "reply_markup.inline_keyboard.**.text|url"
_DESKTOP_MEDIA = (
    "poll.question poll.answers.text todo_list.**.title|text contact_information.first_name|last_name|phone_number "
    "place_name|address|game_title|game_description|game_link invoice_information.title|description"
)
_DESKTOP_LINK_BUTTONS = ("url", "auth", "web_view", "simple_web_view")
_TELETHON_MEDIA = (
    "webpage.url poll.**.question|text todo.**.text first_name|last_name|phone_number|title|address|description "
    "game.title|description"
)


def opened(row: Object) -> Object:
    if "update_id" not in row:
        return row
    return next((row[kind] for kind in _UPDATES_WITH_A_MESSAGE if type(row.get(kind)) is dict), row)


def _is_service_message(row: Object) -> bool:
    """Such a message never has a text. Libraries write empty values for the fields that a message lacks."""
    if first_at(row, "text", "caption", "content", "message", "body"):  # other programs have these marks too
        return False
    return any(name.startswith(_SERVICE_FIELDS) and (value or value == {}) for name, value in row.items())


def _presences_in_post(row: Object) -> Moves:
    joins: Moves = [("join", each["id"]) for each in objects_at(row, "new_chat_members") if each.get("id")]
    return [*joins, ("part", who)] if (who := at(row, "left_chat_member.id")) else joins


def _exported_presences(row: Object) -> Moves:
    """Those whom somebody else adds or removes have only a name here, and no id."""
    action, is_own = marked(row, "action"), row.get("members") == [row.get("actor")]
    if not (who := row.get("actor_id")):
        return []
    if action.startswith("join_group_by_") or (action == "invite_members" and is_own):
        return [("join", who)]
    return [("part", who)] if action == "remove_members" and is_own else []


def _telethons_presences(row: Object) -> Moves:
    action = str(at(row, "action._")).removeprefix("MessageActionChat")
    if action == "AddUser" and type(users := at(row, "action.users")) is list:
        return [("join", who) for who in users if who]
    if action == "DeleteUser" and (who := at(row, "action.user_id")):
        return [("part", who)]
    return [("join", None)] if action.startswith("JoinedBy") else []


def _describe_post(row: Object, shown: Shown) -> None:
    """Whoever speaks for a channel or a group has the same `from`. An `external_reply` is to another chat."""
    if chat := at(row, "sender_chat.id"):
        shown.speaker = chat, first_at(row, "sender_chat.username", "sender_chat.title")
    elif user := first_at(row, "from.id", "from_user.id"):
        shown.speaker = user, None
    if not shown.text:
        shown.add(row, "caption")
    shown.add(row, f"{_BOT_MEDIA} {_BOT_BUTTONS}")
    files = [*objects_at(row, "photo")[-1:], *objects_at(row, _BOT_FILES)]  # a photo's last size is its largest
    shown.tags += id_tags("file", files, "file_unique_id")
    for elsewhere in objects_at(row, "external_reply"):
        shown.add(row, "quote.text quote.entities.url")
        shown.add(elsewhere, _BOT_MEDIA)
    if row.get("quote") and not row.get("external_reply"):
        shown.remarks.append(QUOTATION)


def _describe_exported(row: Object, shown: Shown) -> None:
    shown.add(row, _DESKTOP_MEDIA)
    for size in "photo_file_size", "file_size":
        shown.tags += file_tags([row], size, "width", "height")
    for button in objects_at(row, "inline_bot_buttons"):
        shown.add(button, "text|data" if button.get("type") in _DESKTOP_LINK_BUTTONS else "text")


def _describe_telethons(row: Object, shown: Shown) -> None:
    """A channel's post, and a private message to the account, have only a `peer_id`.

    So has a private message from the account, whose speaker the row does not name.
    """
    kinds = "user_id", "channel_id", "chat_id"
    is_to_peer = is_true(row.get("out")) and at(row, "peer_id.user_id")
    peer = "from_id" if row.get("from_id") or is_to_peer else "peer_id"
    if user := first_at(row, *(f"{peer}.{kind}" for kind in kinds)):
        shown.speaker = user, None
    shown.add(row, "reply_markup.rows.buttons.text|url")
    for media in objects_at(row, "media"):
        shown.add(media, _TELETHON_MEDIA)
        shown.tags += id_tags("file", objects_at(media, "photo|document"), "id")
    if first_at(row, "media.webpage.title", "media.webpage.description"):
        shown.remarks.append(PREVIEW)
    for reply in objects_at(row, "reply_to"):
        if reply.get("reply_from") or reply.get("reply_to_peer_id"):
            shown.add(reply, "quote_text quote_entities.url reply_media.webpage.url")
        elif reply.get("quote_text"):
            shown.remarks.append(QUOTATION)


DESKTOP = Exporter(
    "type date|date_unixtime from_id|actor|actor_id|date_unixtime|text_entities",
    {"user": "from_id"},
    is_notice=lambda row: marked(row, "type") == "service",
    presences=_exported_presences,
    describe=_describe_exported,
)
POST = Exporter(
    "message_id|id date chat.id",
    spares={"text": "caption"},
    is_notice=_is_service_message,
    presences=_presences_in_post,
    describe=_describe_post,
)
BOT = replace(
    POST,
    marks=f"{POST.marks} from.id|from_user.id|sender_chat.id",
    names={"user": "sender_chat.id|from.id|from_user.id", "room": "chat.id"},
    may_lack_text=True,
)
UPDATE = Exporter("update_id", is_notice=lambda row: any(type(row.get(kind)) is dict for kind in _OTHER_UPDATES))
TELETHON = Exporter(
    "_ date from_id._|peer_id._",
    {
        "user": "from_id.user_id|from_id.channel_id|from_id.chat_id|from_id",
        "text": "message",
        "room": "peer_id.channel_id|peer_id.chat_id|peer_id.user_id",
    },
    is_notice=lambda row: marked(row, "_") == "MessageService",
    presences=_telethons_presences,
    describe=_describe_telethons,
)
