"""Progress: while the ledger has a quorum, and most nodes reach each other and have room, those nodes acknowledge live
records and publish every period.

A trial keeps its fault in place until all of that has happened, so a cluster that waits for the repair fails it. How
long it takes is for `benchmarks/faults.py` to measure.
"""

import asyncio
import itertools

from tests.promises.history import missing_windows, now

WHOLE_PERIODS = 2  # in a row, since sides that keep marking each other may get one through by luck


async def through(stage, ordeals):
    for ordeal in ordeals:
        await stage.healthy()
        await stage.mid_window()
        fault = ordeal(stage.site)
        working = await asyncio.to_thread(fault.__enter__)
        stage.note(f"began {ordeal.__name__}, which leaves {[node.name for node in working]}")
        try:
            await goes_on(stage, [node.name for node in working])
        finally:
            await asyncio.to_thread(fault.__exit__, None, None, None)
        stage.note(f"ended {ordeal.__name__}")


async def goes_on(stage, working):
    async with stage.patiently(f"every period to be published, and {WHOLE_PERIODS} in a row with no window missing"):
        await _publishes(stage, working)
    since, recorder = now(), stage.recorder
    for name in working:
        await stage.until(lambda: recorder.taken_at.get(name, 0) > since, f"{name} to acknowledge")  # noqa: B023
    async with stage.patiently("every batch so far to be acknowledged"):
        if recorder.deliveries:
            await asyncio.wait(recorder.deliveries)


async def _publishes(stage, working):
    """Only the working nodes are asked. A version from just before the fault may be out of their reach."""
    first_end, every_s = (int(now()) // stage.every_s + 1) * stage.every_s, stage.every_s
    published, whole, read = set(), set(), set(range(stage.recorder.results[-1]["version"] + 1))

    def has_gone_on():
        unbroken = itertools.takewhile(published.__contains__, itertools.count(first_end, every_s))
        return any(whole.issuperset(end - back * every_s for back in range(WHOLE_PERIODS)) for end in unbroken)

    while not has_gone_on():
        await asyncio.sleep(0.3)
        if (latest := await stage.client.latest(name := stage.random.choice(working)))["status"] != 200:
            continue
        for version in sorted(set(range(latest["answer"]["version"] + 1)) - read):
            if (call := await stage.client.version(name, version))["status"] == 200:
                result = call["answer"]
                read.add(version)
                published.add(result["to"])
                if result["from"] >= first_end and result["messages"] and not missing_windows(result):
                    whole.add(result["to"])
