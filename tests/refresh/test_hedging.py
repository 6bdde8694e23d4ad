"""Leads, polls and mates on virtual time. The analysis is a stand-in: steps that each need every seat's last one."""

import asyncio
import itertools
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from shoal.collectives.wire import Diverged
from shoal.records.question import Question
from shoal.refresh.lead.attempts import Attempts
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.lead.hedging import DECLINED_FOR_S
from shoal.refresh.work.budget import NoMemory
from shoal.refresh.work.hosting import Hosting
from shoal.refresh.work.plan import Job
from shoal.refresh.work.region import RELIEVED_PACE, Planner
from shoal.refresh.work.releases import own_release
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.tasks import Signal
from shoal.windows.calendar import Page
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member, Settings
from tests.simulation.loop import Process, VirtualLoop

JOB, STEPS, STEP_S, TRAVEL_S, SILENT_S = Job(Question(0, 900), 900), 10, 0.1, 0.001, 2.0
CALM_S = STEPS * STEP_S


class Cluster:
    def __init__(self, nodes):
        self.errors, self.loop = [], VirtualLoop(lambda context: self.errors.append(context))
        roster = Roster.founded([Member(f"n{n}", f"http://{n}", "abc"[n % 3]) for n in range(nodes)], nodes)
        layout, page = (
            Placement(roster, ()),
            Page(settings=Settings(lanes=nodes), first=0, closed=5, floor=0, clock=None),
        )
        urls = {member.name: member.url for member in roster.members}
        self.calendar = SimpleNamespace(urls=urls, page=page, settings=page.settings, roster=roster)
        self.calendar.placement, self.names = lambda: layout, layout.names
        self.nodes, self.steps, self.stepped, self.begun = {}, {}, Signal(), []
        self.pace, self.shedding, self.fault, self.calls = {}, set(), lambda *_: None, Counter()

    def play(self, script):
        async def main():
            for name in self.names:
                self.start(name)
            await asyncio.sleep(1)
            return await script()

        task = self.loop.outside.start(main())
        self.loop.run(task.done)
        for node in self.nodes.values():
            node.process.kill()
        self.loop.run(lambda: not self.loop.ready)
        assert not self.errors
        return task.result()

    def start(self, name):
        process = Process(self.loop)
        network = SimpleNamespace(call=lambda *given: self.call(name, *given), is_down=lambda _: False)
        liveness, seals = (
            SimpleNamespace(travel_s=float, now=self.loop.time, round_trips_s={}),
            SimpleNamespace(known={}),
        )
        hosting = Hosting(name, network, self.analyse, lambda *_: None, lambda: name in self.shedding)
        planner = Planner(name, self.calendar, liveness, seals)
        planner.slow_nodes, planner.quick_nodes = lambda: hosting.slow, lambda: hosting.quick
        releases = SimpleNamespace(may_differ=False, of_those_present=self.roll_call)
        churn = SimpleNamespace(require_started=lambda _: None)
        attempts = Attempts(name, self.calendar, network, liveness, planner, releases, churn, hosting)
        self.nodes[name] = SimpleNamespace(process=process, hosting=hosting, attempts=attempts)

    async def roll_call(self):
        return {name: own_release() for name, node in self.nodes.items() if node.process.alive}

    async def call(self, caller, name, call):
        self.calls[caller] += 1
        await asyncio.sleep(TRAVEL_S)
        node, call = self.nodes[name], msgspec.msgpack.decode(msgspec.msgpack.encode(call), type=type(call))
        if not node.process.alive:
            raise RetryLater("it cannot be reached")
        answer, silent_s = node.process.start(node.hosting.handlers[type(call)](call)), 0.0
        answer.add_done_callback(lambda _: answer.cancelled() or answer.exception())
        while not (await asyncio.wait([answer], timeout=0.25))[0]:
            if (silent_s := (silent_s + 0.25) * node.process.paused) >= SILENT_S:
                answer.cancel()
                raise RetryLater("it is silent")
        if answer.cancelled():
            raise RetryLater("it closed the link")
        return answer.result()

    async def analyse(self, running):
        plan, replica, worked_s = running.plan, running.replica, 0.0
        steps = self.steps.setdefault(plan.attempt, {})
        steps[replica], now, since = 0, self.loop.time, None
        running.step = lambda: steps.get(replica, 0)
        running.worked_s = lambda: worked_s + (0 if since is None else now() - since)
        self.begun.append(running)
        self.stepped.fire()
        try:
            for step in range(STEPS + 1):
                while len({each.seat for each, done in steps.items() if done >= step}) < len(plan.hosts):
                    await self.stepped.after(self.stepped.count)
                if step < STEPS:
                    since = now()
                    await asyncio.sleep(STEP_S * self.pace.get(replica.host, 1))
                    self.fault(running, step)
                    worked_s, since, steps[replica] = worked_s + now() - since, None, step + 1
                    self.stepped.fire()
            running.result.set_result(None)
            await asyncio.Future()
        finally:
            del steps[replica]

    def lead(self, name, job=JOB):
        return self.nodes[name].process.start(self.nodes[name].attempts.run(job))

    async def timed(self, name="n0", job=JOB):
        began = self.loop.time()
        await self.lead(name, job)
        return self.loop.time() - began

    def kill(self, name):
        self.nodes[name].process.kill()

    def freeze(self, name):
        self.nodes[name].process.paused = True

    @property
    def attempts(self):
        return len(self.steps)

    @property
    def called_in(self):
        return [each.replica for each in self.begun if each.replica.number >= 1 << 16]

    @property
    def is_idle(self):
        return not any(node.hosting.under_way() for node in self.nodes.values() if node.process.alive)


