"""Exports that are many files: their rooms, their equal rows, and what is said about them."""

import json

import pytest

from shoal import analyze
from shoal.records.parse import parse
from shoal.records.pool import pooled
from shoal.records.readers.files import BadFile, Inputs
from shoal.records.readers.folders import files_in
from shoal.records.readers.layout import OWN_LAYOUT, Layout
from shoal.records.readers.paths import room_in
from shoal.records.record import decode
from shoal.records.workers import Workers
from tests.support.cluster import json_lines, shoal

TS = 1768471200


def write(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content if isinstance(content, str) else json.dumps(content))
    return [str(folder / name) for name in files]


def read(paths, layout=OWN_LAYOUT):
    """The distinct messages, and the notes."""
    notes, records = [], set()
    for chunk in Inputs(files_in(map(str, paths), layout, notes.append), 1 << 16, layout, notes.append):
        parsed = parse(chunk.body)
        assert not chunk.rejected and not parsed.rejected
        records.update(parsed.records)
    return [decode(each) for each in sorted(records)], notes


def table(rows):
    return "ts,user,text\n" + "".join(f"{TS + at},{user},{text}\n" for at, user, text in rows)


def talk(room, seconds):
    return [(at, f"user{at % 7}", f"{room} line {at}") for at in seconds]


@pytest.mark.parametrize(
    ("path", "room"),
    [
        ("slack/general/2026-01-15.json", "general"),
        ("Guild - Text - general [123456789012345678] [part 2].csv.gz", "123456789012345678"),
        ("messages/c123456789012345678/messages.csv", "c123456789012345678"),
        ("logs/#docks_20260115.csv", "#docks"),
        ("logs/#docks/2026-01-15.csv", "#docks"),
        ("logs/2026-01-15.csv", ""),
        ("export (1).json", ""),
    ],
)
def test_the_room_is_taken_from_a_path_that_an_exporter_made(path, room):
    assert room_in(path, None) == room


def test_a_slack_folder_is_read_as_it_is_with_one_line_for_each_remark(tmp_path):
    def day(number):
        joined = {"type": "message", "subtype": "channel_join", "user": "U2", "text": "joined", "ts": str(TS)}
        return [joined, {"type": "message", "user": "U1", "text": "same", "ts": f"{TS + 86400 * number}.000100"}]

    days = {f"{room}/2026-01-{15 + n}.json": day(n) for room in ("general", "random") for n in range(10)}
    others = {"users.json": [{"id": f"U{n}", "name": "ann"} for n in range(9)], "channels.json": [{"id": "C1"}]}
    write(tmp_path, days | others | {"general/cat.png": "?", ".hidden/x.json": "{", "canvases.json": []})
    messages, notes = read([tmp_path])
    assert sorted(each.room for each in messages) == ["general"] * 11 + ["random"] * 11  # each has one join
    assert [note.replace(f"{tmp_path}/", "") for note in notes] == [
        "passed over users.json and 1 other file, in which no message was found",
        "general/2026-01-15.json and 19 other files: read 20 notices as joins and parts, which are not messages",
    ]
    assert json.loads(shoal("analyze", tmp_path, "--central", "--json").stdout)["messages"] == 20


def test_a_folder_with_a_damaged_file_or_no_messages_is_refused(tmp_path):
    write(tmp_path, {"a.csv": "when,who,what\n1,a,b\n"})
    with pytest.raises(BadFile, match=r"no file in .* holds messages: .*--map ts=NAME"):
        read([tmp_path])
    write(tmp_path, {"b.csv": table(talk("b", range(9))), "c.json": '[{"ts": 1, '})
    with pytest.raises(BadFile, match=r"c\.json is not valid JSON"):
        read([tmp_path])


