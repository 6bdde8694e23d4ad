"""Two of three zones are lost, and the cluster goes on from the third, whose ledger lacks the last writes."""

import asyncio
import contextlib
import itertools
import json
import shlex
import time
from types import SimpleNamespace

import psutil

from shoal.client.cluster import Cluster, Refused
from shoal.client.manifest import read_manifest
from shoal.deploy.etcd_recovery import follow_recovery
from shoal.ledger.recovery import Recovery
from tests.support.cluster import json_lines
from tests.support.cluster import shoal as run
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import END, START, bot_names, bots, chatter, sighting
from tests.support.site import PATIENCE_S, Site, all_up, eventually, shoal
from tests.test_manual import RECOVERY, commands_of

WINDOW_S = 4


def processes_of(site, number):
    """The host's supervisor first, so that it starts nothing again."""
    host = psutil.Process(site.hosts[number].pid)
    return [host, *host.children(recursive=True)]


def signal_all(processes, action):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            getattr(process, action)()


def hold_back_ledger(site, number):
    [etcd] = (each for each in processes_of(site, number) if each.name() == "etcd")
    etcd.suspend()


async def cut_power(site, *numbers):
    processes = [each for number in numbers for each in processes_of(site, number)]
    signal_all(processes, "suspend")
    signal_all(processes, "kill")

    async def any_running():
        def is_running(process):
            with contextlib.suppress(psutil.NoSuchProcess):
                return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1

        return any(map(is_running, processes))

    await eventually(any_running, False)


@contextlib.asynccontextmanager
async def client_of(site, *numbers):
    """One that knows only these hosts."""
    urls = [f"https://{site.address(number)}" for number in numbers]
    async with Cluster.connect(urls, read_manifest(site.operator).token, site.operator / "ca.pem") as cluster:
        yield cluster


async def ask(cluster, path, body=None, method=None, **params):
    """It outwaits a range that is not sealed yet."""
    async with asyncio.timeout(2 * PATIENCE_S):
        while True:
            try:
                how = method or ("GET" if body is None else "POST")
                answer = await cluster.request(how, path, json=body, params=params, patience_s=PATIENCE_S)
                return answer if path == "/v1/messages" else json.loads(answer)
            except Refused as refusal:
                assert refusal.status == 409, refusal
                await asyncio.sleep(0.5)


async def first(look):
    async with asyncio.timeout(2 * PATIENCE_S):
        while not (found := await look()):
            await asyncio.sleep(0.3)
    return found


