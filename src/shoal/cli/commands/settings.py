"""`shoal settings`: shows a cluster's settings, or changes them from a later period on."""

import argparse

import msgspec

from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import moment, table
from shoal.windows.retuning import NewTiming, ShownSettings


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_json(parser)
    add = parser.add_argument_group("settings to change, from a later period on").add_argument
    add("--retain", type=options.positive, metavar="S", help="how long messages are kept and aliases last")
    add("--every", type=options.positive, metavar="S", help="the time between results")
    add("--horizon", type=options.positive, metavar="S", help="the span that a result covers")
    add("--long-every", type=options.whole, metavar="S", help="the time between long results; 0 turns them off")
    add("--long-horizon", type=options.positive, metavar="S", help="the span that a long result covers")
    add("--lone-rooms", type=options.whole, metavar="N", help=options.LONE_ROOMS_HELP)


def run(arguments: argparse.Namespace) -> int:
    asked = NewTiming(
        arguments.every,
        arguments.horizon,
        arguments.retain,
        arguments.long_every,
        arguments.long_horizon,
        arguments.lone_rooms,
    )
    if asked == NewTiming():
        encoded = ask(arguments.cluster, "GET", "/v1/settings")
    else:
        encoded = ask(arguments.cluster, "PATCH", "/v1/settings", json=msgspec.to_builtins(asked))
    shown = msgspec.json.decode(encoded, type=ShownSettings)
    if arguments.json:
        print_json(msgspec.Raw(encoded))
    else:
        print(describe(shown))
    if shown.too_late and asked != NewTiming():
        begins, ends = (moment(each.until) for each in shown.earlier_timings[-2:])
        raise CommandError(
            f"it is too late to call off the last change, which holds for the ranges that end from after {begins} "
            f"to {ends}; the settings that you gave hold after that"
        )
    return 0


def describe(shown: ShownSettings) -> str:
    ranges = [f"by {moment(each.until)}" for each in shown.earlier_timings]
    ranges.append("at any time" if shown.applies_after is None else f"after {moment(shown.applies_after)}")
    rows: list[list[str | int]] = [
        [which, each.every_s, each.horizon_s, each.retain_s]
        for which, each in zip(ranges, (*shown.earlier_timings, shown.newest), strict=True)
    ]
    long = f"Long results come every {shown.long_every_s} s, for up to {min(shown.long_horizon_s, shown.retain_s)} s."
    lone = f"An account that sends one lure to {shown.lone_rooms:,} rooms is reported by itself."
    return "\n".join(
        [
            table(["RANGES THAT END", "EVERY S", "HORIZON S", "RETAIN S"], rows),
            "",
            f"There are {shown.lanes} lanes. A window lasts {shown.window_s} s, with {shown.grace_s:g} s of grace.",
            long if shown.long_every_s else "Long results are turned off.",
            lone if shown.lone_rooms else "Lone accounts are not reported.",
            f"Users' ids are compared {'exactly' if shown.exact_ids else 'without regard to case'}.",
            f"Messages can be read from {moment(shown.kept_from)} on.",
        ]
    )
