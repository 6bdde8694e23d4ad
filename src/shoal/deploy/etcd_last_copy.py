"""Notices that a running etcd member has the ledger's last copy, and no quorum with which to make another."""

import asyncio
import contextlib
import time
from pathlib import Path

from shoal.deploy.etcd_config import EtcdConfig
from shoal.deploy.etcd_peers import TROUBLE, Peers
from shoal.ledger.etcd import wal
from shoal.ledger.etcd.restart import has_every_write, is_lost

LOOK_EVERY_S = 0.5
SILENT_AFTER_S = 4.0  # a ledger that answers has a quorum, and each look costs a handshake


class LastCopy:
    def __init__(self, config: EtcdConfig, peers: Peers) -> None:
        self._config, self._peers, self._next_look = config, peers, 0.0

    async def position(self, ledger_answered_at: float, has_served: bool) -> wal.Position | None:
        """Call it often. If this member must go on alone, it gives the end of the log for which that holds."""
        if time.monotonic() >= max(self._next_look, ledger_answered_at + SILENT_AFTER_S) and self._config.others:
            self._next_look = time.monotonic() + LOOK_EVERY_S
            with contextlib.suppress(*TROUBLE, OSError):
                return await self._look(has_served)
        return None

    async def _look(self, has_served: bool) -> wal.Position | None:
        """Until this etcd has had a quorum its disk may be an old one, which lists the wrong members."""
        me, folder = self._config.me, Path(self._config.dir)
        voters = await self._peers.voters(me)
        urls = {url for voter in voters for url in voter.peer_urls}
        mates = [member for member in self._config.others if member.peer_url in urls]
        if not mates or not has_every_write([voter.name for voter in voters]) or await self._peers.has_quorum(me):
            return None
        if (own := await asyncio.to_thread(wal.log_position, folder)) is None:
            return None
        is_growing = await asyncio.to_thread(wal.last_added, folder) not in {None, *(voter.id for voter in voters)}
        if is_growing or not has_served:
            mates = self._config.others  # any of them may have made a quorum without this member
        reports = await asyncio.gather(*map(self._peers.report, mates))
        are_lost = (is_lost(report, own, mate.peer_url in urls) for mate, report in zip(mates, reports, strict=True))
        return own if all(are_lost) else None