def test_equal_rows_count_once_in_exports_of_one_room_and_apart_in_other_rooms(tmp_path):
    spam = [(50, f"bot{n}", "free coins") for n in range(5)]
    paths = write(
        tmp_path,
        {
            "docks.csv": table(talk("docks", range(80)) + spam),
            "docks-later.csv": table(talk("docks", range(40, 100)) + spam),
            "market.csv": table(talk("market", range(100)) + spam + spam[:1]),
            "inn.csv": table(talk("inn", range(100)) + spam),
        },
    )
    messages, notes = read(paths)
    assert (len(messages), sum(each.text == "free coins" for each in messages)) == (316, 16)
    assert ["count apart" in notes[0], "count once (45 rows)" in notes[1]] == [True, True]
    assert all(each in messages for path in paths for each in read([path])[0]), "sending one again adds nothing"
    assert read(paths[::-1])[0] == messages
    with Workers(tmp_path, 1) as workers:
        pool = pooled(workers, paths, 2, 150, 900, pytest.fail, int)
    assert sum(sum(lane.periods.values()) for lane in pool.lanes) == 316
    assert {each.room for each in read(paths[2:], Layout(room_from="file"))[0]} == {"market", "inn"}


def test_a_room_that_is_named_after_its_messages_is_kept(tmp_path):
    def chat(name):
        return {"messages": [{"id": 1, "date_unixtime": str(TS), "from_id": "user7", "text": name}], "name": name}

    nameless = {"messages": chat("none")["messages"]}
    documents = {
        "one.json": chat("One"),
        "all.json": {"chats": {"list": [chat("Two"), nameless, chat("Three")]}},
        "discord.json": {"messages": chat("Four")["messages"], "channel": {"name": "Four"}},
    }
    messages, _ = read(write(tmp_path, documents))
    assert {each.text: each.room for each in messages} == {"none": ""} | {n: n for n in ("One", "Two", "Three", "Four")}


@pytest.mark.parametrize("indent", [None, 1])
def test_matrix_and_zulip_exports_need_no_map(tmp_path, indent):
    def event(kind, content):
        return {"type": kind, "sender": "@ann:x", "content": content, "origin_server_ts": TS * 1000, "event_id": "$1"}

    events = [event("m.room.member", {"membership": "join"}), event("m.room.message", {})]
    zulip = {"id": 1, "sender": 7, "content": "yo", "date_sent": TS, "recipient_name": "inn"}
    documents = {
        "element.json": {"room_name": "Docks", "messages": [*events, event("m.room.message", {"body": "hi"})]},
        "zulip.json": {"zerver_userprofile": [{"id": 7}], "empty": [], "zerver_message": [zulip]},
    }
    messages, notes = read(write(tmp_path, {name: json.dumps(each, indent=indent) for name, each in documents.items()}))
    assert {(each.ts, each.room, each.user, each.text) for each in messages} == {
        (TS, "Docks", "@ann:x", "hi"),
        (TS, "inn", "7", "yo"),
    }
    assert "left out 2 notices" in notes[-1]


def test_spaces_around_a_name_count_in_no_format(tmp_path):
    rows = [{"id": f"m{n}", "ts": TS, "room": "#a", "user": "ann", "text": "hi "} for n in range(3000)]
    for place, odd in ((700, {"user": "Ann "}), (1700, {"user": "\u00a0ann", "room": " #a"})):
        rows[place] |= odd
    lines = [",".join(f'"{cell}"' for cell in row) for row in (rows[0], *(each.values() for each in rows))]
    for path in write(tmp_path, {"a.csv": "\n".join(lines), "a.json": rows, "a.jsonl": json_lines(rows)}):
        assert {(each.user, each.room, each.text) for each in read([path])[0]} == {("ann", "#a", "hi ")}
        result = json.loads(shoal("analyze", path, "--central", "--json").stdout)
        assert (result["messages"], result["users"]) == (3000, 1)


@pytest.mark.parametrize(
    ("before", "after", "cause"),
    [("```json\n[", "]\n```", "code fence"), ("// exported\n[", "]", "a comment"), ("[", ",]", "a comma too many")],
)
def test_what_is_nearly_json_is_told_why_not(tmp_path, before, after, cause):
    with pytest.raises(BadFile, match=cause):
        read(write(tmp_path, {"a.json": before + json.dumps({"ts": TS, "user": "a", "text": "b"}) + after}))


