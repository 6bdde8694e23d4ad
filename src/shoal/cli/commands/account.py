"""`shoal account`: what is known of one person."""

import argparse

from shoal.casework.verdicts.answers import PersonStanding
from shoal.cli import options, searching
from shoal.runtime.terminal import counted, harmless, moment, note, some, table
from shoal.search.answers import Account, AccountGroup, Leads


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME", help="what results call them, or else another name or a nick of theirs")
    parser.add_argument("--at", type=options.epoch, metavar="TIME", help="the end of the range that showed the name")
    parser.add_argument("--leads", action="store_true", help="find others who posted the same link, text or tag")
    searching.add_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    given = {"name": arguments.name, "at": arguments.at}
    if arguments.leads:
        return searching.ask_and_show(arguments, "account/leads", Leads, given, _show_leads)
    return searching.ask_and_show(arguments, "account", Account, given, _show)


def _show_leads(found: Leads) -> None:
    rows = [[it.kind, f"{it.others:,}{'+' * it.is_capped}", it.tag or it.q, some(it.people, 5)] for it in found.leads]
    nothing = harmless(f"Nobody else was found to have posted a link, text or tag of {found.name}.")
    print(table(["SAME", "OTHERS", "SEARCH FOR", "BUSIEST"], rows) if rows else nothing)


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
    for each in found.standing:
        print(harmless(_standing(each)))
    header = ["GROUP", "FIRST SEEN", "LAST SEEN", "SIZE", "VERDICT", "KEYWORDS"]
    print(f"\n{table(header, list(map(_row, found.groups)))}" if found.groups else "In no group of a retained version.")
    if found.made_groups:
        print(f"In groups that analysts have made: {', '.join(found.made_groups)}")
    if found.recent:
        print(f"\n{searching.messages_table(found.recent)}")
    if found.unreadable:
        note(f"These versions could not be searched for groups: {some(list(map(str, found.unreadable)), 20)}")


def _standing(person: PersonStanding) -> str:
    if person.is_banned:
        groups = [each.group for each in person.verdicts if each.ruling.verdict == "coordinated"]
        return f"On the ban list as person {person.person}, by the verdicts on {', '.join(groups)}."
    if why := person.spared_by:
        return f"Not on the ban list: spared by {why.by} at {moment(why.at)} ({why.reason})."
    return "Not on the ban list."


def _row(group: AccountGroup) -> list[str | int]:
    seen = moment(group.first_seen), moment(group.last_seen)
    return [group.id, *seen, group.size, group.verdict or "", some(group.keywords, 5)]
