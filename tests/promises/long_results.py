"""Long results while nodes fail: the scenario, and the checks of what it records. Each check yields its violations."""

import asyncio
import math

from tests.promises import single_faults
from tests.promises.counting import describe, miscounts
from tests.promises.history import has_gaps, now
from tests.promises.readback import verify

EVERY_S = 12


async def while_nodes_fail(stage):
    """Long results wait for reissues, so under load there may be few. The last two are made after it has ended."""
    stage.recorder.keep_asking(stage.client.long, 0.3)
    for fault in (single_faults.owner_killed_at_the_periods_end, single_faults.empty_disk, single_faults.lead_paused):
        await fault(stage)
        await stage.healthy()
    first = await _verified(stage, await stage.recorder.finish())

    [lead] = (node for node in stage.nodes if node.name == first["cost"]["lead"])
    await stage.result(covering=await stage.at(EVERY_S, 0) - 1)
    lead.kill()
    lead.wipe()
    stage.note(f"killed {lead.name} as its long result fell due, and wiped its disk")
    await _verified(stage, now())
    lead.start()


async def _verified(stage, covering):
    async with stage.patiently(f"a long result that covers {covering:.2f}"):
        while (call := await stage.client.long(stage.any_node().name))["status"] != 200 or (
            call["answer"]["to"] <= covering
        ):
            await asyncio.sleep(0.3)
    await verify(stage.client, call["answer"]["version"])
    return call["answer"]


def long_results_are_exact(history, oracle):
    """Their scenario fails one node at a time, so they may have no gaps."""
    for call in history.versions(["long"]):
        if has_gaps(result := call["answer"]):
            yield f"{describe(call)} has missing windows"
        yield from miscounts(history, oracle, call, result["read_through"], {})


def long_results_only_move_forward(history, oracle):
    first = {call["answer"]["version"]: call for call in history.versions(["long"])}
    for call in history.of("long"):
        if call["status"] not in (200, 404):
            continue
        result = call["answer"] if call["status"] == 200 else {"version": 0, "to": -math.inf}
        for version, shown in first.items():
            if version == result["version"] and shown["answer"] != result:
                yield f"{describe(call)} differs from {describe(shown)}"
            if shown["ended"] < call["began"] and (result["version"] < version or result["to"] < shown["answer"]["to"]):
                yield f"{describe(call)} is older than {describe(shown)}"
