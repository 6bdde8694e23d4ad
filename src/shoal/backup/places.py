"""Where withdrawals are recorded. A host's supervisor imports this, and so it loads none of a node's code."""

import contextlib
import os
from pathlib import Path
from urllib.parse import unquote_to_bytes, urlsplit

from shoal.deploy.deployment import NODE_FILE, ORIGIN_FILE, Deployment
from shoal.node.config import read_node_config
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError

WITHDRAWN = "withdrawn"  # in a backup, it is among the objects
BACKUPS = "backups"


def beside_host(folder: Path) -> tuple[Path, Path] | None:
    """The operator's folder and the node's, if the first is on this machine and has backups.

    It must be this user's, since no other could read what is written there.
    """
    with contextlib.suppress(CommandError, OSError):
        directory = path_of(read_config(folder / ORIGIN_FILE, str, "the place of the operator's folder"))
        if (directory / WITHDRAWN / BACKUPS).stat().st_uid == os.geteuid():
            node = read_node_config(folder / NODE_FILE)
            if Deployment.read(directory).first_tokens == node.first_tokens:
                return directory, Path(node.dir)
    return None


def path_of(uri: str) -> Path:
    """A path is stored as a URI, since it need not be text."""
    return Path(os.fsdecode(unquote_to_bytes(urlsplit(uri).path)))
