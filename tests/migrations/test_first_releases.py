"""A cluster of release 0.1.0 or 0.2.0 opens whole. Those made no backups."""

import asyncio
import itertools
import json

import pytest

from shoal.client.cluster import Refused
from shoal.deploy.local.ports import Ports
from tests.migrations.asking import answer, holds, migrated
from tests.support import site as sites
from tests.support.cluster import json_lines, shoal, shoal_json, up, wait_for
from tests.support.release import RELEASE_0_1, RELEASE_0_2, release_environment
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting


@pytest.fixture(scope="module")
def released():
    """The environment in which `python -m shoal` is the release."""
    environment = release_environment(RELEASE_0_1)
    shoal("--version", env=environment, status=2)  # the release has no such flag
    return environment


@pytest.fixture(scope="module")
def renamed_member(tmp_path_factory, released):
    """The case of a group that the release published, and a look-up of a member who freed their name in its range."""
    folder, old_name, at = tmp_path_factory.mktemp("renamed") / "site", bot_names(0)[0], START + 450
    said = [each | {"user": "guest"} if each["user"] == old_name and each["ts"] > at else each for each in bots(1)]
    rename = [{"ts": at, "user": name, "same_as": old_name} for name in ("guest", old_name)]
    with up(folder, "--nodes", 1, "--clock", START, env=released) as (_, old):
        answer(old, "POST", "/v1/records", json_lines([*chatter(200), *said, *rename]).encode())
        answer(old, "POST", "/v1/clock", {"now": END + 3})
        (group,) = answer(old, "GET", "/v1/results/latest").json()["groups"]
    with up(folder) as (_, new):
        paths = f"/v1/case?version=1&group={group['id']}", "/v1/lookup?user=guest"
        return [answer(new, "GET", path).json() for path in paths]


def test_a_released_version_keeps_the_evidence_of_a_member_who_freed_their_name(renamed_member):
    assert len(renamed_member[0]["messages"]) == len(bots(1))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="release 0.1.0 did not say which holder of a name it meant"
)
def test_a_look_up_finds_that_member_in_the_released_version(renamed_member):
    assert renamed_member[1]["matches"]


def test_a_verdict_that_names_no_version_covers_nobody_who_may_have_joined_since(tmp_path, released):
    folder, joiner = tmp_path / "site", bot_names(0)[0]
    with up(folder, "--nodes", 1, "--clock", START, env=released) as (_, old):
        for start in START, END:
            said = [each for each in bots(1, start) if start == END or each["user"] != joiner]
            answer(old, "POST", "/v1/records", json_lines([*chatter(200, start, start + 900), *said]).encode())
            answer(old, "POST", "/v1/clock", {"now": start + 903})
            (group,) = answer(old, "GET", f"/v1/results/{1 + (start == END)}").json()["groups"]
            if start == START:
                answer(old, "PUT", f"/v1/verdicts/{group['id']}", {"verdict": "coordinated", "reason": "a", "by": "b"})
        assert joiner in group["members"]
    with up(folder) as (_, new):
        migrated(new)
        assert sorted(each["name"] for each in answer(new, "GET", "/v1/bans").json()["people"]) == bot_names(0)[1:]