async def test_the_guides_steps_bring_back_a_cluster_whose_other_two_disks_are_gone(tmp_path):
    async def publish(now, end):
        await ask(cluster, "/v1/clock", {"now": now})

        async def result():
            versions = (await ask(cluster, "/v1/results"))["versions"]
            return next((each for each in versions if each["to"] == end), None)

        return await ask(cluster, f"/v1/results/{(await first(result))['version']}")

    async def events(kind):
        return [each for each in receiver.taken if each["event"] == kind]

    async def is_healthy():
        return (await ask(cluster, "/v1/status"))["healthy"]

    async def step(line):
        words = [word.replace("site/hosts/relay", "machine").removesuffix(".example") for word in shlex.split(line)[1:]]
        if words[-1] == "&":
            number = int(words[1].removeprefix("machine"))
            return site.start(number, copy=number != 1)
        if words[0] == "salvage":
            await all_up(site)
            again = await ask(cluster, "/v1/results/latest")
            assert (again["to"], again["messages"]) == (END, len(kept)) and again["version"] > 1_000_000
            results.append(await publish(END + 1803, END + 900))
        words = [site.operator if word == "site" else word for word in words]
        return await asyncio.to_thread(run, *words, cwd=tmp_path)

    with Site.at(tmp_path) as site:
        hosts, results = [f"{site.address(number)},zone{number}" for number in (1, 2, 3)], []
        await shoal("init", *hosts, "--dir", site.operator, "--clock", START, "--window", 450, "--long-every", 0)
        for number in (1, 2, 3):
            site.start(number)
        await all_up(site)
        with subscribed(SimpleNamespace(directory=site.operator), *VERDICTS) as receiver:
            async with client_of(site, 1) as cluster:
                await cluster.save(json_lines(kept := [*chatter(100), *bots(2)]).encode())
                groups = sorted((await publish(END + 3, END))["groups"], key=lambda group: group["members"])
                verdict = {"verdict": "coordinated", "reason": "bots"}
                await ask(cluster, f"/v1/verdicts/{groups[0]['id']}", verdict, "PUT")
                [known] = await first(lambda: events("verdict.given"))
                await first(is_healthy)
                status, said = await shoal("recover", tmp_path / "machine1", "--yes")
                assert status == 1 and "has a quorum" in said

                hold_back_ledger(site, 1)
                await cluster.save(json_lines(late := chatter(20, END, END + 450, seed=1)).encode())
                await ask(cluster, "/v1/clock", {"now": END + 453})
                await ask(cluster, "/v1/messages", **{"from": END, "to": END + 450})
                await first(lambda: has_every_object(cluster))
                await ask(cluster, f"/v1/verdicts/{groups[1]['id']}", verdict, "PUT")
                lost_bans = await ask(cluster, "/v1/bans")
                await cut_power(site, 1, 2, 3)
                for number in (2, 3):
                    (tmp_path / f"machine{number}").rename(tmp_path / f"old{number}")

                status, said = await shoal("recover", tmp_path / "machine1", stdin=asyncio.subprocess.DEVNULL)
                assert status == 1 and "nothing was changed" in said
                said = [await step(line) for line in commands_of("operator.md", lambda it: it.startswith(RECOVERY))]
                assert all(f"\n    {name} " in said[0].stdout for name in ("admin", "relay", "analyst", "metrics"))
                assert "erasure" in said[0].stdout and "2 nodes: n1 n2" in said[0].stdout

                assert results[0]["messages"] == 0
                assert {each["state"] for each in results[0]["coverage"]["windows"] if each["start"] < END + 900} == {
                    "missing"
                }
                [doubt] = await first(lambda: events("bans.in_doubt"))
                assert doubt["in_doubt_after"] == known["sequence"] and doubt["sequence"] > lost_bans["position"]
                assert all(name in said[-1].stdout for name in bot_names(0)) and "bot1x0" not in said[-1].stdout
                assert (await ask(cluster, "/v1/queries", {"from": START, "to": END, "allow_missing": True}))[
                    "messages"
                ] == len(kept)
                span = {"from": END, "to": END + 900, "allow_missing": "true"}
                lines = (await ask(cluster, "/v1/messages", **span)).splitlines()
                assert sorted(json.loads(line)["id"] for line in lines) == sorted(each["id"] for each in late)

                await ask(cluster, f"/v1/verdicts/{groups[1]['id']}", verdict, "PUT")
                numbers = [
                    {each["person"] for each in bans["people"] if each["name"] in bot_names(1)}
                    for bans in (lost_bans, await ask(cluster, "/v1/bans"))
                ]
                assert len(numbers[0]) == len(numbers[1]) == 15 and numbers[0].isdisjoint(numbers[1])
                await first(is_healthy)

        follow_recovery(tmp_path / "old2/data/etcd1", Recovery.kept_in(tmp_path / "machine1/data/etcd0"))
        _, said = await shoal("salvage", "--set-aside", tmp_path / "old2")
        assert f"verdict {groups[1]['id']} coordinated (bots)" in said and groups[0]["id"] not in said


async def has_every_object(cluster):
    """Whether the survivor has the objects of every seal, which the held-back ledger has not heard of."""
    [survivor, *_] = (await ask(cluster, "/v1/status"))["nodes"]
    return survivor["state"] == "up" and not (survivor["copies_short"] or survivor["catching_up"])


