"""Finds out, on a surviving host, whether the cluster may go on from its etcd member, and what is left of it."""

import asyncio
import contextlib
import time
from collections.abc import Iterator, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple

from yarl import URL

from shoal.backup.recovered_entries import Survived
from shoal.deploy.deployment import ETCD_FILE, NODE_FILE
from shoal.deploy.etcd_config import EtcdConfig, read_etcd_config
from shoal.deploy.etcd_peers import Peers
from shoal.deploy.etcd_recovery import finish_replacing, read_ledger
from shoal.deploy.etcd_supervisor import prepare_to_run_etcd
from shoal.erasure.following import CLEARED_FILE, cleared_step
from shoal.ledger.etcd import wal
from shoal.ledger.etcd.restart import Report, Waiting, quorum
from shoal.ledger.key_file import KeyFile
from shoal.migrations.stopped import probe
from shoal.node.config import read_node_config
from shoal.node.locks import sole_use
from shoal.node.tls import client_context
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import make_folder
from shoal.runtime.tasks import few_at_a_time
from shoal.runtime.terminal import some
from shoal.windows.calendar.stored import KEY
from shoal.windows.settings import Member

PROBES_AT_ONCE = 256
LEASE_ENDS_S = 8.0  # by then a node that has just lost the ledger says so
MOST_NAMED = 5


class Remnant(NamedTuple):
    """What is left of a cluster, as one host finds it."""

    ledger: Survived
    cluster_id: int
    survivors: list[str]
    """The nodes of this host's zone, and any others that answer."""
    lacks_erasure: bool
    """Whether this host's node has followed an erasure that the ledger has not heard of."""


class SurvivingHost:
    def __init__(self, folder: Path) -> None:
        if not (folder / ETCD_FILE).exists():
            raise CommandError(f"{folder} has no {ETCD_FILE}; give the folder of a surviving host that runs etcd")
        self.member: EtcdConfig = read_etcd_config(folder / ETCD_FILE)
        self._node = read_node_config(folder / NODE_FILE) if (folder / NODE_FILE).exists() else None
        self._disk = Path(self.member.dir)
        prepare_to_run_etcd()

    @contextlib.contextmanager
    def stopped(self) -> Iterator[None]:
        """Meanwhile the member cannot start."""
        make_folder(self._disk)
        with sole_use(self._disk, CommandError("this host's etcd member is running; stop the host first")):
            finish_replacing(self._disk)
            yield

    async def require_no_quorum(self) -> None:
        async with Peers(self.member) as peers:
            if any(await asyncio.gather(*map(peers.has_quorum, self.member.members))):
                raise CommandError("the ledger has a quorum, so there is nothing to recover; see `shoal status`")

    async def require_last_hope(self) -> dict[str, Report]:
        """The other members' reports, unless they show a better way on."""
        await self.require_no_quorum()
        async with Peers(self.member) as peers:
            reports, number = await peers.reports(), peers.recovery.number
        if (own := Waiting(wal.log_position(self._disk))).blank or not own.position:
            raise CommandError(f"this member has no ledger in {self._disk}; run this on a host that has kept its disk")
        waiting = {
            name: it for name, it in reports.items() if isinstance(it, Waiting) and not (it.blank or it.failures)
        }
        for name, report in waiting.items():
            if (report.recovery, report.position or own.position) > (number, own.position):
                raise CommandError(f"{name} has a newer ledger than this member; start both, or run this on its host")
        sound = [*waiting, *(name for name, report in reports.items() if report == "running")]
        if len(sound) + 1 >= quorum(len(self.member.members)):
            advice = "start this host again, and see 'The ledger' in docs/deploying.md if they wait for another"
            raise CommandError(
                f"this member makes a quorum with {some(sound, MOST_NAMED)}, so nothing is lost; {advice}"
            )
        return reports

    async def remnant(self) -> Remnant:
        entries, cluster_id = await read_ledger(self.member, self._disk)
        if KEY not in entries:
            raise CommandError("this member's ledger has no cluster in it; run this on another, or restore a backup")
        folder = Path(self._node.dir) if self._node else None
        ledger = Survived(entries, list(KeyFile(folder).keys.values()) if folder else ())
        nodes = ledger.roster.members
        here = [node for node in nodes if URL(node.url).host == URL(self.member.me.client_url).host]
        near = [node for node in nodes if node in here or (node.zone and node.zone in {each.zone for each in here})]
        survivors = {node.name for node in near}.union(await self._answering(nodes))
        lacks_erasure = bool(folder and cleared_step(folder / CLEARED_FILE) > ledger.page.erasure_step)
        return Remnant(ledger, cluster_id, [node.name for node in nodes if node.name in survivors], lacks_erasure)

    async def _answering(self, nodes: Sequence[Member]) -> list[str]:
        """A node that is ready has a ledger, which this host may only be cut off from."""
        tls, give_up_at = client_context(self.member.tls), time.monotonic() + LEASE_ENDS_S

        async def status_of(node: Member) -> tuple[str, int | None]:
            answer = await probe(node.url, tls)
            return node.name, answer.status if answer is not None else None

        while True:
            statuses = dict(await few_at_a_time(status_of, nodes, PROBES_AT_ONCE))
            if not (ready := sorted(name for name, status in statuses.items() if status == HTTPStatus.OK)):
                return [name for name, status in statuses.items() if status]
            if time.monotonic() > give_up_at:
                raise CommandError(
                    f"the ledger has a quorum, which {some(ready, MOST_NAMED)} can reach; mend the network"
                )
            await asyncio.sleep(1)
