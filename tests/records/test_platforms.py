"""Each platform's documented fields decide who spoke, what people were shown, and which rows are notices."""

import csv
import io
import json

import pytest

from tests.records.reading import ISO, TS, row
from tests.support.cluster import json_lines

PITCH, LINK = "free coins", "https://coins.example/a?b=1&c=2"
SLACK = {"type": "message", "ts": str(TS), "user": "7", "text": "hi"}
DISCORD = {"id": str(10**17), "type": 0, "timestamp": ISO, "author": {"id": "7", "username": "ann"}, "content": "hi"}
APP = DISCORD | {"author": {"id": "7", "username": "app", "bot": True, "discriminator": "4821"}}
SILENT_BOT = {"message_id": 1, "date": int(TS), "from": {"id": 7}, "chat": {"id": -5}}
BOT = SILENT_BOT | {"text": "hi"}
DESKTOP = {"id": 1, "type": "message", "date": ISO, "from_id": "7", "text": "hi"}
TELETHON = {"_": "Message", "id": 1, "date": ISO, "message": "hi", "from_id": {"_": "PeerUser", "user_id": 7}}
TWITCH = {"_id": "1", "created_at": ISO, "commenter": {"_id": "7"}, "message": {"body": "hi"}}
LIVE = {"message_id": "1", "timestamp": TS, "author": {"id": "7"}, "message": "hi", "message_type": "text_message"}
ZULIP = {"id": 1, "timestamp": TS, "sender_id": 7, "display_recipient": "a", "stream_id": 2, "content": "hi"}


def matrix(kind="m.room.message", **content):
    return {"type": kind, "event_id": "$1", "origin_server_ts": TS, "sender": "7", "content": content}


def youtube(kind, **details):
    snippet = {"type": kind, "liveChatId": "a", "publishedAt": ISO, "authorChannelId": "7", "displayMessage": "hi"}
    return {"id": "1", "snippet": snippet | details}


def command(**owners):
    caller = {"id": "8", "username": "bo"}
    metadata = {"user": caller, "authorizing_integration_owners": {key[1:]: id_ for key, id_ in owners.items()}}
    return APP | {"type": 20, "webhook_id": "7", "interaction_metadata": metadata}


def flattened(value, prefix=""):
    cells = {}
    for key, inner in value.items():
        if type(inner) is dict:
            cells |= flattened(inner, f"{prefix}{key}.")
        else:
            cells[prefix + key] = json.dumps(inner) if type(inner) is list else inner
    return cells


def as_table(rows):
    rows = list(map(flattened, rows))
    writer = csv.DictWriter(table := io.StringIO(), dict.fromkeys(name for each in rows for name in each))
    writer.writeheader()
    writer.writerows(rows)
    return table.getvalue()


both_formats = pytest.mark.parametrize("written", [json.dumps, json_lines])
SPEAKERS = {
    "a channel in a group": (BOT | {"sender_chat": {"id": -9}}, "-9"),
    "a channel's post": (BOT | {"from": None, "sender_chat": {"id": -5}}, "-5"),
    "no channel": (BOT | {"sender_chat": None}, "7"),
    "Telethon's post": (TELETHON | {"from_id": None, "peer_id": {"_": "PeerChannel", "channel_id": 5}}, "5"),
    "a webhook": (DISCORD | {"webhook_id": "7"}, "7/ann"),
    "an exported webhook": (
        DISCORD | {"author": {"id": "7", "name": "bo", "isBot": True, "discriminator": "0000"}},
        "7/bo",
    ),
    "an exported person": (
        DISCORD | {"author": {"id": "7", "name": "bo", "isBot": False, "discriminator": "0000"}},
        "7",
    ),
    "an app": (APP, "7"),
    "somebody's own app": (command(_1="8"), "8"),
    "the server's app": (command(_0="3", _1="8"), "7"),
    "a stranger's click in somebody's own app": (command(_1="9"), "9"),
    "a bridge into Slack": ({"ts": str(TS), "text": "hi", "bot_id": "B1", "username": "bo"}, "bo"),
    "a Slack app with an account": (SLACK | {"bot_id": "B1", "username": "bo"}, "7/bo"),
    "a Slack app under a member's id": (
        {"ts": str(TS), "text": "hi", "bot_id": "B1", "username": "U012AB3CD"},
        "b1/u012ab3cd",
    ),
    "a bridge into Matrix": (matrix(body="hi", **{"m.per_message_profile": {"id": "bo"}}), "7/bo"),
}


