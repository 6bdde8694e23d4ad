"""What releases 0.3.0 to 0.6.0 stored and backed up, in this release. test_first_releases.py has the first two."""

import pytest

from tests.casework.test_webhooks import receiver
from tests.migrations.asking import answer, migrated
from tests.support.cluster import json_lines, shoal, shoal_json, up, wait_for
from tests.support.release import RELEASE_0_3, RELEASE_0_4, RELEASE_0_5, RELEASE_0_6, release_environment
from tests.support.scripted import END, START, bots, chatter, sighting


def publish(manifest, start, page=START):
    """The report of a period in which the bots also link to a page."""
    linking = [each | {"text": f"{each['text']} feed.example/page{page}"} for each in bots(1, start)]
    answer(manifest, "POST", "/v1/records", json_lines(chatter(100, start, start + 900) + linking).encode())
    answer(manifest, "POST", "/v1/clock", {"now": start + 902})
    return wait_for(lambda: (r := answer(manifest, "GET", "/v1/report").json())["to"] == start + 900 and r, "a result")


@pytest.mark.parametrize(
    ("founder", "commit", "flags"),
    [
        pytest.param(RELEASE_0_3, RELEASE_0_3, [], id="0.3"),
        pytest.param(RELEASE_0_4, RELEASE_0_4, ["--etcd"], id="0.4-etcd"),
        pytest.param(RELEASE_0_5, RELEASE_0_5, [], id="0.5"),
        pytest.param(RELEASE_0_4, RELEASE_0_6, [], id="0.6-unfinished-from-0.4"),
        pytest.param(RELEASE_0_5, RELEASE_0_6, ["--etcd"], id="0.6-unfinished-from-0.5-etcd"),
        pytest.param(RELEASE_0_6, RELEASE_0_6, [], id="0.6"),
    ],
)
def test_its_cluster_and_its_backup_keep_their_ids_verdicts_and_cases_and_post_nothing_again(
    tmp_path, founder, commit, flags
):
    site, copy, backup = tmp_path / "site", tmp_path / "copy", tmp_path / "backup"
    released, flags = release_environment(commit), ("--nodes", 1, "--clock", START, *flags)
    if founder != commit:
        with up(site, *flags, env=release_environment(founder)):
            flags = ()
    with receiver() as server:
        with up(site, *flags, env=released) as (_, old):
            answer(old, "POST", "/v1/webhooks", {"url": server.url})
            (group,) = publish(old, START)["groups"]
            wait_for(lambda: answer(old, "GET", "/v1/webhooks").json()[0]["through"], "the call")
            answer(old, "PUT", f"/v1/verdicts/{group['id']}", {"verdict": "benign", "reason": "a feed"})
            wait_for(lambda: answer(old, "GET", "/v1/cases").json(), "the case")
            paths = f"/v1/case?group={group['id']}&kept=true", f"/v1/messages?from={START}&to={END}"
            kept, listed = (answer(old, "GET", path) for path in paths)
            shoal("backup", "--messages", "--out", backup, "--cluster", site, env=released)
            answer(old, "POST", "/v1/records", json_lines([sighting("unsealed", END + 9)]).encode())
        shoal("restore", backup, "--dir", copy)
        posted, numbers = len(server.calls), []
        for folder in (site, copy):
            with up(folder) as (_, new):
                assert answer(new, "GET", paths[0]).json()["messages"] == kept.json()["messages"] != []
                assert sorted(answer(new, "GET", paths[1]).body.splitlines()) == sorted(listed.body.splitlines())
                if founder == RELEASE_0_6:
                    assert list(answer(new, "GET", "/v1/report").json()["verdicts"]) == [group["id"]]
                    assert answer(new, "GET", "/v1/upgrade").json()["level"] == 6
                    shoal("upgrade", "--finish", "--cluster", folder)
                migrated(new)
                report = publish(new, END, END if commit == RELEASE_0_3 else START)  # its verdicts cover a site
                since = answer(new, "GET", f"/v1/messages?from={END}&to={END + 900}").body
                assert (b'"unsealed"' in since) == (folder == site)
                assert shoal_json("verify", "--cluster", folder)["ok"]
                assert [each["id"] for each in report["groups"]] == list(report["verdicts"]) == [group["id"]]
                numbers.append(version := report["version"])
                wait_for(lambda v=version: answer(new, "GET", "/v1/webhooks").json()[0]["through"] >= v, "the webhook")
        assert len(server.calls) == posted > 0 and numbers[0] < numbers[1]


def test_a_backup_from_before_the_finish_leads_back_to_the_last_release_without_whoever_was_erased_since(tmp_path):
    site, copy, backup, last = (
        tmp_path / "site",
        tmp_path / "copy",
        tmp_path / "backup",
        release_environment(RELEASE_0_6),
    )
    with receiver() as server:
        with up(site, "--nodes", 1, "--clock", START, env=last) as (_, old):
            answer(old, "POST", "/v1/webhooks", {"url": server.url, "events": ["verdict.given", "verdict.withdrawn"]})
            (group,) = publish(old, START)["groups"]
            answer(old, "PUT", path := f"/v1/verdicts/{group['id']}", {"verdict": "coordinated", "reason": "a script"})
        with up(site) as (_, new):
            shoal("backup", "--messages", "--out", backup, "--cluster", site)
            shoal("upgrade", "--finish", "--cluster", site)
            shoal("erase", group["members"][0], "--cluster", site)
            answer(new, "PUT", path, {"verdict": "watch", "reason": "perhaps not"})
        assert "0.6.0 can start it too" in shoal("restore", backup, "--dir", copy).stderr
        with up(copy, env=last) as (_, old):
            report = answer(old, "GET", "/v1/report").json()
            assert report["verdicts"][group["id"]]["verdict"] == "coordinated"
            assert report["covers"][group["id"]]["ruled"] == report["groups"][0]["members"] == group["members"][1:]
            answer(old, "PUT", path, {"verdict": "benign", "reason": "a feed"})
            wait_for(lambda: any(each.get("verdict") == "benign" for each in server.calls), "the ban tool to be told")
