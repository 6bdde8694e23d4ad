"""A sealed object's two formats hold the same records, and give the same tables."""

import os
import subprocess
import sys

import msgspec
import numpy as np
import pytest
import zstandard

from shoal.native import blobs
from shoal.records import columnar
from shoal.records.record import Heard, Message, Stamp, decode, encode, stable_hashes
from shoal.records.sightings import sighted
from shoal.records.table import Table
from shoal.refresh.work.prepared import draws_of, unmade
from shoal.windows.seal.contents import ALL, Only, digest_of, records_in, stored, unpacked_size
from shoal.windows.settings import Window
from tests.native.columnar import assert_same_table

WINDOW = Window(0, 10)
MESSAGES = [Message(f"u{n % 40}", str(n), 1500 + n / 8, f"#{n % 7}", f"line {n % 90} of chat") for n in range(900)]
NEW = [sighted(each, [(f"r{n}", each.ts + n) for n in range(3)]) for each in MESSAGES]
OLD, OTHERS = list(map(encode, MESSAGES)), [encode(Heard("r0", 1500.0)), encode(Stamp(1, "r0", 1500.0, 2))]
KINDS = {"new": (NEW, 2), "few": (NEW[:50], 1), "old": (OLD, 1), "mixed": (OLD[:300] + NEW[300:], 2)}
FILTERS = [
    (ALL, lambda each: True),
    (Only(rooms=frozenset({"#1", "#9"})), lambda each: each.room == "#1"),
    (Only(frozenset({"u1", "u2"}), frozenset({"#1"})), lambda each: each.user in ("u1", "u2") and each.room == "#1"),
    (Only(None, frozenset({"#1"}), frozenset({"u3"})), lambda each: each.user == "u3" or each.room == "#1"),
    (Only(frozenset()), lambda each: False),
]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("only", "passes"), FILTERS)
def test_a_reader_gets_just_the_messages_that_it_asks_for(kind, only, passes):
    records, format_ = KINDS[kind]
    sealed = stored(WINDOW, blobs.ordered(b"".join(records + OTHERS)))
    assert msgspec.msgpack.decode(zstandard.decompress(sealed))[0] == format_
    assert unpacked_size(sealed) == pytest.approx(len(records_in(sealed)), rel=0.1)
    wanted = sorted(record for record in records if passes(decode(record)))
    assert blobs.split(records_in(sealed, only)) == OTHERS + wanted

    shard_of = draws_of(stable_hashes(decode(record).user for record in wanted)) % 4
    tables, stubs = unmade(sealed, 4, True, only).tables(), unmade(sealed, 4, False, only).stubs()
    for shard in range(4):
        own = [wanted[row] for row in np.flatnonzero(shard_of == shard)]
        assert_same_table(tables[shard].table, Table.of(own))
        assert stubs[shard].records(np.arange(len(stubs[shard].ts))) == own
    assert [encode(each) for table in tables for each in (*table.heard, *table.stamps)] == OTHERS


def test_an_object_without_sightings_has_the_bytes_that_earlier_releases_gave_it():
    earlier = zstandard.compress(msgspec.msgpack.encode([1, WINDOW, sorted(OLD)]), 1)
    assert stored(WINDOW, blobs.ordered(b"".join(OLD))) == earlier


def digest_here():
    return digest_of(stored(WINDOW, blobs.ordered(b"".join(NEW))))


def test_every_process_makes_the_same_bytes():
    script = "from tests.windows.test_columns import digest_here; print(digest_here())"
    elsewhere = subprocess.check_output([sys.executable, "-c", script], env=os.environ | {"PYTHONHASHSEED": "7"})
    assert elsewhere.decode().strip() == digest_here()


@pytest.mark.parametrize("cores", [2, 3, 8])
def test_any_number_of_cores_makes_the_same_bytes(cores, monkeypatch):
    alone = digest_here()
    monkeypatch.setattr(columnar, "LEAST_SHARED_BYTES", 0)
    monkeypatch.setattr(columnar, "cores_in_use", lambda: cores)
    assert digest_here() == alone


def test_a_dictionary_goes_on_past_what_it_remembers():
    texts = (" ".join(f"{number % 600_000:x}" for number in range(at, at + 5000)) for at in range(0, 1_200_000, 5000))
    ordered = blobs.ordered(
        b"".join(sighted(Message("u", str(n), 0, "", text), [("r", 1500)]) for n, text in enumerate(texts))
    )
    assert records_in(stored(WINDOW, ordered)) == ordered
