from shoal.client.feeds import progress
from shoal.client.feeds.spool import Spool
from shoal.records.readers.chunk import Chunk
from shoal.records.watermark import Watermark


def add(spool, count):
    spool.add([Chunk("log", b"line\n", [1])] * count)


def deliver(spool, number, **times):
    spool.progress.note_delivered(number, times)
    spool.remove({number: dict(spool.oldest_first())[number]})


def test_live_lines_that_overtake_a_backlog_vouch_for_nothing_until_it_has_gone(tmp_path, monkeypatch):
    monkeypatch.setattr(progress, "MOST_WAITING", 2)
    with Spool.open(tmp_path) as spool:
        add(spool, 6)
        deliver(spool, 1, a=10.0)
        for number in range(3, 7):
            deliver(spool, number, a=10.0 * number, **{"b": 5.0} if number == 4 else {})
        assert spool.watermarks() == [Watermark("a", 10)]
        deliver(spool, 2, a=20.0)
        assert sorted(spool.watermarks(), key=str) == [Watermark("a", 60), Watermark("b", 5)]


def test_lines_that_were_lost_stay_a_gap_after_a_restart(tmp_path):
    with Spool.open(tmp_path) as spool:
        add(spool, 1)
        spool.begin_run()
        add(spool, 3)
        for number in 1, 2, 3:
            deliver(spool, number, a=10.0 * number)
        assert spool.watermarks() == [Watermark("a", 10), Watermark("a", 30, since=20)]
    with Spool.open(tmp_path) as spool:
        deliver(spool, 4, a=40.0)
        assert spool.watermarks() == [Watermark("a", 40, since=20)]
