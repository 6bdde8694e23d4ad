import asyncio
import json
import time
from types import SimpleNamespace

import msgspec
import pytest

from shoal.client import congestion
from shoal.traffic import couriers
from shoal.traffic.couriers import Couriers
from shoal.traffic.feed import Feed
from shoal.traffic.network import Network
from shoal.traffic.report import FeedReport, Second, merge
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.traffic.scenario import Scenario
from shoal.traffic.truth import truth
from shoal.windows.settings import Settings
from tests.support.traffic import count_people

SCENARIO = Scenario(users=2000, relays=6, outages="heavy")
NOW = START + 4410  # there have been outages and splits, and the next 90 s have none


@pytest.fixture
def now(monkeypatch):
    """The generator's traffic follows from the time, so each test's wall clock starts at the same one."""
    began = time.monotonic()
    monkeypatch.setattr(time, "time", lambda: NOW + time.monotonic() - began)
    return NOW


class Sink:
    """Stands in for a cluster with a replay clock."""

    def __init__(self):
        self.records, self.moves, self.sizes, self.early_s = [], [], [], 0
        self.open = asyncio.Event()
        self.open.set()

    async def save(self, body, relay):
        self.sizes.append(len(body))
        await self.open.wait()
        await asyncio.sleep(0)
        records = [json.loads(line) for line in body.splitlines()]
        assert {record["relay"] for record in records} == {f"r{relay:03}"}
        self.records += records
        self.early_s = max(self.early_s, *(record["ts"] - time.time() for record in records))
        closed = self.moves[-1] - 2 if self.moves else 0
        return sum(record["ts"] < closed for record in records), 0

    async def move_clock(self, now):
        self.moves.append(now)


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)


async def test_a_replay_sends_everything_and_closes_each_window_in_turn():
    network, sink = Network(SCENARIO), Sink()
    feed = Feed(network, range(6), sink.save, START, START + 900)
    await feed.replay(Settings(lanes=12, clock=START), sink.move_clock)
    assert sink.moves == list(range(START + 2, START + 903, 150))
    assert len(count_people(sink.records)) == truth(network, START, START + 900).unique_messages
    assert feed.report.complete and feed.report.sent == len(sink.records)
    assert 0 < feed.report.late < feed.report.sent / 5


async def test_a_live_feed_backfills_never_runs_ahead_and_stops_on_a_whole_second(now):
    network, sink = Network(SCENARIO), Sink()
    feed = Feed(network, range(6), sink.save, now - 200)
    running = asyncio.create_task(feed.live())
    await until(lambda: feed.report.end > now + 2)
    feed.stop()
    await running
    assert feed.report.complete and feed.report.backlog == 0
    assert len(count_people(sink.records)) == truth(network, now - 200, feed.report.end).unique_messages
    assert sink.early_s < 0.01
    assert sum(second.sent for second in feed.report.seconds.values()) == len(sink.records)


async def test_a_stalled_cluster_shows_as_backlog_bounds_the_queue_and_loses_nothing(monkeypatch, now):
    monkeypatch.setattr(couriers, "BATCH_BYTES", 5000)
    monkeypatch.setattr(couriers, "QUEUED_BYTES", 0)
    network, sink = Network(SCENARIO), Sink()
    sink.open.clear()
    feed = Feed(network, range(6), sink.save, now - 1800, now)
    running = asyncio.create_task(feed.live())

    def batches_due():
        """A full share from each relay, but for one that has been silent and has sent all that it has."""
        held, share = feed._streams[0].couriers, couriers.IN_FLIGHT_PER_RELAY
        return sum(share if held._queues[relay] else min(held._busy[relay], share) for relay in range(6))

    await until(lambda: len(feed.report.seconds) > 2 and 0 < len(sink.sizes) == batches_due())
    assert feed.report.end < now - 900 and feed.report.backlog > 0
    assert max(second.behind_s for second in feed.report.seconds.values()) > 900
    sink.open.set()
    await running
    assert max(sink.sizes) <= 5000 and feed.report.ack_s(1) >= 0.5
    assert len(count_people(sink.records)) == truth(network, now - 1800, now).unique_messages


async def test_live_lines_pass_a_stalled_backlog_and_no_watermark_covers_a_line_that_is_yet_to_be_saved(now):
    scenario = Scenario(users=2000, relays=6, own_times=True)
    live, backlog, said = Sink(), Sink(), []
    backlog.open.clear()
    feed = Feed(Network(scenario), range(6), live.save, now - 200, None, backlog.save)

    def spans():
        said.append((watermarks := feed.watermarks(range(6)), len(live.records), len(backlog.records)))
        return [each for each in watermarks if each.relay == "r001"]

    running = asyncio.create_task(feed.live())
    await until(lambda: any(each.since >= now for each in spans()))
    assert live.records and not backlog.records
    backlog.open.set()
    await until(lambda: len(both := spans()) == 2 and both[0].before == both[1].since)
    feed.stop()
    await running

    def key(record):
        return record["relay"], record["id"]

    for watermarks, of_live, of_backlog in said[:: max(len(said) // 20, 1)]:
        saved = set(map(key, live.records[:of_live] + backlog.records[:of_backlog]))
        for each in watermarks:
            own = (it for it in live.records + backlog.records if it["relay"] == each.relay)
            assert {key(it) for it in own if each.since <= it["ts"] < each.before} <= saved


async def test_a_refusal_ends_the_feed(now):
    async def refuse(body, relay):
        raise PermissionError

    feed = Feed(Network(SCENARIO), range(1), refuse, now - 60)
    with pytest.raises(ExceptionGroup) as raised:
        await feed.live()
    assert raised.group_contains(PermissionError) and not feed.report.complete


def test_reports_merge_through_json():
    one, two = FeedReport(relays=1, start=0, end=10, backlog=30), FeedReport(relays=2, start=1, end=12, backlog=40)
    for _ in range(98):
        one.note_answer(5.5, 0.0123, 10, 1, 0)
    two.note_answer(5.9, 2.0, 7, 0, 2)
    two.note_answer(6.0, 2.001, 1, 0, 0)
    one.note_backlog(5.0, 0.5)
    two.note_backlog(5.0, 0.25)
    both = merge([msgspec.json.decode(msgspec.json.encode(report), type=FeedReport) for report in (one, two)])
    assert (both.relays, both.start, both.end, both.sent, both.late, both.rejected) == (3, 1, 10, 988, 98, 2)
    assert [both.ack_s(share) for share in (0.5, 0.99, 1)] == [0.013, 2.0, 2.1]
    assert both.seconds[5] == Second(sent=987, late=98, worst_ack_s=2.0, backlog=70, behind_s=0.5)


async def test_lines_that_wait_for_a_slow_cluster_go_together_once_their_turn_comes(monkeypatch):
    async def save(body, _relay):
        async with window.turn(has_failed=False):
            bodies.append(body)
            await answer.wait()
        return 0, 0

    monkeypatch.setattr(congestion, "FIRST_SIZE", 1)
    bodies, answer, window = [], asyncio.Event(), congestion.CongestionWindow()
    async with asyncio.TaskGroup() as tasks:
        couriers = Couriers(save, FeedReport(relays=1, start=START, end=START), tasks, window.until_free)
        for number in range(6):
            couriers.put(SimpleNamespace(relay=0, body=b"%d\n" % number, lines=1, oldest_ms=number))
            await asyncio.sleep(0)
        answer.set()
        await couriers.drain()

    assert bodies == [b"0\n", b"1\n2\n3\n4\n5\n"]
