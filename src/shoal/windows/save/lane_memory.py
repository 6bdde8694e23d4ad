"""How much of a node's memory one lane may fill in one slot. See journal/busy-hours.md.

A node analyses a horizon at a time, so the bound is on each horizon's slots together. Three quarters of the memory are
divided evenly among them, and no other slot can take that. The last quarter goes to whichever slots are busiest.
"""

from collections import defaultdict

import numpy as np

from shoal.windows.calendar import Calendar
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Window

SHARED = 1 / 4
FEWEST_SLOTS = 6  # a shorter horizon counts as this long, since a window is also sealed in one piece
LEAST_BYTES_A_RECORD = 1024  # for a sealed window that another node owned


class LaneMemory:
    """One owner's account of what its lanes' slots have been charged. `memory` is the node's."""

    def __init__(self, calendar: Calendar, seals: Seals, memory: int) -> None:
        self._calendar, self._seals, self._memory = calendar, seals, memory
        self._charged = defaultdict[Window, int](int)

    @property
    def lanes_a_node(self) -> int:
        return -(-self._calendar.settings.lanes // len(self._calendar.urls))

    @property
    def of_a_lane(self) -> int:
        return self._memory // self.lanes_a_node

    def note(self, window: Window, charged: int) -> None:
        """For the records whose own times are in the window's slot, wherever they are saved."""
        self._charged[window] = max(self._charged[window], charged)

    def forget_before(self, slot: int) -> None:
        for window in [window for window in self._charged if window.slot < slot]:
            del self._charged[window]

    def assured(self, slot: int) -> int:
        """What the slot may take, whatever the others have."""
        return int(self.of_a_lane * (1 - SHARED) / self._slots_a_horizon(slot))

    def limit(self, window: Window) -> int:
        """With what is left of the shared part, in the fullest stretch of up to a horizon that holds this slot."""
        assured, steps = self.assured(window.slot), range(1, self._slots_a_horizon(window.slot))

        def most_beyond(side: int) -> np.ndarray:
            """For each number of slots on that side, the most that so many or fewer took beyond what was assured."""
            beyond = [self._taken(Window(window.lane, window.slot + side * step)) - assured for step in steps]
            return np.maximum.accumulate(np.cumsum([0, *beyond]))

        taken = int((most_beyond(-1) + most_beyond(1)[::-1]).max())
        return assured + max(int(self.of_a_lane * SHARED) - taken, 0)

    def _taken(self, window: Window) -> int:
        seal = self._seals.known.get(window)
        return max(self._charged.get(window, 0), seal.own_records * LEAST_BYTES_A_RECORD if seal else 0)

    def _slots_a_horizon(self, slot: int) -> int:
        settings = self._calendar.settings
        return max(settings.at((slot + 1) * settings.window_s).horizon_s // settings.window_s, FEWEST_SLOTS)
