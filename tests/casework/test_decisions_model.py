"""Random crews and random casework on a real cluster. A small model says who is covered, and every view must agree."""

import contextlib
import csv
import io
import itertools
import random
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import urlencode
from uuid import uuid4

import pytest

from shoal.deploy.local import cluster as local
from tests.support.cluster import GaveUp, Rig, call, shoal, wait_for
from tests.support.crews import start_of
from tests.support.decision_model import Act, banned_in, covers_of
from tests.support.desk import RAFFLE, ROOMS, LongDesk
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import START
from tests.support.town import Town

BEFORE_RESTORE, AFTER_RESTORE = range(6), [*range(6, 9), *range(9 * 96 + 1, 9 * 96 + 5)]  # all expires in the gap
IN_THE_GAP = range(7 * 96 + 12, 8 * 96 - 4)  # over a week after the first periods, and over a day before the last


def differences(*both):
    """Between two sets of covers, each with the side that has it."""
    ours, theirs = (
        {(id, verdict, person) for id, (verdict, people) in each.items() for person in ("", *people)} for each in both
    )
    return sorted(("shown", *each) for each in ours - theirs) + sorted(("model", *each) for each in theirs - ours)


class Office:
    """The analysts, their ban tool and the model's history."""

    def __init__(self, rng, town, tool):
        self.rng, self.town, self.tool = rng, town, tool
        self.history, self.crews, self.late = [], {}, []
        self.loaded = {"position": 0, "ids": set(), "lists": {}}
        self.texts = defaultdict(set)  # all that each person has posted
        self.reopened = {}  # the ruled groups whose rows were open, each with the length of the history by then

    def move_to(self, cluster):
        self.cluster, self.desk, self.judged = cluster, LongDesk(cluster.directory), set()

    def covers(self, *more):
        return covers_of([*self.history, *more], self.town.id_of)

    def call(self, method, path, body=None, node=None, **asked):
        """A call that gets 503 may have taken effect, so it is repeated with its key, as the client's are."""
        node, path = node or self.rng.choice(self.cluster.names), f"/v1/{path}?{urlencode(asked)}"
        sent = {"token": self.cluster.local.tokens["admin"], "body": body, "headers": {"Idempotency-Key": uuid4().hex}}
        return wait_for(lambda: (it := call(self.cluster.url(node), method, path, **sent)).status != 503 and it, path)

    def plan(self, group, source):
        """A random decision on the group as `source` shows it, and the call that makes it."""
        rng, report = self.rng, self.desk.get("report", group=group, **source)
        shown = next(each["members"] for each in report["groups"] if each["id"] == group)
        names = {self.town.member(name, report["to"]): name for name in shown}
        rulings = [act.kind for act in self.history if act.group == group]
        rulings = [*itertools.takewhile("withdraw".__ne__, reversed(rulings))]
        depth, draw = rulings.count("give") - rulings.count("undo"), rng.random()
        if depth and draw < 0.08:
            return Act("withdraw", group), "DELETE", None, {}
        if depth > 1 and draw < 0.35:
            return Act("undo", group), "DELETE", None, {"revert": "true"}
        again = [self.covers()[group][0]] * 3 if depth else []
        verdict = rng.choice([*again, *["coordinated"] * 3, "watch", "benign"])
        named_before = sorted(names.keys() & set().union(*(act.out for act in self.history)))
        included = {*rng.sample(named_before, min(len(named_before), rng.randrange(2)))}
        out = {*rng.sample([*sorted(names), *named_before * 6], rng.randrange(3))} - included
        body = {"verdict": verdict, "reason": f"draw {draw}", "shown": shown}
        body |= {key: sorted(map(names.get, some)) for key, some in (("except", out), ("include", included)) if some}
        return Act("give", group, verdict, frozenset(names), frozenset(out), frozenset(included)), "PUT", body, source

    def send(self, plan, fingerprint=None, node=None):
        act, method, body, asked = plan
        guard = {"fingerprint": fingerprint} if fingerprint else {}
        if act.kind == "undo":
            asked = asked | {"seen": self.preview(plan)["revision"]}
        body, asked = (body | guard, asked) if body else (None, asked | guard)
        return self.call(method, f"verdicts/{act.group}", body, node, **asked)

    def preview(self, plan):
        act, _, body, asked = plan
        answer = self.call("POST" if body else "GET", f"verdicts/{act.group}/preview", body, **asked)
        assert answer.status == 200, answer.body
        return answer.json()

    def effect_of(self, act):
        """Who would join and leave the group's verdict, and the ban list."""
        before, after = self.covers(), self.covers(act)
        (old, held), (new, holds) = (each.get(act.group, ("", ())) for each in (before, after))
        moved = {(old, person) for person in held} ^ {(new, person) for person in holds}
        return moved, banned_in(before) ^ banned_in(after)

    def decide(self, plan):
        """A name is released once nobody is banned under it."""
        fingerprint = self.rng.random() < 0.5 and self.preview(plan)["fingerprint"]
        before, answer = self.banned_names(), self.send(plan, fingerprint)
        assert answer.status == 200, answer.body
        self.history.append(plan[0])
        assert {*answer.json().get("released", ())} == before - self.banned_names()

    def banned_names(self):
        groups = [id for id, (verdict, _) in self.covers().items() if verdict == "coordinated"]
        lists = self.desk.get("member-lists", group=groups) if groups else []
        return {it["labels"][0]["name"] for each in lists for it in each["people"] if not it.get("is_excepted")}

    def work_on(self, group, source, others):
        """`others` are the groups on which a colleague may rule meanwhile, each with its source."""
        draw, plan = self.rng.random(), self.plan(group, source)
        theirs = others and self.plan(*self.rng.choice(others))
        if draw < 0.15 and plan[0].kind == "give" and "version" in source:
            self.rule_from_the_queue(group, plan[0].verdict, f"draw {draw}")
        elif draw < 0.45 and theirs:
            self.save_after_a_colleague(plan, theirs)
        elif draw < 0.6 and theirs:
            self.save_at_once(plan, theirs)
        else:
            self.decide(plan)
        if self.rng.random() < 0.2 and (banned := sorted(banned_in(self.covers()))):
            self.release(self.rng.choice(banned))

    def rule_from_the_queue(self, group, verdict, reason):
        shown = self.people_in(self.desk.rows()[group])
        assert self.desk.verdict_on_all(self.desk.reach(group), verdict, reason).ruled == [group]
        self.history.append(Act("give", group, verdict, shown))

    def take_in_newcomers(self, group, source, is_taken_back):
        """She rules on the first few, and the verdict takes in others from the same version. She then undoes it."""
        report, town, standing = self.desk.get("report", group=group, **source), self.town, self.covers().get(group)
        names = {town.member(name, report["to"]): name for name in report["groups"][0]["members"]}
        decided = {person for act in self.history for person in (*act.out, *(act.shown if act.takes_in else ()))}
        decided.update(standing[1] if standing and standing[0] == "coordinated" else ())
        sure = [it for it in names if it not in decided and len(self.texts[it]) == len(town.tenures[it.lower()]) == 1]
        shown = [it for it in names if it not in sure[-3:] and not any(it in act.out for act in self.history)][:8]
        if not sure or len(shown) < 5:
            return
        body = {"verdict": "coordinated", "reason": "a raid", "shown": [names[each] for each in shown]}
        path, body["newcomers"] = f"/v1/verdicts/{group}", {"most": 100, "minutes": 60}
        seen = self.desk.request("PUT", path, params=source, json=body)["revision"]
        (addition,) = wait_for(lambda: self.desk.newcomers(group).additions, "the newcomers")
        taken = frozenset(town.member(name, report["to"]) for name in addition.members)
        assert {*sure[-3:]} <= taken <= names.keys()
        self.history += (
            Act("give", group, "coordinated", frozenset(shown)),
            Act("take", group, "", taken, takes_in=True),
        )
        self.check()
        if is_taken_back:
            self.desk.undo_newcomers(group)
            self.history.append(Act("take back", group))
        self.desk.request("DELETE", path, params={"revert": "true", "seen": seen})
        self.history.append(Act("undo" if standing else "withdraw", group))

    def people_in(self, row):
        return frozenset(self.town.member(name, row.last_seen) for name in row.members)

    def save_after_a_colleague(self, plan, theirs):
        fingerprint, shown = self.preview(plan)["fingerprint"], self.effect_of(plan[0])
        self.decide(theirs)
        answer, is_same = self.send(plan, fingerprint), shown == self.effect_of(plan[0])
        assert answer.status == 409 or (answer.status == 200 and is_same), answer.body
        if answer.status == 200:
            self.history.append(plan[0])

    def save_at_once(self, *plans):
        """Through two nodes. The events say which came first."""
        plans = [plan for plan in plans if plan[0].kind != "undo"]
        with ThreadPoolExecutor() as threads:
            answers = list(threads.map(lambda plan, node: self.send(plan, node=node), plans, self.cluster.names))
        assert all(answer.status == 200 for answer in answers), [answer.body for answer in answers]
        for _, plan in sorted(zip((answer.json()["revision"] for answer in answers), plans, strict=True)):
            self.history.append(plan[0])

    def release(self, person):
        (number,) = {it["person"] for it in self.desk.get("bans")["people"] if self.town.behind(it["ids"]) == person}
        answer = self.call("POST", "releases", {"person": number, "reason": "an appeal"})
        assert self.town.behind(answer.json()["released_ids"]) == person
        self.history.append(Act("release", out=frozenset([person])))

    def erase_somebody(self):
        person = self.rng.choice(sorted(set().union(*(act.shown for act in self.history)) & self.town.id_of.keys()))
        since, _ = next(each for each in self.town.tenures[self.town.id_of[person].lower()] if each[1] == person)
        before = long_versions(self.desk)
        self.desk.erase(self.town.id_of[person], at=max(since, START) + 1)
        self.town.erase(person)
        self.reopened.clear()
        self.check_around_a_long_reissue(before)

    def check_around_a_long_reissue(self, before):
        """An erasure has the long result made again. Nobody rules meanwhile, since that may change a row's people."""
        self.check()
        wait_for(lambda: max(long_versions(self.desk), default=0) > max(before), "the long result after the erasure")
        self.check()

    def stored_lists(self):
        verdicts = {id: row.verdict or "benign" for id, row in self.desk.rows().items() if row.ruled_at}  # may lapse
        lists = self.desk.get("member-lists", group=[*verdicts]) if verdicts else []
        covered = {each["group"]: [it for it in each["people"] if not it.get("is_excepted")] for each in lists}
        return {id: (verdicts[id], {self.town.behind(it["ids"]) for it in covered[id]}) for id in verdicts}

    def reload_the_tool(self):
        bans = self.desk.get("bans")
        ids = {id for each in bans["people"] for id in each["ids"]}
        self.loaded = {"position": bans["position"], "ids": ids, "lists": self.stored_lists()}

    def told(self):
        """What a tool holds that goes by each group's last event, and one that goes by the ids that come and go."""
        lists, ids = dict(self.loaded["lists"]), set(self.loaded["ids"])
        events = [each for each in self.tool.taken if each["sequence"] > self.loaded["position"]]
        for event in {each["id"]: each for each in events}.values():
            ids = ids - {*event.get("released_ids", ())} | {*event.get("banned_ids", ())}
        for event in sorted(events, key=lambda each: each["sequence"]):
            lists.pop((group := event["group"])["id"], None)
            if event["event"] == "verdict.given":
                ids_of = group.get("ids", {})
                people = {self.town.sender[id] for name in group["members"] for id in ids_of.get(name, [name])}
                lists[group["id"]] = event["verdict"], people
        return lists, {id for id in ids if self.town.sender[id] in self.town.id_of}

    def check(self):
        covers, town = self.covers(), self.town
        assert not differences(self.stored_lists(), covers)
        try:
            wait_for(lambda: self.told()[0] == covers, "the events")
        except GaveUp:
            assert not differences(self.told()[0], covers)
        bans = self.desk.get("bans")["people"]
        assert sorted((town.behind(each["ids"]), id) for each in bans for id in each["groups"]) == sorted(
            (person, id) for id in covers for person in banned_in({id: covers[id]})
        )
        numbers = {(town.behind(each["ids"]), each["person"]) for each in bans}
        assert len(numbers) == len(dict(numbers)) == len({*dict(numbers).values()}), "one number for each person"
        ids = {id for each in bans for id in each["ids"]}
        wait_for(lambda: self.told()[1] == ids, "the tool to have the banned ids")
        for source in ({}, {"long": "true"})[: 1 + bool(long_versions(self.desk))]:
            self.check_report(self.desk.get("report", **source), covers)
        self.check_queue(covers)

    def check_report(self, report, covers):
        def verdict_on(group, name):
            verdict, people = covers.get(group, ("", ()))
            return verdict if people and self.town.member(name, report["to"]) in people else ""

        outdated = report.get("outdated", ())
        for group in (each for each in report["groups"] if each["id"] not in outdated):
            ruled = report.get("covers", {}).get(group["id"], {"ruled": []})["ruled"]
            assert ruled == [name for name in group["members"] if verdict_on(group["id"], name)]
        exported = self.cluster.request("GET", f"/v1/report?format=csv&version={report['version']}").decode()
        for row in csv.DictReader(io.StringIO(exported)):
            assert row["group"] in outdated or row["verdict"] == verdict_on(row["group"], row["member"])

    def queue(self):
        """Its rows and the open ones' ids. None if a long result came between the calls."""
        before, newest = long_versions(self.desk), self.desk.get("results", limit=1)["versions"][0]["version"]
        for version in {newest, max(before, default=newest)} - self.judged:  # either may be a reissue
            wait_for(partial(is_judged, self.desk, {"version": version}), "the rule to be applied")
            self.judged.add(version)
        rows, waiting = self.desk.rows(), self.desk.open_ids()
        return (rows, waiting) if long_versions(self.desk) == before else None

    def check_queue(self, covers):
        rows, waiting = wait_for(self.queue, "the queue")
        assert {id for id, row in rows.items() if row.ruled_at} == covers.keys()
        named = set().union(*(act.out for act in self.history))
        for listed in self.desk.get("member-lists", group=[*covers]) if covers else ():
            row, (verdict, people) = rows[listed["group"]], covers[listed["group"]]
            left_out = {self.town.behind(it["ids"]) for it in listed["people"] if it.get("is_excepted")}
            assert left_out <= named and (row.verdict == verdict or "outdated" in row.since_verdict)
            assert row.unseen == len(self.people_in(row) - people - left_out)
        for id, since in self.reopened.items():
            assert id in waiting or any(act.group == id for act in self.history[since:]), "a row has closed by itself"
        self.reopened = dict.fromkeys(waiting & covers.keys(), len(self.history))
        assert not any(name.startswith("fan") for id in waiting for name in rows[id].members)

    def period(self, period, is_followed):
        """Returns the groups to rule on, each with its source. A few records wait for the next period, if any."""
        records = self.town.chat(period)
        for each in (each for each in records if "text" in each):
            self.texts[self.town.sender.get(each["user"])].add(each["text"])
        held = self.rng.sample([each for each in records if "text" in each], 5) if is_followed else []
        self.desk.quarter(period, [each for each in records if each not in held], self.late)
        if self.late:
            until_reissued(self.desk, period)
        self.late = held
        sources = [{"version": self.desk.get("results/latest")["version"]}]
        if period % 4 == 3:
            sources.append({"version": self.desk.get("results/long")["version"]})
        for source in sources:
            wait_for(partial(is_judged, self.desk, source), "the rule to be applied")
        if period % 4 == 2 and period < 96:
            sources.append({"from": start_of(period - 2), "to": start_of(period + 1)})
        said = [
            each for each in records if each.get("user") in self.town.sender and "text" in each and each not in held
        ]
        return [*self.groups_in(sources), *[(self.make_a_group(period, said), {})] * (period % 3 != 2)]

    def make_a_group(self, period, said):
        """Of some who spoke, by their names and across crews, or else by a search. Returns its id."""
        rng, town, start = random.Random(period), self.town, start_of(period)
        if period % 3:
            text = rng.choice(sorted({each["text"] for each in said}))
            ids = {each["user"] for each in said if each["text"] == text}
            draft = self.desk.preview_group(search=text, start=start)
        else:
            speakers = sorted({each["user"] for each in said})
            ids = {*rng.sample(speakers, 4), *(id for id in speakers if town.tenures[id.lower()] != [(0, id)])}
            draft, meant = self.desk.preview_group(ids), {town.sender[id] for id in ids}
            assert {each.name for each in draft.doubts} >= {id for id in ids if town.tenures[id.lower()][1:]}
            chosen = [it for each in draft.doubts for it in each.holders if town.member(it, draft.end) in meant]
            draft = self.desk.preview_group(ids, people=chosen)
        assert not draft.doubts
        group = self.desk.make_group(draft, "a complaint")
        assert sorted(town.member(name, group.end) for name in group.members) == sorted({town.sender[id] for id in ids})
        return group.id

    def groups_in(self, sources):
        for source in sources:
            report = self.desk.get("report", **source)
            for group in (each for each in report["groups"] if not each["members"][0].startswith("fan")):
                crews = {self.town.crew_of[self.town.member(name, report["to"])] for name in group["members"]}
                assert self.crews.setdefault(group["id"], crews) == crews, "an id has passed to strangers"
                yield group["id"], source

    def until_renames_are_followed(self):
        """A replay's clock can jump past an alias's whole life at once."""
        for person in set().union(*(act.shown for act in self.history)) & self.town.id_of.keys():
            wait_for(partial(self.desk.people, self.town.id_of[person]), "the rename to be followed")

    def work_through(self, groups):
        self.check()
        for group, source in groups:
            self.work_on(group, source, [each for each in groups if each[0] != group])
            self.check()


