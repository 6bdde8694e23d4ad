"""From the close to a readable result, on real nodes, with netsplits, renames and late records.

    python -m benchmarks.close --nodes 3 --users 83000 --copies 3
    python -m benchmarks.close --nodes 16 --own-times --freeze

It replays the default periods a window at a time, and lets the nodes finish their work before each close, as they
would in 150 s. Each node has a core to itself, as far as there are any. No ingest competes.
Every result is held against the generator's truth. It also runs on release 0.4.0. Linux only.
"""

import argparse
import contextlib
import functools
import http.client
import itertools
import json
import multiprocessing
import os
import select
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np
import psutil

from benchmarks.refresh_figures import Refresh, print_answers
from shoal.deploy.local import cluster as local
from shoal.refresh.result import Result
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START, Scenario
from shoal.traffic.spelling import room_names

HORIZON_S, GRACE_S, STEP_S = 900, 2, 10
BODY_BYTES, QUERIES_BEGIN_S, ROOMS = 4 << 20, 4, 100
network_of = functools.cache(Network)


def ask(node, method, path, body=None):
    """Asks again while the answer is not ready."""
    url, token = node
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        while True:
            connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
            answer = connection.getresponse()
            content = answer.read()
            if answer.status == 200:
                return content
            assert answer.status in (404, 503), content
            time.sleep(0.01)


def post(node, bodies):
    together = 1 + len(bodies) * BODY_BYTES // (1 + sum(map(len, bodies)))
    for first in range(0, len(bodies), together):
        ask(node, "POST", "/v1/records", b"".join(bodies[first : first + together]))


