"""A planted bug in each of the refresh, the log of decisions and erasure. The whole node's seeds must catch them."""

from functools import partial
from unittest.mock import patch

from shoal.casework.verdicts.entries import LogWrite
from shoal.casework.verdicts.log import DecisionLog
from shoal.refresh.work.worker import Worker

_read = Worker._read


async def _read_less_as_a_mate(self, seat, sizes):
    """A mate that is called in lists a lane's last window, and leaves out its records."""
    readings = await _read(self, seat, sizes)
    if seat.plan.hosts[seat.number] != self._name:
        for reading in readings:
            del reading.parts[-1:]
    return readings


async def _skip_the_last_write(self, book, through):
    """Only a node that is behind, or has started again, reads segments."""
    for last, number in await self._segments():
        if book.position < last <= through:
            book.apply((await self._store.read_segment(number)).writes[book.position - last : -1])
            book.position = last


def _keep_the_names(self, erased):
    """The log notes that the person has gone, so no answer shows them. But its older writes stay as they are."""
    return self


VARIANTS = {
    "mate-reads-less": partial(patch.object, Worker, "_read", _read_less_as_a_mate),
    "segment-lacks-a-write": partial(patch.object, DecisionLog, "_read_segments", _skip_the_last_write),
    "erasure-spares-the-log": partial(patch.object, LogWrite, "without", _keep_the_names),
}
