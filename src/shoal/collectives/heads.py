"""The root and the heads of the star's rows, as a small team within the whole. See journal/heads.md.

They are the quickest machines and all have links to each other, so their sums take half the hops and wait for few.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, cast

from shoal.collectives import codec
from shoal.collectives.star import Branch
from shoal.collectives.wire import Post, Wire

MOST_STEPS = 64
"""The others cannot know how many steps the heads take, so all count this many."""


class HeadsWire(Wire):
    """The heads are numbered from 0 on it, and their payloads are the whole team's in every other way."""

    def __init__(self, whole: Wire, heads: Sequence[int]) -> None:
        super().__init__(cast(Post, None), heads.index(whole.seat))
        self._whole, self._heads, self.steps = whole, heads, 0

    def next_step(self) -> None:
        self.steps += 1
        assert self.steps <= MOST_STEPS
        self._whole.next_step()

    def send(self, target: int, payload: bytes, made_of: bytes | None = None) -> None:
        self._whole.send(self._heads[target], payload, made_of)

    def receive(self, sources: Sequence[int]) -> Iterator[bytes]:
        return self._whole.receive([self._heads[each] for each in sources])


def through_heads(
    wire: Wire,
    branch: Branch,
    heads: Sequence[int],
    part: Any,
    merge: Callable[[list[Any]], Any],
    finish: Callable[[Any, Wire], Any],
) -> Any:
    """The parts climb the tree as far as the heads, and each head's answer comes down the same way."""
    children = [each for each in branch.children if each not in heads]
    wire.next_step()
    part = merge([part, *map(codec.decode, wire.receive(children))])
    if branch.parent is None or wire.seat in heads:
        payload = codec.encode(finish(part, among := HeadsWire(wire, heads)))
        _skip(wire, MOST_STEPS + 1 - among.steps)
    else:
        wire.send(branch.parent, wire.encode_for(branch.parent, part))
        wire.flush()
        _skip(wire, MOST_STEPS + 1)
        payload = next(wire.receive([branch.parent]))
    for child in children:
        wire.send(child, payload)
    wire.flush()
    return codec.decode(payload)


def _skip(wire: Wire, steps: int) -> None:
    for _ in range(steps):
        wire.next_step()
