"""Random input for the native loops over users' ticks, with every answer checked against plain Python."""

import contextlib
import itertools
import math

import numpy as np

from shoal.detector.timing.moments import between_ticks
from shoal.native import ticks


def plain_between(each_users, width, per_bin):
    matrices = np.zeros((2, width, width), int)
    for said in each_users:
        shares = [64 // sum(abs(one - other) <= per_bin for other in said) for one in said]
        apart = {tick: share * sum(shares) ** 2 // (16 * 64**3) for tick, share in zip(said, shares, strict=True)}
        for one, other in itertools.combinations_with_replacement(said, 2):
            matrices[:, one, other] += 256 // (len(said) + 8), apart[one] * apart[other]
    return matrices[:, *np.triu_indices(width)]


def check_ticks(rng):
    size, users, bins, per_bin = (int(rng.choice(each)) for each in ([0, 9, 60], [3, 7], [1, 10], [4, 15]))
    width, user = bins * per_bin, rng.integers(users, size=size, dtype=np.int32)
    expected, row = rng.integers(width, size=size), rng.permutation(size).astype(np.int32)
    times = 500 + 30 / per_bin * (expected + rng.uniform(0.1, 0.9, size))[row.argsort()]
    tick, volume, masks = np.empty(size, np.uint16), np.zeros(width, np.int64), np.zeros((users, 8), np.uint64)
    given = [times, row, (expected // per_bin).astype(np.uint8), user]
    ticks.mark(*given, 500, 30, per_bin, tick, volume, masks)
    assert (tick.tolist(), volume.tolist()) == (expected.tolist(), np.bincount(expected, minlength=width).tolist())
    each_users = [sorted(set(expected[user == one].tolist())) for one in range(users)]
    assert (between_ticks(masks, bins, per_bin) == plain_between(each_users, width, per_bin)).all()

    wave, gain = np.arange(width) // 5, rng.uniform(0, 9, width) * (rng.random(width) < 0.5)
    ordinary, free = rng.uniform(1, 9, users), rng.random(users) < 0.8
    ticks.narrow(masks, ordinary, wave, gain, 2, 8, may := free.copy())
    for at, said in enumerate(each_users):
        ratio = math.prod(1 + gain[list(own)].sum() / ordinary[at] for _, own in itertools.groupby(said, wave.item))
        assert may[at] == (free[at] and np.count_nonzero(gain[said]) >= 2 and ratio > 8)

    given[rng.integers(4)] += 3
    with contextlib.suppress(ValueError):
        ticks.mark(*given, 500, rng.choice([0, 30]), per_bin, tick, volume, masks)
    with contextlib.suppress(ValueError):
        ticks.narrow(~masks, ordinary, wave, gain, 0, 8, may)
        between_ticks(~masks, bins, per_bin)
