"""Sifting an object's columns finds just what reading each text whole does."""

import random

import numpy as np
import pytest

from shoal.reading.objects import SavedMessages, Sought
from shoal.records.hosts import hosts_in
from shoal.records.keywords import keywords
from shoal.records.record import Message
from tests.native.scanning import some_chat
from tests.windows.test_segments import sealed


@pytest.mark.parametrize("seed", range(3))
def test_columns_and_rows_have_the_same_hits(seed):
    rng, letters = (
        random.Random(seed),
        ["a", "b", "é", "(c", "d!", "e.", "f.g", "hi", "j'", "", "1", "-", "к", "x\u0301"],
    )
    texts = [some_chat(rng) for _ in range(600)] + [" ".join(rng.choices(letters, k=6)) for _ in range(600)]
    messages = [Message("ann", str(number), 1.0, "#a", text) for number, text in enumerate(texts)]
    objects = [SavedMessages(sealed(messages, as_columns=as_columns)) for as_columns in (True, False)]
    for words in filter(None, map(keywords, rng.sample(texts, 150))):
        word = words[first := rng.randrange(len(words))]
        for phrase in {(word,), (max(words, key=len),), tuple(words[first : first + 2]), *zip(hosts_in(word))}:
            in_columns, in_rows = (np.sort(each.keys[each.matching(Sought((phrase,)))]) for each in objects)
            assert len(in_rows) and np.array_equal(in_columns, in_rows), phrase
