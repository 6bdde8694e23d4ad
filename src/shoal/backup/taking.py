"""Takes a backup through the HTTP interface, while the cluster goes on."""

import asyncio
import contextlib
import time
from pathlib import Path
from typing import get_args

import msgspec
from msgspec.structs import replace

from shoal import __version__
from shoal.access.table import Role
from shoal.backup.comparing import why_worse
from shoal.backup.folded import OBJECT_PATIENCE_S, FoldedCopier, only_aliases
from shoal.backup.folder import Backup, BackupFolder
from shoal.client.cluster import Cluster, Unavailable
from shoal.client.manifest import read_manifest, token_in_use
from shoal.client.watermarks import Voucher
from shoal.compat import ReleaseTooOld
from shoal.deploy.certificates import AUTHORITY_KEY, FILES
from shoal.deploy.deployment import DEPLOYMENT_FILE
from shoal.node.snapshot import Holding, Snapshot
from shoal.node.status import Status
from shoal.records.watermark import MOST_RELAYS, NEVER, Watermark
from shoal.runtime.errors import CommandError
from shoal.runtime.tasks import few_at_a_time
from shoal.runtime.terminal import moment, note, progress
from shoal.windows.calendar import Page, page_in
from shoal.windows.seal.contents import digest_of
from shoal.windows.seal.seals import Seal
from shoal.windows.store.interface import Copy
from shoal.windows.store.lost import LOST

CALLS_AT_ONCE = 8
MOST_SNAPSHOTS = 3
MOST_STEPS = 30  # ten erasures in a row
POLL_S = 2.0
SOURCES_PATIENCE_S = 10.0
OPERATOR_FILES = (FILES.ca, AUTHORITY_KEY, DEPLOYMENT_FILE)


async def take(directory: Path, folder: BackupFolder, with_messages: bool, earlier: Backup | None) -> Backup:
    """Objects may expire while they are being copied. A newer snapshot then needs only the few that are new.

    Raises CommandError rather than return one that is worse than the `earlier`, whose place it is to take.
    """
    async with Cluster.open(directory) as cluster:
        status, copied = await cluster.get("/v1/status", Status), set[Copy]()
        _, page = await _ledger(cluster)
        sources = await _running_sources(cluster, with_messages, earlier)
        if with_messages and status.settings.clock is None:
            await _wait_for_close(cluster, status.now, page)
        for _ in range(MOST_SNAPSHOTS):
            taken_at, snapshot = time.time(), await _between_steps(cluster, with_messages)
            lacking = await _copy_objects(cluster, snapshot, folder, copied)
            page = page_in(snapshot.entries).keeping_only(snapshot.kept)
            lacking += await FoldedCopier(cluster, folder, page, with_messages).copy(snapshot)
            if not lacking:
                break
    backup = Backup(
        release=__version__,
        has_messages=with_messages,
        has_aliases=True,
        is_on_etcd=bool(status.ledger_members),
        secrets=_secrets(directory),
        files=_files(directory, earlier),
        snapshot=snapshot,
        lacking=lacking,
        taken_at=taken_at,
        sources=sources,
        origin=directory.resolve().as_uri(),
    )
    if earlier and (why := why_worse(backup, earlier, folder)):
        raise CommandError(f"{folder.path} still holds the backup as of {moment(earlier.snapshot.now)}: {why}")
    return backup


async def _running_sources(cluster: Cluster, with_messages: bool, earlier: Backup | None) -> tuple[Watermark, ...]:
    """Without them, the first of a relay's feeds to reach a restored cluster would vouch for all."""
    if (gaps := await Voucher(cluster).begin(wants_gaps=True, timeout_s=SOURCES_PATIENCE_S)) is None:
        note("warning: the cluster did not list its relays' feeds, so the backup may not know of them all")
        return earlier.sources if earlier else ()
    running = [gap for gap in gaps if gap.source and gap.before == NEVER][:MOST_RELAYS]
    return tuple(Watermark(gap.relay, gap.since, gap.since if with_messages else 0, gap.source) for gap in running)


