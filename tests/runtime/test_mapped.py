"""Values that pass through mapped files."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import pytest

from shoal.runtime.mapped import MOST_SENT_BYTES, MemoryFile, pickled_once
from shoal.runtime.network import RetryLater


def test_values_that_are_added_at_once_each_come_back_as_they_were():
    file, values = MemoryFile(), [[bytes([number]) * 20 * number] * 3 for number in range(256)] * 8
    with ThreadPoolExecutor(8) as threads:
        added = list(threads.map(file.add, values))
    assert all([part[:] for part in each.read()] == value for each, value in zip(added, values, strict=True))


def test_a_value_is_not_read_from_the_file_that_has_taken_a_closed_ones_number():
    added = MemoryFile().add("ann")
    with pytest.raises(RetryLater):
        added.read()
    other = MemoryFile()
    other.add("bob")
    with pytest.raises(RetryLater):
        added.read()


@pytest.mark.parametrize("size", [10, 2 * MOST_SENT_BYTES])
async def test_a_value_that_is_pickled_once_arrives_whole_in_a_small_task(size):
    stand_in = await pickled_once(value := [b"a" * size, {"b": 1}])
    assert len(task := pickle.dumps(stand_in)) < 1000 and pickle.loads(task) == value
