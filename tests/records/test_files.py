import gzip
import json
import os

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from shoal.records.parse import parse
from shoal.records.readers.files import BadFile, chunks
from shoal.records.receipt import LONGEST_LINE_BYTES
from shoal.records.record import Alias, Message, decode
from shoal.records.spelling import with_spelling

HEADER = "id,ts,room,user,text\n"
HELLO = Message("alice", "007", 1767225612.5, "#a", 'hi, "you"; é', with_spelling("", "Alice"))
HELLO_CELL = '"hi, ""you""; é"'


@pytest.fixture
def read(tmp_path):
    """The records of a file with this content, and its rejections, each by the file's line."""

    def read(content, name="chat.csv", size_bytes=1 << 16):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        records, rejected = {}, {}
        for chunk in chunks(str(tmp_path / name), size_bytes):
            assert len(chunk.body) <= size_bytes or len(chunk.lines) == 1
            parsed = parse(chunk.body)
            records |= dict(zip(map(chunk.file_line, parsed.lines), map(decode, parsed.records), strict=True))
            rejected |= {chunk.file_line(each.line): each.reason for each in parsed.rejected}
            rejected |= {each.line: each.reason for each in chunk.rejected}
        return records, rejected

    return read


def json_line(id):
    return json.dumps({"id": id, "ts": 1, "room": "#a", "user": "u", "text": "x" * (id % 50)})


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
@pytest.mark.parametrize("size_bytes", [1, 300, 5000, 1 << 24])
def test_every_line_keeps_its_number_at_any_chunk_size(read, pack, size_bytes):
    odd = {1: "oops", 40: "", 41: "x" * (3 * LONGEST_LINE_BYTES), 99: "{"}
    content = "\ufeff" + "\r\n".join(odd.get(number, json_line(number)) for number in range(1, 301))
    records, rejected = read(pack(content.encode()), "chat", size_bytes)
    assert {number: record.id for number, record in records.items()} == {
        n: str(n) for n in range(1, 301) if n not in odd
    }
    assert sorted(rejected) == [1, 41, 99]
    assert "longer than" in rejected[41]


@pytest.mark.parametrize("name", ["chat.jsonl", "chat.csv"])
def test_an_empty_file_has_no_records(read, name):
    assert read("", name) == ({}, {})


@pytest.mark.timeout(60)
@pytest.mark.parametrize(("first", "second"), [(json_line(1), json_line(2)), (HEADER + "1,1,#a,u,x", "2,1,#a,u,y")])
def test_a_pipe_yields_what_has_arrived(first, second):
    reading, writing = os.pipe()
    stream = chunks(f"/dev/fd/{reading}", 1 << 20)
    os.write(writing, f"{first}\n{second[:5]}".encode())
    assert [decode(record).id for record in parse(next(stream).body).records] == ["1"]
    os.write(writing, f"{second[5:]}\n".encode())
    assert [decode(record).id for record in parse(next(stream).body).records] == ["2"]
    os.close(writing)
    assert list(stream) == []
    os.close(reading)


@pytest.mark.parametrize(
    "content",
    [
        f"{HEADER}007,1767225612.5,#a,Alice,{HELLO_CELL}",
        f"\ufeffText;USER ;Notes;Room;ID;TS;;\r\n{HELLO_CELL};Alice;x;#a;007;1767225612,5;;\r\n;;;;;;;\r\n",
        f"sep=;\nChat export\n\n;id;ts;room;user;text\n;007;1.767.225.612,5;#a;Alice;{HELLO_CELL}\n",
        f"id\tts\troom\tuser\ttext\r007\t2026-01-01 00:00:12.5\t#a\tAlice\t{HELLO_CELL}\r",
        f'id, ts, room, user, text\n007, "1,767,225,612,500", #a, Alice, {HELLO_CELL}\n{HEADER}',
    ],
)
@pytest.mark.parametrize("name", ["chat.CSV", "export.txt"])
def test_csv_as_spreadsheets_save_it(read, content, name):
    records, rejected = read(content, name)
    assert (list(records.values()), rejected) == ([HELLO], {})


def test_csv_holds_aliases_empty_texts_and_line_breaks(read):
    content = 'id,ts,room,user,text,Same As\n1,5,#a,u,"two\nlines",\n,6,,Guest,,U\n2,7,#a,u,,\n'
    expected = {
        2: Message("u", "1", 5.0, "#a", "two\nlines"),
        4: Alias("guest", 6.0, "u"),
        5: Message("u", "2", 7.0, "#a", ""),
    }
    assert read(content, size_bytes=80) == (expected, {})


