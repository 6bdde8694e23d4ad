"""`shoal conversation`: what was said in a room around one message."""

import argparse

from shoal.cli import options, searching
from shoal.runtime.terminal import harmless, moment, table
from shoal.search.answers import Conversation


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("room", metavar="ROOM")
    parser.add_argument("ts", type=options.epoch, metavar="TIME", help="epoch seconds or ISO 8601")
    parser.add_argument("--id", help="the message's id, to mark it")
    parser.add_argument("--around", type=options.positive, metavar="N", help="messages on each side (default: 25)")
    searching.add_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    given = {name: getattr(arguments, name) for name in ("room", "ts", "id", "around")}
    return searching.ask_and_show(arguments, "conversation", Conversation, given, _show)


def _show(found: Conversation) -> None:
    rows = [
        [">" * (place == found.anchor), moment(each.ts), each.user, each.nick, each.text]
        for place, each in enumerate(found.messages)
    ]
    nothing = harmless(f"Nothing was said in {found.room} from {moment(found.start)} to {moment(found.end)}.")
    print(table(["", "TIME", "USER", "NICK", "TEXT"], rows) if rows else nothing)
