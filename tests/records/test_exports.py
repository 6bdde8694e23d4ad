"""Files in the shapes that chat exporters, pandas and spreadsheets give them."""

import csv
import gzip
import io
import itertools
import json
import os
import random
import tracemalloc
from unittest import mock

import pytest

import shoal
from shoal.records.parse import parse
from shoal.records.pool import pooled
from shoal.records.readers import files, jsonlines
from shoal.records.readers.files import BadFile, chunks
from shoal.records.readers.jsontext import JsonText
from shoal.records.record import decode
from shoal.records.times import epoch_seconds
from shoal.records.workers import Workers
from tests.records.reading import ISO, OWN, TS, row
from tests.support.cluster import json_lines, shoal_json


def said(messages):
    return [(each.ts, each.room, each.user, each.nick, each.text) for each in messages]


DOCUMENTS = {
    "Slack": (
        [
            {"type": "message", "subtype": "channel_topic", "user": "U2", "text": "topic", "ts": "1768471100.000200"},
            {"type": "message", "user": "U1", "text": "hi you", "ts": "1768471200.000000", "blocks": [{}]},
        ],
        ("", "u1", ""),
    ),
    "Discord": (
        {
            "guild": {"id": "9", "name": "Guild"},
            "channel": {"id": "8", "name": "general"},
            "messages": [
                {
                    "id": "1",
                    "timestamp": "2026-01-15T11:00:00+01:00",
                    "content": "hi you",
                    "author": {"id": "7", "name": "Ann"},
                }
            ],
            "messageCount": 1,
        },
        ("8", "7", "Ann"),
    ),
    "Twitch": (
        {
            "streamer": {"name": "lamp", "id": 5},
            "video": {"chapters": [{"id": "c"}]},
            "comments": [
                {"_id": "1", "created_at": ISO, "commenter": {"_id": "7", "name": "ann"}, "message": {"body": "hi you"}}
            ],
        },
        ("5", "7", "ann"),
    ),
    "YouTube": (
        [
            {
                "message_id": "1",
                "timestamp": 1768471200000000,
                "message": "hi you",
                "author": {"name": "Ann", "id": "UC7"},
            }
        ],
        ("", "uc7", "Ann"),
    ),
    "Telegram": (
        {
            "chats": {
                "list": [
                    {"name": "Empty", "messages": []},
                    {
                        "name": "Docks",
                        "messages": [
                            {"id": 1, "type": "service", "date": "2026-01-15T12:00:00", "actor": "Bo", "text": ""},
                            {"id": 2, "date": "2026-01-15T13:00:00", "date_unixtime": "1768471200", "from": "Ann"}
                            | {"from_id": "user7", "text": ["hi ", {"type": "bold", "text": "you"}]},
                        ],
                    },
                ]
            }
        },
        ("Docks", "user7", "Ann"),
    ),
    "pandas": ({"schema": {"fields": []}, "data": [OWN | {"user": 7.0, "room": 3.0, "ts": TS * 1000}]}, ("3", "7", "")),
    "jq": (OWN, ("#a", "ann", "")),
}


@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize("exporter", DOCUMENTS)
def test_a_json_export_opens_as_it_came(read, exporter, indent):
    document, expected = DOCUMENTS[exporter]
    assert said(read("\ufeff" + json.dumps(document, indent=indent))) == [(TS, *expected, "hi you")]


def test_a_csv_export_opens_as_it_came_and_says_how(read, notes):
    content = 'AuthorID,Author,Date,Content,Attachments\n"7","Ann","2026-01-15T10:00:00.0000000+00:00","hi you",""\n'
    assert said(read(content, room="general")) == [(TS, "general", "7", "Ann", "hi you")]
    assert "ts from Date, user from AuthorID, text from Content" in notes[0]


def test_columns_and_deep_fields_are_mapped(read):
    names = {"ts": "Tag+Uhr", "user": "wer", "text": "Was gesagt", "id": ""}
    (message,) = read("id;Tag;Uhr;Wer;Was gesagt\n5;15.01.2026;10:00;ann;hi\n", names=names)
    assert said([message]) == [(TS, "", "ann", "", "hi")]
    assert message.id != "5"
    row = {"a": [{"item": {"usec": "1768471200000000", "by": "ann", "runs": [{"text": "hi"}, {"emoji": {}}]}}]}
    names = {"ts": "a.0.item.usec", "user": "a.0.item.by", "text": "a.0.item.runs"}
    assert said(read(json_lines([row]), names=names)) == said([message])


def test_made_ids_keep_repeats_apart_and_match_between_exports_and_relays(read):
    def ids(*relays_and_texts):
        return [each.id for each in read("ts,user,relay,text\n" + "".join(f"5,u,{x}\n" for x in relays_and_texts))]

    first = ids("r1,a", "r1,b", "r1,b")
    assert len(set(first)) == 3
    assert read("ts,user,text\n1970-01-01 00:00:05,u,a\n")[0].id == first[0]
    assert ids("r2,b", "r3,b", "r2,b") == [first[1], first[1], first[2]]


def test_a_row_is_given_an_id_or_a_room_whatever_the_others_have_but_never_a_text(read):
    rows = [{name: value for name, value in OWN.items() if name != field} for field in (None, "id", "room", "text")]
    messages = read(json_lines(rows), rejected=['"text" is missing'])
    assert messages == [read(json_lines([each]))[0] for each in rows[:3]]


