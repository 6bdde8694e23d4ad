"""What analysts decided about a group follows it from a stop-gap id back to its own."""

import csv
import io

from tests.support.browser import browser_page, cells, look_up
from tests.support.cluster import rig, shoal, shoal_json
from tests.support.scripted import END, START, bot_names
from tests.support.shift import group_of, period, read

BOT = bot_names(1)[5]


def publish(cluster, start):
    """The id that the period's result gives the bots."""
    cluster.save(period(start))
    cluster.close_through(start + 900)
    return group_of(cluster.latest(lambda result: result["to"] == start + 900), BOT)["id"]


def restart_with(cluster, moves):
    for name in cluster.names:
        cluster.kill(name)
    for source, target in moves():
        source.rename(target)
    cluster.local.start(*cluster.names)


def test_a_verdict_on_a_stop_gap_id_follows_the_group(tmp_path):
    with rig(3, clock=float(START)) as cluster:
        at, aside = ("--cluster", cluster.directory), {}

        def hide():
            for number, path in enumerate(
                path for kind in ("result", "groups") for path in cluster.directory.glob(f"n*/objects/{kind}-*")
            ):
                aside[tmp_path / str(number)] = path
            return [(path, hidden) for hidden, path in aside.items()]

        def reasons(**source):
            return {
                id: each["reason"] for id, each in read(cluster, "/v1/report", **source).get("verdicts", {}).items()
            }

        own = publish(cluster, START)
        restart_with(cluster, hide)
        unseen = cluster.call("PUT", f"/v1/verdicts/{own}", {"verdict": "watch", "reason": "odd"})
        assert unseen.status == 503  # nobody knows whom it would be on
        stop_gap = publish(cluster, END)
        assert stop_gap != own
        shoal("verdict", stop_gap, "coordinated", "--reason", "one text", *at)

        restart_with(cluster, aside.items)
        cluster.query(END, END + 900)
        assert reasons(**{"from": END, "to": END + 900}) == {own: "one text"}
        assert publish(cluster, END + 900) == own
        assert [reasons(version=v) for v in (1, 2, 3)] == [{id: "one text"} for id in (own, stop_gap, own)]
        assert shoal_json("query", "--from", END, "--to", END + 900, *at)["verdicts"][own]["reason"] == "one text"
        rows = csv.DictReader(io.StringIO(shoal("export", "--group", own, "--format", "csv", *at).stdout))
        assert {row["verdict"] for row in rows} == {"coordinated"}
        for id in own, stop_gap:
            assert shoal_json("group", id, *at)["evidence"]["group"] == own
            matches = read(cluster, "/v1/lookup", "n1", group=id)["matches"]
            assert [(m["result"]["version"], m["group"]) for m in matches] == [(3, own), (2, stop_gap), (1, own)]
            assert [ruling["reason"] for ruling in shoal_json("verdict", id, *at)["rulings"]] == ["one text"]

        assert stop_gap not in shoal("verdict", *at).stdout
        assert shoal("lookup", "--user", BOT, *at).stdout.startswith("1 group in")
        with browser_page() as page:
            page.goto(f"{cluster.url('n0')}/#/decisions?token={cluster.local.tokens['analyst']}")
            assert [row[0] for row in cells(page.locator("tbody tr"))] == [own]
            look_up(page, "group", stop_gap)
            assert [row[2] for row in cells(page.locator("tbody").first.locator("tr"))] == [own] * 3

        shoal("verdict", stop_gap, "benign", "--reason", "from an old page", *at)
        assert reasons() == {own: "from an old page"}
        shoal("verdict", own, "--undo", *at)
        assert [reasons(version=v) for v in (1, 2, 3)] == [{}] * 3
