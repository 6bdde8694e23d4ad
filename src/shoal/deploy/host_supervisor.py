"""Keeps one machine's node and etcd member running."""

import contextlib
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from shoal.deploy.deployment import ETCD_FILE, NODE_FILE
from shoal.deploy.etcd_config import etcd_program
from shoal.runtime.children import Children, raise_open_file_limit
from shoal.runtime.errors import CommandError
from shoal.runtime.heartbeat import DUMP_STACKS, HeartbeatPipe
from shoal.runtime.signals import FINISH_WITHIN_S, Stopped, stop_on_signals, uninterrupted
from shoal.runtime.terminal import note

FIRST_PAUSE_S = 1.0
LONGEST_PAUSE_S = 30.0
STOP_GRACE_S = FINISH_WITHIN_S + 10.0
LOOK_EVERY_S = 0.1
HUNG_AFTER_S = 30.0  # a node that is short of CPU is late by a few seconds at the worst
DUMP_S = 0.5


@dataclass
class Service:
    """`once` holds flags for its first start only."""

    command: str
    config: Path
    once: tuple[str, ...] = ()
    process: subprocess.Popen[bytes] | None = None
    start_at: float = 0.0
    pause_s: float = FIRST_PAUSE_S
    heartbeat: HeartbeatPipe | None = None

    def start(self, children: Children) -> None:
        argv = [sys.executable, "-P", "-m", "shoal", self.command, "--config", str(self.config), "--hosted", *self.once]
        self.heartbeat = HeartbeatPipe() if self.command == "node" else None
        pipes = [self.heartbeat.pipe] if self.heartbeat else []
        self.process = children.start([*argv, *(f"--heartbeat={pipe}" for pipe in pipes)], None, pipes)
        self.start_at, self.once = time.monotonic(), ()

    @uninterrupted()
    def kill_if_hung(self) -> None:
        if self.process and self.heartbeat and self.heartbeat.silent_looks() == round(HUNG_AFTER_S / LOOK_EVERY_S):
            note(f"shoal {self.command} has not run its event loop for {HUNG_AFTER_S:.0f} s. Its stacks follow.")
            self.process.send_signal(DUMP_STACKS)
            self.process.send_signal(signal.SIGCONT)
            time.sleep(DUMP_S)
            self.process.kill()

    def stopped(self, status: int) -> None:
        """The pause doubles for as long as it keeps stopping soon after it starts."""
        if self.heartbeat:
            self.heartbeat.close()
        if time.monotonic() - self.start_at > LONGEST_PAUSE_S:
            self.pause_s = FIRST_PAUSE_S
        note(f"shoal {self.command} stopped with status {status}; starting it again in {self.pause_s:.0f} s")
        self.process, self.start_at = None, time.monotonic() + self.pause_s
        self.pause_s = min(2 * self.pause_s, LONGEST_PAUSE_S)


def run_host(folder: Path, trust_disk: bool) -> None:
    """Until a stop signal comes, or all that it runs has finished."""
    etcd = Service("etcd", folder / ETCD_FILE, ("--trust-disk",) if trust_disk else ())
    services = [service for service in (etcd, Service("node", folder / NODE_FILE)) if service.config.exists()]
    if not services:
        raise CommandError(f"{folder} has no {NODE_FILE} or {ETCD_FILE}; give one of the folders under hosts/")
    if etcd in services:
        etcd_program()
    raise_open_file_limit()
    stop_on_signals()
    children = Children()
    try:
        with contextlib.suppress(Stopped):
            _keep_running(services, children)
    finally:
        children.close(STOP_GRACE_S)


def _keep_running(services: list[Service], children: Children) -> None:
    """A service that ends with status 0, as a drained node does, has finished."""
    while services:
        ended = children.reap()
        services = [each for each in services if not (each.process and each.process.returncode == 0)]
        for service in services:
            if service.process and service.process in ended:
                service.stopped(service.process.returncode)
            elif not service.process and time.monotonic() >= service.start_at:
                service.start(children)
            service.kill_if_hung()
        time.sleep(LOOK_EVERY_S)
