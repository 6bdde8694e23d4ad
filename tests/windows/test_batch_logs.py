"""A large window's batches, which go on in files of their own."""

import asyncio
import contextlib
import errno
import os
import shutil

import pytest

from shoal.runtime.network import RetryLater
from shoal.windows.store import batch_logs
from shoal.windows.store.disk import Store
from tests.windows.test_store import OTHER, WINDOW, read
from tests.windows.test_store import restart as restart

BATCHES = [bytes([number]) * 100_000 for number in range(1, 11)]  # two stay in the database
FRAME_BYTES = 100_016


@pytest.fixture
async def start(restart, tmp_path, monkeypatch):
    """Starts a store that has saved the batches. `meanwhile` is given its last file, which has four."""
    monkeypatch.setattr(batch_logs, "FILE_BYTES", 4 * FRAME_BYTES)

    def started(meanwhile=None):
        return restart(lambda _: meanwhile and meanwhile(files(tmp_path)[-1]))

    store = started()
    await asyncio.gather(*(store.append(WINDOW, batch) for batch in BATCHES))
    return started


def files(folder):
    return sorted((folder / batch_logs.FOLDER_NAME).glob("*"))


def overwrite(at, content):
    def change(path):
        with path.open("r+b") as file:
            file.seek(at)
            file.write(content)

    return change


