"""An erasure that rewrites more than the disks have room for."""

import base64
import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.cluster.test_folded import HOUR, advance, until_packed
from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, sighting
from tests.support.traces import files_with

SMALL_DISK = """
import errno, os, pathlib, sys

def free():
    total = 0
    for each in os.scandir(objects):
        try:
            total += each.stat().st_size
        except FileNotFoundError:
            pass
    return int(limit.read_text()) - total

def statvfs(path, real=os.statvfs):
    found = real(path)
    left = max(free(), 0) if limit.exists() else 1 << 30
    return os.statvfs_result((1, 1, 4 << 20, left, left, *found[5:]))

def replace(old, new, real=os.replace):
    if limit.exists() and pathlib.Path(new).parent.name == "objects" and os.path.getsize(old) > free():
        limit.with_name("overflowed").touch()
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    real(old, new)

for config in (pathlib.Path(each) for each in sys.orig_argv if each.endswith(("n0.json", "n1.json", "n2.json"))):
    from shoal.windows.store import files, packing

    limit, objects = pathlib.Path({limit!r}), config.parent.parent / config.stem / "objects"
    os.statvfs, os.replace = statvfs, replace
    files.MANY_BYTES, packing.SMALL_PACK_BYTES = {lot_bytes}, 64 << 10
"""
ROOM = 2 << 20


@contextlib.contextmanager
def nearly_full(tmp_path, monkeypatch, is_folded, lot_bytes=ROOM // 8):
    """Yields the cluster, the messages of everybody but zebulon, their end, and the cluster's time."""
    limit = tmp_path / "limit"
    (tmp_path / "sitecustomize.py").write_text(SMALL_DISK.format(limit=str(limit), lot_bytes=lot_bytes))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    rng, end = random.Random(1), START + (HOUR if is_folded else 2700)
    texts = (base64.b32encode(rng.randbytes(1500)).decode() for _ in range(3600))
    others = [sighting(f"m{n}", rng.uniform(START, end - 1), f"user{n % 100}", text) for n, text in enumerate(texts)]
    with rig(3, lanes=1, clock=START) as cluster:
        for first in range(0, len(others), 600):
            cluster.save(others[first : first + 600])
        cluster.save([sighting(f"z{ts}", ts, "zebulon", "xylograph") for ts in range(START + 1, end, 150)])
        advance(cluster, now := end + HOUR * is_folded)
        if is_folded:
            until_packed(cluster)
        wait_for(lambda: not any(cluster.directory.glob("n*/appends-logs-1/*")), "the batches to be dropped")
        kind = "pack" if is_folded else "messages"
        used = sum(path.stat().st_size for path in cluster.directory.glob(f"n0/objects/{kind}-*"))
        assert used > 2 * ROOM
        (draft := tmp_path / "draft").write_text(str(used + ROOM))
        draft.replace(limit)
        yield cluster, others, end, now


@pytest.mark.parametrize("is_folded", [False, True], ids=["sealed", "folded"])
def test_an_erasure_frees_old_objects_as_it_goes(tmp_path, monkeypatch, is_folded):
    with nearly_full(tmp_path, monkeypatch, is_folded) as (cluster, others, end, now):
        assert cluster.call("POST", "/v1/erasures", {"name": "zebulon"}).json()["away"] == []
        assert not (tmp_path / "overflowed").exists()
        assert not files_with(cluster.directory, "xylograph")
        for node in cluster.names:
            assert {each["id"] for each in cluster.messages(START, end, node)} == {each["id"] for each in others}
        assert cluster.save([sighting("after", now + 10)])["saved"] == 1


def test_an_erasure_does_not_fill_disks_that_have_less_room_than_one_lot(tmp_path, monkeypatch):
    overflowed = tmp_path / "overflowed"
    with (
        ThreadPoolExecutor(1) as thread,
        nearly_full(tmp_path, monkeypatch, True, 4 * ROOM) as (cluster, others, end, _),
    ):
        erasing = thread.submit(cluster.call, "POST", "/v1/erasures", {"name": "zebulon"})
        wait_for(lambda: overflowed.exists() or erasing.done(), "the erasure to end or to fill a disk")
        assert not overflowed.exists()
        assert erasing.result().json()["away"] == [] and not files_with(cluster.directory, "xylograph")
        assert {each["id"] for each in cluster.messages(START, end)} == {each["id"] for each in others}
