"""`shoal node`: runs one node."""

import argparse
import asyncio
import logging
import os
import sys
from pathlib import Path
from typing import Any

import uvloop

from shoal.compat import ReleaseTooOld
from shoal.ledger.interface import LedgerWentBack
from shoal.ledger.recovery import LedgerRecovered
from shoal.node import process
from shoal.node.config import NodeConfig, peer_token_in, read_node_config
from shoal.node.rejoining import rejoin
from shoal.node.tuning import collect_in_short_steps, tune_process
from shoal.refresh.work.cores import own_cores
from shoal.runtime.errors import CommandError
from shoal.runtime.heartbeat import keep_beating
from shoal.runtime.memory import allocate_on
from shoal.runtime.processes.forker import Forker
from shoal.runtime.signals import START_ME_AGAIN
from shoal.runtime.tasks import spawn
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
    collect_in_short_steps()
    allocate_on(own_cores(me.name, {each.name: each.url for each in (*config.founders, me)}))
    try:
        was_stopped = uvloop.run(_serve(arguments.config, config, me, forker, arguments.heartbeat))
    except LedgerRecovered as error:
        uvloop.run(rejoin(me.name, Path(config.dir), config.settings, error.recovery))
        logging.warning("The ledger has been recovered, so this node starts again.")
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
    except LedgerWentBack as error:
        raise CommandError(f"stopped, because the ledger has gone backwards: {error}") from error
    except ReleaseTooOld as error:
        raise CommandError(f"stopped, because {error}") from error
    return START_ME_AGAIN if was_stopped and arguments.hosted else 0


def _log_unless_recovered(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Every task that uses the ledger ends so, just before the node starts again."""
    if not isinstance(context.get("exception"), LedgerRecovered):
        loop.default_exception_handler(context)


async def _serve(file: Path, config: NodeConfig, me: Member, forker: Forker, heartbeat: int | None) -> bool:
    asyncio.get_running_loop().set_exception_handler(_log_unless_recovered)
    if heartbeat is not None:
        spawn(keep_beating(heartbeat))
    return await process.run(config, me, forker, peer_token_in(file, config.peer_token))