@pytest.mark.parametrize("flags", [["--merge", "once"], ["--etcd"]], ids=["sqlite", "etcd"])
def test_a_released_cluster_opens_whole(tmp_path, released, flags):
    folder, later = tmp_path / "site", END + 900
    rename = {"ts": START + 1, "user": "guest7", "same_as": "user7"}
    sealed = [*chatter(200), *bots(2), sighting("renamed", START + 9, "guest7")]
    unsealed = [*chatter(200, END, later), *bots(2, END), sighting("again", END + 9, "guest7")]
    late = [sighting("late", START + 5)]

    with up(folder, "--nodes", 3, "--clock", START, *flags, env=released) as (_, old):
        tokens = json.loads((folder / "config" / "n0.json").read_text())["tokens"]
        answer(old, "POST", "/v1/records", json_lines([rename, *sealed]).encode())
        answer(old, "POST", "/v1/clock", {"now": END + 2})
        first = answer(old, "GET", "/v1/results/1").json()
        assert member_lists(first) == [bot_names(0), bot_names(1)]
        group = next(group["id"] for group in first["groups"] if group["members"] == bot_names(0))
        answer(old, "PUT", f"/v1/verdicts/{group}", {"verdict": "coordinated", "reason": "one script", "by": "night"})
        answer(old, "PATCH", "/v1/allowlist", {"add": ["bot1x0"], "reason": "ours"})
        answer(old, "POST", "/v1/records", json_lines(unsealed + late).encode())
        paths = ["/v1/results/1", "/v1/verdicts", f"/v1/verdicts/{group}", "/v1/allowlist"]
        assert "so stop every node" in shoal("upgrade", "--cluster", folder, status=1).stderr
        before = {path: answer(old, "GET", path).json() for path in paths}

    with up(folder) as (_, new):
        for path, said in before.items():
            assert holds(answer(new, "GET", path, token=tokens["analyst"]).json(), said), path
        evidence = answer(new, "GET", f"/v1/evidence?version=1&group={group}", token=tokens["admin"]).json()
        assert evidence["samples"]
        (case,) = wait_for(lambda: answer(new, "GET", "/v1/cases").json(), "the old verdict's case")
        assert (case["group"], case["version"], case["messages"]) == (group, 1, 90)
        assert answer(new, "GET", f"/v1/verdicts/{group}").json()["rulings"][0]["basis"]["keywords"] == case["keywords"]
        answer(new, "POST", "/v1/records", json_lines([sighting("new", END + 20)]).encode(), token=tokens["relay"])
        answer(new, "POST", "/v1/clock", {"now": later + 2})

        second, reissued = (answer(new, "GET", f"/v1/results/{version}").json() for version in (2, 3))
        assert (second["to"], second["messages"], second["users"]) == (later, len(unsealed) + 1, 231)
        assert (reissued["to"], reissued["messages"]) == (END, len(sealed) + 1)
        assert {each["id"] for each in second["groups"]} == {each["id"] for each in first["groups"]}
        report = answer(new, "GET", "/v1/report").json()
        assert report["verdicts"][group]["verdict"] == "coordinated"
        assert member_lists(report) == [bot_names(0), bot_names(1)[1:]]
        assert shoal_json("verify", "--cluster", folder)["ok"]
        audit = shoal_json("verify", "--cluster", folder, "--version", 1)
        assert (audit["ok"], audit["release"], audit["central"]["messages"]) == (True, "0.1.0", len(sealed))


async def test_released_hosts_keep_their_tokens_until_those_are_revoked(tmp_path, released):
    with sites.Site.at(tmp_path) as site:
        hosts, where, nodes = (1, 2, 3, 4, 5), ("--cluster", site.operator), {"n1": 2, "n2": 3, "n3": 4}
        settings = "--clock", START, "--window", 10, "--every", 600
        shoal("init", *map(site.address, hosts), "--dir", site.operator, *settings, env=released)
        for number in hosts:
            site.start(number, environment=released)
        await sites.all_up(site)
        ticking = asyncio.create_task(site.tick())
        assert (await sites.shoal("nodes", "drain", "n4", *where, env=released))[0] == 0
        await asyncio.gather(*map(site.stop, hosts))
        ticking.cancel()
        for number in hosts[:4]:
            site.start(number, copy=False)
        await sites.all_up(site)
        await site.request("analyst", "GET", "/v1/allowlist")

        gone, with_member = sites.Folder(site, 5), sites.Folder(site, 1)
        assert await gone.links("n4", nodes) | await gone.links("n0", nodes) == set()
        assert "Replace and revoke: relay, analyst, admin" in shoal("nodes", "tidy", *where).stderr
        await sites.eventually(gone.members, set())
        shoal("token", "add", "ops", "--role", "admin", "--dir", site.operator, *where)
        for name in ("admin", "analyst"):
            shoal("token", "revoke", name, *where)
        clock = json.loads(await site.request("admin", "GET", "/v1/status"))["now"]
        ticking = asyncio.create_task(site.tick(clock))
        assert (await site.nodes("drain", "n0", "--keep-etcd"))[0] == 0
        ticking.cancel()
        assert await with_member.links("n0", nodes) == set()
        await sites.eventually(with_member.members, {1, 2, 3})  # after the revocation of n4 they restart in turn
        assert [token["name"] for token in shoal_json("token", "list", *where)] == ["relay", "ops"]
        with pytest.raises(Refused, match="revoked"):
            async with asyncio.timeout(sites.PATIENCE_S):
                while await site.request("analyst", "GET", "/v1/allowlist"):
                    await asyncio.sleep(0.1)


