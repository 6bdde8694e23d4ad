"""`shoal lookup`: a user, a keyword or a group, across the retained versions."""

import argparse
import asyncio
from pathlib import Path

from shoal.casework.versions import Match, Matches
from shoal.cli import options, sources
from shoal.cli.commands.cases import cases_table
from shoal.cli.commands.versions import remarks
from shoal.cli.render import print_json
from shoal.client.cluster import Cluster, Params
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, moment, note, some, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    term = parser.add_mutually_exclusive_group(required=True).add_argument
    term("--user", metavar="NAME", help="a member's name, or another that they spoke under")
    term("--keyword", metavar="TEXT", help="a word, hashtag or link; a group must have all that are given")
    term("--group", metavar="ID", help="a group's id")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    asked = {kind: text for kind in ("user", "keyword", "group") if (text := getattr(arguments, kind)) is not None}
    found = asyncio.run(_search(arguments.cluster, asked))
    if arguments.json:
        print_json(found)
    else:
        groups = len({match.current_id for match in (*found.matches, *found.campaigns)})
        print(f"{counted(groups, 'group')} in the {counted(found.searched, 'retained version')} searched.")
        if found.people:
            print(harmless(f"The name is or was an alias or a nick of {some(found.people, 10)}."))
        header = ["VERSION", "TO", "GROUP", "HISTORY", "SCORE", "SIZE", "KEYWORDS", "REMARKS"]
        if found.matches:
            print(f"\n{table(header, list(map(_row, found.matches)))}")
        if found.campaigns:
            print(f"\nIn long results:\n{table(header, list(map(_row, found.campaigns)))}")
        if found.cases:
            print(f"\nKept cases:\n{cases_table(found.cases)}")
    for each in found.notes:
        note(harmless(each))
    if found.unreadable:
        raise CommandError(f"these versions could not be searched: {some(list(map(str, found.unreadable)), 20)}")
    if found.unreadable_cases:
        raise CommandError(
            f"kept cases could not be searched, of {some([each.group for each in found.unreadable_cases], 20)}"
        )
    if found.people is None:
        raise CommandError("some messages cannot be searched just now, so any history under other names is unknown")
    return 0


async def _search(directory: Path, asked: Params) -> Matches:
    async with Cluster.open(directory) as cluster:
        return await sources.look_up(cluster, asked)


def _row(match: Match) -> list[str | int | float]:
    notes = [*([f"as {match.member}"] if match.member else []), *remarks(match.result)]
    place = [str(match.result.version), moment(match.result.end), match.group, match.status]
    return [*place, match.score, match.size, some(match.keywords, 5), "; ".join(notes)]