@pytest.mark.parametrize("write", [json_lines, json.dumps])
def test_ids_written_as_floats(read, write):
    rows = [OWN | {"id": 1000.0 + number} for number in range(5000)]
    assert [each.id for each in read(write(rows))] == [str(1000 + number) for number in range(5000)]
    odd = [OWN | {"id": id} for id in (2**70, 9.007199254740993e17, 1.5)]
    assert [each.id for each in read(write(odd), rejected=['"id" must be', "rounded"])] == [str(2**70)]


@pytest.mark.parametrize(
    "date",
    [
        "Thu, 15 Jan 2026 11:00:00 +0100",
        "Thu Jan 15 10:00:00 +0000 2026",
        "Thursday, January 15th, 2026 at 10:00\u202fa.m.",
        "15-Jan-26 10:00 AM",
        "1/15/26 10:00",
        "15-01-2026 10:00:00",
        "15.01.2026 13:00:00 UTC+03:00",
        "2026-01-15 5:00:00 GMT-5",
        "2026.01.15 10:00 UTC",
        "20260115T100000Z",
        "1768471200000000000",
    ],
)
def test_date_spellings(read, date):
    assert read(f'ts,user,text\n"{date}",u,x\n')[0].ts == read(json_lines([OWN | {"ts": date}]))[0].ts == TS


def test_a_zone_by_name_is_not_dropped(read):
    assert read("ts,user,text\n15 Jan 2026 10:00 CST,u,x\n", rejected=["is not a time"]) == []


def test_other_rows_settle_the_day_order(read):
    def days(*dates, **more):
        rows = "".join(f"{date}/2026 10:00,u,x\n" for date in dates)
        return sorted((each.ts - TS) / 86400 + 15 for each in read("ts,user,text\n" + rows, **more))

    assert days("01/02", "01/13") == [2, 13]
    assert days("01/02", "13/01") == [13, 32]
    assert days("01/02", day_order="mdy") == [2]
    assert days("01/13", "01/02", "14/01", rejected=["other rows disagree"]) == [13, 14]
    with pytest.raises(BadFile, match="--day-order"):
        days(*["01/02"] * 50)


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("[10:00] <ann> hi\n" * 5000, "is not JSON Lines, JSON, or CSV"),
        ("<!DOCTYPE html>\n<html>", "HTML"),
        (json_lines([{"when": 1, "user": "u", "text": "x"}] * 5000), "--map ts=NAME .*when, user, text"),
        (json.dumps([{"ts": 1, "who": "u", "text": "x"}] * 50), "--map user=NAME"),
        (json.dumps({name: {"0": value} for name, value in OWN.items()}, indent=1), 'orient="records"'),
        (json.dumps({name: {"0": value} for name, value in OWN.items()}, separators=",:"), 'orient="records"'),
        (json.dumps([list(OWN.values())] * 9), 'orient="records"'),
        (json.dumps([OWN] * 9)[:-20], "not valid JSON after item 8"),
    ],
    ids=lambda value: value[:20],
)
def test_a_file_in_the_wrong_format_gets_one_message(read, content, cause):
    with pytest.raises(BadFile, match=cause):
        read(content)


def test_good_lines_after_many_bad_ones_are_read(read):
    assert len(read("junk\n" * 20_000 + json_lines([OWN]), rejected=["not a JSON object"] * 20_000)) == 1


@pytest.mark.parametrize(("first", "reason"), [("[]", "not a JSON object"), ('{"data": []}', "no field named")])
def test_an_odd_first_line_does_not_make_json_lines_a_document(read, first, reason):
    assert len(read(f"{first}\n{json_lines([OWN])}", rejected=[reason])) == 1


def test_a_file_whose_texts_are_all_empty_is_warned_of(read, notes):
    blank = [OWN | {"text": "", "ts": TS + number} for number in range(3000)]
    read(json_lines([*blank, OWN]))
    assert notes == []
    assert len(read(json_lines(blank))) == 3000
    assert "every text" in notes[0]


def test_a_large_array_is_not_held_in_memory(tmp_path):
    text = json.dumps({"messages": [OWN | {"unused": "x" * 1000}] * 40_000}).encode()
    (path := tmp_path / "large.json.gz").write_bytes(gzip.compress(text, 1))
    tracemalloc.start()
    count = sum(len(chunk.lines) for chunk in chunks(str(path), 1 << 20))
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert count == 40_000
    assert peak < len(text) / 3


@pytest.mark.parametrize("where", [["--central"], []])
def test_analyze_takes_the_flags(where):
    content = "Tag,Wer,Was\n01/02/2026 10:00,ann,hi\n01/02/2026 10:00,ann,hi\n"
    flags = "--map", "ts=Tag,user=Wer", "--map", "text=Was", "--day-order", "mdy"
    result = shoal_json("analyze", "-", *flags, *where, stdin=content)
    assert (result["messages"], result["from"]) == (2, TS - 13 * 86400)


def test_notices_that_are_left_out_are_counted(read, notes):
    notice = DOCUMENTS["Slack"][0][0]
    for content in (json.dumps([notice, *DOCUMENTS["Slack"][0]]), json_lines([notice, *DOCUMENTS["Slack"][0]])):
        assert len(read(content)) == 1
        assert notes.pop().endswith("export: left out 2 notices of gifts, pins and the like")


