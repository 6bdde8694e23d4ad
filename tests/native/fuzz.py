"""Random and damaged input for the native modules, with every answer checked against plain Python.

python -m tests.native.fuzz --rounds 100000 --seed 1
"""

import argparse
import contextlib
import json
import random
from collections import defaultdict

import msgspec
import numpy as np

from shoal.native import blobs
from shoal.native.copies import RecordSet, distinct
from shoal.native.lines import count_line_feeds
from shoal.records.fact_columns import FactColumns
from shoal.records.facts import Family, values_in
from shoal.records.marks import mark_for
from shoal.records.parse import parse
from shoal.records.readers.layout import PADDING
from shoal.records.record import PRESENCE_PREFIX, Heard, Message, Presence, Stamp, decode, encode, stable_hash
from shoal.records.table import Table
from shoal.windows.rows import rows_of, times_of
from tests.native import reference
from tests.native.columnar import check_columnar
from tests.native.counting import check_counting
from tests.native.majorities import check_fingerprint, check_majorities, check_sharing
from tests.native.scanning import check_table, some_chat
from tests.native.uniting import check_uniting, record_of

ALPHABETS = [
    "abcXYZ 019",
    'a"\\/\b\f\n\r\t\x00\x1f\x7f!#',
    "ПриветΣςẞßİǅéE\u0301\u0323\u0345",
    "日本語ｶﾞﾟ㎒ﷺ한\u1112\u1161\u11ab\u3131\u314f",
    "😀👩\u200d❤\ufe0f𝐀\U0001e030\U0010ffff\u07ff\u0800\uffff",
    "कि्षक़\u09c7\u09be\u0e33ก้\u0f73",
]
ODD_VALUES = """null true false nul tru [] {} [1,{"a":[null,"\\u00e9"]}] [1,] {"a"} {"a":1,} "" 0 -0 -0.0 00 01 -
1. .5 1e 1e3
1E+3 1e-3 1.5 -7 7.0 1e999 -1e999 1e-999 9007199254740992.0 9007199254740993 18446744073709551616 1767225612400
1767225612.4001234 1767225612400.25 0.00000000000000000001 123456789012345678901234567890 100000000000 "1767225612.4"
"2026-01-01T00:00:12.4Z" "2026-01-01T05:30:12+05:30" "01/02/2026" "\\ud800" "\\udc00" "\\ud83d\\ude00" "\\ud83d\\u0041"
"\\ud83dx" "\\u00g0" "\\x" NaN""".split()  # noqa: SIM905
JOIN = "id", "ts", "room", "user", "kind", "relay"
JUNK = [
    *(bytes([byte]) for byte in b'"\\{}[],: \t\r\n\x00\x0b\x0c0-.eu'),
    *map(bytes.fromhex, ("efbbbf", "80", "c0af", "c3", "e08080", "eda080", "f0808080", "f4908080", "f09f98", "ff")),
]


def some_text(rng):
    letters = "".join(rng.sample(ALPHABETS, rng.choice((1, 1, 2))))
    size = rng.choice((255, 256, 1024, 1025)) if rng.random() < 0.01 else rng.randrange(rng.choice((4, 12, 40)))
    if rng.random() < 0.05:
        return "".join(chr(rng.choice((rng.randrange(0xD800), rng.randrange(0xE000, 0x20000)))) for _ in range(size))
    return "".join(rng.choices(letters, k=size))


def some_value(rng, field):
    if rng.random() < 0.05:
        return rng.choice([*ODD_VALUES, "9" * 1024, "9" * 1025])
    if field == "kind" and rng.random() < 0.8:
        return rng.choice(('"join"', '"part"', '"JOIN"', '" P\\u0061rt"', '"message"', '"joins"'))
    if field == "tags" and rng.random() < 0.9:
        return f"[{rng.choice((',', ' , ')).join(some_value(rng, 'tag') for _ in range(rng.choice((0, 1, 1, 3, 60))))}]"
    if field in ("ts", "created") and rng.random() < 0.3:
        day, fraction = rng.choice(("2026-01-31", "2026-02-30", "1970-01-01", "5138-11-16")), str(rng.getrandbits(64))
        fraction = rng.choice(("", ".", f".{fraction[: rng.randrange(1, 17)]}"))
        zone = rng.choice(("", "Z", "Z", "z", "+01:00", "-0530", "+00", "+1", "Z1", "+24:00", "+000001", " UTC"))
        clock = rng.choice(("T00:00:0", "T09:46:4", " 09:46:4", "T09:46:6")) + rng.choice("012")
        return f'"{day}{clock}{fraction}{zone}"'
    if field in ("ts", "created"):
        return f"{rng.uniform(1.7e9, 1.7e9 + 500):.{rng.randrange(11)}f}"
    return json.dumps(rng.choice(("r1", "r2", some_text(rng))), ensure_ascii=rng.random() < 0.5)


