"""What `shoal rule` and `shoal watch` share."""

import argparse
from urllib.parse import quote

from shoal.casework.orders import USUAL_DAYS, NewOrder, StandingOrder
from shoal.cli import options
from shoal.cli.sources import ask
from shoal.runtime.terminal import harmless, moment


def add_actions(parser: argparse.ArgumentParser, *, needs_reason: bool = True, **helps: str) -> argparse.ArgumentParser:
    """Adds `add`, `list`, `show` and `remove`, and returns the first."""
    subparsers = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    actions = {name: subparsers.add_parser(name, help=help, description=help) for name, help in helps.items()}
    for name, action in actions.items():
        if name in ("show", "remove"):
            action.add_argument("id", metavar="ID")
        options.add_cluster(action)
        options.add_json(action)
    add, lasting = actions["add"], f"how long it lasts; add it again to change that (default: {USUAL_DAYS:.0f})"
    add.add_argument("--reason", required=needs_reason, help="why, for your colleagues and the audit log")
    add.add_argument("--days", type=float, default=USUAL_DAYS, metavar="N", help=lasting)
    return add


def answer_to(arguments: argparse.Namespace, path: str, new: type[NewOrder]) -> bytes:
    if arguments.action == "add":
        given = {it: value for it in new.__struct_fields__ if (value := getattr(arguments, it)) is not None}
        return ask(arguments.cluster, "POST", path, json=given)
    if arguments.action == "list":
        return ask(arguments.cluster, "GET", path)
    method = "GET" if arguments.action == "show" else "DELETE"
    return ask(arguments.cluster, method, f"{path}/{quote(arguments.id, safe='', errors='replace')}")


def heading(order: StandingOrder) -> str:
    return harmless(f"{order.id}, by {order.by}, until {moment(order.until)}: {order.reason}")
