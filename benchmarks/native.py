"""What the native modules for merging and copying save: a seat is replayed with each, and with numpy in its place.

Run it with `python -m benchmarks.one_seat FILE --native`. Only the time inside the swapped functions is compared.
"""

import statistics
import time
from unittest.mock import patch

import numpy as np

from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts, ranges
from shoal.native import merging, spans


def merge(keys, ends, merged, places):
    order, ordered = in_order(keys, 28)
    is_first = firsts(ordered)
    places[order] = np.cumsum(is_first, dtype=np.int32) - 1
    return len(np.compress(is_first, ordered, out=merged[: np.count_nonzero(is_first)]))


def add(values, width, size, places, totals):
    for column in range(width if len(places) else 0):
        totals.reshape(-1, width)[:, column] = np.bincount(places, values.reshape(-1, width)[:, column], len(totals))


def copy(items, starts, lengths, mask, tags, out):
    if len(out) == len(items):
        out[:] = items
    else:
        items.take(ranges(starts, lengths), out=out)
    if len(tags):
        out &= np.uint64(mask)
        out |= np.repeat(tags.view(np.uint64), lengths)


PLAIN = {
    merging: {"merge": merge, "add": add},
    spans: {"copy": copy},
}


def spent_in(module, functions, replay):
    """The CPU time inside these functions, that of the whole replay, and the digest of what it sent."""
    spent = []

    def timed(function):
        def call(*arguments):
            began = time.thread_time()
            answer = function(*arguments)
            spent.append(time.thread_time() - began)
            return answer

        return call

    with patch.multiple(module, **{name: timed(function) for name, function in functions.items()}):
        whole, post, _ = replay()
    return sum(spent), whole, post.sent.digest()


def compare(replay, repeats):
    for module, plain in PLAIN.items():
        sides = {name: getattr(module, name) for name in plain}, plain
        turns = [[spent_in(module, side, replay) for side in sides] for _ in range(repeats)]
        assert len({digest for turn in turns for *_, digest in turn}) == 1, f"{module.__name__} sent other bytes"
        native, library = ([turn[side][0] * 1e3 for turn in turns] for side in (0, 1))
        gain = (statistics.median(library) - statistics.median(native)) / min(turn[0][1] * 1e3 for turn in turns)
        print(f"{module.__name__:24} C {np.round(native, 1)} ms, without {np.round(library, 1)}: gains {gain:.1%}")