@pytest.mark.parametrize("place", [0, 777, 2000])
def test_a_rare_line_is_converted_wherever_it_is(read, tmp_path, place):
    lines = [OWN | {"id": f"m{number}"} for number in range(2000)]
    dates = ["01/02/2026 10:00", "15/01/2026 10:00"]
    lines[place:place] = [OWN | {"id": date, "ts": date, "user": "rare"} for date in dates] + [OWN | {"ts": "never"}]
    messages = read(json_lines(lines), rejected=["ts"])
    assert sorted(each.ts for each in messages if each.user == "rare") == [TS, TS + 17 * 86_400]
    rejected = []
    with Workers(tmp_path, 1) as workers:
        pool = pooled(workers, [str(tmp_path / "export")], 2, 150, 900, lambda *why: rejected.append(why[1]), int)
    assert sum(sum(lane.periods.values()) for lane in pool.lanes) == len(messages) == 2002
    assert rejected == [place + 3]


@pytest.mark.parametrize("text", ["", "..."])
def test_chat_with_no_words_is_counted_and_has_no_group(text):
    rng = random.Random(1)
    rows = [f"{TS + rng.uniform(0, 899):.2f},u{rng.randrange(300)},r{n % 8},{text}\n" for n in range(3000)]
    result = shoal_json("analyze", "-", "--central", stdin="ts,user,room,text\n" + "".join(rows))
    assert (result["messages"], result["groups"]) == (3000, [])


def piped(*arrivals):
    """Each chunk of a pipe whose bytes arrive in these pieces, with how many of them had arrived."""
    waiting = list(arrivals)
    reading, writing = os.pipe()
    os.write(writing, b"{}")
    with mock.patch.object(files, "_arrived", lambda *_: waiting.pop(0).encode() if waiting else b""):
        read = [(each, len(arrivals) - len(waiting)) for each in chunks(f"/dev/fd/{reading}", 1 << 20, on_note=len)]
    os.close(reading)
    os.close(writing)
    return read


def counts(read):
    return [(len(parse(each.body).records), arrived) for each, arrived in read if parse(each.body).records]


@pytest.mark.parametrize("greeting", [{"rooms": [{"name": "#a"}]}, {"event": "ready", "messages": [row(9)]}])
def test_a_greeting_that_arrives_alone_does_not_swallow_a_pipe(greeting):
    read = piped(json_lines([greeting]), json_lines([row(0)]), "oops\n" + json_lines([row(1)]))
    assert counts(read) == [(1, 1)] * ("messages" in greeting) + [(1, 2), (1, 3)]
    assert [each.file_line(bad.line) for each, _ in read for bad in parse(each.body).rejected] == [3]


def test_a_pipe_may_start_with_many_other_lines():
    assert counts(piped("starting up\n" * 500, json_lines([OWN]))) == [(1, 2)]


@pytest.mark.parametrize(("start", "between", "end"), [("", "\n", "\n"), ("[\n", ",\n", "]"), ("[", "]\n[", "]")])
def test_a_documents_messages_are_given_as_they_arrive(start, between, end):
    text = start + between.join(json.dumps(row(number), indent=1) for number in range(4)) + end
    cut = text.index("line 2")
    assert sum(count for count, arrived in counts(piped(text[:cut], text[cut:])) if arrived == 1) == 2


def test_replies_inside_their_thread_count_once_and_quotations_are_named(read, notes):
    quoted = {"ts": TS, "author_id": "u7", "text": "quoted"}
    thread = row(0, channel="C1", replies=[row(0), row(1, replies=[row(2)])], attachments=[quoted])
    messages = set(read(json.dumps({"messages": [thread, row(1, channel="C1")]})))
    assert sorted((each.room, each.text) for each in messages) == [("C1", f"line {n}") for n in range(3)]
    assert 'left out 1 item of "attachments"' in notes[-1]


def test_pages_of_messages_are_read_wherever_they_are(read):
    pages = [{"messages": []}, {"messages": [row(0), row(1)]}, row(2), {"messages": [row(3)]}]
    assert len(read(json_lines(pages))) == len(read(json.dumps(pages))) == 4


def test_a_document_may_open_on_its_first_line(read):
    lines = ",\n".join(json.dumps(row(number)) for number in range(3))
    assert [each.room for each in read(f'{{"name": "a",\n"messages": [\n{lines}\n]}}\n')] == ["a"] * 3


@pytest.mark.parametrize("size", [1, 7])
def test_a_document_is_read_the_same_in_pieces_of_any_size(size):
    expected = [1.5e10, -12345, True, None, "é😀\n", {"a": [{}]}]
    source = io.BytesIO(" ".join([*map(json.dumps, expected), '"é😀"']).encode())
    text, values = JsonText(b"", lambda _: source.read(size)), []
    while text.peek():
        values.append(text.take_value())
    assert values == [*expected, "é😀"]


def test_a_room_is_known_by_its_id_where_the_export_gives_one(read, notes):
    def room(**beside):
        return read(json.dumps({"messages": [row(0)], **beside}))[0].room

    assert room(channel={"id": "8", "name": "general"}) == room(channel={"name": "lobby", "id": 8}) == "8"
    assert "8 is general" in notes[0]
    assert [room(name="general", id=9), room(name="general", channel_id="C1"), room(id=9)] == ["9", "C1", ""]
    assert read("ts,user,text,channel_name,channel_id\n5,u,x,general,8\n")[0].room == "8"


def test_joined_columns_lose_no_part_and_gain_none(read):
    names = {"text": "text+urls"}
    rows = [row(0, text="see:", urls="a.example/x"), row(1, urls=None), row(2, urls=["a.example/x", "b.example/y"])]
    texts = ["see: a.example/x", "line 1", "line 2 a.example/x b.example/y"]
    assert [each.text for each in read(json_lines(rows), names=names)] == texts
    assert read("ts,user,text,urls\n5,u,see:,a.example/x\n", names=names)[0].text == texts[0]


