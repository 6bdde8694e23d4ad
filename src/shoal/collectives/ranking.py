"""A field of 64-bit keys, replaced by its rank among the values that it takes. The keys keep their order."""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import Keys
from shoal.arrays.runs import distinct


def ranked(keys: Keys, low: int, bits: int) -> tuple[Keys, Array]:
    """The keys with a rank in place of the `bits` above their `low` ones, and the values that those bits take."""
    field = keys.astype(np.uint32) >> low & (1 << bits) - 1
    values, ranks = distinct(field), np.empty(1 << bits, np.uint32)
    ranks[values] = np.arange(len(values), dtype=np.uint32) << low
    return _replaced(keys, low, bits, ranks.take(field), _rank_bits(values)), values


def restored(keys: Keys, low: int, bits: int, values: Array) -> Keys:
    """Undoes `ranked`."""
    rank = keys.astype(np.uint32) >> low & (1 << _rank_bits(values)) - 1
    return _replaced(keys, low, _rank_bits(values), (values << low).take(rank), bits)


def _rank_bits(values: Array) -> int:
    return max(len(values) - 1, 0).bit_length()


def _replaced(keys: Keys, low: int, old_bits: int, field: Array, new_bits: int) -> Keys:
    field |= keys.astype(np.uint32) & (1 << low) - 1
    replaced = keys >> np.uint64(low + old_bits)
    replaced <<= np.uint64(low + new_bits)
    replaced |= field
    return replaced
