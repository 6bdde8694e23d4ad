"""`shoal export`: a result or one group, with its version and coverage, for another program."""

import argparse
import asyncio
import sys
from http import HTTPStatus
from pathlib import Path

import msgspec

from shoal.casework.case import CaseFile, KeptCase
from shoal.cli import options, sources
from shoal.cli.render import print_json
from shoal.client.cluster import Cluster, Refused
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, moment, note

FORMATS = ("json", "csv", "graphml")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    sources.add_arguments(parser)
    parser.add_argument("--group", metavar="ID", help="only this group")
    parser.add_argument("--case", action="store_true", help="the group's case file, as JSON, with all its messages")
    options.add_person(parser, "--person", "only this person's verdicts, and their own messages in the kept cases")
    sources.add_filter(parser)
    parser.add_argument("--format", choices=FORMATS, help="default: the ending of --out, or else json")
    parser.add_argument("--out", type=Path, metavar="FILE", help="default: standard output")


def run(arguments: argparse.Namespace) -> int:
    ending = arguments.out.suffix[1:].lower() if arguments.out else ""
    kind = arguments.format or (ending if ending in FORMATS else "json")
    if arguments.case and (not arguments.group or kind != "json"):
        raise CommandError("a case file is of one --group, and is JSON")
    if not (person := options.person_meant(arguments)):
        body = asyncio.run(_read(arguments, kind))
    elif arguments.group or kind != "json" or sources.parameters(arguments, **sources.filter_of(arguments)):
        raise CommandError("a person's evidence is JSON, and takes no group, source or filter")
    else:
        body = sources.ask(arguments.cluster, "GET", "/v1/people/evidence", person)
    if arguments.case:
        _remark_on(msgspec.json.decode(body, type=CaseFile), arguments.cluster)
    if arguments.out:
        arguments.out.write_bytes(body)
    elif kind == "json":
        print_json(msgspec.Raw(body))
    else:
        sys.stdout.buffer.write(body)
        sys.stdout.buffer.flush()
    return 0


async def _read(arguments: argparse.Namespace, kind: str) -> bytes:
    """The case of a group that is neither in the latest version nor kept is made from its last version."""
    path, form = ("/v1/case", None) if arguments.case else ("/v1/report", kind)
    asked = sources.parameters(arguments, group=arguments.group, format=form, **sources.filter_of(arguments))
    async with Cluster.open(arguments.cluster) as cluster:
        try:
            return await cluster.request("GET", path, params=asked)
        except Refused as refusal:
            is_earlier = arguments.case and refusal.status == HTTPStatus.NOT_FOUND and not sources.parameters(arguments)
            if not is_earlier or not (version := await sources.last_version_with(cluster, arguments.group)):
                raise
        return await cluster.request("GET", path, params={**asked, "version": version})


async def _cases_of(group: str, directory: Path) -> list[KeptCase]:
    async with Cluster.open(directory) as cluster:
        return await sources.cases_of(cluster, group)


def _remark_on(case: CaseFile, cluster: Path) -> None:
    if case.is_kept:
        note(f"this is the case that was kept at {moment(case.made_at)}, of the range to {moment(case.origin.end)}")
        if (others := len(asyncio.run(_cases_of(case.group, cluster))) - 1) > 0:
            note(f"the group has {counted(others, 'other case')}; see `shoal lookup --group {case.group}`")
    if case.messages is None:
        note("warning: the messages have expired, so the case has none; a verdict keeps those of the range it is on")
