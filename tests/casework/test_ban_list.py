"""Random crews and random casework on a real node. A small model says who is covered, and every view must agree."""

import csv
import io
import random

import pytest

from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, wait_for
from tests.support.crews import start_of
from tests.support.desk import RAFFLE, ROOMS, LongDesk, ban_list, slowly, turns
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import START

PERIODS = [*range(10), *range(9 * 96 + 1, 9 * 96 + 6)]  # all results expire in the gap


class Model:
    def __init__(self):
        self.standing, self.left_out, self.crews = {}, {}, {}
        self.changed = set()  # the ruled groups whose rows have been seen open

    def rule(self, id, verdict, shown, excepting, including):
        """Returns those who are released."""
        old, before = self.standing.get(id, (None, set()))
        self.changed.discard(id)
        still_out = self.left_out.get(id, set()) | self.out_of_others(id) & {*shown}
        self.left_out[id] = still_out - {*including} | {*excepting}
        self.standing[id] = verdict, ({*shown} | (before if old == verdict else set())) - self.left_out[id]
        return before - self.standing[id][1] if old == verdict else before

    def out_of_others(self, id):
        """All groups that share members here are kin."""
        return set().union(*(names for other, names in self.left_out.items() if other != id))

    def withdraw(self, id):
        self.changed.discard(id)
        return self.standing.pop(id)[1]

    def verdict_on(self, id, name):
        verdict, people = self.standing.get(id, ("", ()))
        return verdict if name in people else ""


def check(cluster, desk, tool, model):
    for source in ({}, {"long": "true"})[: 1 + bool(desk.get("results", long="true")["versions"])]:
        report = desk.get("report", **source)
        for group in report["groups"]:
            id, crews = group["id"], {name[:-2] for name in group["members"]}
            assert model.crews.get(id, crews) == crews, "an id has passed to strangers"
            if id not in report.get("outdated", ()):
                ruled = report.get("covers", {}).get(id, {"ruled": []})["ruled"]
                assert ruled == [name for name in group["members"] if model.verdict_on(id, name)]
        exported = cluster.request("GET", f"/v1/report?format=csv&version={report['version']}").decode()
        for row in (
            it for it in csv.DictReader(io.StringIO(exported)) if it["group"] not in report.get("outdated", ())
        ):
            assert row["verdict"] == model.verdict_on(row["group"], row["member"])
    rows = desk.rows()
    assert {id for id, row in rows.items() if row.ruled_at} == model.standing.keys()
    for id, (verdict, people) in model.standing.items():
        assert rows[id].verdict == verdict or "outdated" in rows[id].since_verdict
        assert rows[id].unseen == len({*rows[id].members} - people - model.left_out[id])
    waiting = desk.open_ids()
    assert model.changed <= waiting, "a row has closed by itself"
    model.changed = waiting & model.standing.keys()
    assert not any(name.startswith("fan") for row in desk.rows(verdict="open").values() for name in row.members)
    wait_for(lambda: ban_list(tool.taken) == model.standing, "the ban tool to have the standing lists")


def work_on(id, shown, desk, model, rng, seen_in=None):
    old, out, draw = model.standing.get(id, (None,))[0], sorted(model.left_out.get(id, set()) & {*shown}), rng.random()
    verdict = old if old and rng.random() < 0.7 else rng.choice(["coordinated", "watch", "benign"])
    if old and draw < 0.1:
        assert {*desk.withdraw_verdict(id).released} == model.withdraw(id)
    elif draw < 0.4 and not seen_in:
        assert desk.verdict_on_all(desk.reach(id), verdict, "from the queue").ruled == [id]
        model.rule(id, verdict, shown, (), ())
    elif draw < 0.85:
        excepting = rng.sample(sorted({*shown} - {*out}), rng.randrange(2))
        including = sorted({*out} - model.out_of_others(id))[: rng.randrange(2)]
        released = desk.verdict(
            id, verdict, "alone", excepting=excepting, including=including, seen_in=seen_in
        ).released
        assert {*(released or ())} == model.rule(id, verdict, shown, excepting, including)


def work_on_pools(result, desk, model, rng):
    for group in result.groups:
        if {name[:-2] for name in group.members} == {"ann", "bob"}:
            assert model.crews.setdefault(group.id, {"ann", "bob"}) == {"ann", "bob"}, "a pool has a part's id"
            work_on(group.id, group.members, desk, model, rng, result)


def until_reissued(desk, period):
    """Its late records belong to the period before, and so to the long result too if that ended an hour."""

    def has_them(**series):
        own = [it["version"] for it in desk.get("results", **series)["versions"] if it["to"] == start_of(period)]
        return desk.get(f"results/{max(own)}")["read_through"] > start_of(period)

    wait_for(has_them, "the reissue")
    if period % 4 == 0:
        wait_for(lambda: has_them(long="true"), "the long result's reissue")


def until_expired(desk, period):
    """Those of the first two hours do. A later range may have been reissued since the gap."""
    wait_for(
        lambda: not period or all(it["to"] > start_of(8) for it in desk.get("results")["versions"]),
        "the results to expire",
    )


@pytest.mark.parametrize("seed", [1, 2])
def test_reports_the_queue_exports_and_events_agree_with_a_model(seed):
    rng, model, late = random.Random(seed), Model(), []
    texts = {"ann": line_of("zork"), "bob": line_of("zork"), "cat": line_of("quux")}
    first = dict.fromkeys(texts, 0)
    with rig(1, clock=float(START)) as cluster, subscribed(cluster, *VERDICTS) as tool:
        (desk := LongDesk(cluster.directory)).add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
        for period in PERIODS:
            records = turns(period, crew_of(f"fan{period % 3}x", 15), RAFFLE, 78)
            for place, crew in enumerate([rng.choice(["ann", "bob"]), "cat"][: rng.choice([1, 2, 2])]):
                first[crew] += rng.randrange(4)
                members = crew_of(crew, 99)[first[crew] :][:18]
                stay = 11 if crew == "cat" and rng.random() < 0.25 else 18
                records += turns(period, members[:stay], texts[crew], 26 * place)
                records += turns(period, members[stay:], line_of("splinter"), 52)
            records += slowly(period, crew_of("cat", 99)[first["cat"] :][:11], line_of("drip"))
            rng.shuffle(records)
            ids, late = (
                desk.quarter(period, records[5:], late),
                records[:5] if period + 1 in PERIODS else [],
            )
            (until_reissued if period - 1 in PERIODS else until_expired)(desk, period)
            for id in dict.fromkeys(id for name, id in sorted(ids.items()) if not name.startswith("fan")):
                shown = [name for name in ids if ids[name] == id]
                model.crews.setdefault(id, {name[:-2] for name in shown})
                check(cluster, desk, tool, model)
                work_on(id, shown, desk, model, rng)
            if period % 4 == 3:
                work_on_pools(desk.result(long=True), desk, model, rng)
            elif period % 4 == 2 and period - 2 in PERIODS:
                work_on_pools(desk.query(start_of(period - 2), start_of(period + 1)), desk, model, rng)
            check(cluster, desk, tool, model)
        assert len(model.left_out) >= 3 and any(row.parts for row in desk.rows().values())