@pytest.mark.parametrize("where", [["--central"], []])
def test_a_cut_file_keeps_no_other_from_being_read(tmp_path, where):
    write(tmp_path, {"a.json": '[{"ts": 1, ', "b.csv": table(talk("b", range(9)))})
    done = shoal("analyze", tmp_path, "--json", *where, status=1)
    assert json.loads(done.stdout)["messages"] == 9
    assert done.stderr.count("a.json is not valid JSON") == 1


def test_a_cut_file_is_raised_after_the_others(tmp_path):
    paths, lines = write(tmp_path, {"a.json": '[{"ts": 1, ', "b.csv": table(talk("b", range(9)))}), []
    with pytest.raises(BadFile, match=r"a\.json"):
        lines.extend(line for chunk in Inputs(paths, 1 << 16) for line in chunk.lines)
    assert len(lines) == 9


def test_uploads_that_are_no_chat_are_passed_over_and_broken_chat_is_not(tmp_path):
    uploads = {
        "u/a.json": '// ours\n{\n "theme": 1\n}',
        "u/b.json": '{\n "a": 1,\n}',
        "u/c.jsonl": "x\n",
        "u/d.json": "<html>",
    }
    write(tmp_path, {"chat.csv": table(talk("b", range(9))), **uploads})
    messages, notes = read([tmp_path])
    assert len(messages) == 9 and "and 3 other files" in notes[0]
    write(tmp_path, {"u/e.json": '// ours\n[{"ts": 1, "user": "a", "text": "b"}]'})
    with pytest.raises(BadFile, match="a comment"):
        read([tmp_path])


def test_linked_folders_are_read_once_and_a_broken_link_is_named(tmp_path):
    write(tmp_path, {"export/#a/x.csv": table(talk("a", range(3))), "disk/x.csv": table(talk("b", range(3)))})
    for name, target in {"#b": "../disk", "#c": "#a", "#d": "../disk", "up": ".."}.items():
        (tmp_path / "export" / name).symlink_to(target)
    assert sorted(each.room for each in read([tmp_path / "export"])[0]) == ["#a"] * 3 + ["#b"] * 3
    (tmp_path / "export" / "#e").symlink_to("../unmounted")
    with pytest.raises(BadFile, match=r"cannot read .*#e"):
        read([tmp_path / "export"])


def test_two_files_of_one_flood_may_be_one_room_or_two_and_count_once_unless_the_user_says(tmp_path):
    spam = table([(50, f"bot{n}", "free coins") for n in range(5)])
    paths = write(tmp_path, {"docks.csv": spam, "inn.csv": spam})
    messages, notes = read(paths)
    assert len(messages) == 5 and "count once (5 rows); if each file is one room, give --room-from file" in notes[0]
    assert len(read(paths, Layout(room_from="file"))[0]) == 10


def test_a_room_whose_name_starts_with_a_dot_is_read(tmp_path):
    write(tmp_path, {name: table(talk(name, range(3))) for name in (".gg.csv", ".net/a.csv", "._a.csv")})
    assert len(read([tmp_path])[0]) == 6


def test_a_copy_in_a_hidden_folder_is_named_and_not_counted(tmp_path):
    day = [{"user": "U1", "ts": f"{TS + n}.000100", "text": f"line {n}"} for n in range(3)]
    _, copy = write(tmp_path, {"general/2026-01-15.json": day, "general/.saved/2026-01-15-checkpoint.json": day})
    messages, notes = read([tmp_path])
    assert [each.room for each in messages] == ["general"] * 3
    assert notes == [f"passed over {copy}, hidden and with only another file's messages"]


def test_an_older_hidden_copy_of_an_export_that_starts_with_its_newest_is_not_counted(tmp_path):
    rows = [{"user": "U1", "ts": TS - n, "text": f"line {n}"} for n in range(5)]
    write(tmp_path, {"#a.json": rows, ".saved/#a-checkpoint.json": rows[2:]})
    assert len(read([tmp_path])[0]) == 5


def test_a_file_that_is_named_twice_counts_once(tmp_path):
    rows = [{"id": f"m{n}", "ts": TS + n // 10, "room": "a", "user": f"u{n}", "text": "hi"} for n in range(3000)]
    del rows[100]["id"]
    (path := tmp_path / "a.jsonl").write_text(json_lines(rows))
    assert analyze([tmp_path, path]).messages == 3000
