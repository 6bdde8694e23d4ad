"""Checks Shoal's promises from outside. See docs/internals/testing.md."""

import argparse
import asyncio
import sys

from tests.promises.checker import report, violations
from tests.promises.history import History
from tests.promises.recorder import PATIENCE_S, RATE, recording


def record(arguments):
    async def run():
        async with recording(arguments.cluster, arguments.out, arguments.seed, arguments.rate, arguments.patience):
            await asyncio.sleep(arguments.seconds)

    asyncio.run(run())
    return 0


def check(arguments):
    history = History.load(arguments.file)
    found = violations(history, arguments.single_faults)
    print(report(history, found, arguments.examples))
    return 1 if found else 0


def parser():
    top = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    commands = top.add_subparsers(required=True)

    command = commands.add_parser("record", help="load a running cluster, let it settle, and read everything back")
    command.set_defaults(run=record)
    command.add_argument("--cluster", required=True, metavar="D", help="the folder that holds cluster.json")
    command.add_argument("--seconds", type=float, required=True, help="how long the load lasts")
    command.add_argument("--seed", type=int, default=0)
    command.add_argument("--out", required=True, metavar="FILE", help="the history to write")
    command.add_argument("--rate", type=float, default=RATE, help="messages a second, each sighted about twice")
    command.add_argument("--patience", type=float, default=PATIENCE_S, help="seconds that settling may take")

    command = commands.add_parser("check", help="hold a history against each promise; exits with 1 if one is broken")
    command.set_defaults(run=check)
    command.add_argument("file")
    command.add_argument("--single-faults", action="store_true", help="one node failed at a time: nothing is missing")
    command.add_argument("--examples", type=int, default=3, help="violations to print for each check")
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    sys.exit(arguments.run(arguments))
