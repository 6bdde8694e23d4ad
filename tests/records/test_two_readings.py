"""Files that two different truths would both write. Each test shows the truths, the safe side and the report."""

import json

import pytest

from shoal.records.readers.files import BadFile
from shoal.records.record import Alias, Message
from tests.records.reading import OWN, TS, row
from tests.records.test_shapes import as_table
from tests.support.cluster import json_lines, shoal_json


@pytest.mark.parametrize("word", ["null", "NA", "\\N"])
def test_a_rename_from_null_and_an_empty_message_are_one_row_in_a_table(read, word):
    rename, picture = (
        {"ts": TS, "user": "away", "same_as": word},
        {"ts": TS, "user": "away", "text": "", "same_as": None},
    )
    tables = {
        as_table([{"ts": TS, "user": "away", "text": "", "same_as": each["same_as"] or word}])
        for each in (rename, picture)
    }
    assert read(tables.pop(), rejected=["may be a name or no value; send this row as JSON"]) == [] and not tables
    assert list(map(type, read(json_lines([rename, picture])))) == [Alias, Message]


@pytest.mark.parametrize("written", [json.dumps, json_lines, lambda each: json.dumps({"all": each}, sort_keys=True)])
def test_a_list_with_ids_and_titles_may_be_of_rooms_or_of_one_rooms_threads(read, written):
    document = written([{"id": f"r{n}", "title": "Plans", "messages": [row(0), row(1)]} for n in range(2)])
    with pytest.raises(BadFile, match=r"a room's or a thread's; give --room-from id .* --room"):
        read(document)
    assert [each.room for each in read(document, room_from="id")] == ["r0", "r0", "r1", "r1"]
    assert {each.room for each in read(document, room="#a") + read(document, "#a.json")} == {"#a"}


def test_a_file_with_one_id_and_title_is_one_room_either_way(read):
    assert len(read(json.dumps({"id": 7, "title": "Plans", "messages": [row(0)]}) + "\n")) == 1


def test_ids_that_differ_in_case_may_be_two_accounts_or_two_spellings_and_are_one_person_with_a_warning(read, notes):
    assert {each.user for each in read("ts,user,text\n5,Ann,x\n5,ann,y\n")} == {"ann"} and not notes
    assert {each.user for each in read("ts,user_id,text\n5,UCab,x\n5,UCAB,y\n5,UCAB,z\n")} == {"ucab"}
    assert "without --exact-ids, Shoal takes 1 user id for an id that differs only in case" in notes[-1]


def test_a_reply_without_an_id_may_be_a_preview_of_another_line_and_is_left_out_with_a_note(read, notes):
    thread, its_own_line = OWN | {"replies": [row(1)]}, row(1, id="2", room="#a")
    assert [each.id for each in read(json_lines([thread, its_own_line]))] == ["1", "2"]
    assert [each.id for each in read(json_lines([thread]))] == ["1"]
    assert ["left out 1 item inside other messages, for want of an id" in note for note in notes] == [True, True]
    assert [each.id for each in read(json_lines([OWN | {"replies": [row(1, id="2")]}]))] == ["1", "2"]


@pytest.mark.parametrize("written", [json.dumps, as_table])
def test_a_bare_channel_or_the_chat_id_beside_it_may_be_the_room(read, written):
    content = written([row(n, chat_id=f"x{n}", channel="web") for n in range(4)])
    with pytest.raises(BadFile, match="--map room=chat_id or --map room=channel"):
        read(content)
    assert [read(content, names={"room": name})[0].room for name in ("chat_id", "channel")] == ["x0", "web"]


def test_a_bare_channel_or_the_id_beside_an_exports_messages_may_be_the_room(read):
    document = json.dumps({"id": 7, "name": "Weekly", "channel": "web", "messages": [row(n) for n in range(4)]})
    with pytest.raises(BadFile, match=r'the "id" or the "channel" .* --room-from id .* --room'):
        read(document)
    assert [read(document, **layout)[0].room for layout in ({"room_from": "id"}, {"room": "web"})] == ["7", "web"]


@pytest.mark.parametrize("date", ["26/01/15", "26.01.15", "26-01-15"])
def test_a_short_year_may_be_first_or_last(read, date):
    table = f"ts,user,text\n{date} 10:00,u,x\n"
    assert read(table, rejected=["may start with the year or end with it; give --day-order"]) == []
    assert [read(table, day_order=order)[0].ts for order in ("ymd", "dmy")] == [TS, 1422266400]


