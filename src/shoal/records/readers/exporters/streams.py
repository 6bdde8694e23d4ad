"""The chat beside streams on Twitch and YouTube."""

import re

from shoal.records.readers.exporters.exporter import Exporter, marked
from shoal.records.readers.exporters.shown import Shown
from shoal.records.readers.values import Object, at, first_at

# As chat-downloader calls them. A ticker repeats a message that has a row of its own.
_YOUTUBE_NOTICE = re.compile(
    r"sponsorships_\w+|ticker_\w+_item|(viewer_engagement|mode_change|moderation|purchased_product)_message"
    r"|placeholder_item|membership_item"
)
_OTHER_NOTICE = re.compile(
    r"\w*subscription(_gift)?|\w+_pay_forward|\w+_paid_upgrade|prime_community_gift_received|reward_gift|(un)?raid"
    r"|bits_badge_tier|viewer_?milestone|ritual|user_notice|(remove_)?banner\w*|deleted?_message|ban_user|tooltip"
    r"|clear_chat|room_state"
)
_SPOKEN_ON_TWITCH = re.compile(r"[\w-]+-message|announcement|user-intro")  # such as highlighted-message
COMMENTS = tuple(
    f"snippet.{kind}Details.userComment" for kind in ("superChat", "fanFundingEvent", "memberMilestoneChat")
)


def is_youtubes_notice(row: Object) -> bool:
    return bool(_YOUTUBE_NOTICE.fullmatch(marked(row, "message_type"))) and not _has_own_words(row)


def _is_downloaded_notice(row: Object) -> bool:
    return bool(_OTHER_NOTICE.fullmatch(marked(row, "message_type"))) and not _has_own_words(row)


def _has_own_words(row: Object) -> bool:
    """Somebody may add a message to a notice of their renewal. The platform's words then have a field of their own."""
    platforms = first_at(row, "system_message", "header_primary_text")
    return bool(platforms and row.get("message")) and str(platforms) not in str(row["message"])


def _is_twitchs_notice(row: Object) -> bool:
    """A replay runs a notice and its subscriber's own words together."""
    kind = first_at(row, "message.user_notice_params.msg_id", "message.user_notice_params.msg-id")
    return type(kind) is str and not _SPOKEN_ON_TWITCH.fullmatch(kind)


def _describe_viewer(row: Object, shown: Shown) -> None:
    shown.created = first_at(row, "commenter.created_at", "author.created_at")


def _describe_event(row: Object, shown: Shown) -> None:
    """YouTube puts words of its own around a viewer's comment."""
    if (comment := first_at(row, *COMMENTS)) and shown.text == at(row, "snippet.displayMessage"):
        shown.text = str(comment)


TWITCH = Exporter(
    "created_at commenter._id message.body",
    {"ts": "created_at", "user": "commenter._id", "text": "message.body"},
    is_notice=_is_twitchs_notice,
    describe=_describe_viewer,
)
CHAT_DOWNLOADER = Exporter(
    "message_id timestamp message|message_type author.id",
    {"user": "author.id"},
    is_notice=_is_downloaded_notice,
    describe=_describe_viewer,
)
CHAT_DOWNLOADERS_ACTION = Exporter("action_type message_type", is_notice=_is_downloaded_notice)
YOUTUBE_API = Exporter(
    "snippet.type snippet.publishedAt snippet.liveChatId|snippet.displayMessage",
    {
        "ts": "snippet.publishedAt",
        "user": "snippet.authorChannelId|authorDetails.channelId",
        "nick": "authorDetails.displayName",
        "text": "snippet.displayMessage",
        "room": "snippet.liveChatId",
    },
    is_notice=lambda row: at(row, "snippet.type") != "textMessageEvent" and not first_at(row, *COMMENTS),
    describe=_describe_event,
)
