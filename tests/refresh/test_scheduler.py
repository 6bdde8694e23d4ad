"""The scheduler alone, under scripts of events. Nothing here waits."""

import dataclasses
import functools
import heapq
import itertools
from random import Random

import pytest
from msgspec.structs import replace

from shoal.refresh.archive.entries import Head, LongHead
from shoal.refresh.lead import schedule, scheduler
from shoal.refresh.lead.scheduler import (
    LEADING,
    UPKEEP,
    Failed,
    Finished,
    JobKey,
    Observation,
    Ready,
    State,
    Submitted,
    Tick,
    step,
)
from shoal.refresh.lead.upkeep import rebased
from shoal.windows.calendar import Page
from shoal.windows.settings import Settings

NAMES = [f"n{number}" for number in range(5)]
EVERY_S, GRACE_S = 30, 2
SETTINGS = Settings(lanes=1, window_s=EVERY_S, every_s=EVERY_S, horizon_s=EVERY_S, grace_s=GRACE_S)
FIRST_PAGE = Page(settings=SETTINGS, first=0, closed=-1, floor=0, clock=None).opening(range(200))
SETTLED = Head(version=4, done=120, reviewed=120, claimed_for=120, lead="n4", term=4, searched_apart_s=EVERY_S)
page_at = functools.cache(FIRST_PAGE.closing_at)


@pytest.fixture(autouse=True)
def _no_twins(monkeypatch):
    monkeypatch.setattr(scheduler, "has_twin_work", lambda *_: False)