async def test_batches_keep_their_order_over_files_pages_and_restarts(start, restart, tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.windows.store.appends.READ_BYTES", 250_000)
    store = start()
    assert (await read(store, WINDOW), store.size(WINDOW), len(files(tmp_path))) == ((BATCHES, True), 1_000_000, 2)
    syncing = (store := restart()).append(WINDOW, b"just after a start")
    assert await read(store, WINDOW) == ([*BATCHES, b"just after a start"], True)
    await syncing
    await store.discard(WINDOW)
    assert (files(tmp_path), start().windows()) == ([], [])


@pytest.mark.parametrize(
    "tear",
    [
        lambda frame: frame[:5],
        lambda frame: frame[:5000],
        lambda frame: bytes(len(frame)),
        lambda frame: frame[:-4096] + bytes(4096),
        lambda frame: bytes(4096) + frame[4096:],
        lambda frame: frame[:-4096] + bytes(9000),
        lambda frame: frame[:4096] + bytes(4096) + frame[8192:] + frame,
    ],
)
async def test_a_batch_that_a_power_cut_tore_is_no_damage(start, tear):
    store = start(lambda path: overwrite(4 * FRAME_BYTES, tear(path.read_bytes()[:FRAME_BYTES]))(path))
    await store.append(WINDOW, b"next")
    assert await read(start(), WINDOW) == ([*BATCHES, b"next"], True)


async def test_after_a_kill_not_even_the_last_confirmed_batch_can_be_lost_unnoticed(start, tmp_path, tmp_path_factory):
    await start().append(WINDOW, b"confirmed")
    shutil.copytree(tmp_path, killed := tmp_path_factory.mktemp("killed"), dirs_exist_ok=True)
    os.truncate(files(killed)[-1], 0)
    with contextlib.closing(Store(killed)) as store:
        assert await read(store, WINDOW) == (BATCHES, False)


@pytest.mark.parametrize(
    ("damage", "left"),
    [
        (overwrite(FRAME_BYTES + 100, b"rot"), [*BATCHES[:7], *BATCHES[8:]]),
        (overwrite(FRAME_BYTES + 2, b"\xff"), BATCHES[:7]),
        (overwrite(0, bytes(4096)), BATCHES[:6]),
        (os.unlink, BATCHES[:6]),
        (lambda path: shutil.rmtree(path.parent), BATCHES[:2]),
        (lambda path: os.truncate(path, 3 * FRAME_BYTES), BATCHES[:-1]),
        (overwrite(3 * FRAME_BYTES, bytes(FRAME_BYTES)), BATCHES[:-1]),
        (overwrite(4 * FRAME_BYTES - 9, b"rot"), BATCHES[:-1]),
        (lambda path: os.truncate(path.with_name("1"), FRAME_BYTES), [*BATCHES[:3], *BATCHES[6:]]),
    ],
)
async def test_a_damaged_or_lost_file_passes_for_whole_only_once_its_batches_are_copied_again(start, damage, left):
    store = start(damage)
    assert (await read(store, WINDOW), store.damaged()) == ((left, False), {WINDOW})
    await store.rewrite_batches(lambda batch: batch)
    store = start()
    assert await read(store, WINDOW) == (left, False)

    async def copy(batches, is_all):
        await asyncio.gather(*(store.append(WINDOW, batch) for batch in batches))
        return is_all

    lost = [batch for batch in BATCHES if batch not in left]
    assert not await store.mend(WINDOW, lambda: copy([], False)) and store.damaged() == {WINDOW}
    assert await store.mend(WINDOW, lambda: copy(lost, True))
    assert (await read(store, WINDOW), store.damaged()) == (([*left, *lost], True), set())
    assert (await read(start(), WINDOW))[0] == [*left, *lost]


async def test_a_copy_makes_up_only_for_what_was_lost_before_it(start, tmp_path):
    async def copy(meanwhile):
        meanwhile(files(tmp_path)[0])
        return True

    await read(store := start(overwrite(100, b"rot")), WINDOW)
    with pytest.raises(RetryLater):
        await store.mend(WINDOW, lambda: copy(overwrite(100, b"rot")))
    assert await store.mend(WINDOW, lambda: copy(lambda _: None))
    overwrite(FRAME_BYTES + 100, b"rot")(files(tmp_path)[0])
    assert not (await read(store, WINDOW))[1] and store.damaged() == {WINDOW}


async def test_a_batch_whose_sync_failed_is_not_kept_and_spoils_no_other(start, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    await (store := start()).append(WINDOW, b"before")
    with monkeypatch.context() as failing, pytest.raises(RetryLater):
        failing.setattr(os, "fsync", fail)
        await store.append(WINDOW, b"unconfirmed")
    await store.append(WINDOW, b"after")
    assert await read(store, WINDOW) == await read(start(), WINDOW) == ([*BATCHES, b"before", b"after"], True)


async def test_an_erasure_leaves_no_trace_and_moves_no_bookmark(start, tmp_path):
    store = start(
        lambda path: path.with_name("99").write_bytes(b"secret") and overwrite(4 * FRAME_BYTES, b"secret")(path)
    )
    await asyncio.gather(store.append(WINDOW, b"a secret line"), store.append(OTHER, b"secret too"))
    read_to = (await store.read(WINDOW)).at
    rewriting = asyncio.ensure_future(store.rewrite_batches(lambda batch: batch.replace(b"secret", b"")))
    meanwhile = []
    while not rewriting.done():
        meanwhile.append(b"%d" % len(meanwhile))
        await store.append(WINDOW, meanwhile[-1])
    assert not any(b"secret" in path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
    assert (await store.read(WINDOW, read_to)).batches == meanwhile
    assert await read(start(), WINDOW) == ([*BATCHES, b"a  line", *meanwhile], True)


async def test_the_files_outlast_the_database_that_listed_them_unless_their_window_is_sealed(start, restart, tmp_path):
    await (store := start()).set_life(3)
    await store.append(OTHER, b"sealed" * 99_999)
    store = restart(lambda path: path.write_bytes(b"rubbish" * 9999))
    await store.adopt_batches([WINDOW])
    await store.rewrite_batches(lambda batch: batch)
    assert (await store.life(), store.windows(), len(files(tmp_path))) == (0, [WINDOW], 2)
    store = restart()
    assert (await read(store, WINDOW))[0] == BATCHES[2:]
    await store.discard(WINDOW)
    assert files(tmp_path) == []


@pytest.mark.parametrize(
    "damage",
    [
        os.unlink,
        overwrite(100, b"rotten"),
        lambda path: os.truncate(path, FRAME_BYTES),
        lambda path: (path.parents[1] / "appends-1.db").unlink(),
        lambda path: overwrite(100_000, b"rotten")(path.parents[1] / "appends-1.db"),
    ],
)
async def test_a_check_finds_what_was_lost_under_a_running_node_and_so_does_its_next_life(start, tmp_path, damage):
    await (store := start()).set_life(3)
    assert await store.check_batches() and not store.damaged()
    damage(files(tmp_path)[-1])
    async with asyncio.timeout(60):
        while not store.damaged():
            await store.check_batches()
    store = start()
    assert (await store.life(), (await read(store, WINDOW))[1]) == (3, False)
