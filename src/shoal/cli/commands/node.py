"""`shoal node`: runs one node."""

import argparse
import logging
import resource
import sys
from pathlib import Path

import uvloop
from msgspec.structs import astuple, replace

from shoal.ledger.interface import LedgerWentBack
from shoal.node import process
from shoal.node.config import NodeConfig, Tls
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.memory import keep_freed_memory
from shoal.windows.settings import Member

SWITCH_INTERVAL_S = 0.0005


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, help="the file that `shoal up` or `shoal init` wrote")


def run(arguments: argparse.Namespace) -> int:
    config = _read(arguments.config)
    url = config.url or next((member.url for member in config.founders if member.name == config.name), None)
    if url is None:
        raise CommandError(f"{config.name} is not a founder, so {arguments.config} must give its url")
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {config.name.replace('%', '%%')} %(message)s")
    _tune_process()
    try:
        uvloop.run(process.run(config, Member(config.name, url)))
    except LedgerWentBack as error:
        raise CommandError(f"stopped, because the ledger has gone backwards: {error}") from error
    return 0


def _read(path: Path) -> NodeConfig:
    config = read_config(path, NodeConfig, "a node's configuration")

    def located(relative: str) -> str:
        return str(path.absolute().parent / relative)

    return replace(
        config,
        dir=located(config.dir),
        ledger=located(config.ledger) if isinstance(config.ledger, str) else config.ledger,
        tls=config.tls and Tls(*map(located, astuple(config.tls))),
        ledger_tls=config.ledger_tls and Tls(*map(located, astuple(config.ledger_tls))),
    )


def _tune_process() -> None:
    sys.setswitchinterval(SWITCH_INTERVAL_S)  # the event loop waits this long for the GIL after every system call
    keep_freed_memory()
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, 8192 if hard < 0 else min(8192, hard)), hard))
