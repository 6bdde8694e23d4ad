"""A member takes the leadership from one whose link, disk or processor is slow, and for no other reason."""

import asyncio
import math
import random
from types import SimpleNamespace

import msgspec
import pytest

from shoal.deploy.etcd_config import EtcdConfig, EtcdMember, read_etcd_config
from shoal.deploy.etcd_leadership import Leadership
from shoal.deploy.etcd_peers import ANSWER_S, LogSyncs, Peers
from shoal.runtime.tasks import first_done
from tests.node.test_self_check import HastyLoop
from tests.support.etcd import PATIENCE_S, etcd_cluster


def leaders_in_a_minute(size, trip_s, apply_s=0.0, slow_disks=(), starved=()):
    """On a simulated clock. Member 0 leads at first, and `trip_s` gives the round trip within a set of two.

    Those that are `starved` run only in the first tenth of each second.
    """
    random.seed(0)
    members, leaders = [EtcdMember(str(number), "", "") for number in range(size)], [0]

    def between_s(one, other):
        return trip_s({one, other}) if one != other else 0

    async def syncs(member):
        number = asyncio.get_running_loop().time() // 1
        return LogSyncs(number, number * (0.4 if int(member.name) in slow_disks else 0.002))

    def watch_of(caller):
        async def call_often(member, path, request, answer):
            asked, leader = int(member.name), leaders[-1]
            took_s = between_s(caller, asked)
            if path == "kv/range":
                quorum_s = sorted(between_s(leader, other) for other in range(size))[size // 2]
                took_s += between_s(asked, leader) + 2 * quorum_s + apply_s
            if asked in starved or (path == "kv/range" and leader in starved):
                took_s += (1 - phase) * (phase > 0.1) if (phase := asyncio.get_running_loop().time() % 1) else 0
            await asyncio.wait_for(asyncio.sleep(min(took_s, 60)), ANSWER_S)
            if "targetID" in request and asked == leaders[-1]:
                leaders.append(int(request["targetID"]))
            return msgspec.convert({"header": {"member_id": member.name}, "leader": str(leader)}, answer)

        config = EtcdConfig(name=str(caller), dir="", listen="", tls=None, members=members)
        peers = SimpleNamespace(call_often=call_often, syncs=syncs, commit_nothing=syncs)
        return Leadership(config, peers).watch()

    with asyncio.Runner(loop_factory=HastyLoop) as runner:
        runner.run(first_done(*map(watch_of, range(size)), timeout_s=60))
    return leaders


@pytest.mark.parametrize(("size", "slow"), [(3, {0}), (5, {0}), (5, {0, 1})])
def test_a_leader_with_a_slow_link_is_replaced_once(size, slow):
    _, successor = leaders_in_a_minute(size, lambda pair: 0.001 + 0.2 * len(pair & slow))
    assert successor not in slow


NOTHING_TO_GAIN = {
    "one site": lambda pair: 0.001,
    "a slow follower": lambda pair: 0.3 * (1 in pair),
    "one slow link": lambda pair: 0.3 * (pair == {0, 1}),
    "one cut link": lambda pair: math.inf if pair == {0, 1} else 0.001,
    "all links slow": lambda pair: 0.3,
    "regions": lambda pair: (0.18, 0.12, 0.08)[sum(pair) - 1],
    "a slow leader that every quorum needs": lambda pair: math.inf if 2 in pair else 0.3,
}


@pytest.mark.parametrize("network", NOTHING_TO_GAIN)
def test_a_leader_stays_if_no_other_would_do_much_better(network):
    assert leaders_in_a_minute(3, NOTHING_TO_GAIN[network]) == [0]


@pytest.mark.parametrize("size", [1, 3])
def test_a_leader_stays_when_every_member_is_overloaded(size):
    assert leaders_in_a_minute(size, NOTHING_TO_GAIN["one site"], apply_s=0.5) == [0]


@pytest.mark.parametrize("trouble", ["slow_disks", "starved"])
@pytest.mark.parametrize(("size", "slow"), [(3, {0}), (5, {0}), (5, {0, 1})])
def test_a_leader_with_a_slow_machine_is_replaced_once(size, slow, trouble):
    _, successor = leaders_in_a_minute(size, NOTHING_TO_GAIN["one site"], **{trouble: slow})
    assert successor not in slow


@pytest.mark.parametrize("trouble", ["slow_disks", "starved"])
@pytest.mark.parametrize("slow", [{1}, {0, 1}, {0, 1, 2}])
def test_a_leader_stays_unless_a_whole_quorum_has_better_machines(slow, trouble):
    assert leaders_in_a_minute(3, NOTHING_TO_GAIN["one site"], **{trouble: slow}) == [0]


def test_one_unsteady_link_does_not_pass_for_a_starved_leader():
    assert leaders_in_a_minute(3, lambda pair: random.choice([0.001, 0.6]) if pair == {0, 1} else 0.001) == [0]


def test_a_member_that_is_misled_takes_over_only_once_a_minute():
    assert leaders_in_a_minute(3, NOTHING_TO_GAIN["one slow link"], apply_s=0.5) == [0, 1, 0]


async def test_a_real_leader_hands_over_when_it_is_asked(tmp_path, monkeypatch):
    async def slow_leader():
        return config.members[await etcd.leader()]

    async def until_it_leads():
        while await etcd.leader() != successor:
            await asyncio.sleep(0.1)

    monkeypatch.setattr("shoal.deploy.etcd_leadership.SLOWER_BY_S", -1)
    with etcd_cluster(tmp_path) as etcd:
        await etcd.serving(0, 1, 2)
        successor = (await etcd.leader() + 1) % 3
        config = read_etcd_config(tmp_path / f"etcd{successor}.json")
        leadership = Leadership(config, peers := Peers(config))
        leadership._slow_leader = slow_leader
        async with peers.session, peers.kept_session, asyncio.timeout(PATIENCE_S):
            await first_done(leadership.watch(), until_it_leads())
            assert min(await peers.syncs(config.me)) > 0
