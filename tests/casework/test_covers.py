"""A verdict covers the people who were shown when it was given, whoever the group has later. On real clusters."""

import csv
import io
import json

import networkx
import pytest

import shoal as library
from shoal.ledger.sqlite.database import entries_at_rest
from tests.casework.test_kept_cases import MONTH
from tests.casework.test_lasting_verdicts import BOTS, acting, late_line, publish, rule, start_of
from tests.casework.test_webhooks import receiver
from tests.support.cluster import call, json_lines, rig, shoal, shoal_json, up, wait_for
from tests.support.decisions import with_small_tail
from tests.support.release import RELEASE_0_3, RELEASE_0_4, release_environment
from tests.support.scripted import END, START, chatter
from tests.support.shift import alias, group_of, read
from tests.support.traces import files_with

FIRST, LATER = BOTS[:11], BOTS[11:]


def cover(cluster, **source):
    (only,) = read(cluster, "/v1/report", **source)["covers"].values()
    return only


def exported(directory, *source):
    """Each member's cells about the verdict."""
    rows = csv.DictReader(io.StringIO(shoal("export", "--format", "csv", *source, "--cluster", directory).stdout))
    return {row["member"]: (row["ruled"], row["verdict"], row["reason"]) for row in rows}


def rows_for(ruled, unruled, excepted=()):
    return (
        dict.fromkeys(ruled, ("yes", "coordinated", "coordinated"))
        | dict.fromkeys(unruled, ("no", "", ""))
        | dict.fromkeys(excepted, ("excepted", "", ""))
    )


def test_members_who_come_later_or_were_left_out_are_unruled_in_every_report_export_and_event(tmp_path):
    with rig(3, clock=float(START)) as cluster, receiver() as server:
        at = "--cluster", cluster.directory
        shoal("webhook", "add", server.url, *at)
        server.status = 500  # so that the group's event is made after its verdict
        id = group_of(publish(cluster, 0, acting(0, FIRST)), BOTS[0])["id"]
        shoal("allow", FIRST[1], "--reason", "ours", *at)
        for _ in range(2):
            ruling = rule(cluster, id, "coordinated", "--except", FIRST[0].upper())
        assert len(read(cluster, f"/v1/verdicts/{id}")["rulings"]) == 1
        assert (ruling["member_list"]["members"], ruling["member_list"]["excepted"]) == (9, 1)
        shoal("allow", FIRST[1], "--remove", *at)
        assert group_of(publish(cluster, 1, acting(1, BOTS)), BOTS[0])["id"] == id

        ruled, unseen = FIRST[2:], [FIRST[1], *LATER]
        expected = {"ruled": ruled, "unruled": [FIRST[0], *unseen], "excepted": FIRST[:1], "is_known": True}
        for source in ((), ("--from", START, "--to", END + 900)):
            assert exported(cluster.directory, *source) == rows_for(ruled, unseen, FIRST[:1])
            assert shoal_json("query" if source else "groups", *source, *at)["covers"] == {id: expected}
        assert read(cluster, "/v1/case", group=id)["report"]["covers"] == {id: expected}
        assert cover(cluster, group=id, kept="true")["unruled"] == FIRST[:1]
        assert [each["id"] for each in read(cluster, "/v1/report", verdict="partial")["groups"]] == [id]
        assert "coordinated (9 of 15)" in shoal("groups", *at).stdout
        assert "does not cover 5 members, since they were not shown" in shoal("group", id, *at).stdout
        shoal("export", "--out", tmp_path / "all.graphml", *at)
        graph = networkx.read_graphml(tmp_path / "all.graphml")
        assert sorted(graph.nodes[node]["label"] for node, edge in graph[id].items() if edge["verdict"]) == ruled

        server.status = 200
        (event,) = wait_for(lambda: server.calls, "the event")
        assert (event["verdict"], event["cover"]["ruled"]) == ("coordinated", ruled)
        assert sorted(ruled + event["cover"]["unruled"]) == event["group"]["members"]

        rule(cluster, id, "coordinated", "--include", FIRST[0])
        assert cover(cluster)["ruled"] == BOTS and not read(cluster, "/v1/report", verdict="partial")["groups"]
        shoal("verdict", id, "--revert", *at)
        assert cover(cluster) == expected


