"""The end of a recording: wait for the cluster to settle, then read everything back and audit it."""

import asyncio
import itertools
import json
import random
import sys

from tests.promises.history import has_gaps, now, periods

SHOAL = [sys.executable, "-m", "shoal"]
MOST_AUDITS = 16


class Readback:
    def __init__(self, client, settings, origin, seed, patience_s):
        self.client, self.settings, self.origin, self.patience_s = client, settings, origin, patience_s
        self.random = random.Random(seed)
        self.versions = []
        self.periods = []
        self.waiting_for = "every batch to be acknowledged"

    async def run(self, traffic_end):
        problem = None
        try:
            async with asyncio.timeout(self.patience_s + 2 * self.settings["horizon_s"]):
                self.periods = periods(self.settings, self.origin, await traffic_end)
                await self._settle()
        except TimeoutError:
            problem = f"gave up waiting for {self.waiting_for}"
        self.client.write("settled", at=now(), problem=problem)
        await self._read_back()
        await self._audit()

    async def _ask(self, call, *arguments, final=(200,), tries=None):
        """Asks random nodes until one gives a final answer."""
        for _ in itertools.islice(itertools.count(), tries):
            outcome = await call(self.random.choice(self.client.nodes), *arguments)
            if outcome["status"] in final:
                break
            await asyncio.sleep(0.2)
        return outcome

    async def _settle(self):
        window_s = self.settings["window_s"]
        last = max(self.periods[-1][1], int(now() // window_s + 2) * window_s)
        self.waiting_for = f"every window up to {last} to be sealed"
        await asyncio.sleep(last - now())
        await self._ask(self.client.query, {"from": self.periods[0][0], "to": last})
        for start, end in self.periods:
            self.waiting_for = f"a complete result for {start} to {end} that agrees with a query"
            query = (await self._ask(self.client.query, {"from": start, "to": end}))["answer"]
            while query["messages"] and not self._published(query):
                if not await self._next_version():
                    await asyncio.sleep(0.3)

    def _published(self, query):
        same = [result for result in self.versions if (result["from"], result["to"]) == (query["from"], query["to"])]
        agrees = same and all(same[-1][field] == query[field] for field in ("messages", "users"))
        return agrees and not has_gaps(same[-1])

    async def _next_version(self, tries=None):
        call = await self._ask(self.client.version, len(self.versions) + 1, final=(200, 404), tries=tries)
        if call["status"] == 200:
            self.versions.append(call["answer"])
        return call["status"] == 200

    async def _read_back(self):
        tries = 5 * len(self.client.nodes)
        while await self._next_version(tries):
            pass
        for start, end in self.periods:
            await self._ask(self.client.query, {"from": start, "to": end}, tries=tries)
            await self._ask(self.client.messages, {"from": start, "to": end}, tries=tries)
        await asyncio.gather(*map(self.client.latest, self.client.nodes))

    async def _audit(self):
        """Every version of this run, or else those that a fault touched and a sample of the rest."""
        ours = [result for result in self.versions if result["to"] > self.origin and result["messages"]]
        self.random.shuffle(ours)
        ours.sort(key=lambda result: (not has_gaps(result), -result["cost"]["attempts"]))
        two_at_a_time = asyncio.Semaphore(2)
        await asyncio.gather(*(self._verify(result["version"], two_at_a_time) for result in ours[:MOST_AUDITS]))

    async def _verify(self, version, turn):
        argv = [*SHOAL, "verify", "--cluster", str(self.client.directory), "--version", str(version), "--json"]
        async with turn:
            pipe = asyncio.subprocess.PIPE
            process = await asyncio.create_subprocess_exec(*argv, stdout=pipe, stderr=pipe)
            output, errors = await process.communicate()
        answer = json.loads(output) if output else errors.decode()
        self.client.write("verify", version=version, exit=process.returncode, answer=answer)
