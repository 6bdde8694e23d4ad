"""Each exporter's declared shape, and what --map does for other files."""

import csv
import io
import json

import pytest

from shoal.records.readers.files import BadFile
from tests.records.reading import ISO, OWN, TS, row
from tests.support.cluster import json_lines

DISCORD = {"id": "1", "timestamp": ISO, "author": {"id": "7"}, "content": ""}
SLACK = {"type": "message", "ts": str(TS), "user": "7", "text": ""}
TELEGRAM_BOT = {"message_id": 1, "date": int(TS), "from": {"id": 7}, "chat": {"id": -5}}
SHARED = {"attachments": [{"is_share": True, "ts": "5.0", "author_id": "8", "text": "free coins"}]}
both_formats = pytest.mark.parametrize("written", [json.dumps, json_lines])


@both_formats
@pytest.mark.parametrize(
    "message",
    [
        DISCORD | {"message_snapshots": [{"message": {"content": "free coins", "timestamp": "2020-01-01T00:00:00Z"}}]},
        DISCORD | {"type": "Default", "forwardedMessage": {"content": "free coins"}},
        SLACK | SHARED,
        TELEGRAM_BOT | {"photo": [{"file_id": "f"}], "caption": "free coins"},
        TELEGRAM_BOT | {"text": None, "caption": "free coins"},
    ],
)
def test_a_forward_or_a_caption_is_the_text_of_whoever_posted_it(read, written, message):
    assert [(each.ts, each.user, each.text) for each in read(written([message]))] == [(TS, "7", "free coins")]


def test_somebody_who_comments_on_what_they_share_has_only_their_own_words(read):
    assert read(json.dumps([SLACK | SHARED | {"text": "is this a scam?"}]))[0].text == "is this a scam?"


@pytest.mark.parametrize("message", [DISCORD, row(0, text="")])
def test_words_in_a_place_that_is_not_declared_are_named_with_the_map_that_reads_them(read, notes, message):
    content = json.dumps([row(1), message | {"cards": [{"url": "x"}, {"description": "free coins"}]}])
    assert read(content)[1].text == ""
    (advised,) = [note.partition("--map text=")[2].split()[0] for note in notes if "1 row with no text" in note]
    assert read(content, names={"text": f"text+{advised}"})[1].text == "free coins"


@both_formats
def test_telethons_users_and_rooms_are_their_ids(read, written):
    def message(user, kind="Message"):
        peers = {"from_id": {"_": "PeerUser", "user_id": user}, "peer_id": {"_": "PeerChannel", "channel_id": 5}}
        return {"_": kind, "id": user, "date": ISO, "message": "hi", **peers}

    messages = read(written([message(7), message(8), message(9, "MessageService")]))
    assert [(each.user, each.room) for each in messages] == [("7", "5"), ("8", "5")]


@pytest.mark.parametrize("tag", ["_", "$", "@"])
def test_a_type_tag_is_no_field(read, tag):
    message = {"ts": TS, "text": "hi", "user": {tag: "User", "id": 7}, "channel": {tag: "Channel", "name": "a"}}
    table = f"ts,text,user.id,user.{tag},channel.name,channel.{tag}\n{TS},hi,7,User,a,Channel\n"
    assert [(each.user, each.room) for each in read(json.dumps([message])) + read(table)] == [("7", "a")] * 2


@pytest.mark.parametrize(
    "more", [{"type": "service"}, {"subtype": "channel_join"}, {"type": "m.x", "origin_server_ts": 5}]
)
@pytest.mark.parametrize("layout", [{}, {"room": "#b"}])
def test_a_whole_record_is_never_an_exporters_notice(read, more, layout):
    assert (
        read(json.dumps([OWN | more]), **layout) == read(json_lines([OWN | more]), **layout) == read(json_lines([OWN]))
    )


def as_table(rows):
    writer = csv.DictWriter(table := io.StringIO(), rows[0])
    writer.writeheader()
    writer.writerows(rows)
    return table.getvalue()


