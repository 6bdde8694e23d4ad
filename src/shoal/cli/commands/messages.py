"""`shoal messages`: all the messages that the token may read, as JSON Lines."""

import argparse
import warnings

from shoal.api import Client
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.runtime.terminal import note


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("terms", nargs="*", metavar="TERM", help="only those with every word, link, site or phrase")
    add("--user", metavar="NAME", help="only this person's")
    add("--room", help="only those in this room")
    add("--tag", help="only those with this tag")
    add("--from", dest="start", type=options.epoch, metavar="TIME", help="default: the oldest that is retained")
    add("--to", dest="end", type=options.epoch, metavar="TIME", help="default: the newest that is sealed")
    add("--allow-missing", action="store_true", help="answer even if some windows are missing")
    add("--group", metavar="ID", help="a group's messages instead, which an analyst may read")
    add("--version", type=options.positive, metavar="N", help="the group as this version has it (default: its last)")
    options.add_cluster(parser)


def run(arguments: argparse.Namespace) -> int:
    names = "user", "room", "tag", "start", "end", "allow_missing", "group", "version"
    found = Client(arguments.cluster).messages(*arguments.terms, **{name: getattr(arguments, name) for name in names})
    with warnings.catch_warnings():
        warnings.showwarning = lambda message, *_, **__: note(f"warning: {message}")
        for each in found:
            print_json(each)
    return 0
