"""Takes a backup through the HTTP interface, while the cluster goes on."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TypeVar, get_args

from shoal import __version__
from shoal.access.table import Role
from shoal.backup.folder import Backup, BackupFolder
from shoal.client.cluster import Cluster, Unavailable
from shoal.client.manifest import read_manifest, token_in_use
from shoal.deploy.certificates import AUTHORITY_KEY, FILES
from shoal.deploy.deployment import DEPLOYMENT_FILE
from shoal.node.snapshot import Holding, Snapshot
from shoal.node.status import Status
from shoal.runtime.tasks import together
from shoal.runtime.terminal import moment, note, progress
from shoal.windows.calendar import KEY, decode_page
from shoal.windows.seal.contents import digest_of
from shoal.windows.store.interface import Copy

T = TypeVar("T")

CALLS_AT_ONCE = 8
MOST_SNAPSHOTS = 3
OBJECT_PATIENCE_S = 3.0
POLL_S = 2.0
OPERATOR_FILES = (FILES.ca, AUTHORITY_KEY, DEPLOYMENT_FILE)


async def take(directory: Path, folder: BackupFolder, with_messages: bool) -> Backup:
    """Objects may expire while they are being copied. A newer snapshot then needs only the few that are new."""
    async with Cluster.open(directory) as cluster:
        status = await cluster.get("/v1/status", Status)
        if with_messages and status.settings.clock is None:
            await _wait_for_close(cluster, status)
        for _ in range(MOST_SNAPSHOTS):
            snapshot = await _snapshot(cluster, with_messages)
            if not (lacking := await _copy_objects(cluster, snapshot, folder)):
                break
    return Backup(
        release=__version__,
        has_messages=with_messages,
        is_on_etcd=bool(status.ledger_members),
        secrets=_secrets(directory),
        files={name: path.read_bytes() for name in OPERATOR_FILES if (path := directory / name).exists()},
        snapshot=snapshot,
        lacking=lacking,
    )


async def _wait_for_close(cluster: Cluster, status: Status) -> None:
    """Only sealed windows are copied."""
    end = (status.settings.slot(status.now) + 1) * status.settings.window_s
    note(f"Waiting for the windows that are open now, which close at {moment(end + status.settings.grace_s)}.")
    await asyncio.sleep(end + status.settings.grace_s - status.now)
    while (await cluster.get("/v1/status", Status)).closed_through < end:
        await asyncio.sleep(POLL_S)


async def _snapshot(cluster: Cluster, with_messages: bool) -> Snapshot:
    whole = await cluster.get("/v1/backup", Snapshot)
    page = decode_page(whole.entries[KEY])

    async def add(lane: int) -> None:
        part = await cluster.get("/v1/backup/seals", Snapshot, {"lane": lane, "closed": page.closed})
        whole.entries |= part.entries
        whole.holdings += part.holdings
        whole.floor = max(whole.floor, part.floor)

    await _a_few_at_once(add, range(page.settings.lanes if with_messages else 0))
    return whole


async def _copy_objects(cluster: Cluster, snapshot: Snapshot, folder: BackupFolder) -> list[str]:
    """The oldest go first, since they expire first. Returns the digests of those that could not be had."""
    wanted = [(copy, each) for each in snapshot.holdings for copy in each.copies if not folder.path_of(copy).exists()]

    async def fetch(job: tuple[Copy, Holding]) -> None:
        copy, holders = job[0], {"holders": ",".join(job[1].holders)}
        with contextlib.suppress(Unavailable):
            path = f"/v1/objects/{copy.digest}"
            blob = await cluster.request("GET", path, params=holders, patience_s=OBJECT_PATIENCE_S)
            if digest_of(blob) == copy.digest:
                await asyncio.to_thread(folder.put, copy, blob)
        bar.update()

    with progress("copying", len(wanted), " objects") as bar:
        await _a_few_at_once(fetch, sorted(wanted, key=lambda job: job[0].serial))
    return [copy.digest for copy, _ in wanted if not folder.path_of(copy).exists()]


async def _a_few_at_once(work: Callable[[T], Awaitable[None]], jobs: Sequence[T]) -> None:
    async def keep_working() -> None:
        for job in waiting:
            await work(job)

    waiting = iter(jobs)
    await together(keep_working() for _ in range(CALLS_AT_ONCE))


def _secrets(directory: Path) -> dict[Role, str]:
    """The restored folder gets these. The admin's is the one that has just worked."""
    manifest = read_manifest(directory)
    known: dict[Role, str] = {role: manifest.tokens[role] for role in get_args(Role) if role in manifest.tokens}
    return known | {"admin": token_in_use(manifest)}
