"""The ledger encrypts every value that is not known to be harmless, such as a kept case's keywords."""

import json

import pytest

from shoal.ledger.key_file import KeyFile
from tests.erasure.test_finding import publish, rule
from tests.support.cluster import call, json_lines, rig, shoal, shoal_json, up, wait_for
from tests.support.release import RELEASE_0_5, release_environment
from tests.support.scripted import END, START, bots, chatter
from tests.support.traces import files_with

WORD = "zqvictim"


def raid():
    return [*chatter(100, START, END), *(each | {"text": f"{each['text']} {WORD}"} for each in bots(1, START))]


def in_the_ledger(site):
    return [path for path in files_with(site, WORD) if path.startswith(("etcd", "ledger.db"))]


def test_a_cases_keywords_are_encrypted_and_the_case_goes_only_once_its_lost_key_is_given_up():
    with rig(1, clock=START) as cluster:
        rule(cluster, publish(cluster, START, raid()))
        wait_for(lambda: WORD in str(cluster.call("GET", "/v1/cases").json()), "the case")
        assert in_the_ledger(cluster.directory) == []

        cluster.kill("n0")
        KeyFile(folder := cluster.directory / "n0").path.unlink()
        cluster.local.start("n0")
        wait_for(lambda: "without the key" in cluster.status()["summary"], "the loss to be told")
        assert cluster.call("GET", "/v1/cases").status == 503 and any(folder.glob("objects/case-*"))
        assert cluster.call("DELETE", "/v1/lost-entries").status == 200
        wait_for(lambda: not any(folder.glob("objects/case-*")), "the case to leave the disk")


@pytest.mark.parametrize("flags", [(), ("--etcd",)], ids=["sqlite", "etcd"])
def test_the_upgrade_takes_a_cases_keywords_out_of_the_ledgers_files(tmp_path, flags):
    def ask(method, path, body=None):
        return call(manifest["nodes"][0]["url"], method, path, token=manifest["token"], body=body)

    def cases(folder):
        return shoal_json("cases", "--cluster", folder)

    site, copy, old = tmp_path / "site", tmp_path / "copy", release_environment(RELEASE_0_5)
    with up(site, "--nodes", 1, "--clock", START, *flags, env=old) as (_, manifest):
        assert ask("POST", "/v1/records", json_lines(raid()).encode()).status == 200
        assert ask("POST", "/v1/clock", {"now": END + 300}).status == 200
        wait_for(lambda: ask("GET", "/v1/results/latest").status == 200, "a result")
        group = ask("GET", "/v1/results/latest").json()["groups"][0]["id"]
        assert ask("PUT", f"/v1/verdicts/{group}", {"verdict": "coordinated", "reason": "a raid"}).status == 200
        wait_for(lambda: WORD in json.dumps(cases(site)), "the case")
        kept = cases(site)
    assert in_the_ledger(site)
    with up(site):
        shoal("upgrade", "--finish", "--cluster", site)
        assert in_the_ledger(site) == [] and cases(site) == kept
        shoal("backup", "--out", tmp_path / "backup", "--cluster", site)
    shoal("restore", tmp_path / "backup", "--dir", copy)
    with up(copy):
        assert in_the_ledger(copy) == [] and cases(copy) == kept
