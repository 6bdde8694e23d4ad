"""The queue on a running cluster, through the command, Python and HTTP."""

import contextlib
import csv
import io
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
import zstandard

from shoal import Client, Refused
from shoal.ledger.sqlite.database import entries_at_rest
from shoal.refresh.groups.hashes import hashes_of
from shoal.refresh.groups.index import IndexBlock
from shoal.refresh.groups.volume import Volume
from tests.casework.test_kept_cases import MONTH
from tests.migrations.asking import answer
from tests.support.cluster import rig, shoal, shoal_json, up, wait_for
from tests.support.crews import names_of, posting, publish, start_of
from tests.support.release import RELEASE_0_4, release_environment
from tests.support.scripted import START, chatter
from tests.support.shift import read

SCAM = "claim free coins today https://coins.example/win"


def rows(cluster, node="n0", **filters):
    return {row["id"]: row for row in read(cluster, "/v1/queue", node, **filters)["groups"]}


def files(cluster):
    return json.loads(entries_at_rest(cluster.directory / "ledger.db", ["groups"]).get("groups", "{}"))


def until_filed(cluster):
    wait_for(lambda: files(cluster).get("filed", [0])[0] >= cluster.latest()["version"], "the filing")


def kinds_with(cluster, name):
    """The kinds of object that have the name, or its hash, on any disk."""
    kinds, hashes = set(), hashes_of([name])
    for path in cluster.directory.glob("n*/objects/[gi]*-*-*-*"):
        with contextlib.suppress(FileNotFoundError):
            if path.name.startswith("groups-"):
                volume = msgspec.msgpack.decode(path.read_bytes(), type=Volume)
                has_it = volume.naming(hashes) or any(
                    name.encode() in zstandard.decompress(each) for each in volume.bodies
                )
            else:
                has_it = msgspec.msgpack.decode(path.read_bytes(), type=IndexBlock).holding(hashes)
            kinds |= {path.name.partition("-")[0]} if has_it else set()
    return kinds


def test_the_queue_has_every_group_and_says_what_has_changed():
    with rig(4, clock=float(START)) as cluster:
        client, at = Client(cluster.directory), ("--cluster", cluster.directory)
        assert shoal_json("queue", *at)["groups"] == []
        ids = publish(cluster, 0, posting(0, "scam", SCAM), posting(0, "same"), posting(0, "fans"), posting(0, "back"))
        client.verdict(ids["scam"], "coordinated", "a known link")
        client.verdict(ids["fans"], "benign", "a club")
        client.verdict(ids["back"], "watch", "odd")
        publish(cluster, 1, posting(1, "same"), posting(1, "fans"))
        taken_over = posting(2, "fans", "fansworda fanswordb fanswordc fanswordd evil.example/x")
        ids |= publish(
            cluster, 2, posting(2, "same"), taken_over, posting(2, "back", size=15), posting(2, "anew", SCAM)
        )

        for node in cluster.names:
            found = {crew: rows(cluster, node, full="true")[id] for crew, id in ids.items()}
            assert {crew: (row["verdict"], row["changes"], row["since_verdict"]) for crew, row in found.items()} == {
                "scam": ("coordinated", ["new"], []),
                "same": (None, [], []),
                "fans": (None, ["new_link"], ["outdated", "new_link"]),
                "back": ("watch", ["returned", "grown"], ["returned", "grown"]),
                "anew": (None, ["new"], []),
            }
            until_filed(cluster)
        assert (found["back"]["members"], found["back"]["unseen"]) == (names_of("back", 15), 3)
        assert (found["back"]["first_seen"], found["back"]["last_seen"]) == (start_of(1), start_of(3))
        (related,) = (each for row in found.values() for each in row["related"])
        assert found["anew"]["related"] == [related]
        assert (related["id"], related["verdict"], related["links"]) == (
            ids["scam"],
            "coordinated",
            ["coins.example/win"],
        )
        assert ids["anew"] not in read(cluster, "/v1/report")["verdicts"]

        def crews(*flags):
            listed = {row["id"] for row in shoal_json("queue", *flags, *at)["groups"]}
            return {crew for crew, id in ids.items() if id in listed}

        assert crews("--since", start_of(2)) == {"fans", "back", "anew"}
        assert crews("--verdict", "none") == {"same", "fans", "anew"}
        assert crews("--verdict", "open") == {"same", "fans", "anew", "back"}
        assert crews("--keyword", "coins.example") == {"scam", "anew"}
        assert crews("--sort", "size", "--limit", 1) == crews("--min-size", 13) == {"back"}
        assert all(id in shoal("queue", *at).stdout for id in ids.values())
        (day,) = csv.DictReader(io.StringIO(shoal("queue", "--days", "--csv", *at).stdout))
        assert day == {"day": "2026-01-01", "none": "3", "coordinated": "1", "watch": "1", "benign": "0", "hidden": "0"}
        exported = {row["id"]: row for row in csv.DictReader(io.StringIO(shoal("queue", "--csv", *at).stdout))}
        assert exported[ids["anew"]]["related"] == f"{ids['scam']}:coordinated"

        shoal("allow", *names_of("same"), *names_of("back", 15)[12:], "--reason", "ours", *at)
        shoal("verdict", ids["scam"], "--undo", *at)
        page = client.queue(verdict="open")
        assert ({row.id for row in page.groups}, page.allowlisted) == ({*ids.values()} - {ids["same"]}, 1)
        (back,) = client.queue(verdict="watch", full=True).groups
        assert (back.size, back.members, back.unseen) == (12, names_of("back"), 0)


