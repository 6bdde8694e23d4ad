"""Time and memory of `analyze --central` or `verify` on some cores, with the answer held to the planted truth (Linux).

python -m benchmarks.central analyze [--users 135000] [--cores 4] [--shoal PROGRAM ...]
python -m benchmarks.central verify --users 2000000 --lanes 400 --cores 8 [--data FOLDER]

Several programs take turns. `verify` reads from a stand-in for a cluster, which serves sealed windows and claims the
planted groups, so none of the memory or cores go to nodes.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from sys import executable
from typing import Any
from urllib.parse import urlsplit

import msgspec
import psutil

from shoal.native import blobs
from shoal.records.parse import parse
from shoal.records.record import MESSAGE_PREFIXES
from shoal.traffic.files import STEP_MESSAGES, write_files, write_truth
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.traffic.scenario import Scenario
from shoal.traffic.truth import truth
from shoal.windows.seal.contents import digest_of, pack
from shoal.windows.settings import Settings, Window

END = START + 900
FOUND_F1 = 0.8
SAMPLE_S = 0.2


def without_nick(record: bytes) -> bytes:
    """In the layout of release 0.1.0, which every release reads. Generated messages end in an empty nick."""
    old, new, *_ = MESSAGE_PREFIXES
    return old + record[len(new) : -1] if record.startswith(new) else record


def seal_slot(scenario: Scenario, settings: Settings, folder: Path, slot: int) -> list[dict[str, Any]]:
    network, hands = Network(scenario), defaultdict[int, list[bytes]](list)
    start, end, step_s = slot * settings.window_s, (slot + 1) * settings.window_s, network.seconds_for(STEP_MESSAGES)
    for first in range(start, end, step_s):
        parcels = network.parcels(first, min(first + step_s, end), range(scenario.relays), 10_000, first == START)
        parsed = parse(b"".join(parcel.body for parcel in parcels))
        lanes = settings.lanes_in(slot).of(parsed.name_hash)
        for (lane, _), blob in parsed.deal(lanes, 0 * lanes)[0]:
            hands[lane].append(b"".join(map(without_nick, blobs.split(blob))))

    def stored(data: bytes | None) -> str | None:
        return data and (folder / digest_of(data)).write_bytes(data) and digest_of(data)

    return [
        {"lane": lane, "start": start, "state": "sealed", "owner": "n0", "holders": ["n0"], "records": packed.records}
        | {"digest": stored(packed.main), "aliases": stored(packed.aliases), "late": []}
        for lane in range(settings.lanes)
        for packed in [pack(Window(lane, slot), hands.pop(lane, []), settings)]
    ]


def seal_period(scenario: Scenario, settings: Settings, folder: Path, cores: int) -> None:
    with ProcessPoolExecutor(cores) as pool:
        slots = pool.map(partial(seal_slot, scenario, settings, folder), settings.slots(START, END))
        (folder / "seals").write_text(json.dumps([seal for slot in slots for seal in slot]))
    (folder / "status").write_bytes(msgspec.json.encode({"now": 0, "settings": settings}))
    write_truth(folder / "truth.json", truth(Network(scenario), START, END, cores))


def claimed(shoal: str, folder: Path, facts: dict[str, Any]) -> bytes:
    """A small result of this program's own making, rewritten to list the sealed windows and the truth."""
    with tempfile.TemporaryDirectory() as small:
        write_files(Scenario(users=1000), Path(small))
        result = json.loads(subprocess.check_output([shoal, "analyze", "--central", "--json", *relay_files(small)]))
    result["coverage"]["windows"] = json.loads((folder / "seals").read_text())
    groups = [result["groups"][0] | {"members": group["members"]} for group in facts["groups"]]
    return msgspec.json.encode(
        result | {"messages": facts["unique_messages"], "users": facts["users"], "groups": groups}
    )


