"""Sifting an object's columns finds just what reading each text whole does."""

import random

import numpy as np
import pytest

from shoal.records.hosts import hosts_in
from shoal.records.keywords import keywords
from shoal.records.record import Message
from shoal.runtime.mapped import MemoryFile
from shoal.search.lane_search import _in_extracts
from shoal.search.scanning import Sought, WantedKeys, hits_in, records_under
from shoal.windows.seal.contents import Opened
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
    objects = [sealed(messages, as_columns=as_columns) for as_columns in (True, False)]
    for words in filter(None, map(keywords, rng.sample(texts, 150))):
        word = words[first := rng.randrange(len(words))]
        for phrase in {(word,), (max(words, key=len),), tuple(words[first : first + 2]), *zip(hosts_in(word))}:
            in_columns, in_rows = (np.sort(each.keys) for each in hits_in(Sought((phrase,)), objects))
            assert len(in_rows) and np.array_equal(in_columns, in_rows), phrase


def test_an_extract_stands_for_its_object_only_if_that_has_no_other_copy():
    filler = [Message("bob", f"f{number}", 1.0, "#a", f"some other words {number}") for number in range(600)]
    texts = [("1", "a scam"), ("1", "a scamper")], [("2", "a scam"), ("1", "a sc")]
    objects = [sealed([*filler, *(Message("ann", id, 1.0, "#a", text) for id, text in each)]) for each in texts]
    hits = hits_in(Sought((("scam",),)), objects, _file := MemoryFile())
    keys = np.concatenate([each.keys for each in hits])
    done, records = _in_extracts(keys, {number: each.extract for number, each in enumerate(hits)}, records_under)
    assert done == [0] and b"scamper" in records
    assert records == records_under(WantedKeys(keys), [Opened.of(objects[0])])
