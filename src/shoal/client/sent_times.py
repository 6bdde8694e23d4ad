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
from shoal.records.watermark import MOST_RELAYS, NEVER, DeliveryGap, Watermark, label_of

STRAY_LINES = 15  # no more than these in a gap are no log of it
LONG_LOG_LINES = 256  # unless they are part of so long a log, since the gap may be short


class SentTimes:
    def __init__(self, gaps: Iterable[DeliveryGap]) -> None:
        self._gaps = defaultdict[str, list[DeliveryGap]](list)
        self._sources = defaultdict[str, set[str]](set)  # by relay
        self._named_for = dict[str, set[str]]()  # by file, the sources whose log it is named as
        for gap in gaps:
            self._gaps[gap.relay].append(gap)
            self._sources[gap.relay].update(filter(None, [gap.source]))
        self._inside = Counter[tuple[DeliveryGap, str]]()  # by gap and file
        self._extents: dict[str, dict[str, LogExtent]] = {}  # by relay and file

    def note(self, file: str, times: Iterable[tuple[str, Array]]) -> None:
        self._named_for[file] = sources_of_file(file)
        for relay, own in times:
            self._note(file, relay, own)

    def _note(self, file: str, relay: str, times: Array) -> None:
        if relay not in self._extents and len(self._extents) >= MOST_RELAYS:
            return
        extents, extent = self._extents.setdefault(relay, {}), LogExtent.of(times)
        extents[file] = extent.joined(extents[file]) if file in extents else extent
        for gap in self._gaps[relay]:
            if gap.since < extent.last and extent.first < gap.before:
                self._inside[gap, file] += int(np.count_nonzero((gap.since < times) & (times < gap.before)))

    def watermarks(self, complete_to: float) -> list[Watermark]:
        """Unless `complete_to` is 0, the user says that the files hold all that their relays saw before that time."""
        return [each for relay in self._extents for each in self._of_relay(relay, complete_to)]

    def _of_relay(self, relay: str, complete_to: float) -> Iterator[Watermark]:
        for gap in self._gaps[relay] or [DeliveryGap(relay, "", 0.0, NEVER)]:
            files = [file for file in self._extents[relay] if complete_to or self._may_be_of(gap, file)]
            inside = sum(self._inside[gap, file] for file in files)
            for extent in _unbroken(self._extents[relay][file] for file in files):
                if self._gaps[relay] and not _is_log_of(gap, extent, inside, bool(complete_to)):
                    continue
                since = gap.since if complete_to else _start_in(gap, extent)
                before = gap.before if gap.before - extent.last <= extent.silence_s else max(extent.last, complete_to)
                if (since := max(since, gap.since)) < (before := min(before, gap.before)):
                    yield Watermark(relay, before, since, gap.source)

    def _may_be_of(self, gap: DeliveryGap, file: str) -> bool:
        """Any file can be a relay's only log, once the feed has gone past it. Of several, its name must tell."""
        sources, named = self._sources[gap.relay], self._named_for[file]
        if not gap.source or gap.source in named:
            return True
        if gap.before == NEVER or not sources.isdisjoint(named):
            return False
        labels = set(map(label_of, named))
        return {gap.source} in (sources, {each for each in sources if label_of(each) in labels})


def _start_in(gap: DeliveryGap, extent: LogExtent) -> float:
    """One log ends in a silence, and the next begins with one. More than that is a lost file, which may reach this."""
    if (hole_s := extent.first - gap.since) <= extent.silence_s:
        return gap.since
    return extent.first if gap.since and hole_s > 2 * extent.silence_s else extent.opened_at


def _is_log_of(gap: DeliveryGap, extent: LogExtent, lines_inside: int, is_declared: bool) -> bool:
    if is_declared:
        return lines_inside > 0 or (gap.before == NEVER and extent.last >= gap.since)
    return lines_inside > (0 if extent.lines >= LONG_LOG_LINES else STRAY_LINES)


def _unbroken(extents: Iterable[LogExtent]) -> list[LogExtent]:
    """Files that follow one another are one log. A longer silence than any in them may be a file that was left out."""
    joined = list[LogExtent]()
    for extent in sorted(extents):
        if joined and extent.first - joined[-1].last <= max(extent.silence_s, joined[-1].silence_s):
            joined[-1] = joined[-1].joined(extent)
        else:
            joined.append(extent)
    return joined
