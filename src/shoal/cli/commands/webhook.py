"""`shoal webhook`: adds, lists and removes the URLs that are told of new groups."""

import argparse

import msgspec

from shoal.casework.webhooks import Webhook
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import table

PATH = "/v1/webhooks"
_decode = msgspec.json.Decoder(list[Webhook]).decode


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    add = actions.add_parser("add", help="post each new group to this URL")
    add.add_argument("url", metavar="URL")
    listing = actions.add_parser("list", help="list the webhooks, and any trouble in calling them")
    remove = actions.add_parser("remove", help="stop calling a URL")
    remove.add_argument("url", metavar="URL", help="or its id")
    for action in (add, listing, remove):
        options.add_cluster(action)
        options.add_json(action)


def run(arguments: argparse.Namespace) -> int:
    method, body = ("POST", {"url": arguments.url}) if arguments.action == "add" else ("GET", None)
    webhooks = _decode(ask(arguments.cluster, method, PATH, json=body))
    if arguments.action == "remove":
        if not (named := [each.id for each in webhooks if arguments.url in (each.id, each.url)]):
            raise CommandError(f"there is no webhook {arguments.url}; `shoal webhook list` shows them")
        webhooks = _decode(ask(arguments.cluster, "DELETE", f"{PATH}/{named[0]}"))
    rows: list[list[str | int]] = [[each.id, each.by, each.through, each.url, each.trouble or ""] for each in webhooks]
    if arguments.json:
        print_json(webhooks)
    else:
        print(table(["ID", "BY", "SENT THROUGH VERSION", "URL", "TROUBLE"], rows) if rows else "There is no webhook.")
    return 0
