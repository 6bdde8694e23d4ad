"""Flags that name a result: a version, or a query of a range and maybe some rooms."""

import argparse
import asyncio
from http import HTTPStatus
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from shoal.casework.case import KeptCase
from shoal.casework.filters import Filter, Order, Standing, Status
from shoal.casework.versions import Matches
from shoal.cli import options
from shoal.client.cluster import Cluster, Params, Refused
from shoal.client.queue import reach_of
from shoal.runtime.terminal import note


def add_arguments(parser: argparse.ArgumentParser, title: str = "which result (default: the latest version)") -> None:
    options.add_cluster(parser)
    parser.set_defaults(last_seen=False)
    add = parser.add_argument_group(title).add_argument
    options.add_version(add, "this version")
    add("--from", dest="start", type=options.epoch, metavar="TIME", help="with --to, a query of this range")
    add("--to", dest="end", type=options.epoch, metavar="TIME", help="epoch seconds or ISO 8601")
    add("--rooms", nargs="+", action="extend", metavar="ROOM", help="the query is inside these rooms only")
    add("--allow-missing", action="store_true", help="answer the query even if some windows are missing")
    add("--kept", action="store_true", help="the case that was kept with the group's verdict")


def add_filter(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("which groups (every match is exact)").add_argument
    add("--in-room", metavar="ROOM", help="those whose members wrote their keywords in this room")
    add("--keyword", metavar="TEXT", help="those with all these keywords")
    add("--user", metavar="NAME", help="those with this member")
    add("--status", choices=get_args(Status), help="those with this history")
    add("--verdict", choices=get_args(Standing), help="those with this verdict")
    add("--min-size", type=int, metavar="N", help="those with at least this many members")
    add("--min-growth", type=int, metavar="N", help="those that gained at least this many; a new group gained all")
    add("--sort", choices=get_args(Order), help="the largest first (default: score)")


def filter_of(arguments: argparse.Namespace) -> dict[str, str]:
    return {name: str(value) for name in Filter.__struct_fields__ if (value := getattr(arguments, name)) is not None}


def parameters(arguments: argparse.Namespace, **more: str | None) -> Params:
    given = {
        "version": arguments.version,
        "long": "true" if options.version_of(arguments) == "long" else None,
        "from": arguments.start,
        "to": arguments.end,
        "room": arguments.rooms,
        "allow_missing": "true" if arguments.allow_missing else None,
        "kept": "true" if arguments.kept else None,
        "last_seen": "true" if arguments.last_seen else None,
    }
    return {name: value for name, value in (given | more).items() if value is not None}


async def look_up(cluster: Cluster, asked: Params) -> Matches:
    """Every page of a look-up."""
    found = await cluster.get("/v1/lookup", Matches, asked)
    while found.next:
        page = await cluster.get("/v1/lookup", Matches, {**asked, "before": found.next})
        found = replace(
            found,
            matches=found.matches + page.matches,
            searched=found.searched + page.searched,
            unreadable=found.unreadable + page.unreadable,
            next=page.next,
            people=None if page.people is None else found.people,
        )
    return found


async def cases_of(cluster: Cluster, group: str) -> list[KeptCase]:
    """The newest range first. Unlike a look-up, this needs only the ledger."""
    return [each for each in await cluster.get("/v1/cases", list[KeptCase]) if each.group == group]


def of_case(case: KeptCase) -> Params:
    source: Params = {"version": case.version} if case.version else {"from": case.start, "to": case.end}
    return {"group": case.group, "kept": "true", "room": list(case.rooms), **source}


async def last_version_with(cluster: Cluster, group: str) -> int | None:
    """Where to read a group that the latest version lacks: where a verdict that names no place would be given."""
    try:
        version = (await reach_of(cluster, [group])).groups[0].version
    except Refused as refusal:
        if refusal.status not in (HTTPStatus.BAD_REQUEST, HTTPStatus.NOT_FOUND):
            raise
        return None
    if version:
        note(f"the latest version does not have the group, so this is from version {version}")
    return version


def ask(directory: Path, method: str, path: str, params: Params | None = None, json: object = None) -> bytes:
    """For a command that makes one call."""

    async def call() -> bytes:
        async with Cluster.open(directory) as cluster:
            return await cluster.request(method, path, params=params, json=json)

    return asyncio.run(call())
