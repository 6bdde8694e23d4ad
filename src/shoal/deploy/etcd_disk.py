"""Tells a fault of an etcd member's disk from one of its machine, and keeps a bad disk until it has been replaced."""

import shutil
import socket
from pathlib import Path

from yarl import URL

from shoal.deploy.etcd_config import EtcdConfig
from shoal.deploy.etcd_recovery import MEMBER, EtcdEnded, private_etcd, working_in
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import sync

GIVEN_UP, DISCARDED = "given-up", "discarded"
MOST_QUOTED = 200


async def obstacle_to_etcd(config: EtcdConfig) -> str:
    """What would stop the stopped member's etcd even on a sound disk, or "" if nothing would.

    etcd exits with the same status for every cause. So it is tried on a blank disk beside the member's own.
    """
    folder, port = Path(config.dir), URL(config.me.client_url).port
    try:
        socket.create_server(
            (config.listen, port), family=socket.AF_INET6 if ":" in config.listen else socket.AF_INET
        ).close()
    except OSError as error:
        return f"port {port} cannot be used: {error.strerror}"
    try:
        free, database = shutil.disk_usage(folder).free, folder / MEMBER / "snap/db"
        if database.exists() and free < database.stat().st_size:
            return f"{folder} has no room for another copy of the ledger"
        with working_in(folder) as work:
            async with private_etcd(config, work):
                return ""
    except EtcdEnded as error:
        return f"etcd fails even on a blank disk, with {free >> 20} MiB free in {folder}: {error.said[:MOST_QUOTED]}"
    except (OSError, CommandError) as error:
        return f"etcd cannot be tried in {folder}: {error}"


def give_up(folder: Path) -> None:
    """Leaves the disk blank. If one is set aside already, the member has not served since, so that one stays."""
    if (folder / GIVEN_UP).exists():
        discard(folder, MEMBER)
    elif (folder / MEMBER).exists():
        (folder / MEMBER).rename(folder / GIVEN_UP)
        sync(folder)


def discard(folder: Path, name: str) -> None:
    """The rename makes it all or nothing."""
    shutil.rmtree(folder / DISCARDED, ignore_errors=True)
    if (folder / name).exists():
        shutil.rmtree((folder / name).rename(folder / DISCARDED))