@pytest.mark.parametrize(("nodes", "pace"), [(1, 1), (3, 1), (25, 1), (25, 30), (81, 1)])
def test_a_cluster_that_is_as_slow_all_over_calls_nobody_in_and_keeps_nothing(nodes, pace):
    async def script():
        assert await cluster.timed() < pace * CALM_S + 0.05
        await asyncio.sleep(0.05)
        assert (cluster.attempts, cluster.called_in, cluster.is_idle) == (1, [], True)

    cluster = Cluster(nodes)
    cluster.pace = dict.fromkeys(cluster.names, pace)
    cluster.play(script)


@pytest.mark.parametrize("fault", [Cluster.kill, Cluster.freeze])
@pytest.mark.parametrize("nodes", [3, 20])
def test_a_node_that_is_lost_at_any_step_costs_only_its_own_seat(nodes, fault):
    for victim, step in itertools.product(["n1", "n2", "n7"][: nodes - 1], range(STEPS)):
        cluster = Cluster(nodes)
        cluster.loop.after(1 + (step + 0.5) * STEP_S, fault, cluster, victim)
        assert cluster.play(cluster.timed) < CALM_S + step * STEP_S + 0.8
        assert (cluster.attempts, [cluster.names[each.seat] for each in cluster.called_in]) == (1, [victim])


@pytest.mark.parametrize("fault", [Cluster.kill, Cluster.freeze])
@pytest.mark.parametrize(("nodes", "called_in"), [(3, 1), (20, 1), (81, 0)])
def test_the_next_lead_goes_on_with_the_refresh(nodes, called_in, fault):
    async def script():
        first = cluster.lead("n5" if nodes > 5 else "n1")
        await asyncio.sleep(CALM_S * 0.85)
        fault(cluster, "n5" if nodes > 5 else "n1")
        await asyncio.sleep(1)
        assert await cluster.timed("n2") < called_in * (CALM_S + 0.8) + 0.05
        assert (cluster.attempts, len(cluster.called_in)) == (1, called_in)
        first.cancel()

    cluster = Cluster(nodes)
    cluster.play(script)


@pytest.mark.parametrize("leaver", ["n1", "n4"], ids=["the lead", "another"])
def test_the_next_lead_replaces_a_node_that_has_left_the_cluster_since_the_plan(leaver):
    async def script():
        cluster.lead("n1")
        await asyncio.sleep(CALM_S / 2)
        cluster.kill("n1")
        cluster.kill(leaver)
        layout = Placement(cluster.calendar.roster.drained_of(leaver).left_by(leaver), ())
        cluster.calendar.placement = lambda: layout
        del cluster.calendar.urls[leaver]
        assert await cluster.timed("n2") < CALM_S + 0.8
        assert cluster.attempts == 1

    cluster = Cluster(6)
    cluster.play(script)


