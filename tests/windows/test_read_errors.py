"""A read that fails proves nothing, so the appends are whole once reads work again."""

import asyncio
import contextlib
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from shoal.runtime.network import RetryLater
from shoal.windows.settings import Window
from shoal.windows.store.disk import Store
from tests.support.bad_disk import BadDisk
from tests.windows.test_store import read

SIZES = {Window(0, 100): 3_000, Window(1, 100): 60_000, Window(2, 100): 20}


async def use_a_failing_disk(folder, percent):
    def started():
        return Store(folder)

    async def append(window):
        await store.append(window, batch := chance.randbytes(SIZES[window]))
        confirmed[window].add(batch)

    store, chance, confirmed = started(), random.Random(percent), {window: set() for window in SIZES}
    await store.set_life(7)
    await asyncio.gather(*map(append, [*SIZES] * 30))
    (state := Path(os.environ["BAD_DISK_STATE"])).symlink_to(f"{percent} 0")
    for _ in range(20):
        store.close()
        store = started()
        for window in SIZES:
            with contextlib.suppress(RetryLater):
                assert (await read(store, window))[1]
            with contextlib.suppress(RetryLater):
                await append(window)
        with contextlib.suppress(RetryLater):
            await store.rewrite_batches(lambda batch: batch)
        await store.check_batches()
    while percent == 100 and await store.check_batches():
        pass
    state.unlink()
    assert (await store.life(), store.windows(), store.damaged()) == (7, list(SIZES), set())
    for window in SIZES:
        batches, is_whole = await read(store, window)
        assert is_whole and confirmed[window] <= set(batches)
    assert not list(folder.glob("*.damaged"))


@pytest.mark.parametrize("percent", [1, 5, 30, 100])
def test_read_errors_at_starts_and_in_erasures_lose_no_batch(tmp_path, percent):
    (folder := tmp_path / "node").mkdir()
    environment = os.environ | BadDisk(tmp_path).environment(folder)
    subprocess.run(
        [sys.executable, "-m", "tests.windows.test_read_errors", folder, str(percent)],
        env=environment,
        check=True,
        timeout=120,
    )


if __name__ == "__main__":
    asyncio.run(use_a_failing_disk(Path(sys.argv[1]), int(sys.argv[2])))
