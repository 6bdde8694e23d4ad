"""Values that pass through mapped files."""

from concurrent.futures import ThreadPoolExecutor

from shoal.runtime.mapped import MemoryFile


def test_values_that_are_added_at_once_each_come_back_as_they_were():
    file, values = MemoryFile(), [[bytes([number]) * 20 * number] * 3 for number in range(256)] * 8
    with ThreadPoolExecutor(8) as threads:
        added = list(threads.map(file.add, values))
    assert all([part[:] for part in each.read()] == value for each, value in zip(added, values, strict=True))