@both_formats
@pytest.mark.parametrize("kind", SPEAKERS)
def test_the_true_speaker_is_the_user(read, written, kind):
    message, user = SPEAKERS[kind]
    assert [(each.user, each.text) for each in read(written([message]))] == [(user, "hi")]


def test_a_mapped_user_outranks_the_platforms_speaker(read):
    assert read(json_lines([BOT | {"sender_chat": {"id": -9}}]), names={"user": "from.id"})[0].user == "7"


def test_the_accounts_own_private_message_is_not_its_recipients(read):
    sent = TELETHON | {"from_id": None, "peer_id": {"_": "PeerUser", "user_id": 5}, "out": True}
    assert [each.user for each in read(json_lines([sent, sent | {"out": False}]), rejected=['"user"'])] == ["5"]


BUTTON = {"text": PITCH, "url": LINK}
BESIDE = {
    "a bot's button": BOT | {"reply_markup": {"inline_keyboard": [[BUTTON | {"callback_data": "unseen"}]]}},
    "a quotation from elsewhere": BOT
    | {"quote": {"text": PITCH, "entities": [{"url": LINK}]}, "external_reply": {"message_id": 3}},
    "a poll and a preview": BOT | {"poll": {"question": PITCH}, "link_preview_options": {"url": LINK}},
    "an exported button": DESKTOP
    | {"inline_bot_buttons": [[{"type": "url", "text": PITCH, "data": LINK}, {"type": "callback", "data": "unseen"}]]},
    "an exported poll": DESKTOP | {"poll": {"question": PITCH, "answers": [{"text": LINK}]}},
    "Telethon's button": TELETHON | {"reply_markup": {"rows": [{"buttons": [BUTTON]}]}},
    "Telethon's quotation": TELETHON
    | {"reply_to": {"quote_text": f"{PITCH} {LINK}", "reply_from": {"from_name": "x"}}},
    "an embed": APP | {"embeds": [{"type": "rich", "title": PITCH, "url": LINK, "image": {"url": "unseen"}}]},
    "an embed's field": APP | {"embeds": [{"fields": [{"name": PITCH, "value": LINK}]}]},
    "a component": APP | {"components": [{"components": [{"label": PITCH, "url": LINK, "custom_id": "unseen"}]}]},
    "Discord's poll": DISCORD | {"poll": {"question": {"text": PITCH}, "answers": [{"poll_media": {"text": LINK}}]}},
    "a forward": DISCORD | {"message_snapshots": [{"message": {"content": PITCH, "embeds": [{"url": LINK}]}}]},
    "a block": SLACK | {"blocks": [{"text": {"text": PITCH}, "accessory": {"url": LINK, "value": "unseen"}}]},
    "an attachment": SLACK | {"attachments": [{"title": PITCH, "title_link": LINK, "fallback": "unseen"}]},
    "an app's attachment that poses as a preview": SLACK
    | {"bot_id": "B1", "attachments": [{"from_url": LINK, "author_name": PITCH, "author_link": LINK}]},
    "a menu": APP | {"components": [{"placeholder": PITCH, "options": [{"description": LINK, "value": "unseen"}]}]},
    "a private share": SLACK | {"attachments": [{"is_share": True, "channel_id": "D1", "text": f"{PITCH} {LINK}"}]},
    "Matrix's HTML": matrix(body="hi", formatted_body=f'<a href="{LINK.replace("&", "&amp;")}">fr<b>ee</b> coins</a>'),
    "Matrix's edit": matrix(body="hi", **{"m.new_content": {"body": f"{PITCH} {LINK}"}}),
    "Matrix's poll": matrix(
        "m.poll.start",
        **{"m.poll": {"question": {"m.text": [{"body": f"hi {PITCH}"}]}, "answers": [{"m.text": [{"body": LINK}]}]}},
    ),
    "Zulip's HTML": ZULIP | {"content_type": "text/html", "content": f'<p>hi <a href="{LINK}">{PITCH}</a></p>'},
}


