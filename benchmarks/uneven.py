"""Uneven live load whose every acknowledgement is timed, for the benchmarks of faults and of starting."""

import asyncio
import itertools
import os
import random
import subprocess
import sys
import time
from collections import Counter
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.refresh import verified
from shoal.client.cluster import Cluster, Refused
from tests.promises.trial import ISOLATED

BATCH_EVERY_S = 0.5
REQUESTS_AT_ONCE, FULL_REQUEST_LINES = 4, 5_000
USERS, WORDS, ROOMS = 100_000, 20_000, 500
BURST_EVERY_S, BURST_S, BURST_TIMES = 30, 5, 4


class Batch(NamedTuple):
    made_at: float
    acknowledged_at: float


def isolate(module):
    """Runs the benchmark again in namespaces of its own, which take its firewall and its processes with them."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if os.getpid() != 1:
        os.execvp(ISOLATED[0], [*ISOLATED, sys.executable, "-m", module, *sys.argv[1:]])
    sys.stdout.reconfigure(line_buffering=True)
    subprocess.run(["ip", "link", "set", "dev", "lo", "up"], check=True)


class Relays:
    """One for each node, on Shoal's own client. The relay of rank r sends 1/r of the first's rate, and each has bursts.

    A batch is made on time whatever has become of the last, and its wait counts from then.
    """

    def __init__(self, directory, count, rate):
        self.batches, self.saved = list[Batch](), Counter[int]()  # by second
        self._directory, self._random, self._ids = directory, random.Random(0), itertools.count()
        shares = [1 / rank for rank in self._random.sample(range(1, count + 1), count)]
        with_bursts = sum(shares) * (1 + (BURST_TIMES - 1) * BURST_S / BURST_EVERY_S)
        self._sizes = [rate * BATCH_EVERY_S * share / with_bursts for share in shares]
        self._is_over = False

    async def __aenter__(self):
        self._sending = asyncio.gather(*itertools.starmap(self._relay, enumerate(self._sizes)))
        return self

    async def __aexit__(self, kind, *_):
        """Waits until everything has been acknowledged."""
        self._is_over = True
        if kind:
            self._sending.cancel()
        else:
            await self._sending

    async def _relay(self, number, size):
        phase_s, queue = self._random.uniform(0, BURST_EVERY_S), asyncio.Queue()
        async with Cluster.open(self._directory) as cluster, asyncio.TaskGroup() as tasks:
            senders = [tasks.create_task(self._send(cluster, number, queue)) for _ in range(REQUESTS_AT_ONCE)]
            while not self._is_over:
                await asyncio.sleep(BATCH_EVERY_S - (time.time() + phase_s) % BATCH_EVERY_S)
                times = BURST_TIMES if (time.time() + phase_s) % BURST_EVERY_S < BURST_S else 1
                if lines := int(size * times + self._random.random()):
                    queue.put_nowait((time.time(), lines))
            await queue.join()
            for sender in senders:
                sender.cancel()

    async def _send(self, cluster, relay, queue):
        """Batches that have had to wait go together."""
        while True:
            taken = [await queue.get()]
            while not queue.empty() and sum(lines for _, lines in taken) < FULL_REQUEST_LINES:
                taken.append(queue.get_nowait())
            body = [self._line(relay, made_at) for made_at, lines in taken for _ in range(lines)]
            receipt = await cluster.save(b"\n".join(body), prefer=relay)
            assert receipt.saved == len(body), receipt
            for made_at, lines in taken:
                self.saved[int(made_at)] += lines
                self.batches.append(Batch(made_at, time.time()))
                queue.task_done()

    def _line(self, relay, ts):
        draw = self._random.random
        user, text = int(USERS ** (draw() ** 0.5)), " ".join(f"w{int(WORDS ** draw())}" for _ in range(8))
        where = {"relay": f"r{relay}", "room": f"#room{user % ROOMS}"}
        return msgspec.json.encode({"id": str(next(self._ids)), "ts": ts, "user": f"user{user}", "text": text, **where})

    def silence_s(self, start, end):
        """The longest time between two acknowledgements."""
        inside = (each.acknowledged_at for each in self.batches if start < each.acknowledged_at < end)
        return max(np.diff([start, *inside, end]))

    def waits_s(self, start, end):
        return [each.acknowledged_at - each.made_at for each in self.batches if start <= each.made_at < end]

    async def are_counted(self, cluster, every_s):
        """Whether a query of each period counts exactly what was acknowledged."""
        right = True
        for start in sorted({second - second % every_s for second in self.saved}):
            saved = sum(self.saved[second] for second in range(start, start + every_s))
            if (counted := await _count(cluster, start, start + every_s)) != saved:
                print(f"the period from {start} has {counted:,} messages, but {saved:,} were acknowledged")
                right = False
        return right


async def _count(cluster, start, end):
    while True:
        try:
            answer = await cluster.request("POST", "/v1/queries", json={"from": start, "to": end}, patience_s=120)
            return msgspec.json.decode(answer)["messages"]
        except Refused as refusal:
            assert refusal.status == 409, refusal
            await asyncio.sleep(1)


async def is_verified(cluster, directory, moment):
    """Whether the newest version of the range with that moment matches a central run."""
    while True:
        listed = msgspec.json.decode(await cluster.request("GET", "/v1/results?limit=1000"))["versions"]
        if versions := [each["version"] for each in listed if each["from"] <= moment < each["to"]]:
            return await asyncio.to_thread(verified, directory, max(versions))
        await asyncio.sleep(1)


def percentiles(waits_s):
    """The median, the 99th percentile and the worst."""
    return np.percentile(waits_s, [50, 99, 100])
