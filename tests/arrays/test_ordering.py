import numpy as np
import pytest

from shoal.arrays.ordering import in_order


@pytest.mark.parametrize("count", [0, 1, 2048, 70_000])
@pytest.mark.parametrize("low_bits", [0, 6, 28, 36, 44, 63])
@pytest.mark.parametrize("groups", [1, 40, 9000])
def test_keys_come_out_sorted_with_their_places(count, low_bits, groups):
    rng = np.random.default_rng(count + low_bits)
    high = rng.choice(rng.integers(0, 2**64, groups, np.uint64), count)
    keys = high ^ rng.integers(0, 1 << max(low_bits, 4), count, np.uint64)
    order, ordered = in_order(keys, low_bits)
    assert np.array_equal(ordered, np.sort(keys))
    assert np.array_equal(keys[order], ordered)
    assert np.array_equal(np.sort(order), np.arange(count))
