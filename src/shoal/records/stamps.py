"""Reads stamps, which say which relay gave which time to a message.

Releases up to 0.4.0 saved equal copies once, and wrote stamps for a sample. Their sealed windows still have them.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cached_property

from shoal.records.record import Message, Stamp, stable_hash
from shoal.records.seen import as_seen

TEXT_BITS = 24
MARK_BITS, MARK = 8, 0x5A  # the lowest of those. An older key has them only by chance
_OLD_KEYED_CHARACTERS = 12


def stamp_key(message: Message) -> int:
    """The upper bits are the same for all texts under one name, id and room. The lower ones are of the text as read."""
    under_id = stable_hash(f"{message.user}\0{message.id}\0{message.room}")
    text = stable_hash(as_seen(message.text).casefold()) >> (64 - TEXT_BITS + MARK_BITS)
    return under_id >> TEXT_BITS << TEXT_BITS | text << MARK_BITS | MARK


def old_key(message: Message) -> int:
    """As releases up to 0.3.0 stored it."""
    return stable_hash(f"{message.user}\0{message.id}\0{message.room}\0{message.text[:_OLD_KEYED_CHARACTERS]}")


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
