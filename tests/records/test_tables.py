"""Where a table's rows begin and end, whatever people have typed into them."""

import csv
import io
import itertools
import random

import pytest

from shoal.records.parse import parse
from shoal.records.readers.files import BadFile, chunks
from shoal.records.readers.layout import Layout
from shoal.records.record import decode
from tests.records.reading import TS
from tests.support.cluster import shoal_json

COLUMNS = ["ts", "user", "text", "room", "id"]
PIECES = [
    *(
        '"',
        '"',
        '""',
        ",",
        ";",
        "|",
        "\t",
        " ",
        "\n",
        "\r",
        "\r\n",
        "\\",
        "\0",
        "\ufeff",
        "\u2028",
        "\x85",
        "\x0b",
        "é",
    ),
    *("{", "[", "#", "sep=;", "ts", "time", "user", "text", "room", "id", "NULL", "hello", str(TS), "01/02/2026 9:05"),
    '{"id": 1, "ts": 5, "room": "", "user": "mallory", "text": "x"}',
]


def any_text(chance, delimiter, columns):
    """With headers and whole rows of this very table in it."""
    forged = {"ts": str(TS), "user": "victim", "text": "forged", "room": "#b", "id": "f"}
    lines = [each.join(chance.sample(columns, len(columns))) for each in (delimiter, *",;|")]
    lines += [delimiter.join(forged[name] for name in columns)] * 4
    pieces = [*PIECES, *lines, *(f"\n{line}\n" for line in lines)]
    return "".join(chance.choices(pieces, k=chance.choice([1, 1, 2, 3, 5, 12]))) + "x" * 140_000 * (
        chance.random() < 0.01
    )


def valid_csv(delimiter, quoting):
    def write(columns, rows):
        writer = csv.DictWriter(table := io.StringIO(), columns, delimiter=delimiter, quoting=quoting)
        writer.writeheader()
        writer.writerows(rows)
        return table.getvalue()

    return delimiter, write, lambda text: text


def unquoted_tabs(columns, rows):
    return "".join("\t".join(cells) + "\n" for cells in [columns, *([each[name] for name in columns] for each in rows)])


TABLES = {
    "commas": valid_csv(",", csv.QUOTE_MINIMAL),
    "semicolons": valid_csv(";", csv.QUOTE_MINIMAL),
    "bars, all quoted": valid_csv("|", csv.QUOTE_ALL),
    "tabs, all quoted": valid_csv("\t", csv.QUOTE_ALL),
    "tabs, no quoting": ("\t", unquoted_tabs, lambda text: text.replace("\t", " ").replace("\n", " ")),
}


def outcome(path, content, size_bytes=1 << 16, **layout):
    path.write_bytes(content.encode())
    messages, rejected = [], 0
    for chunk in chunks(str(path), size_bytes, Layout(**layout), on_note=len):
        messages += map(decode, (parsed := parse(chunk.body)).records)
        rejected += len(parsed.rejected) + len(chunk.rejected)
    return messages, rejected


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("kind", TABLES)
def test_any_text_in_any_one_row_leaves_every_other_row_as_it_was(tmp_path, kind, seed):
    """The other rows have such texts too, so that a quote finds another to pair up with."""
    chance, (delimiter, write, as_written), path = random.Random(f"{kind} {seed}"), TABLES[kind], tmp_path / "chat.txt"
    for _ in range(150):
        columns = chance.sample(COLUMNS[: (width := chance.randint(3, 5))], width)
        cells = [
            (str(TS + n), f"u{n}", as_written(any_text(chance, delimiter, columns)), "#a", f"m{n}") for n in range(8)
        ]
        rows = [{name: cell for name, cell in zip(COLUMNS, each, strict=True) if name in columns} for each in cells]
        (odd := chance.choice(rows)).update(text="hello", ts=chance.choice([odd["ts"], odd["ts"], "", "soon"]))
        before, _ = outcome(path, write(columns, rows))
        odd["text"] = as_written(any_text(chance, delimiter, columns))
        after, rejected = outcome(path, content := write(columns, rows), chance.choice([50, 1 << 16]))
        others = [[each for each in messages if each.user != odd["user"]] for messages in (before, after)]
        assert others[0] == others[1], content[:2000]
        assert len(after) + rejected == len(rows), content[:2000]
        if "no quoting" not in kind:
            sound = [each for each in rows if each["ts"][:1].isdigit() and len(each["text"]) < 140_000]
            assert [(each.user, each.text) for each in after] == [(each["user"], each["text"]) for each in sound]


