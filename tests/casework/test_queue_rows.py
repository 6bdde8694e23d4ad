"""A row of the queue, when a version is published between the reading of summaries and of members."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from msgspec.structs import replace

from shoal.casework.decisions import Allowlist
from shoal.casework.queue.listing import GroupQueue
from shoal.casework.queue.rows import QueueFilter, WholeQueue
from shoal.detector.findings import Group
from shoal.refresh.archive.tracking import Appearance, Known
from shoal.refresh.groups.record import GroupRecord
from tests.support.scripted import END, bot_names


def record(version, size):
    group = Group(id="g-1", members=bot_names(0, size), keywords=[], rooms=[], score=1)
    made = GroupRecord.of(Known(group.id, END).seen(group, Appearance(END, version), {}))
    return replace(made, summary=replace(made.summary, score=size))


async def test_its_size_and_version_are_those_of_its_members():
    results, decisions = AsyncMock(), SimpleNamespace(allowlist=AsyncMock(return_value=Allowlist()))
    groups = AsyncMock(**{"records.return_value": {"g-1": record(2, 7)}, "makings.return_value": {}})
    queue = GroupQueue(results, groups, None, decisions, None, None)
    queue.whole = AsyncMock(return_value=WholeQueue({"g-1": record(1, 6).summary}, {}, {}, 1, 0, []))
    (row,) = (await queue.page(QueueFilter(full=True))).groups
    assert (row.version, row.size, row.score, row.members) == (2, 7, 7, bot_names(0, 7))