@contextlib.contextmanager
def stand_in(folder: Path, result: bytes) -> Iterator[str]:
    """Yields the folder that names it."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_GET(self) -> None:
            path = Path(urlsplit(self.path).path)
            self.answer(result if "results" in path.parts else (folder / path.name).read_bytes())

        def do_POST(self) -> None:
            asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["digests"]
            self.answer(msgspec.msgpack.encode({digest: (folder / digest).read_bytes() for digest in asked}))

        def answer(self, body: bytes) -> None:
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server, tempfile.TemporaryDirectory() as cluster:
        server.socket.listen()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        node = {"name": "n0", "url": f"http://127.0.0.1:{server.server_port}", "pid": 1, "dir": "", "argv": []}
        Path(cluster, "cluster.json").write_text(json.dumps({"token": "t", "nodes": [node]}))
        yield cluster
        server.shutdown()


def relay_files(folder: Path | str) -> list[Path]:
    return sorted(Path(folder).glob("relay-*.jsonl"))


def footprint(command: psutil.Process, scratch: str) -> tuple[int, int, int]:
    """Bytes of all its processes: in memory of their own; that and mapped files; and in scratch files."""
    own, resident, sizes = 0, 0, dict[int, int]()
    with contextlib.suppress(psutil.Error, OSError):
        files = list(Path(scratch).rglob("*"))
        for process in [command, *command.children(recursive=True)]:
            memory = process.memory_info()
            own, resident = own + memory.rss - memory.shared, resident + memory.rss
            files += [fd for fd in Path(f"/proc/{process.pid}/fd").iterdir() if scratch in str(fd.readlink())]
        for file in files:
            with contextlib.suppress(OSError):
                status = file.stat()
                sizes[status.st_ino] = status.st_size
    return own, resident, sum(sizes.values())


def measured(argv: list[Any], cores: list[int]) -> tuple[Any, str]:
    """The JSON that it prints, and what it took."""
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile() as output:
        before, started, peaks = os.times(), time.perf_counter(), (0, 0, 0)
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *argv, "--json"]
        with psutil.Popen(pinned, stdout=output, env=os.environ | {"TMPDIR": scratch}) as command:
            while True:
                with contextlib.suppress(psutil.TimeoutExpired):
                    command.wait(SAMPLE_S)
                    break
                peaks = tuple(map(max, peaks, footprint(command, scratch)))
        seconds, cpu_s = time.perf_counter() - started, sum(os.times()[2:4]) - sum(before[2:4])
        output.seek(0)
        own, resident, disk = (f"{peak / 1e9:.1f} GB" for peak in peaks)
        took = f"{seconds:.1f} s in all, {cpu_s:.0f} core-s, {own} of memory ({resident} with files), {disk} of disk"
        return json.load(output), took


def analyze(shoal: str, folder: Path, facts: dict[str, Any], cores: list[int]) -> tuple[Any, list[float], str]:
    result, took = measured([shoal, "analyze", "--central", *relay_files(folder)], cores)
    found, planted = ([set(group["members"]) for group in each["groups"]] for each in (result, facts))
    f1 = [max((2 * len(one & other) / (len(one) + len(other)) for other in found), default=0) for one in planted]
    return result | {"groups": len(found)}, f1, took


def verify(shoal: str, folder: Path, facts: dict[str, Any], cores: list[int]) -> tuple[Any, list[float], str]:
    with stand_in(folder, claimed(shoal, folder, facts)) as cluster:
        report, took = measured([shoal, "verify", "--cluster", cluster], cores)
    return report["central"], [pair["f1"] for pair in report["agreement"]["pairs"]], took


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["analyze", "verify"])
    parser.add_argument("--shoal", nargs="+", default=[str(Path(executable).with_name("shoal"))])
    parser.add_argument("--users", type=int, default=135_000, help="the default makes about 3 million messages")
    parser.add_argument("--lanes", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--data", type=Path, help="keep the input here, or use what is here")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))[-arguments.cores :]
    scenario = Scenario(users=arguments.users, seed=arguments.seed)

    with tempfile.TemporaryDirectory() as scratch:
        folder = arguments.data or Path(scratch)
        folder.mkdir(exist_ok=True)
        if not (folder / "truth.json").exists():
            if arguments.command == "analyze":
                write_files(scenario, folder, workers=len(cores))
            else:
                seal_period(scenario, Settings(lanes=arguments.lanes, window_s=60), folder, len(cores))
        facts = json.loads((folder / "truth.json").read_text())
        print(f"{facts['unique_messages']:,} messages, {len(cores)} cores", flush=True)
        for shoal in arguments.shoal * arguments.runs:
            totals, f1, took = (analyze if arguments.command == "analyze" else verify)(shoal, folder, facts, cores)
            assert (totals["messages"], totals["users"]) == (facts["unique_messages"], facts["users"]), totals
            found = f"{sum(each >= FOUND_F1 for each in f1)} of {len(facts['groups'])} planted"
            print(f"{shoal}: {took}; {totals['groups']} groups, {found}, fit {totals['fit']:.6f}", flush=True)


if __name__ == "__main__":
    main()
