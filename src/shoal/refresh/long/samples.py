"""Finds the messages that spell a long group's keywords and rooms, where a clock's error was taken off their times."""

from collections import defaultdict

from msgspec.structs import replace

from shoal.detector.long.describe import Reader
from shoal.identity.clocks import Clocks
from shoal.records.record import Message


def at_true_times(read_saved: Reader, clocks: Clocks) -> Reader:
    """It also gives a person's neighbouring messages, which are harmless: a spelling must match its hash."""
    taken_off = [each for each in clocks if each.is_taken_off]

    def read(wanted: list[tuple[str, int]]) -> list[Message]:
        sought_for = defaultdict[tuple[str, int], set[int]](set)
        for person, second in wanted:
            for since, until in (second, second + 1), *(each.stamps_for(second, second + 1) for each in taken_off):
                for stamp in range(int(since), int(until)):
                    sought_for[person, stamp].add(second)
        found = read_saved(sorted(sought_for))
        return [replace(each, ts=second) for each in found for second in sought_for[each.user, int(each.ts)]]

    return read