class Node:
    """One scheduler, and what it sees. Both of its clocks show `now`."""

    def __init__(self, name, head=SETTLED, **seen):
        self.state, self.head, self.now, self.seen = State(name), head, 125.0, seen

    def observe(self):
        page = page_at((self.now - GRACE_S) // EVERY_S * EVERY_S + GRACE_S)
        for name in self.seen.get("slow", ()):
            page = page.listing_slow(name, True, len(NAMES))
        rest = {key: value for key, value in self.seen.items() if key != "slow"}
        return Observation(self.now, self.now, page, self.head, LongHead(), self.head.version, NAMES, **rest)

    def tell(self, event=None, at=None, **changes):
        """Gives the actions, each as its verb and its job's kind."""
        self.now, self.head = at or self.now, replace(self.head, **changes) if changes else self.head
        self.state, self.actions = step(self.state, self.observe(), event or Tick())
        return [f"{verb} {job.kind}" for verb, job in self.actions]

    def job(self, *kinds):
        return self.state.find(*kinds)

    def finish(self, kind, answer=False, **more):
        return self.tell(Finished(self.job(kind), answer), **more)

    def win_claim(self):
        claim = self.job("claim")
        return self.finish("claim", lead=self.state.name, term=claim.term, claimed_for=claim.end)

    def until_it_acts(self, within_s=EVERY_S):
        until = self.now + within_s
        while self.state.wake_at < until:
            if actions := self.tell(at=self.state.wake_at):
                return actions
        return []


def in_turn(end):
    return sorted(NAMES, key=lambda name: schedule.turn(name, NAMES, end // EVERY_S))


def reissuing(*stale, **seen):
    node = Node(SETTLED.lead, replace(SETTLED, stale=stale), **seen)
    assert (node.tell() or node.until_it_acts()) == ["start claim"]
    assert node.win_claim() == ["start reissue"]
    return node


def standing_in(rank=1, **seen):
    """For the range that ends at 150, whose own lead has claimed it. The node has just asked that lead."""
    node = Node(in_turn(150)[rank], **seen)
    node.tell(at=152.0, lead=in_turn(150)[0], term=5, claimed_for=150)
    assert node.until_it_acts() == ["start probe"]
    return node


def test_nodes_claim_in_turn_from_the_start_of_the_grace():
    for turn, name in enumerate(in_turn(150)):
        node = Node(name)
        assert node.tell() == []
        assert node.until_it_acts() == ["start claim"]
        assert node.now == pytest.approx(150 + scheduler.TURN_S * turn, abs=0.01)
        assert (node.win_claim(), node.job("refresh").end) == (["start refresh"], 150)


def test_a_lead_with_nothing_left_to_do_leaves_the_next_refresh_to_another():
    node = reissuing(90)
    assert node.finish("reissue", stale=()) == []
    assert not node.state.is_at_work(node.head.term)


@pytest.mark.parametrize(
    ("is_overloaded", "waited_s", "may_begin"), [(False, 30, True), (True, 30, False), (True, 60, True)]
)
def test_a_lead_that_refuses_records_puts_off_a_reissue_beside_a_refresh(is_overloaded, waited_s, may_begin):
    node = Node(in_turn(150)[0], is_shedding=True, is_overloaded=is_overloaded)
    assert (node.tell() or node.until_it_acts()) == ["start claim"]
    assert node.win_claim() == ["start refresh"]
    node.tell(at=153.0, stale=(90,))
    assert ("start reissue" in node.finish("refresh", at=153.0 + waited_s, done=150, reviewed=150)) == may_begin


def test_a_refresh_neither_waits_for_a_reissue_nor_ends_it():
    node = reissuing(90)
    assert node.until_it_acts() == ["start claim"] and node.now < 150 + GRACE_S
    assert node.win_claim() == ["start refresh"]
    assert node.tell(Ready(node.job("reissue")), at=153.0) == []
    assert node.finish("refresh", done=150) == ["write reissue"]


def test_a_reissue_that_is_still_being_published_at_the_close_gives_way_unless_it_is_the_first():
    for is_first in (True, False):
        node = reissuing(90, 60)
        if not is_first:
            node.finish("reissue", stale=(60,))
        assert node.tell(Ready(node.job("reissue")), at=149.0) == ["write reissue"]
        assert ("stop reissue" in node.tell(at=152.0)) != is_first


def test_no_reissue_begins_that_would_run_into_the_next_refresh():
    node = reissuing(90, 60, 30, 0)
    for at, expected in ((142.0, ["start reissue"]), (146.0, ["start reissue"]), (150.0, [])):
        node.tell(Ready(node.job("reissue")), at=at)
        assert node.finish("reissue", stale=node.head.stale[1:]) == expected


def test_a_review_that_hangs_is_left_to_the_next_lead():
    node = reissuing(90)
    assert node.finish("reissue", stale=(), reviewed=90) == ["start review"]
    assert "stop review" in node.tell(at=node.now + scheduler.LONGEST_REVIEW_S + 1)
    assert not node.state.is_at_work(node.head.term)


def test_upkeep_that_fails_does_not_end_the_refresh():
    node = reissuing(90)
    node.until_it_acts()
    node.win_claim()
    assert node.tell(Failed(node.job("reissue"), "no two nodes could store it")) == []
    assert node.job("refresh")


def test_a_lead_that_is_replaced_stops_all_its_jobs():
    node = reissuing(90)
    node.until_it_acts()
    node.win_claim()
    assert sorted(node.tell(lead="n0", term=node.head.term + 1)) == ["stop refresh", "stop reissue"]


def test_a_silent_lead_is_replaced_within_a_second_of_the_question():
    node = standing_in()
    asked_at = node.now
    assert node.until_it_acts() == ["stop probe", "start claim"]
    assert node.now - asked_at < 1


def test_a_lead_that_is_set_aside_in_its_refresh_is_replaced():
    node = standing_in()
    node.seen["slow"] = [node.head.lead]
    assert node.tell() == ["stop probe", "start claim"]


def test_leads_do_not_keep_ousting_each_other_for_being_slow():
    assert standing_in(is_shedding=True).until_it_acts() == []
    node = standing_in(rank=2)
    assert node.tell(lead=in_turn(150)[1], term=6) == ["stop probe"]
    assert node.until_it_acts() == ["start probe"]
    assert node.until_it_acts() == []


def test_later_stand_ins_ask_less_often():
    first, last = standing_in(), standing_in(rank=4)
    for node in (first, last):
        node.finish("probe", answer=True)
    assert first.state.wake_at - first.now < 0.3 and last.state.wake_at - last.now > 1


def test_askers_are_served_in_turn_however_many_queries_each_has_sent():
    node, served = Node("n0"), []
    for serial, asker in enumerate("aaaaaabbc"):
        node.tell(Submitted(JobKey("query", serial, asker=asker)))
        served += (job for _, job in node.actions)
    assert len(served) == scheduler.QUERIES_AT_ONCE
    for job in served:
        node.tell(Finished(job))
        served += (job for _, job in node.actions)
    assert "".join(job.asker for job in served) == "aabacbaaa"
    assert not node.state.jobs and not node.state.askers


def test_a_query_is_refused_only_when_the_queue_is_full():
    node = Node("n0")
    answers = [node.tell(Submitted(JobKey("query", serial))) for serial in range(scheduler.MOST_QUERIES + 1)]
    assert [each for each in answers if each] == [["start query"]] * scheduler.QUERIES_AT_ONCE + [["stop query"]]


@pytest.mark.parametrize(
    ("stale", "is_shedding", "wait_s"),
    [((), False, 0), ((0,), False, scheduler.LONG_WAITS_FOR_REISSUES_S), ((), True, scheduler.LONG_WAITS_FOR_CPU_S)],
)
def test_a_long_pass_gives_way_but_not_for_good(stale, is_shedding, wait_s):
    node = Node("n0", replace(SETTLED, stale=stale), may_lead=False, may_lead_long=True, is_shedding=is_shedding)
    assert node.tell() == ["start long check"]
    due_at = node.now
    assert (node.finish("long check", answer=True) or node.until_it_acts(2 * wait_s)) == ["start long"]
    assert node.now - due_at == pytest.approx(wait_s, abs=1.1)


def test_long_passes_take_a_tenth_of_the_time_however_often_their_records_change():
    node = Node("n0", may_lead=False, may_lead_long=True)
    node.tell()
    assert node.finish("long check", answer=True) == ["start long"]
    assert node.finish("long", at=145.0, version=5) == []
    assert node.until_it_acts(600) == ["start long check"] and node.now == pytest.approx(145 + 9 * 20, abs=0.1)


def test_a_review_that_refreshes_overtook_loses_nothing_of_theirs_or_its_own():
    basis = Head(version=4, done=120, reviewed=90, stale=(30,), deferred=(60,), gapped=(0,))
    found = replace(basis, reviewed=120, stale=(30, 60, 90), deferred=(), gapped=())
    head = replace(basis, version=5, latest=5, done=180, claimed_for=180, stale=(150, 30), deferred=(60, 180))
    after = rebased(basis, found, replace(head, gapped=(0, 180), awaiting=((180, 200),)))
    expected = replace(head, reviewed=120, stale=(30, 60, 90, 150), deferred=(180,), gapped=(180,))
    assert after == replace(expected, awaiting=((180, 200),))


class Cluster:
    """Schedulers around one head. Jobs take random times, and nodes are killed and jobs fail until `calm_at`."""

    def __init__(self, seed, longest_s, calm_at):
        self.random, self.longest_s, self.calm_at = Random(seed), longest_s, calm_at
        self.nodes = {name: Node(name) for name in NAMES}
        self.head, self.now, self.agenda, self.order = SETTLED, 125.0, [], itertools.count()
        self.running, self.lags_s, self.reissued, self.unexplained = {}, {}, [], []

    def later(self, delay_s, happen, *arguments):
        heapq.heappush(self.agenda, (self.now + delay_s, next(self.order), happen, arguments))

    def run(self, until):
        for end in range(150, until, EVERY_S):
            self.later(end + GRACE_S - self.now, self.tick_all)
            if end < self.calm_at:
                self.later(end + self.random.uniform(0, EVERY_S) - self.now, self.kill)
        self.tick_all()
        while self.agenda[0][0] < until:
            self.now, _, happen, arguments = heapq.heappop(self.agenda)
            happen(*arguments)
            self.later(until, self.tick_all) if not self.agenda else None

    def tick_all(self):
        for node in self.nodes.values():
            self.tell(node, Tick())

    def kill(self):
        name = self.random.choice([self.head.lead, self.random.choice(NAMES)])
        self.nodes[name] = Node(name)
        self.tick_all()

    def tell(self, node, event):
        if node is not self.nodes[node.state.name]:
            return
        node.head, before = self.head, node.state
        kept = dataclasses.replace(before, jobs=dict(before.jobs))
        node.tell(event, at=self.now)
        assert before == kept and step(before, node.observe(), event) == (node.state, node.actions)
        jobs = node.state.jobs
        writers = [job for job in jobs if job.kind in ("claim", "refresh") or jobs[job].phase == "writing"]
        assert len(writers) <= 1 and sum(job.kind in UPKEEP for job in jobs) <= 1
        assert node.state.term == self.head.term or not node.job(*LEADING)
        for verb, job in node.actions:
            self.act(node, verb, job, before)
        if node.state.wake_at != before.wake_at:
            self.later(node.state.wake_at - self.now, self.wake, node, node.state.wake_at)

    def wake(self, node, at):
        if node.state.wake_at == at:
            self.tell(node, Tick())

    def act(self, node, verb, job, before):
        token = self.running[node, job] = object()
        if verb == "stop":
            is_computing = job.kind in ("review", "reissue") and before.jobs[job].phase != "writing"
            self.unexplained += [job] * (is_computing and self.now > self.calm_at + 3 * self.longest_s)
        else:
            is_quick = verb == "write" or job.kind in ("claim", "probe")
            took_s = self.random.uniform(0.001, 0.1 if is_quick else self.longest_s)
            self.later(took_s, self.end, node, job, token, self.head)

    def end(self, node, job, token, head):
        if self.running[node, job] is not token or node is not self.nodes[node.state.name]:
            return
        if job.kind == "probe":
            self.tell(node, Finished(job, self.nodes[head.lead].state.is_at_work(job.term)))
        elif self.now < self.calm_at and self.random.random() < 0.1:
            self.tell(node, Failed(job, "the ledger did not answer"))
        elif job.kind in UPKEEP and node.state.jobs[job].phase == "running":
            self.tell(node, Ready(job))
        elif head != self.head:
            self.tell(node, Failed(job))
        else:
            self.head = self.written(node.state.name, job, head)
            for each in self.random.sample(NAMES, len(NAMES)):
                self.tell(self.nodes[each], Finished(job) if each == node.state.name else Tick())

    def written(self, name, job, head):
        """Each review finds late records for the range before its own."""
        if job.kind == "claim":
            return replace(head, lead=name, term=job.term, claimed_for=job.end)
        assert head.lead == name
        if job.kind == "refresh":
            assert job.end == head.claimed_for > head.done
            self.lags_s[job.end] = self.now - job.end
            passed_over = range(job.end - EVERY_S, head.done, -EVERY_S)
            return replace(head.with_stale(passed_over), done=job.end, version=head.version + 1)
        if job.kind == "review":
            return replace(head.with_stale([*head.stale, job.end - EVERY_S]), reviewed=job.end)
        self.reissued.append(self.now)
        return head.without(job.end)


@pytest.mark.parametrize("seed", range(10))
def test_whatever_has_failed_refreshes_are_then_prompt_and_the_reissues_catch_up(seed):
    cluster = Cluster(seed, longest_s=6, calm_at=600)
    cluster.run(until=1225)
    assert all(cluster.lags_s[end] < GRACE_S + 6.3 for end in range(690, 1201, EVERY_S))
    assert (cluster.head.reviewed, cluster.head.stale, cluster.unexplained) == (1200, (), [])


@pytest.mark.parametrize("seed", range(3))
def test_under_lasting_overload_the_newest_result_comes_first_and_upkeep_still_goes_on(seed):
    cluster = Cluster(seed, longest_s=120, calm_at=0)
    cluster.run(until=3000)
    assert max(cluster.lags_s.values()) < schedule.CATCH_UP_AFTER_S + EVERY_S + 120 + 5
    assert cluster.head.reviewed > 2000 and max(cluster.reissued) > 2000 and not cluster.unexplained


@pytest.mark.parametrize(("is_shedding", "first"), [(False, "start review"), (True, "start reissue")])
def test_a_range_that_was_passed_over_waits_for_no_review_while_cpu_is_short(is_shedding, first):
    node = Node("n0", is_shedding=is_shedding)
    node.tell()
    node.tell(at=185.0, version=5, done=180, claimed_for=180, lead="n0", stale=(150, 90))
    assert (node.state.passed_over, node.state.passed_since) == ({150}, 185.0)
    assert node.job("claim") or node.until_it_acts() == ["start claim"]
    assert node.win_claim() == [first]
    node.tell(at=190.0, version=6, stale=(90,))
    assert not node.state.passed_over
