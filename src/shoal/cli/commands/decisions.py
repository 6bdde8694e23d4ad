"""`shoal decisions`: what was decided about each person, or each day's counts, for a report."""

import argparse
import sys

import msgspec
from msgspec.structs import astuple

from shoal.casework.queue.answers import DayReport
from shoal.casework.verdicts.answers import DecisionRow
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import moment, table

COLUMNS = ["AT", "DECISION", "NAME", "VERDICT", "BAN", "GROUP", "BY", "REASON"]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--from", dest="start", type=options.epoch, metavar="TIME", help="only from then on")
    add("--to", dest="end", type=options.epoch, metavar="TIME", help="only before then")
    add("--days", action="store_true", help="count each day's groups, accounts, waits, bans and releases instead")
    add("--csv", action="store_true", help="print CSV instead of a table")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    if arguments.csv and arguments.json:
        raise CommandError("give --csv or --json, not both")
    asked = {"from": arguments.start, "to": arguments.end, "format": "csv" if arguments.csv else None}
    path = "/v1/decisions/days" if arguments.days else "/v1/decisions"
    encoded = ask(arguments.cluster, "GET", path, {name: value for name, value in asked.items() if value is not None})
    if arguments.csv:
        sys.stdout.buffer.write(encoded)
    elif arguments.json:
        print_json(msgspec.Raw(encoded))
    elif arguments.days:
        days = map(astuple, msgspec.json.decode(encoded, type=list[DayReport]))
        cells = [["" if cell is None else cell for cell in day] for day in days]
        print(table([name.upper() for name in DayReport.__struct_fields__], cells) if cells else "Nothing happened.")
    else:
        rows = list(map(_cells, msgspec.json.decode(encoded, type=list[DecisionRow])))
        print(table(COLUMNS, rows) if rows else "No decisions.")
    return 0


def _cells(it: DecisionRow) -> list[str | int]:
    group = it.group or " ".join(it.other_groups)
    return [moment(it.at), it.decision, it.name, it.verdict or "none", it.ban or "", group, it.by, it.reason]
