"""A cluster of real node processes on this machine."""

import contextlib
import http.client
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from shoal.client.manifest import FILE_NAME, ClientManifest, ListedNode, write_private
from shoal.deploy import migrations
from shoal.deploy.local.etcd import PORTS_NEEDED, LocalMember, local_members, local_ports
from shoal.deploy.local.layout import LocalFolder, Staying, url_of
from shoal.deploy.local.ports import HOST, Ports
from shoal.deploy.settings import DEFAULT_NODES, SETTING_FLAGS, settings_for
from shoal.node.config import NodeConfig
from shoal.node.locks import sole_use
from shoal.runtime.children import Children, raise_open_file_limit
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import uninterrupted
from shoal.runtime.syncing import make_folder
from shoal.runtime.terminal import harmless, note, progress
from shoal.windows.settings import Settings, Timing

STOP_GRACE_S = 5.0
ROSTER_POLL_S = 2.0
_CHANGEABLE = *Timing.__struct_fields__, "lone_rooms"
SETTINGS_PATIENCE_S = 3.0


class LocalCluster:
    """Made by `running` or `temporary`. `processes` holds the latest process of each node and etcd member."""

    def __init__(
        self, layout: LocalFolder, configs: list[NodeConfig], etcd: list[LocalMember], children: Children, ports: Ports
    ) -> None:
        self.directory = layout.directory
        self.layout = layout
        self.configs = {config.name: config for config in configs}
        self.etcd = {member.name: member for member in etcd}
        self.settings = configs[0].settings
        self.tokens = layout.tokens()
        self.ports = ports
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._children = children

    @property
    def urls(self) -> list[str]:
        return [url_of(config) for config in self.configs.values()]

    def start(self, *names: str) -> None:
        """Starts nodes or etcd members, waits until the nodes are ready, and then lists the cluster in cluster.json."""
        self._launch(names)
        self._list()

    def start_all(self, given: Mapping[str, Any]) -> None:
        """Starts everything. The ledger's settings rule, so a flag must give those, or the cluster's first ones."""
        self._launch([*self.etcd, *self.configs])
        first, deadline = self.settings, time.monotonic() + SETTINGS_PATIENCE_S
        while (shown := _get(random.choice(list(self.configs.values())), "/v1/settings", self.tokens["admin"])) is None:
            if time.monotonic() > deadline:  # the folder's token may have been revoked
                return self._list()
            time.sleep(0.25)
        self.settings = msgspec.json.decode(shown, type=Settings)
        for field in _CHANGEABLE:
            flag, now = SETTING_FLAGS[field], getattr(self.settings, field)
            if given.get(field, now) not in (now, getattr(first, field)):
                raise CommandError(
                    f"this folder's cluster has {flag} {now}; leave the flag out to resume it, "
                    f"and then change it with `shoal settings {flag} {given[field]}`"
                )
            if given.get(field, now) != now:
                note(f"{flag} is {now}, since `shoal settings` has changed it")
        return self._list()

    def _list(self) -> None:
        write_private(self.directory / FILE_NAME, self._manifest())

    def _launch(self, names: Sequence[str]) -> None:
        for name in names:
            argv = self.etcd[name].argv if name in self.etcd else self.layout.argv(name)
            self.processes[name] = self._children.start(argv, self.layout.log(name))
        nodes = [name for name in names if name in self.configs]
        deadline = time.monotonic() + 120 + 2 * len(names)
        with progress("starting", len(nodes), " nodes") as bar:
            for name in nodes:
                self._await_ready(name, names, deadline)
                bar.update()

    def _await_ready(self, name: str, starting: Sequence[str], deadline: float) -> None:
        """A node that has been drained would wait for ever to be listed again, so it is left out."""
        ask_at = time.monotonic() + ROSTER_POLL_S
        while not self.answers(name):
            if time.monotonic() > ask_at:
                if self.retire_if_gone(name):
                    note(f"{name} has left the cluster, so it stays stopped")
                    self.processes.pop(name).kill()
                    return
                ask_at = time.monotonic() + ROSTER_POLL_S
            self.require_alive(*(each for each in starting if each in self.processes))
            if time.monotonic() > deadline:
                raise CommandError(f"{name} did not become ready; {self._last_words(name)}")
            time.sleep(0.05)

    def answers(self, name: str) -> bool:
        return _get(self.configs[name], "/healthz", "") is not None

    def retire_if_gone(self, name: str) -> bool:
        """Whether the node has left the cluster."""
        status = _get(random.choice(list(self.configs.values())), "/v1/status", self.tokens["admin"])
        nodes = msgspec.json.decode(status, type=Staying).nodes if status else []
        if is_gone := bool(nodes) and all(each.name != name for each in nodes):
            self.layout.retire([name], nodes)
            del self.configs[name]
        return is_gone

    @uninterrupted()
    def require_alive(self, *names: str) -> None:
        for name in names:
            if (status := self.processes[name].poll()) is not None:
                raise CommandError(f"{name} stopped with status {status}; {self._last_words(name)}")

    def newly_dead(self) -> dict[str, int]:
        """The exit status of each node that has ended since the last call."""
        ended = self._children.reap()
        return {name: process.returncode for name, process in self.processes.items() if process in ended}

    def _manifest(self) -> ClientManifest:
        nodes = [
            ListedNode(name, url_of(config), self.processes[name].pid, config.dir, self.layout.argv(name))
            for name, config in self.configs.items()
        ]
        etcd = [
            ListedNode(name, url, self.processes[name].pid, folder, argv)
            for name, url, folder, argv in self.etcd.values()
        ]
        tokens = {str(role): token for role, token in self.layout.tokens().items()}
        return ClientManifest(token=tokens["admin"], tokens=tokens, nodes=nodes, etcd=etcd)

    def _last_words(self, name: str) -> str:
        lines = self.layout.log(name).read_text(errors="replace").splitlines()
        return f"its log ends: {harmless(lines[-1])}" if lines else "its log is empty"


