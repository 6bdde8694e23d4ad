"""`shoal nodes`: adds, replaces and drains the nodes of a running cluster."""

import argparse
import asyncio
from pathlib import Path

from shoal.backup import records
from shoal.cli import options
from shoal.client.cluster import Cluster
from shoal.deploy import membership, revoking
from shoal.deploy.hosts import parse_host, read_hosts
from shoal.runtime.errors import CommandError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    add = actions.add_parser("add", help="write new hosts' folders, and add their nodes once those are running")
    add.add_argument("host", nargs="*", metavar="HOST", help="host[:port][,zone]")
    add.add_argument("--hosts", type=Path, metavar="FILE", help="more hosts, one a line")
    add.add_argument("--replace", metavar="NAME", help="take over the name and lanes of a node that is gone for good")
    drain = actions.add_parser("drain", help="move nodes' data to others, and remove them")
    drain.add_argument("name", nargs="+", metavar="NAME", help="as `shoal status` lists it")
    renew = actions.add_parser("renew", help="revoke a host's certificates, and put new ones in its folder")
    renew.add_argument("host", metavar="HOST", help="host[:port]")
    tidy = actions.add_parser("tidy", help="revoke the certificates of hosts that left without that being done")
    for action in (add, drain):
        action.add_argument("--no-wait", action="store_true", help="start the change; run it again to finish")
    for action in (add, drain, tidy):
        action.add_argument("--keep-etcd", action="store_true", help="a host that leaves keeps its etcd member")
    for action in (add, drain, renew, tidy):
        options.add_cluster(action)


def run(arguments: argparse.Namespace) -> int:
    match arguments.action:
        case "add":
            hosts = [*map(parse_host, arguments.host), *(read_hosts(arguments.hosts) if arguments.hosts else [])]
            if not hosts or (arguments.replace and len(hosts) > 1):
                raise CommandError("name the hosts to add, or with --replace exactly one")
            wait = not arguments.no_wait
            asyncio.run(membership.add(arguments.cluster, hosts, arguments.replace, wait, arguments.keep_etcd))
        case "drain":
            asyncio.run(membership.drain(arguments.cluster, arguments.name, not arguments.no_wait, arguments.keep_etcd))
        case "renew":
            asyncio.run(revoking.renew(arguments.cluster, parse_host(arguments.host)))
        case "tidy":
            asyncio.run(membership.tidy(arguments.cluster, arguments.keep_etcd))
    asyncio.run(_record(arguments.cluster))
    return 0


async def _record(directory: Path) -> None:
    async with Cluster.open(directory) as cluster:
        await records.record(cluster, directory)