def test_a_node_that_the_release_added_gets_a_lane(tmp_path, released):
    folder, middle = tmp_path / "site", START + 450
    records = [*chatter(100), *bots(1)]
    with Ports() as ports:
        (port,) = ports.take_free(1)
        with up(folder, "--nodes", 3, "--lanes", 3, "--clock", START, env=released) as (_, old):
            answer(old, "POST", "/v1/records", json_lines(each for each in records if each["ts"] < middle).encode())
            added = {"name": "n3", "url": f"http://127.0.0.1:{port}"}
            answer(old, "POST", "/v1/nodes", added)
    config = json.loads((folder / "config" / "n0.json").read_text())
    (folder / "config" / "n3.json").write_text(json.dumps(config | added | {"port": port, "dir": str(folder / "n3")}))

    with up(folder) as (_, new):
        answer(new, "POST", "/v1/records", json_lines(records).encode())
        answer(new, "POST", "/v1/clock", {"now": END + 2})
        result = answer(new, "GET", "/v1/results/1").json()
        assert (result["messages"], member_lists(result)) == (len(records), [bot_names(0)])
        assert [window["start"] for window in result["coverage"]["windows"] if window["lane"] == 3] == [
            *range(middle, END, 150)
        ]
        assert shoal_json("verify", "--cluster", folder)["ok"]


@pytest.fixture(scope="module")
def second_release():
    return release_environment(RELEASE_0_2)


@pytest.mark.parametrize("flags", [[], ["--etcd"]], ids=["sqlite", "etcd"])
def test_late_records_of_the_second_release_count_once_beside_newer_ones(tmp_path, second_release, flags):
    """They are sealed by it, left unsealed by it, and saved after the upgrade."""
    folder, ends = tmp_path / "site", [END + 900 * period for period in range(5)]
    punctual = [*chatter(100), *bots(1)]
    late = [[sighting(f"late{turn}-{n}", START + 100 * n, f"late{turn}") for n in range(9)] for turn in range(4)]
    rename = {"ts": START, "user": "late0", "same_as": "user7"}

    def send(manifest, period, records):
        live = chatter(20, ends[period - 1], ends[period])
        answer(manifest, "POST", "/v1/records", json_lines([*live, *records, *punctual[:50]]).encode())

    def reissued(manifest, period, messages):
        answer(manifest, "POST", "/v1/clock", {"now": ends[period] + 2})
        results = (answer(manifest, "GET", f"/v1/results/{version}").json() for version in itertools.count(1))
        return next(each for each in results if (each["to"], each["messages"]) == (END, messages))

    with up(folder, "--nodes", 3, "--clock", START, *flags, env=second_release) as (_, old):
        answer(old, "POST", "/v1/records", json_lines(punctual).encode())
        reissued(old, 0, len(punctual))
        send(old, 1, [*late[0], rename])
        before = reissued(old, 1, len(punctual) + 9)
        send(old, 2, [*late[0], *late[1]])

    with up(folder) as (_, new):
        assert holds(answer(new, "GET", f"/v1/results/{before['version']}").json(), before)
        assert shoal_json("verify", "--cluster", folder, "--version", before["version"])["ok"]
        send(new, 2, [*late[1], *late[2]])
        reissued(new, 2, len(punctual) + 27)
        seals = f"/v1/seals?from={START}&to={ends[3]}"
        assert any(seal["late"] and not seal["parts"] for seal in answer(new, "GET", seals).json())
        send(new, 3, [record for some in late for record in some])
        last = reissued(new, 3, len(punctual) + 36)
        assert any(seal["parts"] for seal in answer(new, "GET", seals).json())
        assert (last["users"], member_lists(last)) == (100 + 15 + 3, [bot_names(0)])
        assert shoal_json("verify", "--cluster", folder, "--version", last["version"])["ok"]
        listed = answer(new, "GET", f"/v1/messages?from={START}&to={END}").body.splitlines()
        assert len(listed) == last["messages"]
        evidence = f"/v1/evidence?version={last['version']}&group={last['groups'][0]['id']}"
        assert answer(new, "GET", evidence).json()["samples"]
