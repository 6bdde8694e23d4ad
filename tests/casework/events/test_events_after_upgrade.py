"""The webhooks and verdicts of release 0.4.0, which had no events of verdicts."""

from types import SimpleNamespace

import shoal as library
from tests.casework.test_lasting_verdicts import BOTS, acting, start_of
from tests.casework.test_webhooks import receiver
from tests.support.cluster import shoal, up, wait_for
from tests.support.events import VERDICTS, subscribed
from tests.support.release import RELEASE_0_4, release_environment
from tests.support.scripted import START, chatter


def test_an_old_webhook_can_get_a_secret_and_an_old_verdicts_withdrawal_has_its_members(tmp_path):
    site, old = tmp_path / "site", release_environment(RELEASE_0_4)
    at, client = ("--cluster", site), library.Client(site)
    with receiver() as plain:
        with up(site, "--nodes", 1, "--clock", START, env=old):
            shoal("webhook", "add", plain.url, *at, env=old)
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
