"""What releases 0.3.0 to 0.5.0 stored and backed up, in this release. test_upgrade.py has the two before them."""

import pytest

from tests.casework.test_webhooks import receiver
from tests.cluster.test_upgrade import answer
from tests.support.cluster import json_lines, shoal, shoal_json, up, wait_for
from tests.support.release import RELEASE_0_3, RELEASE_0_4, RELEASE_0_5, release_environment, require_release
from tests.support.scripted import END, START, bots, chatter, sighting


@pytest.fixture(scope="module", params=[RELEASE_0_3, RELEASE_0_4, RELEASE_0_5], ids=["0.3", "0.4", "0.5"])
def commit(request):
    require_release(request.param)
    return request.param


@pytest.fixture(scope="module")
def released(commit, tmp_path_factory):
    return release_environment(tmp_path_factory.mktemp("released"), commit)


def publish(manifest, start, page=START):
    """The report of a period in which the bots also link to a page."""
    linking = [each | {"text": f"{each['text']} feed.example/page{page}"} for each in bots(1, start)]
    answer(manifest, "POST", "/v1/records", json_lines(chatter(100, start, start + 900) + linking).encode())
    answer(manifest, "POST", "/v1/clock", {"now": start + 902})
    return wait_for(lambda: (r := answer(manifest, "GET", "/v1/report").json())["to"] == start + 900 and r, "a result")


@pytest.mark.parametrize("flags", [[], ["--etcd"]], ids=["sqlite", "etcd"])
def test_its_cluster_and_its_backup_keep_their_ids_verdicts_and_cases_and_post_nothing_again(
    tmp_path, commit, released, flags
):
    site, copy, backup = tmp_path / "site", tmp_path / "copy", tmp_path / "backup"
    with receiver() as server:
        with up(site, "--nodes", 1, "--clock", START, *flags, env=released) as (_, old):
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
                assert answer(new, "GET", "/v1/upgrade").json()["level"] == (5 if commit == RELEASE_0_5 else 4)
                answer(new, "POST", "/v1/upgrade")
                report = publish(new, END, END if commit == RELEASE_0_3 else START)  # its verdicts cover a site
                since = answer(new, "GET", f"/v1/messages?from={END}&to={END + 900}").body
                assert (b'"unsealed"' in since) == (folder == site)
                assert shoal_json("verify", "--cluster", folder)["ok"]
                assert [each["id"] for each in report["groups"]] == list(report["verdicts"]) == [group["id"]]
                numbers.append(version := report["version"])
                wait_for(lambda v=version: answer(new, "GET", "/v1/webhooks").json()[0]["through"] >= v, "the webhook")
        assert len(server.calls) == posted > 0 and numbers[0] < numbers[1]