@pytest.mark.parametrize(
    "date", ["2026-01-15 00:00:00", "1/15/2026 12:00:00 AM", "2026-01-15T00:00:00.000Z", "2026-01-15 10:00"]
)
def test_a_date_at_midnight_does_not_hide_the_time_beside_it(read, date):
    assert read(f"date,time,user,text\n{date},10:00,u,x\n")[0].ts == TS


def test_what_an_exporter_could_not_decrypt_is_nobodys_text(read, notes):
    event = {"type": "m.room.message", "sender": "@a:x", "origin_server_ts": TS * 1000}
    contents = [{"msgtype": "m.bad.encrypted", "body": "** Unable to decrypt **"}, {"msgtype": "m.text", "body": "hi"}]
    assert [each.text for each in read(json.dumps([event | {"content": each} for each in contents]))] == ["hi"]
    assert "1 item that the exporter could not decrypt" in notes[-1]


def test_dates_with_dots_or_a_short_year_follow_the_day_order_or_are_rejected(read):
    def days(date, **more):
        return [(each.ts - TS) / 86400 + 15 for each in read(f"ts,user,text\n{date} 10:00,u,x\n", **more)]

    assert days("01.12.2026", day_order="mdy") == days("12.01.2026") == days("12-01-26", day_order="dmy") == [12]
    assert days("26-01-15", rejected=["may start with the year"]) == days("01.13.2026", rejected=["mdy"]) == []


def test_each_of_two_joined_files_is_read_by_its_own_header(read):
    joined = f"ts,user,room,text\n{TS},ann,#a,hi\n\ufeffroom;user;ts;text\n#a;ann;{TS};hi\n"
    joined += f"ts,room,user,text\n{TS},#a,ann,hi\n"
    assert said(read(joined)) == [(TS, "#a", "ann", "", "hi")] * 3
    with pytest.raises(BadFile, match=r"no further than line 3, .* no column named user"):
        read("ts,user,text\n5,ann,hi\nts,text,who\n5,hi,ann\n")


def test_a_column_may_be_there_both_flattened_and_plain(read):
    content = "ts,author_id,author.id,text\n5,7,8,hi\n"
    assert [read(content, names={"user": name})[0].user for name in ("author_id", "author.id")] == ["7", "8"]


def test_documents_and_lines_may_follow_each_other_in_any_order(read):
    parts = [json.dumps([row(0)], indent=1), json.dumps({"messages": [row(1)]}), json.dumps(row(2))]
    assert {len(read("\n".join(order))) for order in itertools.permutations(parts[1:])} == {2}
    assert len(read("\n".join(parts))) == len(read("\n".join([parts[1], parts[0], parts[2]]))) == 3


def test_cells_and_numbers_are_read_as_they_are_in_a_record(read):
    (expected,) = read(json_lines([OWN | {"room": 1234, "text": "  hi"}]))
    assert read(f"id,ts,room,user,text\n1,{TS},1234.0,ann,  hi\n") == [expected]
    assert read('{"room": 1234, "messages": [{"id": 1, "ts": 1.7684712E9, "user": "ann", "text": "  hi"}]}') == [
        expected
    ]


def test_a_padded_name_is_the_same_in_a_file_as_in_a_request(read):
    lines = json_lines([OWN | {"user": "ann "}])
    assert read(lines) == list(map(decode, parse(lines.encode()).records))


def test_a_date_finds_its_time_column_or_says_that_it_has_none(read, notes):
    assert read("Date,Time (UTC),user,text\n2026-01-15,10:00,u,x\n")[0].ts == TS
    assert read("Date,Uhr,user,text\n2026-01-15,10:00,u,x\n")[0].ts == TS - 36_000
    assert "--map ts=DATE+TIME" in notes[-1]


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize("columns", list(itertools.permutations(["ts", "user", "text"])), ids="-".join)
def test_a_text_of_several_lines_is_read_whole_in_any_column(read, columns, quoting):
    texts = ["hi all\nsee you", "hi all\nwell, see you", "a, 1\n\nb, c, 2", 'she said "go"\nso, "we" did', "end\n"]
    writer = csv.DictWriter(table := io.StringIO(), columns, quoting=quoting)
    writer.writeheader()
    writer.writerows({"ts": TS + n, "user": "ann", "text": text} for n, text in enumerate(texts))
    assert [(each.user, each.text) for each in read(table.getvalue())] == [("ann", text) for text in texts]


@pytest.mark.parametrize("key", ["reactions", "edits", "fwd_messages"])
def test_only_replies_count_among_what_is_inside_a_message(read, notes, key):
    assert [each.text for each in read(json.dumps([row(0, **{key: [row(1)]})]))] == ["line 0"]
    assert f'left out 1 item of "{key}"' in notes[-1]


@pytest.mark.parametrize("indent", [None, 1])
@pytest.mark.parametrize("header", [{"message": "success", "timestamp": TS}, {"user": "exporter", "date": ISO}])
def test_a_document_whose_header_is_nearly_a_message_is_read(read, header, indent):
    document = json.dumps({"channel": "general", **header, "posts": [row(0), row(1)]}, indent=indent)
    assert [(each.room, each.text) for each in read(document)] == [("general", "line 0"), ("general", "line 1")]


def test_a_row_that_is_nearly_a_message_is_no_document(read):
    rows = [{"ts": TS, "user": "ann", "forwarded": [row(7)]}, row(1)]
    messages = read("\n".join(json.dumps(each, indent=1) for each in rows), rejected=["text"])
    assert [each.text for each in messages] == ["line 1"]


