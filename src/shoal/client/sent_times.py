"""What a sender of whole files can vouch for, given the gaps that the cluster knew of when it began. No I/O.

Files vouch for the time that they cover. But anybody may send a few lines whose times lie far apart, so for a relay
that has watermarks already, files count in a gap only if they hold a log of that time.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from shoal.arrays import Array
from shoal.client.extents import LogExtent
from shoal.client.watermarks import sources_of_file
from shoal.records.watermark import MOST_RELAYS, NEVER, DeliveryGap, Watermark

STRAY_LINES = 15  # no more than these in a gap are no log of it
LONG_LOG_LINES = 256  # unless they are part of so long a log, since the gap may be short


class SentTimes:
    def __init__(self, gaps: Iterable[DeliveryGap]) -> None:
        self._gaps = defaultdict[str, list[DeliveryGap]](list)
        self._own_sources = set[str]()  # the files are named as the logs of these
        for gap in gaps:
            self._gaps[gap.relay].append(gap)
        self._inside = Counter[DeliveryGap]()
        self._extents: dict[str, dict[str, LogExtent]] = {}  # by relay and file

    def note(self, file: str, times: Iterable[tuple[str, Array]]) -> None:
        self._own_sources |= sources_of_file(file)
        for relay, own in times:
            self._note(file, relay, own)

    def _note(self, file: str, relay: str, times: Array) -> None:
        if relay not in self._extents and len(self._extents) >= MOST_RELAYS:
            return
        extents, extent = self._extents.setdefault(relay, {}), LogExtent.of(times)
        extents[file] = extent.joined(extents[file]) if file in extents else extent
        for gap in self._gaps[relay]:
            if gap.since < extent.last and extent.first < gap.before:
                self._inside[gap] += int(np.count_nonzero((gap.since < times) & (times < gap.before)))

    def watermarks(self, complete_to: float) -> list[Watermark]:
        """Unless `complete_to` is 0, the user says that the files hold all that their relays saw before that time."""
        return [each for relay in self._extents for each in self._of_relay(relay, complete_to)]

    def _of_relay(self, relay: str, complete_to: float) -> Iterator[Watermark]:
        for extent in _unbroken(self._extents[relay].values()):
            for gap in self._gaps[relay] or [DeliveryGap(relay, "", 0.0, NEVER)]:
                if self._gaps[relay] and not self._is_log_of(gap, extent, bool(complete_to)):
                    continue
                since = gap.since if complete_to or extent.first - gap.since <= extent.silence_s else extent.opened_at
                before = gap.before if gap.before - extent.last <= extent.silence_s else max(extent.last, complete_to)
                if (since := max(since, gap.since)) < (before := min(before, gap.before)):
                    yield Watermark(relay, before, since, gap.source)

    def _is_log_of(self, gap: DeliveryGap, extent: LogExtent, is_declared: bool) -> bool:
        if is_declared:
            return self._inside[gap] > 0 or (gap.before == NEVER and extent.last >= gap.since)
        if self._inside[gap] <= (0 if extent.lines >= LONG_LOG_LINES else STRAY_LINES):
            return False
        if not gap.source or gap.source in self._own_sources:
            return True
        # These may be another log's lines if the source can still send its own, or if another lacks that time too.
        others = (each for each in self._gaps[gap.relay] if each.source not in ("", gap.source))
        return gap.before < NEVER and not any(each.since < gap.before and gap.since < each.before for each in others)


def _unbroken(extents: Iterable[LogExtent]) -> list[LogExtent]:
    """Files that follow one another are one log. A longer silence than any in them may be a file that was left out."""
    joined = list[LogExtent]()
    for extent in sorted(extents):
        if joined and extent.first - joined[-1].last <= max(extent.silence_s, joined[-1].silence_s):
            joined[-1] = joined[-1].joined(extent)
        else:
            joined.append(extent)
    return joined
