"""Real clusters on this machine, and what can go wrong with their processes and disks."""

import contextlib
import errno
import json
import os
import shutil
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from benchmarks.regions import ROUND_TRIPS_MS, far_apart
from shoal.runtime import cgroups
from tests.promises.readback import SHOAL
from tests.support.release import RELEASE_0_1, release_environment

NODES = 5
SETTINGS = ["--window", "2", "--every", "6", "--horizon", "6", "--grace", "0.5"]
PATIENCE_S = 120
MEMORY_BYTES = 512 << 20  # of each node, after `limit_memory`


def wait_for(condition, what):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.005)


@dataclass
class Machine:
    name: str
    argv: list
    disk: Path
    log: Path
    process: psutil.Process | None = None
    supervises: bool = False  # its children belong to it, and share its fate
    log_start: int = 0

    def start(self):
        with self.log.open("ab") as log:
            self.log_start = log.tell()
            self.process = psutil.Popen(self.argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def has_said(self, words):
        """Since it was last started."""
        return words.encode() in self.log.read_bytes()[self.log_start :]

    def has_exited(self):
        return _gone(self.process)

    def pause(self):
        self._each(psutil.Process.suspend)

    def resume(self):
        self._each(psutil.Process.resume)

    def kill(self):
        self.pause()
        killed = self._each(psutil.Process.kill)
        wait_for(lambda: all(map(_gone, killed)), f"{self.name} to die")

    def children(self):
        try:
            return self.process.children(recursive=True)
        except psutil.NoSuchProcess:
            return []

    def memory_bytes(self):
        """With its children's. A page that several share counts once."""
        sizes = []
        for_each([self.process, *self.children()], lambda process: sizes.append(process.memory_full_info().pss))
        return sum(sizes)

    def hold_to(self, cores):
        def hold(process):
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)

        for_each([self.process, *self.children()], hold)

    def files(self):
        return sorted(path for path in self.disk.rglob("*") if path.is_file())

    def wipe(self):
        for path in self.disk.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def back_up(self):
        """A pause lets a thread finish its system call, so a file may yet be renamed during the first copy."""

        def is_copied():
            shutil.rmtree(self._backup, ignore_errors=True)
            with contextlib.suppress(shutil.Error):
                return shutil.copytree(self.disk, self._backup)

        self.pause()
        wait_for(is_copied, f"a whole copy of {self.name}'s disk")
        self.resume()

    def restore(self):
        self.wipe()
        shutil.copytree(self._backup, self.disk, dirs_exist_ok=True)

    def corrupt(self, random):
        """Flips a few bytes in every file."""
        for path in self.files():
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                size = path.stat().st_size
                for offset in random.sample(range(size), min(size, 3)):
                    file.seek(offset)
                    flipped = bytes(byte ^ 0x04 for byte in file.read(1))
                    file.seek(offset)
                    file.write(flipped)

    def fill_disk(self):
        """Only on a disk of its own, from `small_disks`."""
        assert self.disk.is_mount()
        with (self.disk / "ballast").open("ab", buffering=0) as file:
            try:
                while True:
                    file.write(bytes(1 << 20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise

    def free_disk(self):
        (self.disk / "ballast").unlink()

    @property
    def _backup(self):
        return self.log.with_suffix(".backup")

    def _each(self, action):
        if not self.process:
            return []
        return for_each([self.process, *(self.children() if self.supervises else ())], action)


def for_each(processes, action):
    """Applies it to those that still exist."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            action(process)
    return processes


def _gone(process):
    try:
        return not process.is_running() or (process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1)
    except psutil.NoSuchProcess:
        return True


@dataclass
class Site:
    directory: Path  # holds cluster.json
    nodes: list
    etcd: list = field(default_factory=list)


@dataclass
class LocalSite(Site):
    """What `shoal up` runs."""

    command: subprocess.Popen | None = None

    def up(self, flags=(), environment=None):
        """Makes the cluster, or resumes it."""
        listing, log_path = self.directory / "cluster.json", self.directory.parent / "up.log"
        with log_path.open("wb") as log:
            argv = [*SHOAL, "up", "--dir", str(self.directory), *flags]
            self.command = subprocess.Popen(argv, stdout=log, stderr=log, env=environment)
        wait_for(lambda: "Ready" in log_path.read_text() or self.command.poll() is not None, "the cluster to start")
        assert self.command.poll() is None, log_path.read_text()
        manifest = json.loads(listing.read_text())
        self.nodes = [_listed(self.directory, entry, supervises=False) for entry in manifest["nodes"]]
        self.etcd = [_listed(self.directory, entry, supervises=True) for entry in manifest.get("etcd", [])]

    def down(self):
        self.command.terminate()
        self.command.wait()

    def new_node(self, port):
        """A node that is yet to be added and started, as `shoal nodes add` would set it up on a host of its own."""
        first, name, configs = self.nodes[0], f"n{len(self.nodes)}", self.directory / "config"
        config = json.loads((configs / f"{first.name}.json").read_text())
        own = {"name": name, "port": port, "url": f"http://127.0.0.1:{port}", "dir": f"../{name}"}
        (path := configs / f"{name}.json").write_text(json.dumps(config | own))
        self.nodes.append(Machine(name, [*first.argv[:-1], path], self.directory / name, first.log.with_stem(name)))
        return self.nodes[-1]


@contextlib.contextmanager
def local_site(folder, etcd, nodes=NODES, flags=(), environment=None):
    site = LocalSite(folder / "cluster", [])
    try:
        site.up(["--nodes", str(nodes), *SETTINGS, *flags, *["--etcd"] * etcd], environment)
        yield site
    finally:
        for machine in site.nodes + site.etcd:
            machine.kill()
        site.down()


def released_site(folder, etcd, nodes, commit=RELEASE_0_1):
    """A local site that an earlier release runs."""
    return local_site(folder, etcd, nodes, environment=release_environment(commit))


def limit_memory():
    """Nodes that start from now on read a limit as they would in a container. Needs a private mount namespace."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", cgroups.MOUNT], check=True)
    for group in (cgroups.MOUNT, cgroups.MOUNT / "memory"):
        group.mkdir(exist_ok=True)
        (group / "memory.max").write_text(str(MEMORY_BYTES))


@contextlib.contextmanager
def three_regions(folder, etcd, nodes, round_trips_ms=ROUND_TRIPS_MS):
    """A local site whose zones are far apart. The settings are those of `SETTINGS`."""
    times = {"window_s": 2, "every_s": 6, "horizon_s": 6, "grace_s": 0.5}
    with far_apart(folder / "cluster", nodes, etcd, round_trips_ms, **times), local_site(folder, etcd, nodes) as site:
        yield site


def _listed(directory, entry, supervises):
    log = directory / "logs" / f"{entry['name']}.log"
    return Machine(entry["name"], entry["argv"], Path(entry["dir"]), log, psutil.Process(entry["pid"]), supervises)


@contextlib.contextmanager
def small_disks(folder, etcd, nodes):
    """A local site whose nodes each have a file system of their own. Needs a private mount namespace."""
    with local_site(folder, etcd, nodes) as site:
        for node in site.nodes:
            node.kill()
            node.back_up()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", node.disk], check=True)
            node.restore()
            node.start()
        yield site
