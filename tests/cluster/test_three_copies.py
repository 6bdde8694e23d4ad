"""Kills, pauses, wipes, adds and drains in a drawn order. When status passes, the disks must bear it out."""

import asyncio
import shutil
from collections import Counter
from pathlib import Path
from random import Random

import msgspec
import pytest

from shoal.ledger.opening import open_ledger
from shoal.node import snapshot
from shoal.node.config import read_node_config
from shoal.node.tls import client_context
from shoal.refresh.groups.storage import GroupStorage
from shoal.windows.seal.manifests import MANIFEST, MANIFESTS, ManifestList
from shoal.windows.seal.seals import SEALS, Seal
from tests.support.cluster import rig, wait_for
from tests.support.etcd import closing, patiently, require_etcd
from tests.support.scripted import START, chatter
from tests.support.traces import sound_objects

PERIOD_S = 900
REPLACED = (*GroupStorage.kinds, MANIFEST)


async def listed(cluster, scratch):
    """Every object that the ledger points at."""
    config = read_node_config(cluster.local.layout.config_file("n0"))
    context = client_context(config.ledger_tls) if config.ledger_tls else None
    async with closing(open_ledger(config.ledger, context, scratch / "revision")) as ledger:
        others = (await patiently(snapshot.of_ledger, ledger, 0)).holdings
        seals = (await patiently(ledger.scan, SEALS, SEALS + "~")).values()
        lists = (await patiently(ledger.scan, MANIFESTS, MANIFESTS + "~")).values()
    manifests = (each for entry in lists for each in msgspec.json.decode(entry.value, type=ManifestList).manifests)
    items = [*others, *(msgspec.json.decode(entry.value, type=Seal) for entry in seals)]
    return {copy for item in items for copy in item.copies} | {each.copy for each in manifests}


def fewest_copies(cluster, names, copies, scratch):
    """Manifests and the objects of the group records are replaced in time. One that has been is no longer needed."""
    found = Counter(digest for name in names for digest in sound_objects(Path(cluster.local.configs[name].dir)))
    current = asyncio.run(listed(cluster, scratch))
    return min(found[copy.digest] for copy in copies if copy in current or copy.kind not in REPLACED)


@pytest.mark.parametrize("etcd", [False, True])
def test_the_disks_have_three_copies_of_everything_whenever_status_passes(etcd, tmp_path):
    """An object that was made a moment ago may still be on its way to its third disk."""
    if etcd:
        require_etcd()
    random, older, sent = Random(etcd), set(), 0
    with rig(4, etcd=etcd, clock=float(START)) as cluster:
        names = cluster.names
        for period, fault in enumerate([None, *random.sample(["kill", "pause", "wipe", "add", "drain"], 5)]):
            start, victim = START + period * PERIOD_S, random.choice(names[1:])
            records = chatter(100, start, start + PERIOD_S)
            sent += cluster.save(records[::2])["saved"]
            if fault in ("kill", "wipe"):
                cluster.kill(victim)
            elif fault == "pause":
                cluster.pause(victim)
            elif fault == "add":
                cluster.join("added")
                names.append("added")
            elif fault == "drain":
                cluster.request("DELETE", f"/v1/nodes/{victim}")
            sent += cluster.save(records[1::2])["saved"]
            cluster.close_through(start + PERIOD_S)
            cluster.latest(lambda result, start=start: result["from"] == start)
            if fault == "wipe":
                shutil.rmtree(cluster.local.configs[victim].dir)
            if fault in ("kill", "wipe"):
                cluster.local.start(victim)
            elif fault == "pause":
                cluster.resume(victim)
            elif fault == "drain":
                wait_for(lambda gone=cluster.local.processes[victim]: gone.poll() is not None, "the drain")
                names.remove(victim)

            everything = older | asyncio.run(listed(cluster, tmp_path))  # a folded window has no entry
            wait_for(lambda: cluster.status()["healthy"], f"a healthy cluster after the {fault}")
            assert not older or fewest_copies(cluster, names, older, tmp_path) >= 3, fault
            assert fewest_copies(cluster, names, everything, tmp_path) >= 2, fault
            older = everything
            wait_for(lambda wanted=everything: fewest_copies(cluster, names, wanted, tmp_path) >= 3, "the third copies")
        assert len(older) > 300
        assert len(cluster.messages(START, start + PERIOD_S)) == sent
