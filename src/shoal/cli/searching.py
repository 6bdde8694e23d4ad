"""What `shoal search`, `shoal conversation` and `shoal account` share."""

import argparse
import asyncio
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

from shoal.cli import options
from shoal.cli.render import print_json
from shoal.client.cluster import Cluster
from shoal.client.search import asked_when_sealed
from shoal.runtime.terminal import counted, harmless, moment, note, table
from shoal.search.answers import FoundMessage, MessageTimeline, SearchedRange

R = TypeVar("R", bound=SearchedRange)

MOST_LISTED = 10
LEVELS = " .:-=+*#"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--allow-missing", action="store_true", help="answer even if some windows are missing")
    options.add_cluster(parser)
    options.add_json(parser)


def ask_and_show(
    arguments: argparse.Namespace, call: str, shape: type[R], given: Mapping[str, object], show: Callable[[R], None]
) -> int:
    async def ask() -> R:
        async with Cluster.open(arguments.cluster) as cluster:
            return await asked_when_sealed(cluster, call, shape, given, arguments.allow_missing)

    found = asyncio.run(ask())
    (print_json if arguments.json else show)(found)
    for each in found.notes:
        note(harmless(each))
    if missing := found.coverage.windows:
        note(f"This leaves out {counted(len(missing), 'missing window')}.")
    if found.coverage.aliases_unread:
        note("Some aliases cannot be read, so people may be shown under the names that they spoke under.")
    if found.coverage.clocks_capped:
        note("Some relays' clocks are not fully measured, so a message may count twice or have a wrong time.")
    return 0


def messages_table(messages: Sequence[FoundMessage]) -> str:
    rows = [[moment(each.ts), each.room, each.user, each.nick or each.name, each.id, each.text] for each in messages]
    heads = ["TIME", "ROOM", "USER", "NICK", "ID", "TEXT"]
    if any(facts := list(map(_facts_of, messages))):
        heads.insert(-1, "FACTS")
        for row, own in zip(rows, facts, strict=True):
            row.insert(-1, own)
    return table(heads, rows)


def _facts_of(message: FoundMessage) -> str:
    via, created = message.via and f"via {message.via}", message.created and f"created {moment(message.created)}"
    return ", ".join(each for each in (*message.tags, via, created) if isinstance(each, str))


def busiest_line(label: str, counts: Mapping[str, int]) -> str:
    listed = [f"{name} ({count:,})" for name, count in counts.items()]
    return harmless(f"{label}: {', '.join(listed[:MOST_LISTED])}{', ...' * (len(listed) > MOST_LISTED)}")


def timeline_line(timeline: MessageTimeline) -> str:
    most = max(timeline.counts)
    marks = "".join(LEVELS[-(-count * (len(LEVELS) - 1) // most)] for count in timeline.counts)
    return f"From {moment(timeline.start)}, up to {most:,} in each {timeline.bin_s:,} s: [{marks}]"
