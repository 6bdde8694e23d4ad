"""One odd row, at any place in any kind of export, changes nothing about the other rows."""

import json
import random

import pytest

from shoal.records.parse import parse
from shoal.records.readers.files import chunks
from shoal.records.record import Message, decode
from tests.support.cluster import rig, shoal, shoal_json

START, ROWS = 1_768_471_200, 40
FOUND = "odd"  # every odd row that can be read has this in its user


def slack(n):
    return {"type": "message", "user": f"U{n % 7}", "text": f"line {n}", "ts": f"{START + n}.000100"}


def own(n):
    return {"id": f"m{n}", "ts": START + n, "room": "#a", "user": f"u{n % 7}", "text": f"line {n}"}


def discord(n):
    return {
        "id": str(n),
        "timestamp": START + n,
        "content": f"line {n}",
        "author": {"id": str(n % 7), "name": f"n{n % 3}"},
    }


def youtube(n):
    author = {"name": f"n{n % 3}", "id": f"UC{n % 7}"}
    return {"message_id": f"c{n}", "message": f"line {n}", "timestamp": (START + n) * 10**6, "author": author}


def telegram(n):
    return {
        "id": n,
        "date_unixtime": str(START + n),
        "from": f"n{n % 3}",
        "from_id": f"user{n % 7}",
        "text": ["line ", f"{n}"],
    }


def matrix(n):
    event = {"type": "m.room.message", "sender": f"@u{n % 7}:x", "origin_server_ts": (START + n) * 1000}
    return event | {"event_id": f"${n}", "content": {"body": f"line {n}"}}


def listed(items):
    return "[\n" + ",\n".join(items) + "\n]"


JSON_KINDS = {
    "own.jsonl": (own, "\n".join),
    "no-ids.jsonl": (slack, "\n".join),
    "youtube.jsonl": (youtube, "\n".join),
    "general/2026-01-15.json": (slack, listed),
    "youtube.json": (youtube, lambda items: f"[{','.join(items)}]"),
    "discord.json": (discord, lambda items: f'{{"channel": {{"id": "8", "name": "a"}},\n"messages": {listed(items)}}}'),
    "telegram.json": (
        telegram,
        lambda items: f'{{"chats": {{"list": [{{"messages": {listed(items)}, "name": "a"}}]}}}}',
    ),
    "element.json": (matrix, lambda items: f'{{\n "room_name": "a", "messages": {listed(items)}}}'),
    "rooms.json": (slack, lambda items: f'{{"lobby": {listed(items)}}}'),
}
CSV_KINDS = {"chat.csv": ",", "chat.tsv": "\t", "chat.txt": ";"}
KINDS = [*JSON_KINDS, *CSV_KINDS]


def as_odd(value, key=""):
    if isinstance(value, dict):
        return {name: as_odd(inner, f"{key}.{name}") for name, inner in value.items()}
    return FOUND + value if key in (".user", ".author.id", ".author.name", ".from", ".from_id", ".sender") else value


def without_one(row):
    for key, inner in row.items():
        yield {name: value for name, value in row.items() if name != key}
        yield from (
            row | {key: other}
            for other in (None, {"x": 1}, [[]], *(without_one(inner) if isinstance(inner, dict) else ()))
        )


def odd_items(row):
    """As JSON text. Some are messages, and some are not."""
    more = [{"id": "x"}, {"room": "#b"}, {"channel": "C1", "room": {"id": "R1"}}, {"relay": "r"}, {"unused": "\ud83d"}]
    more += [{"unused": float("nan")}, {"unused": "x" * 1_100_000}, {"blocks": [{"x": n} for n in range(3000)]}]
    more += [{"text": "\ude00 cut"}, {"messages": []}, {"data": [{"x": 1}]}]
    others = [{"ts": START, "user": FOUND, "same_as": f"{FOUND}2"}, {"rooms": [{"name": "#a"}]}, {}, [], 7, None, "x"]
    others += [as_odd(each(99)) for each in (own, slack, discord)]
    texts = map(json.dumps, [*without_one(row), *(row | each for each in more), *others])
    raw = ["1e" + "9" * 20, "9" * 5000, '"caf\udce9"', "[" * 3000 + "]" * 3000]
    return [*texts, *(f'{json.dumps(row)[:-1]}, "unused": {each}}}' for each in raw)]


