"""Columns give back the very records that they were made from, and the same table as those do."""

import contextlib

import numpy as np

from shoal.native import blobs, joining, keywords, splitting
from shoal.records.columnar import Columnar, split
from shoal.records.record import Message, decode, fold, stable_hash
from shoal.records.table import Table
from tests.native.scanning import some_chat
from tests.native.uniting import records_of, some_reports


def some_sighted(rng, others):
    reports = some_reports(rng, others)
    for number in range(20):
        text = " ".join(some_chat(rng)[: rng.choice((1, 2, 5, 999))] for _ in range(rng.choice((1, 1, 2, 5))))
        nick = rng.choice(("", "", "Ann", "ǅß", some_chat(rng)[:9]))
        body = Message(rng.choice("abc"), str(number), 0.0, rng.choice(("", "#a", "#b" * 20)), text, nick)
        reports.append((body, rng.randrange(3), 1.8e9 + rng.choice((0, number, 0.5, 1e-5))))
    return sorted(records_of(reports))


def assert_same_table(table, plain):
    assert table.names == plain.names
    for column in "user", "id", "ts", "room", "text", "word_starts", "words":
        assert np.array_equal(getattr(table, column), getattr(plain, column)), column
    assert table.records(np.arange(len(table))) == plain.records(np.arange(len(plain)))


def check_columnar(rng, others, damaged):
    records = some_sighted(rng, others)
    before, size, streams = split(ordered := blobs.ordered(b"".join(others + records)))
    columns = Columnar(size, streams)
    assert columns.records(np.ones(len(records), np.bool_), before) == ordered

    wanted = np.array([rng.random() < 0.7 for _ in records])
    chosen = [record for record, is_wanted in zip(records, wanted, strict=True) if is_wanted]
    assert_same_table(Table.of_columnar(columns, wanted), Table.of(chosen))
    nicks = [decode(record).nick for record in records]
    assert columns.nick.hashes[columns.nick.entries].tolist() == [stable_hash(decode(each).shown) for each in records]
    assert columns.nick.folded_hashes()[columns.nick.entries].tolist() == [stable_hash(fold(each)) for each in nicks]

    with contextlib.suppress(ValueError):
        if found := split(broken := damaged(rng, ordered)):
            _check_lossless(found, broken)
    _, plain = splitting.split(ordered)
    for place in rng.sample(range(len(plain)), 4):
        with contextlib.suppress(ValueError):
            broken = (*plain[:place], damaged(rng, plain[place] + b"\xff"), *plain[place + 1 :])
            joining.records(broken, wanted, rng.choice((size, size, rng.randrange(size))), b"")
    with contextlib.suppress(ValueError):
        piece, rows = columns.piece, np.flatnonzero(wanted)
        codes, out = (damaged(rng, each + b"\xff") for each in piece.codes), np.empty((2, len(rows)), np.int64)
        keywords.of_pieces(piece.letters, piece.starts, *codes, columns.piece_counts, rows, *out, [])


def _check_lossless(found, blob):
    columns = Columnar(found.size, found.streams)
    try:
        assert columns.records(np.ones(len(columns), np.bool_), found.others) == blob
    except ValueError as error:
        raise AssertionError("what was split cannot be joined") from error
