"""`shoal salvage`: writes what is left of unsealed windows or damaged files, as records that can be sent again."""

import argparse
import asyncio
import contextlib
import sys
from pathlib import Path
from typing import BinaryIO

from shoal.backup.set_aside import SetAside
from shoal.cli import options
from shoal.client.cluster import Cluster
from shoal.client.salvage import salvage
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, note, some
from shoal.windows.seal.damaged import lines_by_object
from shoal.windows.store.files import copy_named
from shoal.windows.store.packs import PACK, PACKED_KINDS

MOST_NAMED = 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser, is_needed=False)
    parser.add_argument("--out", type=Path, metavar="FILE", help="a new file (default: standard output)")
    damaged = "read these files from a node's folder `damaged` instead; it needs no cluster"
    parser.add_argument("--damaged", type=Path, nargs="+", metavar="FILE", help=damaged)
    aside = "read what the host with this folder has set aside after a recovery instead; it needs no cluster"
    parser.add_argument("--set-aside", type=Path, metavar="FOLDER", help=aside)


def run(arguments: argparse.Namespace) -> int:
    if arguments.set_aside:
        asyncio.run(_from_set_aside(arguments.set_aside, arguments.out))
        return 0
    if arguments.damaged:
        return _from_damaged(arguments.damaged, arguments.out)
    if not arguments.cluster:
        raise CommandError("give --cluster, or --damaged with some files, or --set-aside")
    asyncio.run(_run(arguments.cluster, arguments.out))
    return 0


def _opened(out: Path | None) -> contextlib.AbstractContextManager[BinaryIO]:
    """It overwrites no file, since an earlier run's may be the last copy of records that have expired since."""
    return out.open("xb") if out else contextlib.nullcontext(sys.stdout.buffer)


def _from_damaged(paths: list[Path], out: Path | None) -> int:
    count = 0
    with _opened(out) as file:
        for path in paths:
            if (copy := copy_named(path.name)) and copy.kind not in (PACK, *PACKED_KINDS):
                note(f"{path} is of a kind that holds no records.")
                continue
            is_all = True
            for lines in lines_by_object(path.read_bytes()):
                file.writelines(lines or ())
                count, is_all = count + len(lines or ()), is_all and lines is not None
            if not is_all:
                note(f"Some or all of {path} cannot be unpacked.")
        file.flush()
    if not count:
        raise CommandError("no record could be read")
    note(f"Salvaged {counted(count, 'line')}. The damage may have changed any, so check them before you send them.")
    return 0


async def _from_set_aside(folder: Path, out: Path | None) -> None:
    host, count = SetAside(folder), 0
    with _opened(out) as file:
        async for piece in host.lines():
            count += piece.count(b"\n")
            file.write(piece)
        file.flush()
    note(f"Salvaged {counted(count, 'line')}.")
    for sentence in await host.changes():
        note(harmless(sentence))
    note(f"Once you need nothing more from them, delete {' and '.join(map(str, host.folders))}.")


async def _run(directory: Path, out: Path | None) -> None:
    counts = list[int]()

    def take(lines: bytes) -> None:
        file.write(lines)
        file.flush()
        counts.append(lines.count(b"\n"))

    async with Cluster.open(directory) as cluster:
        with _opened(out) as file:
            windows = await salvage(cluster, take)
    note(f"Salvaged {counted(sum(counts), 'line')} from {counted(len(windows), 'unsealed window')}.")
    if away := sorted({name for window in windows for name in window.away}):
        note(f"Nodes that are away may have more of them: {some(away, MOST_NAMED)}.")
