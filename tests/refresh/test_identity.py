"""Group ids when earlier results cannot be read, on the simulator's cluster."""

import asyncio
import contextlib
import copy
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.refresh.archive.passing import MEMORY_PATIENCE_S
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups import filing
from shoal.refresh.groups.record import RulingSummary
from tests.simulation.node import Node
from tests.simulation.stage import WINDOW_S, perform
from tests.simulation.world import EPOCH


@pytest.fixture(autouse=True)
def one_group(monkeypatch):
    """Every result has the same people, under an id of its own unless they are recognised."""
    count = Node._count

    async def with_group(node, job):
        if result := await count(node, job):
            name = f"g-{(result.end - EPOCH) // WINDOW_S}"
            result.groups = [Group(id=name, members=["ann", "bo"], keywords=["tide"], rooms=[], score=1)]
        return result

    monkeypatch.setattr(Node, "_count", with_group)


@pytest.fixture
def no_records(monkeypatch):
    """Each version passes the groups on, as it does until the first records have been made."""
    monkeypatch.setattr(filing.Filing, "_begin", AsyncMock(return_value=None))


@pytest.fixture(params=["records", "no_records"])
def either_way(request):
    if request.param == "no_records":
        request.getfixturevalue("no_records")


def ids(stage):
    return [result.groups[0].id for result in stage.history.results.values()]


async def refresh(stage, slots, wait_s=5):
    for slot in slots:
        await stage.close(slot, through=stage.outsider)
        await asyncio.sleep(wait_s)


def stop_crew(stage):
    stage.blame(stage.a, stage.b, stage.c)
    for machine in stage.a, stage.b, stage.c:
        stage.world.stop(machine)


async def start_crew(stage):
    await asyncio.gather(*map(stage.restart, (stage.a, stage.b, stage.c)))


@pytest.mark.parametrize("published", range(1, 5))  # so that each node has its turn to lead
def test_a_lead_that_alone_cannot_read_the_last_result_leaves_the_refresh_to_another(published, either_way):
    async def script(stage):
        await refresh(stage, range(1, published + 1))
        await stage.restart(stage.outsider)  # which empties its cache
        with stage.lost(stage.outsider, "Get", "Holds", "FindRecords"):
            await refresh(stage, [published + 1], wait_s=10)
            assert ids(stage) == ["g-1"] * (published + 1)

    perform(script)


def test_a_refresh_waits_for_holders_that_soon_return(either_way):
    async def script(stage):
        await refresh(stage, [1])
        stop_crew(stage)
        await refresh(stage, [2], wait_s=MEMORY_PATIENCE_S / 2)
        await start_crew(stage)
        await asyncio.sleep(10)
        assert ids(stage) == ["g-1"] * 2

    perform(script, nodes=6)


@pytest.mark.parametrize("published", [1, 7])
def test_refreshes_go_on_without_the_holders_and_ids_return_with_them(published, either_way):
    async def script(stage):
        await refresh(stage, range(1, published + 1))
        stop_crew(stage)
        for machine in stage.world.listed()[3:]:
            await stage.restart(machine)
        await refresh(stage, [published + 1], wait_s=MEMORY_PATIENCE_S + 10)
        await refresh(stage, [published + 2])
        assert ids(stage)[published:] == [f"g-{published + 1}"] * 2
        await start_crew(stage)
        await refresh(stage, [published + 3])
        latest = stage.history.results[stage.history.head.latest]
        track = latest.tracking["g-1"]
        assert (track.status, track.first_seen, track.compared_with) == ("continuing", EPOCH + WINDOW_S, published + 2)

    perform(script, nodes=6)


@contextlib.asynccontextmanager
async def without_results(stage, versions, keep_records=False):
    """No disk or cache has these versions, or the group records. They come back at the end."""
    machines = stage.world.listed()
    stage.blame(*machines, spoiled=True)
    for machine in machines:
        stage.world.stop(machine)
    hidden = [
        (machine.platter.objects, digest, machine.platter.objects.pop(digest))
        for machine in machines
        for digest, (copy, _) in list(machine.platter.objects.items())
        if (copy.kind == "result" and copy.serial in versions) or (copy.kind == "groups" and not keep_records)
    ]
    await asyncio.gather(*map(stage.restart, machines))
    yield
    for objects, digest, stored in hidden:
        objects[digest] = stored
    await asyncio.gather(*map(stage.restart, machines))


def test_an_older_result_gives_the_ids_when_the_newest_six_cannot_be_read(either_way):
    async def script(stage):
        await refresh(stage, range(1, 8))
        async with without_results(stage, range(2, 8)):
            await refresh(stage, [8], wait_s=MEMORY_PATIENCE_S + 10)
            assert ids(stage) == ["g-1"] * 8

    perform(script)


