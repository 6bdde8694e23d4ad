"""`shoal account`: what is known of one person."""

import argparse

from shoal.cli import options, searching
from shoal.runtime.terminal import counted, harmless, moment, note, some, table
from shoal.search.answers import Account, AccountGroup


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME", help="what results call them, or else another name or a nick of theirs")
    parser.add_argument("--at", type=options.epoch, metavar="TIME", help="the end of the range that showed the name")
    searching.add_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    return searching.ask_and_show(arguments, "account", Account, {"name": arguments.name, "at": arguments.at}, _show)


def _show(found: Account) -> None:
    retained = f"from {moment(found.start)} to {moment(found.end)}"
    print(harmless(f"{found.name} has {counted(found.messages, 'message')} {retained}."))
    for label, names in ("Names", found.names), ("Nicks", found.nicks), ("Others who went by that name", found.others):
        if names:
            print(harmless(f"{label}: {', '.join(names)}"))
    if found.first_seen and found.last_seen:
        print(f"Seen from {moment(found.first_seen)} to {moment(found.last_seen)}, at {found.pace:,g} an hour.")
        print(searching.timeline_line(found.timeline))
        print(searching.busiest_line("Rooms", found.rooms))
    header = ["GROUP", "FIRST SEEN", "LAST SEEN", "SIZE", "VERDICT", "KEYWORDS"]
    print(f"\n{table(header, list(map(_row, found.groups)))}" if found.groups else "In no group of a retained version.")
    if found.recent:
        print(f"\n{searching.messages_table(found.recent)}")
    if found.unreadable:
        note(f"These versions could not be searched for groups: {some(list(map(str, found.unreadable)), 20)}")


def _row(group: AccountGroup) -> list[str | int]:
    seen = moment(group.first_seen), moment(group.last_seen)
    return [group.id, *seen, group.size, group.verdict or "", some(group.keywords, 5)]
