"""What must stay flat while a local cluster runs: each node's memory, open files and disk, and the ledger's size."""

import contextlib
import json
import os
import ssl
import urllib.request
from pathlib import Path

import psutil

from shoal.deploy.local.etcd import client_tls

MIB = 2**20
EVERY_KEY = {"key": "AA==", "range_end": "AA=="}


def sizes_in(folder):
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                yield Path(parent, name).stat().st_size


def of_node(cluster, name):
    node, sizes = psutil.Process(cluster.processes[name].pid), list(sizes_in(cluster.configs[name].dir))
    family = []
    for each in (node, *node.children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            family.append((each.memory_full_info().pss / MIB, each.num_fds(), each.num_threads(), 1))
    sums = dict(zip(("MiB", "open files", "threads", "processes"), map(sum, zip(*family, strict=True)), strict=True))
    return sums | {"own MiB": node.memory_info().rss / MIB, "files": len(sizes), "disk MiB": sum(sizes) / MIB}


def of_etcd(cluster):
    tls = client_tls(cluster.layout.etcd)
    context = ssl.create_default_context(cafile=tls.ca)
    context.load_cert_chain(tls.cert, tls.key)

    def ask(path, body):
        url = cluster.etcd["etcd0"].url + path
        with urllib.request.urlopen(url, json.dumps(body).encode(), timeout=20, context=context) as answer:
            return answer.read()

    status, entries = json.loads(ask("/v3/maintenance/status", {})), ask("/v3/kv/range", EVERY_KEY)
    return {
        "ledger keys": int(json.loads(entries)["count"]),
        "ledger KiB": len(entries) * 3 / 4 / 1024,
        "etcd file MiB": int(status["dbSize"]) / MIB,
        "etcd MiB": psutil.Process(cluster.processes["etcd0"].pid).memory_info().rss / MIB,
    }


def sample(cluster):
    return {"nodes": {name: of_node(cluster, name) for name in cluster.configs}, "ledger": of_etcd(cluster)}


def highest(samples):
    """The highest of each figure, on any node."""
    readings = [each for taken in samples for each in (*taken["nodes"].values(), taken["ledger"])]
    return {name: max(each.get(name, 0) for each in readings) for reading in readings[:20] for name in reading}


def table(rows):
    """Markdown, from one dictionary a row."""
    names = list({name: None for row in rows for name in row})
    cells = [
        [f"{value:,.1f}" if isinstance(value := row.get(name, ""), float) else str(value) for name in names]
        for row in rows
    ]
    return "\n".join(f"| {' | '.join(line)} |" for line in (names, ["---"] * len(names), *cells))


def tracebacks(cluster):
    return sum(cluster.layout.log(name).read_bytes().count(b"Traceback") for name in cluster.configs)
