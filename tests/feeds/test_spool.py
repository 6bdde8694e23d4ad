"""A spool on a disk that fills. Most tests have a small disk of their own, in a mount namespace."""

import contextlib
import os
import random
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from shoal.client.feeds.irc.listener import IrcServer, Listener
from shoal.client.feeds.irc.session import Login
from shoal.client.feeds.overflow import GapMark, Overflow
from shoal.client.feeds.spool import Spool, up_to
from shoal.records.readers.chunk import Chunk
from shoal.records.receipt import RejectedLine

CHUNKS = [Chunk("log", bytes([65 + number]) * (1 << 20), [number]) for number in range(14)]


def drained(spool):
    bodies = []
    while chunks := up_to(8 << 20, spool.oldest_first()):
        bodies += [each.body for each in chunks.values()]
        spool.remove(chunks)
    return bodies


def fill(disk):
    with contextlib.suppress(OSError), (disk / "other").open("wb", buffering=0) as other:
        while other.write(bytes(4096)):
            pass


def filled_by_its_own_lines(disk):
    with Spool.open(disk / "spool") as spool:
        for number, chunk in enumerate(CHUNKS):
            spool.add([chunk], b"%d" % number)
        assert spool.trouble and int(spool.checkpoint) < len(CHUNKS) - 1
        assert drained(spool) == [each.body for each in CHUNKS]
        assert not spool.trouble and int(spool.checkpoint) == len(CHUNKS) - 1


def filled_by_others_and_restarted(disk):
    with Spool.open(disk / "spool") as spool:
        spool.add(CHUNKS[:3], b"3")
    (disk / "spool" / "reserve").unlink(missing_ok=True)
    fill(disk)
    with Spool.open(disk / "spool") as spool:
        spool.add(CHUNKS[3:4], b"4")
        spool.keep_rejected("log", [(RejectedLine(1, "bad"), b"oops")])
        assert drained(spool) == [each.body for each in CHUNKS[:4]]
        (disk / "other").unlink()
        spool.remove({})
    with Spool.open(disk / "spool") as spool:
        assert (drained(spool), spool.checkpoint) == ([], b"4")
    assert (disk / "spool" / "rejected.jsonl").read_bytes() == b"oops\n"


def killed_while_full(disk, count=1, is_delivered=False):
    """Prints how many chunks outlast the kill, and whether a gap is known. A listener has no log to read again."""
    began = time.time()
    if not (child := os.fork()):
        with Spool.open(disk / "spool") as spool:
            fill(disk)
            spool.add(CHUNKS[:count])
            assert spool.trouble
            if is_delivered:
                drained(spool)
            os.kill(os.getpid(), signal.SIGKILL)
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGKILL
    (disk / "other").unlink()
    with Spool.open(disk / "spool") as spool:
        print(len(drained(spool)), began <= spool.lost_since <= time.time())
    with Spool.open(disk / "spool") as spool:
        assert not spool.lost_since


def killed_with_more_than_fits(disk):
    killed_while_full(disk, len(CHUNKS))


def killed_after_delivering_more_than_fits(disk):
    killed_while_full(disk, len(CHUNKS), is_delivered=True)


def restarted_often_while_full(disk):
    """Several times the overflow's size passes through it, and what was delivered leaves no trace."""
    chance, waiting, delivered = random.Random(1), [], []
    with Spool.open(disk / "spool"):
        fill(disk)
    for _ in range(60):
        with Spool.open(disk / "spool") as spool:
            assert [each.body for _, each in spool.oldest_first()] == waiting
            for _ in range(3):
                waiting.append(chance.randbytes(8).hex().encode() * chance.randrange(500, 5000))
                spool.add([Chunk("log", waiting[-1], [1])])
            assert spool.trouble
            chunks = list(spool.oldest_first())
            for number, chunk in chunks[:-6] + chance.sample(chunks[-6:], 2):
                spool.remove({number: chunk})
                waiting.remove(chunk.body)
                delivered.append(chunk.body)
    (disk / "other").unlink()
    with Spool.open(disk / "spool"):
        overflow = (disk / "spool" / "overflow").read_bytes()
    assert not any(body[:32] in overflow for body in delivered + waiting)
    with Spool.open(disk / "spool") as spool:
        assert drained(spool) == waiting


def on_a_small_disk(tmp_path, scene):
    apart = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=12m tmpfs "$0" && exec "$@"', tmp_path]
    if sys.platform != "linux" or subprocess.run([*apart, "true"], check=False).returncode:
        pytest.skip("it needs the right to mount a tmpfs")
    return subprocess.check_output([*apart, sys.executable, __file__, scene.__name__, tmp_path])


@pytest.mark.parametrize("scene", [filled_by_its_own_lines, filled_by_others_and_restarted, restarted_often_while_full])
def test_a_full_spool_drains(tmp_path, scene):
    on_a_small_disk(tmp_path, scene)


def test_a_listener_that_is_killed_while_its_disk_is_full_loses_nothing(tmp_path):
    assert on_a_small_disk(tmp_path, killed_while_full) == b"1 False\n"


def test_a_listener_that_is_killed_with_more_than_its_disk_holds_knows_when_its_gap_began(tmp_path):
    assert on_a_small_disk(tmp_path, killed_with_more_than_fits) == b"1 True\n"


def test_lines_that_were_delivered_from_memory_leave_no_gap(tmp_path):
    assert on_a_small_disk(tmp_path, killed_after_delivering_more_than_fits) == b"0 False\n"


def filled_in_the_middle_of_a_write(folder):
    """The journal finds room. The database does not, even to roll back, as on a disk that never writes in place."""
    with Spool.open(folder) as spool:
        spool.add([early := Chunk("log", bytes(1000), [1])] * 200)
        spool.begin_run(1.0)
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 16, limits[1]))
        spool.add([line := Chunk("log", b"line", [1])])
        spool.progress.vouch(201, {"r": 9.0})
        assert spool.trouble and (folder / "spool-1.db-journal").exists()
        assert dict(spool.newest_first()) == dict(spool.oldest_first()) == {201: line}
        spool.remove({201: line})
        assert spool.watermarks() == []
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert drained(spool) == [early.body] * 200
        assert not spool.trouble and [each.before for each in spool.watermarks()] == [9.0]


def test_a_spool_outlasts_a_write_that_cannot_be_rolled_back(tmp_path):
    argv = [sys.executable, __file__, filled_in_the_middle_of_a_write.__name__, tmp_path]
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr


def test_a_listener_says_when_its_last_run_began_to_lose_lines(tmp_path, capsys):
    (mark := GapMark(tmp_path / "gap")).make_room()
    mark.set(True)
    with Spool.open(tmp_path) as spool:
        Listener(IrcServer("127.0.0.1", 6667), Login("me"), "r", [], spool)
    assert "lost lines from 20" in capsys.readouterr().err


def test_an_entry_of_the_overflow_that_a_kill_tore_costs_no_other(tmp_path):
    chunks = [Chunk("log", b"line %d" % number, [number]) for number in range(3)]
    (overflow := Overflow(path := tmp_path / "overflow")).make_room()
    for number, chunk in enumerate(chunks):
        overflow.keep(number, chunk)
    path.write_bytes(path.read_bytes().replace(b"line 1", b"li????"))
    assert Overflow(path).recover(7) == {7: chunks[0], 8: chunks[2]}


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]))
