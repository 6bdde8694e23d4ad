"""What release 0.4.0 would misread waits for the upgrade to be finished."""

from types import SimpleNamespace

import shoal as library
from tests.casework.test_lasting_verdicts import BOTS, acting, start_of
from tests.casework.test_webhooks import receiver
from tests.support.cluster import shoal, shoal_json, up, wait_for
from tests.support.events import VERDICTS, subscribed
from tests.support.release import RELEASE_0_4, release_environment, require_release
from tests.support.scripted import START, chatter


def test_a_plain_webhook_can_go_back_and_an_old_verdicts_withdrawal_has_its_members(tmp_path):
    require_release(RELEASE_0_4)
    site, old = tmp_path / "site", release_environment(tmp_path / "old", RELEASE_0_4)
    at, client = ("--cluster", site), library.Client(site)
    with receiver() as plain:
        with up(site, "--nodes", 1, "--clock", START, env=old):
            pass
        with up(site):
            for command in (
                ("webhook", "add", plain.url, "--events", *VERDICTS),
                ("webhook", "add", plain.url, "--format", "slack"),
                ("token", "add", "ivy", "--role", "investigator"),
                ("watch", "add", "nitro", "--reason", "odd"),
                ("rule", "add", "--script", "good game", "--rooms", "#a", "--reason", "ours"),
            ):
                assert "only after `shoal upgrade --finish`" in shoal(*command, *at, status=1).stderr
            assert shoal_json("webhook", "add", plain.url, *at)["secret"] is None
        with up(site, env=old):
            client.request("POST", "/v1/records", json=[*chatter(100), *acting(0, BOTS)])
            client.request("POST", "/v1/clock", json={"now": start_of(1) + 2})
            id = wait_for(lambda: plain.calls, "the old release's call")[0]["group"]["id"]
            client.verdict(id, "coordinated", "spam")
            wait_for(lambda: client.request("GET", "/v1/cases"), "the case")
        with up(site):
            shoal("upgrade", "--finish", *at)
            assert client.add_webhook(plain.url).secret.startswith("whsec_")
            with subscribed(SimpleNamespace(directory=site), *VERDICTS) as bans:
                client.withdraw_verdict(id)
                (event,) = bans.distinct(1)
    assert (event["event"], event["group"]["members"]) == ("verdict.withdrawn", BOTS)
