"""Finding the blocks of a busy room takes little memory."""

import tracemalloc

import numpy as np

from shoal.tucker.blocks import blocks_of
from shoal.tucker.summary import Summary
from shoal.tucker.tensor import Matrix


def test_the_memory_for_a_hot_room_grows_no_faster_than_its_words():
    def peak(words):
        """Each of 60 talkers says a tenth of them."""
        said = Matrix(1.0 * (np.random.default_rng(0).random((60, words)) < 0.1))
        summary = Summary.of(np.arange(words), said.sum(0), said)
        tracemalloc.start()
        try:
            blocks_of(summary, bins=1)
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert peak(2000) < 2 * 4 * peak(500)