@pytest.mark.parametrize("written", [json.dumps, json_lines, as_table])
def test_map_reaches_into_a_string_that_holds_json(read, written):
    records = [OWN, {"ts": TS, "user": "guest", "same_as": "ann"}]
    shipped = [{"@timestamp": "2020-01-01T00:00:00Z", "user": "chatd", "message": json.dumps(each)} for each in records]
    assert read(written(shipped), rejected=["--map record=message"] * 2) == []
    assert read(written(shipped), names={"record": "message"}) == read(json_lines(records))
    assert read(written(shipped[:1]), names={name: f"message.{name}" for name in OWN}) == read(json_lines([OWN]))
    assert [each.user for each in read(written(shipped), names={"text": "message"})] == ["chatd"] * 2


def test_an_envelope_with_no_user_names_the_map_that_opens_it(read):
    with pytest.raises(BadFile, match="--map record=log"):
        read(json_lines([{"log": json.dumps(OWN) + "\n", "stream": "stdout", "time": ISO}] * 9))


@pytest.mark.parametrize("path", ["message", "event.original"])
def test_an_envelope_may_hold_an_exporters_row_or_a_line_that_is_rejected(read, path):
    lines = "starting up", json.dumps({"ts": TS, "user": "ann", "message": "hi"})
    shipped = [{"ts": TS, "user": "chatd", "message": each, "event": {"original": each}} for each in lines]
    messages = read(json_lines(shipped), names={"record": path}, rejected=["no field named"])
    assert [(each.user, each.text) for each in messages] == [("ann", "hi")]


@pytest.mark.parametrize("message", [row(0, text=json.dumps(OWN)), DISCORD | {"content": json.dumps(OWN)}])
def test_a_record_that_somebody_pastes_is_their_text(read, message):
    assert [each.text for each in read(json.dumps([message]))] == [json.dumps(OWN)]


@both_formats
def test_a_joined_field_may_be_missing_from_some_rows(read, notes, written):
    rows = [
        row(0),
        row(1, cards=[]),
        row(2, cards=[{"title": "a"}, {"title": "b"}]),
        {"ts": TS, "user": "u", "note": "c"},
    ]
    texts = [each.text for each in read(written(rows), names={"text": "text+cards.*.title+note"})]
    assert (texts, notes) == (["line 0", "line 1", "line 2 a b", "c"], [])
    read(written(rows[:3]), names={"text": "text+crads.0.title"})
    assert "crads.0.title" in notes[0]


@pytest.mark.parametrize("empty", [[], {"messages": []}])
def test_an_empty_page_of_an_api_is_no_message(read, notes, empty):
    pages = [{"ts": TS, "user": "exporter", "message": "ok", "data": data} for data in (empty, [row(0)], empty)]
    for written in (json_lines, json.dumps):
        assert [each.text for each in read(written(pages))] == ["line 0"]
        assert 'left out 3 items whose "message"' in notes.pop()
    assert len(read(json_lines(pages[:1]), names={"text": "message"})) == 1


def test_a_date_of_eight_digits_is_a_date(read, notes):
    assert read("date,user,text\n20260115,u,x\n")[0].ts == TS - 36_000
    assert "no time of day" in notes[-1]


@pytest.mark.parametrize("written", [json_lines, as_table])
@pytest.mark.parametrize(
    ("times", "warning"),
    [
        ([TS] * 40, "all equal, or whole hours apart"),
        ([TS + 1800 + 3600 * (n % 5) for n in range(40)], "all equal, or whole hours apart"),
        ([15012026 + n for n in range(40)], "before 1983"),
        ([9026011510 + n for n in range(40)], "years ahead"),
        ([TS] * 900 + [TS + 60] + [TS] * 2000, None),
    ],
)
def test_times_that_would_hide_a_flood_are_warned_of(read, notes, written, times, warning):
    assert len(read(written([OWN | {"ts": ts} for ts in times]))) == len(times)
    assert [warning in note for note in notes] == [True] * bool(warning)


