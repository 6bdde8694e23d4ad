"""Gathers some members' messages for evidence. Where a long query gives them very many, it keeps a telling few."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shoal.casework.evidence import Rows, condensed
from shoal.casework.excerpts import Excerpts, Recounted
from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.records.table import Table
from shoal.refresh.result import Result

MOST_IN_FULL = 250_000  # messages, going by what the result's users said on average


class MembersMessages(NamedTuple):
    """Each `counted` message `stands_for` so many. `saved` has their copies."""

    counted: Table
    saved: Table
    stands_for: Rows


async def gathered(
    excerpts: Excerpts, people: Sequence[str], result: Result, rooms: tuple[str, ...] | None
) -> MembersMessages:
    """All of them, or else a few people's at a time, `condensed`. Counts from either are exact."""
    usual = result.messages // max(result.users, 1) + 1
    is_brief = (result.version and not result.long) or result.end - result.start <= LONGEST_WHOLE_S
    if is_brief or len(people) * usual <= MOST_IN_FULL:
        found = await excerpts.messages_of(people, result, rooms)
        return MembersMessages(*found, np.ones(len(found.counted), np.intp))
    parts, at_once = list[MembersMessages](), MOST_IN_FULL // 2 // usual + 1
    for first in range(0, len(people), at_once):
        found = await excerpts.messages_of(people[first : first + at_once], result, rooms)
        parts.append(await asyncio.to_thread(_condensed, found, result))
    return await asyncio.to_thread(_joined, parts)


def _condensed(found: Recounted, result: Result) -> MembersMessages:
    words = (word for group in result.groups for word in group.keywords)
    table, stands_for = condensed(found.counted, words, result.start, result.end)
    return MembersMessages(table, found.saved.take(np.isin(found.saved.id, table.id)).compacted(), stands_for)


def _joined(parts: list[MembersMessages]) -> MembersMessages:
    counted, saved, stands_for = zip(*parts, strict=True)
    return MembersMessages(Table.concat(counted), Table.concat(saved), np.concatenate(stands_for))
