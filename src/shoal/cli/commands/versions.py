"""`shoal versions`: the retained versions, newest first."""

import argparse
import asyncio
from collections.abc import Iterator
from pathlib import Path

from shoal.casework.versions import Version, Versions
from shoal.cli import options
from shoal.cli.render import outage_lines, print_json
from shoal.client.cluster import Cluster, Params
from shoal.runtime.terminal import counted, harmless, moment, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    parser.add_argument("--long", action="store_true", help="list the long results")
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    pages = asyncio.run(_read(arguments.cluster, {"long": "true"} if arguments.long else {}))
    versions = [version for page in pages for version in page.versions]
    rows = [[str(v.version), moment(v.start), moment(v.end), "; ".join(remarks(v))] for v in versions]
    if arguments.json:
        print_json(versions)
    else:
        print(table(["VERSION", "FROM", "TO", "REMARKS"], rows) if rows else "No result has been published yet.")
        for line in outage_lines(pages[0].outages[::-1]):
            print(line)
    return 0


async def _read(directory: Path, asked: Params) -> list[Versions]:
    async with Cluster.open(directory) as cluster:
        pages = [await cluster.get("/v1/results", Versions, asked)]
        while before := pages[-1].next:
            pages.append(await cluster.get("/v1/results", Versions, {"before": before}))
        return pages


def remarks(version: Version) -> Iterator[str]:
    if version.failure:
        yield harmless(f"FAILED: {version.failure}")
    if version.missing:
        yield f"{counted(version.missing, 'window')} missing"
    if version.interim:
        yield "interim"
    if version.superseded_by:
        yield f"reissued as version {version.superseded_by}"
