"""Every line of a time that a follower vouches for has been delivered, through random mishaps."""

import gzip
import json
import os
import random
import time

import pytest

from shoal.client.extents import saved_times
from shoal.client.feeds import follow
from shoal.records.receipt import Receipt
from tests.feeds.test_follow import START, Log, Reader
from tests.support.cluster import json_lines
from tests.support.scripted import sighting


class TimedLog(Log):
    def lines(self, count):
        self.written += (new := [START + 10 * (len(self.written) + each) for each in range(count)])
        return json_lines(sighting(str(ts), ts) for ts in new).encode()


class Feed:
    def __init__(self, folder):
        self.log, self.saved, self.vouched = TimedLog(folder / "chat"), set(), set()
        self.log.write(3)
        self.reader = Reader(self.log, folder / "spool")

    def deliver(self, is_taken=lambda: True):
        spool = self.reader.spool
        while self.reader.follower.step():
            pass
        for number, chunk in [each for each in spool.newest_first() if is_taken()]:
            self.saved.update(json.loads(line)["ts"] for line in chunk.body.splitlines())
            spool.progress.note_delivered(range(number, number + 1), saved_times(chunk.body, Receipt(0, 0, [])))
            spool.remove({number: chunk})
        self.vouched |= {ts for each in spool.watermarks() for ts in self.log.written if each.since <= ts < each.before}
        assert self.vouched <= self.saved


@pytest.fixture
def feed(tmp_path, monkeypatch):
    for wait in "SCAN_S", "SETTLED_S":
        monkeypatch.setattr(follow, wait, -1)
    yield (feed := Feed(tmp_path))
    feed.reader.stop()


@pytest.mark.parametrize("seed", range(49, 61))
@pytest.mark.parametrize("faults", [(), ("moved away", "cut")], ids=["no faults", "faults"])
def test_a_follower_vouches_only_for_delivered_lines_and_for_all_if_none_is_lost(feed, tmp_path, faults, seed):
    chance, log = random.Random(seed), feed.log
    for turn in range(12):
        feed.deliver(lambda: chance.random() < 0.6)
        if is_stopped := chance.random() < 0.5:
            feed.reader.stop()
        log.write(chance.choice([1, 5, 60]))
        if (fate := chance.choice(["kept", "renamed", "packed", *faults])) == "moved away":
            log.path.rename(tmp_path / str(turn))
        elif fate != "kept":
            rotated = log.rename()
            if fate != "renamed":
                packed = gzip.compress(rotated.read_bytes())
                rotated.with_name(f"{rotated.name}.gz").write_bytes(packed[:-40] if fate == "cut" else packed)
                rotated.rename(tmp_path / str(turn))  # so that no file system gives its inode to the next log
        log.write(chance.choice([0, 2]))
        if is_stopped:
            feed.reader.restart()
    log.write(3)
    feed.deliver()
    assert feed.vouched >= set(log.written[-2 if faults else 0 : -1])


def test_a_truncation_while_the_feed_is_stopped_leaves_a_gap(feed):
    feed.deliver()
    feed.reader.stop()
    feed.log.copy_and_truncate()
    feed.log.lines(1)  # written between the copy and the truncation
    feed.log.write(3)
    feed.reader.restart()
    feed.deliver()


@pytest.mark.parametrize("steps", range(4))
@pytest.mark.parametrize("was_empty", [False, True])
def test_each_of_several_truncations_leaves_a_gap_through_another_restart(feed, was_empty, steps):
    if was_empty:
        feed.log.rename()
        feed.log.write(0)
    feed.deliver()
    feed.reader.stop()
    for turn in range(3):
        feed.log.write(3)
        os.utime(feed.log.copy_and_truncate(), (time.time() + turn,) * 2)  # a file's own time is coarse
        feed.log.lines(1)
    feed.log.write(3)
    feed.reader.restart()
    for _ in range(steps):
        feed.reader.follower.step()
    feed.reader.restart()
    feed.deliver()
    assert feed.vouched >= {feed.log.written[-2], feed.log.written[-6]}


@pytest.mark.parametrize("away", ["stopped", "stopped twice", "back before the next log", "paused"])
def test_a_log_that_came_and_went_while_the_feed_was_away_leaves_a_gap(feed, monkeypatch, away):
    feed.deliver()
    feed.log.rename()
    feed.log.write(10)
    feed.log.path.unlink()
    if away == "back before the next log":
        feed.reader.restart()
    feed.log.write(3)
    if away == "paused":
        monkeypatch.setattr(follow, "AWAY_S", 0, raising=False)
    for _ in range({"stopped": 1, "stopped twice": 2}.get(away, 0)):
        feed.reader.restart()
    feed.deliver()
    assert feed.log.written[-2] in feed.vouched


@pytest.mark.parametrize("fate", ["moved away", "deleted", "deleted before a restart", "made readable"])
def test_a_log_that_could_not_be_opened_leaves_a_gap_unless_it_is_read_in_the_end(feed, tmp_path, monkeypatch, fate):
    def opening(path, real=follow.LogFile):
        if path == feed.log.path:
            raise PermissionError(13, "Permission denied")
        return real(path)

    feed.deliver()
    with monkeypatch.context() as closed:
        closed.setattr(follow, "LogFile", opening)
        feed.log.rename()
        feed.log.write(20)
        feed.deliver()
    if fate == "moved away":
        feed.log.path.rename(tmp_path / "old")
    elif fate != "made readable":
        feed.log.path.unlink()
    if fate.endswith("restart"):
        feed.deliver()
        feed.reader.stop()
        feed.reader.restart()
    feed.log.write(3)
    feed.deliver()
    assert feed.vouched >= set(feed.log.written[0 if fate == "made readable" else -2 : -1])
