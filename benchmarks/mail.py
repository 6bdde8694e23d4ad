"""What one payload costs in CPU on its way through the mail, beside a bare TLS stream. Both ends are in this process.

    python -m benchmarks.mail --bytes 1000 100000

In each step, a reducer swaps a payload with each seat of its row. The mail's figure covers all that a node and its
child do for the payload, but for the one write by which each wakes the other in a step.
"""

import argparse
import asyncio
import contextlib
import functools
import os
import tempfile
import time
from collections import deque
from pathlib import Path
from types import SimpleNamespace

import uvloop

from shoal.collectives.replicas import Replica
from shoal.collectives.wire import Wire
from shoal.deploy.certificates import FILES, Authority, located
from shoal.node.rpc.channel import Channel, Kind
from shoal.node.tls import client_context, server_context
from shoal.refresh.work.mail import Mail, SeatPost


class Notes:
    """A child's `Notes`, with its node at the other end."""

    sockets = ()

    def __init__(self, box):
        self.waiting, self.send = deque(), box.hear
        self.receive = self.waiting.popleft
        box.connect(self.waiting.append)


class Network:
    """A `Messenger` with a channel for each peer's name."""

    def __init__(self):
        self.channels = {}

    def tell(self, host, note, lost):
        self.channels[host].send(Kind.NOTE, 0, note)

    def listen(self, accept):
        self.accept = accept


class Counting(asyncio.Protocol):
    nbytes = 0

    def data_received(self, data):
        Counting.nbytes += len(data)


async def connections(count):
    """Both ends of each."""
    loop, accepted = asyncio.get_running_loop(), asyncio.Queue()

    class Accepted(Counting):
        def connection_made(self, transport):
            accepted.put_nowait(transport)

    with tempfile.TemporaryDirectory() as folder:
        Authority.create().issue(Path(folder), "127.0.0.1")
        tls = located(FILES, Path(folder))
        server, client = await loop.create_server(Accepted, "127.0.0.1", ssl=server_context(tls)), client_context(tls)
    dial = functools.partial(loop.create_connection, Counting, *server.sockets[0].getsockname(), ssl=client)
    pairs = [((await dial())[0], await accepted.get()) for _ in range(count)]
    server.close()
    return pairs


async def bare(payload, links, steps):
    pairs, Counting.nbytes = await connections(links), 0
    began = time.process_time()
    for step in range(1, steps + 1):
        for transport, _ in pairs:
            transport.write(payload)
        while Counting.nbytes < step * links * len(payload):
            await asyncio.sleep(0)
    return time.process_time() - began


async def by_mail(payload, links, steps):
    replicas = [Replica(seat, seat, str(seat)) for seat in range(links + 1)]
    networks, others, running = [Network() for _ in replicas], range(1, links + 1), []
    for seat, ends in zip(others, await connections(links), strict=True):
        for (own, peer), transport in zip([(0, seat), (seat, 0)], ends, strict=True):
            channel = Channel(lambda _, __, note, own=own: networks[own].accept(note))
            networks[own].channels[str(peer)] = channel
            running.append(asyncio.create_task(channel.run(transport)))
    with contextlib.ExitStack() as stack:
        plan = SimpleNamespace(
            attempt="n123-1799532855939070485-1", cores=1, is_hedged=True, job=SimpleNamespace(kind="refresh")
        )
        boxes = [
            stack.enter_context(Mail(net).open(plan, own, replicas))
            for net, own in zip(networks, replicas, strict=True)
        ]
        notes = [Notes(box[seat]) for seat, box in enumerate(boxes)]
        wires, began = [Wire(SeatPost(each, seat), seat) for seat, each in enumerate(notes)], time.process_time()
        for _ in range(steps // 2):
            for wire in wires:
                wire.next_step()
                for peer in [0] if wire.seat else others:
                    wire.send(peer, payload)
            arriving = [wire.receive([0] if wire.seat else others) for wire in wires]
            while not all(each.waiting for each in notes[1:]) or sum(map(len, notes[0].waiting)) < links * len(payload):
                await asyncio.sleep(0)
            for each in arriving:
                assert all(len(one) == len(payload) for one in each)
        return time.process_time() - began


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bytes", type=int, nargs="+", default=[1000, 100_000])
    parser.add_argument("--links", type=int, default=28)
    parser.add_argument("--steps", type=int, default=100, help="an even number")
    flags = parser.parse_args()
    for size in flags.bytes:
        for way in bare, by_mail:
            runs = [uvloop.run(way(os.urandom(size), flags.links, flags.steps)) for _ in range(3)]
            each = " ".join(f"{run / flags.links / flags.steps * 1e6:.0f}" for run in sorted(runs))
            print(f"{size:>9,} bytes, {way.__name__:8}{each} µs for both ends")


if __name__ == "__main__":
    main()
