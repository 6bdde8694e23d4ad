"""Real, supervised etcd members for tests. A missing etcd skips the test, or fails it when CI is set."""

import asyncio
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import aiohttp
import psutil
import pytest

from shoal.deploy.etcd_config import etcd_program
from shoal.deploy.local.etcd import client_tls, local_members
from shoal.deploy.local.ports import Ports
from shoal.ledger.etcd.ledger import EtcdLedger
from shoal.node.tls import client_context
from shoal.runtime.errors import CommandError, LedgerUnavailable

PATIENCE_S = 60


def require_etcd():
    try:
        etcd_program()
    except CommandError as error:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{error}; or run scripts/get-etcd")


async def patiently(call, *arguments):
    """Repeats a ledger call until it is answered."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return await call(*arguments)
        except LedgerUnavailable:
            if time.monotonic() > deadline:
                raise
            await asyncio.sleep(0.05)


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not condition():
            await asyncio.sleep(0.02)


class EtcdCluster:
    """Members are numbered from 0."""

    def __init__(self, directory, ports):
        self.directory = directory
        self.members = local_members(directory, ports)
        self.urls = [member.url for member in self.members]
        self.ssl_context = client_context(client_tls(directory))
        self.supervisors = {}

    def ledger(self, *numbers, first=None):
        """One that knows only the given members, or all, and starts at member `first`."""
        ledger = EtcdLedger([self.urls[number] for number in numbers] or self.urls, self.ssl_context)
        if first is not None:
            ledger._gateway.member = self.urls[first]
        return closing(ledger)

    def disk(self, number):
        return Path(self.members[number].dir)

    def log(self, number):
        """What the member has said since it was last started."""
        return (self.directory / f"{number}.log").read_text()

    def start(self, *numbers, flags=()):
        for number in numbers:
            with (self.directory / f"{number}.log").open("ab") as log:
                log.truncate(0)
                argv = [*self.members[number].argv, *flags]
                self.supervisors[number] = subprocess.Popen(argv, stdout=log, stderr=log)

    async def serving(self, *numbers):
        await until(lambda: all("serving at" in self.log(number) for number in numbers))

    def etcd_process(self, number):
        children = psutil.Process(self.supervisors[number].pid).children()
        return next((child for child in children if child.name() == "etcd"), None)

    def kill(self, *numbers):
        """As a power cut would: every process at once, with no warning."""
        for number in numbers:
            self.supervisors[number].send_signal(signal.SIGSTOP)
        running = [process for number in numbers if (process := self.etcd_process(number))]
        for process in running:
            process.kill()
        while any(process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1 for process in running):
            time.sleep(0.005)
        for number in numbers:
            supervisor = self.supervisors.pop(number)
            supervisor.kill()
            supervisor.wait()

    async def status(self, number):
        async with (
            aiohttp.ClientSession() as session,
            session.post(f"{self.urls[number]}/v3/maintenance/status", json={}, ssl=self.ssl_context) as response,
        ):
            return await response.json()

    async def identity(self, number):
        return (await self.status(number))["header"]["member_id"]

    async def leader(self):
        while True:
            for number in self.supervisors:
                if (await self.status(number)).get("leader") == await self.identity(number):
                    return number


@contextlib.asynccontextmanager
async def closing(ledger):
    try:
        yield ledger
    finally:
        await ledger.close()


@contextlib.contextmanager
def etcd_cluster(directory, size=3):
    """Started, but perhaps not serving yet."""
    require_etcd()
    with Ports() as ports:
        cluster = EtcdCluster(directory, ports.take_free(2 * size))
        try:
            cluster.start(*range(size))
            yield cluster
        finally:
            cluster.kill(*cluster.supervisors)