def test_a_verdict_is_on_whom_the_caller_saw_and_a_slip_in_a_name_changes_nothing():
    with rig(1, clock=float(START)) as cluster:
        nicked = [
            each | {"nick": "Twin" if each["user"] in BOTS[:2] else each["user"] + "!"} for each in acting(0, BOTS)
        ]
        id, client = group_of(publish(cluster, 0, nicked), BOTS[0])["id"], library.Client(cluster.directory)
        for names, why in ((["nobody"], "is no member"), (["twin"], "has been the name of"), (BOTS, "cover nobody")):
            with pytest.raises(library.Refused, match=f"nothing was changed: .*{why}"):
                client.verdict(id, "watch", "odd", excepting=names)
        assert read(cluster, f"/v1/verdicts/{id}")["rulings"] == []

        shoal("allow", BOTS[5], "--reason", "ours", "--cluster", cluster.directory)
        seen = client.query(START, END)
        shoal("allow", BOTS[5], "--remove", "--cluster", cluster.directory)
        client.verdict(id, "watch", "odd", excepting=f"{BOTS[7]}!", seen_in=seen)
        covered = client.result().covers[id]
        assert (covered.unruled, covered.excepted) == ([BOTS[5], BOTS[7]], [BOTS[7]])

        entries = entries_at_rest(cluster.directory / "ledger.db", ["verdict/" + id])
        rulings = [each for each in cluster.call("GET", "/v1/audit").json() if each["action"] == "ruling"]
        assert "bot0" not in json.dumps(rulings) + str(entries) and '"except":1' in rulings[-1]["detail"]


