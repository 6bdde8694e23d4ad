"""What the team knows of the relays: which were heard in each slot, and whose clocks are wrong."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain
from typing import Any, NamedTuple

import msgspec

from shoal.collectives.team import Team
from shoal.identity import vote
from shoal.identity.relays import listable
from shoal.records.record import Heard, stable_hashes
from shoal.refresh.result import CoveredRelays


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


class RelayReport(NamedTuple):
    """Each relay is in one seat's `relays`, with all its slots. The `ballots` on clocks are the team's."""

    relays: Relays
    ballots: bytes


def hear(heard: Iterable[Heard], ballots: list[vote.Ballot], starts: Sequence[int], team: Team) -> RelayReport:
    """Each seat passes what its own lanes hold, and `starts` are the range's slots. A collective operation."""
    own = defaultdict[str, int](int)
    bits = {float(start): 1 << place for place, start in enumerate(starts)}
    for each in heard:
        if each.ts in bits:
            own[each.relay] |= bits[each.ts]
    size, homes = -(-len(starts) // 8), defaultdict[int, list[Any]](list)
    for relay, seat in zip(own, team.seats_of(stable_hashes(own)).tolist(), strict=True):
        homes[seat] += relay, own[relay].to_bytes(size, "little")
    arrived, everyones = team.exchange_and_agree(homes, vote.packed(ballots), vote.joined)
    whole = defaultdict[str, int](int)
    for relay, slots in zip(arrived[::2], arrived[1::2], strict=True):
        whole[relay] |= _bits(slots)
    relays = Relays({relay: slots.to_bytes(size, "little") for relay, slots in whole.items()})
    return RelayReport(Relays.merged([relays]), everyones)


def _bits(slots: bytes) -> int:
    return int.from_bytes(slots, "little")
