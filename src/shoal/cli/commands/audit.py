"""`shoal audit`: who read, exported, ruled on or changed what, and when."""

import argparse
from urllib.parse import unquote

import msgspec

from shoal.access.audit_event import Event
from shoal.access.calls import USUAL_EVENTS
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.terminal import moment, note, table

HEADER = ["AT", "NAME", "ACTION", "STATUS", "TIMES", "NODE", "FROM", "CALL"]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--from", dest="start", type=options.epoch, metavar="TIME", help="epoch seconds or ISO 8601")
    add("--to", dest="end", type=options.epoch, metavar="TIME")
    add("--name", metavar="NAME", help="only this token's calls")
    add("--limit", type=options.positive, default=USUAL_EVENTS, metavar="N", help="the newest N (default: %(default)s)")
    options.add_cluster(parser)
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    given = {"from": arguments.start, "to": arguments.end, "name": arguments.name, "limit": arguments.limit}
    asked = {name: value for name, value in given.items() if value is not None}
    events = msgspec.json.decode(ask(arguments.cluster, "GET", "/v1/audit", asked), type=list[Event])
    if arguments.json:
        print_json(events)
    else:
        print(table(HEADER, [_row(event) for event in events]) if events else "There is no such event.", flush=True)
    if len(events) == arguments.limit:
        note(f"These are the newest {arguments.limit:,}. For earlier ones, add --to {events[0].at}")
    return 0


def _row(event: Event) -> list[str | int]:
    status, call = str(event.status or "hung up"), f"{unquote(event.call)} {event.detail}"
    return [moment(event.at), event.name, event.action, status, event.times, event.node, event.address, call]
