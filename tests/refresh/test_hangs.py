"""An analysis that never ends, on real nodes."""

from tests.support.cluster import rig
from tests.support.scripted import END, START, chatter, sighting

HANG = f"""
import shoal.refresh.lead.attempts as attempts, shoal.refresh.work.seat as seat, threading

examine = seat.examine
seat.examine = lambda *given: threading.Event().wait() if given[1].end == {END} else examine(*given)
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


HANG_ONCE = """
import pathlib, sys, threading, time, shoal.refresh.work.seat as seat

hung = pathlib.Path(__file__).with_name("hung")

def handover(post, member, plan, settings, handover=seat.Handover):
    if member == plan.root and sys.orig_argv[-1].endswith(f"{plan.hosts[plan.root]}.json"):
        hung.touch()
        threading.Event().wait()
    while not hung.exists():  # so there is no result unless it has hung
        time.sleep(0.02)
    return handover(post, member, plan, settings)

seat.Handover = handover
"""


def test_one_process_that_hangs_fails_no_range(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(HANG_ONCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with rig(3, clock=START) as cluster:
        saved = cluster.save(chatter(20))["saved"]
        cluster.close_through(END)
        result = cluster.latest()
        assert (result["failure"], result["messages"], result["cost"]["attempts"]) == (None, saved, 1)
