"""`shoal allow`: changes or lists the allowlist of known bots."""

import argparse

import msgspec

from shoal.casework.decisions import Allowance, ChangedAllowlist, author
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import moment, note, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help="users to leave out of results; with none, the allowlist is listed")
    add("--reason", default="", metavar="TEXT", help="why; adding needs one")
    add("--by", default="", metavar="NAME", help="who decided, if the token is shared")
    add("--remove", action="store_true", help="take these names off the allowlist")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    if bool(arguments.names) != bool(arguments.reason or arguments.remove):
        raise CommandError("names go with --reason to add them, or with --remove")
    change = {"remove" if arguments.remove else "add": arguments.names, "reason": arguments.reason, "by": arguments.by}
    method, body = ("PATCH", change) if arguments.names else ("GET", None)
    allowlist = msgspec.json.decode(ask(arguments.cluster, method, "/v1/allowlist", json=body), type=ChangedAllowlist)
    for name, why in allowlist.notes.items():
        note(f'"{name}" {why}.')
    if arguments.json:
        print_json(allowlist)
    else:
        print(_listing("USER", allowlist.entries) if allowlist.entries else "The allowlist is empty.")
        if allowlist.removed:
            print(f"\n{_listing('TAKEN OFF', allowlist.removed)}")
    return 0


def _listing(heading: str, entries: list[Allowance]) -> str:
    rows = [[user, moment(entry.at), author(entry), entry.reason] for entry in entries for user in entry.users]
    return table([heading, "AT", "BY", "REASON"], rows)
