"""A relay that stops while the others go on."""

import asyncio
import json

from shoal.node import relays
from shoal.node.health import Signs, lately_stopped, summary, troubles
from shoal.node.relays import RelayWatch, last_heard, silent
from shoal.node.status import NodeStatus
from shoal.records.parse import parse
from tests.support.scripted import START, sighting


class Nodes:
    def __init__(self, folder):
        self.now = START
        self.watches = [RelayWatch(folder / name, lambda: self.now) for name in "ab"]

    def hear(self, node, relay, at, age_s=0):
        self.now = START + at
        self.watches[node].note(parse(json.dumps(sighting("m", self.now - age_s, relay=relay)).encode()))

    def silent(self, at):
        return silent(last_heard(watch.heard for watch in self.watches), START + at)

    def summary(self, at):
        nodes, quiet = [NodeStatus(name="n0", url="", state="up")], self.silent(at)
        return summary(nodes, troubles(nodes, [], Signs(stopped_relays=lately_stopped(quiet, START + at))), quiet)


def test_only_a_live_relay_that_no_node_hears_is_silent(tmp_path):
    nodes = Nodes(tmp_path)
    nodes.hear(0, "dead", 0)
    nodes.hear(0, "moved", 0)
    nodes.hear(0, "archive", 0, age_s=3000)
    for at in range(10, 4000, 10):
        nodes.hear(1, "moved", at)
    assert nodes.summary(119) == "The node is up, and nothing is missing."
    assert nodes.summary(121) == "Relay dead is silent."
    assert nodes.summary(4000) == "The node is up (relay dead is silent), and nothing is missing."


def test_a_relay_that_is_often_quiet_is_given_longer_and_one_that_failed_once_is_not(tmp_path):
    nodes = Nodes(tmp_path)
    for relay, times in {"sleepy": (0, 300, 600), "mended": (0, 590, 600)}.items():
        for at in times:
            nodes.hear(0, relay, at)
    assert [list(nodes.silent(at)) for at in (1499, 1501)] == [["mended"], ["mended", "sleepy"]]


async def test_a_relay_is_remembered_through_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(relays, "SAVE_EVERY_S", 0.01)
    (nodes := Nodes(tmp_path)).hear(0, "dead", 0)
    saving = asyncio.create_task(nodes.watches[0].keep_saving())
    async with asyncio.timeout(60):
        while Nodes(tmp_path).silent(200) != {"dead": START}:
            await asyncio.sleep(0.003)
    saving.cancel()
