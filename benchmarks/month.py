"""What grows with retention. Three nodes with three lanes each hold as many windows as a node of a large cluster.

python -m benchmarks.month day --days 1
python -m benchmarks.month month --days 30

The first run in a folder replays two retentions, since seals and aliases last that long, with a version for every
quarter hour. Any later run goes on from where the folder is, and upgrades one that an earlier release made.
"""

import argparse
import os
import shutil
import statistics
import sys
import time
import urllib.request
from functools import partial
from pathlib import Path

import psutil

import shoal
from benchmarks.month_of_chat import CREW_EVERY, DAY_S, LANES, PERIOD_S, START, crew_at, nick_of, period
from shoal.deploy.local import cluster as local
from shoal.runtime.syncing import sync_tree

THIN_MESSAGES, GRACE_S, PATIENCE_S = 90, 2, 900
HOUR_S = CREW_EVERY * PERIOD_S


def timed(work):
    started = time.perf_counter()
    return work(), time.perf_counter() - started


def seconds_until(is_so, pause_s=0.05):
    started = time.perf_counter()
    while not is_so():
        assert time.perf_counter() - started < PATIENCE_S
        time.sleep(pause_s)
    return time.perf_counter() - started


class Month:
    def __init__(self, cluster):
        self.cluster, self.client = cluster, shoal.Client(cluster.directory)
        self.now = int(self.client.status().now) // PERIOD_S * PERIOD_S
        self.folder = Path(cluster.configs["n0"].dir)

    def post(self, path, body):
        headers = {"Authorization": f"Bearer {self.cluster.tokens['admin']}"}
        return urllib.request.urlopen(urllib.request.Request(self.cluster.urls[0] + path, body, headers))

    def first_node_answers(self, path):
        try:
            with self.post(path, None):
                return True
        except OSError:
            return False

    def advance(self, end, messages):
        """Sends the periods up to `end`, closes them, checks the last one's result, and returns how long that took."""
        periods = [period(start, messages) for start in range(self.now, end, PERIOD_S)]
        assert not self.client.send(record for records in periods for record in records).rejected
        version, started = (end - START) // PERIOD_S, time.perf_counter()
        self.client.request("POST", "/v1/clock", json={"now": end + GRACE_S})
        result = self.client.result(version, wait_s=PATIENCE_S)
        took_s, self.now = time.perf_counter() - started, end
        assert (result.end, result.messages) == (end, sum("text" in record for record in periods[-1]))
        assert [group.members for group in result.groups] == [crew for crew in [crew_at(end - PERIOD_S)] if crew]
        return took_s

    def replay(self, end):
        while self.now < end:
            took_s = self.advance(
                min(self.now + self.cluster.settings.retain_s // 2, self.now + DAY_S // 4, end), THIN_MESSAGES
            )
            if not self.now % DAY_S:
                print(f"day {(self.now - START) // DAY_S}: its last six hours took {took_s:.1f} s", file=sys.stderr)

    def files(self):
        return {os.path.join(folder, name) for folder, _, names in os.walk(self.folder) for name in names}

    def settle(self, quiet_s):
        """Until the cluster is healthy, and the first node has stopped making and removing files."""
        seconds_until(lambda: self.client.status().healthy, 0.5)
        before = None
        while before != (now := self.files()):
            before = now
            time.sleep(quiet_s)

    def idle(self, seconds):
        node = psutil.Process(self.cluster.processes["n0"].pid)
        family = [node, *node.children(recursive=True)]
        used_s, pauses, until = sum(sum(each.cpu_times()[:4]) for each in family), [], time.monotonic() + seconds
        while time.monotonic() < until:
            pauses.append(seconds_until(lambda: self.first_node_answers("/healthz")))
            time.sleep(0.05)
        family = [node, *node.children(recursive=True)]
        cores = (sum(sum(each.cpu_times()[:4]) for each in family) - used_s) / seconds
        own, whole = node.memory_info().rss >> 20, sum(each.memory_full_info().pss for each in family) >> 20
        print(f"idle: {cores:.3f} core, longest pause {max(pauses):.3f} s, {own} MiB, or {whole} with its children")

    def refresh(self, messages, count):
        lags = [self.advance(self.now + PERIOD_S, messages) for _ in range(count + 1)]
        print(f"refresh: first {lags[0]:.2f} s, then {statistics.median(lags[1:]):.2f}, worst {max(lags[1:]):.2f}")

    def restart(self, *, emptied=False):
        (process := self.cluster.processes["n0"]).kill()
        process.wait()
        if emptied:
            copy = self.folder.with_name("copy")
            _, copy_s = timed(lambda: sync_tree(shutil.copytree(self.folder / "objects", copy), "**/*"))
            print(f"a plain, synced copy of its objects: {copy_s:.1f} s")
            shutil.rmtree(copy)
            shutil.rmtree(self.folder)
        _, serves_s = timed(lambda: self.cluster.start("n0"))
        serves_s += seconds_until(lambda: self.first_node_answers("/v1/results/latest"))
        healthy_s = serves_s + seconds_until(lambda: self.client.status().healthy, 0.25)
        print(f"{'emptied' if emptied else 'restarted'}: serves after {serves_s:.1f} s, healthy after {healthy_s:.1f}")

    def search(self):
        """All that is retained, for a crew from the middle of it and for a word that many renamed people say."""
        name = crew_at((self.now - self.cluster.settings.retain_s // 2) // HOUR_S * HOUR_S)[0]
        for kind, search in {
            "a rare word": partial(self.client.search, f"pitch{name}a"),
            "a rare person": partial(self.client.search, user=name),
            "a scattered word": partial(self.client.search, "word2999"),
        }.items():
            (found, first_s), (_, again_s) = timed(search), timed(search)
            print(f"search for {kind}: {first_s:.2f} s, then {again_s:.2f}, for {found.total} messages")

    def look_up_and_erase(self):
        """A member of a crew from the middle of the retention."""
        when = (self.now - self.cluster.settings.retain_s // 2) // HOUR_S * HOUR_S
        name = crew_at(when)[self.now // PERIOD_S % 11]

        def matches(text):
            found, page = [], {"next": ""}
            while page["next"] is not None:
                before = {"before": page["next"]} if page["next"] else {}
                page = self.client.request("GET", "/v1/lookup", params={"user": text, **before})
                found += page["matches"]
            return found

        for kind, text in (("name", name), ("nick", nick_of(name, when))):
            found, took_s = timed(lambda text=text: matches(text))
            print(f"look-up by {kind}: {took_s:.2f} s, {len(found)} matches")
            assert found
        erased, took_s = timed(lambda: self.client.erase(name))
        print(f"erasing {erased.messages} messages: {took_s:.1f} s")
        assert erased.messages
        assert not matches(name)


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    steps = "refresh", "idle", "restart", "search", "erase", "repair"
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--days", type=float, default=30)
    parser.add_argument("--messages", type=int, default=337_500, help="in each timed refresh; that is three real lanes")
    parser.add_argument("--refreshes", type=int, default=5)
    parser.add_argument("--idle", type=float, default=60, help="seconds")
    parser.add_argument("--steps", nargs="*", choices=steps, default=steps)
    arguments = parser.parse_args()
    retain_s = round(arguments.days * DAY_S)
    with local.running(arguments.folder, 3, {"lanes": LANES, "clock": float(START), "retain_s": retain_s}) as cluster:
        month = Month(cluster)
        month.client.request("POST", "/v1/upgrade")
        month.replay(START + 2 * retain_s)
        measures = {
            "refresh": lambda: month.refresh(arguments.messages, arguments.refreshes),
            "idle": lambda: month.idle(arguments.idle),
            "restart": month.restart,
            "search": month.search,
            "erase": month.look_up_and_erase,
            "repair": lambda: month.restart(emptied=True),
        }
        for step in arguments.steps:
            month.settle(arguments.idle / 10)
            measures[step]()
        print(f"{(month.now - START) // PERIOD_S:,} versions, and {len(month.files()):,} files on a node")


if __name__ == "__main__":
    main()
