"""`shoal sso`: shows, sets or ends single sign-on."""

import argparse
from pathlib import Path
from typing import get_args

import msgspec

from shoal.access.calls import SignOnState
from shoal.access.gate import TOKEN_LEASE_S
from shoal.access.table import PersonRole
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.cli.sources import ask
from shoal.runtime.terminal import note, table

OPTIONAL = "header", "name_claim", "groups_claim", "keys_url"


def _mapping(text: str) -> tuple[str, str]:
    group, _, role = text.rpartition("=")
    if not group or role not in get_args(PersonRole):
        raise argparse.ArgumentTypeError(f"{text!r} is not GROUP=ROLE, with one of {', '.join(get_args(PersonRole))}")
    return group, role


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    setting = actions.add_parser("set", help="take the tokens of this OpenID Connect provider, in place of any other's")
    add = setting.add_argument
    add("--issuer", required=True, metavar="URL", help="exactly as its tokens give it")
    add("--audience", required=True, metavar="ID", help="what its tokens for Shoal name, usually the client's id")
    add("--role", required=True, type=_mapping, action="append", metavar="GROUP=ROLE", help="give it for each group")
    add("--header", metavar="NAME", help="where the proxy puts the token (default: Authorization)")
    add("--name-claim", metavar="CLAIM", help="what verdicts and the audit log call a person (default: email)")
    add("--groups-claim", metavar="CLAIM", help="which claim lists their groups (default: groups)")
    add("--keys-url", metavar="URL", help="the provider's keys, if it has no discovery document")
    add("--ca", type=Path, metavar="FILE", help="the authority of the provider's certificate, if it is a private one")
    showing = actions.add_parser("show", help="show the provider and the roles")
    for action in (setting, showing, actions.add_parser("off", help="take only Shoal's own tokens again")):
        options.add_cluster(action)
        options.add_json(action)


def run(arguments: argparse.Namespace) -> int:
    method = {"set": "PUT", "show": "GET", "off": "DELETE"}[arguments.action]
    encoded = ask(arguments.cluster, method, "/v1/sso", json=_provider(arguments) if method == "PUT" else None)
    if arguments.json:
        print_json(msgspec.Raw(encoded))
    elif provider := msgspec.json.decode(encoded, type=SignOnState).provider:
        print(f"Takes tokens from {provider.issuer} for {provider.audience}, in the header {provider.header}.")
        print(f"The claim {provider.name_claim} names a person, and {provider.groups_claim} lists their groups.")
        print(table(["GROUP", "ROLE"], [list(each) for each in sorted(provider.roles.items())]), flush=True)
    else:
        print("Single sign-on is off.", flush=True)
    if method != "GET":
        note(f"Within {TOKEN_LEASE_S:.0f} s, that holds on every node.")
    return 0


def _provider(arguments: argparse.Namespace) -> dict[str, object]:
    given = {name: value for name in OPTIONAL if (value := getattr(arguments, name))}
    given |= {"ca": arguments.ca.read_text(errors="replace")} if arguments.ca else {}
    return {"issuer": arguments.issuer, "audience": arguments.audience, "roles": dict(arguments.role), **given}