@both_formats
@pytest.mark.parametrize("kind", BESIDE)
def test_words_and_links_that_people_see_beside_a_text_follow_it(read, written, kind):
    assert [(each.user, each.text) for each in read(written([BESIDE[kind]]))] == [("7", f"hi {PITCH} {LINK}")]


def test_a_text_that_an_export_repeats_in_another_form_is_read_once(read, notes):
    text = f"*free* coins &amp; more at <{LINK.replace('&', '&amp;')}|here>"
    elements = [{"text": "free"}, {"text": " coins & more at "}, {"url": LINK, "text": "here"}]
    messages = [SLACK | {"text": text, "blocks": [{"elements": [{"elements": elements}]}]}]
    messages += [matrix(body=text, formatted_body="<p><b>free</b></p>coins &amp; more")]
    assert [each.text for each in read(json_lines(messages))] == [text] * 2


@pytest.mark.parametrize(
    ("text", "pieces"), [("&lt;a.yml&gt; is bad", ["<a.yml> is bad"]), ("at 10:30:smile: ok", ["at 10:30", " ok"])]
)
def test_slacks_escapes_and_emoji_do_not_double_a_text(read, text, pieces):
    blocks = [{"elements": [{"text": each} for each in pieces]}]
    assert read(json_lines([SLACK | {"text": text, "blocks": blocks}]))[0].text == text


def test_the_name_of_a_file_is_no_text_but_its_caption_is(read):
    files = {"body": "image.png"}, {"body": "a.png", "filename": "a.png"}, {"body": "hi", "filename": "a.png"}
    assert [each.text for each in read(json_lines(matrix(msgtype="m.image", **it) for it in files))] == ["", "", "hi"]


REPLY = {"m.relates_to": {"m.in_reply_to": {"event_id": "$0"}}, "formatted_body": f"<mx-reply>{PITCH}</mx-reply>hi"}
EMBED = f'<p>hi</p><div class="message_embed"><div><a href="{LINK}">a</a></div><div>{PITCH}</div></div>'


@pytest.mark.parametrize(
    ("message", "what"),
    [
        (matrix(body=f"> <@a:b.example> so\n> {PITCH}\n\nhi", **REPLY), "1 quotation"),
        (ZULIP | {"content_type": "text/html", "content": EMBED}, "1 link preview"),
        (DISCORD | {"content": LINK, "embeds": [{"url": LINK, "description": PITCH}]}, "1 link preview"),
        (SLACK | {"text": f"<{LINK}>", "attachments": [{"original_url": LINK, "text": PITCH}]}, "1 link preview"),
        (BOT | {"quote": {"text": PITCH}, "reply_to_message": BOT | {"text": PITCH}}, "1 quotation"),
        (SLACK | {"attachments": [{"is_share": True, "channel_id": "C1", "text": PITCH}]}, "1 quotation"),
        (row(0, card={"description": PITCH}), "--map text=text+card.description"),
        (row(0, quote={"text": PITCH}), "--map text=text+quote.text"),
    ],
)
def test_words_that_are_not_known_to_be_the_speakers_are_named(read, notes, message, what):
    assert PITCH not in read(json_lines([message]))[0].text
    assert what in notes[-1]


