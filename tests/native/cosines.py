"""Random input for the native search for close columns, with every answer checked against scipy's product."""

import contextlib

import numpy as np

from shoal.native import cosines
from shoal.tucker.tensor import Matrix


def check_cosines(rng):
    """The values are small integers, so that sums are exact on any processor, and some pass through zero."""
    shape = int(rng.choice([1, 5, 40])), int(rng.choice([1, 4, 12]))
    matrix = Matrix(rng.integers(-1, 4, shape) * (rng.random(shape) < 0.4), dtype=float)
    turned, asked = matrix.T.tocsr(), np.flatnonzero(rng.random(shape[1]) < 0.7).astype(np.int32)
    gram = (turned @ matrix).toarray()
    norm, room = np.sqrt(np.maximum(gram.diagonal(), 1)), shape[1] ** 2
    given = [asked]
    for each in turned, matrix:
        given += each.indptr.astype(np.int32), each.indices.astype(np.int32), each.data
    given += norm, np.empty(room, np.int32), np.empty(room, np.int32), np.empty(room)
    once = rng.random() < 0.5
    count, cosine = cosines.above(0.3, once, *given), gram / norm[:, None] / norm
    pairs = ((a, b) for a in asked for b in range(a if once else shape[1]) if a != b)
    expected = [(*pair, cosine[pair]) for pair in pairs if cosine[pair] > 0.3]
    assert sorted(zip(*(each[:count] for each in given[-3:]), strict=True)) == expected

    at = rng.integers(len(given))
    given[at] = given[at][:-1].copy() if at > 7 or rng.random() < 0.5 else given[at] + int(rng.choice([-3, 3, 1 << 30]))
    with contextlib.suppress(ValueError):
        cosines.above(0.3, once, *given)
