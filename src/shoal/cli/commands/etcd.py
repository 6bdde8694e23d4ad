"""`shoal etcd`: one etcd member, started only when that is safe, and again whenever it stops."""

import argparse
import logging
from pathlib import Path

from shoal.deploy.etcd_config import read_etcd_config
from shoal.deploy.etcd_supervisor import run_member
from shoal.runtime.signals import START_ME_AGAIN


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, metavar="FILE", help="the etcd.json from `shoal init`")
    parser.add_argument("--hosted", action="store_true", help=argparse.SUPPRESS)
    add_trust_disk(parser)


def add_trust_disk(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--trust-disk",
        action="store_true",
        help="start etcd without waiting for absent members; only if its disk was never restored or replaced",
    )


def run(arguments: argparse.Namespace) -> int:
    config = read_etcd_config(arguments.config)
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {config.name}: %(message)s")
    was_stopped = run_member(config, arguments.trust_disk)
    return START_ME_AGAIN if was_stopped and arguments.hosted else 0
