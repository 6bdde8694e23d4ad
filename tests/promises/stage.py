"""What a scenario works with: a site under load, and ways to wait for the right moment."""

import asyncio
import contextlib
import random

from tests.promises.history import now, within
from tests.promises.machines import PATIENCE_S
from tests.promises.traffic import RELAYS


class Stage:
    def __init__(self, site, recorder, seed):
        self.site = site
        self.recorder, self.client = recorder, recorder.client
        self.random = random.Random(seed)
        self.receiver_refuses = False
        self.window_s, self.every_s, self.grace_s = (
            recorder.settings[name] for name in ("window_s", "every_s", "grace_s")
        )

    @property
    def nodes(self):
        return self.site.nodes

    @property
    def etcd(self):
        return self.site.etcd

    def note(self, what):
        print(f"{now():.2f} {what}", flush=True)
        self.client.write("fault", at=now(), what=what)

    @contextlib.contextmanager
    def away(self, nodes):
        """Inside the block, they may be listed as down."""
        began = now()
        try:
            yield
        finally:
            self.client.write("away", nodes=[node.name for node in nodes], **{"from": began, "to": now()})

    @contextlib.asynccontextmanager
    async def patiently(self, what):
        try:
            async with within(PATIENCE_S, what, self.client.write):
                yield
        except TimeoutError:
            raise TimeoutError(f"gave up waiting for {what}") from None

    async def note_first_exit(self):
        while not (exited := [node for node in self.nodes if node.has_exited()]):
            await asyncio.sleep(1)
        self.client.write("exited", at=now(), node=exited[0].name)

    def any_node(self):
        """Each node owns some window in every slot."""
        return self.random.choice(self.nodes)

    def others(self, *nodes):
        return [node for node in self.nodes if node not in nodes]

    async def at(self, cycle_s, offset_s):
        """Waits until `offset_s` past a multiple of `cycle_s`, and returns that multiple."""
        edge = ((now() - offset_s) // cycle_s + 1) * cycle_s
        await asyncio.sleep(edge + offset_s - now())
        return edge

    async def mid_window(self):
        await self.at(self.window_s, self.window_s * self.random.uniform(0.45, 0.8))

    async def result(self, covering=None):
        """Waits for a result that reaches past a moment, by default this one."""
        moment = covering or now()
        async with self.patiently(f"a result that covers {moment:.2f}"):
            while not (found := [result for result in self.recorder.results if result["to"] > moment]):
                await asyncio.sleep(0.05)
        return min(found, key=lambda result: (result["to"], result["version"]))

    async def result_that_holds(self, moment):
        """The first version of a range with that moment. A cluster that is behind may publish later ranges first."""

        def found():
            return [result for result in self.recorder.results if result["from"] <= moment < result["to"]]

        await self.until(found, f"a result that holds {moment:.2f}")
        return found()[0]

    async def carries_on(self):
        """With the fault still in place, this period's result is published and its records are acknowledged."""
        result = await self.result()
        async with self.patiently("acknowledgements"):
            if self.recorder.deliveries:
                await asyncio.wait(self.recorder.deliveries)
        return result

    async def change(self, method, path, body=None, through=None):
        """Every call is safe to repeat, on any node."""
        async with self.patiently(f"{method} {path}"):
            while True:
                node = self.random.choice(through or self.nodes)
                if (call := await self.client.change(node.name, method, path, body))["status"] == 200:
                    return call["answer"]
                assert call["status"] in (None, 503), call
                await asyncio.sleep(0.3)

    async def until(self, condition, what):
        async with self.patiently(what):
            while not condition():
                await asyncio.sleep(0.1)

    async def healthy(self):
        """Waits as an operator would between two repairs: etcd members serve, and every node says "healthy"."""
        for member in self.etcd:
            async with self.patiently(f"{member.name} to serve"):
                while not member.has_said("serving at"):
                    await asyncio.sleep(0.1)
        for node in self.nodes:
            async with self.patiently(f"{node.name} to call the cluster healthy"):
                while (call := await self.client.status(node.name))["status"] != 200 or not self._is_well(
                    call["answer"]
                ):
                    await asyncio.sleep(0.3)
        self.note("healthy")

    async def set_aside(self, node):
        """Waits until the status names this node as slow."""
        async with self.patiently(f"{node.name} to be set aside"):
            while True:
                call = await self.client.status(self.others(node)[0].name)
                if call["status"] == 200 and f"{node.name} is set aside" in call["answer"]["summary"]:
                    return
                await asyncio.sleep(0.3)

    async def unhealthy(self, reason):
        async with self.patiently(f"the status to say that {reason}"):
            while True:
                call = await self.client.status(self.nodes[0].name)
                if call["status"] == 200 and not call["answer"]["healthy"] and reason in call["answer"]["summary"]:
                    return
                await asyncio.sleep(0.3)

    def _is_well(self, status):
        """Only the troubles that the scenario makes on purpose are passed over. The cluster cannot repair those."""

        def is_intended(trouble):
            match trouble["cause"]:
                case "relays_untimely":
                    return "refused as too old" in trouble["text"]
                case "relays_silent" if self.recorder.load.cancelled():  # the scenario has stopped all of them
                    return True
                case "relays_silent":  # a relay that brought one backlog, and none of those that keep sending
                    return trouble["text"].startswith("relay ") and status["silent_relays"].keys().isdisjoint(RELAYS)
            return trouble["cause"] == "webhooks_failing" and self.receiver_refuses

        return status["healthy"] or (bool(status.get("troubles")) and all(map(is_intended, status["troubles"])))