@pytest.mark.parametrize(
    ("row", "reason"),
    [
        (b'2,1,#a,u,"never closed', "quote"),
        (b"2,1,#a,u,one, two", "6 cells"),
        (b"2,1,#a,u", '"text" is missing'),
        (b"2,1,#a,9.0072E+15,x", "rounded"),
        (b"2,1.77E+09,#a,u,x", "rounded"),
        (b"2,01/02/2026 09:00,#a,u,x", "which is the day"),
        (b"2,46023.5,#a,u,x", "count of days"),
        (b"2,1,#a,u,caf\xe9", "UTF-8"),
        pytest.param(b"2,1,#a,u," + b"x" * 200_000, "too long", id="a long cell"),
        pytest.param(b"2,1,#a,u," + b"x" * 2 * LONGEST_LINE_BYTES, "longer than", id="a long line"),
    ],
)
def test_a_bad_row_is_rejected_alone(read, row, reason):
    records, rejected = read(HEADER.encode() + b"1,1,#a,u,x\n" + row + b'\n3,1,#a,u,x\n4,1,#a,u,"y"\n')
    assert {line: record.id for line, record in records.items()} == {2: "1", 4: "3", 5: "4"}
    assert list(rejected) == [3]
    assert reason in rejected[3]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("id,when,room,user,text\n1,1,#a,u,x\n", "no column named ts"),
        ("id,ts,room,user,User,text\n", 'two columns named "user"'),
        (HEADER.encode("utf-16"), "UTF-16"),
        (b"PK\x03\x04....", "workbook"),
        (gzip.compress(HEADER.encode(), mtime=0)[:-6], "gzip"),
    ],
)
def test_a_file_that_needs_a_guess_is_refused_with_the_cause(read, content, cause):
    with pytest.raises(BadFile, match=f"chat.csv .*{cause}"):
        read(content)


@pytest.mark.parametrize("name", ["absent", "."])
def test_an_unreadable_path_is_named(tmp_path, name):
    with pytest.raises(BadFile, match=f"cannot read {tmp_path}"):
        list(chunks(str(tmp_path / name), 100))


@settings(suppress_health_check=[HealthCheck.function_scoped_fixture], deadline=None)
@given(st.lists(st.sampled_from([b'"', b",", b"\n", b"\r", b"\0", b"\xff", b"1", b"a", b" "]), max_size=20))
def test_damage_in_one_place_spares_the_rows_around_it(read, damage):
    records, _ = read(HEADER.encode() + b"a,1,#a,u,x\n" + b"".join(damage) + b"\nb,1,#a,u,x\n")
    assert {"a", "b"} <= {record.id for record in records.values()}


@pytest.mark.parametrize(
    "cell",
    [
        "2026/01/13 13:05:09",
        "13.01.2026 13:05:09",
        "1/13/2026 1:05:09 PM",
        "13/01/2026 14:05:09 +01:00",
        "13 Jan 2026 13:05:09",
    ],
)
def test_a_date_that_reads_only_one_way_is_read(read, cell):
    assert read(f"{HEADER}12.0,{cell},#a,34.0,x") == ({2: Message("34", "12", 1768309509.0, "#a", "x")}, {})


def test_a_large_file_with_only_returns_is_read_whole(read):
    records, rejected = read((HEADER + f"1,1,#a,u,{'x' * 1000}\n" * 3000).replace("\n", "\r"))
    assert (len(records), rejected) == (3000, {})


def test_json_lines_may_end_in_lone_returns(read):
    lines = list(map(json_line, range(1, 4)))
    assert read("\r".join(lines), "chat.jsonl") == read("\n".join(lines), "chat.jsonl")


def test_quotes_that_never_pair_up_stop_the_reading(read):
    with pytest.raises(BadFile, match="unpaired quotes"):
        read(HEADER + 'a","b\n' * 100_000)


@pytest.mark.timeout(60)
def test_a_gzipped_pipe_yields_what_has_arrived_in_each_member():
    reading, writing = os.pipe()
    arriving = chunks(f"/dev/fd/{reading}", 1 << 20)
    with open(writing, "wb") as pipe:
        for member in range(2):
            with gzip.GzipFile(fileobj=pipe, mode="wb") as zipped:
                for number in range(2):
                    zipped.write(line := f"{json_line(10 * member + number)}\n".encode())
                    zipped.flush()
                    assert next(arriving).body == line
        pipe.write(bytes(100))
    assert list(arriving) == []
    os.close(reading)


@pytest.mark.parametrize(
    "table",
    ["ts,user,text\n,u,columns: id | time | user | text\n", 'ts\tuser\ttext\n1\tu\t"look" here,time,user,text\n'],
)
def test_a_text_that_names_columns_is_no_header(read, table):
    records, _ = read(table + table[2].join(["2", "u", "next"]))
    assert records[3].text == "next"
