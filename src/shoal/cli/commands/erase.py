"""`shoal erase`: removes one person's messages and names from the cluster."""

import argparse
import asyncio

from shoal.backup.records import erase_for_good
from shoal.cli import options
from shoal.cli.render import print_json
from shoal.client.cluster import Cluster
from shoal.erasure.answer import ErasedPerson
from shoal.runtime.terminal import counted, harmless, moment, some

MOST_NAMED = 5
WHAT_STAYS = "Earlier backups and exports still have the person. docs/erasing.md says what else stays."


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME", help="any of the person's names or nicks")
    parser.add_argument("--at", type=options.epoch, metavar="TIME", help="when it was theirs, if several have had it")
    options.add_cluster(parser)
    options.add_json(parser)
    parser.epilog = "It cannot be undone. Backups and exports that were made before it still have the person."


def run(arguments: argparse.Namespace) -> int:
    async def call() -> ErasedPerson:
        async with Cluster.open(arguments.cluster) as cluster:
            return await erase_for_good(cluster, arguments.cluster, arguments.name, arguments.at)

    erased = asyncio.run(call())
    if arguments.json:
        print_json(erased)
    else:
        print(_text(erased))
    return 0


def _text(erased: ErasedPerson) -> str:
    found = f"{counted(erased.messages, 'retained message')} under {counted(erased.names, 'name')}"
    lines = [f"Erasure {erased.erasure} is done. It found {found}."]
    if erased.shared_names:
        lines.append(f"Others have also had {erased.shared_names:,} of those names, and keep what they said.")
    lines.append(f"The person's records from before {moment(erased.until)} are refused if they are sent again.")
    if erased.spared:
        people = f"{erased.spared:,} who showed it as a nick"
        lines.append(f"That name had been erased already. It left alone {people}; give their own names to erase them.")
    if erased.nicks_unlisted:
        nicks = counted(erased.nicks_unlisted, "nick")
        lines.append(f"The allowlist has lost {nicks} of theirs. If one was another account's name, add it again.")
    if erased.still_listed:
        names = f"{erased.still_listed:,} of their names and nicks"
        lines.append(f"The allowlist keeps {names}, which it may have had first. Take off any that meant this person.")
    if erased.ended:
        lines.append(f"These rules and watches were about them, and have ended: {' '.join(erased.ended)}.")
    if erased.left_alone:
        ids = " ".join(erased.left_alone)
        lines.append(f"These have a name or nick of theirs among other things, and stay unless you remove them: {ids}.")
    if erased.away:
        lines.append(harmless(f"Still to erase its disk, when it is back: {some(erased.away, MOST_NAMED)}."))
    return "\n".join([*lines, WHAT_STAYS])
