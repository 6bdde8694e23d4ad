"""Cuts a query's range into the stretches that its seats read and count one at a time. No I/O.

Each stretch is counted as a range of its own would be, so a message near a cut counts in just one. The cuts go only by
the whole cluster's stored records, so they are the same on any nodes.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import pairwise

import msgspec
from msgspec.structs import replace

from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.identity.twins import TwinLinks
from shoal.records.caps import QUARTER_S
from shoal.refresh.work.scope import Scope, far_slots
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.settings import Settings, Window

STRETCH_RECORDS, STRETCH_SLOTS = 1 << 18, 640
MOST_LISTED_WINDOWS = 600_000  # a day of 1,000 lanes, which is 90 MB of JSON


class RangeSurvey(msgspec.Struct, array_like=True):
    """What some lanes' seals say of a range: the `records` in each quarter hour, and those that are `unmeasured`.

    `inputs` is a sum of hashes of all that the range would read. It `is_large` if a seat could not hold it all at once.
    Some seat could not read the aliases of the `lost` windows, which are therefore missing even if they come back.
    """

    records: dict[int, int] = {}
    unmeasured: set[int] = set()
    inputs: int = 0
    is_large: bool = False
    lost: frozenset[Window] = frozenset()

    @classmethod
    def merged(cls, parts: Sequence["RangeSurvey"]) -> "RangeSurvey":
        records = Counter[int]()
        for part in parts:
            records.update(part.records)
        unmeasured = {quarter for part in parts for quarter in part.unmeasured}
        inputs, lost = sum(part.inputs for part in parts) % 2**64, frozenset(e for part in parts for e in part.lost)
        return cls(records, unmeasured, inputs, any(part.is_large for part in parts), lost)

    def is_unmeasured(self, scope: Scope, settings: Settings) -> bool:
        """Whether its records may show a wrong clock that the stored table lacks."""
        spans = (
            (slots.start * settings.window_s, slots.stop * settings.window_s) for slots in scope.stretches(settings)
        )
        return any(not self.unmeasured.isdisjoint(quarters_of(*span)) for span in spans)


def quarters_of(start: int, end: int) -> range:
    return range(start // QUARTER_S, -(-end // QUARTER_S))


def stretches_of(whole: Scope, survey: RangeSurvey, links: TwinLinks, settings: Settings) -> list[Scope]:
    """None but the last is shorter than a horizon, since each also reads that far to either side."""
    edges, records = [whole.start], 0
    for quarter in quarters_of(whole.start, whole.end) if whole.end - whole.start > LONGEST_WHOLE_S else ():
        start, its_records = quarter * QUARTER_S, survey.records.get(quarter, 0)
        is_full = records + its_records > STRETCH_RECORDS or start - edges[-1] >= STRETCH_SLOTS * settings.window_s
        if is_full and start - edges[-1] >= settings.at(start).horizon_s:
            edges.append(start)
            records = 0
        records += its_records
    if len(edges) == 1:
        return [whole]
    return [stretch_of(whole, start, end, links, settings) for start, end in pairwise([*edges, whole.end])]


def stretch_of(whole: Scope, start: int, end: int, links: TwinLinks, settings: Settings) -> Scope:
    """It reads nothing that the whole does not."""
    own, sought = whole.part(start, end, settings), whole.stretches(settings)
    elsewhere = far_slots(own, links, settings, lambda slot: any(slot in each for each in sought))
    return replace(own, elsewhere=elsewhere, open=OpenSlots())