def test_two_leads_at_once_share_one_attempt():
    async def script():
        first = cluster.lead("n0")
        await asyncio.sleep(0.3)
        cluster.kill("n3")
        await asyncio.gather(first, cluster.lead("n1"))
        assert (cluster.attempts, len(cluster.called_in)) == (1, 1)

    cluster = Cluster(6)
    cluster.play(script)


@pytest.mark.parametrize("kind", ["refresh", "query"])
def test_a_job_ends_soon_after_its_lead_if_nobody_takes_it_over(kind):
    async def script():
        cluster.lead("n0", msgspec.structs.replace(JOB, kind=kind))
        await asyncio.sleep(0.5)
        cluster.kill("n0")
        await asyncio.sleep(12)
        assert cluster.begun and cluster.is_idle

    cluster = Cluster(20)
    cluster.play(script)


def test_a_refresh_outlasts_every_node_that_it_began_on():
    async def script():
        lead, name = cluster.lead("n0"), "n0"
        for victim in cluster.names:
            await asyncio.sleep(0.5)
            assert not lead.done()
            cluster.kill(victim)
            if victim == name:
                lead = cluster.lead(name := cluster.names[cluster.names.index(victim) - 1])
            await asyncio.sleep(0.1)
            cluster.start(victim)
        await lead
        assert cluster.attempts == 1

    cluster = Cluster(6)
    cluster.pace = dict.fromkeys(cluster.names, 2)
    cluster.play(script)


@pytest.mark.parametrize("fault", [Cluster.kill, Cluster.freeze])
def test_a_lost_zones_seats_are_spread_over_the_others(fault):
    cluster = Cluster(81)
    for name in cluster.names[1::3]:
        cluster.loop.after(1.55, fault, cluster, name)
    assert cluster.play(cluster.timed) < 2 * CALM_S + 5
    hosts = Counter(each.host for each in cluster.called_in)
    assert cluster.attempts == 1 and max(hosts.values()) == 1


def test_a_column_that_is_silent_all_over_is_found_out_at_once():
    cluster = Cluster(64)
    for seat in cluster.calendar.placement().grid.column(3):
        cluster.loop.after(1.25, cluster.freeze, cluster.names[seat])
    assert cluster.play(cluster.timed) < CALM_S + 1.5


def test_a_slow_node_gets_a_mate_once_it_is_late_and_from_the_start_next_time():
    async def script():
        assert await cluster.timed() < 2 * CALM_S
        assert [(each.seat, each.host) for each in cluster.called_in] == [(4, "n5")]
        await asyncio.sleep(1)
        assert await cluster.timed("n9") < CALM_S + 0.05 and len(cluster.called_in) == 1

    cluster = Cluster(20)
    cluster.pace["n4"] = 6
    cluster.play(script)


@pytest.mark.parametrize(("from_step", "pace", "called_in"), [(1, 6, 1), (8, 7, 0), (9, 100, 1)])
def test_near_the_end_a_mate_is_called_only_for_a_seat_that_it_can_still_overtake(from_step, pace, called_in):
    def slow_down(running, step):
        if (running.replica.host, step + 1) == ("n4", from_step):
            cluster.pace["n4"] = pace

    async def script():
        await cluster.timed()
        await asyncio.sleep(1)
        cluster.fault = slow_down
        assert await cluster.timed("n9") < 5 * CALM_S and len(cluster.called_in) == called_in

    cluster = Cluster(20)
    cluster.play(script)


def test_a_query_calls_no_more_mates_for_late_seats_once_one_has_diverged():
    def fault(running, step):
        if running.replica.number != running.replica.seat:
            raise Diverged("another past")
        cluster.pace |= {"n9": 50, "n14": 50} if step == 8 else {}

    cluster = Cluster(20)
    cluster.pace["n4"], cluster.fault = 12, fault
    cluster.play(lambda: cluster.timed(job=msgspec.structs.replace(JOB, kind="query")))
    assert (cluster.attempts, [each.seat for each in cluster.called_in]) == (1, [4])


