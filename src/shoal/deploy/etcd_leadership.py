"""Takes etcd's leadership from a member whose link, disk or processor is slow.

Every read and write waits for the leader to hear from a quorum, and Raft keeps a leader for as long as it is heard.
See journal/bugs/slow-etcd-leader-stopped-results.md.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import random
import statistics
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, NoReturn, TypeVar

import msgspec

from shoal.deploy.etcd_config import EtcdConfig, EtcdMember
from shoal.deploy.etcd_peers import ANSWER_S, TROUBLE, LogSyncs, Peers
from shoal.ledger.etcd.gateway import PROOF

T = TypeVar("T")
_Measure = Callable[[EtcdMember], Awaitable[T]]

CHECK_EVERY_S = 2.0
REST_S = 60.0  # after a hand-over, since one bad link between members that are all overloaded passes for a slow leader
SLOWER_BY_S = 0.1  # less than this is usual between regions
TRIES = 5  # load and lost packets seldom lengthen the quickest of these
CHECKS_A_LOOK = 5  # at the leader's machine
SAMPLES, SAMPLE_EVERY_S = 15, 0.3
TIMES_SLOWER = 5  # members that share a crowded machine or disk differ by less

log = logging.getLogger("shoal.etcd")


class _ReplyHeader(msgspec.Struct, frozen=True):
    member_id: str = ""


class _EtcdReply(msgspec.Struct, frozen=True):
    """Only a status names the `leader`."""

    header: _ReplyHeader = _ReplyHeader()
    leader: str | None = None


class _TimedReply(NamedTuple):
    took_s: float = math.inf
    answer: _EtcdReply = _EtcdReply()


class Leadership:
    def __init__(self, config: EtcdConfig, peers: Peers) -> None:
        self._config, self._peers = config, peers
        self._syncs = dict[str, LogSyncs]()

    async def watch(self) -> NoReturn:
        turns = itertools.cycle(range(CHECKS_A_LOOK))
        while True:
            await asyncio.sleep(CHECK_EVERY_S)
            with contextlib.suppress(*TROUBLE):
                await self._check(with_machine=next(turns) == CHECKS_A_LOOK - 1)

    async def _check(self, with_machine: bool) -> None:
        own = await self._quickest(self._config.me, "kv/range", PROOF, enough_s=SLOWER_BY_S)
        if SLOWER_BY_S < own.took_s < math.inf and (leader := await self._slow_leader()):
            await self._take_over(leader, own.answer, "is slow to reach a quorum")
        elif with_machine and (leader := await self._leader(status := await self._status(self._config.me))):
            if await self._is_far_slower(leader, self._sync_s, self._may_sync_slowly):
                await self._take_over(leader, status, "has a slow disk")
            elif await self._is_far_slower(leader, self._stall_s, self._may_stall):
                await self._take_over(leader, status, "keeps stalling")

    async def _take_over(self, leader: EtcdMember, own: _EtcdReply, why: str) -> None:
        log.warning("asking for the leadership, because %s %s", leader.name, why)
        target = {"targetID": own.header.member_id}
        await self._peers.call_often(leader, "maintenance/transfer-leadership", target, _EtcdReply)
        await asyncio.sleep(REST_S)

    async def _status(self, member: EtcdMember) -> _EtcdReply:
        return await self._peers.call_often(member, "maintenance/status", {}, _EtcdReply)

    async def _leader(self, own: _EtcdReply) -> EtcdMember | None:
        """None if this member leads."""
        for member in self._config.others if own.leader != own.header.member_id else ():
            with contextlib.suppress(*TROUBLE):
                if (await self._status(member)).header.member_id == own.leader:
                    return member
        return None

    async def _is_far_slower(self, leader: EtcdMember, delay_s: _Measure[float], glance: _Measure[bool]) -> bool:
        """Than this member, and than a whole quorum, at the same time. All are measured only if a `glance` says so."""
        if not await glance(leader):
            return False
        members = self._config.members
        delays_s = dict(zip((each.name for each in members), await asyncio.gather(*map(delay_s, members)), strict=True))
        usual_s = max(delays_s[self._config.name], sorted(delays_s.values())[len(members) // 2])
        return TIMES_SLOWER * usual_s + SLOWER_BY_S < delays_s[leader.name] < math.inf

    async def _may_stall(self, leader: EtcdMember) -> bool:
        """A link that only this member has to the leader may be at fault, so a third must wait for the leader too."""
        await asyncio.sleep(random.uniform(0, 2 * SAMPLE_EVERY_S))  # it has just answered, and so was running
        if (await self._quickest(leader, "maintenance/status", {}, enough_s=math.inf)).took_s < SLOWER_BY_S:
            return False
        thirds = (each for each in self._config.others if each != leader)
        waits_s = await asyncio.gather(*(self._stall_s(each, "kv/range", PROOF) for each in thirds))
        return min(waits_s, default=0) > SLOWER_BY_S

    async def _stall_s(
        self, member: EtcdMember, path: str = "maintenance/status", request: dict[str, Any] | None = None
    ) -> float:
        """How much longer its answers take on average than the quickest, which is all that distance explains."""
        took_s = []
        for _ in range(SAMPLES):
            await asyncio.sleep(random.uniform(0, 2 * SAMPLE_EVERY_S))
            took_s.append(min((await self._quickest(member, path, request or {}, math.inf)).took_s, ANSWER_S))
        quickest_s = min(*took_s, (await self._quickest(member, path, request or {})).took_s)
        return statistics.mean(took_s) - quickest_s if quickest_s < ANSWER_S else math.inf

    async def _may_sync_slowly(self, leader: EtcdMember) -> bool:
        """Since the last look."""
        before, self._syncs = self._syncs, {leader.name: (now := await self._peers.syncs(leader))}
        return _mean_s(before.get(leader.name, now), now) > SLOWER_BY_S

    async def _sync_s(self, member: EtcdMember) -> float:
        """It logs an entry meanwhile, since a quiet cluster may not."""
        try:
            before = await self._peers.syncs(member)
            with contextlib.suppress(*TROUBLE):
                await self._peers.commit_nothing(member)
            await asyncio.sleep(SAMPLES * SAMPLE_EVERY_S)
            return _mean_s(before, await self._peers.syncs(member)) or math.inf
        except TROUBLE:
            return math.inf

    async def _slow_leader(self) -> EtcdMember | None:
        """The leader, if it is much further than this member's nearest quorum both from here and from its own quorum.

        What all members suffer fails the first test, and one bad link fails the second.
        """
        others = self._config.others
        statuses = await asyncio.gather(*(self._quickest(each, "maintenance/status", {}) for each in others))
        quorum_s = sorted([0.0, *(each.took_s for each in statuses)])[len(self._config.members) // 2]
        for member, (trip_s, status) in zip(others, statuses, strict=True):
            if status.leader == status.header.member_id and trip_s > quorum_s + SLOWER_BY_S:
                limit_s = trip_s + 2 * quorum_s + SLOWER_BY_S  # a read may wait out another's round before its own
                if limit_s < (await self._quickest(member, "kv/range", PROOF, enough_s=limit_s)).took_s < math.inf:
                    return member
        return None

    async def _quickest(
        self, member: EtcdMember, path: str, request: dict[str, Any], enough_s: float = 0
    ) -> _TimedReply:
        """The quickest of a few calls, or the first within `enough_s`. It takes for ever if one fails."""
        clock, least_s = asyncio.get_running_loop().time, math.inf
        for _ in range(TRIES):
            began = clock()
            try:
                answer = await self._peers.call_often(member, path, request, _EtcdReply)
            except TROUBLE:
                return _TimedReply()
            if (least_s := min(least_s, clock() - began)) <= enough_s:
                break
        return _TimedReply(least_s, answer)


def _mean_s(before: LogSyncs, after: LogSyncs) -> float:
    """0 if there was no sync between."""
    return (after.seconds - before.seconds) / (after.number - before.number) if after.number > before.number else 0
