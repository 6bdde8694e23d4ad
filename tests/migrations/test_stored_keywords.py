"""Release 0.5.0 reads links and vowel marks by other rules. No answer shows that after an upgrade."""

from urllib.parse import quote

import pytest

from tests.casework.test_lasting_verdicts import acting, start_of
from tests.migrations.asking import answer, migrated
from tests.support.cluster import json_lines, up, wait_for
from tests.support.release import RELEASE_0_5, release_environment
from tests.support.scripted import START, chatter

SCRIPTS = {
    "https://chat.example/#/#raffle:lantern.example": "weekly raffle ticket entered",
    "https://wiki.example/wiki/%D0%9C%D0%BE%D1%81%D0%BA%D0%B2%D0%B0": "please improve this article",
    "https://shop.example:443/sale_(big)": "cheap boots until sunday",
    "שָׁלוֹם": "greetings from our choir",
}
MASKED, MASKERS = "[https://good{0}.example/a?ref=chat](https://evil.example/{0})", 60


@pytest.fixture(scope="module")
def seen(tmp_path_factory):
    """What a cluster answers once it has gone on from one period of that release."""
    site, old = tmp_path_factory.mktemp("up") / "site", release_environment(RELEASE_0_5)
    seen = {"sent": dict.fromkeys(SCRIPTS, 0), "searches": [], "versions": []}

    def ask(method, path, body=None):
        return answer(manifest, method, path, body).json()

    def period(number):
        records = list(chatter(100, start_of(number), start_of(number + 1)))
        for n, each in enumerate(records[:MASKERS] if number == 1 else ()):
            each["text"] += " " + MASKED.format(n)
        for crowd, (term, words) in enumerate(SCRIPTS.items()):
            said = acting(number, [f"fan{crowd}x{n}" for n in range(15)], text=f"{words} {term}", room=f"#den{crowd}")
            records += said
            seen["sent"][term] += len(said)
        ask("POST", "/v1/records", json_lines(records).encode())
        ask("POST", "/v1/clock", {"now": start_of(number + 1) + 2})
        groups = ask("GET", f"/v1/results/{number + 1}")["groups"]
        assert len(groups) >= len(SCRIPTS)
        return groups

    def rows():
        found = ask("GET", "/v1/queue?verdict=benign")["groups"]
        return all(each["last_seen"] == start_of(3) for each in found) and found

    def of_each(path):
        return {term: ask("GET", path + quote(term)) for term in SCRIPTS}

    def look_up(versions):
        seen["versions"].append(([len(it["matches"]) for it in of_each("/v1/lookup?keyword=").values()], versions))

    with up(site, "--nodes", 1, "--clock", START, env=old) as (_, manifest):
        for term in *SCRIPTS, "evil.example":
            ask("POST", "/v1/watches", {"text": term, "reason": "ours"})
        for group in period(0):
            ask("PUT", f"/v1/verdicts/{group['id']}", {"verdict": "benign", "reason": "ours"})
    with up(site) as (_, manifest):
        migrated(manifest)
        for number in 1, 2:
            period(number)
            totals = {term: found["total"] for term, found in of_each("/v1/search?q=").items()}
            seen["searches"].append((totals, dict(seen["sent"])))
            look_up(number + 1)
            wait_for(lambda: (ask("GET", "/v1/watches")["searched_through"] or 0) >= start_of(number + 1), "watches")  # noqa: B023
        seen["changes"] = [each["since_verdict"] for each in wait_for(rows, "the queue to have the last period")]
        wait_for(lambda: not ask("GET", "/v1/watches")["unsearched"], "every window to be searched")
        seen["watched"] = {each["text"]: each["total"] for each in ask("GET", "/v1/watches")["watches"]}
        seen["cases"] = [len(each["cases"]) for each in of_each("/v1/lookup?keyword=").values()]
    return seen


def test_searches_watches_and_look_ups_find_everything_after_an_upgrade(seen):
    assert [found for found, _ in seen["searches"]] == [sent for _, sent in seen["searches"]]
    assert [found for found, _ in seen["versions"]] == [[made] * len(SCRIPTS) for _, made in seen["versions"]]
    assert {term: seen["watched"][term] for term in SCRIPTS} == seen["sent"]
    assert seen["cases"] == [1] * len(SCRIPTS)
    assert seen["changes"] == [[]] * len(SCRIPTS), "an anchor that the verdict could not keep is no new link"
    assert seen["watched"]["evil.example"] == MASKERS
