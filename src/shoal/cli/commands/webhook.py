"""`shoal webhook`: adds, lists and removes the URLs that are told of events."""

import argparse
from typing import get_args

import msgspec

from shoal.casework.events.webhook import EVERY_KIND, USUAL_KINDS, Format, NewWebhook, Webhook
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import moment, note, table

PATH = "/v1/webhooks"
_decode = msgspec.json.Decoder(list[Webhook]).decode


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    add = actions.add_parser("add", help="post events to this URL, or change which and how")
    add.add_argument("url", metavar="URL")
    add.add_argument("--format", choices=get_args(Format), help="what the receiver takes (default: json)")
    kinds = f"any of {', '.join(EVERY_KIND)} (default: {' '.join(USUAL_KINDS)})"
    add.add_argument("--events", nargs="+", action="extend", choices=EVERY_KIND, metavar="E", help=kinds)
    add.add_argument("--console", metavar="URL", help="where links in events lead (default: the node that calls)")
    add.add_argument("--new-secret", action="store_true", default=None, help="replace the secret that signs its calls")
    add.add_argument("--id", metavar="ID", help="give the URL to this webhook, in place of its own")
    listing = actions.add_parser("list", help="list the webhooks, and any trouble in calling them")
    remove = actions.add_parser("remove", help="stop calling a URL, and drop the events that it is owed")
    remove.add_argument("url", metavar="URL", help="or its id")
    for action in (add, listing, remove):
        options.add_cluster(action)
        options.add_json(action)


def run(arguments: argparse.Namespace) -> int:
    if arguments.action == "add":
        _add(arguments)
        return 0
    webhooks = _decode(ask(arguments.cluster, "GET", PATH))
    if arguments.action == "remove":
        if not (named := [each.id for each in webhooks if arguments.url in (each.id, each.url)]):
            raise CommandError(f"there is no webhook {arguments.url}; `shoal webhook list` shows them")
        webhooks = _decode(ask(arguments.cluster, "DELETE", f"{PATH}/{named[0]}"))
    if arguments.json:
        print_json(webhooks)
    else:
        print(_table(webhooks) if webhooks else "There is no webhook.")
    return 0


def _add(arguments: argparse.Namespace) -> None:
    body = {name: value for name in NewWebhook.__struct_fields__ if (value := getattr(arguments, name)) is not None}
    (added,) = (each for each in _decode(ask(arguments.cluster, "POST", PATH, json=body)) if each.url == arguments.url)
    if arguments.json:
        print_json(added)
    else:
        print(_table([added]) + (f"\n\nIts calls are signed with the secret {added.secret}" if added.secret else ""))
    if not added.secret:
        note("Its calls are not signed. For a secret, add it again after `shoal upgrade --finish`.")


def _table(webhooks: list[Webhook]) -> str:
    rows: list[list[str | int]] = [
        [it.id, it.by, it.format, " ".join(it.events), str(it.through), it.waiting, it.url, _trouble(it)]
        for it in webhooks
    ]
    return table(["ID", "BY", "FORMAT", "EVENTS", "SENT THROUGH VERSION", "WAITING", "URL", "TROUBLE"], rows)


def _trouble(webhook: Webhook) -> str:
    paused = f"it asked for a pause until {moment(webhook.paused_until)}" if webhook.paused_until else None
    expired = f"{webhook.expired:,} expired unsent" if webhook.expired else None
    return "; ".join(filter(None, (webhook.trouble, paused, expired)))
