"""The facts, joins and parts that the readers find in exports and tables."""

import json

import pytest

from shoal.records.facts import Facts
from shoal.records.readers.chunk import BadFile
from shoal.records.record import Message, Presence
from tests.records.reading import ISO, OWN, TS, row
from tests.records.test_platforms import DESKTOP, DISCORD, SILENT_BOT, SLACK, TELETHON, TWITCH, as_table, matrix
from tests.support.cluster import json_lines

WRITTEN = pytest.mark.parametrize("written", [json.dumps, json_lines, as_table])
SERVICE = {"id": 1, "type": "service", "date": ISO, "actor": "Ann", "actor_id": "7", "text": ""}
ACTION = {key: value for key, value in TELETHON.items() if key != "message"} | {"_": "MessageService"}
FACTS = {"tags": ["a", "b"], "created": TS - 600, "via": "east"}
KEPT = Facts(("a", "b"), int(TS - 600), "east")


def member(membership, before=None, who="7"):
    earlier = {"unsigned": {"prev_content": {"membership": before}}} if before else {}
    return matrix("m.room.member", membership=membership) | {"state_key": who} | earlier


def moves(records):
    return [(each.kind, each.user) for each in records if isinstance(each, Presence)]


@pytest.mark.parametrize("written", [json.dumps, json_lines])
@pytest.mark.parametrize(
    ("notice", "expected"),
    [
        (SLACK | {"subtype": "channel_join"}, [("join", "7")]),
        (SLACK | {"subtype": "group_leave"}, [("part", "7")]),
        (DISCORD | {"type": 7}, [("join", "7")]),
        (DISCORD | {"type": "GuildMemberJoin"}, [("join", "7")]),
        (SILENT_BOT | {"new_chat_members": [{"id": 8}, {"id": 9}]}, [("join", "8"), ("join", "9")]),
        (SILENT_BOT | {"left_chat_member": {"id": 8}}, [("part", "8")]),
        (SERVICE | {"action": "join_group_by_link"}, [("join", "7")]),
        (SERVICE | {"action": "remove_members", "members": ["Ann"]}, [("part", "7")]),
        (SERVICE | {"action": "invite_members", "members": ["Bo"]}, []),
        (ACTION | {"action": {"_": "MessageActionChatJoinedByLink"}}, [("join", "7")]),
        (ACTION | {"action": {"_": "MessageActionChatAddUser", "users": [8]}}, [("join", "8")]),
        (ACTION | {"action": {"_": "MessageActionChatDeleteUser", "user_id": 8}}, [("part", "8")]),
        (member("join"), [("join", "7")]),
        (member("join", before="join"), []),
        (member("ban", before="join", who="8"), [("part", "8")]),
        (member("leave", before="invite"), []),
    ],
)
def test_a_notice_of_a_join_or_a_part_becomes_one(read, notes, written, notice, expected):
    records = read(written([notice, row(1)]), room="#a")
    assert moves(records) == expected and len(records) == len(expected) + 1
    assert all(each.ts == TS for each in records[:-1])
    assert ("read 1 notice as joins and parts" if expected else "left out 1 notice") in notes[-1]


@pytest.mark.parametrize(("message", "mark"), [(SLACK, {"subtype": "channel_join"}), (DISCORD, {"type": 7})])
def test_a_flattened_export_has_the_same_joins(read, message, mark):
    joined, said = read(as_table([message | mark, message]))
    assert (moves([joined]), said.text) == ([("join", "7")], "hi")


HOOK = {"id": str(10**17 + 1), "username": "ann", "bot": True, "discriminator": "0000"}
PROFILE = {"com.beeper.per_message_profile": {"id": "ann"}}


