"""`shoal bans`: everybody whom a `coordinated` verdict covers."""

import argparse
import sys

import msgspec

from shoal.casework.verdicts.answers import BanList, PersonDecided
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, note, some, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--undecided", action="store_true", help="only those who were both banned and left out at the upgrade")
    add("--csv", action="store_true", help="print CSV instead of a table")
    options.add_person(parser, "--keep", "decide that this undecided person stays banned")
    add("--reason", metavar="TEXT", help="why; --keep needs one")
    add("--by", default="", metavar="NAME", help="who decided, if the token is shared")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    if bool(person := options.person_meant(arguments)) != bool(arguments.reason):
        raise CommandError("--keep and its --reason go together")
    if person:
        return _keep(arguments, {**person, "reason": arguments.reason, "by": arguments.by})
    asked = {"undecided": str(arguments.undecided).lower(), "format": "csv" if arguments.csv else "json"}
    encoded = ask(arguments.cluster, "GET", "/v1/bans", asked)
    if arguments.csv:
        sys.stdout.buffer.write(encoded)
    elif arguments.json:
        print_json(msgspec.Raw(encoded))
    else:
        _print(msgspec.json.decode(encoded, type=BanList))
    return 0


def _keep(arguments: argparse.Namespace, asked: dict[str, object]) -> int:
    decided = msgspec.json.decode(ask(arguments.cluster, "POST", "/v1/inclusions", json=asked), type=PersonDecided)
    if arguments.json:
        print_json(decided)
    else:
        state = "stays banned" if decided.person.is_banned else "is not banned, but a later verdict may cover them"
        print(harmless(f"{decided.person.name} {state}."))
    return 0


def _print(bans: BanList) -> None:
    print(f"{counted(len(bans.people), 'account')}, at position {bans.position}.")
    if bans.people:
        rows: list[list[str | int]] = [[it.person, it.name, " ".join(it.ids), some(it.groups, 3)] for it in bans.people]
        print(table(["NUMBER", "NAME", "IDS", "GROUPS"], rows))
    if bans.undecided:
        note(
            f"{counted(bans.undecided, 'banned account')} had also been left out. Decide on each with `shoal release`, "
            "or with `shoal bans --keep`."
        )