@pytest.mark.parametrize("value", ["", None])
@pytest.mark.parametrize("name", ["channel", "channel_name"])
@pytest.mark.parametrize("column", ["channel_id", "room_id", "chat_id"])
def test_a_row_with_an_empty_id_for_its_room_goes_by_the_rooms_name(read, column, name, value):
    assert read(json_lines([row(0, **{column: value, name: "general"})]))[0].room == "general"
    assert read(f"ts,user,text,{column},{name}\n5,u,x,{value or ''},general\n")[0].room == "general"


@pytest.mark.parametrize(
    ("date", "column", "time"),
    [
        (int(TS), "time_utc", ISO),
        (int(TS), "time_of_day", "morning"),
        (int(TS) * 1000, "time", "10:00"),
        ("2026-01-15", "time_utc", ISO),
    ],
)
def test_a_whole_time_is_not_joined_to_the_column_beside_it(read, date, column, time):
    assert read(f"date,{column},user,text\n{date},{time},u,x\n")[0].ts == TS
    assert read(json_lines([{"date": date, column: time, "user": "u", "text": "x"}]))[0].ts == TS


@pytest.mark.parametrize("room", ["#a", " #a"])
def test_replies_in_a_line_of_shoals_own_are_read_whether_or_not_it_needs_converting(read, notes, room):
    thread = OWN | {"room": room, "replies": [row(1, id="2"), row(2, id="3", quoted=[row(7)])]}
    messages = read(json_lines([OWN | {"id": "0", "text": "[{}]"}, thread]))
    assert [(each.id, each.room) for each in messages] == [(id_, "#a") for id_ in "0123"]
    assert 'left out 1 item of "quoted"' in notes[-1]


def test_replies_are_found_in_a_line_that_no_sample_holds(tmp_path):
    lines = [OWN | {"id": f"m{number}", "ts": TS + number / 10, "user": f"u{number}"} for number in range(2000)]
    lines[900] |= {"replies": [row(1, id="reply")]}
    (tmp_path / "chat.jsonl").write_text(json_lines(lines))
    assert shoal.analyze(tmp_path / "chat.jsonl").messages == 2001


def test_a_chat_id_that_may_be_the_messages_own_does_not_displace_the_rooms_name(read):
    assert read(json_lines([row(0, chat_id="x1", channel_name="general")]))[0].room == "general"
    assert read("chat_id,ts,user,text,channel_name\nx1,5,u,x,general\n")[0].room == "general"
    assert read(json_lines([row(0, chat_id="8", message_id="1", channel_name="general")]))[0].room == "8"
    assert read(json_lines([row(0, chat_id="8")]))[0].room == "8"
    assert read(json_lines([row(0, chat_id="8", channel_name="")]))[0].room == "8"


@pytest.mark.parametrize("beside", [{"channel": {"name": "general"}}, {"room": "general"}, {"room_name": "general"}])
def test_the_id_of_an_export_that_names_its_room_apart_is_no_room(read, beside):
    exports = [json.dumps({"id": job, "name": "Weekly export", **beside, "messages": [row(0)]}) for job in "12"]
    assert read(exports[0]) == read(exports[1])
    assert read(exports[0])[0].room == "general"


@pytest.mark.parametrize(
    ("date", "time"),
    [
        (int(TS - 36_000) * 1000, "10:00:00"),
        (int(TS - 36_000), "10:00 AM"),
        ("2026-01-15", "2000-01-01T10:00:00.000Z"),
        ("2026-01-15T00:00:00Z", "2000-01-01T10:00:00Z"),
        ("2026-01-15", "1970-01-01 10:00:00"),
        ("2026-01-15 00:00:00", "1899-12-30 10:00:00"),
        ("1/15/2026 12:00:00 AM", "12/30/1899 10:00:00 AM"),
        ("2026-01-15 00:00:00", "0 days 10:00:00"),
        ("2026-01-15 00:00:00", ISO),
        ("2026-01-15 00:00:00", int(TS)),
        ("2026-01-15T00:00:00+01:00", "11:00"),
        ("20260115", "100000000"),
        (ISO, "15:45"),
    ],
)
def test_a_date_and_the_time_of_day_beside_it_are_read_however_they_were_saved(read, date, time):
    assert read(f"date,time,user,text\n{date},{time},u,x\n")[0].ts == TS
    assert read(json_lines([{"date": date, "time": time, "user": "u", "text": "x"}]))[0].ts == TS


@pytest.mark.parametrize(
    ("date", "time"),
    [
        ("2026-01-15 00:00:00", "morning"),
        ("2026-01-15", "1 days 10:00:00"),
        (int(TS - 36_000) * 1000, 36_000_000),
        (int(TS - 39_600), "10:07"),
        ("2026-01-14T23:00:00Z", "10:07"),
    ],
)
def test_a_time_of_day_that_cannot_be_placed_is_never_dropped(read, date, time):
    assert len(read(f"date,time,user,text\n{ISO},,u,x\n{date},{time},u,x\n", rejected=['"ts"'])) == 1


@pytest.mark.parametrize(
    "replies", [{"edges": [{"node": row(1)}]}, {"data": {"children": [{"data": row(1)}]}}, [{"at": TS, "says": "hi"}]]
)
def test_replies_that_cannot_be_read_are_named(read, notes, replies):
    assert len(read(json.dumps([row(0, replies=replies)]))) == 1
    assert "left out 1 item" in notes[-1]
    notes.clear()
    names = {name: f"post.{name}" for name in row(0)}
    assert len(read(json_lines([{"post": row(0, replies=replies)}]), names=names)) == 1
    assert "left out 1 item" in notes[-1]


