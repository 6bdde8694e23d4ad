"""An analyst's desk at a cluster with the default settings: quarter hours of crews, and what she does about them."""

import random
from urllib.parse import urlencode

from shoal import Client, Refused
from tests.support.cluster import wait_for
from tests.support.crews import start_of
from tests.support.scripted import chatter, sighting

ROOMS = [f"#room{number}" for number in range(40)]
RAFFLE = "weekly raffle ticket entered https://raffle.example/enter"
PHISH = "https://phish.example/login"


def turns(period, members, text, after_s=0):
    """They post the text in eight turns, each time in any room."""
    rng = random.Random(f"{period} {text} {members}")
    return [
        sighting(
            f"{period}-{turn}-{after_s}-{name}",
            start_of(period) + 105 * turn + 10 + after_s + 8 * rng.random(),
            name,
            text,
            rng.choice(ROOMS),
        )
        for turn in range(8)
        for name in members
    ]


def slowly(period, members, text):
    """Each posts the text once an hour, which no period shows."""
    return [
        sighting(
            f"slow-{period}-{name}", start_of(period) + 60 + 210 * (at // 4), name, text, ROOMS[(7 * at + period) % 40]
        )
        for at, name in enumerate(members)
        if at % 4 == period % 4
    ]


def ban_list(events):
    """The verdict and the people that a tool holds for each group, if it goes only by the events."""
    held = {}
    for event in sorted(events, key=lambda each: each["sequence"]):
        for id in (event["group"]["id"], *event["group"]["other_ids"]):
            held.pop(id, None)
        if event["event"] == "verdict.given":
            held[event["group"]["id"]] = event["verdict"], set(event["group"]["members"])
    return held


class Desk(Client):
    varies_chatter = False  # chatter that repeats itself has groups too, after some hours

    def get(self, path, **asked):
        return self.request("GET", f"/v1/{path}?{urlencode(asked, doseq=True)}")

    def quarter(self, period, *records, steps=1):
        """Waits for its result, and for any long result that ends with it. Returns the id of each member's group."""
        start, end = start_of(period), start_of(period + 1)
        self.request("POST", "/v1/clock", json={"now": start + 3})
        talk = chatter(300, start, end, period * self.varies_chatter)
        self.request("POST", "/v1/records", json=[*talk, *(it for some in records for it in some)])
        for step in range(1, steps + 1):
            self.request("POST", "/v1/clock", json={"now": (until := start + (end - start) * step // steps) + 3})
            result = self.ending("latest", until)
        if period % 4 == 3:
            self.ending("long", end)
        return {name: group["id"] for group in result["groups"] for name in group["members"]}

    def ending(self, series, end):
        def look():
            try:
                return (result := self.get(f"results/{series}"))["to"] == end and result
            except Refused as refusal:
                assert refusal.status == 404

        return wait_for(look, f"the {series} result")

    def rows(self, **asked):
        return {row.id: row for row in self.queue(full=True, **asked).groups}

    def open_ids(self):
        return set(self.rows(verdict="open"))

    def until_told(self):
        version = self.get("results", limit=1)["versions"][0]["version"]
        wait_for(
            lambda: all(it["through"] >= version and not it["waiting"] for it in self.get("webhooks")), "the calls"
        )


class LongDesk(Desk):
    varies_chatter = True
