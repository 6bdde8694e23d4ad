"""A large window's batches, which go on in files of their own from level 5."""

import asyncio
import errno
import os
import shutil

import pytest

from shoal.runtime.network import RetryLater
from shoal.windows.store import batch_logs
from tests.windows.test_store import OTHER, WINDOW, read
from tests.windows.test_store import restart as restart

BATCHES = [bytes([number]) * 100_000 for number in range(1, 11)]  # two stay in the database
FRAME_BYTES = 100_016


@pytest.fixture
async def start(restart, tmp_path, monkeypatch):
    """Starts a store that has saved the batches. `meanwhile` is given its last file, which has four."""
    monkeypatch.setattr(batch_logs, "FILE_BYTES", 4 * FRAME_BYTES)

    def at_level_5(meanwhile=None):
        store = restart(lambda _: meanwhile and meanwhile(files(tmp_path)[-1]))
        store.follow_level(lambda: 5)
        return store

    store = at_level_5()
    await asyncio.gather(*(store.append(WINDOW, batch) for batch in BATCHES))
    return at_level_5


def files(folder):
    return sorted((folder / batch_logs.FOLDER_NAME).glob("*"))


def overwrite(at, content):
    def change(path):
        with path.open("r+b") as file:
            file.seek(at)
            file.write(content)

    return change


async def test_below_level_5_everything_stays_in_the_database(restart, tmp_path):
    (store := restart()).follow_level(lambda: 4)
    await asyncio.gather(*(store.append(WINDOW, batch) for batch in BATCHES))
    assert not files(tmp_path)


async def test_batches_keep_their_order_over_files_pages_and_restarts(start, restart, tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.windows.store.appends.READ_BYTES", 250_000)
    store = start()
    assert (await read(store, WINDOW), store.size(WINDOW), len(files(tmp_path))) == ((BATCHES, True), 1_000_000, 2)
    syncing = (store := restart()).append(WINDOW, b"before the level is known")
    assert await read(store, WINDOW) == ([*BATCHES, b"before the level is known"], True)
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
    ],
)
async def test_a_batch_that_a_power_cut_tore_is_no_damage(start, tear):
    store = start(lambda path: overwrite(4 * FRAME_BYTES, tear(path.read_bytes()[:FRAME_BYTES]))(path))
    await store.append(WINDOW, b"next")
    assert await read(start(), WINDOW) == ([*BATCHES, b"next"], True)


async def test_after_a_kill_only_the_last_megabyte_can_be_lost_unnoticed(start, monkeypatch):
    monkeypatch.setattr(batch_logs, "FILE_BYTES", 16 << 20)
    monkeypatch.setattr(batch_logs.BatchLogs, "note_all", lambda _: None)
    store = start()
    for batch in BATCHES * 2:
        await store.append(WINDOW, batch)
    assert await read(start(lambda path: os.truncate(path, 9 * FRAME_BYTES)), WINDOW) == (BATCHES + BATCHES[:9], False)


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
async def test_a_damaged_or_lost_file_never_passes_for_whole_even_after_an_erasure(start, damage, left):
    store = start(damage)
    assert (await read(store, WINDOW), store.damaged()) == ((left, False), {WINDOW})
    await store.rewrite_batches(lambda batch: batch)
    assert await read(start(), WINDOW) == (left, False)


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


async def test_the_files_go_with_a_database_that_is_set_aside(start, restart, tmp_path):
    await start().set_life(3)
    store = restart(lambda path: path.write_bytes(b"rubbish" * 9999))
    await store.rewrite_batches(lambda batch: batch)
    assert (await store.life(), store.windows(), files(tmp_path)) == (0, [], [])