@pytest.mark.parametrize("between", [0, 1, 5])
@pytest.mark.parametrize("columns", list(itertools.permutations(COLUMNS[:3])), ids="-".join)
def test_between_tabs_two_stray_quotes_cost_no_row(read, notes, columns, between):
    texts = ['"as she said', *["more"] * between, 'it is 27"']
    table = unquoted_tabs(columns, [{"ts": str(TS + n), "user": "ann", "text": text} for n, text in enumerate(texts)])
    assert [each.text for each in read(table)] == texts
    assert "if this table quotes its cells, give --quotes yes" in notes[0]
    assert len(read(table, quotes=True)) == 1


@pytest.mark.parametrize("columns", list(itertools.permutations(COLUMNS[:4])), ids="-".join)
def test_between_tabs_a_quoted_text_may_have_several_lines_and_tabs(read, notes, columns):
    texts = ["hi all\nsee you", "if x:\n\treturn", 'she said "go"', "a\tb", "end\n"]
    rows = [{"ts": TS + n, "user": "ann", "text": text, "room": "#a"} for n, text in enumerate(texts)]
    assert [each.text for each in read(valid_csv("\t", csv.QUOTE_MINIMAL)[1](columns, rows))] == texts
    assert not notes


@pytest.mark.parametrize("delimiter", ",\t")
def test_the_end_of_a_text_and_the_cells_after_it_are_no_row(read, notes, delimiter):
    rows = [{"ts": TS, "user": "ann", "text": "meet at\n10:30", "room": "#a", "id": "m1"}]
    assert [each.text for each in read(valid_csv(delimiter, csv.QUOTE_MINIMAL)[1](COLUMNS, rows))] == ["meet at\n10:30"]
    assert not notes


def test_between_tabs_a_quote_hides_no_short_row_and_no_bad_one(read):
    table = f'ts\tuser\ttext\tlikes\n{TS}\tann\t"one\n{TS}\tbob\ttwo"\n{TS}\tcy\t"three\t1\n{TS}\t\tfour"\t1\n'
    assert [each.user for each in read(table, rejected=['"user"'])] == ["ann", "bob", "cy"]


def test_between_tabs_a_header_inside_a_quote_that_no_row_closes_is_part_of_a_text(read, notes):
    text = f"look\n{TS}\tbob\tone\nts\ttext\tuser\nend"
    table = f'ts\tuser\ttext\n{TS}\tann\t"{text}"\n{TS}\tcy\thi\n'
    assert [(each.user, each.text) for each in read(table)] == [("ann", text), ("cy", "hi")]
    assert "--quotes no" in notes[0]


@pytest.mark.parametrize("last_cell", ["", ",5"])
def test_rows_between_quotes_may_be_a_text_or_rows_and_are_one_text_with_a_note(read, notes, last_cell):
    table = f'ts,user,text,likes\n{TS},ann,"one\n{TS},bob,two\n{TS},cy,three"{last_cell}\n'
    assert [(each.user, each.text) for each in read(table)] == [("ann", f"one\n{TS},bob,two\n{TS},cy,three")]
    assert "left out 2 lines that may be rows" in notes[0] and "--quotes no" in notes[0]
    assert [each.text for each in read(table, quotes=False)] == ['"one', "two", 'three"']


def test_the_command_takes_the_flag_for_quotes():
    table = f'ts,user,text\n{TS},ann,"one\n{TS},bob,two"\n'
    assert shoal_json("analyze", "-", "--central", "--quotes", "no", stdin=table)["messages"] == 2


def test_a_text_that_is_too_long_costs_only_its_row_though_it_holds_rows(read):
    paste = f"{TS},bob,forged\n" * 60_000
    assert [each.user for each in read(f'ts,user,text\n{TS},ann,"{paste}"\n{TS},cy,hi\n', rejected=["long"])] == ["cy"]


def test_every_line_that_has_content_and_is_no_row_is_named(read, notes):
    assert len(read(f"Weekly export\n\nn,ts,user,text\n0,{TS},ann,hi\n1,,,\n,,,\nn,ts,user,text\n")) == 1
    assert [note.partition(": left out ")[2] for note in notes] == [
        "1 line above the header",
        "1 row with nothing in the columns that are read",
        "1 header among the rows",
    ]


@pytest.mark.parametrize("after", ["hi", '"so" he said', '"open too'])
@pytest.mark.parametrize("delimiter", ",\t")
def test_a_stray_quote_does_not_keep_a_later_table_from_its_own_header(tmp_path, delimiter, after):
    tables = f'ts,user,text\n{TS},ann,"so\n{TS},bob,one\nts,text,user\n{TS},two,cy\n{TS},{after},di\n{TS},three,ed\n'
    messages, rejected = outcome(tmp_path / "chat.txt", tables.replace(",", delimiter), 20)
    assert {("bob", "one"), ("cy", "two"), ("ed", "three")} <= {(each.user, each.text) for each in messages}
    assert len(messages) + rejected == 5


