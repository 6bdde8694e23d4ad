"""The collective operations of the analysis. Every seat makes the same calls, in order, on its own people."""

import functools
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, TypeVar, cast, overload

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import Keys
from shoal.collectives import codec
from shoal.collectives.all_to_all import AllToAll, Split
from shoal.collectives.keyed_sum import Answer, Ask, KeyedRequest
from shoal.collectives.passenger import Asks, Passenger, Shared
from shoal.collectives.star import Star
from shoal.collectives.wire import Diverged, Kind, Post, Wire, is_balanced
from shoal.runtime import timeline

__all__ = ["Kind", "LaneError", "Post", "Team", "add"]

T = TypeVar("T")
R = TypeVar("R")

DIRECT_FROM_KEYS = 10_000
"""With this many keys from each seat to each reducer, merging them in a row costs more than the payloads it saves."""
MOST_SHARES = 128
"""Each further share thins the work of finishing a sum, but gives every seat one more answer to open."""
MOST_LIGHT_REDUCERS = 100
"""With fewer, the merging of a light sum would take each of them longer than its payloads do."""
MOST_UNMERGED_BYTES = 16 << 20
"""Arrays are merged as soon as so many wait, so that the root's memory does not grow with its number of children."""


class LaneError(RuntimeError):
    """A sum did not hold each lane exactly once."""


