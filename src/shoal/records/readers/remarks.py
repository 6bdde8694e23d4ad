"""What the user is told about a set of files. Each thing is said once, however many files it is true of."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection

from shoal.runtime.terminal import counted

OnNote = Callable[[str], object]

MOST_READINGS = 3
MOST_ROOMS_NAMED = 50


def some_files(sources: Collection[str]) -> str:
    first, others = next(iter(sources)), len(sources) - 1
    return f"{first} and {counted(others, 'other file')}" if others else first


class Remarks:
    def __init__(self, on_note: OnNote) -> None:
        self.on_note = on_note
        self.notices, self.at_midnight, self.year_last = Counter[str](), Counter[str](), Counter[str]()
        self.left_out = defaultdict[str, Counter[str]](Counter)  # for each kind of item, how many in each file
        self.without_text: list[str] = []
        self._readings: set[str] = set()
        self._rooms: dict[str, str] = {}
        self._rooms_named = 0

    def reading(self, source: str, columns: str) -> None:
        if columns not in self._readings and len(self._readings) < MOST_READINGS:
            self._readings.add(columns)
            self.on_note(f"{source}: reading {columns}; --map changes that")

    def room_is(self, room_id: str, name: str) -> None:
        if len(self._rooms) < MOST_ROOMS_NAMED:
            self._rooms.setdefault(room_id, name)

    def sum_up(self) -> None:
        """Says what has gathered since it last did."""
        if rooms := [f"{room_id:.40} is {name:.40}" for room_id, name in self._rooms.items()][self._rooms_named :]:
            self.on_note(f"note: reading rooms by their ids: {', '.join(rooms)}")
            self._rooms_named = len(self._rooms)
        for what, counts in self.left_out.items():
            self.on_note(f"{some_files(counts)}: left out {counted(counts.total(), 'item')} {what}")
        self.left_out.clear()
        if self.notices:
            count = counted(self.notices.total(), "notice")
            self.on_note(f"{some_files(self.notices)}: left out {count} of joins, leaves and pins")
        if self.at_midnight:
            self.on_note(
                f"warning: {some_files(self.at_midnight)}: read a date with no time of day as midnight "
                f"({counted(self.at_midnight.total(), 'row')}); --map ts=DATE+TIME joins two columns"
            )
            self.at_midnight.clear()
        if self.year_last:
            self.on_note(
                f"warning: {some_files(self.year_last)}: read a date that may start with its year as ending with it "
                f"({counted(self.year_last.total(), 'row')}); write the year in full, or give --day-order"
            )
            self.year_last.clear()
        if self.without_text:
            files = some_files(self.without_text)
            self.on_note(
                f"warning: every text in {files} is empty, so no words link its users; --map text=NAME names the texts"
            )
        self.notices, self.without_text = Counter(), []