def test_a_short_year_is_last_where_the_file_or_the_calendar_shows_that(read, notes):
    assert read("ts,user,text\n15/01/26 10:00,u,x\n")[0].ts == TS
    assert min(each.ts for each in read("ts,user,text\n26/01/15 10:00,u,x\n27/01/2015 10:00,u,x\n")) == 1422266400
    assert read("ts,user,text\n26/01/2015 10:00,u,x\n")[0].ts == 1422266400
    assert not notes


def test_the_command_takes_the_year_first():
    table = "ts,user,text\n26/01/15 10:00,u,x\n"
    assert shoal_json("analyze", "-", "--central", "--day-order", "ymd", stdin=table)["from"] == TS


def test_a_room_that_was_sent_by_its_name_and_one_that_is_read_by_its_id_may_be_one_or_two(read, notes):
    message = {"id": "1", "ts": TS, "user": "ann", "text": "hi"}
    by_name = read(json_lines([message | {"room": "general"}]))
    export = json.dumps({"channel": {"id": "8", "name": "general"}, "messages": [message]})
    assert [each.room for each in read(export)] == ["8"]
    assert "8 is general. If a room was sent by its name before, give that as --room" in notes[0]
    assert read(export, room="general") == by_name


@pytest.mark.parametrize("mark", "./")
@pytest.mark.parametrize("days", [range(23, 25), range(1, 27)])
def test_a_short_year_is_last_where_the_first_number_changes_more_often(read, mark, days):
    table = as_table([row(0, ts=f"{day:02}.08.19 10:00".replace(".", mark)) for day in days])
    assert {each.ts for each in read(table)} == {each.ts for each in read(table, day_order="dmy")}


def test_days_that_follow_a_short_year_do_not_show_that_years_are_last(read):
    table = as_table([row(0, ts=f"23.08.{day} 10:00") for day in (18, 19, 20)])
    assert read(table, rejected=["may start with the year"] * 3) == []


def test_a_message_beside_an_empty_array_may_be_an_empty_page_unless_it_has_a_room(read, notes):
    line = {"ts": TS, "user": "ann", "message": "ok", "data": []}
    assert len(read(json_lines([row(0), line]))) == 1
    assert "--map text=message" in notes[-1]
    assert len(read(json_lines([line]), names={"text": "message"})) == 1
    assert len(read(json_lines([line | {"channel": "#a"}]))) == 1


def test_a_message_beside_an_empty_array_is_read_among_rows_like_it(read):
    lines = [{"ts": TS + number, "user": "ann", "message": f"line {number}"} for number in range(3)]
    assert len(read(json_lines([*lines[:2], lines[2] | {"data": []}]))) == 3


@pytest.mark.parametrize("written", [json_lines, json.dumps])
def test_a_log_whose_every_row_has_an_empty_array_is_read_whole(read, written):
    texts = ["shall we go", "ok", "now"]
    lines = [{"ts": TS, "user": "ann", "message": text, "items": []} for text in texts]
    assert [each.text for each in read(written(lines))] == texts


@pytest.mark.parametrize("time", ["21-05:10", "21-0510", "21-05:10.5", "21:05-20", "2105-13"])
def test_a_time_that_mixes_its_marks_is_not_given_an_offset(read, time):
    assert read(json_lines([row(0, id="1", room="#a", ts=f"2026-01-15T{time}")]), rejected=["two readings"]) == []


@pytest.mark.parametrize(
    ("more", "room"),
    [
        ({"date_sent": TS, "recipient": 9}, "9"),
        ({"date_sent": TS, "recipient": 9, "recipient_name": "inn"}, "inn"),
        ({"timestamp": TS, "recipient_id": 9, "stream_id": 3, "display_recipient": "inn"}, "inn"),
        ({"timestamp": TS, "recipient_id": 9, "display_recipient": [{"id": 7}]}, "9"),
    ],
)
def test_zulips_recipient_is_the_room(read, more, room):
    assert [each.room for each in read(json_lines([{"id": 1, "sender": 7, "content": "yo"} | more]))] == [room]


def test_a_service_row_is_left_out_only_if_it_has_a_name_of_telegrams_own(read):
    service = {"type": "service", "date": TS, "from": "Ann", "text": "pinned"}
    assert len(read(json_lines([service]))) == 1
    assert len(read(json_lines([row(0), service | {"date_unixtime": TS}, service | {"text_entities": []}]))) == 1
