"""The messages of people who are in no reported group reach only the roles that may search."""

import json
import random
import re
from pathlib import Path
from urllib.parse import urlencode

from tests.support.cluster import call, rig, shoal, shoal_json
from tests.support.scripted import END, START, bots, chatter, sighting

PATHS = json.loads((Path(__file__).parents[2] / "docs" / "openapi.json").read_text())["paths"]
WORDS = ["ward", "nurse", "visit", "scan", "tablets", "doctor", "parking"]
ROOMS = ["#family", *(f"#room{number}" for number in range(20))]
PRIVATE = b"ward, nurse"  # no keyword has a comma, so only a message can show this


def family():
    rng = random.Random(0)
    texts = (", ".join([PRIVATE.decode(), *rng.sample(WORDS[2:], 2)]) for _ in range(30))
    return [
        sighting(f"f{turn}", START + 890 * rng.random(), f"relative{turn % 3}", text, "#family")
        for turn, text in enumerate(texts)
    ]


def reads(group):
    """Every call that reads, with each set of parameters that could lead it to the group."""
    query = {"from": START, "to": END, "room": ROOMS}
    ways = {}, {"kept": "true"}, query, query | {"kept": "true"}
    extras = {}, {"group": group}, {"group": group, "member": "relative0"}, {"group": group, "format": "csv"}
    asked = [way | extra for way in ways for extra in extras]
    asked += [{"user": "relative0"}, {"name": "relative0"}, {"room": "#family", "ts": START + 400}, {"full": "true"}]
    for path in (re.sub(r"\{group\}", group, path) for path, methods in PATHS.items() if "get" in methods):
        yield from (f"{re.sub('[{].*[}]', '1', path)}?{urlencode(each, doseq=True)}" for each in asked)


def test_no_call_gives_a_lesser_role_the_messages_of_a_conversation(monkeypatch):
    with rig(3, clock=START, lanes=3) as cluster:
        where = "--cluster", cluster.directory
        cluster.save([*chatter(200), *bots(1), *family()])
        cluster.close_through(END)
        cluster.latest()
        groups = {each["members"][0]: each for each in cluster.query(START, END, rooms=ROOMS)["groups"]}
        talk, crew = groups["relative0"], groups["bot0x0"]
        assert talk["pattern"] == "conversation" != crew["pattern"]
        source = urlencode({"from": START, "to": END, "room": ROOMS}, doseq=True)
        ruling = {"verdict": "watch", "reason": "this keeps a case"}
        assert cluster.call("PUT", f"/v1/verdicts/{talk['id']}?{source}", ruling, role="analyst").status == 200
        investigator = shoal_json("token", "add", "ivy", "--role", "investigator", *where)["token"]

        def showing(token):
            answers = ((path, call(cluster.url("n0"), "GET", path, token=token)) for path in reads(talk["id"]))
            return {path.partition("?")[0] for path, answer in answers if PRIVATE in answer.body}

        with_messages = "case", "evidence", "search", "conversation", "account", "account/leads", "people/evidence"
        assert showing(investigator) == {f"/v1/{path}" for path in with_messages}
        assert [showing(cluster.local.tokens[role]) for role in ("analyst", "metrics", "relay")] == [set()] * 3
        assert cluster.call("GET", f"/v1/case?{source}&group={crew['id']}", role="analyst").json()["messages"]

        monkeypatch.setenv("SHOAL_TOKEN", cluster.local.tokens["analyst"])
        shown = shoal("group", talk["id"], "--kept", *where).stdout
        assert "relative2" in shown and "investigator" in shown and PRIVATE.decode() not in shown
