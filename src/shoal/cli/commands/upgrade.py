"""`shoal upgrade`: shows each node's release, and lets the cluster write the new formats once all have them."""

import argparse

import msgspec

from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.client.cluster import Refused
from shoal.node.upgrade import Upgrade
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import harmless, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_json(parser)
    parser.add_argument("--finish", action="store_true", help="start writing the new formats; there is no way back")


def run(arguments: argparse.Namespace) -> int:
    try:
        encoded = ask(arguments.cluster, "POST" if arguments.finish else "GET", "/v1/upgrade")
    except Refused as refusal:
        if refusal.status != 404:
            raise
        raise CommandError("the cluster runs release 0.2.0 or earlier; stop every node, and start this one") from None
    if arguments.json:
        print_json(msgspec.Raw(encoded))
        return 0
    upgrade = msgspec.json.decode(encoded, type=Upgrade)
    rows: list[list[str | int]] = [[node.name, node.release or "down", node.level or "-"] for node in upgrade.nodes]
    print(f"{harmless(upgrade.summary)}\n\n{table(['NODE', 'RELEASE', 'WRITES UP TO LEVEL'], rows)}")
    return 0
