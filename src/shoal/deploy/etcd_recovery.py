"""What a recovery does to one etcd member's folder: reading its ledger, and putting a new one in its place.

The new ledger is a cluster with an id of its own, so etcd itself refuses all that the old members send to it. Nothing
is changed until the whole of it is in the folder `recovered`. Whoever finds that folder finishes the exchange.
"""

import asyncio
import contextlib
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple, NoReturn, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.deploy.etcd_config import EtcdConfig, EtcdMember, etcd_argv
from shoal.deploy.local.ports import HOST, Ports
from shoal.ledger.calls import batches_of
from shoal.ledger.etcd import wal
from shoal.ledger.etcd.ledger import EtcdLedger
from shoal.ledger.interface import Entry
from shoal.ledger.recovery import RECOVERY, RECOVERY_FILE, SET_ASIDE, Recovery
from shoal.node.tls import client_context
from shoal.runtime.children import Children
from shoal.runtime.errors import CommandError, LedgerUnavailable
from shoal.runtime.syncing import make_folder, sync, sync_tree
from shoal.runtime.tasks import first_done

T = TypeVar("T")

MEMBER = "member"  # etcd's own folder
ALONE_FILE = "recovered-alone"  # no other member has joined the recovered ledger yet
WORKING, RECOVERED = "recovering", "recovered"
POLL_S = 0.1
STOP_GRACE_S = 10.0
PATIENCE_S = 300.0  # for etcd to read a large log


class EtcdEnded(CommandError):
    """A private etcd has stopped by itself. `said` is its output."""

    def __init__(self, said: str) -> None:
        super().__init__(f"etcd cannot run on this member's disk; try another survivor, or restore a backup: {said}")
        self.said = said


class StoredLedger(NamedTuple):
    """A member's entries, in the order of their last writes."""

    entries: dict[str, bytes]
    cluster_id: int


async def read_ledger(config: EtcdConfig, folder: Path) -> StoredLedger:
    """From a copy of a stopped member's folder. The end of its log counts too, since it may have been acknowledged."""
    with working_in(folder) as work:
        shutil.copytree(folder / MEMBER, work / MEMBER)
        if position := wal.log_position(work):
            wal.commit_through(work, position)
        async with private_etcd(config, work, "--force-new-cluster") as (ledger, url):
            found = await _scan(ledger, "", "\U0010ffff")
            cluster_id = (await ledger.status(url)).header.cluster_id
    return StoredLedger(
        {key: found[key].value for key in sorted(found, key=lambda key: found[key].revision)}, cluster_id
    )


async def replace_ledger(config: EtcdConfig, entries: Mapping[str, bytes], recovery: Recovery) -> None:
    """Makes the stopped member the only one of a new ledger. Its old one is set aside."""
    with working_in(folder := Path(config.dir)) as work:
        async with private_etcd(config, work, f"--initial-cluster-token=shoal-{recovery.number}") as (ledger, _):
            for batch in (*batches_of(entries.items()), {RECOVERY: msgspec.json.encode(recovery)}):
                await _write(ledger, batch)
        recovery.keep_in(work)
        sync_tree(work, "**/*")
        work.rename(folder / RECOVERED)
        sync(folder)
    finish_replacing(folder)


def finish_replacing(folder: Path) -> None:
    if (new := folder / RECOVERED / MEMBER).exists():
        follow_recovery(folder, Recovery.kept_in(new.parent))
        (folder / ALONE_FILE).touch()
        new.rename(folder / MEMBER)
        sync(folder)
    shutil.rmtree(folder / RECOVERED, ignore_errors=True)


def follow_recovery(folder: Path, recovery: Recovery) -> Path | None:
    """Leaves a stopped member with a blank disk. Returns where its old ledger is set aside, if it had one."""
    aside = None
    if (folder / MEMBER).exists():
        numbers = range(recovery.number, 1 << 62)  # the same one is met again if its file was damaged
        aside = next(it for number in numbers if not ((it := folder / SET_ASIDE / str(number)) / MEMBER).exists())
        make_folder(aside)
        recovery.keep_in(aside)
        (folder / MEMBER).rename(aside / MEMBER)
        sync(aside)
    (folder / ALONE_FILE).unlink(missing_ok=True)
    recovery.keep_in(folder)
    return aside


def forget_recovery(folder: Path) -> None:
    """For a member that founds a new ledger."""
    (folder / RECOVERY_FILE).unlink(missing_ok=True)


@contextlib.contextmanager
def working_in(folder: Path) -> Iterator[Path]:
    shutil.rmtree(work := folder / WORKING, ignore_errors=True)
    make_folder(work)
    try:
        yield work
    finally:
        shutil.rmtree(work, ignore_errors=True)


@contextlib.asynccontextmanager
async def private_etcd(config: EtcdConfig, work: Path, *flags: str) -> AsyncIterator[tuple[EtcdLedger, str]]:
    """The member alone, on loopback ports that no node or other member knows. It is given with its address."""
    with Ports() as ports:
        url, peer_url = (f"https://{HOST}:{port}" for port in ports.take_free(2))
        me = EtcdMember(config.name, url, config.me.peer_url)
        alone = replace(config, dir=str(work), listen=HOST, members=[me])
        argv = etcd_argv(alone, "new", {me.name: me.peer_url}, 2 * config.quota_bytes)
        argv = [each for each in argv if not each.startswith(("--listen-peer-urls", "--client-crl", "--peer-crl"))]
        (context := client_context(config.tls)).check_hostname = False
        (log := work / "etcd.log").touch()
        children = Children()
        process, ledger = (
            children.start([*argv, f"--listen-peer-urls={peer_url}", *flags], log),
            EtcdLedger([url], context),
        )

        async def until_it_ends() -> NoReturn:
            while process.poll() is None:
                await asyncio.sleep(POLL_S)
            raise EtcdEnded(log.read_text(errors="replace").strip()[:500])

        try:
            await first_done(_scan(ledger, RECOVERY, RECOVERY + "\0"), until_it_ends())
            yield ledger, url
        finally:
            await ledger.close()
            children.close(STOP_GRACE_S)


async def _patiently(call: Callable[[], Awaitable[T]]) -> T:
    give_up_at = time.monotonic() + PATIENCE_S
    while True:
        try:
            return await call()
        except LedgerUnavailable as error:
            if time.monotonic() > give_up_at or "checksum" in str(error):
                raise CommandError(f"this member's ledger cannot be used: {error}") from error
        await asyncio.sleep(POLL_S)


async def _scan(ledger: EtcdLedger, start: str, stop: str) -> dict[str, Entry]:
    return await _patiently(lambda: ledger.scan(start, stop))


async def _write(ledger: EtcdLedger, batch: dict[str, bytes]) -> None:
    """A repeat loses the swap, since nobody else writes here."""
    first = next(iter(batch))
    await _patiently(lambda: ledger.swap(first, 0, batch[first], batch))
