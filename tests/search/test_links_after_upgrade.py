"""Links in messages, rules and watches from before an upgrade are read as this release reads them."""

from functools import partial
from types import SimpleNamespace

import shoal as library
from tests.casework.test_lasting_verdicts import acting, start_of
from tests.support.cluster import shoal, shoal_json, up, wait_for
from tests.support.release import RELEASE_0_5, release_environment
from tests.support.scripted import START, chatter

RAFFLE, WORDS = "https://xn--bcher-kva.example/enter", "weekly raffle ticket entered"
LABEL, PAGE = "[raffle.example/enter](https://forms.example/r1)", "https://pages.example/2024抽奖"
MASKED = f"[{RAFFLE}?ref=chat](https://evil.example/login)"


def test_an_old_index_hides_no_masked_link_and_an_old_rule_holds_but_for_one(tmp_path):
    site, old = tmp_path / "site", release_environment(RELEASE_0_5)
    at, client = ("--cluster", site), library.Client(site)

    def crowd(period, text, *more):
        names = [f"fan{period}x{number}" for number in range(15)]
        records = acting(period, names, text=f"{WORDS} {text}", room="#den")
        client.request(
            "POST", "/v1/records", json=[*chatter(100, start_of(period), start_of(period + 1)), *records, *more]
        )
        client.request("POST", "/v1/clock", json={"now": start_of(period + 1) + 2})
        wait_for(lambda: client.result(wait_s=120).end == start_of(period + 1), "the result")
        result = client.result()
        assert len(result.groups) == 1
        return SimpleNamespace(result=result, messages=len(records))

    with up(site, "--nodes", 1, "--clock", START, env=old):
        rule = shoal_json("rule", "add", "--script", f"{WORDS} {RAFFLE}", "--rooms", "#den", "--reason", "ours", *at)
        labelled = shoal_json("rule", "add", "--script", f"{WORDS} {LABEL}", "--rooms", "#den", "--reason", "ours", *at)
        shoal("watch", "add", "evil.example", "--reason", "phishing", *at)
        crowd(0, RAFFLE, {"user": "ann", "id": "m", "ts": START + 5, "room": "#a", "relay": "r", "text": MASKED})
        client.request("POST", "/v1/clock", json={"now": start_of(8)})
        indexes = wait_for(lambda: list(site.rglob("segment2-*")), "the old release's index")
        assert shoal_json("search", "evil.example", "--from", START, *at)["total"] == 0
    with up(site):
        assert shoal_json("search", "evil.example", "--from", START, *at)["total"] == 1
        assert not any(path.exists() for path in indexes)
        crowd(8, RAFFLE)
        wait_for(lambda: list((client.result().by_rule or {}).values()) == [rule["id"]], "the rule to hide the crowd")
        crowd(9, LABEL)
        wait_for(lambda: list((client.result().by_rule or {}).values()) == [labelled["id"]], "the label to be allowed")
        page = shoal_json("rule", "add", "--link", PAGE, "--rooms", "#den", "--reason", "ours", *at)
        assert page["links"] == ["pages.example/2024", "pages.example/2024抽奖"] and page["has_every_link"]
        phishers = crowd(10, MASKED)
        wait_for(lambda: client.request("GET", "/v1/watches")["watches"][0]["total"] == phishers.messages, "the watch")
        assert "evil.example/login" in phishers.result.groups[0].keywords and not client.result().by_rule


def test_a_benign_verdict_covers_the_label_that_it_was_given_on_and_no_other_page(tmp_path):
    site, old = tmp_path / "site", release_environment(RELEASE_0_5)
    client = library.Client(site)

    def period(number, **texts):
        records = list(chatter(100, start_of(number), start_of(number + 1)))
        for crowd, text in texts.items():
            records += acting(number, [f"{crowd}{n}" for n in range(15)], text=text, room=f"#{crowd}")
        client.request("POST", "/v1/records", json=records)
        client.request("POST", "/v1/clock", json={"now": start_of(number + 1) + 2})
        wait_for(lambda: client.result(wait_s=120).end == start_of(number + 1), "the result")
        return {group.rooms[0]: group.id for group in client.result().groups}

    def benign():
        return {id for id, ruling in client.result().verdicts.items() if ruling.verdict == "benign"}

    def rule(id):
        client.request("PUT", f"/v1/verdicts/{id}", json={"verdict": "benign", "reason": "ours"})

    texts = {"fans": f"{WORDS} {LABEL}", "readers": f"please improve this long article {PAGE}"}
    with up(site, "--nodes", 1, "--clock", START, env=old):
        rule(fans := period(0, fans=texts["fans"])["#fans"])
    with up(site):
        rule(readers := period(1, **texts)["#readers"])
        wait_for(lambda: benign() == {fans, readers}, "the old verdict to cover the label")
        assert period(2, **texts | {"readers": texts["readers"].replace("抽奖", "赠品")})["#readers"] == readers
        assert benign() == {fans}
        rows = partial(client.request, "GET", "/v1/queue?verdict=benign")
        wait_for(lambda: [(it["id"], it["since_verdict"]) for it in rows()["groups"]] == [(fans, [])], "the queue")
