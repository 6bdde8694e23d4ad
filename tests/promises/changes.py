"""The cluster, its traffic or its clients change, and a node fails meanwhile."""

import asyncio
import hashlib
import secrets

from aiohttp import web

from shoal.compat import NEWEST_LEVEL
from shoal.deploy.local.ports import Ports
from tests.promises import single_faults
from tests.promises.access import TRUSTED_FOR_S
from tests.promises.history import now
from tests.promises.machines import PATIENCE_S
from tests.support.release import RELEASE_0_6, release_source

FOUNDERS, NEWCOMERS = 4, 3


async def growth(stage):
    """With a lane for each node, it cuts new ones in mid-period. Then a founder and a newcomer lose their disks."""
    founders, lanes = list(stage.nodes), stage.recorder.settings["lanes"]
    with Ports() as ports:
        await stage.mid_window()
        urls = {stage.site.new_node(port).name: f"http://127.0.0.1:{port}" for port in ports.take_free(NEWCOMERS)}
        await stage.change("POST", "/v1/nodes", [{"name": name, "url": urls[name]} for name in urls], founders)
        for node in stage.others(*founders):
            node.start()
        stage.client.urls |= urls
        stage.client.nodes += urls
        stage.note(f"added {list(urls)}")
        for some in (founders, stage.others(*founders)):
            await stage.healthy()
            await single_faults.empty_disk(stage, stage.random.choice(some))
        await stage.healthy()
    result = await stage.carries_on()
    assert max(window["lane"] for window in result["coverage"]["windows"]) >= lanes, "no lane was added"


async def rolling_upgrade(stage):
    """Half of the nodes move from the last release to this one and back, in turn. Then all move, and it is finished."""
    stage.client.write("upgraded", at=0)  # the last release is held to every check of counting
    this = {node.name: node.argv for node in stage.nodes}
    last = {name: ["env", f"PYTHONPATH={release_source(RELEASE_0_6)}", *argv] for name, argv in this.items()}
    half = stage.nodes[: len(stage.nodes) // 2]
    for nodes, argvs in ((half, this), (half, last), (stage.nodes, this)):
        for node in nodes:
            node.kill()
            node.argv = argvs[node.name]
            node.start()
            stage.note(f"restarted {node.name} on {'this' if argvs is this else 'the last'} release")
            await stage.healthy()
    assert (await stage.change("POST", "/v1/upgrade"))["level"] == NEWEST_LEVEL
    stage.client.write("upgrade_finished", at=now())
    stage.recorder.traffic.as_released, stage.recorder.traffic.has_slow_relay = False, True
    stage.recorder.offer(stage.recorder.traffic.far_copies(now(), 20))
    await stage.carries_on()


async def loud_senders(stage):
    """One user floods, another pastes, both through hundreds of relays, and a node dies as they do."""
    recorder, victim = stage.recorder, stage.any_node()
    start = await stage.at(stage.every_s, stage.window_s)
    loud = {"flooder": (3000, 8), "paster": (12, 15_000)}
    sent = [recorder.offer(recorder.traffic.flood(user, start, now(), *size)) for user, size in loud.items()]
    await asyncio.sleep(stage.random.uniform(0, 0.2))
    victim.kill()
    stage.note(f"sent a flood and pastes, and killed {victim.name}")
    await asyncio.gather(*sent)

    def names_them(result):
        named = {each["user"]: each["messages"] for each in result["capped"]["loudest"]}
        return result["from"] == start and all(named.get(user) == count for user, (count, _) in loud.items())

    await stage.until(lambda: any(map(names_them, recorder.results)), "a result that says who was capped")
    victim.start()


async def token_revoked_in_a_pause(stage):
    """The paused node wakes to calls with a token that it still knows."""
    secret, sleeper = secrets.token_urlsafe(32), stage.any_node()
    token = {"role": "analyst", "sha256": hashlib.sha256(secret.encode()).hexdigest()}
    await stage.change("PUT", "/v1/tokens/leaver", token)
    while (status := (await stage.client.with_token(sleeper.name, secret))["status"]) != 200:
        assert status != 401, "a new token does not work everywhere at once"
    stage.recorder.keep_asking(lambda node: stage.client.with_token(node, secret), 0.1)
    sleeper.pause()
    await stage.change("DELETE", "/v1/tokens/leaver", through=stage.others(sleeper))
    stage.client.write("revoked", at=now())
    stage.note(f"paused {sleeper.name}, and revoked a token")
    await asyncio.sleep(TRUSTED_FOR_S + 2)
    sleeper.resume()


async def webhook_through_restarts(stage):
    """The receiver refuses its calls until each node, and so the one that sends them, has lost its disk."""
    posts, stage.receiver_refuses = [], True

    async def receive(request):
        status = 500 if stage.receiver_refuses else 200
        group, key = (await request.json())["group"]["id"], request.headers.get("Idempotency-Key")
        posts.append(stage.client.write("posted", at=now(), status=status, key=key, group=group))
        return web.Response(status=status)

    receiver = await asyncio.get_running_loop().create_server(web.Server(receive), "127.0.0.1", 0)
    await stage.change("POST", "/v1/webhooks", {"url": f"http://127.0.0.1:{receiver.sockets[0].getsockname()[1]}/"})
    added = now()
    stage.recorder.traffic.plant_groups()
    await stage.until(lambda: posts, "the webhook's first call")
    for node in stage.nodes:
        await single_faults.empty_disk(stage, node)
        await stage.healthy()
    stage.receiver_refuses = False
    stage.recorder.traffic.plant_groups()
    await stage.carries_on()
    newest = (await stage.carries_on())["version"]
    async with asyncio.timeout(PATIENCE_S):
        while (await stage.change("GET", "/v1/webhooks"))[0]["through"] < newest:
            await asyncio.sleep(0.3)
    stage.client.write("webhook", at=added, through=newest)
    receiver.close()
