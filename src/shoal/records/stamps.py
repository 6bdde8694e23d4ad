"""A sample of the times that relays gave their messages, from which a wrong clock is told from the right ones."""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from shoal.records.parse import Parsed
from shoal.records.record import Message, Stamp, decode, mixed, stable_hash

LEAST_SHARE = 1 / 1024  # at full load, some 370 stamps for each relay in each slot
FULLY_SAMPLED = 128  # sightings of a slot, after which the share falls; light traffic needs its sample too
KEYED_CHARACTERS = 12  # of the text: enough to tell an edit, and too few for a relay to cut
MOST_SLOTS = 10_000


class Sampler:
    """A message's hash decides whether it is sampled, so that the relays which sight it are sampled together."""

    def __init__(self, window_s: int, already: int = 0) -> None:
        """`already` is how many sightings of each slot other samplers are taken to have seen."""
        self._window_s, self._already, self._seen = window_s, already, Counter[int]()

    def stamps(self, parsed: Parsed) -> Iterator[tuple[int, Stamp]]:
        """Each with its row."""
        if not any(parsed.relays):
            return
        if len(self._seen) > MOST_SLOTS:
            self._seen.clear()
        slots, of_row, counts = np.unique(parsed.ts // self._window_s, return_inverse=True, return_counts=True)
        self._seen.update(dict(zip(slots.tolist(), counts.tolist(), strict=True)))
        seen = np.array([self._seen[slot] + self._already for slot in slots.tolist()])
        shares = np.maximum(FULLY_SAMPLED / seen, LEAST_SHARE)
        for row in np.flatnonzero(mixed(parsed.name_hash + parsed.id_hash) < shares[of_row] * 2.0**64).tolist():
            if (relay := parsed.relays[row]) and isinstance(each := decode(parsed.records[row]), Message):
                key = "\0".join((each.user, each.id, each.room, each.text[:KEYED_CHARACTERS]))
                yield row, Stamp(stable_hash(key), relay, each.ts)
