"""Sets of numbers, kept as runs. People who are first named together get consecutive numbers, so a flood is one run."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from itertools import accumulate, chain, pairwise, starmap


class Numbers:
    """An immutable set, whose operations take time by the runs and not by the numbers in them."""

    __slots__ = ("bounds",)

    def __init__(self, bounds: tuple[int, ...] = ()) -> None:
        self.bounds = bounds
        """The first number of each run and the one after its last, in order."""

    @classmethod
    def of(cls, numbers: Iterable[int]) -> "Numbers":
        bounds = list[int]()
        for number in sorted(set(numbers)):
            if bounds and bounds[-1] == number:
                bounds[-1] += 1
            else:
                bounds += number, number + 1
        return cls(tuple(bounds))

    @classmethod
    def from_gaps(cls, gaps: Iterable[int]) -> "Numbers":
        return cls(tuple(accumulate(gaps)))

    @property
    def gaps(self) -> list[int]:
        """The differences between its bounds, which is how it is stored."""
        return [later - sooner for sooner, later in pairwise((0, *self.bounds))]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Numbers) and self.bounds == other.bounds

    def __hash__(self) -> int:
        return hash(self.bounds)

    def __repr__(self) -> str:
        return f"Numbers({self.bounds})"

    def __iter__(self) -> Iterator[int]:
        return chain.from_iterable(starmap(range, self._runs()))

    def __len__(self) -> int:
        return sum(self.bounds[1::2]) - sum(self.bounds[::2])

    def __bool__(self) -> bool:
        return bool(self.bounds)

    def __contains__(self, number: int) -> bool:
        return bisect_right(self.bounds, number) % 2 == 1

    def __or__(self, other: "Numbers") -> "Numbers":
        fewer, more = (self, other) if len(self.bounds) < len(other.bounds) else (other, self)
        return more._with_runs_of(fewer, are_in=True)

    def __sub__(self, other: "Numbers") -> "Numbers":
        return self._with_runs_of(self & other, are_in=False)

    def __and__(self, other: "Numbers") -> "Numbers":
        fewer, more = (self, other) if len(self.bounds) < len(other.bounds) else (other, self)
        if not fewer:
            return fewer
        bounds = list[int]()
        for start, stop in fewer._runs():
            first, last = bisect_right(more.bounds, start), bisect_left(more.bounds, stop)
            bounds += [start] * (first % 2) + list(more.bounds[first:last]) + [stop] * (last % 2)
        return Numbers(tuple(bounds))

    def _runs(self) -> Iterator[tuple[int, int]]:
        return zip(self.bounds[::2], self.bounds[1::2], strict=True)

    def _with_runs_of(self, other: "Numbers", *, are_in: bool) -> "Numbers":
        if not other:
            return self
        bounds, done = list[int](), 0
        for start, stop in other._runs():
            first, last = bisect_left(self.bounds, start), bisect_right(self.bounds, stop)
            bounds += self.bounds[done:first]
            bounds += [start] * (first % 2 != are_in) + [stop] * (last % 2 != are_in)
            done = last
        return Numbers((*bounds, *self.bounds[done:]))


NOBODY = Numbers()
