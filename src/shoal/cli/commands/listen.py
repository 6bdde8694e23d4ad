"""`shoal listen irc`: what an IRCv3 server carries, into a running cluster."""

import argparse
import asyncio
import os
import re
import ssl
from pathlib import Path

from shoal.cli import options
from shoal.cli.commands.send import print_sent
from shoal.client.feeds.delivery import run_feed, usual_spool
from shoal.client.feeds.irc.listener import IrcServer, Listener
from shoal.client.feeds.irc.session import Login
from shoal.client.feeds.reporting import keep_reporting
from shoal.client.feeds.spool import Spool
from shoal.runtime.errors import CommandError
from shoal.runtime.tasks import first_done

TLS_PORT = 6697
PASSWORD_VARIABLE = "SHOAL_IRC_PASSWORD"
OPERATOR_VARIABLE = "SHOAL_IRC_OPER_PASSWORD"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("protocol", choices=["irc"])
    add("server", type=_address, metavar="HOST:PORT")
    add("--relay", required=True, metavar="NAME", help="what results call this server")
    options.add_cluster(parser)
    add("--rooms", nargs="+", action="extend", type=_room, metavar="ROOM", help="only these (default: all it lists)")
    add("--nick", type=_nick, help="the listener's own (default: shoal-NAME)")
    add(
        "--account", metavar="NAME", help=f"log in by SASL; without this, ${PASSWORD_VARIABLE} is the server's password"
    )
    add(
        "--oper",
        type=_word,
        metavar="NAME",
        help=f"log in as this operator, with ${OPERATOR_VARIABLE}, to see secret rooms",
    )
    add("--tls", action="store_true", help=f"use TLS (the default on port {TLS_PORT}, or with --ca)")
    add("--ca", type=Path, metavar="FILE", help="trust this PEM certificate (default: the system's)")
    add("--spool", type=Path, metavar="DIR", help="where lines wait for the cluster (default: in D/feeds)")
    options.add_json(parser)


def run(arguments: argparse.Namespace) -> int:
    (host, port), relay, directory = arguments.server, arguments.relay, arguments.cluster
    secure = arguments.tls or arguments.ca or port == TLS_PORT
    server = IrcServer(host, port, ssl.create_default_context(cafile=arguments.ca) if secure else None)
    nick = arguments.nick or "shoal-" + re.sub(r"[^A-Za-z0-9]", "-", relay)[:10]
    if arguments.oper and not os.environ.get(OPERATOR_VARIABLE):
        raise CommandError(f"--oper needs a password in {OPERATOR_VARIABLE}")
    operator = (arguments.oper, os.environ[OPERATOR_VARIABLE]) if arguments.oper else None
    login = Login(nick, os.environ.get(PASSWORD_VARIABLE), arguments.account, operator)
    if login.account and not login.password:
        raise CommandError(f"--account needs a password in {PASSWORD_VARIABLE}")
    folder = arguments.spool or usual_spool(directory, f"irc-{relay}", relay)

    async def listen(spool: Spool) -> None:
        listener = Listener(server, login, relay, arguments.rooms or [], spool)
        await first_done(listener.run(), keep_reporting(directory, relay, lambda: listener.trouble))

    print_sent(asyncio.run(run_feed(listen, folder, directory)), arguments)
    return 0


def _address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
        raise argparse.ArgumentTypeError(f"{text!r} is not HOST:PORT, such as irc.example.net:{TLS_PORT}")
    return host.strip("[]"), int(port)


def _room(text: str) -> str:
    if not re.fullmatch(r"[#&+!][^\s,]*", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a room's name, such as '#docks'")
    return text


def _word(text: str) -> str:
    if not re.fullmatch(r"[^\s:]\S*", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not an operator's name")
    return text


def _nick(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z_\[\]{}|^`\\][\w\[\]{}|^`\\-]*", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a nick")
    return text
