"""`shoal salvage`: writes what is left of the windows that cannot be sealed, as records that can be sent again."""

import argparse
import asyncio
import contextlib
import sys
from pathlib import Path

from shoal.cli import options
from shoal.client.cluster import Cluster
from shoal.client.salvage import salvage
from shoal.runtime.terminal import counted, note, some

MOST_NAMED = 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    parser.add_argument("--out", type=Path, metavar="FILE", help="a new file (default: standard output)")


def run(arguments: argparse.Namespace) -> int:
    asyncio.run(_run(arguments.cluster, arguments.out))
    return 0


async def _run(directory: Path, out: Path | None) -> None:
    """It overwrites no file, since an earlier run's may be the last copy of records that have expired since."""
    counts = list[int]()

    def take(lines: bytes) -> None:
        file.write(lines)
        counts.append(lines.count(b"\n"))

    async with Cluster.open(directory) as cluster:
        with out.open("xb") if out else contextlib.nullcontext(sys.stdout.buffer) as file:
            windows = await salvage(cluster, take)
            file.flush()
    note(f"Salvaged {counted(sum(counts), 'line')} from {counted(len(windows), 'unsealed window')}.")
    if away := sorted({name for window in windows for name in window.away}):
        note(f"Nodes that are away may have more of them: {some(away, MOST_NAMED)}.")
