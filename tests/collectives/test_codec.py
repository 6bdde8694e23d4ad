import contextlib

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays

from shoal.collectives.codec import MalformedPayload, decode, encode
from shoal.detector.findings import Group

LEAVES = st.none() | st.booleans() | st.integers(-(2**80), 2**80) | st.floats(allow_nan=False) | st.text() | st.binary()
KEYS = st.integers(0, 2**64 - 1) | st.text() | st.tuples(st.integers(0, 9), st.text())
VALUES = st.recursive(LEAVES, lambda inner: st.lists(inner) | st.tuples(inner, inner) | st.dictionaries(KEYS, inner))
DTYPES = st.sampled_from(["?", "i1", "u1", "i4", "u4", "i8", "u8", "f2", "f4", "f8", "U3"])
SHAPES = arrays.array_shapes(min_dims=0, max_dims=3, min_side=0, max_side=12)


def assert_survives(array):
    back = decode(encode(array))
    assert (back.dtype, back.shape, back.tobytes()) == (array.dtype, array.shape, array.tobytes())
    assert back.flags.writeable


@settings(deadline=None)
@given(VALUES)
def test_builtins_keep_their_types(value):
    assert repr(decode(encode(value))) == repr(value)


@settings(deadline=None)
@given(arrays.arrays(DTYPES, SHAPES))
def test_arrays_arrive_bit_for_bit(array):
    assert_survives(array)
    assert_survives(array.T)


@pytest.mark.parametrize("dtype", ["?", "i1", "u2", "i4", ">i4", "i8", "u8"])
@pytest.mark.parametrize("bits", [0, 7, 20, 64])
def test_long_integer_arrays_arrive_bit_for_bit(dtype, bits):
    array = np.random.default_rng(0).integers(0, 2**bits, 6000, np.uint64).astype(dtype)
    for variant in array, np.unique(array), np.sort(array), array[::2], array.reshape(-1, 3).T:
        assert_survives(variant)


def test_sorted_keys_and_small_counts_are_compact():
    rng = np.random.default_rng(0)
    words = rng.integers(0, 2**59, (1000, 1), np.uint64)
    keys = np.unique(words << 5 | rng.integers(0, 30, (1000, 12), np.uint64))
    assert len(encode((keys, rng.zipf(2, len(keys))))) < 4 * len(keys)


def test_zero_bits_below_every_key_cost_nothing():
    words = np.unique(np.random.default_rng(0).integers(0, 2**30, 5000, np.uint64))
    assert_survives(words << 28 | 5)
    assert len(encode(words << 28 | 5)) < len(encode(words)) + 8


def test_numpy_scalars_keep_their_types():
    back = decode(encode({np.int64(1): (np.float32(0.1), np.uint64(2**63))}))
    assert repr(back) == repr({1: (np.float32(0.1), np.uint64(2**63))})


def test_a_struct_can_be_converted_back():
    group = Group(members=["ada"], keywords=["tide"], rooms=["#dock"], score=0.5)
    assert msgspec.convert(decode(encode([group])), list[Group]) == [group]


@pytest.mark.parametrize("value", [object(), {1}, np.array([None])])
def test_other_objects_do_not_travel(value):
    with pytest.raises(TypeError, match="cannot travel"):
        encode([value])


def test_a_damaged_payload_raises_only_malformed_payload():
    ascending, counts = np.arange(300).reshape(2, -1) ** 2, np.arange(300) % 7 << 6
    payload = encode({"a": (ascending, counts, np.arange(3), np.ones(3), [2**70, np.float32(1)], "text")})
    for at in range(len(payload)):
        with pytest.raises(MalformedPayload):
            decode(payload[:at])
        for byte in (0, 1, 0x4F, 0x7F, 0x91, 0xC7, 0xFF):
            with contextlib.suppress(MalformedPayload):
                decode(payload[:at] + bytes([byte]) + payload[at + 1 :])