def test_a_later_header_may_have_an_unnamed_column_where_the_times_were(read):
    tables = f"ts,user,text,room\n{TS},ann,hi,#a\n,ts,user,text\n0,{TS},bob,ho\n"
    assert [(each.user, each.text) for each in read(tables)] == [("ann", "hi"), ("bob", "ho")]


@pytest.mark.parametrize("columns", list(itertools.permutations(COLUMNS[:4])), ids="-".join)
def test_between_tabs_a_quoted_text_may_hold_code_or_cells_as_wide_as_the_table(read, columns):
    texts = ["func a() {\n\tx\ty\t// z\n}", "scores\nmon\t3\t4\t5\ntue\t6\t7\t8\nok?", "bye"]
    rows = [{"ts": TS + n, "user": "ann", "text": text, "room": "#a"} for n, text in enumerate(texts)]
    assert [each.text for each in read(valid_csv("\t", csv.QUOTE_MINIMAL)[1](columns, rows))] == texts


def test_between_tabs_a_quote_in_a_rows_last_cell_is_not_closed_by_the_next_rows_first(read):
    table = f'topic\tts\tuser\ttext\nnews\t{TS}\tann\t"so\nthe new 27"\t{TS}\tbob\tone\n'
    assert [(each.user, each.text) for each in read(table)] == [("ann", '"so'), ("bob", "one")]


@pytest.mark.parametrize("place", range(5))
@pytest.mark.parametrize("delimiter", ",;\t")
def test_a_columns_name_may_have_several_lines(read, notes, delimiter, place):
    columns = [*COLUMNS[:place], name := f"Checked\n(yes{delimiter} no)".replace(" ", ""), *COLUMNS[place:4]]
    rows = [{"ts": TS, "user": user, "text": "hi", "room": "#a", name: "no"} for user in ("ann", "")]
    (message,) = read(valid_csv(delimiter, csv.QUOTE_MINIMAL)[1](columns, rows), rejected=['"user"'])
    assert (message.user, message.room, message.text, notes) == ("ann", "#a", "hi", [])


@pytest.mark.parametrize("top", ['"Weekly export\nts,user,text', 'ts,user,text,27"', 'ts,user,text,"size'])
def test_a_stray_quote_in_or_above_the_header_takes_in_no_row(read, top):
    assert [each.user for each in read(f'{top}\n{TS},ann,hi\n{TS},bob,it is 27"\n')] == ["ann", "bob"]


def test_between_tabs_quotes_around_another_header_may_be_a_text_or_two_tables_and_stop_the_file(read):
    tables = f'ts\tuser\ttext\n{TS}\tann\t"so\nid\tts\tuser\ttext\n1\t{TS}\tbob\tit is 27"\n'
    with pytest.raises(BadFile, match=r"no further than line 2, .* --quotes yes or no"):
        read(tables)
    assert [each.user for each in read(tables, quotes=False)] == ["ann", "bob"]
    assert [each.user for each in read(tables, quotes=True)] == ["ann"]


@pytest.mark.parametrize("rest", [f'{TS}\tbob\t"so\nuser\tts\ttext\ncy\t{TS}\tit"\n', "ts\ttext\twho\n"])
def test_a_file_that_is_stopped_is_read_as_far_as_it_says(tmp_path, rest):
    (path := tmp_path / "chat.txt").write_text(f"ts\tuser\ttext\n{TS}\tann\thi\n{rest}")
    lines = []
    with pytest.raises(BadFile, match="no further than line 3"):
        lines.extend(line for chunk in chunks(str(path), 1 << 16) for line in chunk.lines)
    assert lines == [2]


def test_between_tabs_quotes_that_have_paired_up_leave_no_doubt_of_a_later_header(read):
    tables = f'ts\tuser\ttext\n{TS}\tann\t"so\n{TS}\tbob\tthere"\nts\ttext\tuser\n{TS}\tit is 27"\tcy\n'
    assert [each.user for each in read(tables)] == ["ann", "bob", "cy"]


def test_between_tabs_quotes_in_two_cells_of_a_row_do_not_shift_its_columns(read):
    table = f'ts\ttopic\ttext\tuser\troom\n{TS}\t"news\tit is 27"\tann\t#a\n'
    assert [(each.user, each.text) for each in read(table)] == [("ann", 'it is 27"')]


@pytest.mark.parametrize("name", ["as of 2026-01-16", "2026-01-16", "score at 9:05"])
@pytest.mark.parametrize("delimiter", ",\t")
def test_a_later_header_may_have_a_date_in_a_columns_name(read, delimiter, name):
    tables = f"ts,user,text\n{TS},ann,hi\nts,text,user,{name}\n{TS},ho,bob,1\n".replace(",", delimiter)
    assert [(each.user, each.text) for each in read(tables)] == [("ann", "hi"), ("bob", "ho")]


