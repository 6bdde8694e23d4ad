"""`shoal verdict`: gives, undoes or lists verdicts."""

import argparse
from typing import get_args
from urllib.parse import quote

import msgspec

from shoal.casework.decisions import Finding, Ruling, Verdicts, author
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import moment, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("group", nargs="?", metavar="ID", help="a group's id; with none, every standing verdict is listed")
    add("verdict", nargs="?", choices=get_args(Finding), help="with none, the group's past verdicts are listed")
    add("--reason", metavar="TEXT", help="why; a verdict needs one")
    add("--by", default="", metavar="NAME", help="who decided, if the token is shared")
    add("--undo", action="store_true", help="withdraw the group's verdict")
    add("--seen", type=int, metavar="N", help="change nothing unless this is still the verdicts' revision")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    if bool(arguments.verdict) != bool(arguments.reason):
        raise CommandError("a verdict and its --reason go together")
    if arguments.undo and (arguments.verdict or not arguments.group):
        raise CommandError("--undo takes a group's id, and no verdict")
    encoded = _call(arguments)
    if arguments.json:
        print_json(msgspec.Raw(encoded))
        return 0
    if arguments.group:
        verdicts = msgspec.json.decode(encoded, type=Verdicts)
        rows = [_row(verdicts.current_id, ruling) for ruling in verdicts.rulings]
        print(f"Revision {verdicts.revision}.")
    else:
        every = msgspec.json.decode(encoded, type=list[Verdicts])
        rows = [_row(each.group, each.standing) for each in every if each.standing and each.group == each.current_id]
    print(table(["GROUP", "VERDICT", "AT", "BY", "REASON"], rows) if rows else "No verdicts.")
    return 0


def _call(arguments: argparse.Namespace) -> bytes:
    path = f"/v1/verdicts/{quote(arguments.group, safe='')}" if arguments.group else "/v1/verdicts"
    seen = {} if arguments.seen is None else {"seen": arguments.seen}
    if arguments.verdict:
        new = {"verdict": arguments.verdict, "reason": arguments.reason, "by": arguments.by}
        return ask(arguments.cluster, "PUT", path, seen, new)
    return ask(arguments.cluster, "DELETE" if arguments.undo else "GET", path, seen)


def _row(group: str, ruling: Ruling) -> list[str]:
    return [group, ruling.verdict or "undone", moment(ruling.at), author(ruling), ruling.reason]
