import pickle
import sys
import tracemalloc

import numpy as np
import pytest

from shoal.records.record import Message, encode
from shoal.records.table import Table
from shoal.runtime.mapped import LONG_BYTES, Mapped, MemoryFile
from shoal.runtime.network import RetryLater


def test_a_parcelled_table_gives_its_records_back_without_holding_them_in_memory(tmp_path):
    records = [
        encode(Message(user=f"u{i % 7}", id=str(i), ts=float(i), room="#r", text="é" * 500)) for i in range(2000)
    ]
    parcel = Mapped.of(Table.of(records), tmp_path / "table")
    tracemalloc.start()
    table = parcel.open()
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes + len(pickle.dumps(parcel)) < sum(map(len, records)) / 20
    assert not list(tmp_path.iterdir())
    assert table.records(np.arange(len(table))) == records
    assert table.message(1999).id == "1999"
    assert type(table.record(0)) is bytes


def test_bytes_of_any_length_and_arrays_share_a_parcel(tmp_path):
    value = [b"", np.arange(3), b"a" * (LONG_BYTES - 1), b"b" * LONG_BYTES, np.arange(5), b"c" * (LONG_BYTES + 1)]
    opened = Mapped.of(value, tmp_path / "mixed").open()
    assert [list(part[:]) for part in opened] == [list(part) for part in value]


@pytest.mark.skipif(sys.platform != "linux", reason="only there is a file named by its number")
def test_a_child_does_not_write_to_the_file_that_has_taken_a_closed_ones_number(tmp_path):
    childs_copy = pickle.loads(pickle.dumps(MemoryFile()))
    with (tmp_path / "ledger").open("wb") as other:
        assert childs_copy.path.name == str(other.fileno())
        with pytest.raises(RetryLater):
            childs_copy.add(b"table")
    assert (tmp_path / "ledger").read_bytes() == b""
