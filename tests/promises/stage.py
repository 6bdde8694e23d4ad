"""What a scenario works with: a site under load, and ways to wait for the right moment."""

import asyncio
import contextlib
import random

from tests.promises.history import now
from tests.promises.machines import PATIENCE_S


class Stage:
    def __init__(self, site, recorder, seed):
        self.site = site
        self.recorder, self.client = recorder, recorder.client
        self.random = random.Random(seed)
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
        self.client.write("fault", at=now(), what=what)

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
        async with _patiently(f"a result that covers {moment:.2f}"):
            while not (found := [result for result in self.recorder.results if result["to"] > moment]):
                await asyncio.sleep(0.05)
        return min(found, key=lambda result: (result["to"], result["version"]))

    async def carries_on(self):
        """With the fault still in place, this period's result is published and its records are acknowledged."""
        result = await self.result()
        async with _patiently("acknowledgements"):
            if self.recorder.deliveries:
                await asyncio.wait(self.recorder.deliveries)
        return result

    async def change(self, method, path, body=None, through=None):
        """Every call is safe to repeat, on any node."""
        async with _patiently(f"{method} {path}"):
            while True:
                node = self.random.choice(through or self.nodes)
                if (call := await self.client.change(node.name, method, path, body))["status"] == 200:
                    return call["answer"]
                assert call["status"] in (None, 503), call
                await asyncio.sleep(0.3)

    async def until(self, condition, what):
        async with _patiently(what):
            while not condition():
                await asyncio.sleep(0.1)

    async def healthy(self):
        """Waits as an operator would between two repairs: etcd members serve, and every node says "healthy"."""
        for member in self.etcd:
            async with _patiently(f"{member.name} to serve"):
                while not member.has_said("serving at"):
                    await asyncio.sleep(0.1)
        for node in self.nodes:
            async with _patiently(f"{node.name} to call the cluster healthy"):
                while (call := await self.client.status(node.name))["status"] != 200 or not _is_well(call["answer"]):
                    await asyncio.sleep(0.3)
        self.note("healthy")

    async def set_aside(self, node):
        """Waits until the status names this node as slow."""
        async with _patiently(f"{node.name} to be set aside"):
            while True:
                call = await self.client.status(self.others(node)[0].name)
                if call["status"] == 200 and f"{node.name} is set aside" in call["answer"]["summary"]:
                    return
                await asyncio.sleep(0.3)

    async def unhealthy(self, reason):
        async with _patiently(f"the status to say that {reason}"):
            while True:
                call = await self.client.status(self.nodes[0].name)
                if call["status"] == 200 and not call["answer"]["healthy"] and reason in call["answer"]["summary"]:
                    return
                await asyncio.sleep(0.3)


def _is_well(status):
    """Old lines, a relay that sent once, and a receiver that refuses are nothing that the cluster can repair."""

    def is_outside(trouble):
        is_one_relay = trouble["cause"] == "relays_silent" and trouble["text"].startswith("relay ")
        return is_one_relay or trouble["cause"] in ("relays_untimely", "webhooks_failing")

    return status["healthy"] or (bool(status.get("troubles")) and all(map(is_outside, status["troubles"])))


@contextlib.asynccontextmanager
async def _patiently(what):
    try:
        async with asyncio.timeout(PATIENCE_S):
            yield
    except TimeoutError:
        raise TimeoutError(f"gave up waiting for {what}") from None
