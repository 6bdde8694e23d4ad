"""What a payload costs between real hosts: CPU at each end, and the time of a round through a few reducers.

    python -m benchmarks.payloads host T --index I --start EPOCH > OUTS/I/payloads.jsonl    # on every node's host
    python -m benchmarks.payloads report OUTS

T is a folder from `benchmarks.trial prepare`, whose hosts and certificates it uses. The hosts must be otherwise idle.
"""

import argparse
import asyncio
import json
import ssl
import struct
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import uvloop

from benchmarks.trial.script import Trial
from benchmarks.vitals import table

HEADER = struct.Struct(">II")  # a payload's size, and how many senders its answer must wait for
KB, MB, PAIRS_FOR_S, DIAL_WITHIN_S = 1000, 1_000_000, 2, 12


class Step(NamedTuple):
    """In a round, each host sends `size` bytes to each reducer, which answers as many once it has heard from all.

    With no reducers, the hosts pair off, and one sends again and again, each time waiting for an answer of a byte.
    """

    name: str
    reducers: int
    size: int
    seconds: int
    rest_s: int = 0


STEPS = [
    *(Step("pairs", 0, size, 3) for size in (KB, 100 * KB, MB)),
    *(Step("warm", reducers, KB, 2) for reducers in (1, 1, 20, 20, 60)),
    Step("warm", 20, 10 * KB, 3),
    Step("warm", 20, 100 * KB, 6),
    Step("warm", 60, 30 * KB, 6),
    Step("warm", 1, 100 * KB, 5),
    Step("warm", 1, MB, 15),
    Step("cold", 60, KB, 6, rest_s=15),
    Step("warm", 60, KB, 3),
]


def cpu_s():
    """This process's, and the whole machine's."""
    times = psutil.cpu_times()
    return np.array([time.process_time(), times.user + times.system + times.softirq + times.irq])


class Sink:
    def __init__(self):
        self.payloads, self._waiting = 0, []

    async def serve(self, reader, writer):
        while header := await reader.read(1):
            size, senders = HEADER.unpack(header + await reader.readexactly(HEADER.size - 1))
            await reader.readexactly(size)
            self.payloads += 1
            self._waiting.append(writer)
            if len(self._waiting) >= senders:
                while self._waiting:
                    self._waiting.pop().write(bytes(size if senders else 1))


async def exchange(link, size, senders):
    reader, writer = link
    writer.write(HEADER.pack(size, senders) + bytes(size))
    await reader.readexactly(size if senders else 1)


async def take_step(step, index, count, links, sink):
    """Hosts 0 to `reducers` reduce, and send too."""
    began, before, taken, sent = time.time(), cpu_s(), sink.payloads, 0
    if step.reducers:
        await asyncio.gather(*(exchange(links[host], step.size, count) for host in range(min(step.reducers, count))))
    else:
        while index % 2 and time.time() < began + PAIRS_FOR_S:
            await exchange(links[index - 1], step.size, 0)
            sent += 1
    took_s = (time.time() - began) / (sent or 1)
    await asyncio.sleep(began + step.seconds - 0.3 - time.time())
    each = 1 if step.reducers else max(sent + sink.payloads - taken, 1)
    role = ("reducer" if index < step.reducers else "sender") if step.reducers else ("receiver", "sender")[index % 2]
    return {"role": role, "seconds": [took_s, *(cpu_s() - before) / each]}


async def run_host(folder, index, start):
    nodes, sink = Trial.read(folder).nodes, Sink()
    own, contexts = folder / "site0" / "hosts" / nodes[index].folder, []
    for purpose in (ssl.Purpose.CLIENT_AUTH, ssl.Purpose.SERVER_AUTH):
        contexts.append(context := ssl.create_default_context(purpose, cafile=own / "ca.pem"))
        context.load_cert_chain(own / "cert.pem", own / "key.pem")
        context.verify_mode = ssl.CERT_REQUIRED
    ports = [int(node.url().rpartition(":")[2]) for node in nodes]
    await asyncio.start_server(sink.serve, nodes[index].listen, ports[index], ssl=contexts[0], backlog=2048, limit=MB)
    await asyncio.sleep(start - time.time())
    peers = sorted({*range(min(max(step.reducers for step in STEPS), len(nodes))), index - index % 2})
    dialling = (asyncio.open_connection(nodes[each].address, ports[each], ssl=contexts[1], limit=MB) for each in peers)
    links = dict(zip(peers, await asyncio.gather(*dialling), strict=True))
    print(json.dumps({"step": -1, "role": "dialling", "seconds": [time.time() - start, 0, 0]}))
    start += DIAL_WITHIN_S
    for number, step in enumerate(STEPS):
        await asyncio.sleep(start + step.rest_s - time.time())
        start += step.rest_s + step.seconds
        measured = await asyncio.wait_for(take_step(step, index, len(nodes), links, sink), step.seconds + 20)
        print(json.dumps({"step": number} | measured), flush=True)


def report(outs):
    """A pair's figures are for one payload, and a round's for all that a host did in it."""
    measured, rows = defaultdict(list), []
    for line in (json.loads(line) for path in outs.glob("*/payloads.jsonl") for line in path.read_text().splitlines()):
        measured[line["step"], line["role"]].append(line["seconds"])
    for (number, role), seconds in sorted(measured.items()):
        step, (took, process, machine) = STEPS[number], 1000 * np.array(seconds).T
        row = {"Links": step.name, "Reducers": step.reducers, "KB": step.size // KB} if number >= 0 else {}
        row |= {"Role": role, "Hosts": len(took), "Half, ms": np.median(took), "90%": np.percentile(took, 90)}
        cpu = {"Process CPU, ms": f"{process.mean():.2f}", "Machine CPU, ms": f"{machine.mean():.2f}"}
        rows.append(row | {"Last": took.max()} | cpu)
    print(table([*rows[1:], *rows[:1]]))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=("host", "report"))
    parser.add_argument("folder", type=Path)
    parser.add_argument("--index", type=int)
    parser.add_argument("--start", type=float)
    arguments = parser.parse_args()
    if arguments.command == "report":
        report(arguments.folder)
    else:
        uvloop.run(run_host(arguments.folder, arguments.index, arguments.start))


if __name__ == "__main__":
    main()
