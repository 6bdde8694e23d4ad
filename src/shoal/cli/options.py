"""Flags that several commands share."""

import argparse
import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

from shoal.client.results import Which
from shoal.deploy.settings import QUICK_S, SETTING_FLAGS, settings_for
from shoal.detector.findings import LONE_ROOMS
from shoal.records.times import epoch_seconds
from shoal.refresh.result import is_long
from shoal.runtime.errors import CommandError
from shoal.windows.settings import LEAST_LANES, Settings

MOST_NODES = 1000


def epoch(text: str) -> float:
    """A time, read as a record's `ts` is."""
    try:
        return epoch_seconds(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error).removeprefix('"ts" ')) from None


def positive(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number above 0")
    return int(text)


def whole(text: str) -> int:
    if not text.isdecimal():
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number")
    return int(text)


def seconds(text: str) -> float:
    value = float(text)
    if not 0 <= value < math.inf:
        raise argparse.ArgumentTypeError(f"{text!r} is not a number of seconds")
    return value


def node_count(text: str) -> int:
    if positive(text) > MOST_NODES:
        raise argparse.ArgumentTypeError(f"one machine runs at most {MOST_NODES:,} nodes")
    return int(text)


def add_cluster(parser: argparse.ArgumentParser, is_needed: bool = True) -> None:
    default = os.environ.get("SHOAL_CLUSTER") or None
    parser.add_argument(
        "--cluster",
        type=Path,
        default=default,
        required=is_needed and default is None,
        metavar="D",
        help="the folder that holds cluster.json (default: $SHOAL_CLUSTER)",
    )


def add_json(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--json", action="store_true", help="print JSON instead of a table")


def add_version(add: Callable[..., object], meaning: str) -> None:
    add("--version", type=positive, metavar="V", help=meaning)
    add("--long", action="store_true", help="the newest long result, which has the campaigns of the last days")


def version_of(arguments: argparse.Namespace) -> Which:
    if arguments.long and arguments.version and not is_long(arguments.version):
        raise CommandError(f"{arguments.version} is no long result's version; see `shoal versions --long`")
    return arguments.version or ("long" if arguments.long else None)


LONE_ROOMS_HELP = "report an account that sends one lure to this many rooms; 0 turns that off"


def add_settings(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("a new cluster's settings (`shoal settings` changes some later)")

    def add(field: str, kind: Any, metavar: str, meaning: str) -> None:
        group.add_argument(SETTING_FLAGS[field], dest=field, type=kind, metavar=metavar, help=meaning)

    add("window_s", positive, "S", "a window's length (default: 150)")
    add("every_s", positive, "S", "the time between results (default: 900)")
    quick = f"quick results, which is --every {QUICK_S}: alerts come within a minute, for more CPU"
    group.add_argument("--quick", dest="every_s", action="store_const", const=QUICK_S, help=quick)
    add("horizon_s", positive, "S", "the span that a result covers (default: 900)")
    add("grace_s", seconds, "S", "how long a window stays open after its end (default: 2)")
    add("retain_s", positive, "S", "how long messages are kept and aliases last (default: 86400)")
    add("long_every_s", whole, "S", "the time between long results; 0 turns them off (default: 3600)")
    add("long_horizon_s", positive, "S", "the span that a long result covers (default: 259200, or --retain if less)")
    add("lone_rooms", whole, "N", f"{LONE_ROOMS_HELP} (default: {LONE_ROOMS})")
    add("clock", epoch, "EPOCH", "start a replay clock here; it moves only when told (default: the wall clock)")
    add("lanes", positive, "N", f"how many lanes there are at first (default: one a node, at least {LEAST_LANES})")
    add_exact_ids(group.add_argument)


def add_exact_ids(add: Callable[..., object]) -> None:
    meaning = "compare users' ids exactly, so that ids which differ only in case are different people"
    add(SETTING_FLAGS["exact_ids"], action="store_const", const=True, help=meaning)


def given_settings(arguments: argparse.Namespace) -> dict[str, Any]:
    """The fields of Settings that the command line names."""
    return {field: value for field in SETTING_FLAGS if (value := getattr(arguments, field)) is not None}


def settings_from(arguments: argparse.Namespace, nodes: int) -> Settings:
    return settings_for(nodes, **given_settings(arguments))


def add_person(parser: argparse.ArgumentParser, flag: str, help: str) -> None:
    """Somebody whom a decision has named. The `flag` is an option, or else `name` for a positional argument."""
    if flag == "name":
        parser.add_argument(flag, nargs="?", metavar="NAME", help=help)
    else:
        parser.add_argument(flag, dest="name", metavar="NAME", help=help)
    parser.add_argument("--number", type=int, metavar="N", help="the person's number, if several have had the name")


def person_meant(arguments: argparse.Namespace) -> dict[str, str | int]:
    """As the HTTP interface takes them. It is empty if none was given."""
    if arguments.number is not None:
        return {"person": arguments.number}
    return {} if arguments.name is None else {"name": arguments.name}
