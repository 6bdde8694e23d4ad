"""The end of a recording: wait for the cluster to settle, then read everything back and audit it."""

import asyncio
import itertools
import json
import math
import random
import sys

from tests.promises.history import History, has_gaps, now, periods, within
from tests.promises.oracle import Oracle, count_bounds

SHOAL = [sys.executable, "-m", "shoal"]
MOST_AUDITS = 16


async def _two_at_a_time(works):
    async def keep_working():
        for work in works:
            await work

    await asyncio.gather(keep_working(), keep_working())


async def verify(client, version):
    argv = [*SHOAL, "verify", "--cluster", str(client.directory), "--version", str(version), "--json"]
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*argv, stdout=pipe, stderr=pipe)
    output, errors = await process.communicate()
    answer = json.loads(output) if output else errors.decode()
    client.write("verify", at=now(), version=version, exit=process.returncode, answer=answer)


class Readback:
    def __init__(self, recorder, path, seed, patience_s):
        self.recorder, self.client, self.path, self.patience_s = recorder, recorder.client, path, patience_s
        self.settings, self.origin = recorder.settings, recorder.origin
        self.random = random.Random(seed)
        self.versions = []
        self.seen_at = {}  # when each version was first fetched
        self.periods = []
        self.waiting_for = "every batch to be acknowledged"

    async def run(self):
        problem = None
        try:
            async with within(self.patience_s + 2 * self.settings["horizon_s"], "settling", self.client.write):
                await self._settle(await self.recorder.finish())
        except TimeoutError:
            problem = f"gave up waiting for {self.waiting_for}"
        self.client.write("settled", at=now(), problem=problem)
        await self._read_back()
        await (self._audit_newest() if self.recorder.is_drill else self._audit())

    async def _ask(self, call, *arguments, final=(200, 410), tries=None):
        """Asks random nodes until one gives a final answer."""
        for _ in itertools.islice(itertools.count(), tries):
            outcome = await call(self.random.choice(self.client.nodes), *arguments)
            if outcome["status"] in final:
                break
            await asyncio.sleep(0.2)
        return outcome

    async def _settle(self, traffic_end):
        oracle, window_s = Oracle(history := History.load(self.path)), self.settings["window_s"]
        self.seen_at = {call["answer"]["version"]: call["ended"] for call in history.versions()}
        live = periods(self.settings, self.origin, traffic_end)
        self.periods = sorted({*live, *oracle.periods()})
        last = max(live[-1][1], int(now() // window_s + 2) * window_s)
        self.waiting_for = f"every window up to {last} to be sealed"
        await asyncio.sleep(last - now())
        await self._ask(self.client.query, {"from": live[0][0], "to": last})
        queries = []  # one is asked ahead, since a long trial has many ranges
        try:
            for place, (start, end) in enumerate(self.periods):
                for since, until in self.periods[len(queries) : place + 2]:
                    queries.append(asyncio.create_task(self._ask(self.client.query, {"from": since, "to": until})))
                self.waiting_for = f"a complete result for {start} to {end} that agrees with a query"
                await self._until_it_agrees(oracle, start, end, await queries[place])
        finally:
            for each in queries:
                each.cancel()

    async def _until_it_agrees(self, oracle, start, end, query):
        # A query that says that it lacks expired twins counts more than the version that still had them.
        lacks_twins = query["status"] == 200 and query["answer"]["coverage"]["clocks_capped"]
        if query["status"] == 200 and not (lacks_twins and oracle.has_expired_any(now())):
            counts = [(query["answer"][field],) * 2 for field in ("messages", "users")]
        else:
            counts = count_bounds(oracle.expect(start, end, now(), math.inf))
        while counts[0][0] and (not self._published(start, end, *counts) or self._has_copies(oracle, start, end)):
            if not await self._next_version():
                await asyncio.sleep(0.3)

    def _has_copies(self, oracle, start, end):
        """Whether the newest version counts copies whose twins were retained when it came, as the checker will ask."""
        newest = [result for result in self.versions if (result["from"], result["to"]) == (start, end)][-1]
        if not oracle.may_have_expired(self.origin, now()):
            return False
        (_, most), _ = count_bounds(oracle.expect(start, end, self.seen_at[newest["version"]], math.inf))
        return newest["messages"] > most

    def _published(self, start, end, messages, users):
        """The counts are pairs of bounds, since a range that has expired cannot be asked for."""
        same = [result for result in self.versions if (result["from"], result["to"]) == (start, end)]
        if not same or has_gaps(newest := same[-1]) or newest.get("failure"):
            return False
        erased = (newest.get("erased") or {}).get("records", 0)  # a version still counts them, and a query does not
        is_whole = messages[0] <= newest["messages"] <= messages[1] + erased
        return is_whole and users[0] <= newest["users"] <= users[1] + bool(erased)

    async def _next_version(self, tries=None):
        """One that has expired is taken as the recorder saw it."""
        number = len(self.versions) + 1
        call = await self._ask(self.client.version, number, final=(200, 404), tries=tries)
        seen = [result for result in self.recorder.results if result["version"] == number]
        self.versions += [call["answer"]] if call["status"] == 200 else seen
        if len(self.versions) == number:
            self.seen_at.setdefault(number, call["ended"])
        return len(self.versions) == number

    async def _read_back(self):
        tries = 5 * len(self.client.nodes)
        spans = [{"from": start, "to": end} for start, end in self.periods]
        asks = self.client.query, self.client.messages
        await _two_at_a_time(self._ask(ask, span, tries=tries) for ask in asks for span in spans)
        await asyncio.gather(*map(self.client.latest, self.client.nodes))
        while await self._next_version(tries):
            pass
        await self._ask(self.client.status, tries=tries)

    async def _audit(self):
        """Every retained version of this run, or else those that a fault touched and a sample of the rest."""
        since = max(self.periods[0][0] if self.periods else self.origin, now() - self.settings["retain_s"])
        far_since = now() - self.settings["retain_s"] - self.settings["horizon_s"]  # a version's far copies expire then
        ours = [
            each for each in self.versions if each["from"] >= since and each["messages"] and not each.get("failure")
        ]
        ours = [it for it in ours if all(start >= far_since for start, _ in it["coverage"].get("copies_elsewhere", ()))]
        self.random.shuffle(ours)
        ours.sort(key=lambda result: (not has_gaps(result), -result["cost"]["attempts"]))
        await _two_at_a_time(verify(self.client, result["version"]) for result in ours[:MOST_AUDITS])

    async def _audit_newest(self):
        """The newest version of every range, as the read-back found it."""
        newest = {result["to"]: result for result in self.versions}.values()
        await _two_at_a_time(verify(self.client, result["version"]) for result in newest if result["messages"])
