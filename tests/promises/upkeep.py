"""An admin erases, changes a setting or takes a backup, and a node fails meanwhile."""

import asyncio
import json

from tests.promises.client import Client
from tests.promises.history import now
from tests.promises.machines import LocalSite
from tests.promises.readback import SHOAL
from tests.support.traces import files_with

PERSON, THEIR_WORD = "zebulon", "xylograph"


async def _shoal(stage, *arguments):
    async with stage.patiently(f"shoal {arguments[0]}"):
        process = await asyncio.create_subprocess_exec(*SHOAL, *map(str, arguments), stdout=asyncio.subprocess.PIPE)
        output, _ = await process.communicate()
    assert process.returncode == 0, output


async def speak(stage):
    recorder = stage.recorder
    lines = recorder.traffic.flood(PERSON, max(now() - stage.every_s, recorder.origin), now(), 20, 3)
    await recorder.offer([json.dumps(json.loads(line) | {"text": THEIR_WORD, "relay": "r0"}) for line in lines])


async def erasure(stage):
    """The node that is asked dies at it. Afterwards another comes back on a disk from before the erasure."""
    asked, forgetful = stage.random.sample(stage.nodes, 2)
    await speak(stage)
    await stage.carries_on()
    await speak(stage)
    forgetful.back_up()
    assert files_with(stage.site.directory, THEIR_WORD)
    began = now()
    first = asyncio.create_task(stage.client.change(asked.name, "POST", "/v1/erasures", {"name": PERSON}))
    await asyncio.sleep(stage.random.uniform(0.1, 1.5))
    asked.kill()
    stage.note(f"killed {asked.name}, whose erasure got {(await first)['status']}")
    await _shoal(stage, "erase", PERSON, "--cluster", stage.site.directory)
    stage.client.write("erased", user=PERSON, **{"from": began, "to": now()})
    asked.start()
    await stage.healthy()
    forgetful.kill()
    forgetful.restore()
    forgetful.start()
    stage.note(f"started {forgetful.name} on a disk from before the erasure")
    await stage.healthy()
    await stage.carries_on()
    traces = [f"{node.name}/{path}" for node in stage.nodes for path in files_with(node.disk, PERSON, THEIR_WORD)]
    assert not traces, traces


async def shorter_period(stage):
    """One node sleeps through the change, and wakes after the first new range is out. Then another is killed."""
    sleeper, victim = stage.random.sample(stage.nodes, 2)
    await stage.mid_window()
    sleeper.pause()
    every_s = stage.every_s - stage.window_s
    changed = await stage.change("PATCH", "/v1/settings", {"every_s": every_s}, stage.others(sleeper))
    later = {"after": changed["earlier_timings"][-1]["until"], "every_s": every_s}
    stage.recorder.settings["later"] = stage.client.write("period_changed", **later)
    stage.note(f"paused {sleeper.name}, and changed the period to {later}")
    await stage.result(covering=later["after"])
    sleeper.resume()
    await stage.healthy()
    await stage.at(every_s, stage.grace_s)
    victim.kill()
    stage.note(f"killed {victim.name}")
    await stage.carries_on()
    victim.start()


async def backup(stage):
    """A node dies during it. The restored cluster's answers are checked as if they had been asked when it began."""
    folder, victim = stage.site.directory.parent, stage.any_node()
    newest, began = await stage.carries_on(), now()
    copying = asyncio.create_task(
        _shoal(stage, "backup", "--messages", "--cluster", stage.site.directory, "--out", folder / "backup")
    )
    await asyncio.sleep(stage.random.uniform(0.5, 2 * stage.window_s))
    victim.kill()
    stage.note(f"killed {victim.name} during a backup")
    await copying
    victim.start()
    restored = LocalSite(folder / "restored" / "cluster", [])
    await _shoal(stage, "restore", folder / "backup", "--dir", restored.directory, "--nodes", 3)
    await asyncio.to_thread(restored.up)

    def write(kind, **fields):
        is_final = fields["status"] == 200
        return stage.client.write(kind, **fields | {"began": began}) if is_final else fields

    try:
        async with Client(restored.directory, write) as client, stage.patiently("the restored cluster's answers"):
            span = {"from": int(stage.recorder.origin), "to": int(began)}
            for ask, question in [(client.messages, span), (client.version, newest["version"])]:
                while (await ask("n0", question))["status"] != 200:
                    await asyncio.sleep(0.3)
    finally:
        await asyncio.to_thread(restored.down)