def test_slacks_pointers_to_replies_are_not_said_to_be_left_out(read, notes):
    assert len(read(json.dumps([row(0, replies=[{"user": "u1", "ts": TS + 1}]), row(1)]))) == 2
    assert not notes


def test_a_rows_own_room_is_settled_before_any_other_is_given(read):
    thread = row(0, id=1, chat_id=None, channel="a", replies=[row(1), row(2, chat_id=None)])
    assert [each.room for each in read(json.dumps({"name": "all", "messages": [thread]}))] == ["a"] * 3
    assert read("ts,user,text,room,chat_id\n5,u,x,a,1.00123E+12\n")[0].room == "a"


@pytest.mark.parametrize(
    "cells",
    ["10:00,2026-01-15", "2026-01-15 11:00:00,+01:00", f"{ISO},+01:00", "2026-01-15 22:00,+1200", f"{TS},+0100"],
)
def test_a_time_is_joined_to_its_date_or_its_zone_in_either_order(read, cells):
    assert read(f"a,b,user,text\n{cells},u,x\n", names={"ts": "a+b"})[0].ts == TS


def test_a_time_is_joined_to_its_half_of_the_day(read):
    assert read("a,b,user,text\n2026-01-15 10:00,PM,u,x\n", names={"ts": "a+b"})[0].ts == TS + 43_200


def test_a_later_header_is_found_under_a_name_with_a_digit(read):
    table = f"ts,user,text\n{TS},ann,one\nUnnamed: 0,ts,user,text\n0,{TS},bob,two\n"
    assert [(each.ts, each.user) for each in read(table)] == [(TS, "ann"), (TS, "bob")]


@pytest.mark.parametrize("time", ["20260115100000", "202601151000"])
def test_a_date_and_time_without_marks_is_no_epoch(read, time):
    assert read(f"ts,user,text\n{time},u,x\n")[0].ts == TS


@pytest.mark.parametrize("missing", ["NULL", "\\N", "NA", "nan"])
def test_a_tables_word_for_no_id_is_no_id(read, missing):
    assert len({each.id for each in read("id,ts,user,text\n" + f"{missing},{TS},bot,buy\n" * 3)}) == 3


@pytest.mark.parametrize("sort_keys", [False, True])
def test_messages_are_in_the_room_of_the_object_around_their_own(read, sort_keys):
    rooms = [{"name": name, "history": {"messages": [row(0)]}} for name in "ab"] + [{"messages": [row(0)]}]
    document = json.dumps({"name": "server", "channels": rooms}, sort_keys=sort_keys)
    assert [each.room for each in read(document)] == ["a", "b", ""]


@pytest.mark.parametrize(
    ("inside", "count"),
    [
        ({"quoted_posts": [row(1)]}, 1),
        ({"thread": {"reactions": [row(1)]}}, 1),
        ({"thread_replies": [row(1)]}, 2),
        ({"childComments": [row(1)]}, 2),
        ({"latestComments": [row(1)]}, 2),
        ({"post_comments": [row(1)]}, 2),
        ({"top_level_comments": [row(1)]}, 2),
        ({"quoted_comments": [row(1)]}, 1),
        ({"forwarded": {"messages": [row(1)]}}, 1),
        ({"thread": {"messages": [row(1)]}}, 2),
        ({"replies": {"data": [row(1)]}}, 2),
    ],
)
def test_a_name_that_only_resembles_one_for_replies_is_none(read, notes, inside, count):
    assert len(read(json.dumps([row(0, **inside)]))) == count == 2 - len(notes)


@pytest.mark.parametrize("inside", ["messages", "posts", "replies"])
def test_what_a_line_of_shoals_own_only_quotes_is_not_counted(read, inside):
    assert [each.id for each in read(json_lines([OWN | {"context": {inside: [row(1, id="2")]}}]))] == ["1"]


def test_a_reply_that_has_a_line_of_its_own_and_a_preview_without_an_id_counts_once(read, notes):
    lines = [OWN | {"replies": [row(1)]}, row(1, id="2", room="#a")]
    assert [each.id for each in read(json_lines(lines))] == ["1", "2"]
    assert "left out 1 item inside other messages, for want of an id" in notes[-1]


def test_a_reply_that_several_relays_saw_counts_once(read):
    threads = [OWN | {"relay": relay, "replies": [row(1)]} for relay in "xyz"]
    assert len({each.id for each in read(json.dumps(threads))}) == 2


def test_lines_of_shoals_own_are_not_decoded_for_an_unused_array(read):
    lines = json_lines([OWN | {"entities": [{"type": "url"}], "text": '"replies": [{'}])
    with mock.patch.object(jsonlines, "decoded", side_effect=AssertionError):
        assert len(read(lines)) == 1


@pytest.mark.parametrize("outer", [{"name": "Acme"}, {"channel": "web"}, {"id": 7, "name": "Weekly export"}])
def test_an_outer_name_that_may_be_a_workspaces_is_no_room(read, outer):
    document = json.dumps({**outer, "data": {"messages": [row(0)]}})
    assert [read(document, name)[0].room for name in ("#a.json", "a.json")] == ["#a", ""]


def test_the_room_in_a_path_comes_before_an_outer_one(read):
    document = json.dumps({"channel": {"id": "8"}, "data": {"messages": [row(0)]}})
    assert [read(document, name)[0].room for name in ("#a.json", "a.json")] == ["#a", "8"]


