"""How surprising a count is."""

import functools

import numpy as np
from scipy.special import gammaincinv, xlogy

from shoal.arrays import Array

_LONGEST_HABIT = 1024


def sigmas(count: Array | float, total: Array | float, share: Array | float) -> Array:
    """How far `count` of `total` draws lies above the expected `share`, as the root of the binomial deviance."""
    share = np.minimum(np.maximum(share, 1e-12), 1 - 1e-9)
    total = np.maximum(total, np.maximum(count, 1e-9))
    rest = total - count
    deviance = 2 * (xlogy(count, count / (total * share)) + xlogy(rest, rest / (total * (1 - share))))
    return np.asarray(np.sqrt(np.maximum(deviance, 0)) * (count > total * share))


@functools.cache
def largest_means(chance: float) -> Array:
    """For each k, the Poisson mean at which P(at least k | at least 1) is `chance`.

    Someone who says a word at all would say it k times with less than that chance, if less than this is expected.
    """
    times = np.arange(2, _LONGEST_HABIT + 1)
    mean = times.astype(float)
    for _ in range(8):
        mean = gammaincinv(times, chance * -np.expm1(-mean))
    return np.concatenate([[0, 0], np.round(mean, 5)])
