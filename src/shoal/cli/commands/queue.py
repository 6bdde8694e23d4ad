"""`shoal queue`: every retained group, and claims and verdicts on many of them."""

import argparse
import asyncio
import contextlib
import sys
from typing import get_args

import msgspec
from msgspec.structs import astuple

from shoal.casework.decisions import Finding
from shoal.casework.queue.answers import DayCount, QueueOrder, QueuePage, QueueRow, QueueStanding, VerdictReach
from shoal.cli import options
from shoal.cli.annotations import passed_over_lines
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.client.cluster import Cluster, Refused
from shoal.client.queue import reach_of, rule_on
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, is_confirmed, moment, note, some, table

SAMPLE_WIDTH = 80
BOUNDS = "min_size", "min_probability", "max_probability"
FILTERS = "since", "verdict", "assignee", "keyword", "room", "rule", *BOUNDS, "sort", "limit"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("action", nargs="?", choices=("claim", "release", *get_args(Finding)), help="with none, the queue is listed")
    add("groups", nargs="*", metavar="ID", help="the groups to claim, to release, or to give that verdict")
    options.add_cluster(parser)
    options.add_json(parser)
    add = parser.add_argument_group("listing").add_argument
    add("--since", type=options.epoch, metavar="TIME", help="only the groups that are new or have changed since then")
    add(
        "--verdict", choices=get_args(QueueStanding), help="only those with this verdict; open ones wait for an analyst"
    )
    add("--assignee", metavar="NAME", help="only those that this token has claimed, or with -, that none has")
    add("--keyword", metavar="TEXT", help="only those with all these keywords, or with a link to this site")
    add("--room", help="only those that have this among their busiest rooms")
    add("--rule", metavar="ID", help="only those that this benign rule hides")
    add("--min-size", type=options.positive, metavar="N", help="only those with at least this many members")
    add("--min-probability", type=float, metavar="P", help="only those at least so likely to be campaigns, from 0 to 1")
    add("--max-probability", type=float, metavar="P", help="only those at most so likely")
    add("--sort", choices=get_args(QueueOrder), help="the largest first (default: last_seen)")
    add("--limit", type=options.positive, metavar="N", help="at most this many")
    add("--full", action="store_true", help="with each group's members")
    add("--samples", action=argparse.BooleanOptionalAction, help="with a line of each group (default: in a table)")
    add("--days", action="store_true", help="count all groups by their first day and verdict instead")
    add("--csv", action="store_true", help="print CSV instead of a table")
    add = parser.add_argument_group("claims and verdicts").add_argument
    add("--take-over", action="store_true", help="claim the groups even if a colleague has")
    add("--reason", metavar="TEXT", help="why; a verdict needs one")
    add("--by", default="", metavar="NAME", help="who decided, if the token is shared")
    add("--yes", action="store_true", help="give the verdict without being asked")


def run(arguments: argparse.Namespace) -> int:
    filters = {name: value for name in FILTERS if (value := getattr(arguments, name)) is not None}
    if (arguments.action or arguments.days) and (filters or arguments.full):
        raise CommandError(f"{arguments.action or '--days'} takes no filter, and no --full")
    if arguments.csv and (arguments.json or arguments.full or arguments.action):
        raise CommandError("--csv lists the queue without members; `shoal export` has a row for each member")
    if arguments.samples and (arguments.csv or arguments.days or arguments.action):
        raise CommandError("--samples goes only with the queue's table or its --json")
    if (arguments.action in get_args(Finding)) != bool(arguments.reason):
        raise CommandError("a verdict and its --reason go together")
    if not arguments.action:
        filters |= {name: "true" for name in ("full", "samples") if getattr(arguments, name)}
        if arguments.samples is None and not (arguments.json or arguments.csv or arguments.days):
            with contextlib.suppress(Refused):  # nobody has asked for samples, so the rows are shown without
                return _list(arguments, filters | {"samples": "true"})
        return _list(arguments, filters)
    if not arguments.groups:
        raise CommandError(f"give the groups' ids after {arguments.action}")
    return asyncio.run(_rule(arguments)) if arguments.reason else _claim(arguments)


def _list(arguments: argparse.Namespace, filters: dict[str, str]) -> int:
    path = "/v1/queue/days" if arguments.days else "/v1/queue"
    encoded = ask(arguments.cluster, "GET", path, filters | ({"format": "csv"} if arguments.csv else {}))
    if arguments.csv:
        sys.stdout.buffer.write(encoded)
    elif arguments.json:
        print_json(msgspec.Raw(encoded))
    elif arguments.days:
        days = list(map(astuple, msgspec.json.decode(encoded, type=list[DayCount])))
        print(table([name.upper() for name in DayCount.__struct_fields__], days) if days else "No groups.")
    else:
        _print_page(msgspec.json.decode(encoded, type=QueuePage))
    return 0


