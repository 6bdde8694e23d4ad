"""No duty that fails, and no child that crashes, ends a node."""

import contextlib
import random
import resource
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil

from tests.node.test_bounds import node_with
from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, sighting

BREAKABLE = """
import sys
if "n0.json" in " ".join(sys.orig_argv):
    import asyncio, pathlib, shoal.runtime.duties as duties, shoal.runtime.tasks as tasks
    folder, supervised = pathlib.Path(__file__).parent, duties.supervised

    def breakable(name, duty):
        async def fail():
            while not (folder / f"{name}.broken").exists():
                await asyncio.sleep(0.1)
            raise MemoryError

        async def stay():
            await duty()
            await asyncio.Future()

        (folder / f"{name}.duty").touch()
        return supervised(name, lambda: tasks.first_done(stay(), fail()))

    duties.supervised = breakable
"""


def test_each_duty_fails_in_turn_while_the_node_saves_and_answers_and_then_recovers(tmp_path, monkeypatch):
    def named():
        status = cluster.when_sealed("GET", "/v1/status").json()
        return [each["text"] for each in status["troubles"] if each["cause"] == "duties_failing"]

    with node_with(BREAKABLE, tmp_path, monkeypatch) as (cluster, _):
        cluster.status()
        duties = sorted(each.stem for each in tmp_path.glob("*.duty"))
        assert len(duties) > 60
        for number, duty in enumerate(duties):
            (flag := tmp_path / f"{duty}.broken").touch()
            wait_for(lambda duty=duty: f"n0 cannot {duty} (MemoryError)" in named(), f"status to name '{duty}'")
            assert cluster.save([sighting(number, START + number)])["saved"] == 1
            flag.unlink()
        wait_for(lambda: cluster.status()["healthy"], "every duty to recover")
        cluster.close_through(START + 900)
        assert cluster.latest()["messages"] == len(duties)


def test_children_crash_at_random_under_load_and_no_node_exits():
    draw, is_over, periods = random.Random(1), threading.Event(), 6

    def crash_children(cluster):
        crashed, nodes = 0, [psutil.Process(each.pid) for each in cluster.local.processes.values()]
        while not is_over.wait(0.05):
            with contextlib.suppress(psutil.Error):
                children = [each for node in nodes for each in node.children(recursive=True)]
                if at_work := [each for each in children if each.status() == psutil.STATUS_RUNNING]:
                    (child := draw.choice(at_work)).rlimit(resource.RLIMIT_CORE, (0, 0))
                    child.send_signal(draw.choice([signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT]))
                    crashed += 1
                    is_over.wait(0.5)
        return crashed

    with rig(3, clock=START) as cluster, ThreadPoolExecutor(1) as thread:
        crashing = thread.submit(crash_children, cluster)
        try:
            for start in range(START, START + 900 * periods, 900):
                numbers = range(start * 10, start * 10 + 9000)
                records = [sighting(n, start + n % 900, f"u{n % 500}", f"line {n}") for n in numbers]
                cluster.save(records + [{"ts": start + n % 900, "user": f"g{n}", "same_as": f"m{n}"} for n in numbers])
                cluster.close_through(start + 900)
                assert cluster.call("GET", "/v1/search?q=line").status in (200, 422, 503)
        finally:
            is_over.set()
        assert crashing.result()
        assert cluster.when_sealed("GET", "/v1/search?q=line").json()["total"] == 9000 * periods
        assert cluster.query(START, START + 900 * periods)["messages"] == 9000 * periods
        wait_for(lambda: len([*cluster.directory.glob("n*/derived/names1-*[0-9a-f]")]) >= 9, "the hour's checkpoints")
        assert all(each.poll() is None for each in cluster.local.processes.values())
