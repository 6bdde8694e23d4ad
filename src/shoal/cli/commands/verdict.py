"""`shoal verdict`: gives, undoes or lists verdicts."""

import argparse
from typing import get_args
from urllib.parse import quote

import msgspec

from shoal.casework.decisions import ChangedVerdicts, Finding, Ruling, Verdicts, author
from shoal.cli import options, sources
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import harmless, moment, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("group", nargs="?", metavar="ID", help="a group's id; with none, every standing verdict is listed")
    add("verdict", nargs="?", choices=get_args(Finding), help="with none, the group's past verdicts are listed")
    add("--reason", metavar="TEXT", help="why; a verdict needs one")
    add("--except", dest="excepted", nargs="+", action="extend", metavar="NAME", help="leave these members out of it")
    add("--include", nargs="+", action="extend", metavar="NAME", help="no longer leave these members out")
    add("--by", default="", metavar="NAME", help="who decided, if the token is shared")
    add("--undo", action="store_true", help="withdraw the group's verdict")
    add("--revert", action="store_true", help="take the verdict back, so that the one it overruled stands again")
    add("--seen", type=int, metavar="N", help="change nothing unless this is still the verdicts' revision")
    sources.add_arguments(parser, "where the group was seen (default: the newest version that has it)")
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    if bool(arguments.verdict) != bool(arguments.reason):
        raise CommandError("a verdict and its --reason go together")
    if arguments.excepted and not arguments.verdict:
        raise CommandError("--except goes with a verdict, and after it: ID VERDICT --except NAME...")
    if arguments.include and not arguments.verdict:
        raise CommandError("--include goes with a verdict, and after it: ID VERDICT --include NAME...")
    if arguments.undo and arguments.revert:
        raise CommandError("give --undo or --revert, not both")
    if (arguments.undo or arguments.revert) and (arguments.verdict or not arguments.group):
        raise CommandError(f"--{'undo' if arguments.undo else 'revert'} takes a group's id, and no verdict")
    encoded = _call(arguments)
    if arguments.json:
        print_json(msgspec.Raw(encoded))
        return 0
    if arguments.group:
        verdicts = msgspec.json.decode(encoded, type=ChangedVerdicts)
        rows = [_row(verdicts.current_id, ruling) for ruling in verdicts.rulings]
        print(f"Revision {verdicts.revision}.")
        _say_who_is_released(verdicts)
    else:
        every = msgspec.json.decode(encoded, type=list[Verdicts])
        rows = [_row(each.group, each.standing) for each in every if each.standing and each.group == each.current_id]
    print(table(["GROUP", "VERDICT", "AT", "BY", "COVERS", "REASON"], rows) if rows else "No verdicts.")
    return 0


def _say_who_is_released(verdicts: ChangedVerdicts) -> None:
    if verdicts.released is not msgspec.UNSET:
        who = ", ".join(verdicts.released) if verdicts.released else "who they are cannot be read just now"
        print(harmless(f"No longer ruled {verdicts.rulings[-2].verdict}: {who}."))


def _call(arguments: argparse.Namespace) -> bytes:
    path = f"/v1/verdicts/{quote(arguments.group, safe='')}" if arguments.group else "/v1/verdicts"
    seen = {} if arguments.seen is None else {"seen": arguments.seen}
    if arguments.verdict:
        new = {"verdict": arguments.verdict, "reason": arguments.reason, "by": arguments.by}
        new |= {"except": arguments.excepted} if arguments.excepted else {}
        new |= {"include": arguments.include} if arguments.include else {}
        return ask(arguments.cluster, "PUT", path, {**sources.parameters(arguments), **seen}, new)
    if arguments.revert:
        seen = seen or {"seen": msgspec.json.decode(ask(arguments.cluster, "GET", path), type=Verdicts).revision}
        return ask(arguments.cluster, "DELETE", path, {**seen, "revert": "true"})
    return ask(arguments.cluster, "DELETE" if arguments.undo else "GET", path, seen)


def _row(group: str, ruling: Ruling) -> list[str]:
    again = f" (restored by {ruling.restored.by} at {moment(ruling.restored.at)})" if ruling.restored else ""
    return [
        group,
        ruling.verdict or "undone",
        moment(ruling.at),
        author(ruling),
        _covered(ruling),
        ruling.reason + again,
    ]


def _covered(ruling: Ruling) -> str:
    if not (ruling.verdict and ruling.basis):
        return ""
    place = f"version {ruling.basis.version}" if ruling.basis.version else "a query"
    if not (size := ruling.member_list):
        return f"those in {place}"
    place += " and before" if size.earlier else ""
    return f"{size.members:,}{f' of {size.members + size.excepted:,}' if size.excepted else ''} in {place}"