ODD_LINES = ["", "hello", "[", "{", '{"event": "ready", "messages": [', '{"text": "cut', "<html>", "\0\0", "# note"]
ODD_CELLS = [
    [f"{START}", FOUND, text]
    for text in ('"never closed', 'ends in 27"', '"two\nlines"', '"x\n{y"', "caf\udce9", "x" * 200_000)
] + [
    ["soon", FOUND, "x"],
    ["01/02/2026 9:05", FOUND, "x"],
    [f"{START}", "", "x"],
    [f"{START}"],
    [*"12345"],
    ["ts", "user", "text"],
    [],
]


def export(kind, odd=None, place=0):
    if kind in JSON_KINDS:
        row, wrap = JSON_KINDS[kind]
        items = [json.dumps(row(n)) for n in range(ROWS)]
    else:
        inches = '"' if kind == "chat.tsv" else '" wide'  # in CSV a quote at a cell's end validly closes a stray one
        items = [
            CSV_KINDS[kind].join((f"{START + n}", f"u{n % 7}", f"line {n}{inches * (n % 9 == 8)}")) for n in range(ROWS)
        ]
        wrap = lambda rows: "\n".join([CSV_KINDS[kind].join(("ts", "user", "text")), *rows])  # noqa: E731
    items[place:place] = [] if odd is None else [odd]
    return (wrap(items) + "\n").encode(errors="surrogateescape")


def oddities(kind):
    if kind in CSV_KINDS:
        return [CSV_KINDS[kind].join(cells) for cells in ODD_CELLS]
    return odd_items(as_odd(JSON_KINDS[kind][0](99))) + ODD_LINES * kind.endswith(".jsonl")


def written(folder, kind, content):
    (path := folder / kind).parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    return path


def usual_messages(path):
    """And how many other rows were counted or rejected."""
    records, rejected = [], 0
    for chunk in chunks(str(path), 1 << 20, on_note=lambda _: None):
        records += map(decode, (parsed := parse(chunk.body)).records)
        rejected += len(parsed.rejected) + len(chunk.rejected)
    usual = [each for each in records if FOUND not in each.user]
    assert all(isinstance(each, Message) for each in usual)
    return sorted(usual, key=lambda each: each.ts), len(records) - len(usual) + rejected


@pytest.mark.parametrize("kind", KINDS)
def test_the_other_rows_are_read_exactly_as_before(tmp_path, kind):
    chance = random.Random(kind)
    expected, others = usual_messages(written(tmp_path, kind, export(kind)))
    assert (len(expected), others) == (ROWS, 0)
    for odd in oddities(kind):
        for place in (0, chance.randrange(1, ROWS), ROWS):
            messages, others = usual_messages(written(tmp_path, kind, export(kind, odd, place)))
            assert messages == expected, f"{odd[:100]!r} at {place}"
            is_no_row = odd.replace(";", ",").replace("\t", ",") in ("", "ts,user,text") or "m.room" in str(
                export(kind)
            )
            assert others == 1 or (is_no_row and not others), f"{odd[:100]!r} at {place}"


def test_every_command_reads_them_so(tmp_path):
    chance, expected, folder = random.Random(1), set(), tmp_path / "odd"
    for kind in (each for each in KINDS if not each.endswith(".txt")):
        for copy in range(3):
            name = f"#{kind.replace('/', '-')}{copy}/{kind}"
            expected.update(usual_messages(written(folder, name, export(kind)))[0])
            written(
                folder, name, export(kind, chance.choice(oddities(kind)), chance.choice([0, chance.randrange(ROWS)]))
            )
    with rig(3, clock=float(START)) as cluster:
        shoal("send", folder, "--cluster", cluster.directory, status=1)
        cluster.close_through(START + 900)
        saved, result = cluster.messages(START, START + 900), cluster.query(START, START + 900)
    usual = {
        (each["user"], each["id"], each["ts"], each["room"], each["text"])
        for each in saved
        if FOUND not in each["user"]
    }
    assert usual == {(each.user, each.id, each.ts, each.room, each.text) for each in expected}
    for where in (["--central"], []):
        analysed = shoal_json("analyze", folder, *where)
        assert (analysed["messages"], analysed["users"]) == (result["messages"], result["users"])
