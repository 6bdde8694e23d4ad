"""Takes replaced values out of one running etcd member's files, whenever the ledger asks.

etcd lets go of a segment of its write-ahead log once the segment is full and a snapshot has followed. So the member is
sent writes that change nothing until both have happened. It keeps serving, and needs no other member but for a quorum.
"""

import asyncio
import logging
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from shoal.deploy.etcd_config import EtcdConfig
from shoal.deploy.etcd_peers import Peers
from shoal.ledger.etcd import wal
from shoal.ledger.etcd.dropping import HISTORY_KEY, HistoryDrop
from shoal.ledger.etcd.ledger import EtcdLedger
from shoal.ledger.rewriting import rewrite_entries
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import keep_trying, together

FILLER = bytes(64 << 10)  # etcd keeps its last 5,000 writes in memory, so larger ones could take too much of it
FILLERS_AT_ONCE = 2

log = logging.getLogger("shoal.etcd")


async def keep_dropping_history(config: EtcdConfig, peers: Peers) -> NoReturn:
    """For as long as one etcd process serves. It first looks at the last request, which it may have been down for."""
    ledger, seen, dropped = EtcdLedger([config.me.client_url], peers.context), 0, 0
    try:
        while True:
            entry = await keep_trying(partial(ledger.watch, HISTORY_KEY, seen), "follow the ledger")
            seen, asked = entry.revision, msgspec.json.decode(entry.value, type=HistoryDrop)
            if asked.index != dropped:
                await keep_trying(partial(_drop, ledger, config, asked), "drop the ledger's history")
                dropped = asked.index
    finally:
        await ledger.close()


async def _may_have(folder: Path, index: int) -> bool:
    try:
        return await asyncio.to_thread(wal.may_have, folder, index)
    except OSError as error:
        raise RetryLater(f"the log cannot be read: {error}") from error


async def _drop(ledger: EtcdLedger, config: EtcdConfig, asked: HistoryDrop) -> None:
    folder, status = Path(config.dir), await ledger.status(config.me.client_url)
    member, index = status.header.member_id, min(asked.index, status.index)  # a restored ledger counts from 1 again
    is_logged = await _may_have(folder, index)
    if member not in asked.defragmented and (is_logged or member not in asked.done):
        await ledger.defragment(config.me.client_url)
    while is_logged:
        filler = b"" if wal.has_segment_after(folder, index) else FILLER
        await together(ledger.log_only(filler) for _ in range(FILLERS_AT_ONCE))
        if wal.remove_released(folder):
            is_logged = await _may_have(folder, index)

    def noted(_: str, value: bytes) -> bytes:
        now = msgspec.json.decode(value, type=HistoryDrop)
        is_news = now.index == asked.index and member not in now.done
        return msgspec.json.encode(replace(now, done=now.done | {member})) if is_news else value

    if await rewrite_entries(ledger, HISTORY_KEY, noted):
        log.info("this member's files hold nothing that was replaced before entry %d", index)
