"""A node's one budget of memory."""

import asyncio
from functools import partial

import pytest

from shoal.refresh.work import budget
from shoal.refresh.work.budget import MemoryBudget, NoMemory, Rank, Tenant


class Node:
    """It has 100 bytes. `held` has those of each cache, and of each job that is at work."""

    def __init__(self, **caches):
        self.held = dict(caches)
        self.budget = MemoryBudget(lambda: 100 - sum(self.held.values()), lambda: 10)
        self.budget.caches.append(lambda: [self._cache(name) for name in caches if name in self.held])

    def _cache(self, name):
        return Tenant(Rank[name.upper()], partial(self.held.get, name), partial(self.held.pop, name))

    async def start(self, name, rank, wanted, attempt=None):
        async def work():
            self.held[name] = 0
            try:
                await asyncio.Future()
            finally:
                del self.held[name]

        job = asyncio.create_task(self.budget.run(work, rank, attempt or name, wanted, partial(self.held.get, name, 0)))
        await settled()
        return job


async def settled():
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.fixture(autouse=True)
def always_looking(monkeypatch):
    monkeypatch.setattr(budget, "LOOK_EVERY_S", 0)


@pytest.mark.parametrize(("wanted", "kept"), [(10, 3), (11, 2), (31, 1), (61, 0), (500, 0)])
async def test_a_reissue_evicts_only_what_it_must_and_starts_even_without_room(wanted, kept):
    node = Node(next_refresh=40, mates_table=30, spare=20)
    await node.start("reissue", Rank.REISSUE, wanted)
    assert list(node.held) == [*["next_refresh", "mates_table", "spare"][:kept], "reissue"]


async def test_a_reissue_that_does_not_fit_waits_for_one_refresh_and_outlasts_the_next():
    node = Node()
    refresh = await node.start("refresh", Rank.REFRESH, 60)
    await node.start("reissue", Rank.REISSUE, 60)
    assert list(node.held) == ["refresh"]
    refresh.cancel()
    await settled()
    await node.start("next", Rank.REFRESH, 60)
    node.held |= dict.fromkeys(node.held, 60)
    await settled()
    assert list(node.held) == ["reissue", "next"]


async def test_a_long_pass_takes_a_mates_tables_as_it_grows_and_gives_way_to_a_reissue():
    node = Node(next_refresh=40, mates_table=30)
    long = await node.start("long", Rank.LONG_PASS, 0)
    assert (node.budget.room_for(Rank.LONG_PASS), len(node.held)) == (60, 3)
    node.held["long"] = 50
    await settled()
    assert list(node.held) == ["next_refresh", "long"]
    await node.start("reissue", Rank.REISSUE, 40)
    assert isinstance(long.exception(), NoMemory) and list(node.held) == ["next_refresh", "reissue"]


async def test_one_query_always_starts_with_all_its_seats_and_others_only_if_they_fit():
    node = Node(next_refresh=40)
    await node.start("first", Rank.QUERY, 40)
    assert isinstance((await node.start("large", Rank.QUERY, 40)).exception(), NoMemory)
    small = await node.start("small", Rank.QUERY, 10)
    assert list(node.held) == ["next_refresh", "first", "small"]
    await node.start("second seat", Rank.QUERY, 40, attempt="first")
    assert list(node.held) == ["first", "second seat"] and isinstance(small.exception(), NoMemory)


@pytest.mark.parametrize("rank", [Rank.REFRESH, Rank.REISSUE])
async def test_the_one_query_outlasts_a_small_version_until_that_grows(rank):
    node = Node()
    query = await node.start("query", Rank.QUERY, 0)
    node.held["query"] = 105
    await node.start("version", rank, 5)
    assert list(node.held) == ["query", "version"]
    node.held["version"] = 10
    await settled()
    assert isinstance(query.exception(), NoMemory) and list(node.held) == ["version"]


async def test_a_further_query_becomes_the_one_when_that_ends_and_a_later_one_gives_way_to_it():
    node = Node()
    first = await node.start("first", Rank.QUERY, 0)
    await node.start("long", Rank.QUERY, 0)
    first.cancel()
    await settled()
    later = await node.start("later", Rank.QUERY, 0)
    node.held["long"] = 105
    await settled()
    assert isinstance(later.exception(), NoMemory) and list(node.held) == ["long"]
