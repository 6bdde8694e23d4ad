"""`shoal watch`: adds, lists and removes watches on words, links, sites and accounts, and shows their matches."""

import argparse
from collections.abc import Iterator

import msgspec

from shoal.casework.watches.watch import NewWatch, TextWatch, WatchList, WatchRecord
from shoal.cli import options, orders
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, harmless, moment, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = orders.add_actions(
        parser,
        add="watch every message from now on for a word, a link, a site, a tag or an account",
        list="list the watches, and how often each has matched",
        show="show a watch's newest matches",
        remove="end a watch, and forget its matches",
    ).add_argument
    add("text", nargs="?", metavar="TEXT", help="a message must have all of its words; a site matches its links")
    add("--tag", help="a message must have this tag, exactly")
    add("--user", metavar="NAME", help="a message must be by this person, under any name that they take")
    add("--at", type=options.epoch, metavar="TIME", help="if several have had that name, when this one had it")


def run(arguments: argparse.Namespace) -> int:
    if arguments.action == "remove":
        listed = msgspec.json.decode(ask(arguments.cluster, "GET", "/v1/watches"), type=WatchList)
        if all(each.id != arguments.id for each in listed.watches):
            raise CommandError(f"there is no watch {arguments.id}; `shoal watch list` shows their ids")
    answer = orders.answer_to(arguments, "/v1/watches", NewWatch)
    if arguments.json:
        print_json(msgspec.Raw(answer))
    elif arguments.action == "add":
        print(*_described(msgspec.json.decode(answer, type=TextWatch)), sep="\n")
    elif arguments.action == "show":
        print(*_matches(msgspec.json.decode(answer, type=WatchRecord)), sep="\n")
    else:
        print(*_listed(msgspec.json.decode(answer, type=WatchList)), sep="\n")
    return 0


def _described(watch: TextWatch) -> list[str]:
    if not watch.query:
        return [orders.heading(watch), "It was for the name of a person who has been erased."]
    whose = f" of {watch.user} (now {' or '.join(watch.names_now) or 'under no name'})" if watch.user else ""
    wanted = " and ".join([*watch.keywords, *_tag_of(watch)])
    return [orders.heading(watch), harmless(f"It matches the messages{whose}{wanted and ' that have '}{wanted}")]


def _tag_of(watch: TextWatch) -> list[str]:
    return [f"the tag {watch.tag}"] if watch.tag else []


def _matches(record: WatchRecord) -> Iterator[str]:
    yield from _described(record)
    for match in record.matches:
        yield f"\n{counted(match.total, 'message')} saved from {moment(match.start)} to {moment(match.end)}"
        yield table(["TIME", "ROOM", "USER", "TEXT"], [[moment(m.ts), m.room, m.user, m.text] for m in match.messages])
    if record.unreadable:
        yield f"\nThe matches of {counted(record.unreadable, 'more window')} cannot be read just now."
    elif not record.matches:
        yield "No retained message has matched."


def _listed(listed: WatchList) -> Iterator[str]:
    rows: list[list[str | int]] = [
        [
            it.id,
            " with ".join(filter(None, [f"the account {it.user}" if it.user else "", it.text, *_tag_of(it)])),
            it.total,
            moment(it.last_matched) if it.last_matched else "",
            moment(it.until),
            it.by,
            it.reason,
        ]
        for it in listed.watches
    ]
    yield (
        table(["ID", "TEXT", "MESSAGES", "LAST MATCH", "UNTIL", "BY", "REASON"], rows) if rows else "There is no watch."
    )
    if rows and (listed.unsearched or listed.given_up):
        yield f"{counted(listed.unsearched, 'window')} cannot be searched yet, and {listed.given_up:,} never could be."
