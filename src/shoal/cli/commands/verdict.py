"""`shoal verdict`: gives, undoes or lists verdicts."""

import argparse
import sys
from collections.abc import Iterator
from typing import get_args
from urllib.parse import quote

import msgspec

from shoal.casework.decisions import Finding, Intake, IntakeEnd, Ruling, Verdicts, author
from shoal.casework.made.answers import is_made
from shoal.casework.verdicts.answers import ChangedVerdicts, TakenIn, VerdictOutcome
from shoal.cli import options, sources
from shoal.cli.annotations import passed_over_lines
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.client.cluster import Params
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, is_confirmed, moment, note, some, table

WHY_ENDED: dict[IntakeEnd, str] = {
    "time": "its time is up",
    "cap": "it has reached its cap",
    "stopped": "an analyst has stopped it",
    "undone": "an analyst has taken them back",
    "verdict": "another verdict was given",
    "withdrawal": "it was withdrawn",
    "restore": "the cluster was restored or recovered",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("group", nargs="?", metavar="ID", help="a group's id; with none, every standing verdict is listed")
    add("verdict", nargs="?", choices=get_args(Finding), help="with none, the group's past verdicts are listed")
    add("--reason", metavar="TEXT", help="why; a verdict needs one")
    add(
        "--except",
        dest="excepted",
        nargs="+",
        action="extend",
        metavar="NAME",
        help="leave these out; from a coordinated one, in every group",
    )
    add("--include", nargs="+", action="extend", metavar="NAME", help="no longer leave these members out")
    add("--by", default="", metavar="NAME", help="who decided, if the token is shared")
    add("--undo", action="store_true", help="withdraw the group's verdict")
    add("--revert", action="store_true", help="take the verdict back, so that the one it overruled stands again")
    add("--seen", type=int, metavar="N", help="change nothing unless this is still the verdicts' revision")
    add("--yes", action="store_true", help="do not ask before people are added to the standing verdict")
    add = parser.add_argument_group("newcomers, who post a coordinated group's script after its verdict").add_argument
    add("--newcomers", type=options.positive, metavar="N", help="have the verdict take in up to this many by itself")
    add("--minutes", type=float, metavar="M", help="for so long")
    add("--list-newcomers", action="store_true", help="list those whom it has taken in")
    add("--stop-newcomers", action="store_true", help="take in no more, and keep those")
    add("--undo-newcomers", action="store_true", help="take in no more, and release them all; the verdict stands")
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
    if (arguments.newcomers is None) != (arguments.minutes is None) or (arguments.newcomers and not arguments.verdict):
        raise CommandError("--newcomers and --minutes go together, and with the verdict coordinated")
    on_newcomers = arguments.list_newcomers + arguments.stop_newcomers + arguments.undo_newcomers
    if on_newcomers and (
        on_newcomers > 1 or arguments.verdict or arguments.undo or arguments.revert or not arguments.group
    ):
        raise CommandError("--list-newcomers, --stop-newcomers and --undo-newcomers each take only a group's id")
    encoded = _call(arguments)
    if arguments.json:
        print_json(msgspec.Raw(encoded))
        return 0
    if arguments.list_newcomers:
        _print_newcomers(msgspec.json.decode(encoded, type=TakenIn))
        return 0
    if arguments.group:
        verdicts = msgspec.json.decode(encoded, type=ChangedVerdicts)
        rows = [_row(verdicts.current_id, ruling) for ruling in verdicts.rulings]
        print(f"Revision {verdicts.revision}.")
        for line in _outcome_lines(verdicts.outcome) if verdicts.outcome else ():
            print(harmless(line))
        if verdicts.standing and verdicts.standing.newcomers:
            print(_intake_line(verdicts.standing.newcomers))
    else:
        every = msgspec.json.decode(encoded, type=list[Verdicts])
        rows = [_row(each.group, each.standing) for each in every if each.standing and each.group == each.current_id]
    print(table(["GROUP", "VERDICT", "AT", "BY", "COVERS", "REASON"], rows) if rows else "No verdicts.")
    return 0


def _intake_line(intake: Intake) -> str:
    state = f"It takes in up to {counted(intake.most, 'newcomer')} until {moment(intake.until)}"
    state = f"It takes in no more newcomers, since {WHY_ENDED[intake.ended]}" if intake.ended else state
    return f"{state}. It has taken {intake.taken:,}, and covers {intake.covered:,} whom no analyst has been shown."


def _print_newcomers(taken: TakenIn) -> None:
    print(_intake_line(taken.intake) if taken.intake else "No standing verdict on it takes in newcomers.")
    if rows := [[name, moment(it.at), str(it.version)] for it in taken.additions for name in it.members]:
        print(table(["NEWCOMER", "TAKEN AT", "VERSION"], rows))


def _outcome_lines(outcome: VerdictOutcome) -> Iterator[str]:
    if outcome.removed:
        yield f"No longer ruled {outcome.standing}: {', '.join(outcome.removed)}."
    if elsewhere := sorted(set(outcome.released) - set(outcome.removed)):
        yield f"Off the ban list: {', '.join(elsewhere)}."
    if outcome.groups:
        yield f"The exception also changes the verdicts on {', '.join(outcome.groups)}."
    if outcome.still_banned:
        groups = sorted({group for some in outcome.still_banned.values() for group in some})
        yield f"Still banned by the verdicts on {', '.join(groups)}: {', '.join(outcome.still_banned)}."
    yield from passed_over_lines(outcome.passed_over)


def _widening(outcome: VerdictOutcome) -> str | None:
    """For a verdict that adds people to the standing one."""
    if not (outcome.added and outcome.verdict == outcome.standing):
        return None
    added = f"{counted(len(outcome.added), 'account')} to the standing verdict ({some(outcome.added, 5)})"
    return f"This adds {added}, which then covers {outcome.covered:,}."


def _give(arguments: argparse.Namespace, path: str, params: Params) -> bytes:
    """On a terminal it asks before it widens a verdict, and is then refused unless it does just what was shown."""
    new = {"verdict": arguments.verdict, "reason": arguments.reason, "by": arguments.by}
    new |= {"except": arguments.excepted} if arguments.excepted else {}
    new |= {"include": arguments.include} if arguments.include else {}
    new |= {"newcomers": {"most": arguments.newcomers, "minutes": arguments.minutes}} if arguments.newcomers else {}
    if sys.stdin.isatty() and not arguments.yes:
        preview = ask(arguments.cluster, "POST", f"{path}/preview", params, new)
        new["fingerprint"] = (outcome := msgspec.json.decode(preview, type=VerdictOutcome)).fingerprint
        if widening := _widening(outcome):
            note(widening)
            if not is_confirmed("Give it?"):
                raise CommandError("nothing was changed; to take one person off the ban list, use `shoal release`")
        return ask(arguments.cluster, "PUT", path, params, new)
    answer = ask(arguments.cluster, "PUT", path, params, new)
    if (done := msgspec.json.decode(answer, type=ChangedVerdicts).outcome) and (widening := _widening(done)):
        note(widening)
    return answer


def _call(arguments: argparse.Namespace) -> bytes:
    path = f"/v1/verdicts/{quote(arguments.group, safe='')}" if arguments.group else "/v1/verdicts"
    seen = {} if arguments.seen is None else {"seen": arguments.seen}
    if arguments.verdict:
        return _give(arguments, path, {**sources.parameters(arguments), **seen})
    if arguments.list_newcomers:
        return ask(arguments.cluster, "GET", f"{path}/newcomers")
    if arguments.stop_newcomers or arguments.undo_newcomers:
        keep = str(arguments.stop_newcomers).lower()
        return ask(arguments.cluster, "DELETE", f"{path}/newcomers", {**seen, "keep": keep})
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
        _covered(group, ruling),
        ruling.reason + again,
    ]


def _covered(group: str, ruling: Ruling) -> str:
    if not (ruling.verdict and ruling.basis):
        return ""
    place = f"version {ruling.basis.version}" if ruling.basis.version else "a query"
    place = "the made group" if is_made(group) else place
    if not (size := ruling.member_list):
        return f"those in {place}"
    newcomers = ruling.newcomers.covered if ruling.newcomers else 0
    place += " and before" * (size.earlier > newcomers) + f", with {counted(newcomers, 'newcomer')}" * bool(newcomers)
    return f"{size.members:,}{f' of {size.members + size.excepted:,}' if size.excepted else ''} in {place}"
