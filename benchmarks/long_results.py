"""Feeds days of chat to a local cluster, and measures its long results.

    python -m benchmarks.long_results FOLDER --nodes 7 [--late 0.05] [--kill] [--erase] [--out RESULT.json]

FOLDER has JSON Lines files, each in order of time, as `shoal generate --days` writes them. The hours are replayed as
fast as they are saved, and each of the last few waits for its long result. The last is then verified.
"""

import argparse
import heapq
import itertools
import json
import random
import time
from pathlib import Path

from tests.support.campaigns import HOUR
from tests.support.cluster import rig, shoal, shoal_json, wait_for

LINES_A_CALL = 20_000
PATIENCE_S = 3_600


def hours_in(folder):
    """Each hour's start and lines."""
    files = (((json.loads(line)["ts"], line) for line in path.open("rb")) for path in sorted(folder.glob("*.jsonl")))
    for hour, timed in itertools.groupby(heapq.merge(*files), lambda each: int(each[0] // HOUR)):
        yield hour * HOUR, [line for _, line in timed]


def save(cluster, lines):
    for first in range(0, len(lines), LINES_A_CALL):
        receipt = cluster.request("POST", "/v1/records", body=b"".join(lines[first : first + LINES_A_CALL]))
        assert not json.loads(receipt)["rejected"], receipt


def awaited(cluster, is_wanted):
    def look():
        answer = cluster.call("GET", "/v1/results/long")
        return answer.status == 200 and is_wanted(found := answer.json()) and found

    result = wait_for(lambda: look() or time.sleep(0.5), "a long result", PATIENCE_S)
    long, cost = result["long"], result["cost"]
    phases = ", ".join(f"{name} {seconds:.1f}" for name, seconds in cost["seconds"].items() if seconds >= 0.1)
    print(
        f"{len(result['groups'])} groups in {result['messages']:,} messages; counted {long['counted_hours']} of "
        f"{long['hours']} hours; {sum(cost['bytes'].values()) / 1e6:.1f} MB sent; seconds: {phases}",
        flush=True,
    )
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--hours", type=int, default=72, help="how many hours to feed")
    parser.add_argument("--steady", type=int, default=2, help="how many of the last hours wait for their result")
    parser.add_argument("--window", type=int, default=150)
    parser.add_argument("--every", type=int, default=900)
    parser.add_argument("--late", type=float, default=0, help="the share of lines that come only in the last hour")
    parser.add_argument("--kill", action="store_true", help="kill a node before the last hour")
    parser.add_argument("--erase", action="store_true", help="erase a member at the end")
    parser.add_argument("--out", type=Path, help="where to write the last result")
    asked = parser.parse_args()
    hours, rng, held = hours_in(asked.folder), random.Random(0), []
    first = next(hours)
    timing = {"window_s": asked.window, "every_s": asked.every, "horizon_s": asked.every, "retain_s": 96 * HOUR}
    with rig(asked.nodes, clock=first[0], **timing) as cluster:
        for left, (start, lines) in zip(range(asked.hours - 1, -1, -1), itertools.chain([first], hours), strict=False):
            if asked.kill and not left:
                cluster.kill(cluster.names[-1])
            is_late = [left and rng.random() < asked.late for _ in lines]
            held += itertools.compress(lines, is_late)
            save(cluster, [line for line, late in zip(lines, is_late, strict=True) if not late] + held * (not left))
            cluster.close_through(end := start + HOUR)
            if left < asked.steady:
                result = awaited(cluster, lambda each, end=end: each["to"] == end)
        if asked.erase:
            print("Erasing", name := min(name for group in result["groups"] for name in group["members"]))
            shoal("erase", name, "--cluster", cluster.directory)
            result = awaited(cluster, lambda each: each["version"] > result["version"])
        nodes = cluster.status()["nodes"]
        cpu_s, peak = sum(node["cpu_s"] for node in nodes), max(node["memory_bytes"] for node in nodes)
        print(f"The nodes used {cpu_s:.0f} core-seconds in all, and at most {peak / 2**20:.0f} MiB each.")
        if asked.out:
            asked.out.write_text(json.dumps(result))
        agreement = shoal_json("verify", "--long", "--cluster", cluster.directory)["agreement"]
        print("Verified; the least member F1 is", min((pair["f1"] for pair in agreement["pairs"]), default=1))


if __name__ == "__main__":
    main()
