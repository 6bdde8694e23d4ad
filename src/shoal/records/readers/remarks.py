"""What the user is told about a set of files. Each thing is said once, however many files it is true of."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection

from shoal.records.folding import fold
from shoal.records.readers.layout import FACTS, FIELDS, Layout, Shape, plain
from shoal.runtime.terminal import counted

OnNote = Callable[[str], object]

MOST_READINGS = 3
MOST_ROOMS_NAMED = 50
MOST_USERS_COMPARED = 200_000


def some_files(sources: Collection[str]) -> str:
    first, others = next(iter(sources)), len(sources) - 1
    return f"{first} and {counted(others, 'other file')}" if others else first


class Remarks:
    def __init__(self, on_note: OnNote) -> None:
        self.on_note = on_note
        self._counts = defaultdict[tuple[str, str], Counter[str]](Counter)
        self._readings, self._rooms, self._rooms_named = set[str](), dict[str, str](), 0
        self._is_found = dict[str, bool]()  # in any row, for each name that --map joins or gives a fact
        self._user_ids, self._spellings = set[str](), dict[str, str]()

    def count(self, source: str, remark: str, noun: str = "row", count: int = 1) -> None:
        """In the remark, FILES stands for the files that it is true of, and COUNT for so many of the noun."""
        self._counts[remark, noun][source] += count

    def reading(self, source: str, shape: Shape, layout: Layout) -> None:
        """Says which columns were taken for which fields, where the user did not."""
        taken = {each: "+".join(names) for each, names in (shape.places | shape.facts).items() if each in FIELDS}
        required = [name for each, name in layout.names.items() if each not in FACTS]
        for path in (path for path in layout.paths if path not in required):
            self._is_found[path] = self._is_found.get(path) or plain(path) in plain("".join(taken.values()))
        others = (each for each, name in taken.items() if each not in layout.names and plain(name) != plain(each))
        columns = ", ".join(f"{each} from {taken[each]}" for each in others)
        if columns and columns not in self._readings and len(self._readings) < MOST_READINGS:
            self._readings.add(columns)
            self.on_note(f"{source}: reading {columns}; --map changes that")

    def room_is(self, room_id: str, name: str) -> None:
        if len(self._rooms) < MOST_ROOMS_NAMED:
            self._rooms.setdefault(room_id, name)

    def user_id(self, source: str, user: str) -> None:
        if user not in self._user_ids and len(self._user_ids) < MOST_USERS_COMPARED:
            self._user_ids.add(user)
            if self._spellings.setdefault(fold(user), user) != user:
                remark = "warning: FILES: without --exact-ids, Shoal takes COUNT for an id that differs only in case"
                self.count(source, remark, "user id")

    def sum_up(self) -> None:
        """Says what has gathered since it last did."""
        if rooms := [f"{room_id:.40} is {name:.40}" for room_id, name in self._rooms.items()][self._rooms_named :]:
            self.on_note(
                f"note: reading rooms by their ids: {', '.join(rooms)}. "
                "If a room was sent by its name before, give that as --room, or its messages count twice"
            )
            self._rooms_named = len(self._rooms)
        for (remark, noun), counts in self._counts.items():
            self.on_note(
                remark.replace("COUNT", counted(counts.total(), noun), 1).replace("FILES", some_files(counts), 1)
            )
        self._counts.clear()
        if unfound := [path for path, is_found in self._is_found.items() if not is_found]:
            self.on_note(f"warning: no row so far has {' or '.join(unfound)}, which --map names")
            self._is_found.update(dict.fromkeys(unfound, True))
