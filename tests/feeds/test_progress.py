import numpy as np

from shoal.client.feeds import progress
from shoal.client.feeds.spool import Spool
from shoal.records.readers.chunk import Chunk
from shoal.records.watermark import Watermark

LEAD_S = 1.002
OPENED = 10 - LEAD_S


def add(spool, count):
    spool.add([Chunk("log", b"line\n", [1])] * count)


def deliver(spool, number, **times):
    spool.progress.note_delivered(range(number, number + 1), [(relay, np.array([ts])) for relay, ts in times.items()])
    spool.remove({number: dict(spool.oldest_first())[number]})


def test_live_lines_that_overtake_a_backlog_vouch_for_nothing_until_it_has_gone(tmp_path, monkeypatch):
    monkeypatch.setattr(progress, "MOST_WAITING", 2)
    with Spool.open(tmp_path) as spool:
        add(spool, 6)
        deliver(spool, 1, a=10.0)
        for number in range(3, 7):
            deliver(spool, number, a=10.0 * number, **{"b": 5.0} if number == 4 else {})
        assert spool.watermarks() == [Watermark("a", 10, OPENED), Watermark("b", 5 - LEAD_S, 5 - LEAD_S)]
        deliver(spool, 2, a=20.0)
        assert sorted(spool.watermarks(), key=str) == [Watermark("a", 60, OPENED), Watermark("b", 5, 5 - LEAD_S)]


def test_lines_that_were_lost_stay_a_gap_after_a_restart(tmp_path):
    with Spool.open(tmp_path) as spool:
        add(spool, 1)
        spool.begin_run()
        add(spool, 3)
        for number in 1, 2, 3:
            deliver(spool, number, a=10.0 * number)
        assert spool.watermarks() == [Watermark("a", 10, OPENED), Watermark("a", 30, since=20.001)]
    with Spool.open(tmp_path) as spool:
        deliver(spool, 4, a=40.0)
        assert spool.watermarks() == [Watermark("a", OPENED, OPENED), Watermark("a", 40, since=20.001)]


def test_a_gap_among_waiting_lines_outlasts_a_restart(tmp_path):
    with Spool.open(tmp_path) as spool:
        add(spool, 1)
        spool.begin_run()
        add(spool, 2)
    with Spool.open(tmp_path) as spool:
        for number in 3, 1, 2:
            deliver(spool, number, a=10.0 * number)
        assert spool.watermarks() == [Watermark("a", 10, OPENED), Watermark("a", 30, since=20.001)]


def test_after_a_restore_nothing_that_had_been_delivered_is_vouched_for(tmp_path):
    with Spool.open(tmp_path) as spool:
        add(spool, 5)
        deliver(spool, 1, a=10.0)
        deliver(spool, 3, a=30.0)
        spool.note_restore(spool.progress.state.started + 1)
        for number in 2, 4, 5:
            deliver(spool, number, a=10.0 * number)
        assert spool.watermarks() == [Watermark("a", 0, 0), Watermark("a", 50, since=40.001)]


def test_a_batch_that_was_refused_whole_is_a_gap(tmp_path):
    with Spool.open(tmp_path) as spool:
        add(spool, 4)
        deliver(spool, 1, a=10.0)
        spool.progress.note_refused(range(2, 3))
        for number, times in (2, {}), (3, {"a": 30.0}), (4, {"a": 40.0}):
            deliver(spool, number, **times)
        assert spool.watermarks() == [Watermark("a", 10, OPENED), Watermark("a", 40, since=30.001)]
