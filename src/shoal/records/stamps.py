"""Which relay gave which time to a message, at format level 4. That saves equal copies once, so only these can say.

Nodes write them until `shoal upgrade --finish`, since release 0.4.0 needs them.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.counts import counts_of
from shoal.records.parse import Parsed
from shoal.records.record import MESSAGE_PREFIXES, Message, Stamp, decode_message, mixed, stable_hash
from shoal.records.seen import as_seen

STAMPED_A_SECOND = 32  # sightings; about 1% of a node's planned load
LEAST_STAMPED = 256  # in a slot, however short
BUSY_SHARE = 1 / 16  # just past those, and falling from there
LEAST_SHARE = 1 / 1024  # at full load, some 370 stamps for each relay in each slot
TEXT_BITS = 24
MARK_BITS, MARK = 8, 0x5A  # the lowest of those. An older key has them only by chance
MOST_SLOTS = 10_000
_OLD_KEYED_CHARACTERS = 12


def stamp_key(message: Message) -> int:
    """The upper bits are the same for all texts under one name, id and room. The lower ones are of the text as read."""
    under_id = stable_hash(f"{message.user}\0{message.id}\0{message.room}")
    text = stable_hash(as_seen(message.text).casefold()) >> (64 - TEXT_BITS + MARK_BITS)
    return under_id >> TEXT_BITS << TEXT_BITS | text << MARK_BITS | MARK


def old_key(message: Message) -> int:
    """As releases up to 0.3.0 stored it."""
    return stable_hash(f"{message.user}\0{message.id}\0{message.room}\0{message.text[:_OLD_KEYED_CHARACTERS]}")


def share_after(seen: int, in_full: int) -> float:
    """Light traffic is stamped in full. Heavy traffic needs only a sample to show a wrong clock."""
    return 1.0 if seen <= in_full else max(BUSY_SHARE * in_full / seen, LEAST_STAMPED / 2 / seen, LEAST_SHARE)


def sampled(parsed: Parsed, shares: NDArray[np.float64] | float) -> Iterator[tuple[int, Stamp]]:
    """Each with its row. A message's hash decides, so that the relays which sight it are sampled together."""
    rows = (mixed(parsed.name_hash + parsed.rows["id_hash"]) <= shares * 2.0**64).nonzero()[0]
    for row, (name_hash, _, _, _, start, size, place) in zip(rows.tolist(), parsed.rows[rows].tolist(), strict=True):
        if (relay := parsed.relay_names[place]) and parsed.blob.startswith(MESSAGE_PREFIXES, start):
            each = decode_message(parsed.blob[start : start + size])
            yield row, Stamp(stamp_key(each), relay, each.ts, name_hash)


class Sampler:
    """One node's, which goes by how many sightings of each slot it has taken."""

    def __init__(self, window_s: int) -> None:
        self._window_s, self._seen = window_s, Counter[int]()
        self._in_full = max(STAMPED_A_SECOND * window_s, LEAST_STAMPED)

    def stamps(self, parsed: Parsed) -> Iterable[tuple[int, Stamp]]:
        if len(parsed.relay_names) == 1 or not len(parsed.rows):
            return ()
        if len(self._seen) > MOST_SLOTS:
            self._seen.clear()
        slots = parsed.spans(self._window_s)
        self._seen.update(counts := counts_of(slots))
        shares = [share_after(self._seen[slot], self._in_full) for slot in sorted(counts)]
        if len(shares) == 1:
            return sampled(parsed, shares[0])
        return sampled(parsed, np.array(shares)[np.searchsorted(sorted(counts), slots)])


class Witnesses:
    """Finds a sighting's stamps. It goes by the whole second, since only a second's first copy may have been kept."""

    def __init__(self, stamps: Callable[[], Iterable[Stamp]]) -> None:
        """They are asked for only once they are needed, which is seldom."""
        self._stamps = stamps

    @cached_property
    def _index(self) -> dict[tuple[int, int], list[Stamp]]:
        index = defaultdict[tuple[int, int], list[Stamp]](list)
        for each in self._stamps():
            index[each.message, int(each.ts)].append(each)
        return index

    def stamps(self, message: Message, has_rival: bool) -> list[Stamp]:
        """An older key may fit a rival text in the same second too, and then needs the exact time."""
        if not self._index:
            return []
        old = self._index.get((old_key(message), int(message.ts)), [])
        old = [each for each in old if each.ts == message.ts or not has_rival]
        return [*self._index.get((stamp_key(message), int(message.ts)), ()), *old]