def test_a_query_that_has_stood_still_for_a_refresh_takes_nobody_for_late_but_replaces_the_dead():
    async def script():
        query = cluster.lead("n0", msgspec.structs.replace(JOB, kind="query"))
        await asyncio.sleep(STEP_S / 2)
        cluster.pace.clear()
        await cluster.timed("n1")
        cluster.kill("n7")
        await query
        assert [each.seat for each in cluster.called_in] == [7]

    cluster = Cluster(20)
    cluster.pace["n4"] = 50
    cluster.play(script)


@pytest.mark.parametrize(("lead", "root"), [("n9", "n20"), ("n20", "n30")])
def test_a_large_teams_root_is_the_quickest_node_that_does_not_lead(lead, root):
    async def script():
        cluster.loop.after(CALM_S / 2, cluster.freeze, "n25")
        await cluster.timed()
        cluster.nodes["n25"].process.resume()
        await asyncio.sleep(1)
        await cluster.timed(lead)
        plan = cluster.begun[-1].plan
        assert plan.hosts[plan.root] == root and plan.seats_of(root) == [plan.root]
        assert {plan.root, plan.hosts.index(lead), 19} <= plan.partners.keys()

    cluster = Cluster(36)
    cluster.pace = {"n19": 2, "n20": 0.5, "n25": 0.4, "n30": 0.6}
    cluster.play(script)


@pytest.mark.parametrize("stall_s", [1.2, 2.5])
def test_a_node_that_stalls_keeps_its_work_and_its_mate_is_let_go(stall_s):
    async def script():
        lead = cluster.lead("n0")
        await asyncio.sleep(15.5)
        cluster.freeze("n2")
        await asyncio.sleep(stall_s)
        cluster.nodes["n2"].process.resume()
        await asyncio.sleep(1.5)
        assert len(cluster.called_in) == 1 and not set(cluster.called_in) & set(*cluster.steps.values())
        await lead
        assert cluster.loop.time() < 1 + 30 * CALM_S + stall_s + 0.05

    cluster = Cluster(6)
    cluster.pace = dict.fromkeys(cluster.names, 30)
    cluster.play(script)


@pytest.mark.parametrize("want", ["CPU on the lead", "CPU on the mates", "memory"])
def test_nodes_that_are_short_do_no_spare_work_but_still_replace_a_dead_one(want):
    def no_room(running, _):
        if running.is_spare:
            raise NoMemory

    cluster = Cluster(6)
    cluster.pace["n4"], cluster.fault = 6, no_room if want == "memory" else cluster.fault
    cluster.shedding = {"CPU on the lead": {"n0"}, "CPU on the mates": set(cluster.names[1:]), "memory": set()}[want]
    cluster.loop.after(5, cluster.kill, "n2")
    took_s = cluster.play(cluster.timed)
    assert took_s < 8 * CALM_S and cluster.attempts == 1
    assert {each.host for each in cluster.called_in} == {"n0"} if want == "CPU on the mates" else took_s > 6 * CALM_S


@pytest.mark.parametrize("from_s", [0, 1.6])
def test_a_large_refresh_keeps_its_spares_although_every_node_sheds_work(from_s):
    cluster = Cluster(40)
    cluster.pace["n4"] = 30
    cluster.loop.after(from_s, cluster.shedding.update, cluster.names)
    assert cluster.play(cluster.timed) < 3 * CALM_S and cluster.attempts == 1


def test_a_seat_whose_mates_were_short_of_cpu_gets_another_later_but_not_one_at_each_poll():
    cluster = Cluster(20)
    cluster.pace["n4"], cluster.shedding = 100, set(cluster.names[1:])
    cluster.loop.after(13, cluster.shedding.clear)
    assert cluster.play(cluster.timed) < 12 + DECLINED_FOR_S + 2 * CALM_S
    assert cluster.attempts == 1 and cluster.called_in[-1].number <= (1 << 16) + 4


def failing(error, is_hit):
    def fault(running, step):
        if step == 3 and is_hit(running.replica):
            raise error

    return fault


