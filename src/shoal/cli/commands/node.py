"""`shoal node`: runs one node."""

import argparse
import logging
from pathlib import Path

import uvloop

from shoal.ledger.interface import LedgerWentBack
from shoal.node import process
from shoal.node.config import NodeConfig, peer_token_in, read_node_config
from shoal.node.tuning import tune_process
from shoal.refresh.work.cores import own_cores
from shoal.runtime.errors import CommandError
from shoal.runtime.heartbeat import keep_beating
from shoal.runtime.memory import allocate_on
from shoal.runtime.processes.forker import Forker
from shoal.runtime.signals import START_ME_AGAIN
from shoal.runtime.tasks import spawn
from shoal.windows.levels import ReleaseTooOld
from shoal.windows.settings import Member


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the file that `shoal up` or `shoal init` wrote")
    parser.add_argument("--heartbeat", type=int, help=argparse.SUPPRESS)  # the pipe that `shoal host` watches
    parser.add_argument("--hosted", action="store_true", help=argparse.SUPPRESS)


def run(arguments: argparse.Namespace) -> int:
    config = read_node_config(arguments.config)
    if (me := config.me) is None:
        raise CommandError(f"{config.name} is not a founder, so {arguments.config} must give its url")
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {config.name.replace('%', '%%')} %(message)s")
    tune_process()
    (forker := Forker()).copy_this_process()
    allocate_on(own_cores(me.name, {each.name: each.url for each in (*config.founders, me)}))
    try:
        was_stopped = uvloop.run(_serve(arguments.config, config, me, forker, arguments.heartbeat))
    except LedgerWentBack as error:
        raise CommandError(f"stopped, because the ledger has gone backwards: {error}") from error
    except ReleaseTooOld as error:
        raise CommandError(f"stopped, because {error}") from error
    return START_ME_AGAIN if was_stopped and arguments.hosted else 0


async def _serve(file: Path, config: NodeConfig, me: Member, forker: Forker, heartbeat: int | None) -> bool:
    if heartbeat is not None:
        spawn(keep_beating(heartbeat))
    return await process.run(config, me, forker, peer_token_in(file, config.peer_token))
