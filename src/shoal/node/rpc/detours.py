"""Reaches a node through a third one, when the link to it has failed.

That also tells a failed link from a failed node, which no third node can reach either.
"""

from collections.abc import Callable, Sequence
from functools import partial

from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import first_answer
from shoal.windows.placement import Placement

MOST_GO_BETWEENS = 3
PATIENCE_S = 0.25  # so that all are asked before a silent link is given up


def _traffic_of(call: "Deliver | PassOn") -> str:
    """A call with no notes only asks whether the target is alive."""
    return "analysis" if call.notes else Call.traffic


class Deliver(Call[bool]):
    traffic = property(_traffic_of)
    notes: list[bytes]


class PassOn(Call[bool]):
    """Answered once the target has the notes."""

    traffic = property(_traffic_of)
    target: str
    notes: list[bytes]


def go_betweens(layout: Placement, source: str, target: str) -> list[str]:
    """Nodes that have links to both already, starting from the source so that no one node serves all."""
    grid = layout.grid
    here, there = layout.seats.get(source, 0), layout.seats.get(target, 0)
    lines = [line for line in (grid.row(here), grid.column(here)) if there in line]
    on_line = sorted((seat for line in lines for seat in line), key=lambda seat: (seat - here) % grid.size)
    seats = dict.fromkeys((*on_line, grid.corner(here, there), grid.corner(there, here), *grid.row(here)))
    return [layout.names[seat] for seat in seats if seat not in (here, there)]


class Detours:
    def __init__(
        self, network: Messenger, go_betweens: Callable[[str], Sequence[str]], accept: Callable[[bytes], None]
    ) -> None:
        self._network, self._go_betweens, self._accept = network, go_betweens, accept
        self.handlers: Handlers = {
            Deliver: self._deliver,
            PassOn: lambda call: network.call(call.target, Deliver(call.notes)),
        }

    async def _deliver(self, call: Deliver) -> bool:
        for note in call.notes:
            self._accept(note)
        return True

    async def send(self, target: str, notes: list[bytes]) -> bool:
        """Raises RetryLater unless the target has answered since this was called. A note may arrive twice."""
        names = [name for name in self._go_betweens(target) if not self._network.is_down(name)][:MOST_GO_BETWEENS]
        patience_s = PATIENCE_S * (4 if notes else 1)  # notes may be large, and the target has just been heard of
        return await first_answer(
            (partial(self._network.call, name, PassOn(target, notes)) for name in names), patience_s
        )
