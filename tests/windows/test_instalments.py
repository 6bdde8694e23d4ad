import io
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.native import blobs
from shoal.native.copies import RecordSet
from shoal.records.record import Alias, Heard, Message, encode
from shoal.records.sightings import sighted, united
from shoal.records.table import UNREAD
from shoal.refresh.work import prepared_parts
from shoal.refresh.work.prepared import unmade
from shoal.refresh.work.prepared_parts import has_same_records, joined, prepare_part
from shoal.windows.seal.union import Union
from shoal.windows.settings import Settings, Window

SETTINGS, WINDOW = Settings(lanes=1), Window(0, 10)


def batches_of(random, count):
    """Messages keep being sighted again, whole or as notes, which may come first. One name floods."""
    held, batches = RecordSet(), []
    for number in range(count):
        records = [encode(Heard(f"r{number % 7}", 1500.0)), encode(Alias(f"g{number}", 1501.0, "u1"))]
        records.append(encode(Message("old", str(number % 5), 1502.0, "#a", "from an earlier level")))
        for said in random.choices(range(12_000), k=random.choice([0, 5, 400])):
            user = "flood" if said % 2 else f"u{said % 90}"
            message = Message(user, str(said), 0.0, "#a", f"word{said % 11} and word{said}")
            records.append(sighted(message, [(f"r{random.randrange(7)}", 1500 + random.randrange(9000) / 1000)]))
        blob = united(b"".join(records), SETTINGS.window_s)
        batches.append(blobs.listed(held.noted(blob) if random.random() < 0.7 else blob))
        held.hold(blob)
    return random.sample(batches, count)


def rows_of(loaded):
    [(table, heard, stamps, presences)] = loaded
    words = np.split(table.words, table.word_starts[1:-1])
    rows = ((table.record(i), table.names[table.user[i]], table.text[i], words[i].tolist()) for i in range(len(table)))
    return sorted(rows), heard, stamps, presences[:]


async def run(work):
    return work()


@pytest.mark.parametrize(("seed", "shards", "most_unmade"), [(0, 1, 0), (1, 3, 0), (2, 4, 4000)])
async def test_instalments_give_the_same_object_and_tables_as_the_whole(seed, shards, most_unmade, monkeypatch):
    monkeypatch.setattr(prepared_parts, "MOST_UNMADE_BYTES", most_unmade)
    batches = batches_of(random := Random(seed), 60)
    whole, lacking, in_parts = (Union(WINDOW, SETTINGS, io.BytesIO) for _ in range(3))
    whole.add(batches, frozenset())
    lacking.add(sorted(batches, key=len)[:-1], frozenset())
    instalments = []
    for batch in batches:
        in_parts.add([batch], frozenset())
        instalments += [in_parts.cut() for _ in range(random.choice([0, 0, 0, 1, 2]))]
    last, promised = in_parts.cut_last()
    assert (packed := whole.pack()) == in_parts.pack() == promised._replace(main=packed.main)

    prepared = joined([await prepare_part(SimpleNamespace(run=run), each, shards) for each in (*instalments, last)])
    assert sum(len(each.replaced) for each in instalments) > 8 * 500
    assert any((each.table.text == UNREAD).any() for each in prepared.tables())
    for shard in range(shards):
        assert rows_of(prepared.tables(shard, shards)) == rows_of(
            unmade(packed.main, shards, True).tables(shard, shards)
        )
    assert has_same_records(prepared, packed.main)
    assert not has_same_records(prepared, lacking.pack().main)
