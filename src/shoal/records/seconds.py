"""Old records that differ only in the fraction of their second, as when each relay stamps its own.

Ranges begin and end on whole seconds, so only the earliest of such copies can ever count. The rest are dropped before
a table is made, and so they need next to no memory and are not charged to a quota.
"""

import numpy as np
from numpy.typing import NDArray

from shoal.native import blobs
from shoal.records.marks import mark_sizes
from shoal.records.parse import ROW
from shoal.records.record import MESSAGE_PREFIXES, SIGHTED_PREFIX

_STR8, _STR16 = 0xD9, 0xDA  # no name or id needs a longer form
_FLOAT_BYTES = np.arange(1, 9)  # after its marker


def _after_string(data: NDArray[np.uint8], at: NDArray[np.int64]) -> NDArray[np.int64]:
    form, first, second = (data[at + offset].astype(np.int64) for offset in range(3))
    return at + np.where(form == _STR16, 3 + (first << 8) + second, np.where(form == _STR8, 2 + first, 1 + (form & 31)))


def messages_at(blob: bytes, rows: NDArray[np.void], ts: NDArray[np.float64]) -> bytes:
    """The blob, with these times for the messages in these rows."""
    data = np.frombuffer(blob, np.uint8).copy()
    floats = _after_string(data, _after_string(data, rows["start"] + len(MESSAGE_PREFIXES[0])))
    data[floats[:, None] + _FLOAT_BYTES] = ts.astype(">f8").view(np.uint8).reshape(-1, 8)
    return data.tobytes()


def first_in_each_second(ordered: bytes) -> bytes:
    """Of records in byte order, which puts a message's copies in the order of their times."""
    sighted = blobs.starting_with(ordered, SIGHTED_PREFIX)  # these come last
    older = ordered[: len(ordered) - len(sighted)]
    return ordered if (kept := _firsts(older)) is older else kept + sighted


def _firsts(ordered: bytes) -> bytes:
    rows = np.frombuffer(blobs.rows(ordered), ROW)
    names, seconds = rows["name_hash"], np.floor(rows["ts"])
    if 4 * np.count_nonzero((names[1:] == names[:-1]) & (seconds[1:] == seconds[:-1])) <= len(rows):
        return ordered  # too few could go to be worth it, and counting merges them as well
    is_message = np.frombuffer(ordered, np.uint8)[rows["start"] + 1] == MESSAGE_PREFIXES[0][1]
    blob, ends = messages_at(ordered, rows[is_message], seconds[is_message]), rows["start"] + rows["size"]
    ends -= mark_sizes(ordered, rows["start"])
    floored = [blob[start:end] for start, end in zip(rows["start"].tolist(), ends.tolist(), strict=True)]
    firsts = dict(zip(reversed(floored), reversed(range(len(floored))), strict=True))
    kept = rows[["start", "size"]][sorted(firsts.values())]
    return b"".join(ordered[start : start + size] for start, size in kept.tolist())