@WRITTEN
@pytest.mark.parametrize(
    ("message", "facts"),
    [
        (SLACK | {"files": [{"size": 900, "original_w": 4, "original_h": 3}]}, Facts(("file:900:4x3",))),
        (SLACK | {"bot_id": "B1", "username": "ann"}, Facts(via="B1")),
        (DISCORD | {"attachments": [{"fileSizeBytes": 900}, {"size": 0}]}, Facts(("file:900",))),
        (DISCORD | {"sticker_items": [{"id": "5"}]}, Facts(("sticker:5",))),
        (DISCORD | {"author": {"id": "175928847299117063", "username": "ann"}}, Facts(created=1462015105)),
        (DISCORD | {"author": HOOK, "webhook_id": HOOK["id"]}, Facts(via=HOOK["id"])),
        (SILENT_BOT | {"text": "", "photo": [{"file_unique_id": "s"}, {"file_unique_id": "L"}]}, Facts(("file:L",))),
        (DESKTOP | {"photo_file_size": 900, "width": 4, "height": 3}, Facts(("file:900:4x3",))),
        (matrix(msgtype="m.image", body="a.png", info={"size": 900, "w": 4, "h": 3}), Facts(("file:900:4x3",))),
        (TWITCH | {"commenter": {"_id": "7", "created_at": "2020-01-01T00:00:00Z"}}, Facts(created=1577836800)),
        (DISCORD | {"tags": ["a"], "via": "web"}, Facts()),
    ],
)
def test_an_export_gives_its_attachments_bridges_and_ages(read, written, message, facts):
    assert [each.facts for each in read(written([message]))] == [facts]


def test_so_do_those_that_no_table_can_hold(read):
    rows = matrix(body="hi", **PROFILE), TELETHON | {"media": {"photo": {"id": 55}}}
    assert [each.facts for each in read(json_lines(rows))] == [Facts(via="7"), Facts(("file:55",))]


@WRITTEN
@pytest.mark.parametrize("layout", [{}, {"room": "#b"}])
@pytest.mark.parametrize("first", [OWN, row(0)])
def test_facts_under_their_own_names_are_kept(read, written, layout, first):
    join = {name: value for name, value in first.items() if name != "text"} | {"kind": "join"}
    said, joined = read(written([first | FACTS | {"kind": "message"}, join | FACTS]), **layout)
    assert (type(said), said.facts, joined.kind, joined.facts, joined.room) == (Message, KEPT, "join", KEPT, said.room)


@pytest.mark.parametrize("cell", ['"a,b"', "a b", "b|a", "\"['a', 'b']\"", '"[""a"", ""b""]"'])
def test_a_cell_lists_tags_in_any_usual_way(read, cell):
    (message,) = read(f"ts,user,text,Tags,Via\n{TS},ann,hi,{cell},NULL\n")
    assert message.facts == Facts(("a", "b"))


@WRITTEN
def test_facts_are_mapped(read, notes, written):
    rows = [row(0, ip="10.1 x", hash=7, signup="13.01.2026 9:05"), row(1, ip="", hash="", signup="01/02/2025 9:05")]
    names = {"tags": "ip+hash", "created": "signup"}
    assert [each.facts for each in read(written(rows), names=names)] == [Facts(("10.1 x", "7"), 1768295100), Facts()]
    assert 'ignored "created" in 1 row' in notes[-1]


def test_a_mapped_fact_that_no_row_has_is_named(read, notes):
    read(json_lines([row(0)]), names={"tags": "ipp"})
    assert "no row so far has ipp" in notes[-1]
    with pytest.raises(BadFile, match="no column named ipp"):
        read(as_table([row(0)]), names={"tags": "ipp"})


def test_a_table_of_joins_needs_no_column_of_texts(read):
    assert moves(read(f"ts,user,room,kind\n{TS},ann,#a,join\n{TS},ann,#a,Part\n")) == [("join", "ann"), ("part", "ann")]
    with pytest.raises(BadFile, match="--map text=NAME"):
        read(f"ts,user,room,kind,line\n{TS},ann,#a,join,hi\n")


@pytest.mark.parametrize("name", ["message", "Content", "Text"])
def test_words_under_another_name_make_a_join_a_message(read, name):
    line = {"ts": TS, "user": "ann", "room": "#a", "kind": "join"}
    said, joined = read(json_lines([line | {name: "free coins"}, line]))
    assert (said.text, joined.kind) == ("free coins", "join")


def test_fields_of_another_shape_cost_no_row(read):
    odd = [{"tags": "a b"}, {"tags": [1]}, {"via": 5}, {"kind": [1]}, {"created": {}}, {"tags": ["\udc80"]}]
    assert [each.facts for each in read(json.dumps([row(0) | each for each in odd]))] == [Facts()] * len(odd)
    assert read(f"ts,user,text,tags,tags\n{TS},ann,hi,a,a\n")[0].text == "hi"
