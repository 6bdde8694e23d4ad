"""A sum whose finishing is too much work for one seat. The seats of the tree's trunk each finish a share of it."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from shoal.collectives import codec
from shoal.collectives.packing import squeezed, unsqueezed
from shoal.collectives.tree import Branch
from shoal.collectives.wire import Wire

T = TypeVar("T")
R = TypeVar("R")


def shared(
    wire: Wire,
    trunk: Sequence[int],
    branch: Branch,
    part: T,
    merge: Callable[[list[T]], T],
    split: Callable[[T, int], list[T]],
    finish: Callable[[T], R],
) -> list[R]:
    """Four hops: to the trunk, along it with the shares, along it with the answers, and back down."""
    on_trunk = wire.seat in trunk
    head = [] if on_trunk or branch.parent is None else [branch.parent]
    line, peers = [child for child in branch.children if child not in trunk], trunk if on_trunk else ()
    below = wire.swap(head, [part] * len(head), line)
    shares = split(merge([part, *below]) if below else part, len(peers)) if on_trunk else []
    ours = wire.swap(peers, shares, peers)
    if len(trunk) == 1 and not line and on_trunk:
        return [finish(merge(ours))]
    answer = [codec.encode(finish(merge(ours)))] if on_trunk else []
    answers = wire.swap(peers, answer * len(peers), peers)
    for passed in wire.swap(line, [squeezed(answers) if line else b""] * len(line), head):
        answers = unsqueezed(passed)
    return list(map(codec.decode, answers))