def test_a_verdict_follows_renames_after_their_aliases_expire_and_never_a_freed_name():
    def renamed(name):
        return f"new-{name}" if name in BOTS[:4] else name

    with rig(3, clock=float(START), retain_s=3600) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS[:13])), BOTS[0])["id"]
        rule(cluster, id, "coordinated", "--except", BOTS[1])
        renames = [alias(new, END + 1, name) for name in BOTS[:4] for new in (renamed(name), name)]
        crew = [*map(renamed, BOTS[:13]), BOTS[0]]  # a stranger has taken the first one's name
        publish(cluster, 1, renames, acting(1, crew))
        formerly = [f"{name} (until 2026-01-01T00:15:01Z)" for name in BOTS[:4]]
        assert (cover(cluster)["unruled"], cover(cluster)["excepted"]) == ([BOTS[0], formerly[1]], [formerly[1]])
        wait_for(lambda: "new-" in str(read(cluster, "/v1/member-lists", group=id)), "the new names to be noted")

        for period in (MONTH // 900, MONTH // 900 + 1):
            publish(cluster, period)
        assert group_of(publish(cluster, period + 1, acting(period + 1, crew)), BOTS[5])["members"] == sorted(crew)
        assert exported(cluster.directory) == rows_for(crew[:13], [BOTS[0]], [renamed(BOTS[1])])


def test_a_verdict_stays_with_a_member_whom_a_late_alias_gives_another_name():
    with rig(1, clock=float(START)) as cluster:
        rule(cluster, group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"], "coordinated")
        publish(cluster, 1, [alias(BOTS[0], START, "account"), late_line(0)])
        wait_for(lambda: cluster.call("GET", "/v1/results/3").status == 200, "the reissue")
        reissue = next(each for each in read(cluster, "/v1/results")["versions"] if each["from"] == START)["version"]
        assert cover(cluster, version=reissue)["ruled"] == ["account", *BOTS[1:]]


def test_an_erased_person_leaves_the_list_which_a_backup_keeps_and_their_namesake_is_unruled(tmp_path):
    with rig(3, clock=float(START)) as cluster:
        id = group_of(publish(cluster, 0, acting(0, FIRST)), BOTS[0])["id"]
        rule(cluster, id, "coordinated", "--except", FIRST[0], FIRST[1])
        shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
        for name in (FIRST[1], FIRST[-1]):
            shoal("erase", name, "--cluster", cluster.directory)
        assert not files_with(cluster.directory, FIRST[-1])
        publish(cluster, 1, [each | {"ts": each["ts"] + 1} for each in acting(1, BOTS)])
        assert exported(cluster.directory) == rows_for(FIRST[2:-1], [FIRST[1], FIRST[-1], *LATER], FIRST[:1])
        shoal("restore", tmp_path / "backup", "--dir", tmp_path / "copy")
    with up(tmp_path / "copy"):
        assert exported(tmp_path / "copy") == rows_for(FIRST[2:-1], [], FIRST[:1])
        assert not files_with(tmp_path / "copy" / "n0", FIRST[-1])


def test_nobody_is_exported_while_the_log_cannot_be_read_and_one_dead_node_changes_nothing(tmp_path, monkeypatch):
    with_small_tail(tmp_path, monkeypatch)
    with rig(3, clock=float(START)) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"]
        cluster.kill("n2")
        rule(cluster, id, "watch")
        rule(cluster, id, "coordinated", "--except", BOTS[0])
        assert cover(cluster)["ruled"] == BOTS[1:]
        for name in ("n0", "n1"):
            cluster.kill(name)
        segments = cluster.directory.glob("*/objects/members-*")
        aside = {path: path.rename(tmp_path / str(place)) for place, path in enumerate(list(segments))}
        cluster.local.start(*cluster.names)
        for path in "report", "bans", "verdicts", f"people?name={BOTS[1]}", f"member-lists?group={id}":
            assert {cluster.call("GET", f"/v1/{path}", node=name).status for name in cluster.names} == {503}
        cluster.kill("n0")
        for path, moved in aside.items():
            moved.rename(path)
        cluster.local.start("n0")
        assert exported(cluster.directory) == rows_for(BOTS[1:], [], BOTS[:1])


@pytest.mark.parametrize("release", [RELEASE_0_3, RELEASE_0_4])
def test_a_verdict_of_an_earlier_release_covers_its_case(tmp_path, release):
    def ask(manifest, method, path, body=None):
        def look():
            answer = call(manifest["nodes"][0]["url"], method, path, token=manifest["token"], body=body)
            return answer.status not in (404, 503) and answer

        return wait_for(look, path)

    def published(manifest, period, names):
        start = start_of(period)
        ask(
            manifest,
            "POST",
            "/v1/records",
            json_lines([*chatter(100, start, start + 900), *acting(period, names)]).encode(),
        )
        ask(manifest, "POST", "/v1/clock", {"now": start + 902})
        return wait_for(lambda: (r := ask(manifest, "GET", "/v1/report").json())["to"] == start + 900 and r, "a result")

    site, old = tmp_path / "site", release_environment(release)
    verdict = {"verdict": "coordinated", "reason": "coordinated"}
    with up(site, "--nodes", 1, "--clock", START, env=old) as (_, manifest):
        path = f"/v1/verdicts/{published(manifest, 0, FIRST)['groups'][0]['id']}"
        ask(manifest, "PUT", path, verdict)
        wait_for(lambda: ask(manifest, "GET", "/v1/cases").json(), "the case")
    with up(site) as (_, manifest):
        shoal("upgrade", "--finish", "--cluster", site)
        published(manifest, 1, BOTS)
        assert exported(site) == rows_for(FIRST, LATER)
        ask(manifest, "PUT", path, verdict)
        assert exported(site) == rows_for(BOTS, [])
        shoal("verdict", path.rpartition("/")[2], "--revert", "--cluster", site)
        assert exported(site) == rows_for(FIRST, LATER)
        ask(manifest, "PUT", path, verdict | {"except": BOTS[:1]})
        assert exported(site) == rows_for(BOTS[1:], [], BOTS[:1])
