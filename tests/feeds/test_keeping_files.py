"""Which files a follower keeps open, and which it leaves alone."""

import asyncio
import gzip
import shutil

import pytest

from shoal.client.feeds import follow
from shoal.client.feeds.spool import Spool
from shoal.records.readers.layout import OWN_LAYOUT
from tests.feeds.test_follow import Log, Reader


@pytest.fixture
def log(tmp_path, monkeypatch):
    for wait in "SCAN_S", "SETTLED_S", "DELETED_S":
        monkeypatch.setattr(follow, wait, -1)
    return Log(tmp_path / "chat")


@pytest.fixture
def reader(log, tmp_path):
    log.write(3)
    reader = Reader(log, tmp_path / "spool")
    reader.ids()
    yield reader
    reader.stop()


async def test_logs_that_are_moved_away_while_the_spool_is_full_are_read_later(log, tmp_path, monkeypatch):
    async def turns():
        for _ in range(20):
            await asyncio.sleep(0)

    monkeypatch.setattr(follow, "POLL_S", 0)
    monkeypatch.setattr(follow, "MOST_SPOOLED_BYTES", 0)
    with Spool.open(tmp_path / "spool") as spool:
        following = asyncio.create_task(follow.follow(log.path, OWN_LAYOUT, spool))
        for number in range(3):
            log.write(5)
            await turns()
            log.path.rename(tmp_path / str(number))
        monkeypatch.setattr(follow, "MOST_SPOOLED_BYTES", 1 << 20)
        await turns()
        following.cancel()
        assert sum(len(chunk.lines) for _, chunk in spool.oldest_first()) == 15


def test_a_deleted_log_is_kept_until_its_writer_has_left(log, reader, capsys):
    with log.path.open("ab", 0) as writer:
        log.path.unlink()
        log.write(2)
        reader.ids(), reader.ids()
        writer.write(log.lines(2))
    assert reader.ids() == reader.ids() == log.written
    assert "no longer reading" in capsys.readouterr().err


@pytest.mark.parametrize("meanwhile", ["nothing", "rename", "copy_and_truncate", "move"])
def test_another_log_that_begins_alike_is_left_alone(log, reader, tmp_path, meanwhile):
    reader.stop()
    with open(shutil.copy(log.path, log.path.with_name("all.jsonl")), "ab", 0) as other:
        other.write(Log(tmp_path / "private").lines(9))
        if meanwhile == "move":
            log.path.rename(tmp_path / "away")
        elif meanwhile != "nothing":
            getattr(log, meanwhile)()
        log.write(2)
        reader.restart()
        assert reader.ids() == log.written


def test_a_gap_closes_once_the_file_that_was_passed_by_has_been_read(log, reader):
    reader.stop()
    log.rename()
    (packed := log.path.with_name("chat.jsonl.9.gz")).write_bytes((whole := gzip.compress(log.lines(50)))[:-50])
    log.write(2)
    for content, runs in (None, 2), (None, 2), (whole, 1):
        packed.write_bytes(content) if content else reader.restart()
        reader.ids(), reader.spool.watermarks()
        assert len(reader.spool.progress.state.runs) == runs
    assert sorted(reader.ids()) == sorted(log.written)