def send(scenario, nodes, window_s, start):
    """What is said in one step. Returns whatever its relays send only after the window has closed, by their window."""
    due = defaultdict(list)
    for each in network_of(scenario).parcels(start, start + STEP_S, range(scenario.relays), 1000):
        due[max(each.due_ms // 1000 - GRACE_S, start) // window_s].append(each.body)
    post(nodes[start // STEP_S % len(nodes)], due.pop(start // window_s, []))
    return due


def cpu_s(processes):
    while True:
        with contextlib.suppress(psutil.NoSuchProcess):
            return sum(sum(each.cpu_times()[:4]) for node in processes for each in (node, *node.children(True)))


def cpu_s_once_idle(processes):
    before = -1
    while (now := cpu_s(processes)) - before > 0.04 * len(processes):
        before = now
        time.sleep(0.25)
    return now


def timed_close(node, end, version):
    began = time.perf_counter()
    ask(node, "POST", "/v1/clock", b'{"now": %d}' % (end + GRACE_S))
    while (result := msgspec.json.decode(ask(node, "GET", f"/v1/results/{version + 1}"), type=Result)).end < end:
        version += 1
    return result, time.perf_counter() - began


@contextlib.contextmanager
def frozen_after(seconds, node):
    tree = []

    def freeze():
        for each in [node, *node.children(True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                each.suspend()
                tree.append(each)

    (timer := threading.Timer(seconds, freeze)).start()
    try:
        yield
    finally:
        timer.join()
        for each in tree:
            with contextlib.suppress(psutil.NoSuchProcess):
                each.resume()


@contextlib.contextmanager
def querying(nodes, count, end):
    """Queries of many rooms together are like those of one very busy room. They have begun well before the close."""
    with contextlib.ExitStack() as stack:
        sockets = []
        for number, (url, token) in zip(range(count), itertools.cycle(nodes)):
            connection = stack.enter_context(contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)))
            question = {"from": end - HORIZON_S + number, "to": end, "rooms": room_names(np.arange(ROOMS))}
            connection.request("POST", "/v1/queries", json.dumps(question), {"Authorization": f"Bearer {token}"})
            sockets.append(connection.sock)
        time.sleep(QUERIES_BEGIN_S * bool(count))
        assert not select.select(sockets, [], [], 0)[0], "a query has ended before the close"
        yield


def replay(arguments, scenario, cluster, senders):
    """The first whole range only fills the cluster's look-back and its table of clocks."""
    nodes, window_s = [(url, cluster.tokens["admin"]) for url in cluster.urls], arguments.window
    processes, cores = [psutil.Process(each.pid) for each in cluster.processes.values()], os.sched_getaffinity(0)
    for core, node in zip(itertools.cycle(sorted(cores)), processes):
        for thread in (thread for each in (node, *node.children(True)) for thread in each.threads()):
            os.sched_setaffinity(thread.id, [core])
    late, version, spent_s = defaultdict(list), 0, 0
    last = DEFAULT_START + HORIZON_S + arguments.refreshes * arguments.every
    for end in range(DEFAULT_START + window_s, last + 1, window_s):
        post(nodes[0], late.pop(end // window_s - 1, []))
        for due in senders.imap(functools.partial(send, scenario, nodes, window_s), range(end - window_s, end, STEP_S)):
            for slot, bodies in due.items():
                late[slot] += bodies
        if end % arguments.every:
            ask(nodes[0], "POST", "/v1/clock", b'{"now": %d}' % (end + GRACE_S))
            continue
        before_s, lead = cpu_s_once_idle(processes), end // arguments.every % len(nodes)
        is_frozen = arguments.freeze is not None and end == last
        victim = processes[(lead + len(nodes) // 2) % len(nodes)]
        with (
            querying(nodes, arguments.queries * (end == last), end - arguments.every),
            frozen_after(arguments.freeze, victim) if is_frozen else contextlib.nullcontext(),
        ):
            result, lag_s = timed_close(nodes[lead], end, version)
        print(f"{lag_s:.2f} s to {result.messages:,} messages{', with a node frozen' * is_frozen}; ", end="")
        print(
            f"{result.cost.attempts} attempts, {result.cost.hops} hops, {sum(result.cost.bytes.values()) >> 20} MiB; ",
            end="",
        )
        print(
            f"CPU {before_s - spent_s:.1f} s before the close, {(spent_s := cpu_s(processes)) - before_s:.1f} s after"
        )
        print("  " + ", ".join(f"{name} {seconds:.2f}" for name, seconds in result.cost.seconds.items()))
        cpu_s_once_idle(processes)
        version = msgspec.json.decode(ask(nodes[lead], "GET", "/v1/status"))["latest_version"]
        yield Refresh(result, lag_s, "pause" if is_frozen else None)


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=int, default=3)
    add("--users", type=int, default=5000, help="for each node")
    add("--copies", type=int, default=20, help="of each message, at least 3, from 20 times as many relays")
    add("--own-times", action="store_true", help="each relay stamps its own time, and a few clocks are wrong")
    add("--window", type=int, default=150)
    add("--every", type=int, default=HORIZON_S)
    add("--refreshes", type=int, default=1, help="after the first whole range")
    add("--freeze", type=float, nargs="?", const=0.2, help="a node, so many seconds after the last close")
    add("--queries", type=int, default=0, help="of busy rooms, that are under way at the last close")
    add("--etcd", action="store_true")
    arguments = parser.parse_args()
    stamping = {"own_times": True} if arguments.own_times else {}
    scenario = Scenario(users=arguments.users * arguments.nodes, relays=20 * arguments.copies, **stamping)
    settings = {"clock": float(DEFAULT_START), "window_s": arguments.window, "every_s": arguments.every}
    folder, settings = Path(tempfile.mkdtemp(prefix="shoal-")), settings | {"lanes": arguments.nodes}
    with (
        multiprocessing.Pool(len(os.sched_getaffinity(0))) as senders,
        local.running(folder, arguments.nodes, settings, etcd=arguments.etcd, scratch=True) as cluster,
    ):
        refreshes = list(replay(arguments, scenario, cluster, senders))[-max(arguments.refreshes, 1) :]
    is_right = print_answers(refreshes, network_of(scenario))
    print(f"counts right: {is_right}; last lag {refreshes[-1].lag_s:.2f} s")
    sys.exit(not is_right)


if __name__ == "__main__":
    main()
