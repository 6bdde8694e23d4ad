"""The whole cluster stops, and relays bring what they kept meanwhile."""

import asyncio

from tests.promises.gaps import DOWN_AFTER_S
from tests.promises.history import now
from tests.promises.readback import verify

SHORT_RETAIN_S = 24
CATCHES_UP_AFTER_S = 60


async def outage(stage, for_s):
    """The machines come back one by one."""
    machines = stage.nodes + stage.etcd
    with stage.away(stage.nodes):
        for machine in machines:
            machine.pause()
        began = now()
        for machine in machines:
            machine.kill()
        stage.note("killed everything")
        await asyncio.sleep(for_s)
        stage.client.write("outage", **{"from": began, "to": now()})
        for machine in stage.random.sample(machines, len(machines)):
            machine.start()
            await asyncio.sleep(stage.random.uniform(0, 0.5))
    stage.note("started everything")


async def _backlog(stage, age_s, span_s):
    """It is asked for as soon as it is acknowledged, while it still waits in an open window."""
    start, recorder = int(now() - age_s), stage.recorder
    await recorder.offer(recorder.traffic.backlog(start, start + span_s, 10 * span_s))
    stage.note(f"sent a backlog from {start}")
    span = {"from": start, "to": start + span_s}
    await asyncio.gather(*(ask(stage.any_node().name, span) for ask in (stage.client.query, stage.client.messages)))


async def with_backlogs(stage):
    """From before the cluster was made: one that is unsealed at the outage, and one nearly as old as it retains."""
    await _backlog(stage, now() - stage.recorder.origin + 60, 2 * stage.every_s)
    await outage(stage, DOWN_AFTER_S + 2 * stage.window_s + stage.random.uniform(0, stage.every_s))
    await stage.carries_on()
    await _backlog(stage, stage.recorder.settings["retain_s"] - 600, 1)


async def of_many_periods(stage):
    """The newest range comes first. Those of the outage follow, with the backlog that the recorder has kept."""
    await outage(stage, CATCHES_UP_AFTER_S + 2 * stage.every_s)
    back, known = now(), len(stage.recorder.results)
    await stage.carries_on()
    first = stage.recorder.results[known]
    assert first["to"] > back - 2 * stage.every_s, (
        f"the first result ends {back - first['to']:.0f} s before the restart"
    )


async def longer_than_retain(stage):
    """What was acknowledged before it is past its time when the cluster returns, and no version has counted it yet."""
    await verify(stage.client, (await stage.result())["version"])
    await _backlog(stage, SHORT_RETAIN_S - 1, stage.every_s)
    await outage(stage, SHORT_RETAIN_S + stage.every_s)
    await stage.carries_on()
    await _backlog(stage, SHORT_RETAIN_S + 2, stage.every_s)


async def upgrade(stage, finishes=False):
    """As the changelog says: stop every node, install, and start them again. Late records are unsealed meanwhile."""
    await stage.carries_on()
    await stage.mid_window()
    await asyncio.to_thread(stage.site.down)
    stage.client.write("upgraded", at=now())
    stage.note("stopped the release")
    await asyncio.to_thread(stage.site.up)
    stage.note("started this one")
    await stage.healthy()
    stage.recorder.traffic.as_released, stage.recorder.sends_wrong_tokens = False, True
    await _backlog(stage, now() - stage.recorder.origin + stage.every_s, 2 * stage.every_s)
    if finishes:
        await stage.change("POST", "/v1/upgrade")
        stage.client.write("upgrade_finished", at=now())
        stage.note("finished the upgrade")
        await _backlog(stage, now() - stage.recorder.origin + stage.every_s, 2 * stage.every_s)
        stage.recorder.traffic.has_slow_relay = True
    lost = stage.any_node()
    lost.kill()
    lost.wipe()
    lost.start()
    stage.note(f"killed {lost.name}, and started it on an empty disk")
    await stage.carries_on()
