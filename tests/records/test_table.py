import numpy as np

from shoal.records.keywords import keyword_hash, keywords
from shoal.records.record import Message, encode, stable_hash
from shoal.records.table import Table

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
