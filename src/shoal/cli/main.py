"""Finds the command and runs it. Each command is a module with `add_arguments` and `run`."""

import argparse
import gc
import importlib
import io
import os
import sys
from types import ModuleType

from shoal import __version__
from shoal.runtime import numerics
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import printing_harmlessly

COMMANDS = {
    "demo": "start a local cluster, feed it generated traffic and show the groups",
    "analyze": "find the groups in files",
    "up": "run a cluster on this machine",
    "init": "write the folders that run a cluster on real machines",
    "host": "run one machine's part of such a cluster",
    "nodes": "add, replace or drain a node",
    "settings": "show the settings, or change the retention, period or horizon",
    "upgrade": "show each node's release, or finish an upgrade",
    "backup": "copy what cannot be recomputed from a running cluster",
    "restore": "write the folder of a new cluster from a backup",
    "recover": "go on from one surviving host, after most of the ledger's members have been lost",
    "expiry": "show the uncounted messages that hold up expiry, or give them up",
    "salvage": "write what is left of the windows that cannot be sealed, or of damaged files",
    "erase": "remove one person's messages and names from a cluster",
    "token": "add, list or revoke a named token",
    "sso": "show, set or end single sign-on",
    "audit": "show who read, exported, ruled on or changed what",
    "node": "run one node",
    "etcd": "run one member of the ledger",
    "send": "send records to a cluster",
    "listen": "send what an IRC server carries to a cluster",
    "feeds": "list the logs and listeners that coverage waits for, or end some",
    "queue": "list every retained group, claim some, or rule on many at once",
    "groups": "show a published result",
    "query": "find the groups in any sealed range",
    "group": "show the evidence for one group",
    "surges": "show the bursts of arrivals in a result, which may be raids or friendly visits",
    "make": "make a group from names, a search, a near miss or a surge",
    "lookup": "find a user, a keyword or a group in the retained versions",
    "search": "find sealed messages by word, phrase, link, site, person, room and time",
    "messages": "write all the messages that your role may read, or one group's",
    "conversation": "show what was said in a room around one message",
    "account": "show one person's names, rooms, pace, messages and groups",
    "versions": "list the retained versions",
    "verdict": "give, undo or list verdicts on groups",
    "bans": "list everybody whom a coordinated verdict covers",
    "decisions": "list what was decided about each person, or count it by day",
    "release": "take one person off the ban list",
    "cases": "list the case files that are kept with verdicts, or delete some",
    "allow": "change or list the allowlist of known bots",
    "rule": "add, list or remove an expiring benign rule, or see what it hid",
    "watch": "add, list or remove a watch on a word, a link, a site or an account, or see its matches",
    "export": "write a result or a group as JSON, CSV or GraphML",
    "webhook": "add, list or remove a URL that is told of new groups, verdicts and matches",
    "status": "show a cluster's health",
    "verify": "check a result against a central run on the same saved data",
    "generate": "make synthetic chat traffic",
}


def main() -> None:
    numerics.configure(os.environ)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # users write letters that the terminal's encoding lacks
    parser = argparse.ArgumentParser(prog="shoal", description="Finds coordinated user groups in chat.")
    parser.add_argument("--version", action="version", version=f"shoal {__version__}")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary)
        if sys.argv[1:2] == [name]:  # importing only the chosen command keeps start-up short
            module = _import_command(name)
            module.add_arguments(command)
            command.set_defaults(run=module.run)
    arguments = parser.parse_args()
    with printing_harmlessly():
        sys.exit(_run(arguments))


def _import_command(name: str) -> ModuleType:
    """Modules live as long as the process, so the collector is spared searching them, now and later."""
    gc.disable()
    module = importlib.import_module(f"shoal.cli.commands.{name}")
    gc.freeze()
    gc.enable()
    return module


def _run(arguments: argparse.Namespace) -> int:
    try:
        status: int = arguments.run(arguments)
    except BrokenPipeError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 141
    except (CommandError, OSError) as error:
        print(f"shoal {arguments.command}: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
    return status
