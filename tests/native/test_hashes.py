import random

import xxhash

from shoal.records.record import stable_hashes


def test_hashes_are_xxh3_at_every_length():
    rng = random.Random(0)
    texts = ["".join(rng.choices(letters, k=size)) for size in range(2200) for letters in ("abcdefgh~", "aé中😀")]
    assert stable_hashes(texts).tolist() == [xxhash.xxh3_64_intdigest(text.encode()) for text in texts]