def test_a_type_tag_that_was_flattened_with_underscores_is_no_user(read):
    with pytest.raises(BadFile, match="--map user=NAME"):
        read(f"date,message,from_id__,from_id_user_id\n{ISO},hi,PeerUser,7\n")


@pytest.mark.parametrize("kind", [{"subtype": "channel_join"}, {"type": "GuildMemberJoin"}])
@pytest.mark.parametrize("written", [json.dumps, json_lines])
def test_joins_are_left_out_of_an_export_that_was_cut_down_to_a_few_fields(read, notes, written, kind):
    rows = [{"timestamp": TS, "author_id": n, "content": "Joined the server."} | kind for n in range(3)]
    assert len(read(written([row(0), *rows]))) == 1
    assert "left out 3 notices" in notes[-1]


@pytest.mark.parametrize(
    "inside", [f" {json.dumps(OWN)}", f"@cee: {json.dumps(OWN)}", {"ts": TS, "user": "ann", "body": "hi you"}]
)
def test_an_envelopes_user_is_not_given_a_record_after_a_space_or_a_cee_cookie_or_in_an_object(read, inside):
    line = json_lines([{"time": TS, "user": "root", "message": inside}])
    assert read(line, rejected=["--map record=message"]) == []
    assert [(each.user, each.text) for each in read(line, names={"record": "message"})] == [("ann", "hi you")]


def test_a_row_may_repeat_its_user_beside_its_text(read):
    event = {"time": TS, "user": "ann", "message": {"ts": TS, "user": "ann", "body": "hi"}}
    assert [each.text for each in read(json_lines([event]))] == ["hi"]


@pytest.mark.parametrize("written", [json.dumps, json_lines, as_table])
@pytest.mark.parametrize("key", ["text", "message"])
@pytest.mark.parametrize("line", ["{}", "INFO {}", "10:00:00 [{{main}}] chatd[7]: {} (3 ms)\n"])
def test_an_envelopes_user_is_not_given_a_record_under_text_or_among_other_words(read, written, key, line):
    content = written([{"time": TS, "user": "root", key: line.format(json.dumps(OWN))}])
    assert read(content, rejected=[f"--map record={key} to read that, or --map text={key}"]) == []
    assert read(content, names={"record": key}) == read(json_lines([OWN]))
    assert [each.user for each in read(content, names={"text": key})] == ["root"]


@pytest.mark.parametrize("outer", [OWN, row(0)])
def test_a_record_in_the_text_of_one_with_shoals_names_may_be_pasted_or_shipped_and_is_text_with_a_warning(
    read, notes, outer
):
    content = json_lines([outer | {"ts": TS + n, "user": "root", "text": json.dumps(row(n))} for n in range(20)])
    assert {each.user for each in read(content)} == {"root"}
    assert "--map record=text" in notes.pop()
    assert len({each.user for each in read(content, names={"record": "text"})}) == 20
    assert len(read(content + json_lines([row(0)]))) == 21 and not notes


FROM_XML = {"time": TS, "user": {"$": "ann", "@role": "member"}, "text": {"_": "hi"}}


@pytest.mark.parametrize("user", [FROM_XML["user"], {"_": "ann", "$": {"role": "x"}}, {"#text": "ann", "@role": "x"}])
def test_json_that_was_made_from_xml_opens_as_it_is(read, user):
    assert [(each.user, each.text) for each in read(json_lines([FROM_XML | {"user": user}]))] == [("ann", "hi")]
    assert read(f"time,user.$,user.@role,text._\n{TS},ann,member,hi\n")[0].user == "ann"


def test_map_opens_json_that_was_made_from_xml(read):
    (message,) = read(json_lines([FROM_XML]), names={"user": "user.$", "text": "text._"})
    assert (message.user, message.text) == ("ann", "hi")
