"""`shoal analyze --central` against coordination-network-toolkit, in turn, on the same messages and cores (Linux).

python -m venv /tmp/peer && /tmp/peer/bin/pip install coordination-network-toolkit
python -m benchmarks.central_peer --peer /tmp/peer/bin/compute_networks
"""

import argparse
import csv
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SHOAL = [sys.executable, "-m", "shoal"]


def write_inputs(sightings: list[Path], folder: Path) -> int:
    """One copy of each message, in each tool's own format. Returns how many there are."""
    seen: set[str] = set()
    with (folder / "chat.jsonl").open("w") as ours, (folder / "chat.csv").open("w", newline="") as theirs:
        rows = csv.writer(theirs)
        rows.writerow(["message_id", "user_id", "username", "repost_id", "reply_id", "message", "timestamp", "urls"])
        for path in sightings:
            for line in path.read_bytes().splitlines():
                record = json.loads(line)
                if "same_as" in record:
                    print(line.decode(), file=ours)
                elif record["id"] not in seen:
                    seen.add(record["id"])
                    print(line.decode(), file=ours)
                    user = record["user"]
                    rows.writerow([record["id"], user, user, "", "", record["text"], int(record["ts"]), ""])
    return len(seen)


def timed(*command: object) -> tuple[float, bytes]:
    start = time.perf_counter()
    output = subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE).stdout
    return time.perf_counter() - start, output


def run_shoal(folder: Path, messages: int) -> float:
    seconds, output = timed(*SHOAL, "analyze", folder / "chat.jsonl", "--central", "--json")
    result = json.loads(output)
    assert result["messages"] == messages, f"counted {result['messages']} of {messages} messages"
    print(f"shoal {seconds:6.1f} s  ({len(result['groups'])} groups)", flush=True)
    return seconds


def run_peer(peer: Path, folder: Path, cores: int) -> float:
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        database = Path(scratch) / "peer.db"
        loading, _ = timed(peer, database, "preprocess", folder / "chat.csv")
        pairing, _ = timed(peer, database, "compute", "co_tweet", "--time_window", 60, "--n_cpus", cores)
    print(f"peer  {loading + pairing:6.1f} s  (preprocess {loading:.1f}, co_tweet {pairing:.1f})", flush=True)
    return loading + pairing


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="*", type=Path, help="JSON Lines to use instead of generated traffic")
    parser.add_argument("--peer", type=Path, required=True, help="the toolkit's compute_networks program")
    parser.add_argument("--users", type=int, default=135_000, help="the default makes about 3 million messages")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-arguments.cores :])

    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        if not arguments.files:
            timed(*SHOAL, "generate", "--out", folder, "--users", arguments.users, "--seed", arguments.seed)
        messages = write_inputs(arguments.files or sorted(folder.glob("relay-*.jsonl")), folder)
        print(f"{messages:,} messages, {arguments.cores} cores", flush=True)
        turns = [
            (run_shoal(folder, messages), run_peer(arguments.peer, folder, arguments.cores))
            for _ in range(arguments.runs)
        ]
    ours, theirs = zip(*turns, strict=True)
    ratio = statistics.median(theirs) / statistics.median(ours)
    print(f"shoal is {ratio:.1f} times as fast by the medians, and {min(theirs) / max(ours):.1f} at worst")


if __name__ == "__main__":
    main()
