"""Release 0.6.0 reads a link in one way, and its records lack what rules decided. Neither shows in an answer."""

from contextlib import ExitStack
from urllib.parse import quote

import psutil

from shoal.casework.order_book import LANE
from tests.migrations.asking import answer
from tests.migrations.test_rolling import stop
from tests.support.campaigns import crew_of
from tests.support.cluster import SHOAL, json_lines, shoal_json, up, wait_for
from tests.support.crews import start_of
from tests.support.desk import PHISH, RAFFLE, ROOMS, turns
from tests.support.release import RELEASE_0_6, release_environment
from tests.support.scripted import START, chatter

QUIZ, WRAPPED = "daily quiz answer submitted https://quiz.example/play", 40
FIRST, SECOND, LAST = ((LANE + turn) % 3 for turn in range(3))
"""The order in which the nodes look after the watches. One of 0.6.0 would read each link in one way only."""
FANS, ROGUES = crew_of("fan", 15), crew_of("rogue", 15)


def test_rules_searches_watches_and_look_ups_are_right_through_an_upgrade(tmp_path):
    def ask(path, body=None):
        first_upgraded = manifest | {"nodes": manifest["nodes"][FIRST:]}
        return answer(first_upgraded, "POST" if body else "GET", f"/v1/{path}", body).json()

    def period(number, added=""):
        talk = list(chatter(200, start_of(number), start_of(number + 1), number))
        for n, each in enumerate(talk[:WRAPPED]):
            each["text"] += f" https://out{n}.example/go?u={quote(f'https://evil.example/{number}x{n}', safe='')}"
        crowds = *turns(number, FANS, RAFFLE), *turns(number, ROGUES, f"{QUIZ} {added}", 52)
        ask("records", json_lines([*talk, *crowds]).encode())
        ask("clock", {"now": start_of(number + 1) + 2})
        wait_for(lambda: ask("results/latest")["to"] == start_of(number + 1), "the result")

    def upgrade(*numbers):
        for number in numbers:
            (old := psutil.Process(manifest["nodes"][number]["pid"])).terminate()
            old.wait()
            node = stack.enter_context(psutil.Popen([*SHOAL, *manifest["nodes"][number]["argv"][-3:]]))
            stack.callback(stop, node)
            wait_for(lambda: shoal_json("status", "--cluster", site)["healthy"], "the node to catch up")

    def hidden():
        return {row["members"][0]: bool(row["rule"]) for row in ask("queue?full=true")["groups"] if row["size"] == 15}

    def watches_through(end):
        def look():
            listed = ask("watches")
            return listed["searched_through"] == end and not listed["unsearched"] and listed["watches"]

        return wait_for(look, "the watch")

    def check(periods):
        wait_for(lambda: hidden() == {min(FANS): True, min(ROGUES): False}, "only the fans to be hidden")
        assert ask("search?q=evil.example")["total"] == periods * WRAPPED
        assert len(ask("lookup?keyword=raffle.example")["matches"]) == periods

    site = tmp_path / "site"
    with (
        up(site, "--nodes", 3, "--clock", START, env=release_environment(RELEASE_0_6)) as (_, manifest),
        ExitStack() as stack,
    ):
        for script in RAFFLE, QUIZ:
            ask("rules", {"scripts": [script], "rooms": ROOMS, "reason": "ours"})
        period(0, PHISH)
        assert ask("search?q=evil.example")["total"] == 0
        upgrade(FIRST)
        check(1)
        ask("watches", {"text": "evil[.]example", "reason": "phishing"})
        upgrade(SECOND)
        period(1)
        assert watches_through(start_of(2))[0]["total"] == WRAPPED
        check(2)
        upgrade(LAST)
        shoal_json("upgrade", "--finish", "--cluster", site)
        period(2)
        check(3)
        assert watches_through(start_of(3))[0]["total"] == 2 * WRAPPED