NOTICES = [
    *((SLACK, {"subtype": kind}) for kind in ("channel_topic", "reminder_add", "tombstone", "huddle_thread")),
    *((DISCORD, {"type": kind}) for kind in (6, 8, 24, 46, "25", "Call", "ThreadStarterMessage", "ChannelNameChange")),
    *((BOT, {"text": None} | kind) for kind in ({"new_chat_title": "a"}, {"boost_added": {"boost_count": 1}})),
    (DESKTOP, {"type": "service"}),
    (TWITCH, {"message": {"body": "gifted a sub", "user_notice_params": {"msg_id": "subgift"}}}),
    *((LIVE, {"message_type": kind}) for kind in ("sponsorships_gift_redemption_announcement", "membership_item")),
    *((LIVE, {"message_type": kind}) for kind in ("ticker_paid_message_item", "subscription_gift", "raid")),
    (LIVE, {"message_type": "resubscription", "system_message": "subscribed", "message": "ann subscribed"}),
    (ZULIP, {"sender_email": "notification-bot@zulip.com"}),
]


@pytest.mark.parametrize("written", [json.dumps, json_lines, as_table])
@pytest.mark.parametrize(("message", "mark"), NOTICES)
def test_what_an_export_marks_as_a_notice_is_left_out(read, notes, written, message, mark):
    assert [(each.user, each.text) for each in read(written([message | mark, message]))] == [("7", "hi")]
    assert "left out 1 notice" in notes[-1]


@pytest.mark.parametrize("kind", ["superChat", "memberMilestoneChat"])
def test_a_paid_message_or_a_milestone_has_only_its_viewers_words(read, kind):
    events = [youtube(f"{kind}Event", **{f"{kind}Details": each}) for each in ({"userComment": PITCH}, {"tier": 1})]
    assert [each.text for each in read(json.dumps({"items": events}))] == [PITCH]


def test_the_youtube_apis_events_are_told_apart(read):
    events = [youtube("giftMembershipReceivedEvent"), youtube("textMessageEvent")]
    assert [(each.room, each.user, each.text) for each in read(json.dumps({"items": events}))] == [("a", "7", "hi")]


@pytest.mark.parametrize(
    "message",
    [
        SLACK | {"subtype": "thread_broadcast"},
        *(DISCORD | {"type": kind} for kind in (19, "20", "Reply")),
        DISCORD | {"id": "5", "type": 1},
        BOT | {"new_chat_members": [], "delete_chat_photo": False},
        TWITCH | {"message": {"body": "hi", "user_notice_params": {"msg_id": "highlighted-message"}}},
        LIVE | {"message_type": "paid_message"},
        LIVE | {"message_type": "membership_item", "header_primary_text": "Member for 6 months"},
        LIVE | {"message_type": "resubscription", "system_message": "ann subscribed for 6 months"},
        matrix(body="hi", msgtype="m.notice"),
        row(0, user="7", text="hi", message_type="raid", type=7, update_id=3),
    ],
)
def test_what_somebody_wrote_is_no_notice(read, message):
    assert [(each.user, each.text) for each in read(json_lines([message]))] == [("7", "hi")]


def with_header_retyped(rows):
    header, _, rest = as_table(rows).partition("\n")
    return f"{header.replace('_', ' ').title()}\n{rest}"


@pytest.mark.parametrize("written", [as_table, with_header_retyped, lambda rows: json_lines(map(flattened, rows))])
def test_a_flattened_export_has_its_speakers_and_buttons_too(read, written):
    messages = read(written([BOT | {"sender_chat": {"id": -9}}, BESIDE["a bot's button"]]))
    assert [(each.user, each.text) for each in messages] == [("-9", "hi"), ("7", f"hi {PITCH} {LINK}")]


@pytest.mark.parametrize("layout", [{}, {"names": {"record": "message"}}])
@pytest.mark.parametrize("written", [json_lines, json.dumps, lambda rows: json.dumps({"ok": True, "result": rows})])
def test_a_bots_updates_are_read_as_they_were_delivered(read, notes, written, layout):
    updates = [
        {"callback_query": {"id": "1", "from": {"id": 8}, "message": BOT}},
        {"message": BOT},
        {"edited_message": BOT | {"text": PITCH, "edit_date": int(TS) + 9}},
        {"channel_post": BOT | {"from": None, "sender_chat": {"id": -5}}},
        {"message": SILENT_BOT | {"sticker": {"file_id": "f"}}},
        {"message": SILENT_BOT | {"video_chat_started": {}}},
    ]
    messages = read(written([{"update_id": number} | each for number, each in enumerate(updates)]), **layout)
    assert [(each.user, each.text) for each in messages] == [("7", "hi"), ("7", PITCH), ("-5", "hi"), ("7", "")]
    assert "left out 2 notices" in notes[-1]


