"""A second collective computation that rides in the rounds of the first, and so adds bytes but no round trips.

It is written as a generator, which yields each round that it needs and is sent that round's result. Which rounds it
asks for may depend only on what all seats know, since all must board the same ones.
"""

from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Generic, Protocol, TypeVar

from shoal.arrays import Array
from shoal.collectives.all_to_all import Split
from shoal.collectives.keyed_sum import KeyedRequest

if TYPE_CHECKING:
    from shoal.collectives.team import Team

T = TypeVar("T")
R = TypeVar("R")


class Ride(Protocol):
    """One round. Whoever makes a round of the same kind may take it along."""

    def alone(self, team: "Team") -> Any:
        """Its result, from a round of its own."""


class Passenger(Generic[R]):
    def __init__(self, steps: Generator[Ride, Any, R]) -> None:
        self._steps, self._waiting, self._answer = steps, list[Ride](), list[R]()
        self.deliver(None)

    def boarding(self, kind: type[T]) -> T | None:
        """The round that it waits for, if that is of this kind. The caller must then `deliver` the result."""
        if not (self._waiting and isinstance(ride := self._waiting[0], kind)):
            return None
        self._waiting.clear()
        return ride

    def deliver(self, result: Any) -> None:
        try:
            self._waiting.append(self._steps.send(result))
        except StopIteration as end:
            self._answer.append(end.value)

    def answer(self, team: "Team") -> R:
        """A collective operation, which makes the rounds that nobody has offered."""
        while self._waiting:
            self.deliver(self._waiting.pop().alone(team))
        return self._answer[0]


@dataclass(frozen=True)
class Asks:
    """As the arguments of `Team.ask`."""

    requests: Sequence[KeyedRequest]

    def alone(self, team: "Team") -> list[Array]:
        return team.ask(*self.requests)


@dataclass(frozen=True)
class Shared:
    """As the arguments of `Team.shared`."""

    part: Any
    merge: Callable[[list[Any]], Any]
    split: Split[Any]
    finish: Callable[[Any], Any]

    def alone(self, team: "Team") -> list[Any]:
        return team.shared(self.part, self.merge, self.split, self.finish)

    def beside(self, other: "Shared") -> "Shared":
        """Both as one, each of whose answers is a pair."""
        both = self, other
        return Shared(
            [each.part for each in both],
            lambda parts: [each.merge([part[at] for part in parts]) for at, each in enumerate(both)],
            lambda part, *cuts: list(zip(*(each.split(part[at], *cuts) for at, each in enumerate(both)), strict=True)),
            lambda part: [each.finish(part[at]) for at, each in enumerate(both)],
        )
