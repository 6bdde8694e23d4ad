"""`shoal search`: the sealed messages that have all of some terms."""

import argparse

from shoal.cli import options, searching
from shoal.client.search import typed
from shoal.runtime.terminal import counted, harmless, moment
from shoal.search.answers import SearchResult


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("terms", nargs="*", metavar="TERM", help="a word, a link, a site, or a phrase in the shell's quotes")
    add("--user", metavar="U", help="only this person's messages, under any of their names")
    add("--room", metavar="R", help="only this room's")
    add("--tag", help="only messages with this tag, exactly")
    add("--from", dest="start", type=options.epoch, metavar="TIME", help="default: the oldest that is retained")
    add("--to", dest="end", type=options.epoch, metavar="TIME", help="default: the newest that is sealed")
    add("--limit", type=options.positive, metavar="N", help="the length of a page, up to 1000 (default: 100)")
    add("--before", metavar="NEXT", help="give the page after the one that ended with this")
    searching.add_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    given = {name: getattr(arguments, name) for name in ("user", "room", "tag", "limit", "before")}
    given |= {"q": typed(arguments.terms), "from": arguments.start, "to": arguments.end}
    return searching.ask_and_show(arguments, "search", SearchResult, given, _show)


def _show(found: SearchResult) -> None:
    whose = f" by {' or '.join(found.users)}" if found.users else ""
    print(harmless(f"{counted(found.total, 'message')}{whose} from {moment(found.start)} to {moment(found.end)}."))
    if first := found.first:
        at_least = ", with at least so many" * found.busiest_capped
        print(harmless(f"First seen at {moment(first.ts)}, from {first.user} in {first.room}."))
        print(searching.timeline_line(found.timeline))
        print(searching.busiest_line(f"Busiest people{at_least}", found.people))
        print(searching.busiest_line(f"Busiest rooms{at_least}", found.rooms))
        print(f"\n{searching.messages_table(found.messages)}")
    if found.next:
        print(f"\nFor older ones, add --before {found.next}")