def damaged(rng, data):
    at = rng.randrange(len(data) + 1)
    return data[:at] + rng.choice([b"", rng.randbytes(1), *JUNK]) + data[at + rng.choice((0, 0, 1, 2, 1000)) :]


def some_line(rng):
    usual = rng.choice([("id", "ts", "room", "user", "text", "relay")] * 4 + [("ts", "user", "same_as"), JOIN])
    fields = [field for field in usual if rng.random() < 0.98]
    fields += rng.choices(("kind", "tags", "created", "via"), k=rng.choice((0, 0, 1, 4)))
    fields += rng.sample(("nick", "same_as", "text", "id", "other", "\\u0075ser"), rng.choice((0, 0, 0, 1, 2)))
    rng.shuffle(fields)
    space = rng.choice(("", "", " ", "\t \r"))
    pairs = (f'{space}"{field}"{space}:{space}{some_value(rng, field)}{space}' for field in fields)
    line = f"{space}{{{','.join(pairs)}}}{space}".encode()
    while rng.random() < 0.25:
        line = damaged(rng, line)
    return line


def check_parsing(body):
    parsed, (accepted, rejected) = parse(body, refuses_padding=True), reference.parse(body)
    assert parsed.rejected == rejected, (body, set(parsed.rejected) ^ set(rejected))
    assert parsed.records == [encode(record) for _, record, _ in accepted], body
    assert count_line_feeds(body, 3, len(body) - 9) == body.count(b"\n", 3, len(body) - 9)
    assert parsed.blob == b"".join(parsed.records)
    assert list(zip(parsed.lines, parsed.relays, strict=True)) == [(line, relay) for line, _, relay in accepted]
    for row, (_, record, _) in zip(parsed.rows, accepted, strict=True):
        assert (row["name_hash"], row["ts"]) == (stable_hash(record.user), record.ts)
        assert not isinstance(record, Message) or row["id_hash"] == stable_hash(record.id)
    return parsed


def check_trimming(rng):
    """A padded line reads as the trimmed one does, or is rejected as it is."""

    def padded():
        return "".join(rng.choices(PADDING + "\u00e0\u2003x", k=rng.randrange(4))) + some_text(rng)[: rng.randrange(3)]

    fields = rng.choice((("id", "room", "user", "relay", "nick"), ("user", "same_as", "relay")))
    line = {field: padded() + padded() for field in fields}
    rest = {"ts": 5} | ({"text": padded()} if "id" in line else {})
    clean = {field: value.strip(PADDING) for field, value in line.items()}
    parsed, expected = parse(json.dumps(line | rest).encode()), check_parsing(json.dumps(clean | rest).encode())
    assert (parsed.records, parsed.relays, parsed.rejected) == (expected.records, expected.relays, expected.rejected)


def check_dealing(parsed, lanes):
    windows = (parsed.name_hash % np.uint64(lanes)).view(np.int64), parsed.spans(150)
    hands, sighted = defaultdict(bytes), {}
    for lane, slot, record, relay in zip(*windows, parsed.as_saved(), parsed.relays, strict=True):
        hands[lane, slot] += record
        if not record.startswith(PRESENCE_PREFIX):
            sighted[lane, slot, relay] = None
    assert parsed.deal(*windows) == (list(hands.items()), [each for each in sighted if each[2]])
    for saved, record, relay in zip(parsed.as_saved(), parsed.records, parsed.relays, strict=True):
        each = decode(record)
        assert saved == (record_of(each, [(mark_for(relay), each.ts)]) if isinstance(each, Message) else record)


