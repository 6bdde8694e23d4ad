"""The two kinds of traffic that each figure is given for: a message's copies bear equal times, or their relays' own."""

import argparse


def add_flag(parser):
    what = "each relay stamps its own time, and a few clocks are wrong (default: one run without, and one with)"
    parser.add_argument("--own-times", action=argparse.BooleanOptionalAction, help=what)


def each_way(arguments):
    """The arguments of each run in turn."""
    for own_times in (False, True) if arguments.own_times is None else (arguments.own_times,):
        print("With each relay's own times" if own_times else "With equal times", flush=True)
        yield argparse.Namespace(**vars(arguments) | {"own_times": own_times})
