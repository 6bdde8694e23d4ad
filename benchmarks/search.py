"""Searches of a full lane's day over HTTP, on one node with one core, and what ten at once add to a refresh's lag.

    python -m benchmarks.search FOLDER [--duckdb] [--lag PAIRS]

The first run in a folder fills it, which takes about ten minutes. Busy people say a rare word in nine windows that
are hours apart, and another in 96. `--duckdb` gets the same answers from a Parquet file of the listed messages, on the
same core, and needs that package. `--lag` adds periods to the folder, with and without searches in turn.
"""

import argparse
import contextlib
import json
import os
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import median
from urllib.parse import urlencode

import shoal
from benchmarks.long_query import GRACE_S, PATIENCE_S, WINDOW_S, network_of, rooms_of, send
from shoal.deploy.local import cluster as local
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.traffic.scenario import Scenario
from shoal.traffic.styles import PERIOD_S

RARE, SCATTERED, LINK, PERSON = "xylographer", "quokkas", "prizes.example/claim", "rare-person"


def send_period(cluster, scenario, start):
    for first in range(start, start + PERIOD_S, WINDOW_S):
        send(scenario, cluster.urls[0], cluster.tokens["admin"], first)
    parcels = network_of(scenario).parcels(start, start + 10, range(1), 10_000)
    speaker = [json.loads(line)["user"] for each in parcels for line in each.body.splitlines()][-1]
    rare = [(speaker, f"the {RARE} is at https://{LINK} now"), (PERSON, "hello there")]
    said = enumerate([(speaker, f"a {SCATTERED} word"), *rare * ((start - START) // PERIOD_S % 11 == 0)])
    planted = ({"id": f"p{start}-{n}", "ts": start + 5 + n, "user": user, "text": text} for n, (user, text) in said)
    shoal.Client(cluster.directory).send(each | {"relay": "r0", "room": "#rare"} for each in planted)


def get(cluster, call, **given):
    headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/{call}?{urlencode(given)}", headers=headers)
    return urllib.request.urlopen(request).read()


def refresh(cluster, end):
    """Closes the period, and waits for its result."""
    shoal.Client(cluster.directory).request("POST", "/v1/clock", json={"now": end + GRACE_S})
    while all(each["to"] < end for each in json.loads(get(cluster, "results", limit=5))["versions"]):
        time.sleep(0.02)


def next_start(cluster):
    return int(shoal.Client(cluster.directory).status().now) // PERIOD_S * PERIOD_S


def timed(work, repeats=5):
    times = []
    while len(times) < repeats and sum(times) < 10:
        began, answer = time.perf_counter(), work()
        times.append(time.perf_counter() - began)
    return median(times), answer


def duckdb_search(cluster, end):
    """It matches substrings of messages that are counted already, and folds no disguises."""
    import duckdb

    database, path = duckdb.connect(config={"threads": 1}), cluster.directory / "day.parquet"
    if not path.exists():
        with (lines := path.with_suffix(".jsonl")).open("wb") as file:
            for start in range(START, end, PERIOD_S):
                file.write(get(cluster, "messages", **{"from": start, "to": start + PERIOD_S}))
        database.sql(f"COPY (FROM '{lines}') TO '{path}' (COMPRESSION zstd)")
        lines.unlink()

    def search(q="", user=None):
        condition, value = ("contains(text, ?)", q) if q else ('"user" = ?', user)
        database.execute(f"CREATE OR REPLACE TEMP TABLE found AS FROM '{path}' WHERE {condition}", [value])
        for by in '"user"', "room", "ts // 900":
            database.sql(f"SELECT {by}, count(*) n FROM found GROUP BY 1 ORDER BY n DESC LIMIT 100").fetchall()
        database.sql("FROM found ORDER BY ts DESC LIMIT 100").fetchall()
        return database.sql("SELECT count(*), min(ts) FROM found").fetchall()[0][0]

    return search


def report_searches(cluster, scenario, end, peer):
    """Returns some calls for `report_lag`."""
    day = partial(get, cluster, "search", **{"from": START, "to": end})
    busiest = next(iter(json.loads(get(cluster, "search", **{"from": end - 60, "to": end}))["people"]))
    for label, given in {
        "rare word": {"q": RARE},
        "rare link": {"q": LINK},
        "rare person": {"user": PERSON},
        "word in each quarter hour": {"q": SCATTERED},
        "busiest person": {"user": busiest},
        "common word": {"q": "people"},
        "commonest word": {"q": "the"},
    }.items():
        seconds, answer = timed(partial(day, **given))
        theirs = "; DuckDB {:.3f} s, for {:,}".format(*timed(partial(peer, **given))) if peer else ""
        print(f"{label}: {seconds:.3f} s, for {json.loads(answer)['total']:,} messages{theirs}")
    for room in *rooms_of(scenario), "#rare":
        seconds, answer = timed(around := partial(get, cluster, "conversation", room=room, ts=(START + end) / 2))
        print(f"conversation in {room}: {seconds:.3f} s, for {len(json.loads(answer)['messages'])} messages")
    print(f"rare person's account: {timed(partial(get, cluster, 'account', name=PERSON))[0]:.3f} s")
    return [partial(day, q=RARE), partial(day, q=LINK), partial(day, user=PERSON), partial(day, q="people"), around]


@contextlib.contextmanager
def asking_without_pause(calls):
    def ask(call):
        while not done.is_set():
            call()

    done = threading.Event()
    with ThreadPoolExecutor(len(calls) or 1) as threads:
        asking = threads.map(ask, calls)
        try:
            yield
        finally:
            done.set()
        list(asking)


def report_lag(cluster, scenario, calls, pairs):
    lags = {0: [], 10: []}
    for searches in [*lags] * pairs:
        send_period(cluster, scenario, start := next_start(cluster))
        with asking_without_pause((2 * calls)[:searches]):
            time.sleep(1)
            lags[searches].append(timed(partial(refresh, cluster, start + PERIOD_S), 1)[0])
    for searches, each in lags.items():
        print(f"lag with {searches} searches at once: {median(each):.2f} s, from {min(each):.2f} to {max(each):.2f}")


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--hours", type=int, default=24)
    parser.add_argument("--users", type=int, default=5000)
    parser.add_argument("--duckdb", action="store_true")
    parser.add_argument("--lag", type=int, default=0, metavar="PAIRS")
    flags = parser.parse_args()
    scenario, end = (
        Scenario(users=flags.users, seen_by=1, groups=min(12, flags.users // 100)),
        START + flags.hours * 3600,
    )
    settings = {"lanes": 1, "clock": float(START), "retain_s": 2 * 86_400, "long_every_s": 0}
    if not flags.folder.exists():
        with local.running(flags.folder, 1, settings) as cluster:
            for start in range(START, end, PERIOD_S):
                send_period(cluster, scenario, start)
                refresh(cluster, start + PERIOD_S)

    core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [core])
    with local.running(flags.folder, 1, {}) as cluster:
        shoal.Client(cluster.directory).query(START, START + WINDOW_S, wait_s=PATIENCE_S)  # it has only just started
        calls = report_searches(cluster, scenario, end, flags.duckdb and duckdb_search(cluster, end))
        if flags.lag:
            os.sched_setaffinity(0, others or [core])
            report_lag(cluster, scenario, calls, flags.lag)


if __name__ == "__main__":
    main()