class Load:
    """A relay that sends each line until it is acknowledged, and a reader of the newest version."""

    def __init__(self, cluster):
        self.cluster, self.acknowledged, self.versions, self.is_on = cluster, {}, [], True

    async def send(self):
        for number in itertools.takewhile(lambda _: self.is_on, itertools.count()):
            lines = [sighting(f"m{number}-{user}", time.time(), f"user{user}", f"word{number}") for user in range(20)]
            assert (await self.cluster.save(json_lines(lines).encode())).saved == len(lines)
            self.acknowledged |= {each["id"]: (each["ts"], time.time()) for each in lines}
            await asyncio.sleep(0.2)

    async def read(self):
        while self.is_on:
            newest = json.loads(await self.cluster.request("GET", "/v1/results?limit=1", patience_s=1e9))["versions"]
            self.versions += [(each["version"], each["from"], each["to"]) for each in newest]
            await asyncio.sleep(0.3)

    async def until_a_result_covers(self, moment):
        await first(lambda: asyncio.sleep(0, self.versions and self.versions[-1][2] > moment))

    async def counted(self):
        """The ids that the cluster counts, and the starts of the windows that it lists as missing."""
        times = [ts for ts, _ in self.acknowledged.values()]
        span = {"from": int(min(times)) // WINDOW_S * WINDOW_S, "to": (int(max(times)) // WINDOW_S + 1) * WINDOW_S}
        lines = (await ask(self.cluster, "/v1/messages", **span, allow_missing="true")).splitlines()
        answer = await ask(self.cluster, "/v1/queries", span | {"allow_missing": True})
        missing = {each["start"] for each in answer["coverage"]["windows"] if each["state"] == "missing"}
        return [json.loads(line)["id"] for line in lines], missing


async def test_two_zones_that_are_lost_under_load_come_back_with_their_own_quorum_and_lose_nothing(tmp_path):
    async def every_host_has_rejoined():
        status = await ask(cluster, "/v1/status")
        return all(status["ledger_members"].values()) and all(node["state"] == "up" for node in status["nodes"])

    async def has_only_lost_windows():
        status = await ask(cluster, "/v1/status")
        return status["closed_through"] >= recovered_at + 10 + 2 * WINDOW_S and {
            each["cause"] for each in status["troubles"]
        } <= {"windows_missing"}

    with Site.at(tmp_path) as site:
        hosts = [f"{site.address(number)},{zone}" for number, zone in enumerate("abca", 1)]
        settings = "--window", WINDOW_S, "--every", 2 * WINDOW_S, "--horizon", 2 * WINDOW_S, "--long-every", 0
        await shoal("init", *hosts, "--dir", site.operator, *settings)
        for number in (1, 2, 3, 4):
            site.start(number)
        await all_up(site)
        async with client_of(site, 1, 4) as cluster, asyncio.TaskGroup() as tasks:
            load = Load(cluster)
            running = tasks.create_task(load.send()), tasks.create_task(load.read())
            await first(lambda: asyncio.sleep(0, load.acknowledged))
            await load.until_a_result_covers(time.time())
            await first(every_host_has_rejoined)
            await ask(cluster, "/v1/tokens/eve", {"role": "analyst", "sha256": "e" * 64}, "PUT")

            hold_back_ledger(site, 1)
            await load.until_a_result_covers(time.time() + WINDOW_S)
            await ask(cluster, "/v1/tokens/eve", method="DELETE")
            signal_all(lost := [*processes_of(site, 2), *processes_of(site, 3)], "suspend")
            try:
                await cut_power(site, 1)
                began = time.time()
                status, said = await shoal("recover", tmp_path / "machine1", "--yes")
                assert status == 0, said
                recovered_at, old_versions = time.time(), {version for version, *_ in load.versions}
                site.start(1, copy=False)
                await load.until_a_result_covers(recovered_at)
                await first(lambda: asyncio.sleep(0, max(at for _, at in load.acknowledged.values()) > recovered_at))
                assert min(at for _, at in load.acknowledged.values() if at > recovered_at) < began + 60
            finally:
                signal_all(lost, "resume")

            await first(every_host_has_rejoined)
            await first(has_only_lost_windows)
            await load.until_a_result_covers(time.time())
            load.is_on = False
            await asyncio.wait(running)

            numbers = [version for version, *_ in load.versions]
            assert numbers == sorted(numbers) and len(set(load.versions)) == len(set(numbers))
            assert min(set(numbers) - old_versions) > 1_000_000
            counted, missing = await load.counted()
            assert len(counted) == len(set(counted)) and set(counted) < load.acknowledged.keys()
            for ts, acknowledged_at in map(load.acknowledged.get, load.acknowledged.keys() - set(counted)):
                assert acknowledged_at < recovered_at and ts // WINDOW_S * WINDOW_S in missing

            summary = (await ask(cluster, "/v1/status"))["nodes"]
            assert [node["name"] for node in summary if node["has_data_aside"]] == ["n1", "n2"]
            status, said = await shoal("salvage", "--set-aside", tmp_path / "machine2", "--out", tmp_path / "aside")
            assert status == 0 and "should not show: eve" in said, said
            aside = {json.loads(line)["id"] for line in (tmp_path / "aside").read_bytes().splitlines()}
            assert aside - set(counted) and aside <= load.acknowledged.keys()
            for words in ("salvage", "--out", tmp_path / "left"), ("send", tmp_path / "left"):
                assert (await shoal(*words, "--cluster", site.operator))[0] == 0
            assert sorted((await load.counted())[0]) == sorted(load.acknowledged)
