"""A node's analysis runs in child processes. They fail without it, or with it, and no range or query may."""

import asyncio
import contextlib
import signal

import psutil

from tests.promises.history import now
from tests.promises.machines import for_each

LEAST_SIGNALS = 60
CRASHES = signal.SIGABRT, signal.SIGSEGV


async def _at_work(stage, node):
    """Waits until one of the node's children is running during a refresh."""
    async with stage.patiently(f"a child of {node.name} to be at work"):
        await stage.at(stage.every_s, stage.grace_s)
        while True:
            for child in node.children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if child.status() == psutil.STATUS_RUNNING:
                        return
            await asyncio.sleep(0.002)


async def killed(stage):
    """First one node's children, then those of every node three times over."""
    await _at_work(stage, node := stage.any_node())
    for_each(node.children(), psutil.Process.kill)
    stage.note(f"killed the children of {node.name}")
    await stage.carries_on()
    await _at_work(stage, stage.any_node())
    for _ in range(3):
        for_each([child for node in stage.nodes for child in node.children()], psutil.Process.kill)
        await asyncio.sleep(0.15)
    stage.note("killed every node's children three times")
    await stage.carries_on()


async def at_random(stage):
    """For two periods, one child after another is crashed or killed, whatever its work. No node may exit.

    Only one node's crash, since an analysis that crashes on two is rightly given up.
    """
    until, sent, crashing = now() + 2 * stage.every_s, 0, stage.any_node()
    while now() < until or sent < LEAST_SIGNALS:
        node = stage.random.choice([crashing, stage.any_node()])
        if children := node.process.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                (child := stage.random.choice(children)).rlimit(psutil.RLIMIT_CORE, (0, 0))
                child.send_signal(stage.random.choice(CRASHES) if node is crashing else signal.SIGKILL)
                sent += 1
        await asyncio.sleep(stage.random.uniform(0, 0.4))
    stage.note(f"crashed or killed {sent} children")
    await stage.carries_on()
    assert not [node.name for node in stage.nodes if node.has_exited()]


async def paused(stage):
    """The node answers as ever, while its children stand still."""
    await _at_work(stage, node := stage.any_node())
    children = for_each(node.children(), psutil.Process.suspend)
    stage.note(f"paused the children of {node.name}")
    try:
        await stage.carries_on()
        await stage.carries_on()
    finally:
        for_each(children, psutil.Process.resume)
    stage.note("resumed them")


async def whole_tree(stage):
    """A node and its children are paused together in mid-analysis. Then another's are killed together."""
    first, second = stage.random.sample(stage.nodes, 2)
    await _at_work(stage, first)
    with stage.away([first]):
        tree = for_each([first.process, *first.children()], psutil.Process.suspend)
        stage.note(f"paused {first.name} and its children")
        try:
            await stage.carries_on()
        finally:
            for_each(tree, psutil.Process.resume)
    await stage.healthy()
    await _at_work(stage, second)
    with stage.away([second]):
        for_each(second.children(), psutil.Process.kill)
        second.kill()
        stage.note(f"killed {second.name} and its children")
        await stage.carries_on()
        second.start()


async def deaths_during_queries(stage):
    """One node is asked a large query over and over, while the others die in turn, a dozen times."""
    recorder, asked = stage.recorder, stage.any_node()
    end = int(recorder.origin) // stage.every_s * stage.every_s
    await recorder.offer(recorder.traffic.backlog(end - 2 * stage.every_s, end, 20_000))

    async def keep_asking():
        while True:
            question = {"from": end - 2 * stage.every_s, "to": end - stage.random.randrange(3)}
            if (await stage.client.query(asked.name, question))["status"] != 200:
                await asyncio.sleep(0.2)

    asking = asyncio.create_task(keep_asking())
    for node in 3 * stage.others(asked):
        node.kill()
        node.start()
        stage.note(f"restarted {node.name}")
        async with stage.patiently(f"{node.name} to answer"):
            while (await stage.client.latest(node.name))["status"] != 200:
                await asyncio.sleep(0.1)
    asking.cancel()
    await stage.carries_on()
