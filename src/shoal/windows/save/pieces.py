"""Groups a request's records so that each group stays in one lane, whichever open slot it ends up in."""

import functools
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from shoal.windows.settings import Settings, Window


class LanesGrew(Exception):
    """A slot has lanes that were not known when the records were dealt."""


class Pieces:
    """A piece is the users who share a lane in every slot from `first_open` on. Unless lanes are growing, it is a lane.

    A user's lane only rises along the line of names, so the sum of their lanes tells the pieces apart.
    """

    def __init__(self, name_hashes: NDArray[np.uint64], settings: Settings, first_open: int) -> None:
        self._lanes = {cut: cut.of(name_hashes) for cut in settings.lanes_between(first_open)}
        self.of_rows: NDArray[np.int64] = functools.reduce(np.add, self._lanes.values())

    def windows(self, parcels: Iterable[Window], moved: dict[Window, Window], now: Settings) -> dict[Window, Window]:
        """Each parcel's window, where that differs from its piece and slot. The slots must have been opened."""
        if [cut.number for cut in self._lanes] == [now.lanes]:
            return dict(moved)
        pieces, rows = np.unique(self.of_rows, return_index=True)
        row_of, windows = dict(zip(pieces.tolist(), rows.tolist(), strict=True)), {}
        for own in parcels:
            slot = moved.get(own, own).slot
            if (cut := now.lanes_in(slot)) not in self._lanes:
                raise LanesGrew
            windows[own] = Window(self._lanes[cut].item(row_of[own.lane]), slot)
        return windows
