"""An analysis that never ends, on real nodes."""

import asyncio
import threading

from shoal.refresh.work import seat_thread
from tests.support.cluster import rig, wait_for
from tests.support.scripted import END, START, chatter, sighting

HANG = f"""
import shoal.refresh.lead.attempts as attempts, shoal.refresh.work.worker as worker, threading

examine = worker.examine
worker.examine = lambda *given: threading.Event().wait() if given[1].end == {END} else examine(*given)
attempts.patience_s = lambda job, settings: 2 if job.question.end == {END} else 300
"""


def test_an_analysis_that_hangs_ends_as_a_failed_period_and_the_next_goes_ahead(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(HANG)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with rig(3, clock=START) as cluster:
        cluster.save([*chatter(20), sighting("next", END + 1)])
        cluster.close_through(END)
        assert cluster.latest()["failure"] == "the analysis did not end within 2 s"
        cluster.close_through(2 * END - START)
        after = cluster.latest(lambda result: result["from"] == END)
        assert (after["failure"], after["messages"]) == (None, 1)


async def test_an_abandoned_seat_in_an_endless_loop_is_stopped(monkeypatch):
    monkeypatch.setattr(seat_thread, "INTERRUPT_AFTER_S", 0.0)
    threads = []

    def spin():
        threads.append(threading.current_thread())
        while True:
            pass

    seat = asyncio.ensure_future(seat_thread.on_seat_thread(spin))
    await asyncio.to_thread(wait_for, lambda: threads, "the seat to start")
    seat.cancel()
    await asyncio.to_thread(wait_for, lambda: not threads[0].is_alive(), "its thread to end")
