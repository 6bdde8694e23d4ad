"""Which relays the team has heard in each slot."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain
from typing import Any, TypeVar

import msgspec
import numpy as np

from shoal.collectives.team import Team
from shoal.identity.relays import listable
from shoal.records.record import Heard, mixed, stable_hashes
from shoal.refresh.result import CoveredRelays

T = TypeVar("T")


class Relays(msgspec.Struct, array_like=True):
    """For each relay, a bit for each slot of the range in which it was heard, in little-endian bytes.

    They are `capped` if more were heard than a result can list.
    """

    slots: dict[str, bytes]
    capped: bool = False

    @classmethod
    def merged(cls, parts: Sequence["Relays"]) -> "Relays":
        """Of parts that share no relay."""
        slots = dict(chain.from_iterable(part.slots.items() for part in parts))
        kept = listable({relay: _bits(heard).bit_count() for relay, heard in slots.items()})
        return cls({relay: slots[relay] for relay in kept}, len(kept) < len(slots) or any(p.capped for p in parts))

    def covered(self, starts: Sequence[int]) -> list[CoveredRelays]:
        slots = sorted((relay, _bits(heard)) for relay, heard in self.slots.items())
        return [
            CoveredRelays(start, [r for r, b in slots if b >> at & 1], [r for r, b in slots if not b >> at & 1])
            for at, start in enumerate(starts)
        ]


class RelayHearing:
    """Each seat passes what its own lanes hold, and `starts` are the range's slots.

    Once the seats `agree` on something or `exchange` it, each relay is in one seat's `relays`, with all its slots.
    Every seat has heard nearly every relay, so only a few seats gather them, or each would have a parcel for each.
    """

    def __init__(self, heard: Iterable[Heard], starts: Sequence[int], team: Team) -> None:
        self._own, self._size, self._team = defaultdict[str, int](int), -(-len(starts) // 8), team
        self._places = {float(start): place for place, start in enumerate(starts)}
        self._gathered = list[dict[str, bytes]]()
        self.add(heard)

    @property
    def relays(self) -> Relays:
        whole = defaultdict[str, int](int)
        for relay, slots in chain.from_iterable(map(dict.items, self._gathered)):
            whole[relay] |= _bits(slots)
        return Relays.merged([Relays({r: bits.to_bytes(self._size, "little") for r, bits in whole.items()})])

    def add(self, heard: Iterable[Heard]) -> None:
        self._is_sent = False
        for each in heard:
            if each.ts in self._places:
                self._own[each.relay] |= 1 << self._places[each.ts]

    def agree(self, part: T, merge: Callable[[list[T]], T]) -> T:
        """As `Team.agree`, and in the same hops."""
        return self.exchange({}, part, merge)[1]

    def exchange(self, items: Mapping[int, list[Any]], part: T, merge: Callable[[list[T]], T]) -> tuple[list[Any], T]:
        """As `Team.exchange_and_agree`. The first takes the relays along."""
        if self._is_sent:
            return self._team.exchange_and_agree(items, part, merge)
        team, homes, relays = self._team, defaultdict[int, dict[str, bytes]](dict), sorted(self._own)
        lots = mixed(stable_hashes(relays) % np.uint64(math.isqrt(len(team.lanes))))
        for relay, seat in zip(relays, team.seats_of(lots).tolist(), strict=True):
            homes[seat][relay] = self._own[relay].to_bytes(self._size, "little")
        both: dict[int, list[Any]] = {seat: [homes[seat], items.get(seat, [])] for seat in sorted({*homes, *items})}
        arrived, everyones = team.exchange_and_agree(both, part, merge)
        self._gathered, self._is_sent = arrived[::2], True
        return list(chain.from_iterable(arrived[1::2])), everyones


def _bits(slots: bytes) -> int:
    return int.from_bytes(slots, "little")
