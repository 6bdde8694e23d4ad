"""A client starts quickly: it loads no numerical library, and one slow node does not hold it up."""

import asyncio
import subprocess
import sys

import pytest

from shoal.cli.main import COMMANDS
from shoal.client import revocations
from shoal.client.revocations import HostsList, Revocations

ON_DATA = {"analyze", "backup", "erase", "generate", "listen", "restore", "salvage", "send", "verify"}
ON_NODES = {"demo", "etcd", "host", "init", "node", "nodes", "recover", "token", "up", "upgrade"}


def test_what_only_asks_a_cluster_imports_neither_numpy_nor_scipy():
    modules = ["shoal.api", *(f"shoal.cli.commands.{name}" for name in COMMANDS.keys() - ON_DATA - ON_NODES)]
    code = f"import sys; sys.modules.update(numpy=None, scipy=None); import {', '.join(sorted(modules))}"
    assert subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=False).stderr == ""


@pytest.mark.parametrize(
    ("nodes", "slow", "is_current", "waits"),
    [(24, 2, False, False), (24, 3, False, True), (3, 1, False, True), (3, 1, True, False)],
)
async def test_it_waits_for_a_slow_host_only_where_all_the_others_may_be_revoked(
    monkeypatch, nodes, slow, is_current, waits
):
    """The slow hosts alone know that the others are revoked."""
    urls, given_up = [f"h{number}" for number in range(nodes)], []

    async def ask(_, url):
        if url in urls[:slow]:
            try:
                await (asyncio.sleep(3 * revocations.AFTER_ENOUGH_S) if waits else asyncio.Event().wait())
            except asyncio.CancelledError:
                given_up.append(url)
                raise
        return HostsList(url, set(urls[slow:]) if url in urls[:slow] else set())

    monkeypatch.setattr(revocations, "_ask", ask)
    known = Revocations(urls, [])
    known.is_current = is_current
    assert await known.keep_fresh()
    await asyncio.sleep(0)
    assert (urls[-1] in known, len(given_up)) == ((True, 0) if waits else (False, slow))
