"""Finds the saved records that may be copies of one message, and drops all but the one that counts."""

from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts
from shoal.identity.clocks import AGREE_S
from shoal.identity.same_message import CopyRules, Marks, OneMessage
from shoal.records.marks import NO_RELAY, mark_in, unmarked
from shoal.records.record import Message, decode_message
from shoal.records.table import Stack

Rows = NDArray[np.intp]
DECODED_AT_ONCE = 50_000  # a decoded copy takes several times the memory that its lane was charged for it


class Copies(NamedTuple):
    """`spare` are the range's rows that do not count. Some messages lose every row, to the `prevailing` outside it.

    `counted_earlier` of those messages belong before the range. `taken_over` count in it, despite a copy before it.
    """

    spare: Rows
    prevailing: Rows
    counted_earlier: int
    taken_over: int


def message_keys(user: NDArray[np.int32], id_: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Equal for copies, and seldom otherwise."""
    return id_ + user.view(np.uint32)


def copies_among(
    stack: Stack, inside: NDArray[np.bool_], nearby: NDArray[np.bool_], start: int, rules: CopyRules
) -> Copies:
    """`inside` marks the rows of the range that begins at `start`, and `nearby` those around it that take part."""
    keys = message_keys(stack.user, stack.each(lambda part: part.id))
    rows = repeated(keys)
    rows, twins = _without_twins(stack, rows[inside[rows] | nearby[rows]], inside, keys)
    spare, prevailing, counted_earlier, taken_over = array("q", twins.tolist()), array("q"), 0, 0
    turns = (
        _messages(each.tolist(), stack.user[each].tolist(), stack.each_record(each), rules)
        for each in in_turns(rows, keys)
    )
    for message, row_of in chain.from_iterable(turns):
        counting, own = row_of[message.counting][0], [row for each in message.copies for row in row_of[each]]
        spare.extend(row for row in own if row != counting and inside[row])
        if inside[counting]:
            taken_over += any(each.ts < start for each in message.copies)
        elif inside[own].any():
            prevailing.extend(row for row in own if not inside[row])
            counted_earlier += message.counting.ts < start
    return Copies(np.array(spare, np.intp), np.array(prevailing, np.intp), counted_earlier, taken_over)


def true_times(user: list[int], records: Iterable[bytes], rules: CopyRules) -> dict[int, float]:
    """The places of the records that surely repeat a message at another time, each with its earliest right time."""
    times = dict[int, float]()
    for message, places in _messages(range(len(user)), user, records, rules):
        ts = min(each.ts for each in message.copies if each not in message.mistimed or each == message.counting)
        for each in message.copies:
            if each in message.mistimed or abs(int(each.ts) - int(ts)) <= AGREE_S:
                times |= dict.fromkeys(places[each], ts)
    return times


def in_turns(rows: Rows, keys: NDArray[np.uint64]) -> Iterator[Rows]:
    """A few of the rows at a time, in their order. Those with one key come together."""
    turns = len(rows) // DECODED_AT_ONCE + 1
    turn_of = keys[rows] % np.uint64(turns)
    return (rows[turn_of == turn] for turn in range(turns))


def _messages(
    rows: Iterable[int], user: list[int], records: Iterable[bytes], rules: CopyRules
) -> Iterator[tuple[OneMessage, dict[Message, list[int]]]]:
    """Each message that shares its person, id and room with another row, and the rows that hold each copy."""
    under_id = defaultdict[tuple[int, str, str], dict[Message, list[int]]](dict)
    marks = dict[Message, int]()
    for row, person, record in zip(rows, user, records, strict=True):
        each = decode_message(record)
        under_id[person, each.id, each.room].setdefault(each, []).append(row)
        marks[each] = min(mark_in(record), marks.get(each, NO_RELAY))  # as if the twins had been merged before
    for row_of in under_id.values():
        if sum(map(len, row_of.values())) > 1:
            yield from ((message, row_of) for message in rules.messages(list(row_of), _first_marks(row_of, marks)))


def _first_marks(copies: Iterable[Message], marks: Marks) -> Marks:
    """Only those of each second's first copy, since some readers have dropped the later ones (records/seconds.py)."""
    latest_first = sorted(copies, key=lambda each: each.ts, reverse=True)
    return {each: marks[each] for each in {replace(each, ts=each.ts // 1): each for each in latest_first}.values()}


def _without_twins(stack: Stack, rows: Rows, inside: NDArray[np.bool_], keys: NDArray[np.uint64]) -> tuple[Rows, Rows]:
    """The rows that still have a rival, and those of the range that only repeat another, apart from its mark.

    After a relay's backlog, nearly every copy is such a twin, and needs none of the other rules.
    """
    own = np.flatnonzero(inside[rows])
    records = map(unmarked, stack.each_record(rows[own]))
    hashes = np.fromiter(map(xxhash.xxh3_64_intdigest, records), np.uint64, len(own))
    order, ordered = in_order(hashes + keys[rows[own]])
    twins = own[order[~firsts(ordered)]]
    rest = np.sort(keys[np.delete(rows, twins)])
    has_rival = np.isin(keys[rows], rest[~firsts(rest)])
    return rows[has_rival], rows[twins[~has_rival[twins]]]


def repeated(keys: NDArray[np.uint64]) -> Rows:
    ordered = np.sort(keys)
    return roughly_among(keys, ordered[1:][ordered[1:] == ordered[:-1]])


def roughly_among(keys: NDArray[np.uint64], wanted: NDArray[np.uint64]) -> Rows:
    """The places of the keys that are wanted, and of a few others that end in the same bits."""
    low_bits = (1 << min(64 * len(wanted), 8 * len(keys)).bit_length()) - 1
    marked = np.zeros(low_bits + 1, np.bool_)
    marked[wanted.view(np.int64) & low_bits] = True
    return np.flatnonzero(marked[keys.view(np.int64) & low_bits])
