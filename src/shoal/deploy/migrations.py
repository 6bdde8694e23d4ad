"""Migrates the configuration files that release 0.1.0 wrote. Commands do that, since no node writes its own."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from shoal.access.table import first_tokens
from shoal.client.manifest import write_private
from shoal.deploy.certificates import FILES, MEMBER_FILES
from shoal.deploy.deployment import ETCD_FILE
from shoal.deploy.etcd_config import EtcdConfig
from shoal.deploy.local.layout import LocalFolder
from shoal.node.config import NodeConfig
from shoal.runtime.configs import read_config


def take_tokens_out(layout: LocalFolder, configs: Sequence[NodeConfig]) -> None:
    """Every local node's configuration had them in the clear."""
    for name, secrets in ((config.name, config.tokens) for config in configs if config.tokens):
        write_private(layout.tokens_file, secrets)
        stored = read_config(layout.config_file(name), NodeConfig, "a node's configuration")
        write_private(layout.config_file(name), replace(stored, tokens=UNSET, first_tokens=first_tokens(secrets)))


def give_member_own_files(folder: Path) -> None:
    """A host's etcd member shared its node's certificate. The member keeps it."""
    if (folder / ETCD_FILE).exists():
        config = read_config(folder / ETCD_FILE, EtcdConfig, "an etcd member's configuration")
        if config.tls == FILES:
            shutil.copy(folder / FILES.cert, folder / MEMBER_FILES.cert)
            shutil.copy(folder / FILES.key, folder / MEMBER_FILES.key)
            write_private(folder / ETCD_FILE, replace(config, tls=MEMBER_FILES))
