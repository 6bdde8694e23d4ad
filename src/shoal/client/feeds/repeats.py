"""How many of a followed log's rows were equal to each one, so that a repeat gets an id of its own.

The counts go on into the log's next file, because a rotation can fall between equal rows. But that file may be
the same log rewritten, whose rows must get the ids that they had. The rows that recur in it show which it is.
"""

from array import array
from collections import Counter
from dataclasses import dataclass, field
from itertools import chain, islice

from shoal.records.readers.repeats import REPEATS_WITHIN, Repeats

REPLAYED_TIMES = 3  # a line that is written a second late gives a plain rotation two
RECURRING_PER_NEW_ROW = 4  # an edit changes few rows, while most of those after a rotation are new
_START_AGAIN, _NEXT_FILE = 0, 1  # among the changes, these stand in place of a key, with a count of 0


@dataclass
class Recurrence:
    """What is known of this file's rows that an earlier file had too.

    A single row had been written just once, so it is unlikely to be a flood's. Those that came while nearly all of the
    file's rows recurred are `replayed`.
    """

    span_times: bool = False
    single_rows: int = 0
    rows: int = 0
    new_rows: int = 0
    times: dict[str, float] = field(default_factory=dict)  # by witness, since one relay may lag behind another
    replayed: list[tuple[str, float]] = field(default_factory=list)

    def add(self, witness: str, ts: float, is_single: bool) -> None:
        self.span_times |= self.times.setdefault(witness, ts) != ts
        self.single_rows += is_single
        self.rows += 1
        if is_single and self.rows >= RECURRING_PER_NEW_ROW * self.new_rows:
            self.replayed.append((witness, ts))

    @property
    def suggests_rewrite(self) -> bool:
        """A flood across a rotation can look the same, so this needs another sign that there was no rotation."""
        return self.span_times or self.single_rows > 1

    def shows_rewrite(self, doubtful_rows: int) -> bool:
        """Whether the file goes back in time and says it all again, even without so many of the rows that do."""
        moments = set(self.replayed[: max(len(self.replayed) - doubtful_rows, 0)])
        return any(times >= REPLAYED_TIMES for times in Counter(witness for witness, _ in moments).values())


class LogRepeats(Repeats):
    def __init__(self) -> None:
        super().__init__()
        self._former: dict[int, int] = {}  # of the files before this one
        self._goes_on = True  # from those
        self._changes: array[int] | None = None
        self.recurrence = Recurrence()

    @classmethod
    def going_on_from(cls, changes: bytes) -> "LogRepeats":
        """For a reader that is restarted. It is given what `changes` gave, joined, and must go on calling that."""
        repeats, pairs = cls(), array("Q", changes)
        for key, count in zip(pairs[::2], pairs[1::2], strict=True):
            if count:
                repeats._earlier[key] = count
            elif key == _NEXT_FILE:
                repeats.next_file()
            else:
                repeats.start_again()
        repeats._changes = array("Q")
        return repeats

    def _count(self, key: int, witness: str, ts: float) -> int:
        if len(self._counts) >= REPEATS_WITHIN:
            self._former = {}
        if (count := super()._count(key, witness, ts)) == 1 and self._goes_on and (before := self._former.get(key)):
            self.recurrence.add(witness, ts, is_single=before == 1)
            self._counts[key] = count = before + 1
        self.recurrence.new_rows += count == 1
        self._note(key, count)
        return count

    def next_file(self) -> None:
        """Before the rows of another file than the last one's."""
        for key, count in chain(self._earlier.items(), self._counts.items()):
            self._former[key] = max(count, self._former.pop(key, 0))
        if len(self._former) > 2 * REPEATS_WITHIN:
            self._former = dict(islice(self._former.items(), len(self._former) - REPEATS_WITHIN, None))
        self._begin(_NEXT_FILE)

    def start_again(self) -> None:
        """The rest of this file may have been counted already, and is numbered as if there were no other file."""
        self._begin(_START_AGAIN)

    def changes(self) -> bytes:
        """Since it was last called."""
        changes, self._changes = self._changes, array("Q")
        return changes.tobytes() if changes else b""

    def _begin(self, how: int) -> None:
        if self._former or self._earlier or self._counts:  # a log with ids needs no changes kept
            self._note(how, 0)
        self._counts, self._earlier, self._goes_on, self.recurrence = {}, {}, how == _NEXT_FILE, Recurrence()

    def _note(self, key: int, count: int) -> None:
        if self._changes is not None:
            self._changes.extend((key, count))
