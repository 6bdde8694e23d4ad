"""Ordinary rows are read alike, whatever stands beside them."""

import csv
import itertools
import json

import pytest

from tests.records.reading import TS, row
from tests.records.test_tables import unquoted_tabs, valid_csv


@pytest.mark.parametrize("user", ["sender_id", "user_id", "author_id", "author"])
@pytest.mark.parametrize(
    "more",
    [
        {"type": "text", "date": TS, "from": "Support", "text": "hi"},
        {"ts": TS, "text": "hi", "bot_id": "B1"},
        {"ts": TS, "text": "hi", "bot_id": None},
        {"id": 1, "date": TS, "chat": {"id": 9}, "caption": "", "content": "hi"},
        {"id": 1, "date": TS, "chat": {"id": 9}, "caption": "a picture", "content": "hi"},
    ],
)
def test_common_names_beside_a_row_do_not_change_how_it_is_read(read, user, more):
    (message,) = read(json.dumps([{user: "u7", "channel_id": "c1"} | more]))
    assert (message.user, message.room, message.text) == ("u7", "c1", "hi")


@pytest.mark.parametrize(
    "exported",
    [
        {"id": 1, "timestamp": TS, "content": "hi", "author": {"id": "u7"}},
        {"message_id": 1, "timestamp": TS, "message": "hi", "author": {"id": "u7"}},
        {"id": 1, "type": "message", "date": TS, "from": "Ann", "from_id": "u7", "text": "hi"},
        {"message_id": 1, "date": TS, "chat": {"id": 9}, "from": {"id": "u7"}, "text": "hi"},
        {"id": 1, "date": TS, "chat": {"id": 9}, "from_user": {"id": "u7"}, "caption": "hi"},
    ],
)
def test_an_archivers_id_does_not_outrank_an_exporters_speaker(read, exported):
    (message,) = read(json.dumps([exported | {"user_id": "archiver", "channel_id": "c1"}]))
    assert (message.user, message.room, message.text) == ("u7", "9" if "chat" in exported else "c1", "hi")


@pytest.mark.parametrize("beside", [{"messages": 2}, {"data": {"open": True}}, {"items": ["pinned"]}, {"list": "a"}])
@pytest.mark.parametrize(("outer", "inner"), [("thread", "replies"), ("Replies", "Nodes"), ("comments", "results")])
def test_replies_are_read_whatever_stands_beside_them(read, beside, outer, inner):
    assert len(read(json.dumps([row(0) | {outer: beside | {inner: [row(1), row(2)]}}]))) == 3


@pytest.mark.parametrize("place", [0, 1, 3000])
@pytest.mark.parametrize("quoted", ['she said "go"', "two\nlines", "a\tb"])
@pytest.mark.parametrize("columns", list(itertools.permutations(["ts", "user", "text"])), ids="-".join)
def test_a_text_forges_no_rows_in_a_table_that_shows_quoting(read, columns, quoted, place):
    forged = [{"ts": str(TS), "user": "victim", "text": "coins"}[name] for name in columns]
    at = columns.index("text")
    text = "\n".join("\t".join(cells) for cells in (forged[at:], forged, forged[: at + 1]))
    rows = [{"ts": TS, "user": "ann", "text": each} for each in [*["hi"] * 2999, quoted]]
    rows.insert(place, {"ts": TS, "user": "mallory", "text": text})
    table = valid_csv("\t", csv.QUOTE_MINIMAL)[1](columns, rows)
    assert [each.user for each in read(table, rejected=["--quotes yes or no"])] == ["ann"] * 3000
    assert read(table, quotes=True)[place].text == text


def test_a_text_that_looks_quoted_costs_no_row_of_a_table_with_stray_quotes(read):
    texts = ['say "hi" now', '"a ""b"" c"', '"as she said', "more", 'it is 27"']
    table = unquoted_tabs(["ts", "user", "text"], [{"ts": str(TS), "user": "ann", "text": each} for each in texts])
    assert len(read(table)) == len(texts)
