"""`shoal release`: answers an appeal, by taking one person off the ban list."""

import argparse

import msgspec

from shoal.casework.verdicts.answers import PersonDecided
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import harmless


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_person(parser, "name", "a name or an id that they have had")
    parser.add_argument("--reason", metavar="TEXT", required=True, help="why")
    parser.add_argument("--by", default="", metavar="NAME", help="who decided, if the token is shared")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    if not (person := options.person_meant(arguments)):
        raise CommandError("give the person's NAME, or their --number")
    asked = {**person, "reason": arguments.reason, "by": arguments.by}
    decided = msgspec.json.decode(ask(arguments.cluster, "POST", "/v1/releases", json=asked), type=PersonDecided)
    if arguments.json:
        print_json(decided)
    elif decided.groups:
        print(harmless(f"Released {decided.person.name} from the verdicts on {', '.join(decided.groups)}."))
        ids = ", ".join(decided.released_ids)
        print(harmless(f"Off the ban list: {ids}.") if ids else "Somebody else is still banned under the same id.")
    else:
        print(harmless(f"Nothing has changed: {decided.person.name} was off the ban list already."))
    return 0
