from collections import Counter
from itertools import pairwise

import numpy as np

from shoal.records.keywords import keyword_hash, keywords
from shoal.records.marks import mark_for
from shoal.records.record import Message, encode, stable_hash
from shoal.records.sightings import sighted
from shoal.records.stubs import Stubs
from shoal.records.table import Stack, Table

TEXTS = [
    "See you, at nine",
    "",
    "see YOU at nine!",
    "nine at you see",
    "…",
    "北京 #go go go",
    "it's a.b https://x.y/z?r=1",
]
MESSAGES = [Message(f"u{i % 5}", f"m{i}", float(i), f"#{i % 3}", TEXTS[i % len(TEXTS)]) for i in range(2500)]


def table_of(messages):
    return Table.of([encode(message) for message in messages])


def assert_holds(table, messages):
    assert len(table) == len(messages)
    assert sorted(table.names) == sorted({message.user for message in messages})
    assert table.word_starts[-1] == len(table.words)
    for row, message in enumerate(messages):
        assert table.message(row) == message
        assert (table.names[table.user[row]], table.ts[row]) == (message.user, message.ts)
        assert (table.id[row], table.room[row]) == (stable_hash(message.id), stable_hash(message.room))
        words = table.words[table.word_starts[row] : table.word_starts[row + 1]]
        assert words.tolist() == [keyword_hash(word) for word in keywords(message.text)]


def test_a_table_holds_its_messages():
    assert_holds(table_of(MESSAGES), MESSAGES)
    assert_holds(table_of([]), [])


def test_texts_are_equal_when_their_keywords_are():
    text = table_of(MESSAGES).text
    assert text[0] == text[2] != text[3]
    assert text[1] == text[4] == 0 != text[0]


def test_take_by_number_or_mask():
    table = table_of(MESSAGES)
    assert_holds(table.take([699, 5, 5, 1]), [MESSAGES[row] for row in (699, 5, 5, 1)])
    assert_holds(table.take(np.arange(2500) % 5 == 2), MESSAGES[2::5])
    assert_holds(table.take([]), [])
    for size in (0, 3, 2000):
        assert_holds(table.take(np.arange(2500) < size), MESSAGES[:size])
    assert_holds(table, MESSAGES)


def test_concat_joins_names_and_nests():
    inner = Table.concat([table_of(MESSAGES[3:9]), table_of([]), table_of(MESSAGES[:2])])
    outer = Table.concat([table_of(MESSAGES[20:22]), inner.take([7, 0]), inner])
    assert_holds(outer, [*MESSAGES[20:22], MESSAGES[1], MESSAGES[3], *MESSAGES[3:9], *MESSAGES[:2]])
    assert_holds(Table.concat([]), [])


def test_rows_give_their_sightings_through_any_table_that_holds_them():
    by = [[("a", 10.25), ("b", 10.5)], [(None, 20.0)], [("a", 31.0), ("c", 30.000001), ("a", 60.0)]]
    records = [sighted(Message("u", str(number), 0.0, "#r", "hello"), each) for number, each in enumerate(by)]
    parts = [Table.of(records[:2]), Table.of([encode(Message("v", "9", 5.0, "#r", "old")), records[2]])]
    expected = [sorted((mark_for(relay), ts) for relay, ts in each) for each in (by[0], [(None, 5.0)], by[2])]
    whole, rows = Table.concat(parts), np.array([0, 2, 3])
    for holder in Stack(parts), whole, Stubs.of_table(whole):
        found, summary = holder.sightings(rows), holder.summary()
        pairs = list(zip(found.mark.tolist(), found.ts.tolist(), strict=True))
        assert [pairs[first:last] for first, last in pairwise(found.starts)] == expected
        assert (summary.last.tolist(), summary.count.tolist()) == ([10.5, 20.0, 5.0, 60.0], [2, 1, 1, 3])
        assert (summary.is_old.tolist(), summary.is_unnamed.tolist()) == ([0, 0, 1, 0], [0, 1, 1, 0])
        assert dict(zip(*holder.relay_counts(rows), strict=True)) == Counter(mark for mark, _ in pairs)
        assert not len(holder.sightings(rows[:0]).ts) and not len(holder.relay_counts(rows[:0])[0])
    assert whole.ts.tolist() == [10.25, 20.0, 5.0, 30.000001]
    assert whole.take([3, 0]).summary().count.tolist() == [3, 2]
