"""Values that pass through mapped files."""

import os
import pickle
import subprocess
import sys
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


def test_a_python_without_memfd_create_has_files_in_memory(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    assert (file := MemoryFile()).add("ann").read() == "ann" and file.nbytes


HIDDEN = """
import ctypes, os, sys
from shoal.runtime.mapped import MemoryFile
if os.getuid() == 0:
    os.setgid(65534), os.setuid(65534)
ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)
added = (file := MemoryFile()).add("ann")
if not os.fork():
    os._exit(added.read() != "ann")
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux hides a process's files")
def test_children_can_read_the_files_of_a_process_that_linux_hides_as_it_does_one_with_a_capability():
    assert subprocess.run([sys.executable, "-c", HIDDEN]).returncode == 0