async def _wait_for_close(cluster: Cluster, now: float, page: Page) -> None:
    """Only sealed windows are copied. An acknowledged record may be in any slot that is open, also a later one."""
    settings = page.settings
    end = (max([settings.slot(now), *(span.last for span in page.openings.spans)]) + 1) * settings.window_s
    note(f"Waiting for the windows that are open now, which close at {moment(end + settings.grace_s)}.")
    await asyncio.sleep(end + settings.grace_s - now)
    while (await cluster.get("/v1/status", Status)).closed_through < end:
        await asyncio.sleep(POLL_S)


async def _ledger(cluster: Cluster) -> tuple[Snapshot, Page]:
    snapshot = await cluster.get("/v1/backup", Snapshot)
    try:
        return snapshot, page_in(snapshot.entries)
    except ReleaseTooOld as error:
        raise CommandError(str(error)) from None


def _stage_of(page: Page) -> object:
    return page.erasure_step, page.is_upgrading, page.migrations


async def _between_steps(cluster: Cluster, with_messages: bool) -> Snapshot:
    """A snapshot during which neither an erasure nor an upgrade took a step. Only those rewrite entries.

    Within a step, whatever is left to do is done by the restored cluster.
    """
    _, before = await _ledger(cluster)
    for _ in range(MOST_STEPS):
        snapshot = await _snapshot(cluster, with_messages)
        _, after = await _ledger(cluster)
        if _stage_of(after) == _stage_of(before):
            return snapshot
        before = after
    raise CommandError("erasures kept changing the cluster while it was being read; try again when they have ended")


async def _snapshot(cluster: Cluster, with_messages: bool) -> Snapshot:
    whole, page = await _ledger(cluster)

    async def add(lane: int) -> None:
        part = await cluster.get("/v1/backup/seals", Snapshot, {"lane": lane, "closed": page.closed})
        part = part if with_messages else _only_aliases(part)
        whole.entries |= part.entries
        whole.holdings += part.holdings
        whole.manifests += part.manifests
        whole.floor, whole.held = whole.kept.narrowed_to(part.kept)

    await few_at_a_time(add, range(page.settings.lanes), CALLS_AT_ONCE)
    return whole


def _only_aliases(lane: Snapshot) -> Snapshot:
    seals = {key: only_aliases(msgspec.json.decode(value, type=Seal)) for key, value in lane.entries.items()}
    holdings = [replace(each, copies=seals[each.key].copies) for each in lane.holdings]
    return replace(lane, entries={key: msgspec.json.encode(seal) for key, seal in seals.items()}, holdings=holdings)


async def _copy_objects(cluster: Cluster, snapshot: Snapshot, folder: BackupFolder, copied: set[Copy]) -> list[str]:
    """The oldest go first, since they expire first. Returns the digests of those that could not be had.

    `copied` gains those that are known to be whole in the folder.
    """
    wanted = [(copy, each) for each in snapshot.holdings for copy in each.copies if copy not in copied]

    async def fetch(job: tuple[Copy, Holding]) -> None:
        copy, holders = job[0], {"holders": ",".join(job[1].holders)}
        if await asyncio.to_thread(folder.has, copy):
            copied.add(copy)
        elif copy.digest != LOST:
            with contextlib.suppress(Unavailable):
                path = f"/v1/objects/{copy.digest}"
                blob = await cluster.request("GET", path, params=holders, patience_s=OBJECT_PATIENCE_S)
                if digest_of(blob) == copy.digest:
                    await asyncio.to_thread(folder.put, copy, blob)
                    copied.add(copy)
        bar.update()

    with progress("copying", len(wanted), " objects") as bar:
        await few_at_a_time(fetch, sorted(wanted, key=lambda job: job[0].serial), CALLS_AT_ONCE)
    return [copy.digest for copy, _ in wanted if copy not in copied]


def _files(directory: Path, earlier: Backup | None) -> dict[str, bytes]:
    """An update from a client's folder keeps the authority's key that the backup had."""
    files = {name: path.read_bytes() for name in OPERATOR_FILES if (path := directory / name).exists()}
    return earlier.files | files if earlier and earlier.files.get(FILES.ca) == files.get(FILES.ca) else files


def _secrets(directory: Path) -> dict[Role, str]:
    """The restored folder gets these. The admin's is the one that has just worked."""
    manifest = read_manifest(directory)
    known: dict[Role, str] = {role: manifest.tokens[role] for role in get_args(Role) if role in manifest.tokens}
    return known | {"admin": token_in_use(manifest)}
