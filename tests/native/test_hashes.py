import random

import numpy as np
import xxhash

from shoal.records.record import Message, encode, mixed, stable_hash, stable_hashes
from shoal.records.table import Table


def test_hashes_are_xxh3_at_every_length():
    rng = random.Random(0)
    texts = ["".join(rng.choices(letters, k=size)) for size in range(2200) for letters in ("abcdefgh~", "aé中😀")]
    expected = [xxhash.xxh3_64_intdigest(text.encode()) for text in texts]
    assert stable_hashes(texts).tolist() == expected
    assert Table.of([encode(Message("u", text, 1.0, "", "")) for text in texts]).id.tolist() == expected
    assert stable_hash("") == 0x2D06800538D394C2


def test_mixing_gives_splitmix64s_published_values_and_leaves_its_input():
    states = np.arange(1, 7, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    assert mixed(states[:3]).tolist() == [0xE220A8397B1DCDAF, 0x6E789E6AA1B965F4, 0x06C45D188009454F]
    assert mixed(states.reshape(2, 3).T).tolist() == mixed(states).reshape(2, 3).T.tolist()
