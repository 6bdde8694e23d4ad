"""Which slots still have their messages."""

import bisect
import sys
from collections.abc import Iterable
from typing import NamedTuple

from shoal.windows.calendar.stretches import Stretch, joined

MOST_HELD = 256


class KeptSlots(NamedTuple):
    """All from the `floor` on, and the stretches below it that are `held` for uncounted messages.

    Those ascend, and touch neither each other nor the floor.
    """

    floor: int
    held: tuple[Stretch, ...] = ()

    @classmethod
    def of(cls, floor: int, stretches: Iterable[Stretch]) -> "KeptSlots":
        """From any stretches."""
        *held, (floor, _) = joined([*stretches, (floor, sys.maxsize)])
        return cls(floor, tuple(held))

    @property
    def oldest(self) -> int:
        return self.held[0][0] if self.held else self.floor

    @property
    def runs(self) -> list[range]:
        return [*(range(*each) for each in self.held), range(self.floor, sys.maxsize)]

    def run_from(self, slot: int) -> range:
        """The run that has this slot, or else the next."""
        place = bisect.bisect_right(self.held, slot, key=lambda each: each[1])
        return range(*self.held[place]) if place < len(self.held) else range(self.floor, sys.maxsize)

    def has(self, slot: int) -> bool:
        return self.has_any(slot, slot)

    def has_any(self, first: int, last: int) -> bool:
        return last >= self.floor or last >= self.run_from(first).start

    def narrowed_to(self, wanted: "KeptSlots") -> "KeptSlots":
        """Those that are also wanted. Rather than hold too many stretches, it keeps what lies between them."""
        cuts = [
            [cut for each in wanted.runs if (cut := range(max(run.start, each.start), min(run.stop, each.stop)))]
            for run in self.runs
        ]
        if sum(map(len, cuts)) > MOST_HELD + 1:
            cuts = [[range(some[0].start, some[-1].stop)] for some in cuts if some]
        *held, (floor, _) = ((cut.start, cut.stop) for some in cuts for cut in some)
        return KeptSlots(floor, tuple(held))
