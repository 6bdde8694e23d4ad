"""How fast an emptied node gets its folded windows back: `python -m benchmarks.repair --megabytes 1000`.

Three nodes keep three lanes of windows as large as real ones. The yardstick is a copy of the same files through a
loopback socket, by `tar`, followed by a sync.
"""

import argparse
import base64
import random
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from benchmarks.month import seconds_until, timed
from shoal import Client
from shoal.deploy.local import cluster as local
from shoal.runtime.syncing import sync_tree

START, HOUR_S, LANES = 1_767_225_600, 3_600, 3
TEXT_BYTES, MEGABYTES_AN_HOUR = 1_500, 72  # long texts that do not compress fill a window sooner


def hour_of_records(start, megabytes):
    count = min(megabytes, MEGABYTES_AN_HOUR) * 10**6 // TEXT_BYTES
    for number in range(count):
        text = base64.b64encode(random.randbytes(TEXT_BYTES), b"ab").decode()
        yield {"id": f"{start}-{number}", "ts": start + number * HOUR_S / count, "user": f"u{number}", "text": text}


def packed_bytes(folder):
    try:
        return sum(path.stat().st_size for path in folder.glob("objects/pack-*"))
    except FileNotFoundError:  # it has just been merged
        return packed_bytes(folder)


def copy_through_socket(source, target):
    target.mkdir()
    with socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()) as sending:
            sender = subprocess.Popen(["tar", "-c", "-C", source, "."], stdout=sending)
        with server.accept()[0] as receiving:
            subprocess.run(["tar", "-x", "-C", target], stdin=receiving, check=True)
    sender.wait()
    sync_tree(target, "*")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=1000)
    hours = max((megabytes := parser.parse_args().megabytes) // MEGABYTES_AN_HOUR, 1)
    with (
        tempfile.TemporaryDirectory() as name,
        local.running(Path(name, "cluster"), 3, {"lanes": LANES, "clock": float(START)}) as cluster,
    ):
        client = Client(cluster.directory)
        for start in range(START, START + (hours + 1) * HOUR_S, HOUR_S):
            if start < START + hours * HOUR_S:
                assert not client.send(hour_of_records(start, megabytes)).rejected
            client.request("POST", "/v1/clock", json={"now": start + HOUR_S + 2})
        seconds_until(lambda: not any(Path(name).glob("cluster/*/objects/messages-*")) and client.status().healthy, 1)
        size = packed_bytes(folder := Path(name, "cluster", "n0"))
        (process := cluster.processes["n0"]).kill()
        process.wait()
        _, copy_s = timed(lambda: copy_through_socket(folder / "objects", Path(name, "copy")))
        for each in (Path(name, "copy"), folder):
            shutil.rmtree(each)
        _, start_s = timed(lambda: cluster.start("n0"))
        start_s += seconds_until(lambda: any(folder.glob("objects/manifest-*")), 0.01)
        repair_s = seconds_until(lambda: packed_bytes(folder) >= 0.999 * size, 0.02)
        healthy_s = start_s + repair_s + seconds_until(lambda: client.status().healthy)
        for what, seconds in (("a plain copy", copy_s), ("repair", repair_s)):
            print(f"{what}: {size / 1e6:,.0f} MB in {seconds:.2f} s, {size / 1e6 / seconds:,.0f} MB/s")
        print(f"healthy {healthy_s:.1f} s after the node was started")


if __name__ == "__main__":
    main()