def long_versions(desk):
    return [each["version"] for each in desk.get("results", long="true")["versions"]]


def is_judged(desk, source):
    """A reader waits only a few seconds for that, and then shows the fans."""
    report = desk.get("report", **source)
    return all(it["id"] in report.get("by_rule", ()) for it in report["groups"] if it["members"][0].startswith("fan"))


def until_reissued(desk, period):
    """Its late records belong to the period before, and so to the long result too if that ended an hour."""

    def has_them(**series):
        own = [it["version"] for it in desk.get("results", **series)["versions"] if it["to"] == start_of(period)]
        return desk.get(f"results/{max(own)}")["read_through"] > start_of(period)

    wait_for(has_them, "the reissue")
    if period % 4 == 0:
        wait_for(lambda: has_them(long="true"), "the long result's reissue")


def until_expired(desk):
    """Everything from before the gap does, after a result. So periods of mere chatter go by until it has.

    One may not do, since expiry spares what a query is reading, and the keeper of cases asks its own at any time.
    The long results go later still, once no long pass is due or under way.
    """

    def are_gone(**series):
        return all(it["to"] > start_of(96) for it in desk.get("results", **series)["versions"])

    periods = iter(IN_THE_GAP)
    while not are_gone():
        desk.quarter(next(periods))
    wait_for(partial(are_gone, long="true"), "the long results to expire")


