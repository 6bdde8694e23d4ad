"""`shoal token`: adds, lists and revokes named tokens."""

import argparse
import asyncio
import math
import re
import time
from pathlib import Path
from typing import get_args

import msgspec

from shoal.access.calls import ListedToken, NewToken
from shoal.access.gate import TOKEN_LEASE_S
from shoal.access.table import NAME, Role, new_secret, sha256_of
from shoal.backup import records
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.client.cluster import Cluster
from shoal.deploy.clients import require_replaceable, save_token
from shoal.deploy.revoking import warn_of_exposed
from shoal.runtime.terminal import moment, note, table

DAY_S = 86_400


def _name(text: str) -> str:
    if not re.fullmatch(NAME, text):
        raise argparse.ArgumentTypeError(f"{text!r} is not 1 to 64 of A-Z, a-z, 0-9 and, after the first, _ . @ + -")
    return text


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    add = actions.add_parser("add", help="make a token, and show it once")
    add.add_argument("name", type=_name, metavar="NAME", help="whose it is; verdicts and the audit log show this")
    add.add_argument("--role", required=True, choices=get_args(Role))
    add.add_argument("--dir", type=Path, metavar="FOLDER", help="also write a folder that works as --cluster with it")
    lasting = add.add_mutually_exclusive_group().add_argument
    lasting("--days", type=options.positive, metavar="N", help="it expires after so many days (default: never)")
    lasting("--until", type=options.epoch, metavar="TIME", help="it expires then")
    listing = actions.add_parser("list", help="list the tokens that have not been revoked")
    revoke = actions.add_parser("revoke", help="make a token stop working on every node")
    revoke.add_argument("name", type=_name, metavar="NAME")
    for action in (add, listing, revoke):
        options.add_cluster(action)
        options.add_json(action)


def run(arguments: argparse.Namespace) -> int:
    {"add": _add, "list": _list, "revoke": _revoke}[arguments.action](arguments)
    return 0


def _add(arguments: argparse.Namespace) -> None:
    if arguments.dir:
        require_replaceable(arguments.cluster, arguments.dir)
    secret, until = new_secret(), int(time.time()) + arguments.days * DAY_S if arguments.days else arguments.until
    token = NewToken(arguments.role, sha256_of(secret), None if until is None else math.ceil(until))
    ask(arguments.cluster, "PUT", f"/v1/tokens/{arguments.name}", json=token)
    if arguments.json:
        print_json({"token": secret})
    else:
        print(secret, flush=True)
        note(f"That is {arguments.name}'s token. The cluster keeps only its hash, and cannot show it again.")
    if arguments.dir:
        save_token(arguments.cluster, arguments.dir, arguments.role, secret)


def _list(arguments: argparse.Namespace) -> None:
    tokens = msgspec.json.decode(ask(arguments.cluster, "GET", "/v1/tokens"), type=list[ListedToken])
    if arguments.json:
        print_json(tokens)
    else:
        rows = [[it.name, it.role, moment(it.at) if it.at else "at the start", it.by, _expiry(it)] for it in tokens]
        print(table(["NAME", "ROLE", "ADDED", "BY", "EXPIRES"], rows), flush=True)
        warn_of_exposed(tokens)


def _expiry(token: ListedToken) -> str:
    return "never" if token.until is None else "expired" if token.until <= time.time() else moment(token.until)


def _revoke(arguments: argparse.Namespace) -> None:
    async def revoke() -> bytes:
        """It reads first, since the token that it revokes may be its own. A failure to read stops no revocation."""
        async with Cluster.open(arguments.cluster) as cluster:
            before = await records.if_readable(cluster, arguments.cluster)
            left = await cluster.request("DELETE", f"/v1/tokens/{arguments.name}")
        if before:
            records.keep(before.revoking(arguments.name), arguments.cluster)
        return left

    left = asyncio.run(revoke())
    if arguments.json:
        print_json(msgspec.Raw(left))
    else:
        note(f"Revoked {arguments.name}. Within {TOKEN_LEASE_S:.0f} s, no node takes it.")
