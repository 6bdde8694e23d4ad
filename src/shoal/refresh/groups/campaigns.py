"""Folds both series of versions into the records, so that a campaign that also shows in periods has one. No I/O.

A period shows only those of a slow campaign who acted in it, so a group's two pasts are not compared with each other.
Each is folded by itself, and they meet again under their id.
"""

from collections.abc import Iterable

from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.tracking import Known
from shoal.refresh.groups.folding import Folding, Unfiled
from shoal.refresh.groups.record import GroupRecord
from shoal.windows.erasures import Erased


def _last_members(known: Known) -> set[str]:
    return known.roster(max(known.appearances))


class BothSeries:
    """It is used as a `Folding` is."""

    def __init__(self, records: Iterable[GroupRecord], same: SameGroups) -> None:
        sides, self._same = [side for record in records for side in record.sides], same
        self._periods = Folding((each for each in sides if not each.known.is_long), same)
        self._long = Folding((each for each in sides if each.known.is_long), same)
        self.add_earlier = self._periods.add_earlier

    @property
    def records(self) -> dict[str, GroupRecord]:
        periods = self._periods.records
        return periods | {
            id: own.beside(periods[id]) if id in periods else own for id, own in self._long.records.items()
        }

    @property
    def restored(self) -> dict[str, str]:
        return self._periods.restored

    def add(self, versions: Iterable[Unfiled], ruled: Iterable[Known], oldest: int, newest: int) -> None:
        versions, ruled = list(versions), list(ruled)
        for folding, is_long in (self._periods, False), (self._long, True):
            own = [each for each in versions if bool(each.result.long) == is_long]
            folding.add(own, (each for each in ruled if each.is_long == is_long), oldest, newest)
        self._long.restore({id: own for id, own in self.restored.items() if id in self._long.records})
        for track in (track for each in versions for track in each.result.tracking.values()):
            self._unpool(track.parts or ())

    def _unpool(self, parts: Iterable[str]) -> None:
        """A part loses its past in long results, if that turns out to have had another part's people under its id."""
        periods, long = self._periods.records, self._long.records
        own = {id: periods[id].known for id in parts if id in periods}
        for id in own.keys() & long.keys():
            strangers = _last_members(long[id].known) - own[id].members.keys()
            if strangers and any(2 * len(each & strangers) > len(each) for each in map(_last_members, own.values())):
                del long[id]

    def erase(self, erased: Erased) -> None:
        self._periods.erase(erased)
        self._long.erase(erased)
