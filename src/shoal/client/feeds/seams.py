"""Whether lines may have been lost between one file of a followed log and the next."""

import math
import time
from collections.abc import Iterable, Sequence

import msgspec

from shoal.client.extents import MOST_LEAD_S
from shoal.client.feeds.cursors import Cursor, LogFile
from shoal.client.feeds.spool import Spool
from shoal.records.parse import parse
from shoal.records.readers.chunk import Chunk
from shoal.records.readers.jsonlines import sample

_SEAMS = "seams"


class _SeamState(msgspec.Struct):
    live: tuple[int, int] | None = None  # the log's identity
    live_since: float = 0.0
    is_truncated: bool = False
    is_unwatched: bool = False


class Seams:
    """Each truncation may have lost a line, and a rotation that the follower did not watch may have lost a whole log.

    Only a long silence shows the second. Either doubt lasts, through restarts, until the follower is in the log itself.
    """

    def __init__(self, spool: Spool) -> None:
        self._spool = spool
        self._kept = msgspec.json.decode(spool.recall(_SEAMS) or b"{}", type=_SeamState)
        self.is_same_log = True  # as when the follower last stopped

    @property
    def is_in_doubt(self) -> bool:
        return self._kept.is_truncated or self._kept.is_unwatched

    def is_recent(self, cursor: Cursor) -> bool:
        """Or else it is of an earlier file than the log, whatever its inode."""
        return (cursor.moved_at or 0.0) >= self._kept.live_since

    def is_copy(self, file: LogFile) -> bool:
        """Of a rotated file that was never the log. One that was renamed is older than the log that replaced it."""
        return file.stat().st_mtime >= self._kept.live_since

    def note_live(self, file: LogFile, was_watching: bool) -> None:
        kept = self._kept
        if kept.live != file.identity:
            kept.is_unwatched |= not was_watching
            kept.live, kept.live_since, self.is_same_log = file.identity, time.time(), False
            self._spool.add([], notes=self._notes())

    def note_unwatched(self) -> None:
        self._kept.is_unwatched = True
        self._spool.add([], notes=self._notes())

    def note_truncation(self) -> None:
        self._kept.is_truncated = True
        self._spool.add([], notes=self._notes())

    def cross(self, last: Cursor | None, file: LogFile, times: Sequence[float]) -> dict[str, bytes | None]:
        """Before a file's first lines, which have these times. Returns the notes to store with them."""
        kept, run = self._kept, self._spool.progress.state.runs[-1]
        is_awaited = bool(run.awaits) and run.first > self._spool.last_number  # a known file accounts for the silence
        silence_s = min(times) - last.latest if times and last and last.latest else 0.0
        if kept.is_truncated or (kept.is_unwatched and silence_s > MOST_LEAD_S and not is_awaited):
            self._spool.begin_run()
        if file.live_at > -math.inf:
            kept.is_truncated = False
        if file.identity == kept.live:
            kept.is_unwatched = False
        return self._notes()

    def _notes(self) -> dict[str, bytes | None]:
        return {_SEAMS: msgspec.json.encode(self._kept)}


def some_times(chunks: Iterable[Chunk]) -> list[float]:
    """Those of the first lines, the last, and a few between."""
    return [ts for chunk in chunks if chunk.body for ts in parse(sample(chunk.body)).ts.tolist()]
