"""Holds parcels that were made early until they fall due."""

import heapq
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby
from math import inf

from shoal.traffic.network import Dispatch


class Outbox:
    def __init__(self) -> None:
        self._waiting: list[Dispatch] = []
        self._oldest_ms = defaultdict[int, list[int]](list)

    def add(self, parcels: Iterable[Dispatch]) -> None:
        for parcel in parcels:
            heapq.heappush(self._waiting, parcel)
            self._oldest_ms[parcel.relay].append(parcel.oldest_ms)

    def oldest_ms(self, relay: int) -> float:
        """When the oldest of the records that the relay holds was said."""
        return min(self._oldest_ms[relay], default=inf)

    def next_due_ms(self) -> float:
        return self._waiting[0].due_ms if self._waiting else inf

    def take(self, before_ms: float = inf) -> list[Dispatch]:
        """Removes what is due before a time, in order, with one parcel for each relay's tick."""
        due = []
        while self._waiting and self._waiting[0].due_ms < before_ms:
            due.append(heapq.heappop(self._waiting))
            self._oldest_ms[due[-1].relay].remove(due[-1].oldest_ms)
        return [_merge(list(parts)) for _, parts in groupby(due, key=lambda parcel: (parcel.due_ms, parcel.relay))]


def _merge(parts: list[Dispatch]) -> Dispatch:
    body, oldest_ms = b"".join(part.body for part in parts), min(part.oldest_ms for part in parts)
    return parts[0]._replace(lines=sum(part.lines for part in parts), body=body, oldest_ms=oldest_ms)
