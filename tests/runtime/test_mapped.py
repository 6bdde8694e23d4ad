"""Values that pass through mapped files."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from shoal.runtime.mapped import MemoryFile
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
