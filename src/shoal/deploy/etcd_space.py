"""Keeps room in one etcd member. A full one refuses every write in the cluster until its alarm is cleared."""

import asyncio
import logging
import time

import msgspec

from shoal.deploy.etcd_config import EtcdConfig
from shoal.deploy.etcd_peers import TROUBLE, Listing, Peers

CHECK_EVERY_S = 2.0
DEFRAGMENT_S = 300.0
NEARLY_FULL = 0.75
"""A member that cannot shrink below this share of its quota would soon be full again."""

log = logging.getLogger("shoal.etcd")


class _Alarm(msgspec.Struct):
    member: str = msgspec.field(name="memberID", default="0")
    alarm: str = ""


class _Alarms(msgspec.Struct):
    alarms: list[_Alarm] = []


class _ResponseHeader(msgspec.Struct):
    revision: str


class _Usage(msgspec.Struct, rename="camel"):
    header: _ResponseHeader
    db_size: str
    errors: list[str] = []


class Space:
    """`quota` is what the member is to be started with."""

    def __init__(self, config: EtcdConfig, peers: Peers) -> None:
        self.quota = config.quota_bytes
        self._me, self._others, self._peers = config.me, config.others, peers
        self._next_check = 0.0

    async def tend(self) -> bool:
        """Call it often. False means that the member must start again, since `quota` has grown."""
        if time.monotonic() < self._next_check:
            return True
        self._next_check = time.monotonic() + CHECK_EVERY_S
        try:
            usage = await self._usage()
            return not any("NOSPACE" in error for error in usage.errors) or await self._make_room(usage)
        except TROUBLE:
            return True

    async def _usage(self) -> _Usage:
        return await self._peers.own_status(_Usage)

    async def _make_room(self, usage: _Usage) -> bool:
        """Drops the history, and gives its pages back. Expiry needs a write, so live data gets a larger quota."""
        log.warning("etcd is full, so this member drops its history")
        call, me = self._peers.call, self._me
        try:
            await call(
                me, "kv/compaction", {"revision": usage.header.revision, "physical": True}, Listing, DEFRAGMENT_S
            )
        except TROUBLE as error:
            log.info("did not compact, as another member may have: %s", error)
        await call(me, "maintenance/defragment", {}, Listing, DEFRAGMENT_S)
        if (size := int((await self._usage()).db_size)) > NEARLY_FULL * self.quota:
            self.quota = 2 * max(size, self.quota)
            log.warning("etcd still holds %d bytes, so it starts again with a quota of %d", size, self.quota)
            return False
        serving = await self._others_that_serve()
        for alarm in (await call(me, "maintenance/alarm", {"action": "GET"}, _Alarms)).alarms:
            if alarm.alarm == "NOSPACE" and alarm.member not in serving:
                await call(me, "maintenance/alarm", {"action": "DEACTIVATE", **msgspec.to_builtins(alarm)}, _Alarms)
        return True

    async def _others_that_serve(self) -> set[str]:
        """The ids of those that can clear their own alarms. Any other raises its alarm again if it comes back full."""
        answers = await asyncio.gather(*map(self._peers.has_quorum, self._others))
        urls = {member.peer_url for member, serves in zip(self._others, answers, strict=True) if serves}
        return {listed.id for listed in await self._peers.members(self._me) if urls.intersection(listed.peer_urls)}
