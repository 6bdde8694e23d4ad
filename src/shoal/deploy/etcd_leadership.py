"""Takes etcd's leadership from a member whose link is slow. See journal/bugs/slow-etcd-leader-stopped-results.md.

Every read and write waits for the leader to hear from a quorum, and Raft keeps a leader for as long as it is heard.
"""

import asyncio
import contextlib
import logging
import math
from typing import Any, NamedTuple, NoReturn

import msgspec

from shoal.deploy.etcd_config import EtcdConfig, EtcdMember
from shoal.deploy.etcd_peers import TROUBLE, Peers
from shoal.ledger.etcd.gateway import PROOF

CHECK_EVERY_S = 2.0
REST_S = 60.0  # after a hand-over, since one bad link between members that are all overloaded passes for a slow leader
SLOWER_BY_S = 0.1  # less than this is usual between regions
TRIES = 5  # load and lost packets seldom lengthen the quickest of these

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

    async def watch(self) -> NoReturn:
        while True:
            await asyncio.sleep(CHECK_EVERY_S)
            with contextlib.suppress(*TROUBLE):
                await self._check()

    async def _check(self) -> None:
        own = await self._quickest(self._config.me, "kv/range", PROOF, enough_s=SLOWER_BY_S)
        if SLOWER_BY_S < own.took_s < math.inf and (leader := await self._slow_leader()):
            log.warning("asking for the leadership, because %s is slow to reach a quorum", leader.name)
            target = {"targetID": own.answer.header.member_id}
            await self._peers.call_often(leader, "maintenance/transfer-leadership", target, _EtcdReply)
            await asyncio.sleep(REST_S)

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
