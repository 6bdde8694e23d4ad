"""The real disk: restarts, damage, and running out of room."""

import asyncio
import contextlib
import errno
import functools
import os
import shutil
import sqlite3
import subprocess
import sys
import textwrap
import threading
from pathlib import Path

import pytest

from shoal.runtime.network import RetryLater
from shoal.windows.settings import Window
from shoal.windows.store.appends import FILE_NAME
from shoal.windows.store.database_image import image_of, log_of
from shoal.windows.store.disk import Store
from shoal.windows.store.interface import Copy

WINDOW, OTHER = Window(3, 100), Window(4, 100)
COPY = Copy("messages", 3, 100, "0abc")


@pytest.fixture(autouse=True)
def in_the_database(monkeypatch):
    """Large windows too. test_batch_logs.py has those that go on in files of their own."""
    monkeypatch.setattr("shoal.windows.store.appends.LEAST_LOGGED_BYTES", sys.maxsize)


@pytest.fixture
async def restart(tmp_path):
    """Each call closes the last store, runs `meanwhile` on the appends' file, and opens a new one."""
    stores = []

    def start(meanwhile=lambda path: None):
        if stores:
            stores.pop().close()
        meanwhile(tmp_path / FILE_NAME)
        stores.append(Store(tmp_path))
        return stores[0]

    yield start
    stores[0].close()


async def read(store, window):
    """Every page's batches, and whether the window is whole."""
    batches, is_whole, more, _ = await store.read(window)
    while more:
        page, is_whole, more, _ = await store.read(window, more)
        batches += page
    return batches, is_whole


async def test_a_large_window_is_read_in_pages_and_damage_in_any_shows_on_the_last(restart):
    store, batches = restart(), [bytes([number]) * (1 << 20) for number in range(10)]
    for batch in batches:
        await asyncio.gather(store.append(WINDOW, batch), store.append(OTHER, b"between"))
    assert len((await store.read(WINDOW)).batches) == 4
    assert (await read(store, WINDOW), restart().size(WINDOW)) == ((batches, True), 10 << 20)
    store = restart(run_sql("UPDATE batches SET checksum = x'00' WHERE rowid = 1"))
    assert await read(store, WINDOW) == (batches[1:], False)


def run_sql(statement):
    def change(path):
        with (database := sqlite3.connect(path)):
            database.execute(statement)
        database.close()

    return change


async def test_a_read_sees_a_batch_that_is_only_queued(restart):
    store = restart()
    syncing = store.append(WINDOW, b"one")
    assert await read(store, WINDOW) == ([b"one"], True)
    await syncing


async def test_a_restart_keeps_what_was_synced_and_forgets_what_was_dropped(restart):
    store = restart()
    await asyncio.gather(store.append(WINDOW, b"one"), store.append(WINDOW, b"two"), store.append(OTHER, b"three"))
    await store.discard(OTHER)
    await store.put(COPY, b"kept")
    await store.put(COPY._replace(digest="0def"), b"dropped")
    await store.remove("0def")
    store = restart()
    assert (store.windows(), await read(store, WINDOW)) == ([WINDOW], ([b"one", b"two"], True))
    assert (store.copies(), await store.get(COPY.digest), await store.get("0def")) == ({"0abc": COPY}, b"kept", None)


async def test_what_was_confirmed_survives_a_kill(tmp_path, restart):
    program = """
        import asyncio, os, pathlib, signal, sys
        from shoal.windows.settings import Window
        from shoal.windows.store.disk import Store

        async def main():
            store = Store(pathlib.Path(sys.argv[1]))
            await asyncio.gather(*(store.append(Window(3, 100), b"%d" % number) for number in range(200)))
            os.kill(os.getpid(), signal.SIGKILL)

        asyncio.run(main())
    """
    assert subprocess.run([sys.executable, "-c", textwrap.dedent(program), tmp_path]).returncode == -9
    assert await read(restart(), WINDOW) == ([b"%d" % number for number in range(200)], True)


@pytest.mark.parametrize("damage", ["batch = x'00'", "batch = NULL", "batch = 7", "checksum = 'text'"])
async def test_a_damaged_batch_is_left_out_and_the_window_is_not_whole(restart, damage):
    store = restart()
    await asyncio.gather(store.append(WINDOW, b"one"), store.append(WINDOW, b"two"))
    store = restart(run_sql(f"UPDATE batches SET {damage} WHERE rowid = 1"))
    assert await read(store, WINDOW) == ([b"two"], False)


