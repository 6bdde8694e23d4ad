"""Hours by the wall clock, on etcd, under live load with own times, while somebody searches and gives verdicts.

    python -m benchmarks.soak folder --hours 2

It prints its figures at the end, and checks every version's count against the truth. Meanwhile, folder/events.jsonl
gets each sample and answer.
"""

import argparse
import json
import os
import random
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import shoal
from benchmarks import vitals
from benchmarks.refresh import relays_feeding, reports
from benchmarks.refresh_figures import is_whole
from shoal.deploy.local import cluster as local
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from shoal.traffic.score import score
from shoal.traffic.truth import truth

SAMPLE_S, CASEWORK_S, POLL_S = 30, 60, 0.5


class Soak:
    def __init__(self, cluster, seconds):
        self.cluster, self.client = cluster, shoal.Client(cluster.directory)
        self.start, self.end = time.time(), time.time() + seconds
        self.events, self.results, self.long_version = defaultdict(list), [], None

    def note(self, kind, **event):
        self.events[kind].append(event := {"at": round(time.time()), **event})
        with (self.cluster.directory / "events.jsonl").open("a") as file:
            file.write(json.dumps({"kind": kind, **event}) + "\n")

    def repeat(self, work, pause_s):
        while time.time() < self.end:
            try:
                work()
            except Exception as error:
                self.note("error", work=work.__name__, error=repr(error))
            time.sleep(max(0, min(pause_s, self.end - time.time())))

    def run(self):
        jobs = (self.sample, SAMPLE_S), (self.read_results, POLL_S), (self.do_casework, CASEWORK_S)
        threads = [threading.Thread(target=self.repeat, args=job, daemon=True) for job in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def sample(self):
        status = self.client.status()
        self.note("sample", troubles=[each.text for each in status.troubles], **vitals.sample(self.cluster))
        if status.long.version != self.long_version:
            result, self.long_version = self.client.result(long=True), status.long.version
            self.note("long", start=result.start, end=result.end, messages=result.messages, groups=len(result.groups))

    def read_results(self):
        while (self.client.request("GET", "/v1/results")["versions"] or [{"version": 0}])[0]["version"] > len(
            self.results
        ):
            self.results.append(result := self.client.result(len(self.results) + 1))
            lag_s = time.time() - result.end
            self.note("result", version=result.version, end=result.end, lag_s=lag_s, messages=result.messages)

    def do_casework(self):
        if not self.results or not (result := self.client.result()).groups:
            return
        group, started = random.choice(result.groups), time.perf_counter()
        found = self.client.search(user=random.choice(group.members))
        assert found.total
        assert self.client.search(max(found.messages[0].text.split(), key=len)).total
        searched = time.perf_counter()
        self.client.evidence(group.id, result.version)
        self.client.verdict(group.id, random.choice(["coordinated", "watch"]), "a trial", seen_in=result)
        self.client.queue()
        self.note("casework", searches_s=searched - started, rest_s=time.perf_counter() - searched)

    def print_trends(self):
        periods = defaultdict(list)
        for each in self.events["sample"]:
            periods[int(each["at"] - self.start) // self.cluster.settings.every_s + 1].append(each)
        print("The highest sample of any node in each period of the run:\n")
        print(vitals.table([{"period": number} | vitals.highest(taken) for number, taken in periods.items()]))
        troubles = Counter(text for each in self.events["sample"] for text in each["troubles"])
        print(f"\nTroubles in {len(self.events['sample'])} samples: {dict(troubles)}")
        print(f"Tracebacks: {vitals.tracebacks(self.cluster)}. Errors: {self.events['error']}")
        for part in ("searches_s", "rest_s"):
            if times := sorted(each[part] for each in self.events["casework"]):
                print(
                    f"Casework, {part}, {len(times)} times: median {times[len(times) // 2]:.2f}, worst {times[-1]:.2f}"
                )

    def print_answers(self, network):
        """Says whether the counts were right. Ranges that began before the load did are left out."""
        rows, ends = [], set()
        for result, event in zip(self.results, self.events["result"], strict=True):
            row = {"version": result.version, "to": result.end, "messages": result.messages}
            row["lag s"] = "reissue" if result.end in ends else event["lag_s"]
            ends.add(result.end)
            if result.start >= self.start:
                facts = truth(network, result.start, result.end)
                marks = score(facts, [group.members for group in result.groups])
                row["less the truth"] = result.messages - facts.unique_messages
                row["right"] = is_whole(result.messages, facts, network) and not result.coverage.missing
                row |= {"F1 plain": f"{marks.mean_f1('plain'):.3f}", "false groups": len(marks.false_groups)}
            rows.append(row)
        print(f"\n{vitals.table(rows)}\n\nLong results:\n")
        for each in self.events["long"]:
            if each["start"] >= self.start:
                each["less the truth"] = each["messages"] - truth(network, each["start"], each["end"]).unique_messages
        print(vitals.table(self.events["long"]))
        return all(row.get("right", True) for row in rows)


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--hours", type=float, default=2)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--users", type=int, default=20_000)
    parser.add_argument("--relays", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--every", type=int, default=900, help="seconds in a period, which has six windows")
    parser.add_argument("--retain", type=int, default=1800)
    parser.set_defaults(feeders=1, backfill=False, horizon=0, own_times=True)
    arguments = parser.parse_args()
    every = arguments.every
    settings = {"window_s": every // 6, "every_s": every, "horizon_s": every, "retain_s": arguments.retain}
    with (
        local.running(arguments.folder, arguments.nodes, settings, etcd=True) as cluster,
        relays_feeding(arguments, cluster.directory),
    ):
        soak = Soak(cluster, arguments.hours * 3600)
        soak.run()
    print(f"`python -m benchmarks.soak {' '.join(sys.argv[1:])}`\n")
    soak.print_trends()
    seconds = [second for report in reports(arguments) for second in report.seconds.values()]
    print(f"Slowest acknowledgement in the last {len(seconds)} s: {max(each.worst_ack_s for each in seconds)} s")
    scenario = Scenario(users=arguments.users, relays=arguments.relays, seed=arguments.seed, own_times=True)
    right = soak.print_answers(Network(scenario))
    sys.exit(not right or bool(soak.events["error"] or vitals.tracebacks(cluster)))


if __name__ == "__main__":
    main()
