"""One suite for both ledgers."""

import asyncio
import contextlib
import itertools

import pytest

from shoal.ledger.calls import MOST_BYTES, MOST_KEYS
from shoal.ledger.interface import Entry, LedgerWentBack
from shoal.ledger.opening import SeenRevision, open_ledger
from tests.support.etcd import closing, etcd_cluster, patiently, until


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def place(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp(request.param)
    if request.param == "sqlite":
        yield str(folder / "ledger.db"), None
    else:
        with etcd_cluster(folder) as cluster:
            yield cluster.urls, cluster.ssl_context


@pytest.fixture
async def connect(place, tmp_path):
    """Opens one more node's ledger."""
    numbers = itertools.count()
    async with contextlib.AsyncExitStack() as stack:

        async def connect():
            ledger = await stack.enter_async_context(closing(open_ledger(*place, tmp_path / f"seen{next(numbers)}")))
            await patiently(ledger.get, "any")
            return ledger

        yield connect


@pytest.fixture
async def ledger(connect):
    ledger = await connect()
    await ledger.delete("", "\U0010ffff")
    return ledger


async def test_a_swap_writes_only_at_the_expected_revision(ledger):
    assert await ledger.get("k") is None
    assert await ledger.swap("k", 1, b"early") is None
    first = await ledger.swap("k", 0, b"one")
    assert await ledger.swap("k", 0, b"lost", {"other": b"lost"}) is None
    assert await ledger.scan("", "z") == {"k": Entry(b"one", first)}
    second = await ledger.swap("k", first, b"two", {"other": b"too", "k": b"ignored"})
    assert 0 < first < second
    assert await ledger.swap("k", first, b"stale") is None
    assert await ledger.scan("", "z") == {"k": Entry(b"two", second), "other": Entry(b"too", second)}


async def test_a_swap_also_needs_every_given_revision(ledger):
    other = await ledger.swap("other", 0, b"")
    for given in ({"other": 0}, {"other": other, "absent": other}):
        assert await ledger.swap("k", 0, b"lost", None, given) is None
    assert await ledger.swap("k", 0, b"won", None, {"other": other, "absent": 0})


async def test_a_swap_removes_keys_only_if_it_wins(ledger):
    first = await ledger.swap("k", 0, b"one", {"other": b"one", "others": b"stays"})
    second = await ledger.swap("k", first, b"two")
    assert await ledger.swap("k", first, None, {"other": None}) is None
    assert list(await ledger.scan("", "z")) == ["k", "other", "others"]
    assert await ledger.swap("k", second, None, {"other": None, "absent": None, "new": b""}) > second
    assert list(await ledger.scan("", "z")) == ["new", "others"]


@pytest.mark.parametrize("value", [b"", bytes(range(256)), b"x" * (MOST_BYTES - 1)], ids=["empty", "binary", "largest"])
async def test_values_come_back_exactly(ledger, value):
    before = await ledger.swap("k", 0, b"before")
    await ledger.watch("k", 0)
    revision = await ledger.swap("k", before, value)
    assert await ledger.get("k") == await ledger.watch("k", before) == Entry(value, revision)


async def test_both_ledgers_have_the_same_limits(ledger):
    also = {f"also/{index}": b"" for index in range(MOST_KEYS - 1)}
    for key, value, others in [("k", b"", also | {"one more": b""}), ("k", b"x" * MOST_BYTES, {}), ("", b"", {})]:
        with pytest.raises(ValueError):
            await ledger.swap(key, 0, value, others)
    assert await ledger.get("") is None
    assert await ledger.scan("", "z") == {}
    assert await ledger.swap("k", 0, b"x" * (MOST_BYTES - 2000), also)


async def test_ranges_are_half_open_and_ordered_by_code_point(ledger):
    keys = ["a", "a\0", "a/1", "a/10", "a/2", "b", "é", "\uffff", "😀"]
    await ledger.swap("a", 0, b"", dict.fromkeys(reversed(keys), b""))
    assert list(await ledger.scan("", "\U0010ffff")) == keys
    assert list(await ledger.scan("a/", "b")) == ["a/1", "a/10", "a/2"]
    for start, stop in [("a", "a"), ("b", "a"), ("a", ""), ("a", "\0"), ("", "\0")]:
        assert await ledger.scan(start, stop) == {}
        await ledger.delete(start, stop)
    await ledger.delete("a/10", "é")
    assert list(await ledger.scan("", "\U0010ffff")) == ["a", "a\0", "a/1", "é", "\uffff", "😀"]


async def test_a_deleted_key_never_gets_an_old_revision_again(ledger):
    first = await ledger.swap("k", 0, b"")
    await ledger.delete("k", "l")
    assert await ledger.swap("k", first, b"") is None
    assert await ledger.swap("k", 0, b"") > first


async def test_a_long_scan_is_of_one_moment(ledger, connect):
    keys = [f"n/{index:05}" for index in range(12_000)]
    for at in range(0, len(keys), 120):
        await ledger.swap(keys[at], 0, b"", dict.fromkeys(keys[at : at + 120], b"v" * 100))
    writer = await connect()

    async def write_both_ends(revision):
        return await writer.swap(keys[0], revision, b"", {keys[-1]: b""})

    async def keep_writing(revision):
        while True:
            revision = await write_both_ends(revision)

    writing = asyncio.create_task(keep_writing(await write_both_ends((await writer.get(keys[0])).revision)))
    scans = [await ledger.scan("n/", "n0") for _ in range(3)]
    writing.cancel()
    for entries in scans:
        assert list(entries) == keys
        assert entries[keys[0]].revision == entries[keys[-1]].revision
    assert scans[0][keys[0]].revision < scans[-1][keys[0]].revision


async def test_rivals_lose_no_increment_and_raise_no_false_alarm(ledger, connect):
    await ledger.swap("count", 0, b"0")

    async def add(rival):
        for _ in range(10):
            while True:
                entry = await rival.get("count")
                if await rival.swap("count", entry.revision, b"%d" % (int(entry.value) + 1)):
                    break

    async def follow(rival):
        entry = Entry(b"", 0)
        while entry.value != b"120":
            entry, before = await rival.watch("count", entry.revision), entry
            assert entry.revision > before.revision

    rivals = [await connect() for _ in range(4)]
    await asyncio.gather(*map(add, rivals * 3), *map(follow, rivals))
    assert (await ledger.get("count")).value == b"120"


async def test_a_watch_waits_for_its_own_key(ledger, connect):
    watcher = await connect()
    given_up, waiting = (asyncio.create_task(watcher.watch("k", 0)) for _ in range(2))
    await ledger.swap("other", 0, b"")
    await watcher.watch("other", 0)
    assert not waiting.done()
    given_up.cancel()
    first = await ledger.swap("lead", 0, b"", {"k": b"one"})
    assert await waiting == await watcher.watch("k", 0) == Entry(b"one", first)
    waiting = asyncio.create_task(watcher.watch("k", first))
    await ledger.delete("k", "k\0")
    second = await ledger.swap("k", 0, b"two")
    assert await waiting == Entry(b"two", second)


async def test_a_node_that_remembers_a_later_revision_stops_before_it_writes(ledger, place, tmp_path):
    revision = await ledger.swap("k", 0, b"")
    await until(lambda: SeenRevision(tmp_path / "seen0").recall() == revision)
    memory = SeenRevision(tmp_path / "ahead")
    memory.keep(revision + 1)
    await until(memory.recall)
    async with closing(open_ledger(*place, tmp_path / "ahead")) as ahead:
        with pytest.raises(LedgerWentBack):
            await ahead.swap("new", 0, b"")
        assert await ledger.get("new") is None
        await ledger.swap("k", revision, b"caught up")
        for call in (ahead.get("k"), ahead.scan("a", "z"), ahead.delete("a", "z"), ahead.watch("k", 0)):
            with pytest.raises(LedgerWentBack):
                await call


@pytest.mark.parametrize("content", [b"", b"\0" * 32, b"1 99999999999999999999 00000000\n", b"1 \xff\n"])
async def test_a_damaged_memory_raises_no_alarm(ledger, place, tmp_path, content):
    (tmp_path / "damaged").write_bytes(content)
    async with closing(open_ledger(*place, tmp_path / "damaged")) as node:
        revision = await node.swap("k", 0, b"")
        await until(lambda: SeenRevision(tmp_path / "damaged").recall() == revision)