async def test_a_batch_filed_under_the_wrong_window_is_not_believed(restart):
    await restart().append(WINDOW, b"one")
    assert await read(restart(run_sql("UPDATE batches SET lane = 4")), OTHER) == ([], False)


@pytest.mark.parametrize("which", [bytes.index, bytes.rindex], ids=["table", "index"])
async def test_a_flipped_bit_in_a_batchs_slot_makes_no_new_window_and_no_short_one(restart, which):
    def flip(path):
        content = path.read_bytes()
        at = which(content, window.slot.to_bytes(4)) + 2
        path.write_bytes(content[:at] + bytes([content[at] ^ 4]) + content[at + 1 :])

    store, window = restart(), Window(3, 899_804_000)
    await store.set_life(1000)
    await asyncio.gather(store.append(window, b"one"), store.append(window, b"two"))
    store = restart(flip)
    assert store.windows() == [window]
    assert await read(store, window) == ([b"one", b"two"], True) and await store.life() == 1000


@pytest.mark.parametrize("keep", [0, 100, 16384])
async def test_a_file_damaged_past_reading_is_set_aside(tmp_path, restart, keep):
    await restart().append(WINDOW, b"one" * 50_000)
    store = restart(lambda path: path.write_bytes(path.read_bytes()[:keep].ljust(path.stat().st_size, b"\xa5")))
    await store.append(WINDOW, b"two")
    assert (await read(store, WINDOW))[0] == [b"two"]
    assert (tmp_path / FILE_NAME).with_suffix(".damaged").exists()


async def test_a_file_damaged_while_in_use_never_passes_for_whole(tmp_path, restart):
    store, batches = restart(), [bytes([number]) * (1 << 20) for number in range(24)]  # more than SQLite caches
    await store.set_life(7)
    for batch in batches:
        await store.append(WINDOW, batch)
    for path in tmp_path.glob(FILE_NAME + "*"):
        with path.open("r+b") as file:
            file.write(b"\xa5" * path.stat().st_size)
    with pytest.raises(RetryLater):
        await read(store, WINDOW)
    await store.append(WINDOW, b"later")
    assert await read(store, WINDOW) == ([b"later"], False)
    store = restart()
    assert (await store.life(), await read(store, WINDOW)) == (7, ([b"later"], False))


