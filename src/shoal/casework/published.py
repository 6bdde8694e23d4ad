"""The published groups that a query's members are in. Inside one room, part of a campaign can look like a chat."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterable

from shoal.casework.report import PublishedGroup
from shoal.detector.findings import Group
from shoal.refresh.groups.record import GroupRecord
from shoal.refresh.service import Results

FEWEST_SHARED = 2


async def published_among(results: Results, groups: list[Group], end: int) -> dict[str, list[PublishedGroup]]:
    """By the ids of a query's groups, the most shared first. Raises RetryLater if the records cannot be read."""
    head, names = await results.archive.fresh_head(), {name for group in groups for name in group.members}
    records = (await results.recall.records(head, names, ())).values()
    sides = [side for record in records for side in record.sides if side.summary.version_from(head.oldest)]
    return await asyncio.to_thread(_sharing, groups, sides, end)


def _sharing(groups: list[Group], records: Iterable[GroupRecord], end: int) -> dict[str, list[PublishedGroup]]:
    """Each record counts as it was in the version whose range ends nearest to the query's."""
    groups_of, found = defaultdict[str, list[str]](list), defaultdict[str, dict[str, PublishedGroup]](dict)
    for group in groups:
        for name in group.members:
            groups_of[name].append(group.id)
    for record in records:
        versions = [each for each in record.known.appearances if each.version]
        if versions and record.summary.pattern != "conversation":
            nearest = min(versions, key=lambda each: abs(each.end - end))
            shared = Counter(id for name in record.known.roster(nearest) for id in groups_of.get(name, ()))
            for id, members in shared.items():
                if id != record.id and members >= FEWEST_SHARED:
                    found[id].setdefault(record.id, PublishedGroup(record.id, nearest.version, members))
    return {id: sorted(some.values(), key=lambda each: -each.members) for id, some in found.items()}
