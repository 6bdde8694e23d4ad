"""Seconds from closing a full period to its result, with a node killed, paused or slowed.

    python -m benchmarks.stragglers --nodes 25 --trials none,kill@0,pause@0,kill@2,slow@0

A trial is a fault and the seconds after the close at which it strikes. The clock is a replay clock, so there is no
grace and no ingest during a refresh. Each node has one core. Equal seeds and trial numbers must print equal answers.
"""

import argparse
import asyncio
import contextlib
import os
import signal
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache

import msgspec
import xxhash

from benchmarks.refresh import USERS_A_NODE, first_result
from shoal.client.cluster import Cluster
from shoal.deploy.local import cluster as local
from shoal.node.status import Status
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START, Scenario

PERIOD_S, WINDOW_S, STEP_S = 900, 150, 30
RUNS_S, STOPPED_S = 0.02, 0.08
SETTLE_S = 3

network_of = cache(Network)


def send(directory, scenario, start):
    async def save(parcels):
        async with Cluster.open(directory) as cluster:
            await asyncio.gather(*(cluster.save(parcel.body, start + parcel.relay) for parcel in parcels))

    asyncio.run(save(network_of(scenario).parcels(start, start + STEP_S, range(scenario.relays), 10**7)))


def pin(running):
    cores = sorted(os.sched_getaffinity(0))
    for number, process in enumerate(running.processes.values()):
        for thread in os.listdir(f"/proc/{process.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {cores[number % len(cores)]})


async def strike(fault, after_s, process):
    await asyncio.sleep(after_s)
    while fault == "slow":
        process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(STOPPED_S)
        process.send_signal(signal.SIGCONT)
        await asyncio.sleep(RUNS_S)
    if fault != "none":
        process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)


async def run_trial(running, trial, end):
    (fault, _, after_s), names = trial.partition("@"), list(running.configs)
    lead = end // PERIOD_S % len(names)
    victim = names[(lead + len(names) // 2) % len(names)]
    process = running.processes[victim]
    async with Cluster.open(running.directory) as cluster:
        await cluster.request("POST", "/v1/clock", json={"now": end - WINDOW_S + 2})
        await asyncio.sleep(SETTLE_S)
        before = await cluster.get("/v1/status", Status)
        striking, closed = asyncio.create_task(strike(fault, float(after_s or 0), process)), time.time()
        await cluster.request("POST", "/v1/clock", json={"now": end + 2}, prefer=lead)
        result, _ = await first_result(cluster, end, before.latest_version or 0, lead)
        lag_s = time.time() - closed
        striking.cancel()
        process.send_signal(signal.SIGCONT)
        if fault == "kill":
            process.kill()
            process.wait()
            running.start(victim)
        after = await cluster.get("/v1/status", Status)
    answer = xxhash.xxh32_hexdigest(msgspec.json.encode([result.signature, [g.members for g in result.groups]]))
    print(
        f"{trial}: {lag_s:.2f} s, attempt {result.cost.attempts}, read {result.cost.seconds['seal and read']:.2f} s, "
        f"{result.messages} messages, answer {answer}, {max(node.memory_bytes for node in after.nodes) >> 20} MiB"
    )


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=25)
    parser.add_argument("--users", type=int, default=USERS_A_NODE, help="for each node")
    parser.add_argument("--trials", type=lambda text: text.split(","), default=["none"])
    parser.add_argument("--feeders", type=int, default=10)
    arguments = parser.parse_args()
    scenario = Scenario(users=arguments.users * arguments.nodes)
    with (
        ProcessPoolExecutor(arguments.feeders) as pool,
        local.temporary(arguments.nodes, clock=DEFAULT_START) as running,
    ):
        for number, trial in enumerate(arguments.trials):
            start = DEFAULT_START + number * PERIOD_S
            pin(running)
            steps = range(start, start + PERIOD_S, STEP_S)
            for job in [pool.submit(send, running.directory, scenario, step) for step in steps]:
                job.result()
            asyncio.run(run_trial(running, trial, start + PERIOD_S))
        pool.shutdown()


if __name__ == "__main__":
    main()