@contextlib.contextmanager
def running(
    directory: Path, nodes: int | None, given: Mapping[str, Any], *, etcd: bool = False, scratch: bool = False
) -> Iterator[LocalCluster]:
    """Makes a cluster in `directory` with the `given` fields of Settings, or resumes the one that is there.

    A `scratch` cluster's folder is removed at the end.
    """
    raise_open_file_limit()
    layout = LocalFolder(directory)
    make_folder(layout.directory)
    with contextlib.ExitStack() as stack:
        running_already = CommandError(f"the cluster in {layout.directory} is already running")
        stack.enter_context(sole_use(layout.directory / ".lock", running_already))
        ports = stack.enter_context(Ports())
        children = Children(layout.directory if scratch else None)
        stack.callback(children.close, 0 if scratch else STOP_GRACE_S, at_once=True)
        if configs := layout.read():
            _require_same(configs, nodes, given, etcd)
            members = _resume(layout, configs, ports)
            migrations.take_tokens_out(layout, configs)
            configs = layout.read()
        else:
            nodes = nodes or DEFAULT_NODES
            configs, members = make(layout, nodes, settings_for(nodes, **given), etcd, ports)
        manifest = layout.directory / FILE_NAME  # left alone until now, for nodes that were started from it
        manifest.unlink(missing_ok=True)
        stack.callback(manifest.unlink, missing_ok=True)
        (layout.directory / "logs").mkdir(mode=0o700, exist_ok=True)
        cluster = LocalCluster(layout, configs, members, children, ports)
        cluster.start_all(given)
        yield cluster


def temporary(nodes: int, *, etcd: bool = False, **given: Any) -> contextlib.AbstractContextManager[LocalCluster]:
    """A cluster that leaves nothing behind, however this process ends."""
    return running(Path(tempfile.mkdtemp(prefix="shoal-")), nodes, given, etcd=etcd, scratch=True)


def _as_flag(field: str, value: object) -> str:
    if isinstance(value, bool):
        return SETTING_FLAGS[field] if value else f"no {SETTING_FLAGS[field]}"
    return "the wall clock" if value is None else f"{SETTING_FLAGS[field]} {value}"


def _require_same(configs: list[NodeConfig], nodes: int | None, given: Mapping[str, Any], etcd: bool) -> None:
    made = configs[0]
    conflicts = [
        _as_flag(field, old)
        for field, value in given.items()
        if field not in _CHANGEABLE and (old := getattr(made.settings, field)) != value
    ]
    if nodes not in (None, len(configs), len(made.founders)):
        conflicts.append(f"--nodes {len(made.founders)}")
    if etcd and isinstance(made.ledger, str):
        conflicts.append("no --etcd")
    if conflicts:
        raise CommandError(
            f"this folder's cluster was made with {' and '.join(conflicts)}, which cannot change; "
            "leave the flag out to resume it, or choose another folder"
        )


def make(
    layout: LocalFolder, nodes: int, settings: Settings, etcd: bool, ports: Ports
) -> tuple[list[NodeConfig], list[LocalMember]]:
    members = local_members(layout.etcd, ports.take_free(PORTS_NEEDED)) if etcd else []
    return layout.create(ports.take_free(nodes), settings, [member.url for member in members]), members


def _resume(layout: LocalFolder, configs: list[NodeConfig], ports: Ports) -> list[LocalMember]:
    etcd_ports = [] if isinstance(configs[0].ledger, str) else local_ports(layout.etcd)
    deadline = time.monotonic() + STOP_GRACE_S  # the last run's processes may still be ending
    for port, user in ({config.port: config.name for config in configs} | dict.fromkeys(etcd_ports, "etcd")).items():
        while not ports.take(port):
            if time.monotonic() > deadline:
                raise CommandError(f"port {port} is in use; if this cluster's {user} is still running, stop it first")
            time.sleep(0.05)
    return local_members(layout.etcd, etcd_ports) if etcd_ports else []


def _get(node: NodeConfig, path: str, token: str) -> bytes | None:
    """One try at one node; None unless it succeeds."""
    with contextlib.closing(http.client.HTTPConnection(HOST, node.port, timeout=5)) as connection:
        try:
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