def test_a_skipped_version_with_stop_gap_ids_does_not_bring_them_back(either_way):
    async def script(stage):
        await refresh(stage, [1])
        for slot in 2, 3:
            async with without_results(stage, [slot - 1]):
                await refresh(stage, [slot], wait_s=MEMORY_PATIENCE_S + 10)
        await refresh(stage, [4], wait_s=10)
        assert ids(stage) == ["g-1", "g-2", "g-1", "g-1"]
        assert (await stage.on(stage.a, lambda node: node.archive.restored.read())).ids_of("g-2") == ("g-1", "g-2")

    perform(script)


@pytest.fixture
def reads(monkeypatch):
    """The versions that any node has tried to read."""
    tried, read = [], Archive.read

    async def counting(archive, version):
        tried.append(version)
        return await read(archive, version)

    monkeypatch.setattr(Archive, "read", counting)
    return tried


async def queried_id(stage, slot):
    start = EPOCH + (slot - 1) * WINDOW_S
    result = await stage.on(stage.outsider, lambda node: node.queries.answer(start, start + WINDOW_S, None, False))
    return result.groups[0].id


@pytest.mark.parametrize(("lost", "id", "tried"), [(range(2, 41), "g-1", [40, 1]), (range(1, 41), "g-40", [40])])
def test_a_query_does_not_try_the_versions_that_no_node_has(no_records, reads, lost, id, tried):
    async def script(stage):
        await refresh(stage, range(1, 41))
        async with without_results(stage, lost):
            reads.clear()
            assert (await queried_id(stage, 40), reads) == (id, tried)

    perform(script)


def test_a_query_is_refused_soon_when_results_are_held_but_cannot_be_fetched(either_way, reads):
    async def script(stage):
        async def name_groups(node):
            await node.results.recall.name_for_a_query(stage.history.head, copy.deepcopy(stage.history.results[40]))
            return "named"

        await refresh(stage, range(1, 41))
        await stage.restart(stage.outsider)
        with stage.lost(stage.outsider, "Get", "FindRecords"):
            reads.clear()
            assert await stage.on(stage.outsider, name_groups) is None
        assert len(reads) < 10
        assert await queried_id(stage, 40) == "g-1"

    perform(script)


def test_the_records_give_the_ids_at_once_when_no_version_can_be_read():
    async def script(stage):
        await refresh(stage, range(1, 4))
        async with without_results(stage, range(1, 4), keep_records=True):
            assert await queried_id(stage, 3) == "g-1"
            await refresh(stage, [4], wait_s=MEMORY_PATIENCE_S / 2)
            assert ids(stage) == ["g-1"] * 4

    perform(script)


def test_records_that_every_disk_has_lost_are_made_again_from_the_versions():
    async def script(stage):
        await refresh(stage, range(1, 4))
        async with without_results(stage, ()):
            await refresh(stage, [4])
            filed, summaries = await stage.on(stage.outsider, lambda node: node.archive.groups.summaries())
        assert (filed.through, filed.unread, ids(stage)) == (4, (), ["g-1"] * 4)
        assert [(each.id, each.first_seen, each.version) for each in summaries.values()] == [
            ("g-1", EPOCH + WINDOW_S, 4)
        ]

    perform(script)


def test_filing_goes_on_with_two_of_the_crew_down():
    async def script(stage):
        await refresh(stage, [1, 2])
        stage.blame(stage.a, stage.b)
        for machine in stage.a, stage.b:
            stage.world.stop(machine)
        await refresh(stage, [3, 4], wait_s=30)
        assert (stage.history.group_files.filed.through, ids(stage)) == (4, ["g-1"] * 4)

    perform(script, nodes=6)


def test_a_ruled_group_that_only_a_query_found_is_known_again_however_large():
    group = Group(id="g-large", members=[f"bot{number}" for number in range(40_000)], keywords=[], rooms=[], score=1)

    async def script(stage):
        async def rule_and_ask(node):
            found = replace(stage.history.results[1], version=None, groups=[group], tracking={})
            await node.results.filing.add_ruled(await node.archive.ruled.note(found, group))
            await asyncio.sleep(5)
            again = replace(found, groups=[replace(group, id="g-other")])
            await node.results.recall.name_for_a_query(node.archive.head, again)
            return again.groups[0].id, await node.archive.ruled.read()

        await refresh(stage, [1])
        assert await stage.on(stage.outsider, rule_and_ask) == ("g-large", [])

    perform(script)


def test_a_node_that_was_held_up_files_no_verdict_over_a_newer_one():
    async def script(stage):
        async def file(machine, ruling):
            await stage.on(machine, lambda node: node.results.filing.file_verdicts({"g-1": ruling}, before))

        await refresh(stage, [1])
        before = stage.history.group_files
        await file(stage.a, None)
        await file(stage.b, RulingSummary("coordinated", "admin", 0, 0, 1, 0))
        _, summaries = await stage.on(stage.outsider, lambda node: node.archive.groups.summaries())
        assert summaries["g-1"].ruling is None

    perform(script)
