"""Gathers some members' messages for evidence. If they are very many or very long, it keeps a telling few."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import runs
from shoal.casework.evidence import Rows, condensed
from shoal.casework.evidence_answer import Said
from shoal.casework.excerpts import EVERYTHING, Excerpts, Portion, Recounted, TooHeavy, names_of
from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.records.keywords import keyword_hash
from shoal.records.record import Message, encode, mixed, stable_hashes
from shoal.records.table import Columns, Stack, Table
from shoal.refresh.listing_memory import BYTES_A_MESSAGE, COPIES_OF_TEXT
from shoal.refresh.result import Result
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater

MOST_IN_FULL = 250_000  # messages, going by what the result's users said on average
MOST_MEMORY = min(memory_limit() // 8, 512 << 20)  # for the messages that are read at once, and for those that are kept
MOST_OF_A_CASE = memory_limit() * 3 // 10  # as JSON, beside each distinct text
SAID_BYTES = 300

_NO_TEXT = encode(Message("-", "-", 0.0, "", ""))


class MembersMessages(NamedTuple):
    """Each `counted` message `stands_for` so many. One that `is_at_hand` has its record, and its copies are `saved`."""

    counted: Table
    saved: Table
    stands_for: Rows
    is_at_hand: NDArray[np.bool_]

    @property
    def nbytes(self) -> int:
        return self.counted.nbytes + self.saved.nbytes


async def gathered(
    excerpts: Excerpts, people: Sequence[str], result: Result, rooms: tuple[str, ...] | None
) -> MembersMessages:
    """All of them, or else a piece at a time, `condensed`. Counts from either are exact."""
    parts, room = list[MembersMessages](), 0.0
    async for found, share in in_pieces(excerpts, people, result, rooms):
        if share == 1 and not are_very_many(people, result):
            return MembersMessages(*found, ones := np.ones(len(found.counted), np.intp), ones > 0)
        part, room = await asyncio.to_thread(_condensed, found, result, room + share * MOST_MEMORY)
        parts.append(part)
        del found
    return await asyncio.to_thread(_joined, parts)


async def in_pieces(
    excerpts: Excerpts, people: Sequence[str], result: Result, rooms: tuple[str, ...] | None
) -> AsyncIterator[tuple[Recounted, float]]:
    """Every message once, in pieces that fit in memory. Each comes with the share of the people that it is of."""
    at_once = MOST_IN_FULL // 2 // _usual(result) + 1 if are_very_many(people, result) else max(len(people), 1)
    for first in range(0, max(len(people), 1), at_once):
        pieces = [(people[first : first + at_once], Portion(MOST_MEMORY))]
        for some, portion in pieces:
            share = len(some) / len(people) / portion.parts if people else 1
            try:
                yield await excerpts.messages_of(some, result, rooms, portion), share
            except TooHeavy as error:
                pieces += _lighter(some, error.weights, result)


async def all_said(
    excerpts: Excerpts, people: Sequence[str], result: Result, rooms: tuple[str, ...] | None, *, distinct: bool = False
) -> list[Said] | None:
    """None if they do not fit in memory. With `distinct`, there is one for each text that a person posted in a room."""
    said, texts, nbytes = dict[object, Said](), dict[str, str](), 0

    def add(table: Table) -> int:
        added = 0
        for row, size in enumerate(table.sizes.tolist()):
            each = Said.of(table, row)
            added += size * (each.text not in texts)
            each.text = texts.setdefault(each.text, each.text)
            if said.setdefault((each.user, each.room, each.text) if distinct else len(said), each) is each:
                added += SAID_BYTES + size
        return added

    async for found, _ in in_pieces(excerpts, people, result, rooms):
        if (nbytes := nbytes + await asyncio.to_thread(add, found.counted)) > MOST_OF_A_CASE:
            return None
        del found
    return list(said.values())


def _usual(result: Result) -> int:
    return result.messages // max(result.users, 1) + 1


def are_very_many(people: Sequence[str], result: Result) -> bool:
    is_brief = (result.version and not result.long) or result.end - result.start <= LONGEST_WHOLE_S
    return not is_brief and len(people) * _usual(result) > MOST_IN_FULL


def _lighter(people: Sequence[str], weights: Counter[str], result: Result) -> Iterator[tuple[Sequence[str], Portion]]:
    """One person's messages are parted by their ids, which copies share."""
    some, held = list[str](), 0
    for person in people:
        weight = sum(weights[name] for name in names_of(person, result))
        if (parts := -(-weight // MOST_MEMORY)) > 1:
            yield from (([person], Portion(None, part, parts)) for part in range(parts))
            continue
        if held + weight > MOST_MEMORY:
            yield some, EVERYTHING
            some, held = [], 0
        some.append(person)
        held += weight
    if some:
        yield some, EVERYTHING


async def in_full(
    excerpts: Excerpts, kept: MembersMessages, rows: list[int], result: Result, rooms: tuple[str, ...] | None
) -> tuple[list[Said], Table]:
    """A few of the counted messages, and a table with their copies. Those that are not at hand are read again."""
    table, said, saved = kept.counted, dict[int, Said](), [kept.saved]
    lacking = [row for row in rows if not kept.is_at_hand[row]]
    key_of = dict(zip(lacking, _keys(wanted := table.take(lacking)).tolist(), strict=True))

    def pick(found: Recounted) -> None:
        some = found.counted.take(np.isin(_keys(found.counted), _keys(wanted)))
        said.update((key, Said.of(some, row)) for row, key in enumerate(_keys(some).tolist()))
        saved.append(_copies(found, some))

    if lacking:
        async for found, _ in in_pieces(excerpts, wanted.names, result, rooms):
            await asyncio.to_thread(pick, found)
        if not said.keys() >= set(key_of.values()):
            raise RetryLater("the members' messages changed while they were read")
    messages = [said[key_of[row]] if row in key_of else Said.of(table, row) for row in rows]
    return messages, await asyncio.to_thread(_stacked, saved)


def _keys(table: Table) -> NDArray[np.uint64]:
    """Two texts under one key are of one person, room and instant, so either will do for the other."""
    whose = mixed(mixed(stable_hashes(table.names))[table.user] + table.id)
    return mixed(whose + table.room) + table.ts.view(np.uint64)


def _condensed(found: Recounted, result: Result, room: float) -> tuple[MembersMessages, float]:
    """With only the groups' keywords, and the records that there is `room` for. Then the room that is left."""
    words = [word for group in result.groups for word in group.keywords]
    table, stands_for = condensed(found.counted, words, result.start, result.end)
    places = np.flatnonzero(np.isin(table.words, np.fromiter(map(keyword_hash, words), np.uint64)))
    table = replace(table, words=table.words[places], word_starts=places.searchsorted(table.word_starts))
    order, is_at_hand = _in_turns(table), np.zeros(len(table), np.bool_)
    memory = BYTES_A_MESSAGE + COPIES_OF_TEXT * table.sizes.astype(np.int64)
    is_at_hand[order[memory[order].cumsum() <= room]] = True
    store = Columns.of(b"".join([_NO_TEXT, *table.records(np.flatnonzero(is_at_hand))])).store
    table = replace(table, places=is_at_hand.cumsum() * is_at_hand, stores=[store])
    part = MembersMessages(table, _copies(found, table.take(is_at_hand)), stands_for, is_at_hand)
    return part, room - int(memory[is_at_hand].sum())


def _in_turns(table: Table) -> Rows:
    """Each person's row with the most keywords, then each one's next, and so on."""
    order = np.lexsort((mixed(table.id), -np.diff(table.word_starts), table.user))
    starts, lengths = runs(table.user[order])
    return order[np.argsort(np.arange(len(order)) - np.repeat(starts, lengths), kind="stable")]


def _copies(found: Recounted, of: Table) -> Table:
    return Table.without_words(b"".join(found.saved.records(np.flatnonzero(np.isin(found.saved.id, of.id)))))


def _stacked(tables: Sequence[Table]) -> Table:
    return Stack(tables).take(np.ones(sum(map(len, tables)), np.bool_)) if tables[1:] else tables[0]


def _joined(parts: list[MembersMessages]) -> MembersMessages:
    counted, saved, stands_for, is_at_hand = zip(*parts, strict=True)
    return MembersMessages(_stacked(counted), _stacked(saved), np.concatenate(stands_for), np.concatenate(is_at_hand))