def test_claims_and_verdicts_on_many_groups():
    with rig(3, clock=float(START)) as cluster:
        admin, at = Client(cluster.directory), ("--cluster", cluster.directory)
        crews = "ann", "bob", "cat", "dan", "eve"
        ids = publish(cluster, 0, *(posting(0, crew) for crew in crews))
        ann, bob, cat, dan, eve = (ids[crew] for crew in crews)

        def claim(role, node):
            return cluster.call("POST", "/v1/claims", {"groups": [ann]}, role=role, node=node).status

        with ThreadPoolExecutor(2) as threads:
            assert sorted(threads.map(claim, ("analyst", "admin"), ("n1", "n2"))) == [200, 409]
        assert cluster.call("POST", "/v1/claims", {"groups": [ann], "take_over": True}, role="analyst").status == 200
        for refused in (lambda: admin.claim(bob, ann), lambda: admin.release(ann), lambda: admin.claim("g-0")):
            with pytest.raises(Refused, match="nothing was changed"):
                refused()
        shoal("queue", "claim", bob, eve, *at)
        shoal("queue", "release", eve, *at)
        assert [row.id for name in ("analyst", "admin") for row in admin.queue(assignee=name).groups] == [ann, bob]

        admin.verdict(bob, "watch", "odd", excepting="bob00")
        reach = admin.reach(ann, bob, cat, dan, eve)
        assert (reach.people, reach.groups[1].left_out) == (60, ["bob00"])
        publish(cluster, 1, posting(1, "eve", size=15))
        cluster.call("PUT", f"/v1/verdicts/{cat}", {"verdict": "benign", "reason": "fans"}, role="analyst")
        shoal("allow", "dan00", "--reason", "ours", *at)
        for _ in ("first", "again"):
            outcome = admin.verdict_on_all(reach, "coordinated", "one scam")
            assert (sorted(outcome.ruled), outcome.refused.keys()) == (sorted([bob, eve]), {ann, cat, dan})
        assert (
            "claimed" in outcome.refused[ann] and "benign" in outcome.refused[cat] and "members" in outcome.refused[dan]
        )
        assert read(cluster, "/v1/report")["covers"][eve]["ruled"] == names_of("eve")
        assert read(cluster, "/v1/report", version=1)["covers"][bob]["ruled"] == names_of("bob")
        assert [(rows(cluster)[id]["unseen"], rows(cluster)[id]["assignee"]) for id in (bob, eve)] == [
            (0, None),
            (3, None),
        ]
        wait_for(lambda: {each["group"] for each in read(cluster, "/v1/cases")} == {bob, cat, eve}, "the cases")

        command = "queue", "watch", dan, eve, "--reason", "look again", *at
        assert "26 accounts in 2 groups" in shoal(*command, status=1).stderr and not rows(cluster, verdict="watch")
        shoal(*command, "--yes")
        assert rows(cluster, verdict="watch").keys() == {dan, eve}
        whole = read(cluster, "/v1/reach", group=[dan]) | {"verdict": "benign", "reason": "fans"}
        assert cluster.call("POST", "/v1/verdicts", whole).status == 400
        del whole["people"]
        assert cluster.call("POST", "/v1/verdicts", whole).json()["ruled"] == [dan]
        assert dan in (log := shoal("audit", "--json", *at).stdout) and "dan01" not in log