def run_periods(office, periods):
    for period in periods:
        if period > 96 and period - 1 not in periods:
            until_expired(office.desk)
        groups = office.period(period, period + 1 in periods)
        if period % 3 == 1:
            office.take_in_newcomers(*groups[0], is_taken_back=period % 2)
        office.work_through(groups)
        if period in (4, 7):
            office.erase_somebody()
        if period + 1 not in periods:
            office.until_renames_are_followed()
    return groups


@pytest.mark.timeout(1500)
@pytest.mark.parametrize("seed", [3, 5])
def test_every_view_and_a_ban_tool_agree_with_a_model(seed, tmp_path):
    rng, backup = random.Random(seed), tmp_path / "backup"
    with contextlib.ExitStack() as outer:
        with local.running(tmp_path / "old", 2, {"clock": float(START)}) as old:
            office = Office(rng, Town(rng), outer.enter_context(subscribed(Rig(old), *VERDICTS)))
            office.move_to(Rig(old))
            office.desk.add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
            groups = run_periods(office, BEFORE_RESTORE)
            shoal("backup", "--messages", "--out", backup, "--cluster", old.directory)
            kept, long_kept = len(office.history), long_versions(office.desk)
            office.work_through(groups)
            office.erase_somebody()
        told = list(office.tool.taken)
        shoal("restore", backup, "--dir", tmp_path / "new", "--since", old.directory)
        with local.running(tmp_path / "new", None, {}) as new:
            office.move_to(Rig(new))
            del office.history[kept:]
            wait_for(lambda: any(it["event"] == "bans.in_doubt" for it in office.tool.taken), "the doubt")
            office.reload_the_tool()
            office.check_around_a_long_reissue(long_kept)
            assert not any(it.get("banned") for it in office.tool.taken[len(told) :]), "a restore has sent a ban"
            run_periods(office, AFTER_RESTORE)
            assert {act.kind for act in office.history} >= {"give", "withdraw", "undo", "release", "take"}
            assert any(row.made and row.verdict for row in office.desk.rows().values()), "no made group was ruled on"
            assert any(row.parts for row in office.desk.rows().values()), "no crews were pooled"
        seen = {it["id"] for it in told}
        later = [it["sequence"] for it in office.tool.taken if it["id"] not in seen]
        assert min(later) > max(it["sequence"] for it in told)
