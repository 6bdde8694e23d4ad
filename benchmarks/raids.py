"""Quick results: the time from a raid's first line to its webhook, and the CPU that the cluster takes meanwhile.

    python -m benchmarks.raids --window 30 --every 30
    python -m benchmarks.raids --window 150 --every 900 --seconds 900

Raids begin at uneven moments, beside the generator's chat. CPU is counted over whole periods.
"""

import argparse
import json
import os
import random
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from benchmarks.refresh import USERS_A_NODE, relays_feeding
from benchmarks.refresh_figures import print_costs
from shoal import Client
from shoal.deploy.local import cluster as local

RAIDERS, LINES_EACH = 30, 6


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    numbers = {"nodes": 4, "users": 0, "relays": 400, "seed": 0, "feeders": 2, "raids": 8, "lasts": 60, "seconds": 180}
    for name, default in (numbers | {"window": 30, "every": 30, "horizon": 900}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--own-times", action="store_true")
    parser.add_argument("--backfill", action=argparse.BooleanOptionalAction, default=True)
    arguments = parser.parse_args()
    arguments.users = arguments.users or USERS_A_NODE * arguments.nodes
    return arguments


def raid(number, start, lasts_s, draw):
    """Each account posts the raid's advert in one room, at moments of its own."""
    words = ("".join(draw.choices("abcdefghijklmnop", k=7)) for _ in range(5))
    text = " ".join([*words, f"https://raid{number}.example/"])
    times = ((each, start + draw.uniform(0, lasts_s)) for each in range(RAIDERS) for _ in range(LINES_EACH))
    fields = {"relay": "r000", "room": f"#raided{number}", "text": text}
    return [fields | {"id": f"{number}-{each}-{ts}", "ts": ts, "user": f"raider-{number}-{each}"} for each, ts in times]


class Alerts(BaseHTTPRequestHandler):
    def do_POST(self):
        members = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["group"]["members"]
        if len(crews := {name.rpartition("-")[0] for name in members}) == 1:
            self.server.heard_at.setdefault(crews.pop(), time.time())
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def run_raids(arguments, client, heard_at):
    """Returns the seconds until each raid's alert, or None for one that never came."""
    time.sleep(arguments.window - time.time() % arguments.window + arguments.window / 2)
    start, draw, counts = time.time(), random.Random(arguments.seed), [(time.time(), client.status())]
    step_s = (arguments.seconds - arguments.lasts) / arguments.raids
    starts = [start + (number + draw.random()) * step_s for number in range(arguments.raids)]
    raids = [raid(number, at, arguments.lasts, draw) for number, at in enumerate(starts)]
    lines = [line for each in raids for line in each]
    while (now := time.time()) < start + arguments.seconds:
        if due := [line for line in lines if line["ts"] <= now]:
            client.send(due)
        lines = [line for line in lines if line["ts"] > now]
        time.sleep(0.25)
    print_costs([*counts, (time.time(), client.status())])
    crews = [f"raider-{number}" for number in range(arguments.raids)]
    while not heard_at.keys() >= set(crews) and time.time() < now + arguments.every + 60:
        time.sleep(0.25)
    firsts = (min(line["ts"] for line in each) for each in raids)
    return [heard_at[crew] - first if crew in heard_at else None for crew, first in zip(crews, firsts, strict=True)]


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    arguments = read_arguments()
    times = {"window_s": arguments.window, "every_s": arguments.every, "horizon_s": arguments.horizon}
    with local.temporary(arguments.nodes, **times) as running, ThreadingHTTPServer(("127.0.0.1", 0), Alerts) as server:
        server.heard_at, client = {}, Client(running.directory)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client.add_webhook(f"http://127.0.0.1:{server.server_port}/")
        with relays_feeding(arguments, running.directory):
            delays = run_raids(arguments, client, server.heard_at)
    print("seconds from each raid's first line to its alert:", *(f"{each:.1f}" if each else "never" for each in delays))
    sys.exit(None in delays)


if __name__ == "__main__":
    main()
