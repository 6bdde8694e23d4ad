"""One etcd member's configuration file, and the command line that it becomes."""

import re
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec
from yarl import URL

from shoal.deploy.certificates import located
from shoal.node.config import Tls
from shoal.node.tls import cluster_of
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError

CHECKOUT_TOOLS = Path(__file__).parents[3] / ".tools"  # where scripts/get-etcd puts it
REVOKED_FILE = "etcd-revoked.json"  # beside the certificate of a restored cluster's member
HISTORY = "5m"
QUOTA_BYTES = 8 << 30
"""The most that etcd recommends. Two days of seals from 1,000 lanes take about a twentieth of it."""
OLDEST_ETCD = (3, 4, 23)
"""Before it, the JSON gateway refuses an answer of over 4 MB."""
UNSAFE_ETCD = (3, 5, 0), (3, 5, 6)
"""From the first and before the second, etcd's makers advise against production use. Some of those can lose writes."""


class EtcdMember(msgspec.Struct, frozen=True):
    name: str
    client_url: str
    peer_url: str


class EtcdConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`listen` is the IP address to bind. Relative paths start at the file's folder."""

    format: Literal[1] = 1
    name: str
    dir: str
    listen: str
    tls: Tls
    members: list[EtcdMember]
    quota_bytes: int = QUOTA_BYTES

    def __post_init__(self) -> None:
        if [member.name for member in self.members].count(self.name) != 1:
            raise ValueError(f"`members` must list {self.name} once")

    @property
    def me(self) -> EtcdMember:
        return next(member for member in self.members if member.name == self.name)

    @property
    def revocation_list(self) -> Path:
        return Path(self.dir, "revoked.crl")

    @property
    def revoked_at_first(self) -> list[str]:
        """The serial numbers of the certificates that were revoked before the ledger was made."""
        file = Path(self.tls.cert).with_name(REVOKED_FILE)
        return read_config(file, list[str], "a list of revoked certificates") if file.exists() else []

    @property
    def others(self) -> list[EtcdMember]:
        return [member for member in self.members if member.name != self.name]


def read_etcd_config(path: Path) -> EtcdConfig:
    config = read_config(path, EtcdConfig, "an etcd member's configuration")
    folder = path.resolve().parent
    return msgspec.structs.replace(config, dir=str(folder / config.dir), tls=located(config.tls, folder))


def etcd_program() -> str:
    advice = "install etcd 3.4.23 or later, but not 3.5.0 to 3.5.5 (on Debian 12: apt install etcd-server)"
    program = shutil.which("etcd") or shutil.which("etcd", path=CHECKOUT_TOOLS)
    if program is None:
        raise CommandError(f"there is no etcd on PATH; {advice}")
    if numbers := version_of(program):
        version = ".".join(map(str, numbers))
        if numbers < OLDEST_ETCD:
            raise CommandError(f"{program} is etcd {version}, which fails on large answers; {advice}")
        if UNSAFE_ETCD[0] <= numbers < UNSAFE_ETCD[1]:
            raise CommandError(f"{program} is etcd {version}, which its makers call unsafe for production; {advice}")
    return program


def version_of(program: str) -> tuple[int, ...]:
    return version_in(subprocess.run([program, "--version"], stdout=subprocess.PIPE, text=True).stdout)


def version_in(text: str) -> tuple[int, ...]:
    """Empty if the text names none."""
    return tuple(map(int, found.groups())) if (found := re.search(r"(\d+)\.(\d+)\.(\d+)", text)) else ()


def may_run_beside(own: tuple[int, ...], cluster: tuple[int, ...], other: tuple[int, ...]) -> bool:
    """etcd refuses a cluster of a later minor version, and one that skips a minor version crashes the other members."""
    return not (own and other) or cluster[:2] <= own[:2] <= (other[0], other[1] + 1)


def _usage() -> bytes:
    return subprocess.run([etcd_program(), "--help"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout


def _current_name(flag: str) -> str:
    """etcd 3.6 took the prefix off its experimental flags, and later versions refuse it."""
    return flag if f"--{flag}".encode() in _usage() else f"experimental-{flag}"


def corruption_check() -> str:
    """The flag with which etcd compares its database with the others' before it serves, if they have that revision."""
    has_gates = b"--feature-gates" in _usage()
    return "--feature-gates=InitialCorruptCheck=true" if has_gates else "--experimental-initial-corrupt-check=true"


def etcd_argv(
    config: EtcdConfig, state: Literal["new", "existing"], peer_urls: Mapping[str, str], quota_bytes: int
) -> list[str]:
    """etcd reads `state` and `peer_urls` only when its disk is empty."""
    flags = {
        "name": config.name,
        "data-dir": config.dir,
        "listen-client-urls": URL(config.me.client_url).with_host(config.listen),
        "listen-peer-urls": URL(config.me.peer_url).with_host(config.listen),
        "advertise-client-urls": config.me.client_url,
        "initial-advertise-peer-urls": config.me.peer_url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": state,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": HISTORY,
        "quota-backend-bytes": quota_bytes,
        "snapshot-count": 250,  # an erasure waits for the next snapshot, which holds only the list of members
        "pre-vote": "true",  # a member that was cut off does not unseat the leader when it returns
        "strict-reconfig-check": "false",  # it refuses to take a member back while any other is down
        _current_name("peer-skip-client-san-verification"): "true",  # a host may dial out from another address
        "client-crl-file": config.revocation_list,
        "peer-crl-file": config.revocation_list,
        "logger": "zap",
        "log-level": "error",
    }
    if cluster := cluster_of(config.tls.cert):
        flags["initial-cluster-token"] = cluster
    for side in ("", "peer-"):
        flags[f"{side}cert-file"] = config.tls.cert
        flags[f"{side}key-file"] = config.tls.key
        flags[f"{side}trusted-ca-file"] = config.tls.ca
        flags[f"{side}client-cert-auth"] = "true"
    return [etcd_program(), *(f"--{flag}={value}" for flag, value in flags.items())]