def test_a_map_into_an_update_is_followed(read):
    names = {"ts": "message.date", "user": "message.chat.id", "text": "message.text"}
    assert read(json_lines([{"update_id": 1, "message": BOT}]), names=names)[0].user == "-5"


def test_other_platforms_events_are_opened_too(read):
    def changed(text):
        change = {"subtype": "message_changed", "message": SLACK, "previous_message": SLACK | {"text": text}}
        return {"type": "event_callback", "event": {"type": "message", "channel": "C1", "ts": "5.0", **change}}

    events = [{"type": "event_callback", "event": SLACK}, changed("ho"), {"type": "message", "message": ZULIP}]
    events += [{"op": 0, "s": 1, "t": "MESSAGE_CREATE", "d": DISCORD}]
    others = [changed("hi"), {"op": 0, "s": 2, "t": "TYPING_START", "d": {"user_id": "7", "timestamp": TS}}]
    events += [{"type": "events_api", "envelope_id": "1", "payload": events[0]}]
    others += [{"type": "event_callback", "event": {"type": "reaction_added", "user": "7"}}]
    assert [(each.ts, each.user, each.text) for each in read(json_lines(events + others))] == [(TS, "7", "hi")] * 5


def test_slack_tells_of_one_message_several_times_and_it_has_one_id(read):
    post = SLACK | {"channel": "C1", "ts": f"{int(TS)}.000100"}
    posts = post, post | {"type": "app_mention"}, post, post | {"channel": "C2"}, post | {"ts": f"{int(TS)}.000200"}
    ids = [each.id for each in read(json_lines({"type": "event_callback", "event": each} for each in posts))]
    assert [ids.index(each) for each in ids] == [0, 0, 0, 3, 4]
    for whole in (int(TS), f"{int(TS)}.000000"):  # as another program may write the same fields
        assert len({each.id for each in read(json_lines([post | {"ts": whole}] * 2))}) == 2


QUOTED = {"body": f"> <@a:b.example> {PITCH}\n\n * hi", "formatted_body": f"<mx-reply>{PITCH}</mx-reply> * hi"}
EDIT = {"m.relates_to": {"rel_type": "m.replace", "event_id": "$0"}}


@pytest.mark.parametrize("fallback", [QUOTED, {"body": QUOTED["body"]}])
@pytest.mark.parametrize("new", [{"body": "hi"}, QUOTED])
def test_an_edit_of_a_matrix_reply_has_only_its_own_words(read, notes, fallback, new):
    (message,) = read(json_lines([matrix(**fallback, **EDIT, **{"m.new_content": new})]))
    assert message.text.strip(" *") == "hi" and "1 quotation" in notes[-1]


def test_an_edits_new_words_count_though_they_look_like_a_quotation(read):
    new = {"m.new_content": {"body": QUOTED["body"]}}
    assert PITCH in read(json_lines([matrix(body="* hi", **EDIT, **new)]))[0].text


@pytest.mark.parametrize("odd", [None, 5, "x", [], [None, [5]], {}, {"id": {}, "user": [], "text": {"text": 5}}])
def test_a_field_of_an_unexpected_type_costs_no_other_row(read, odd):
    needed = {*BOT, *DISCORD, *SLACK, *TELETHON, *matrix(), *ZULIP, "sender_chat", "peer_id", "username"}
    for message in (*BESIDE.values(), *(each for each, _ in SPEAKERS.values())):
        for name in message.keys() - needed:
            assert len(read(json_lines([message | {name: odd}, row(1)]))) == 2
