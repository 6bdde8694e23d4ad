"""`shoal expiry`: shows the uncounted messages that are kept past their time, or gives them up."""

import argparse

import msgspec

from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.refresh.expiry_answer import Expiry
from shoal.runtime.terminal import counted, moment, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_json(parser)
    giving_up = "let the listed ranges that end by then expire uncounted; there is no way back"
    parser.add_argument("--give-up", type=options.epoch, metavar="TIME", help=giving_up)


def run(arguments: argparse.Namespace) -> int:
    if arguments.give_up is None:
        encoded = ask(arguments.cluster, "GET", "/v1/expiry")
    else:
        encoded = ask(arguments.cluster, "POST", "/v1/expiry", json={"give_up": arguments.give_up})
    if arguments.json:
        print_json(msgspec.Raw(encoded))
    else:
        print(describe(msgspec.json.decode(encoded, type=Expiry)))
    return 0


def describe(expiry: Expiry) -> str:
    held = f", which is {expiry.held_s:,} s longer than the retention needs" if expiry.held_s else ""
    lines = [f"Messages are kept from {moment(expiry.kept_from)} on{held}."]
    lines += (f"Those from {moment(e.start)} to {moment(e.end)} have expired meanwhile." for e in expiry.expired)
    if expiry.given_up:
        lines.append(f"The uncounted ranges that end by {moment(expiry.given_up)} have been given up.")
    if expiry.unsealed:
        lines.append(f"`shoal salvage` writes what is left of {counted(len(expiry.unsealed), 'unsealed window')}.")
    if not expiry.waits_for:
        return "\n".join([*lines, "Expiry waits for no uncounted range."])
    rows: list[list[str | int]] = [[moment(each.end), each.reason] for each in expiry.waits_for]
    return "\n".join([*lines, "", table(["EXPIRY WAITS FOR THE RANGE TO", "BECAUSE"], rows)])
