"""What a node keeps between reads gives what reading afresh would, and stays within its bound."""

import pickle
import random
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.identity.name_table import NameTable
from shoal.reading import kept
from shoal.reading.objects import SavedMessages, Sought, WantedKeys
from shoal.records.record import Alias, Message
from shoal.refresh.work.scope import Scope
from shoal.search import index
from shoal.search.counting import LaneNames
from shoal.search.index import IndexBlock, Lookup, sections_of
from shoal.search.kept_blocks import KeptBlocks
from shoal.windows.settings import Settings
from tests.windows.test_segments import sealed

SCOPE, SETTINGS = Scope(0, 150, 150, 0), Settings(lanes=1)


def some_messages(rng, count=1000):
    said = ((f"u{rng.randrange(200)}", rng.uniform(0, 150), f"#{rng.randrange(9)}") for _ in range(count))
    return [Message(user, str(n), ts, room, f"w{n % 50} and w{n % 7}") for n, (user, ts, room) in enumerate(said)]


def read_from(sections, asked, numbers):
    asked.append(numbers)
    return [sections[number] for number in numbers]


async def test_room_is_made_only_by_what_has_long_been_unused(monkeypatch):
    some = kept.KeptInMemory(most_bytes=10, most=3)
    for key in "aabc":
        some.keep(key, key.upper(), 3)
    assert some.get("a") == ("A", 3) and not some.has_room(1)
    some.keep("d", "D", 5)
    assert [key for key in "abcd" if key in some] == ["a", "d"] and some.has_room(2) and not some.has_room(3)
    monkeypatch.setattr(kept, "STALE_AFTER_S", -1)
    assert some.has_room(10) and some.get("a") is None


@pytest.mark.parametrize("as_columns", [True, False])
def test_an_object_has_the_same_rows_under_keys_however_often_it_is_asked(as_columns):
    rng = random.Random(0)
    messages = SavedMessages(sealed(some_messages(rng), as_columns=as_columns))
    for own, others in (3, 3), (0, 0), (0, 5), (1, 0), (0, 5000), (1, 5000), (1000, 0):
        keys = np.array([*rng.sample(messages.keys.tolist(), own), *(rng.getrandbits(48) for _ in range(others))], "u8")
        rows = messages.under(WantedKeys(keys))
        assert np.array_equal(rows, np.isin(messages.keys, keys)) if own else rows is None


@pytest.mark.parametrize("summed_from", [2, 1 << 16])
async def test_a_kept_block_gives_what_its_file_does_and_reads_that_once(summed_from, monkeypatch):
    monkeypatch.setattr(index, "LEAST_SUMMED_ROWS", summed_from)
    rng, asked = random.Random(1), []
    messages = SavedMessages(sealed(some_messages(rng), as_columns=True))
    layout, sections = sections_of([messages], [], SCOPE, SETTINGS)
    from_file = IndexBlock(layout, partial(read_from, [b"", *sections], []))
    reader = partial(IndexBlock, layout, partial(read_from, [b"", *sections], asked))
    block, blocks = SimpleNamespace(name="one", header=SimpleNamespace(layout=layout), reader=reader), KeptBlocks()

    def found(block, sought, keys):
        postings = block.postings(Lookup.of(sought))
        rows = np.append(block.rows_under(keys), block.rows_with(postings) if postings else np.empty(0, layout.row))
        return rows.tolist(), block.names(rows["speaker"]), block.rooms(rows["room"])

    wanted = (
        Sought(),
        Sought(room="#3"),
        Sought((("w3",),)),
        Sought((("none",),)),
        Sought(names=frozenset({"u1", "u2"})),
    )
    for count, sought in enumerate(wanted):
        keys, (kept_block,) = WantedKeys(messages.keys[: count * 40]), blocks.readers([block])
        expected = found(from_file, sought, keys)
        assert found(kept_block, sought, keys) == expected and expected[0]
        assert found(pickle.loads(pickle.dumps(kept_block)), sought, keys) == expected
    assert len(asked) == 1 or summed_from == 2


def test_searches_share_their_names_only_while_the_aliases_and_the_scope_are_the_same():
    names, aliases = LaneNames(), [Alias("bo", 5.0, "ann"), Alias("cy", 6.0, "bo")]
    first = names.of(NameTable(aliases[:1]), SCOPE, SETTINGS)
    assert names.of(NameTable(aliases[:1]), SCOPE, SETTINGS) is first
    assert names.of(NameTable(aliases[:1]), Scope(0, 4, 150, 0), SETTINGS) is not first
    later = names.of(NameTable(aliases), SCOPE, SETTINGS)
    assert [each.are_aliased(["bo", "cy"]).tolist() for each in (first, later)] == [[True, False], [True, True]]