class Team:
    """One seat's view of the team. `lanes` gives the seat of each lane; a seat may hold several or none.

    Each `cores` members in a row are processes of one machine, and have one place in the `star`. The root is the first
    of its machine. Without a star, all seats reduce.
    """

    pools_rows = False
    """Whether Tucker3 is run on the users' own rows, as it is in a central run, and not on their summaries."""

    def __init__(
        self,
        post: Post,
        seat: int,
        lanes: Sequence[int],
        size: int,
        root: int,
        star: Star | None = None,
        cores: int = 1,
    ) -> None:
        if not all(0 <= member < size for member in (seat, root, *lanes)):
            raise ValueError(f"The seat, the root and every lane's seat must be within the team of {size}.")
        self.seat, self.lanes, self.size, self.root = seat, tuple(lanes), size, root
        self.is_root = seat == root
        self.seconds: dict[str, float] = {}
        self.skipped = Counter[str]()
        """How much work each of the job's bounds has left out."""
        self.passenger: Passenger[Any] | None = None
        """It rides in the next rounds that suit it."""
        self._wire, self._star = Wire(post, seat, cores), star or Star.of(size // cores)
        self._branch, self._hops = self._star.branch(root, seat, cores), AllToAll(self._wire, self._star)
        self._heads = AllToAll(self._wire, self._star.narrowed(1))
        homes, children = self._star.homes, self._star.branch(root, root, cores).children
        self._helpers = [each for each in children if each // cores in (homes[each // cores], root // cores)]
        self._own_lanes = np.flatnonzero(np.array(self.lanes) == seat).astype(np.int32)

    @classmethod
    def solo(cls) -> "Team":
        """The central run: one seat, which sends nothing."""
        return cls(_NoPost(), seat=0, lanes=[0], size=1, root=0)

    @property
    def received(self) -> dict[str, int]:
        """Bytes received, by the kind of the phase."""
        return self._wire.received

    @property
    def helpers(self) -> int:
        """The root, its siblings, and the reducers of its row and column."""
        return 1 + len(self._helpers)

    @property
    def hops(self) -> int:
        """The longest chain of payloads, each waiting for the last, that has reached this seat."""
        return self._wire.hops

    @property
    def ownership(self) -> tuple[int, ...]:
        """All that decides which keys this seat owns."""
        return self.seat, self.size, len(self._star.rows), *self._star.reducers

    def seat_of(self, name_hash: int) -> int:
        return self.lanes[int(name_hash) % len(self.lanes)]

    def seats_of(self, name_hashes: Keys) -> Array:
        return np.take(self.lanes, (name_hashes % np.uint64(len(self.lanes))).astype(np.intp))

    @contextmanager
    def phase(self, name: str, kind: Kind) -> Iterator[None]:
        """Add the time spent inside to `seconds[name]`, and the bytes to `received[kind]`."""
        outer, self._wire.kind = self._wire.kind, kind
        start = time.perf_counter()
        try:
            with timeline.phase(name):
                yield
        finally:
            self.seconds[name] = self.seconds.get(name, 0.0) + time.perf_counter() - start
            self._wire.kind = outer

    @contextmanager
    def meanwhile(self, work: Callable[[], object] | None) -> Iterator[None]:
        """The `work` is done once, when this seat first waits for another machine inside, which may be never.

        It must need no team and change nothing that is sent. A slow seat then computes while its payloads travel.
        """
        self._wire.meanwhile = work
        try:
            yield
        finally:
            self._wire.meanwhile = None

    def collect(self, part: T, merge: Callable[[list[T]], T], *, is_exact: bool = True) -> T | None:
        """Merge the seats' parts up the tree, in a fixed order, for the root only. `merge` may get a single part.

        On the root, it also shows that all that has gone before is one run, whichever replicas took part.
        Unless the merge `is_exact`, its last bits may depend on the processor.
        """
        self._wire.next_step()
        parts, their_lanes, balance, unmerged = [part], [self._own_lanes], self._wire.balance, 0
        for payload in self._wire.receive(self._branch.children):
            if unmerged > MOST_UNMERGED_BYTES:
                parts, unmerged = [merge(parts)], 0
            lanes, their_balance, theirs = codec.decode(payload)
            their_lanes.append(lanes)
            parts.append(theirs)
            balance += their_balance
            unmerged += _bytes_of_columns(theirs)
        lanes, parent = np.concatenate(their_lanes), self._branch.parent
        if parent is None:
            if not is_balanced(balance):
                raise Diverged("the seats took payloads from replicas that differ")
            self._check_each_once(lanes)
            return merge(parts)
        made_of = None if is_exact else codec.encode([balance, part], packed=False)
        self._wire.send(parent, self._wire.encode_for(parent, [lanes, balance, merge(parts)]), made_of)
        self._wire.flush()
        return None

    @overload
    def combine(self, part: T, merge: Callable[[list[T]], T]) -> T: ...
    @overload
    def combine(self, part: T, merge: Callable[[list[T]], T], finish: Callable[[T], R]) -> R: ...
    def combine(self, part: T, merge: Callable[[list[T]], T], finish: Callable[[T], Any] | None = None) -> Any:
        """Collect, run `finish` on the root alone, and give everyone its answer bit for bit."""
        merged = cast(T, self.collect(part, merge))
        return self.broadcast(finish(merged) if finish and self.is_root else merged)

    @overload
    def sum(self, array: Array) -> Array: ...
    @overload
    def sum(self, array: Array, finish: Callable[[Array], R]) -> R: ...
    def sum(self, array: Array, finish: Callable[[Array], Any] = np.asarray) -> Any:
        return self.combine(array, add, finish)

    def broadcast(self, value: T | None) -> T:
        """The root's value, on every seat. The others' values are ignored."""
        self._wire.next_step()
        parent = self._branch.parent
        if self.size == 1:
            return cast(T, value)
        payload = codec.encode(value) if parent is None else next(self._wire.receive([parent]))
        for child in reversed(self._branch.children):
            self._wire.send(child, payload)
        self._wire.flush()
        return cast(T, codec.decode(payload))

    def delegate(self, shares: Sequence[T], work: Callable[[T], R]) -> list[R]:
        """`work` on each of the root's shares, one for each of its `helpers`, in two hops. Others get nothing."""
        helpers, is_helper = self._helpers, self.seat in self._helpers
        if self.is_root:
            own, *theirs = shares
            self._wire.swap(helpers, theirs, ())
            return [work(own), *self._wire.swap((), (), helpers)]
        given = self._wire.swap((), (), [self.root] * is_helper)
        self._wire.swap([self.root] * is_helper, map(work, given), ())
        return []

    def shared(
        self, part: T, merge: Callable[[list[T]], T], split: Split[T], finish: Callable[[T], R], most: int = MOST_SHARES
    ) -> list[R]:
        """Like `combine`, but the whole is `split` among several seats to finish. Everyone gets each one's answer.

        Those seats are whole columns, and at `most` so many unless one column has more.
        """
        if self.passenger and (ride := self.passenger.boarding(Shared)):
            both = Shared(part, merge, split, finish).beside(ride)
            ours, theirs = zip(*self._shared(both.part, both.merge, both.split, both.finish, most), strict=True)
            self.passenger.deliver(list(theirs))
            return list(ours)
        return self._shared(part, merge, split, finish, most)

    def _shared(
        self, part: T, merge: Callable[[list[T]], T], split: Split[T], finish: Callable[[T], R], most: int
    ) -> list[R]:
        if self.size == 1:
            return [finish(merge([part]))]
        width = max(min(most, MOST_SHARES) // (len(self._star.rows) * self._wire.cores), 1)
        sharers = self._heads if width == 1 else AllToAll(self._wire, self._star.narrowed(width))
        return sharers.shared(part, merge, split, finish)

    def keyed(self, keys: Keys, values: Array, answer: Answer, route_shift: int = 0) -> Array:
        """Add values up by key, and return the row that `answer(distinct sorted keys, totals)` gives each of ours.

        Keys may repeat. `values` has a number or a row for each, and integers widen.
        Keys with equal `key >> route_shift` meet in one call. Each reducer runs `answer`, perhaps on no keys.
        """
        return self.ask(Ask.scrambled(keys, values, answer, route_shift))[0]

    def ask(self, *asks: KeyedRequest, in_all: float = 0, is_light: bool = False) -> list[Array]:
        """The results of several keyed sums, for the hops and payloads of one. An owner answers them in turn.

        `in_all` is about how many keys the seats hold between them, and must be the same on each.
        A sum that `is_light` costs more in payloads than in bytes, so only a large team's quickest reducers own it.
        """
        if self.passenger and (ride := self.passenger.boarding(Asks)):
            results = self.ask(*asks, *ride.requests, in_all=in_all, is_light=is_light)
            self.passenger.deliver(results[len(asks) :])
            return results[: len(asks)]
        hops = self._light if is_light else self._hops
        return hops.keyed(asks, is_direct=in_all >= DIRECT_FROM_KEYS * len(self._star.homes) * hops.owners)

    @functools.cached_property
    def _light(self) -> AllToAll:
        return AllToAll(self._wire, self._star.narrowed(max(MOST_LIGHT_REDUCERS // len(self._star.rows), 1)))

    def exchange(self, items: Mapping[int, list[T]]) -> list[T]:
        """Hand each list to its seat, and return the items handed to us, in the order of their senders."""
        return self._heads.exchange(items, False, any)[0]

    def agree(self, part: T, merge: Callable[[list[T]], T]) -> T:
        """Like `combine` in fewer hops, for small parts. Many seats merge, so `merge` must be exact in any order."""
        return self._heads.agree(part, merge)

    def exchange_and_agree(
        self, items: Mapping[int, list[T]], part: R, merge: Callable[[list[R]], R]
    ) -> tuple[list[T], R]:
        """Both, for the hops and payloads of one."""
        return self._heads.exchange(items, part, merge)

    def _check_each_once(self, lanes: Array) -> None:
        times = np.bincount(lanes, minlength=len(self.lanes))
        expected = np.arange(len(times)) < len(self.lanes)
        if (times != expected).any():
            missing, extra = np.flatnonzero(times < expected).tolist(), np.flatnonzero(times > expected).tolist()
            raise LaneError(f"A sum must hold each lane once. Missing lanes: {missing}. Extra lanes: {extra}.")


def add(parts: list[Array]) -> Array:
    """The merge of a plain sum."""
    return functools.reduce(np.add, parts)


def _bytes_of_columns(part: object) -> int:
    """Of an array or a list of them. Anything else counts as none, and is merged all at once."""
    columns: list[Any] = part if isinstance(part, list) else [part]
    return sum(each.nbytes for each in columns) if all(isinstance(each, np.ndarray) for each in columns) else 0


class _NoPost(Post):
    def send(self, seat: int, step: int, payload: bytes) -> None:
        raise LookupError(f"A team of one has no seat {seat}.")

    def receive(self, seat: int, step: int) -> bytes:
        raise LookupError(f"A team of one has no seat {seat}.")