def test_expiry_erasure_a_restore_and_the_loss_of_every_copy_reach_the_records(tmp_path):
    with rig(3, clock=float(START), retain_s=3600) as cluster:
        client, late = Client(cluster.directory), MONTH // 900
        ids = publish(cluster, 0, posting(0, "scam", SCAM), posting(0, "idle"))
        client.verdict(ids["scam"], "coordinated", "a known link")
        client.erase("scam03")
        assert rows(cluster, full="true")[ids["scam"]]["members"] == (left := sorted({*names_of("scam")} - {"scam03"}))
        assert kinds_with(cluster, "scam04") == {"groups", "index"} and "groups" not in kinds_with(cluster, "scam03")
        wait_for(lambda: not kinds_with(cluster, "scam03"), "the hash to leave the index")
        ids |= publish(cluster, late, posting(late, "anew", SCAM))
        wait_for(lambda: rows(cluster).keys() == {ids["scam"], ids["anew"]}, "the first version to expire")
        until_filed(cluster)
        wait_for(lambda: not kinds_with(cluster, "idle00"), "the expired group to leave the disks")
        client.claim(ids["anew"])
        before = rows(cluster, full="true")
        assert (before[ids["scam"]]["version"], before[ids["scam"]]["members"]) == (None, left)
        assert [each["verdict"] for each in before[ids["anew"]]["related"]] == ["coordinated"]
        assert client.reach(ids["scam"]).groups[0].members == left
        shoal("backup", "--cluster", cluster.directory, "--out", tmp_path / "backup")

        for name in cluster.names:
            cluster.kill(name)
        for kind in ("groups", "index"):
            for path in cluster.directory.glob(f"n*/objects/{kind}-*"):
                path.unlink()
        cluster.local.start(*cluster.names)
        wait_for(lambda: cluster.status()["healthy"], "the records to be made again")
        verdicts = {id: row["verdict"] for id, row in before.items()}
        wait_for(lambda: {id: row["verdict"] for id, row in rows(cluster).items()} == verdicts, "the ruled group")
        assert (
            publish(cluster, late + 1, posting(late + 1, "scam", "other words this time round"))["scam"] == ids["scam"]
        )

    shoal("restore", tmp_path / "backup", "--dir", tmp_path / "site", "--nodes", 4)
    shutil.rmtree(tmp_path / "backup")
    with up(tmp_path / "site"):
        assert {
            row["id"]: row for row in shoal_json("queue", "--full", "--cluster", tmp_path / "site")["groups"]
        } == before


def test_the_upgrade_carries_every_id_and_verdict_over(tmp_path):
    folder, client = tmp_path / "site", Client(tmp_path / "site")

    def published(period, *records):
        client.send(
            [*chatter(200, start_of(period), start_of(period + 1)), *(each for some in records for each in some)]
        )
        client.request("POST", "/v1/clock", json={"now": start_of(period + 1) + 2})
        groups = answer(manifest, "GET", f"/v1/results/{period + 1}").json()["groups"]
        return {group["members"][0][:-2]: group["id"] for group in groups}

    with up(folder, "--nodes", 3, "--clock", START, env=release_environment(RELEASE_0_4)) as (_, manifest):
        ids = published(0, posting(0, "scam", SCAM), posting(0, "idle"))
        answer(manifest, "PUT", f"/v1/verdicts/{ids['scam']}", {"verdict": "coordinated", "reason": "a known link"})
    with up(folder) as (_, manifest):
        ids |= published(1, posting(1, "late"))
        shoal("upgrade", "--finish", "--cluster", folder)
        verdicts = dict.fromkeys(ids.values()) | {ids["scam"]: "coordinated"}
        assert {row.id: row.verdict for row in client.queue().groups} == verdicts
        wait_for(lambda: all(row.score and row.rooms for row in client.queue().groups), "the old versions to be read")
        assert published(2, *(posting(2, crew) for crew in ids)) == ids
        assert [(row.first_seen, row.unseen) for row in client.queue(verdict="coordinated").groups] == [
            (start_of(1), 0)
        ]


def test_results_go_on_without_a_third_of_the_nodes_that_has_every_record():
    with rig(9, clock=float(START)) as cluster:
        ids = publish(cluster, 0, posting(0, "scam", SCAM))
        Client(cluster.directory).verdict(ids["scam"], "coordinated", "a known link")
        ids |= publish(cluster, late := MONTH // 900, posting(late, "same"))
        wait_for(lambda: rows(cluster)[ids["scam"]]["version"] is None, "the ruled group's version to expire")
        keepers = wait_for(lambda: len(names := files(cluster)["holders"]) == 3 and names, "three copies")
        for name in keepers:
            cluster.kill(name)
        wait_for(lambda: sum(each["state"] == "down" for each in cluster.status()["nodes"]) == 3, "their absence")

        meanwhile = publish(cluster, late + 4, posting(late + 4, "same"), posting(late + 4, "scam", SCAM))
        assert meanwhile == ids
        assert cluster.call("GET", "/v1/queue").status == 503
        assert [each["group"] for each in read(cluster, "/v1/lookup", user="same00")["matches"]] == [ids["same"]] * 2

        cluster.local.start(*keepers)
        found = {id: (row["verdict"], row["last_seen"]) for id, row in rows(cluster).items()}
        assert found == {ids["scam"]: ("coordinated", start_of(late + 5)), ids["same"]: (None, start_of(late + 5))}
        assert read(cluster, "/v1/report")["verdicts"][meanwhile["scam"]]["verdict"] == "coordinated"
