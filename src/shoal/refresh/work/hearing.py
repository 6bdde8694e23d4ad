"""What the team knows of the relays: which were heard in each slot, and whose clocks are wrong."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from shoal.collectives.team import Team
from shoal.identity import clocks
from shoal.identity.relays import listable
from shoal.records.record import Heard, stable_hashes
from shoal.refresh.result import CoveredRelays

_Slots = dict[str, int]
"""For each relay, a bit for each slot of the range in which it was heard."""


class Hearing(NamedTuple):
    """Only the root has `relays`. They are `capped` if more were heard than a result can list."""

    relays: list[CoveredRelays]
    capped: bool
    wrong_clocks: dict[str, list[int]]


class _Part(NamedTuple):
    relays: list[tuple[str, int]]
    capped: bool
    wrong_clocks: dict[str, list[int]]

    @classmethod
    def of(cls, slots: _Slots, capped: bool, wrong_clocks: dict[str, list[int]]) -> "_Part":
        kept = listable({relay: bits.bit_count() for relay, bits in slots.items()})
        return cls([(relay, slots[relay]) for relay in kept], capped or len(kept) < len(slots), wrong_clocks)


def hear(heard: Iterable[Heard], wrong_clocks: dict[str, list[int]], starts: Sequence[int], team: Team) -> Hearing:
    """Each seat passes what its own lanes hold, and `starts` are the range's slots. A collective operation."""
    own: _Slots = defaultdict(int)
    bits = {float(start): 1 << place for place, start in enumerate(starts)}
    for each in heard:
        if each.ts in bits:
            own[each.relay] |= bits[each.ts]
    whole = team.collect(_Part.of(own, False, wrong_clocks), _merged)
    capped, wrong_clocks = team.broadcast(whole and whole[1:])
    if capped:  # a seat may have dropped a relay that others kept, so each is ranked again, with all its slots
        homes: dict[int, list[tuple[str, int]]] = defaultdict(list)
        for relay, seat in zip(own, team.seats_of(stable_hashes(own)).tolist(), strict=True):
            homes[seat].append((relay, own[relay]))
        at_home = _joined(team.exchange(homes))
        whole = team.collect(_Part.of(at_home, True, {}), _merged)
    slots = sorted(_joined(whole[0]).items()) if whole else []
    relays = [
        CoveredRelays(start, [r for r, bits in slots if bits & bit], [r for r, bits in slots if not bits & bit])
        for start, bit in zip(starts, bits.values(), strict=True)
    ]
    return Hearing(relays, capped, wrong_clocks)


def _joined(pairs: Iterable[tuple[str, int]]) -> _Slots:
    slots: _Slots = defaultdict(int)
    for relay, bits in pairs:
        slots[relay] |= bits
    return slots


def _merged(parts: list[_Part]) -> _Part:
    relays, capped, wrong_clocks = zip(*parts, strict=True)
    return _Part.of(_joined(pair for some in relays for pair in some), any(capped), clocks.joined(wrong_clocks))