@pytest.mark.parametrize("written", [json.dumps, json_lines])
def test_chats_by_one_medium_stay_apart(read, written):
    chats = [{"id": id_, "name": "Support", "channel": "web", "messages": [row(0)]} for id_ in (11, 12)]
    assert [each.room for each in read(written(chats))] == ["11", "12"]
    rows = [row(0, id=1, chat_id=11, channel="web"), row(0, chat_id=12, recipient_name="Support")]
    assert [each.room for each in read(written(rows))] == ["11", "12"]


@pytest.mark.parametrize(("name", "array"), [("name", "posts"), ("name", "entries"), ("channel", "posts")])
def test_a_room_that_says_who_made_it_and_when_is_no_message(read, name, array):
    rooms = [{name: each, "created_at": ISO, "user_id": 7, array: [row(0)]} for each in "ab"]
    for content in (json.dumps({"rooms": rooms}), json.dumps(rooms), json_lines(rooms)):
        assert [each.room for each in read(content)] == ["a", "b"]


def test_a_log_that_is_pasted_into_a_text_is_no_rows(read):
    paste = "look:" + "\n2026-01-15 08:00:01,123 ERROR db: timeout, retrying" * 4
    assert [each.text for each in read(f'ts,user,text,room,id\n{ISO},ann,"{paste}",a,1\n')] == [paste]


@pytest.mark.parametrize("written", ["2026-01-15 10:{:02}", "2026-01-15T10:{:02}:00Z", None])
@pytest.mark.parametrize("offset", ["00:07:07", "-01:30"])
def test_a_whole_date_on_a_quarter_hour_is_read_beside_a_time_into_a_stream(read, written, offset):
    dates = [written.format(n) if written else int(TS) + 60 * n for n in range(20)]
    rows = [{"date": date, "time": offset, "user": "u", "text": "x"} for date in dates]
    for content in (json_lines(rows), "date,time,user,text\n" + "".join(f"{date},{offset},u,x\n" for date in dates)):
        assert sorted(each.ts for each in read(content)) == [TS + 60 * n for n in range(20)]


@pytest.mark.parametrize("place", [0, 2, 5])
def test_no_row_is_put_at_another_zones_midnight(read, place):
    rows = [f"2026-01-14T23:00:00.000Z,{time},u,x\n" for time in ("10:01", "10:00", "10:02", "10:15", "10:16")]
    rows.insert(place, "2026-01-15T10:00:07Z,11:00,u,x\n")
    assert [each.ts for each in read("date,time,user,text\n" + "".join(rows), rejected=['"ts"'] * 5)] == [TS + 7]


@pytest.mark.parametrize(
    ("suffix", "hours"),
    [("+01", -1), ("UTC+01:00", -1), ("GMT+1", -1), ("UTC", 0), ("p.m.", 12), ("CET", None), ("60", None)],
)
def test_a_column_that_is_joined_to_a_whole_time_is_never_dropped(read, suffix, hours):
    table = f"a,b,user,text\n{ISO},,u,x\n2026-01-15 10:00:00,{suffix},u,x\n"
    messages = read(table, names={"ts": "a+b"}, rejected=['"ts"'] * (hours is None))
    assert [each.ts for each in messages[1:]] == ([] if hours is None else [TS + 3600 * hours])


def test_a_picture_with_its_senders_name_is_no_room(read):
    rows = [{"ts": TS, "user": "7", "name": "Ann", "forwarded": [row(7)]}, row(1)]
    assert [each.text for each in read(json.dumps(rows), rejected=["text"])] == ["line 1"]


@pytest.mark.parametrize(("offset", "hours"), [("-300", None), ("+120", None), ("-0300", 3), ("GMT+530", -5.5)])
def test_an_offset_that_may_be_in_minutes_is_rejected(read, offset, hours):
    table = f"a,b,user,text\n{ISO},,u,x\n2026-01-15 10:00:00,{offset},u,x\n"
    messages = read(table, names={"ts": "a+b"}, rejected=["minutes"] * (hours is None))
    assert [each.ts for each in messages[1:]] == ([] if hours is None else [TS + 3600 * hours])


@pytest.mark.parametrize("time", [" 21.45", "T21,45", " 21.45+02:00", " 21:45.5", " 21-05", "+01:00", " 21:45+05.30"])
def test_a_time_whose_marks_leave_a_doubt_is_rejected(read, time):
    line = json_lines([OWN | {"ts": f"2026-01-15{time}"}])
    assert ["two readings" in each.reason for each in parse(line.encode()).rejected] == [True]
    assert len(read(json_lines([OWN]) + line, rejected=["two readings"])) == 1
    assert len(read(f"ts;user;text\n{ISO};u;x\n2026-01-15{time};u;x\n", rejected=["two readings"])) == 1


def test_a_dotted_time_of_day_beside_its_date_is_rejected(read):
    assert len(read("date;time;user;text\n2026-01-15;21:45;u;x\n2026-01-15;21.45;u;x\n", rejected=["colons"])) == 1


@pytest.mark.parametrize("time", ["T10", "T1000", "T100000.0", "-10:00", "+10:00:00", " 05:00-05", "T10:00:00,0+0000"])
def test_a_time_with_one_reading_is_taken(time):
    assert [decode(each).ts for each in parse(json_lines([OWN | {"ts": f"2026-01-15{time}"}]).encode()).records] == [TS]


KEYED = {"0": row(1), "2": row(2)}


