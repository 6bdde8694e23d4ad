"""Counting the values of a column that nearly always holds just one, such as a request's slots."""

import numpy as np
from numpy.typing import NDArray


def counts_of(values: NDArray[np.int64]) -> dict[int, int]:
    """How often each value comes, in ascending order."""
    if len(values) and not np.count_nonzero(values != values[0]):
        return {values.item(0): len(values)}
    distinct, counts = np.unique(values, return_counts=True)
    return dict(zip(distinct.tolist(), counts.tolist(), strict=True))
