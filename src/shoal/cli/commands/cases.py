"""`shoal cases`: lists the case files that are kept with verdicts, or deletes a group's."""

import argparse
from urllib.parse import quote

import msgspec

from shoal.casework.case import KeptCase
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.terminal import moment, some, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--forget", metavar="ID", help="delete this group's cases, once it has no verdict (admins only)"
    )
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    call = ("DELETE", f"/v1/cases/{quote(arguments.forget, safe='')}") if arguments.forget else ("GET", "/v1/cases")
    cases = msgspec.json.decode(ask(arguments.cluster, *call), type=list[KeptCase])
    if arguments.json:
        print_json(cases)
    else:
        print(cases_table(cases) if cases else "No case is kept.")
    return 0


def cases_table(cases: list[KeptCase]) -> str:
    rows: list[list[str | int]] = [
        [
            each.group,
            str(each.version or ("made" if each.made else "query")),
            moment(each.end),
            each.size,
            each.messages or 0,
            some(each.keywords, 5),
        ]
        for each in cases
    ]
    return table(["GROUP", "VERSION", "TO", "SIZE", "MESSAGES", "KEYWORDS"], rows)