@pytest.mark.parametrize("error", [TaskFailed("a damaged library"), RetryLater("no files"), Diverged("another past")])
@pytest.mark.parametrize("host", ["n0", "n1"])
def test_one_nodes_failure_costs_no_attempt(error, host):
    cluster = Cluster(5)
    cluster.fault = failing(error, lambda replica: replica.host == host)
    cluster.play(cluster.timed)
    assert (cluster.attempts, len(cluster.called_in)) == (1, 1)


@pytest.mark.parametrize("nodes", [1, 3, 81])
@pytest.mark.parametrize("seats", [[0], range(200)], ids=["one seat", "every seat"])
def test_a_jobs_own_error_is_reported(nodes, seats):
    cluster = Cluster(nodes)
    cluster.fault = failing(TaskFailed("no room"), lambda replica: replica.seat in seats)
    with pytest.raises(CannotAnalyse, match="no room"):
        cluster.play(cluster.timed)
    assert len({each.replica.host for each in cluster.begun if each.replica.seat == 0}) >= min(nodes, 2)


def test_trouble_on_every_node_is_not_the_jobs_error():
    cluster = Cluster(5)
    cluster.fault = failing(RetryLater("the ledger is out"), lambda _: True)
    with pytest.raises(RetryLater):
        cluster.play(cluster.timed)


@pytest.mark.parametrize("error", [Diverged("another past"), TaskFailed("a reply of the wrong length")])
def test_spares_that_fail_end_nothing_while_their_seats_first_node_goes_on(error):
    cluster = Cluster(20)
    cluster.pace["n4"], cluster.fault = 6, failing(error, lambda replica: replica.number != replica.seat)
    cluster.play(cluster.timed)
    assert (cluster.attempts, len(cluster.called_in)) == (1, 2)


@pytest.mark.parametrize(("error", "times"), [(Diverged("another past"), 2), (TaskFailed("a wrong length"), 1)])
def test_a_job_whose_replicas_keep_differing_is_made_again_with_one_of_each(error, times):
    cluster = Cluster(40)
    cluster.fault = failing(error, lambda replica: replica.seat == 7 and cluster.attempts <= times)
    cluster.play(cluster.timed)
    again = [each for each in cluster.begun if each.plan.attempt == cluster.begun[-1].plan.attempt]
    assert cluster.attempts == times + 1 and len(again) == len(again[0].plan.hosts)


def test_a_long_pass_keeps_no_payloads_so_it_is_made_again_without_a_dead_node():
    cluster = Cluster(5)
    cluster.loop.after(1.5, cluster.kill, "n3")
    cluster.play(lambda: cluster.timed(job=msgspec.structs.replace(JOB, kind="long")))
    assert (cluster.attempts, cluster.called_in) == (2, [])


def test_every_node_learns_of_a_slow_ones_pace_and_forgets_it_once_it_is_quick_again():
    async def script():
        seen = []
        for pace in 1.48, 1.48, 1, 1, 1, 1:  # too little for a partner, which would end the job first
            cluster.pace = {"n5": pace}
            await cluster.timed()
            await asyncio.sleep(1)
            [paces] = {tuple(node.hosting.paces.items()) for node in cluster.nodes.values()}
            seen.append({host: pace for host, pace in paces if pace >= RELIEVED_PACE})
        return seen

    first, second, *_, last = (cluster := Cluster(20)).play(script)
    assert first.keys() == second.keys() == {"n5"} and 1.2 < first["n5"] < second["n5"] < 1.48 and not last


def test_no_node_polls_more_than_its_row_and_column():
    cluster = Cluster(100)
    polls = cluster.play(cluster.timed) / 0.15 + 2
    assert max(cluster.calls.values()) <= 21 * polls


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a large refresh outlasts shedding")
def test_a_small_refresh_keeps_a_spare_that_is_ahead_when_its_node_begins_to_shed():
    cluster = Cluster(20)
    cluster.pace["n4"] = 30
    cluster.loop.after(2.2, cluster.shedding.update, cluster.names)
    assert cluster.play(cluster.timed) < 3 * CALM_S