@pytest.mark.parametrize("indent", [None, 1])
@pytest.mark.parametrize(
    "document",
    [
        {"rooms": [{"name": "a", "messages": [row(0)]}, {"name": "b", "messages": KEYED}]},
        {"rooms": [{"name": "b", "messages": KEYED}, {"name": "a", "messages": [row(0)]}]},
        {"a": [row(0)], "b": KEYED},
        {"rooms": {"a": {"messages": [row(0)]}, "b": {"messages": KEYED}}},
        [row(0, replies=KEYED)],
    ],
)
def test_messages_that_an_object_holds_by_key_are_named(read, notes, document, indent):
    assert [each.text for each in read(json.dumps(document, indent=indent))] == ["line 0"]
    assert ["left out 2 items that an object holds by key" in each for each in notes] == [True]


def test_messages_by_key_are_named_in_a_room_too_large_to_decode_whole(read, notes):
    keyed = {str(number): row(number, text="x" * 100_000) for number in range(30)}
    assert len(read(json.dumps({"rooms": [{"messages": keyed}, {"messages": [row(0)]}]}, indent=1))) == 1
    assert "left out 30 items that an object holds by key" in notes[-1]


@pytest.mark.parametrize("key", ["moderator_comments", "internalComments", "suggested_replies"])
def test_comments_that_may_be_no_part_of_the_chat_are_only_named(read, notes, key):
    for inside in ([row(1, id="2")], {"data": [row(1, id="2")]}):
        for written in (json.dumps, json_lines):
            notes.clear()
            assert [each.id for each in read(written([OWN | {key: inside}]))] == ["1"]
            assert ["left out 1 item" in each for each in notes] == [True]


@pytest.mark.parametrize("indent", [None, 1])
@pytest.mark.parametrize("text", ["x", "x" * 100_000], ids=["small", "large"])
@pytest.mark.parametrize("wrapped", [lambda rows: rows, lambda rows: {"messages": rows}], ids=["array", "object"])
def test_an_answer_whose_header_has_a_message_is_read_as_its_data(read, notes, wrapped, text, indent):
    data = wrapped([row(number, text=text) for number in range(30)])
    answer = {"message": "ok", "timestamp": TS, "user": "exporter", "data": data}
    assert [each.text for each in read(json.dumps(answer, indent=indent))] == [text] * 30
    assert ['left out 1 item whose "message"' in each for each in notes] == [True]


@pytest.mark.parametrize(
    ("inside", "count"),
    [({"data": [{"url": "x"}]}, 1), ({"data": {"quoted": [row(1)]}}, 1), ({"messages": [row(1)]}, 2)],
)
def test_a_row_whose_text_is_called_message_is_no_header(read, inside, count):
    texts = [each.text for each in read(json_lines([{"ts": TS, "user": "ann", "message": "hi", **inside}]))]
    assert texts == ["hi", "line 1"][:count]


def test_a_pipe_keeps_a_row_on_a_quarter_hour_only_until_others_show_their_dates_to_be_whole():
    lines = [f"2026-01-15 10:{minute:02},10:{minute:02},u,x\n" for minute in range(4)]
    assert counts(piped("date,time,user,text\n" + lines[0], *lines[1:])) == [(1, 2), (1, 3), (1, 3), (1, 4)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a later row may show either order")
def test_a_pipe_does_not_keep_a_row_whose_date_has_two_readings():
    read = piped("ts,user,text\n01/02/2026 10:00,u,x\n", "13/02/2026 10:00,u,x\n", "14/02/2026 10:00,u,x\n")
    assert sum(count for count, arrived in counts(read) if arrived < 3) == 2


def test_a_bare_channel_that_is_marked_as_a_room_is_the_room(read):
    assert read(json_lines([row(0, chat_id="x1", channel="#a")]))[0].room == "#a"
    assert [each.room for each in read("chat_id,ts,user,text,channel\nx1,5,u,x,#a\n8,5,u,x,\n")] == ["#a", "8"]
    assert read(json.dumps({"id": 7, "name": "Weekly", "channel": "#a", "messages": [row(0)]}))[0].room == "#a"
    assert read(json_lines([row(0, chat_id="8", message_id="1", channel="#a")]))[0].room == "8"


@pytest.mark.parametrize("missing", ["NULL", "\\N", "NA", "NaN"])
def test_a_tables_word_for_no_value_joins_nobody(read, missing):
    ann, bob, alias = read(
        f"id,ts,user,text,same_as\n1,{TS},ann,,{missing}\n,{TS},bob,hi,{missing}\n,{TS},guest,,Nan\n"
    )
    assert (ann.text, bob.text, alias.same_as) == ("", "hi", "nan")


def test_a_message_that_a_titled_thread_repeats_is_in_one_room(read):
    document = {"messages": [row(0)], "threads": [{"id": 7, "title": "Plans", "messages": [row(0)]}]}
    assert len({each.room for each in read(json.dumps(document))}) == 1


def test_a_row_with_its_own_id_and_room_is_no_header(read):
    said = {"id": "1", "ts": OWN["ts"], "room": "#a", "user": "ann", "message": "look"}
    assert [each.text for each in read(json.dumps([said | {"items": [{"type": "service"}]}]))] == ["look"]


@pytest.mark.parametrize("key", ["issue_comments", "discussion_replies"])
def test_replies_are_read_under_any_usual_name(read, key):
    assert len(read(json.dumps([OWN | {key: [OWN | {"id": "2"}]}]))) == 2


@pytest.mark.parametrize("time", ["20260115214510Z", "20260115214510+0000", "202601152145Z"])
def test_a_time_with_no_separator_and_a_zone_is_not_misread(time):
    with pytest.raises(ValueError, match="two readings"):
        epoch_seconds(time)
