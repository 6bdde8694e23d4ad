"""Loads a cluster and polls it through random nodes. It assumes that nobody else sends records meanwhile."""

import asyncio
import contextlib
import random
import secrets

from tests.promises.client import Client
from tests.promises.history import FORMAT, RECEIPTS, now, writing
from tests.promises.readback import Readback
from tests.promises.traffic import DRIFT_S, ROOMS, TICK_S, Traffic

HEDGE_S = 1.0  # a batch that is unanswered for this long goes through another node as well
PATIENCE_S = 180
RATE = 200


@contextlib.asynccontextmanager
async def recording(directory, out, seed, rate=RATE, patience_s=PATIENCE_S):
    """The cluster is under load inside the block. Leaving it waits for the cluster to settle, and reads all back."""
    with writing(out) as write:
        async with Client(directory, lambda kind, **fields: fields) as unrecorded:
            settings, fresh = await _survey(unrecorded, patience_s)
        origin = round(now(), 3)
        write("header", format=FORMAT, seed=seed, settings=settings, origin=origin, alone_since=0 if fresh else origin)
        async with Client(directory, write) as client:
            recorder = Recorder(client, settings, origin, seed, rate)
            try:
                yield recorder
                await Readback(recorder, out, seed, patience_s).run()
            finally:
                await recorder.cancel()


async def _survey(client, patience_s):
    """The cluster's settings, and whether its recent past is empty."""
    async with asyncio.timeout(patience_s):
        while True:
            for node in client.nodes:
                if (status := await client.status(node))["status"] != 200:
                    continue
                settings = status["answer"]["settings"]
                if settings["clock"] is not None:
                    raise SystemExit("The recorder needs a cluster on the wall clock.")
                seals = await client.seals(node, {"from": int(now() - 2 * settings["horizon_s"]), "to": int(now())})
                if seals["status"] == 200:
                    return settings, not seals["answer"]
            await asyncio.sleep(0.2)


class Recorder:
    def __init__(self, client, settings, origin, seed, rate):
        self.client, self.settings, self.origin = client, settings, origin
        self.traffic = Traffic(seed, origin, settings, rate)
        self.random = random.Random(seed)
        self.results = []  # every version from the one that was latest at the start, as they appear
        self.batches = 0
        self.taken_at = {}  # when each node was sent the last batch that it has acknowledged
        self.sends_wrong_tokens, self.is_drill = True, False
        self.deliveries, self.calls = set(), set()
        window_s = settings["window_s"]
        self.load = asyncio.create_task(self._load())
        polls = [(self._latest, 0.1), (self._next_version, 0.2), (self._version, 0.5), (self._status, 1)]
        polls += [(self._query, window_s / 2), (self._messages, window_s / 2), (self._wrong_token, 0.05)]
        self.polls = []
        for ask, gap_s in polls:
            self.keep_asking(ask, gap_s)

    async def finish(self):
        """Stops making traffic, and waits until all of it is acknowledged. Returns a time past its last `ts`."""
        await _cancel(self.load)
        ended = now() + DRIFT_S
        held_back = [line for lines in self.traffic.held_back() for line in lines]
        self.offer(held_back)
        while self.deliveries:
            await asyncio.wait(self.deliveries)
        return ended

    async def cancel(self):
        await _cancel(self.load, *self.polls, *self.deliveries, *self.calls)

    def _spawn(self, work, into):
        task = asyncio.create_task(work)
        into.add(task)
        task.add_done_callback(into.discard)
        return task

    async def _load(self):
        while True:
            await asyncio.sleep(self.origin + (self.traffic.tick + 1) * TICK_S - now())
            for lines in self.traffic.next_batches():
                self.offer(lines)

    def offer(self, lines):
        """Returns the task that delivers them."""
        if not lines:
            return None
        return self.deliver(self.register(lines), lines)

    def register(self, lines, copied_by=()):
        """Returns the batch's number. Each relay of `copied_by` may send these lines under its own name."""
        self.client.write("batch", number=self.batches, lines=lines, copied_by=copied_by)
        self.batches += 1
        return self.batches - 1

    def deliver(self, number, lines):
        return self._spawn(self._deliver(number, lines), self.deliveries)

    def keep_asking(self, ask, gap_s):
        self.polls.append(asyncio.create_task(self._poll(ask, gap_s)))

    async def _deliver(self, number, lines):
        """Tries the nodes in a random order, over and over, with at most three calls open."""
        nodes = self.random.sample(self.client.nodes, len(self.client.nodes))
        attempts, open_calls = 0, set()
        while True:
            if len(open_calls) < 3:
                node = nodes[attempts % len(nodes)]
                open_calls.add(self._spawn(self.client.send(node, number, lines), self.calls))
                attempts += 1
            done, open_calls = await asyncio.wait(open_calls, timeout=HEDGE_S, return_when=asyncio.FIRST_COMPLETED)
            if receipts := [call.result() for call in done if call.result()["status"] in RECEIPTS]:
                self.taken_at |= {call["node"]: call["began"] for call in receipts if call["answer"]["saved"]}
                return
            if done:
                await asyncio.sleep(min(1, 0.05 * attempts**2))

    async def _poll(self, ask, gap_s):
        """Does not wait for answers, so that a paused node holds up nothing and answers on waking."""
        while True:
            await asyncio.sleep(self.random.uniform(0.5, 1.5) * gap_s)
            self._spawn(ask(self.random.choice(self.client.nodes)), self.calls)

    async def _latest(self, node):
        call = await self.client.latest(node)
        if call["status"] == 200 and not self.results:
            self.results.append(call["answer"])

    async def _next_version(self, node):
        if self.results:
            call = await self.client.version(node, self._newest_version() + 1)
            if call["status"] == 200 and call["request"] == self._newest_version() + 1:
                self.results.append(call["answer"])

    def _newest_version(self):
        return self.results[-1]["version"] if self.results else 0

    async def _version(self, node):
        await self.client.version(node, max(1, self._newest_version() + 2 - int(self.random.expovariate(0.3))))

    async def _status(self, node):
        await self.client.status(node)

    async def _wrong_token(self, node):
        if self.sends_wrong_tokens:
            await self.client.with_wrong_token(node, secrets.token_hex(24))

    async def _query(self, node):
        question = self._span()
        if self.random.random() < 0.3:
            question["allow_missing"] = True
        if self.random.random() < 0.2:
            question["rooms"] = self.random.sample(ROOMS, 10)
        await self.client.query(node, question)

    async def _messages(self, node):
        await self.client.messages(node, self._span())

    def _span(self):
        """Mostly near the edge between sealed and open windows, on either side of it."""
        window_s = self.settings["window_s"]
        end = int(now() + window_s * (0.5 - self.random.expovariate(0.4)))
        if self.random.random() < 0.6:
            end -= end % window_s
        end = max(end, int(self.origin) + 2)
        return {"from": max(end - self.random.randint(1, 3) * window_s, int(self.origin) + 1), "to": end}


async def _cancel(*tasks):
    for task in tasks:
        task.cancel()
    for outcome in await asyncio.gather(*tasks, return_exceptions=True):
        if isinstance(outcome, Exception):
            raise outcome