async def test_one_damaged_page_costs_only_the_batches_on_it(tmp_path, restart):
    store, batches = restart(), [b"batch %04d " % number * 90 for number in range(300)]
    await asyncio.gather(*(store.append(window, batch) for window in (WINDOW, OTHER) for batch in batches))
    store, path = restart(), tmp_path / FILE_NAME
    with path.open("r+b") as file:
        file.seek(file.read().index(batches[150]) // 16384 * 16384)
        file.write(b"\xa5" * 16384)
    async with asyncio.timeout(60):
        while not store.damaged():
            await store.check_batches()
    left, is_whole = await read(store := restart(), WINDOW)
    assert len(left) > 280 and set(left) < set(batches) and not is_whole
    assert await read(store, OTHER) == (batches, True)


async def test_a_nearly_full_disk_refuses_batches_but_still_takes_seals(tmp_path, restart, monkeypatch):
    store = restart()
    await store.append(WINDOW, b"one")
    with monkeypatch.context() as full:
        usage = shutil.disk_usage(tmp_path)._replace(total=1 << 40, free=1 << 20)
        full.setattr(shutil, "disk_usage", lambda _: usage)
        with pytest.raises(RetryLater, match="full"):
            await store.append(WINDOW, b"two")
        await store.put(COPY, b"sealed")
        assert store.is_full()
    assert not store.is_full()
    await store.append(WINDOW, b"three")
    assert await read(store, WINDOW) == ([b"one", b"three"], True)


async def test_writes_that_fail_part_way_lose_nothing_that_was_confirmed(tmp_path, restart):
    """A limit on file sizes makes real writes fail, as a disk that fills between the check and the write does."""
    program = """
        import asyncio, pathlib, resource, sys
        from shoal.runtime.network import RetryLater
        from shoal.windows.settings import Window
        from shoal.windows.store.disk import Store

        async def main():
            store, confirmed = Store(pathlib.Path(sys.argv[1])), []
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, resource.RLIM_INFINITY))
            for number in range(40):
                if number == 30:
                    resource.setrlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
                try:
                    await store.append(Window(3, 100), bytes([number]) * 100_000)
                    confirmed.append(number)
                except RetryLater:
                    pass
            assert (await store.read(Window(3, 100))).is_whole
            print(*confirmed)

        asyncio.run(main())
    """
    output = subprocess.check_output([sys.executable, "-c", textwrap.dedent(program), tmp_path])
    confirmed = list(map(int, output.split()))
    assert {0, 39} <= set(confirmed) < set(range(40))
    batches, whole = await read(restart(), WINDOW)
    assert whole
    assert set(confirmed) <= {batch[0] for batch in batches}


async def test_an_object_that_cannot_be_synced_is_not_held(tmp_path, restart, monkeypatch):
    def no_space(_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    store = restart()
    with monkeypatch.context() as full, pytest.raises(RetryLater, match="No space"):
        full.setattr(os, "fsync", no_space)
        await store.put(COPY, b"sealed")
    assert not store.copies()
    assert not [*(tmp_path / "objects").iterdir(), *(tmp_path / "unfinished").iterdir()]


async def test_syncs_that_wait_hold_up_no_read(restart, monkeypatch):
    store, may_end = restart(), threading.Event()
    await store.put(COPY, b"sealed")
    monkeypatch.setattr(os, "fsync", lambda _: may_end.wait())
    putting = asyncio.gather(*(store.put(COPY._replace(digest=f"{number:x}"), b"more") for number in range(64)))
    try:
        async with asyncio.timeout(30):
            for _ in range(10):
                assert await store.get(COPY.digest) == b"sealed"
    finally:
        may_end.set()
        await putting


async def test_a_put_whose_caller_gives_up_is_still_listed(restart, monkeypatch):
    store, begun, may_end, sync = restart(), threading.Event(), threading.Event(), os.fsync
    monkeypatch.setattr(os, "fsync", lambda descriptor: (begun.set(), may_end.wait(), sync(descriptor)))
    putting = asyncio.ensure_future(store.put(COPY, b"sealed"))
    await asyncio.to_thread(begun.wait)
    putting.cancel()
    await asyncio.wait([putting])
    may_end.set()
    async with asyncio.timeout(30):
        while not store.copies():
            await asyncio.sleep(0.01)
    assert await store.get(COPY.digest) == b"sealed"


async def test_a_put_that_crosses_a_removal_leaves_the_listing_true(tmp_path, restart):
    store = restart()
    await store.put(COPY, b"sealed")
    await asyncio.gather(store.remove(COPY.digest), store.put(COPY, b"sealed"))
    assert await store.get(COPY.digest) == b"sealed"
    await asyncio.gather(store.put(COPY, b"sealed"), store.remove(COPY.digest))
    assert not store.copies() and not list((tmp_path / "objects").iterdir())


async def test_an_object_whose_file_is_gone_is_unknown_until_it_is_written_again(tmp_path, restart):
    store = restart()
    await store.put(COPY, b"sealed")
    next((tmp_path / "objects").iterdir()).unlink()
    with pytest.raises(RetryLater):
        await store.get(COPY.digest)
    assert store.copies().unreadable == {COPY.digest}
    await store.put(COPY, b"sealed")
    assert not store.copies().unreadable


async def test_a_folder_that_is_away_for_a_while_loses_no_object_and_keeps_no_removed_one(tmp_path, restart):
    store, other = restart(), COPY._replace(digest="0def")
    await asyncio.gather(store.put(COPY, b"kept"), store.put(other, b"erased"))
    (tmp_path / "objects").rename(tmp_path / "away")
    for failing in (store.get(COPY.digest), store.remove(other.digest)):
        with pytest.raises(RetryLater):
            await failing
    (tmp_path / "away").rename(tmp_path / "objects")
    assert await store.get(COPY.digest) == b"kept"
    await store.remove(other.digest)
    assert (store.copies(), store.copies().unreadable) == ({COPY.digest: COPY}, set())
    assert len(list((tmp_path / "objects").iterdir())) == 1


async def test_a_file_is_absent_only_if_the_nodes_own_folder_lacks_it(tmp_path, restart):
    await (store := restart()).put(COPY, b"kept")
    (path,) = (objects := tmp_path / "objects").iterdir()
    objects.rename(tmp_path / "away")
    objects.mkdir()  # as an unmounted disk leaves
    await store.look_again()
    assert store.copies().unreadable == {COPY.digest}
    (tmp_path / "away").replace(objects)
    path.rename(tmp_path / "moved")
    await store.look_again()
    assert not store.copies()
    (tmp_path / "moved").rename(path)
    os.utime(objects, (0, 0))  # it may have come back within the same tick
    await store.look_again()
    assert await store.get(COPY.digest) == b"kept"


async def test_a_damaged_file_stays_and_does_not_count_while_there_is_no_room_to_set_it_aside(restart, monkeypatch):
    def fail(*_, **__):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    await (store := restart()).put(COPY, b"rot!")
    with monkeypatch.context() as full, pytest.raises(RetryLater):
        full.setattr(Path, "mkdir", fail)
        await store.remove(COPY.digest, is_damaged=True)
    assert COPY.digest in store.copies() and not store.has(COPY.digest)
    await store.remove(COPY.digest, is_damaged=True)
    assert await store.set_aside.files() == [COPY]


async def test_a_folder_that_is_mounted_after_the_start_is_found(tmp_path, restart):
    await restart().put(COPY, b"kept")
    (tmp_path / "objects").rename(tmp_path / "away")
    store = restart()
    (tmp_path / "away").replace(tmp_path / "objects")
    await store.look_again()
    assert await store.get(COPY.digest) == b"kept"


async def test_the_count_of_lives_goes_with_the_batches(tmp_path, restart):
    await restart().set_life(7)
    assert await restart().life() == 7
    restart().close()
    (tmp_path / "appends-1.db").write_bytes(b"rubbish" * 9999)
    assert await restart().life() == 0


async def test_an_object_is_named_only_by_its_kind_place_and_digest(restart):
    with pytest.raises(RetryLater, match="not an object's name"):
        await restart().put(COPY._replace(digest="../elsewhere"), b"")


async def test_a_full_disk_gets_back_the_room_of_discarded_windows(tmp_path, restart, monkeypatch):
    real = shutil.disk_usage(tmp_path)

    def usage(_):
        return real._replace(total=16 << 20, free=(16 << 20) - sum(file.stat().st_size for file in tmp_path.iterdir()))

    monkeypatch.setattr(shutil, "disk_usage", usage)
    store = restart()
    await store.append(OTHER, b"kept")
    with pytest.raises(RetryLater, match="full"):
        for _ in range(200):
            await store.append(WINDOW, bytes(100_000))
    assert shutil.disk_usage(tmp_path).free > sum(map(len, (await read(store, WINDOW))[0])), "no room to seal it"
    await store.discard(WINDOW)
    with contextlib.suppress(RetryLater):  # a refusal starts the shrinking
        await store.append(OTHER, bytes(4 << 20))
    assert await read(store, OTHER) == ([b"kept"], True)
    await store.append(OTHER, bytes(4 << 20))


async def test_nodes_that_share_a_disk_leave_room_to_seal_all_that_they_took(tmp_path, monkeypatch):
    real, folders = shutil.disk_usage(tmp_path), [tmp_path / name for name in "abc"]

    def usage(_):
        return real._replace(total=32 << 20, free=(32 << 20) - sum(f.stat().st_size for f in tmp_path.glob("*/*.db*")))

    monkeypatch.setattr(shutil, "disk_usage", usage)
    with contextlib.ExitStack() as stack:
        stores = [folder.mkdir() or stack.enter_context(contextlib.closing(Store(folder))) for folder in folders]
        for store in stores:
            store.share_among(len(stores))
        for store in stores * 200:
            with contextlib.suppress(RetryLater):
                await store.append(WINDOW, bytes(100_000))
        assert shutil.disk_usage(tmp_path).free > sum(store.size(WINDOW) for store in stores) > 8 << 20


async def test_a_window_that_sqlite_cannot_number_costs_only_its_own_batch(restart):
    store = restart()
    await store.append(WINDOW, b"kept")
    with pytest.raises(RetryLater):
        await store.append(Window(3, 2**63), b"odd")
    assert await read(store, WINDOW) == ([b"kept"], True)


@pytest.mark.parametrize("restarted", [False, True])
async def test_discarded_text_leaves_every_file(restart, tmp_path, monkeypatch, restarted):
    monkeypatch.setattr("shoal.windows.store.appends.SCRUB_AFTER_S", 3600 if restarted else 0)
    store = restart()
    for size in range(1, 20_000, 500):
        await store.append(WINDOW, b"secret" * size)
        await store.append(OTHER, b"public" * size)
    await store.discard(WINDOW)
    if restarted:
        monkeypatch.setattr("shoal.windows.store.appends.SCRUB_AFTER_S", 0)
        store = restart()
    async with asyncio.timeout(30):
        while any(b"secret" in path.read_bytes() for path in tmp_path.glob("appends*")):
            await asyncio.sleep(0.05)
    assert await read(store, OTHER) == ([b"public" * size for size in range(1, 20_000, 500)], True)


async def test_an_object_that_is_written_over_in_place_counts_for_nothing_until_it_is_read_again(tmp_path, restart):
    await (store := restart()).put(COPY, b"kept")
    (path,) = (tmp_path / "objects").iterdir()
    path.write_bytes(b"rot!")
    os.utime(path, (0, 0))  # the write may have come within the same tick
    await store.look_again()
    assert store.copies().unreadable == {COPY.digest}
    assert await store.get(COPY.digest) == b"rot!" and not store.copies().unreadable


async def test_looking_at_the_times_of_many_objects_makes_no_path_for_each(tmp_path, restart, monkeypatch):
    store, joined, join = restart(), [], Path.__truediv__
    for number in range(40):
        await store.put(Copy("messages", number % 3, number, f"{number:04x}"), b"kept")
    os.utime(tmp_path / "objects" / "messages-1-31-001f", (0, 0))
    monkeypatch.setattr(Path, "__truediv__", lambda path, name: joined.append(name) or join(path, name))
    await store.look_again()
    assert store.copies().unreadable == {"001f"}
    assert len(joined) < 10


async def test_the_image_of_a_database_has_the_commits_in_its_log_and_no_torn_one(tmp_path, restart, monkeypatch):
    monkeypatch.setattr("shoal.windows.store.appends.SCRUB_AFTER_S", 3600)
    store, copy = restart(), tmp_path / "copy"
    for number in range(5):
        await store.append(WINDOW, bytes([number]) * 40_000)
    shutil.copy(tmp_path / FILE_NAME, copy)
    log_of(copy).write_bytes(log_of(tmp_path / FILE_NAME).read_bytes()[:-4] + b"torn")
    with contextlib.closing(image_of(copy)) as image:
        assert image.execute("SELECT COUNT(*), integrity_check FROM batches, pragma_integrity_check").fetchall() == [
            (4, "ok")
        ]


async def test_a_damaged_database_is_replaced_on_a_python_that_cannot_deserialize(tmp_path, restart, monkeypatch):
    class Lacking(sqlite3.Connection):
        @property
        def deserialize(self):
            raise AttributeError

    monkeypatch.setattr(sqlite3, "connect", functools.partial(sqlite3.connect, factory=Lacking))
    store, batches = restart(), [b"batch %04d " % number * 90 for number in range(100)]
    for window, some in (WINDOW, batches), (OTHER, [b"kept"]):
        await asyncio.gather(*(store.append(window, batch) for batch in some))
    store = restart()
    with (tmp_path / FILE_NAME).open("r+b") as file:
        file.seek(file.read().index(batches[50]) // 16384 * 16384)
        file.write(b"\xa5" * 16384)
    async with asyncio.timeout(60):
        while not list(tmp_path.glob("*.damaged")):
            with contextlib.suppress(RetryLater):
                await store.check_batches()
            await asyncio.sleep(0)
    assert await read(store, OTHER) == ([b"kept"], True)


async def test_a_sector_that_can_never_be_read_goes_once_its_window_is_sealed(tmp_path, restart, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    store, batches = restart(), [b"batch %04d " % number * 90 for number in range(300)]
    await asyncio.gather(*(store.append(window, batch) for window in (WINDOW, OTHER) for batch in batches))
    store = restart()
    with (tmp_path / FILE_NAME).open("r+b") as file:
        file.seek(file.read().index(batches[150]) // 16384 * 16384)
        monkeypatch.setattr("shoal.windows.store.batch_database.image_of", fail)
        file.write(b"\xa5" * 16384)  # SQLite says the same of this as of a read that fails
    async with asyncio.timeout(60):
        while await store.check_batches():
            pass
    assert not list(tmp_path.glob("*.damaged"))
    for _ in range(3):
        with contextlib.suppress(RetryLater):
            await store.discard(WINDOW)
    store = restart()
    assert (store.windows(), await read(store, OTHER)) == ([OTHER], (batches, True))