def _print_page(page: QueuePage) -> None:
    shown = f"{len(page.groups):,} of " * (len(page.groups) < page.total) + counted(page.total, "group")
    hidden = f" The allowlist hides {counted(page.allowlisted, 'group')}." * bool(page.allowlisted)
    print(f"{shown}. The whole queue has {page.open:,} open.{hidden}")
    if page.groups:
        header = ["GROUP", "SIZE", "PROB.", "LAST SEEN", "VERDICT", "CHANGES", "ASSIGNEE", "RELATED", "KEYWORDS"]
        print(table([*header, "SAMPLE"], list(map(_cells, page.groups))))
    for row in page.groups:
        if row.members:
            print(f"\n{row.id}:", harmless(" ".join(row.members)))
        if row.long_members:
            print(
                "Only in a long result, and not covered by a verdict on the row:", harmless(" ".join(row.long_members))
            )
    for row in page.groups:
        if row.added_links:
            note(f"{row.id} has added to what a benign rule vouches for: {harmless(' '.join(row.added_links))}")
    for row in (each for each in page.groups if each.long_version):
        note(f"A long result has more of {row.id}. To see it: shoal group {row.id} --version {row.long_version}")
    if page.unread:
        note(f"{counted(len(page.unread), 'version')} could not be read, so some groups may be lacking.")


def _cells(row: QueueRow) -> list[str | int]:
    verdict = f"hidden by {row.rule}" if row.rule else row.verdict or ""
    changes = ", ".join(row.since_verdict if row.ruled_at else row.changes).replace("_", " ")
    related = some([f"{each.id} ({each.verdict or 'no verdict'})" for each in row.related], 1)
    return [
        row.id,
        row.size,
        "" if row.probability is None else f"{row.probability:.2f}",
        moment(row.last_seen),
        verdict,
        changes,
        row.assignee or "",
        related,
        some(row.keywords, 4),
        row.sample.text[:SAMPLE_WIDTH] + "…" * bool(row.sample.text[SAMPLE_WIDTH:]) if row.sample else "",
    ]


def _claim(arguments: argparse.Namespace) -> int:
    if arguments.action == "claim":
        body = {"groups": arguments.groups, "take_over": arguments.take_over}
        done, claims = "Claimed", ask(arguments.cluster, "POST", "/v1/claims", json=body)
    else:
        done, claims = "Released", ask(arguments.cluster, "DELETE", "/v1/claims", {"group": arguments.groups})
    if arguments.json:
        print_json(msgspec.Raw(claims))
    else:
        print(f"{done} {counted(len(set(arguments.groups)), 'group')}.")
    return 0


async def _rule(arguments: argparse.Namespace) -> int:
    async with Cluster.open(arguments.cluster) as cluster:
        reach = await reach_of(cluster, arguments.groups)
        _show_reach(reach, arguments.action)
        if not (arguments.yes or is_confirmed("Give it?")):
            raise CommandError("nothing was changed; add --yes to give the verdict")
        outcome = await rule_on(cluster, reach, arguments.action, arguments.reason, arguments.by)
    if arguments.json:
        print_json(outcome)
    else:
        print(f"Ruled {counted(len(outcome.ruled), 'group')} {arguments.action}.")
    for id, why in outcome.refused.items():
        note(f"{id} was not ruled on: {why}.")
    return int(bool(outcome.refused))


def _show_reach(reach: VerdictReach, verdict: str) -> None:
    rows: list[list[str | int]] = [
        [each.id, len(each.members), len(each.excepted), each.verdict or "", each.assignee or "", some(each.members, 4)]
        for each in reach.groups
    ]
    print(table(["GROUP", "COVERS", "LEFT OUT", "VERDICT NOW", "ASSIGNEE", "MEMBERS"], rows), file=sys.stderr)
    note(f"The verdict {verdict} covers {counted(reach.people, 'account')} in {counted(len(reach.groups), 'group')}.")
    for each in reach.groups:
        if each.verdict == verdict and each.adds:
            note(f"In {each.id} it adds {counted(each.adds, 'account')} to the standing verdict.")
        if each.verdict == verdict and each.left_out:
            note(f"In {each.id} it still leaves out {', '.join(each.left_out)}.")
        if each.long_members:
            note(f"Only a long result has {counted(len(each.long_members), 'other member')} of {each.id}, not covered.")
        for line in passed_over_lines(each.passed_over):
            note(line)
    for each in (each for each in reach.groups if each.others):
        if each.verdict == verdict:
            note(f"In {each.id} it goes on covering {counted(len(each.others), 'earlier member')}.")
        else:
            note(
                f"In {each.id} these are no longer ruled {each.verdict}, and get no verdict: {', '.join(each.others)}."
            )
