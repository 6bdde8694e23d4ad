"""A sample of the times that relays gave their messages, from which a wrong clock is told from the right ones."""

from collections import Counter
from collections.abc import Iterator

from shoal.arrays.counts import counts_of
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
        if len(parsed.relay_names) == 1 or not len(parsed.rows):
            return
        if len(self._seen) > MOST_SLOTS:
            self._seen.clear()
        slots, draws = parsed.spans(self._window_s), mixed(parsed.name_hash + parsed.rows["id_hash"])
        counts = counts_of(slots)
        self._seen.update(counts)
        limits = {
            slot: max(FULLY_SAMPLED / (self._seen[slot] + self._already), LEAST_SHARE) * 2.0**64 for slot in counts
        }
        for row in (draws < max(limits.values())).nonzero()[0].tolist():
            name_hash, _, _, _, start, size, place = parsed.rows.item(row)
            if draws.item(row) >= limits[slots.item(row)] or not (relay := parsed.relay_names[place]):
                continue
            if isinstance(each := decode(parsed.blob[start : start + size]), Message):
                key = "\0".join((each.user, each.id, each.room, each.text[:KEYED_CHARACTERS]))
                yield row, Stamp(stable_hash(key), relay, each.ts, name_hash)