def check_blobs(rng, records):
    stamps = [encode(Stamp(rng.getrandbits(bits), "r", 5.0)) for bits in (7, 8, 16, 32, 64)]
    records = rng.choices([*records, *stamps, encode(Heard("", 0.0))], k=rng.randrange(3 * len(records) + 1))
    blob, known, ordered = b"".join(records), records[: rng.randrange(len(records) + 1)], sorted(set(records))
    assert (blobs.split(blob), blobs.count([blob, blob])) == (records, 2 * len(records))
    assert times_of(blob).tolist() == [decode(record).ts for record in records]
    assert blobs.listed(blob) == msgspec.msgpack.encode(records)
    assert blobs.unlisted(blobs.listed(blob)) == blob
    assert blobs.ordered(blob) == b"".join(ordered)
    prefix = (rng.choice([*records, b""]) + b"\x00")[: rng.choice((0, 1, 2, 4, 1000))]
    assert blobs.starting_with(b"".join(ordered), prefix) == b"".join(r for r in ordered if r.startswith(prefix))
    assert distinct(blob) == b"".join(dict.fromkeys(records))
    seen = RecordSet()
    seen.add(b"".join(known))
    assert len(seen) == len(set(known))
    others = b"".join(record for record in dict.fromkeys(records) if record not in known)
    assert (seen.lacking(blob), seen.meet(blob), seen.meet(blob), seen.lacking(blob)) == (others, others, b"", others)
    assert (seen.add(blob), seen.lacking(blob), len(seen)) == (b"", b"", len({*known, *records}))

    broken = damaged(rng, blob)
    for call in (blobs.split, blobs.rows, blobs.listed, blobs.ordered, distinct, seen.lacking, seen.add):
        with contextlib.suppress(ValueError):
            call(broken)
    with contextlib.suppress(ValueError):
        blobs.starting_with(broken, prefix)
    with contextlib.suppress(ValueError):
        blobs.unlisted(damaged(rng, blobs.listed(blob)))


def check_tables(rng, records):
    records = [*records, *(encode(Message(rng.choice("ab"), "1", 5.0 * at, "#r", some_chat(rng))) for at in range(8))]
    rng.shuffle(records)
    check_table(records)
    with contextlib.suppress(ValueError):
        Table.of_blob(damaged(rng, damaged(rng, b"".join(records))))


def check_nicks(rng, records):
    messages = [record for record in records for _ in range(rng.randint(1, 3)) if isinstance(decode(record), Message)]
    blob = b"".join(messages)
    shown = {(each.user, each.nick) for each in map(decode, messages) if each.nick}
    ids = np.frombuffer(blobs.sent_as_hashes(blob), np.uint64).tolist()
    assert ids == [stable_hash(each.sent_as) for each in map(decode, blobs.split(blob)) if isinstance(each, Message)]
    assert blobs.nicks(b"".join(records)) == blobs.nicks(blob) == shown
    with contextlib.suppress(ValueError):
        blobs.nicks(damaged(rng, blob))


def check_facts(rng, records):
    expected = []
    for row, each in enumerate(map(decode, records)):
        expected += [(row, Family.ROOM, stable_hash(each.room))] if isinstance(each, Presence) else []
        for family, values in values_in(getattr(each, "shown", "")).items():
            expected += [(row, family, int(it) if family == Family.CREATED else stable_hash(it)) for it in values]
    assert list(zip(*(each.tolist() for each in FactColumns.of(b"".join(records))), strict=True)) == expected
    with contextlib.suppress(ValueError):
        FactColumns.of(damaged(rng, b"".join(records)))


def check_rows(rng, records):
    records = [*records, encode(Heard("r", 1.0))]
    blob = b"".join(records)
    found = [(blob[row["start"] :][: row["size"]], row["ts"], row["name_hash"]) for row in rows_of(blob)]
    decoded = zip(records, map(decode, records), strict=True)
    assert found == [(raw, each.ts, stable_hash(each.user) if hasattr(each, "user") else 0) for raw, each in decoded]
    with contextlib.suppress(ValueError):
        blobs.rows(damaged(rng, blob))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    rng, accepted, rejected = random.Random(arguments.seed), 0, 0
    for _ in range(arguments.rounds):
        parsed = check_parsing(b"\n".join(some_line(rng) for _ in range(rng.choice((1, 1, 3, 60)))))
        check_dealing(parsed, rng.choice((1, 12, 400)))
        check_trimming(rng)
        check_blobs(rng, parsed.records)
        check_nicks(rng, parsed.records)
        check_facts(rng, parsed.records)
        check_rows(rng, parsed.records)
        check_tables(rng, parsed.records)
        check_uniting(rng, parsed.records, damaged)
        check_columnar(rng, parsed.records, damaged)
        if rng.random() < 0.1:
            check_counting(rng.randrange(2**32))
            check_sharing(rng)
            check_fingerprint(rng)
            check_majorities(rng, damaged)
        accepted, rejected = accepted + len(parsed.rows), rejected + len(parsed.rejected)
    print(f"{accepted} lines accepted and {rejected} rejected, as in plain Python")


if __name__ == "__main__":
    main()
