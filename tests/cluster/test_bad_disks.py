"""Read errors, slow syncs and torn writes, while expiry, packing, an erasure and a backup run."""

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch

import pytest

from shoal.ledger.sqlite.database import entries_at_rest
from shoal.node import stores
from tests.cluster.test_backup import publish
from tests.cluster.test_folded import HOUR, advance
from tests.support.bad_disk import BadDisk
from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import START, sighting
from tests.support.traces import files_with


@contextlib.contextmanager
def in_fits(disk, chance):
    """The disk is bad for a moment, then well, and so on."""

    def change():
        for percent in itertools.cycle([100, 0, 3, 0, 30, 0]):
            disk.set(percent, sync_ms=chance.choice([0, 30]) if percent else 0)
            if has_ended.wait(0.5 if percent else 1.5):
                break
        disk.set()

    with ThreadPoolExecutor() as threads:
        has_ended = threading.Event()
        try:
            changing = threads.submit(change)
            yield
        finally:
            has_ended.set()
        changing.result()


def undeclared(names, kinds):
    return {name for name in names if not any(fnmatch(name, each) for kind in kinds for each in kind.patterns.split())}


@pytest.mark.parametrize("bad", ["n1", "n"], ids=["one", "all"])
def test_nothing_acknowledged_is_lost(tmp_path, monkeypatch, bad):
    def chat(start, span_s, count):
        stamps = [start + span_s * chance.random() for _ in range(count)]
        records = [sighting(f"m{ts}", ts, f"user{chance.randrange(99)}", chance.randbytes(900).hex()) for ts in stamps]
        wait_for(lambda: cluster.call("POST", "/v1/records", records).status == 200, "the records to be saved")
        owed.update(each["id"] for each in records)

    def cut_the_power():
        for name in cluster.names:
            cluster.kill(name)
        for path in (logs := list(cluster.directory.glob(f"{bad}*/appends-logs-1/[0-9]*"))):
            path.write_bytes((content := path.read_bytes()) + bytes(4096) + content[4096:9999])
        with monkeypatch.context() as preloading:
            for variable, value in disk.environment(cluster.directory.resolve() / bad).items():
                preloading.setenv(variable, value)
            cluster.local.start(*cluster.names)
        return logs

    disk, chance, owed, now = BadDisk(tmp_path), random.Random(1), set(), START + 3 * HOUR
    with rig(3, lanes=3, clock=START, retain_s=3 * HOUR) as cluster:
        where, verdict = (
            ("--cluster", cluster.directory),
            f"/v1/verdicts/{publish(cluster, START)[0]['groups'][0]['id']}",
        )
        cluster.request("PUT", verdict, json={"verdict": "coordinated", "reason": "spam"})
        cluster.save([sighting("theirs", START + 3000, "zebulon", "xylograph")])
        tokens = cluster.request("GET", "/v1/tokens")
        chat(START + 2700, now - START - 2700, 200)
        advance(cluster, now)
        chat(now, 100, 900)
        assert cut_the_power()

        with in_fits(disk, random.Random(2)):
            chat(now, 100, 300)
            advance(cluster, now := now + 900)
            chat(now, 100, 900)
            shoal("erase", "zebulon", *where)
            with contextlib.suppress(AssertionError):  # it may say that it lacks something
                shoal("backup", "--messages", "--out", tmp_path / "backup", *where)
        assert cut_the_power()
        with in_fits(disk, random.Random(3)):
            advance(cluster, now := now + 900)

        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        assert {each["id"] for each in cluster.messages(START + 2700, now)} == owed
        assert cluster.call("GET", verdict).json()["rulings"] and cluster.request("GET", "/v1/tokens") == tokens
        assert not [path for name in cluster.names for path in files_with(cluster.directory / name, "xylograph")]
        folder = cluster.directory / "n0"
        assert not undeclared(entries_at_rest(cluster.directory / "ledger.db", [""]), stores.KEYS)
        assert not undeclared(
            [str(each.relative_to(folder)) for each in folder.rglob("*") if each.is_file()], stores.FILES
        )
