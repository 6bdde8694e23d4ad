"""Flags that name files of records, and say how they are laid out."""

import argparse
import re
from typing import get_args

from shoal.records.readers.layout import FIELDS, DayOrder, Layout, RoomFrom


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "files",
        nargs="+",
        metavar="FILE",
        help="JSON Lines, JSON or CSV, maybe gzipped, or an export's folder; - is standard input",
    )
    add = parser.add_argument_group("exports from other programs").add_argument
    add(
        "--map",
        type=_pairs,
        action="extend",
        default=[],
        metavar="FIELD=NAME,...",
        help=f"the column or JSON field that holds each of {', '.join(FIELDS)}, as in user=author.id,text=Content",
    )
    add("--room", help="the room of rows that name none (default: the one that the export gives, or empty)")
    add(
        "--room-from",
        choices=get_args(RoomFrom),
        help="take the room of such rows from the name of the file or folder, or from the id beside a JSON array",
    )
    add(
        "--day-order", choices=get_args(DayOrder), help="how to read 01/02/26 (default: as the file's other dates show)"
    )
    add(
        "--quotes",
        choices=("yes", "no"),
        help="whether a table quotes its cells (default: yes, but between tabs a quote never takes in a whole row)",
    )


def layout(arguments: argparse.Namespace) -> Layout:
    quotes = arguments.quotes and arguments.quotes == "yes"
    return Layout(dict(arguments.map), arguments.room, arguments.day_order, arguments.room_from, quotes)


def _pairs(text: str) -> list[tuple[str, str]]:
    pairs = [pair.partition("=") for pair in re.split(r",(?=[^,]*=)", text)]
    if wrong := [field for field, equals, _ in pairs if not equals or field.strip() not in FIELDS]:
        raise argparse.ArgumentTypeError(f"{wrong[0]!r} is not FIELD=NAME, where FIELD is one of {', '.join(FIELDS)}")
    return [(field.strip(), name.strip()) for field, _, name in pairs]
