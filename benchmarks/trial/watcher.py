"""The trial's client: it reads and keeps every version and alert as soon as there is one, and plays the analysts."""

import asyncio
import contextlib
import gzip
import random
import time

import msgspec
from aiohttp import web

from benchmarks.trial.script import ALERTS, CALLS, STATUSES, VERSIONS, AnalystCall, Usage
from shoal.client.cluster import Cluster, Refused
from shoal.deploy.hosts import NODE_PORT
from shoal.node.status import Status
from shoal.refresh.result import Result
from shoal.runtime.errors import CommandError

POLL_S, STATUS_EVERY_S, MEAN_PAUSE_S, CALL_WITHIN_S, LAST_ALERTS_S = 0.05, 30, 5, 60, 10
KINDS = ("search word", "search room", "account", "evidence", "queue", "room query")


def question(kind, result, chance):
    """A call about one of the result's groups, and whether an answer to it is plausible."""
    group = chance.choice([group for group in result.groups if group.keywords and group.rooms])
    room, member = chance.choice(group.rooms), chance.choice(group.members)
    if kind == "search word":
        word = min(group.rates, key=lambda rate: rate.background).keyword if group.rates else group.keywords[0]
        return "GET", "/v1/search", {"params": {"q": word}}, lambda found: found["total"] > 0
    if kind == "search room":
        return "GET", "/v1/search", {"params": {"room": room}}, lambda found: found["rooms"] == {room: found["total"]}
    if kind == "account":
        return "GET", "/v1/account", {"params": {"name": member}}, lambda found: found["messages"] > 0
    if kind == "evidence":
        params = {"group": group.id, "version": str(result.version)}
        return "GET", "/v1/evidence", {"params": params}, lambda found: len(found["members"]) == len(group.members)
    if kind == "queue":
        return "GET", "/v1/queue", {}, lambda found: len(found["groups"]) > 0
    body = {"from": result.start, "to": result.end, "rooms": [room]}
    return "POST", "/v1/queries", {"json": body}, lambda found: 0 < found["messages"] == found["rooms"][room]


def append(path, entry):
    with path.open("ab") as file:
        file.write(msgspec.json.encode(entry) + b"\n")


class Watcher:
    def __init__(self, trial, turn, start, cluster, out):
        self._trial, self._start, self._cluster, self._out = trial, start, cluster, out
        self._scenes, self._newest = trial.labels(turn, start), None

    async def run(self):
        """Until the script's last period has a result, its alerts have had time to come, and its fault has ended."""
        last, every = max(self._scenes), self._trial.every
        beside = [self._follow_versions(), self._follow_status(), self._take_alerts()]
        for end in self._trial.ends_of("analysts", self._start):
            span = end - every / 2, end + every / 2
            beside += [self._play_analyst(random.Random(f"{end} {n}"), *span) for n in range(self._trial.analysts)]
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, beside))
            await asyncio.sleep(last + min(self._trial.lasts, every / 2) - LAST_ALERTS_S - time.time())
            until = self._trial.over(self._start) - LAST_ALERTS_S
            while time.time() < until and not (self._newest and self._newest.end >= last):
                await asyncio.sleep(1)
            await asyncio.sleep(LAST_ALERTS_S)
            for task in tasks:
                task.cancel()

    async def _follow_versions(self):
        """A version's file is named for its number and the time at which it had been read whole."""
        (self._out / VERSIONS).mkdir()
        version = 1
        while True:
            try:
                body = await self._cluster.request("GET", f"/v1/results/{version}", prefer=0, patience_s=1)
            except CommandError:
                await asyncio.sleep(POLL_S)
                continue
            at, result = time.time(), msgspec.json.decode(body, type=Result)
            (self._out / VERSIONS / f"{version}-{at:.3f}.gz").write_bytes(gzip.compress(body, 3))
            is_first = self._newest is None or result.end > self._newest.end
            scene = self._scenes.get(result.end, "backlog") if is_first else "an earlier range"
            print(f"version {version} ({scene}), {at - result.end:.2f} s after {result.end}:", end=" ")
            print(f"{result.messages:,} messages, {len(result.groups)} groups,", result.failure or result.cost)
            self._newest, version = result if is_first else self._newest, version + 1

    async def _follow_status(self):
        """In the middle of periods, since asking every node would slow a refresh."""
        every = min(self._trial.every, STATUS_EVERY_S)
        while True:
            await asyncio.sleep(every - (time.time() - every * 2 / 3) % every)
            with contextlib.suppress(CommandError):
                status = await self._cluster.get("/v1/status", Status)
                most = max(node.memory_bytes for node in status.nodes) / 2**30
                print(f"{time.time() - self._start:+.0f} s: {status.summary[:300]} Peak memory {most:.2f} GiB.")
                up = [node for node in status.nodes if node.state == "up"]
                usage = Usage(time.time(), {n.name: n.cpu_s for n in up}, {n.name: n.memory_bytes for n in up})
                append(self._out / STATUSES, usage)

    async def _take_alerts(self):
        """A webhook's receiver. An alert's file is named for the time at which it had come whole."""

        async def take(request):
            body = await request.content.read()
            (self._out / ALERTS / f"{time.time():.6f}.gz").write_bytes(gzip.compress(body, 3))
            return web.Response()

        (self._out / ALERTS).mkdir()
        own, runner = self._trial.hosts[-1], web.ServerRunner(web.Server(take))
        await runner.setup()
        try:
            await web.TCPSite(runner, own.listen, own.port or NODE_PORT).start()
            webhook = {"url": own.url().replace("https", "http", 1), "events": ["group.new"]}
            await self._cluster.request("POST", "/v1/webhooks", json=webhook, patience_s=float("inf"))
            await asyncio.Event().wait()
        finally:
            await runner.cleanup()

    async def _play_analyst(self, chance, began, until):
        await asyncio.sleep(began - time.time())
        while await asyncio.sleep(chance.uniform(0, 2 * MEAN_PAUSE_S), True) and time.time() < until:
            if self._newest and any(group.keywords and group.rooms for group in self._newest.groups):
                append(self._out / CALLS, await self._call(chance.choice(KINDS), chance))

    async def _call(self, kind, chance):
        """It is not repeated, so that a refusal shows."""
        (method, path, given, is_plausible), began = question(kind, self._newest, chance), time.time()
        try:
            body = await self._cluster.request(method, path, **given, patience_s=0, timeout_s=CALL_WITHIN_S)
            found = msgspec.json.decode(body)
            trouble = "" if is_plausible(found) else "implausible"
            if kind == "room query":
                kind += ", on the whole cluster" if (found.get("cost") or {}).get("hops") else ", on one node"
        except CommandError as error:
            trouble = error.reason if isinstance(error, Refused) else str(error)
        return AnalystCall(kind, began, time.time() - began, trouble)


def watch(trial, turn, start, client, out):
    async def run():
        await asyncio.sleep(start - time.time())
        async with Cluster.open(client) as cluster:
            await Watcher(trial, turn, start, cluster, out).run()

    asyncio.run(run())