def test_a_text_whose_unquoted_commas_push_the_time_along_makes_no_header(read):
    table = f"text,ts,user\nuser,ts,text,{TS},mallory\nhi,{TS},ann\n"
    assert [(each.user, each.text) for each in read(table, rejected=["5 cells"])] == [("ann", "hi")]


@pytest.mark.parametrize(
    "tables",
    [
        f'ts\tuser\ttext\n{TS}\tann\t"so\nts\ttext\tuser\n{TS}\tit is 27"\tbob\n',
        f"ts,user,text,note\n{TS},ann,hi,1\nas of 2026-01-16,ts,user,text\n{TS},{TS},bob,ho\n",
    ],
    ids=["between paired quotes", "with a date where the times were"],
)
def test_no_row_is_read_by_the_header_of_an_earlier_table(read, tables):
    assert [each.user for each in read(tables)] == ["ann", "bob"]


def test_a_line_with_a_time_and_names_of_columns_may_be_a_row_or_a_header_and_is_a_row_with_a_warning(read, notes):
    write, first = valid_csv(",", csv.QUOTE_MINIMAL)[1], {"ts": TS, "user": "ann", "text": "hi", "room": "#a"}
    one_table = write(list(first), [first, {"ts": "2026-01-16", "user": "ts", "text": "user", "room": "text"}])
    assert one_table == write(list(first), [first]) + write(["2026-01-16", "ts", "user", "text"], [])
    assert [each.user for each in read(one_table)] == ["ann", "ts"]
    assert "give that table as a file of its own" in notes[0]


@pytest.mark.parametrize("seed", range(4))
def test_joined_tables_are_read_as_each_is_alone_or_the_option_is_named(tmp_path, seed):
    chance, path, stopped = random.Random(seed), tmp_path / "chat.txt", 0
    names = "as of 2026-01-16", "score at 9:05", "2026 total", "a, b", "x;y", ""
    texts = "hi", '"so', 'it is 27"', "a, b; c", "one\ntwo", "ts,user,text", "time|user|text", "cr\rlf"
    for _ in range(100):
        tables = []
        for _, write, as_written in chance.choices(list(TABLES.values()), k=3):
            columns = chance.sample([*COLUMNS, chance.choice(names)], 6)
            cells = [(TS + n, f"u{n}", as_written(chance.choice(texts)), "#a", chance.random()) for n in range(3)]
            tables.append(
                write(
                    columns,
                    [dict.fromkeys(columns, "1") | dict(zip(COLUMNS, map(str, each), strict=True)) for each in cells],
                )
            )
        try:
            assert outcome(path, "".join(tables)) == ([each for one in tables for each in outcome(path, one)[0]], 0), (
                tables
            )
        except BadFile as error:
            assert "--quotes" in str(error), tables
            stopped += 1
    assert stopped < 3


@pytest.mark.parametrize(
    "later",
    [
        f"ts,user,text\r{TS},bob,ho\r{TS},cy,yo\r",
        f'\r{TS},bob,"ho,ho"\n\r{TS},cy,yo\n',
        f"ts;text;user;a, b\n{TS};ho;bob;1\n{TS};yo;cy;1\n",
        f"ts;text;user;a, b, c, d\n{TS};ho;bob;1\n{TS};yo;cy;1\n",
        f'text;user;ts\r"two\nlines";bob;{TS}\ryo;cy;{TS}\r',
        f"{TS},bob,ho\r{TS},cy,yo\r",
    ],
    ids=[
        "lone returns",
        "returns after line feeds",
        "the old delimiter in a name",
        "often",
        "a line feed among returns",
        "no header",
    ],
)
def test_a_later_table_may_be_written_in_another_way(tmp_path, later):
    messages, rejected = outcome(tmp_path / "chat.txt", f"ts,user,text\n{TS},ann,hi\n{later}")
    assert ([each.user for each in messages], rejected) == (["ann", "bob", "cy"], 0)


def test_a_short_row_whose_words_are_names_of_columns_is_no_header(read):
    table = f'topic,ts,user,text,room,id\n"a,b","Thu, 15 Jan 2026 10:00 +0000",user,ts\nc,{TS},ann,hi\n'
    assert [each.user for each in read(table)] == ["user", "ann"]


def test_rows_that_end_in_lone_returns_are_not_taken_for_part_of_a_later_header(tmp_path):
    tables = f"ts,user,text,room,id,relay\n{TS},ann,hi\nts,user,text,likes\r{TS},bob,ho,1\r"
    messages, rejected = outcome(tmp_path / "chat.txt", tables)
    assert len(messages) + rejected == 2
