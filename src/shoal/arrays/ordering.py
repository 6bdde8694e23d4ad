"""The order of 64-bit keys, found by sorting each key's place along with it: a sort is far faster than an argsort."""

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import firsts, runs

Keys = NDArray[np.uint64]
Places = NDArray[np.int64]

PACK_FROM_KEYS = 2048
_MOST_SPILLED_BITS = 4


def in_order(keys: Keys, low_bits: int = 0) -> tuple[Places, Keys]:
    """The places that sort the keys, and the sorted keys.

    `low_bits` affects only the speed: it says that neighbours often differ in just that many of their lowest bits.
    """
    if len(keys) < PACK_FROM_KEYS:
        order = np.argsort(keys)
    elif low_bits:
        order = _by_rank(keys, low_bits)
    else:
        return _by_prefix(keys)
    return order, keys.take(order)


def _by_prefix(keys: Keys) -> tuple[Places, Keys]:
    """Places displace the lowest bits. Few keys differ only there, and a merging sort puts those right."""
    place_bits = len(keys).bit_length()
    packed = keys >> np.uint64(max(0, int(keys.max()).bit_length() + place_bits - 64))
    _append_places(packed, place_bits)
    packed.sort()
    order = _places(packed, place_bits)
    ordered = keys.take(order)
    if (ordered[1:] < ordered[:-1]).any():
        return order.take(np.argsort(ordered, kind="stable")), np.sort(ordered, kind="stable")
    return order, ordered


def _by_rank(keys: Keys, low_bits: int) -> Places:
    """The high bits shrink to their rank. Ranks too long to fit are sorted in ranges that share the spilled bits."""
    packed = keys >> np.uint64(low_bits)
    starts, lengths = runs(packed)
    order, ordered = in_order(packed.take(starts))
    rank = np.empty(len(starts), np.uint64)
    rank[order] = np.cumsum(firsts(ordered)) - 1
    place_bits = len(keys).bit_length()
    rank_bits, top = 64 - place_bits - low_bits, int(rank[order[-1]])
    if rank_bits < 0 or top >> rank_bits >> _MOST_SPILLED_BITS:
        return np.argsort(keys)
    np.bitwise_and(keys, np.uint64((1 << low_bits) - 1), out=packed)
    packed |= np.repeat(rank << np.uint64(low_bits), lengths)
    _append_places(packed, place_bits)
    if top >> rank_bits:
        spilled = np.repeat((rank >> np.uint64(rank_bits)).astype(np.uint8), lengths)
        parts = [packed[spilled == bits] for bits in range((top >> rank_bits) + 1)]
        for part in parts:
            part.sort()
        np.concatenate(parts, out=packed)
    else:
        packed.sort()
    return _places(packed, place_bits)


def _append_places(packed: Keys, place_bits: int) -> None:
    packed <<= np.uint64(place_bits)
    packed |= np.arange(len(packed), dtype=np.uint64)


def _places(packed: Keys, place_bits: int) -> Places:
    packed &= np.uint64((1 << place_bits) - 1)
    return packed.view(np.int64)
