"""`shoal make`: shows whom a group would have, and then makes it."""

import argparse
import asyncio
import sys
from pathlib import Path

from shoal.casework.made.answers import GroupDraft, MadeGroup
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.client.cluster import Cluster
from shoal.client.making import drafted, made, members_but
from shoal.client.search import typed
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, is_confirmed, moment, note, some, table

LONGEST_SAMPLE = 100


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("what to make it from").add_argument
    add("names", nargs="*", metavar="NAME", help="each must have been exactly one person's")
    add("--names-from", type=Path, metavar="FILE", help="more names, one on each line")
    add("--person", action="append", metavar="NAME", help="one of a name's holders, as this command has listed them")
    add("--search", nargs="+", default=[], metavar="TERM", help="whoever posted these, as in `shoal search`")
    add("--tag", help="whoever posted a message with this tag")
    add("--room", metavar="R", help="whoever posted in this room")
    add("--from", dest="start", type=options.epoch, metavar="TIME", help="for names or a search (default: the oldest)")
    add("--to", dest="end", type=options.epoch, metavar="TIME", help="default: the newest that is sealed")
    add("--near-miss", type=options.positive, metavar="N", help="as `shoal groups --why-not` numbers them")
    add("--surge", metavar="ID", help="as `shoal surges` shows it")
    add(
        "--version",
        type=options.positive,
        metavar="N",
        help="the one with the near miss or surge (default: the latest)",
    )
    add("--allow-missing", action="store_true", help="go on even if some windows are missing")
    add = parser.add_argument
    add("--except", dest="excepted", nargs="+", action="extend", default=[], metavar="NAME", help="leave these out")
    add("--reason", metavar="TEXT", help="why; without one, the people are only shown")
    add("--by", default="", metavar="NAME", help="who made it, if the token is shared")
    add("--yes", action="store_true", help="make it without being asked")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    answer = asyncio.run(_make(arguments))
    if arguments.json:
        print_json(answer)
    elif isinstance(answer, MadeGroup):
        print(f"Made {answer.id}, with {counted(len(answer.members), 'member')}. It has no verdict yet.")
    else:
        note("Nothing was saved. To make the group, add --reason.")
    return 0


def _source(arguments: argparse.Namespace) -> dict[str, object]:
    try:
        lines = arguments.names_from.read_text(encoding="utf-8-sig").splitlines() if arguments.names_from else []
    except UnicodeDecodeError:
        raise CommandError(f"{arguments.names_from} is not text in UTF-8") from None
    given = {name: getattr(arguments, name) for name in ("tag", "room", "near_miss", "surge", "version")}
    given |= {"names": [*arguments.names, *filter(None, map(str.strip, lines))], "people": arguments.person}
    given |= {"q": typed(arguments.search), "from": arguments.start, "to": arguments.end}
    return given | {"allow_missing": arguments.allow_missing}


async def _make(arguments: argparse.Namespace) -> GroupDraft | MadeGroup:
    async with Cluster.open(arguments.cluster) as cluster:
        draft = await drafted(cluster, _source(arguments))
        members = members_but(draft, arguments.excepted)
        if arguments.reason or not arguments.json:
            print(_described(draft, set(members)), file=sys.stderr if arguments.reason else sys.stdout)
        if not arguments.reason:
            return draft
        if draft.doubts:
            raise CommandError("nothing was changed; take those names out, or choose a holder of each with --person")
        if not members:
            raise CommandError("nothing was changed: the group would have nobody")
        if not (arguments.yes or is_confirmed("Make it?")):
            raise CommandError("nothing was changed; add --yes to make the group")
        return await made(cluster, draft, members, arguments.reason, arguments.by)


def _described(draft: GroupDraft, members: set[str]) -> str:
    people = [each for each in draft.people if each.name in members]
    rows = [[each.name, some(each.ids, 3), some(each.other_names, 3)] for each in people]
    header, samples = ["MEMBER", "IDS", "OTHER NAMES"], [it.sample.text if it.sample else "" for it in people]
    if any(samples):
        header, rows = [*header, "SAMPLE"], [[*row, it[:LONGEST_SAMPLE]] for row, it in zip(rows, samples, strict=True)]
    lines = [f"{counted(len(people), 'account')}, from {moment(draft.start)} to {moment(draft.end)}.", *draft.notes]
    lines += [f"Left out by the allowlist: {some(draft.allowlisted, 20)}"] * bool(draft.allowlisted)
    lines += [f"This leaves out {counted(draft.missing, 'missing window')}."] * bool(draft.missing)
    for each in draft.doubts:
        holders = " or ".join(f'"{name}"' for name in each.holders)
        lines.append(f'"{each.name}" {each.why}.' + f" Do you mean {holders}?" * bool(holders))
    return "\n".join([*([table(header, rows)] if rows else []), *map(harmless, lines)])
