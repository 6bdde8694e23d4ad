"""A team of real processes on loopback sockets, timed as if each had one core and a modest network to itself.

Hundreds of seats share a few cores here, so the wall clock says little. Each seat keeps a clock of its own instead. It
advances by the CPU time that the seat really uses, and by the modelled cost of each payload; a seat that receives a
payload cannot go on before it would have arrived. The last clock to stop gives the critical path.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from shoal.collectives.star import Star
from shoal.collectives.team import Post, Team

HOP_S = (0.0005, 0.002)
LINK_S_PER_BYTE = 8e-9
CPU_S_PER_BYTE = 8e-9
CPU_S_PER_PAYLOAD = 400e-6
"""At each end, as measured with TLS between 400 one-core virtual machines, whose network costs CPU for each packet."""
STEPS_A_JOB = 1 << 16

_HEADER = struct.Struct("<IIId")


class Phase(NamedTuple):
    """A seat's clock and hops at the phase's end, and its CPU time and bytes since the last one's."""

    name: str
    clock_s: float
    hops: int
    cpu_s: float
    received: int


class Cost(NamedTuple):
    """One seat's. `compute_s` is measured; `cpu_s` adds the modelled cost of its payloads, at both ends."""

    clock_s: float
    compute_s: float
    cpu_s: float
    received: int
    payloads: int
    answer: Any
    phases: list[Phase]


class SocketPost(Post):
    def __init__(self, seat: int, listener: socket.socket, addresses: list[tuple[str, int]], cores: Any) -> None:
        self._seat, self._addresses, self._cores = seat, addresses, cores
        self._hop_s = np.random.default_rng(seat).uniform(*HOP_S, len(addresses)).tolist()
        self._loop = asyncio.new_event_loop()
        self._writers: dict[int, asyncio.StreamWriter] = {}
        self._first_step = 0
        self._inbox: dict[tuple[int, int], asyncio.Future] = defaultdict(self._loop.create_future)
        self._loop.run_until_complete(asyncio.start_server(self._read, sock=listener, backlog=256))

    def timed(self, work: Callable[[], Any]) -> Cost:
        self._clock = self._link_free = self._compute = self._cpu = 0.0
        self._received = self._payloads = 0
        self._first_step += STEPS_A_JOB
        self._arrivals: dict[int, list[tuple[float, int]]] = defaultdict(list)
        self._phases: list[Phase] = []
        self._cores.acquire()
        self._mark = time.thread_time()
        try:
            answer = work()
            self._charge_compute()
        finally:
            self._cores.release()
        cpu_s = self._compute + self._cpu
        return Cost(self._clock, self._compute, cpu_s, self._received, self._payloads, answer, self._phases)

    def end_phase(self, name: str, hops: int) -> None:
        self._charge_compute()
        cpu_s = self._compute + self._cpu - sum(phase.cpu_s for phase in self._phases)
        received = self._received - sum(phase.received for phase in self._phases)
        self._phases.append(Phase(name, self._clock, hops, cpu_s, received))
        self._mark = time.thread_time()

    def send(self, seat: int, step: int, payload: bytes) -> None:
        self._charge_compute()
        step += self._first_step
        self._charge_payload(len(payload))
        self._link_free = max(self._link_free, self._clock) + len(payload) * LINK_S_PER_BYTE
        arrival = self._link_free + self._hop_s[seat]
        if seat not in self._writers:
            connect = asyncio.open_connection(*self._addresses[seat], local_addr=(self._addresses[self._seat][0], 0))
            self._writers[seat] = self._loop.run_until_complete(connect)[1]
        self._writers[seat].write(_HEADER.pack(self._seat, step, len(payload), arrival) + payload)
        self._mark = time.thread_time()

    def receive(self, seat: int, step: int) -> bytes:
        self._charge_compute()
        step += self._first_step
        if not self._inbox[seat, step].done():
            self._cores.release()
            self._loop.run_until_complete(self._inbox[seat, step])
            self._cores.acquire()
        arrival, payload = self._inbox.pop((seat, step)).result()
        self._arrivals[step].append((arrival, len(payload)))
        self._clock = max(self._clock, _through_one_link(self._arrivals[step]))
        self._charge_payload(len(payload))
        self._received += len(payload)
        self._payloads += 1
        self._mark = time.thread_time()
        return payload

    def serve(self) -> None:
        """Keep flushing, since others may still wait for our last payloads."""
        self._loop.run_forever()

    def _charge_compute(self) -> None:
        spent = time.thread_time() - self._mark
        self._clock += spent
        self._compute += spent

    def _charge_payload(self, size: int) -> None:
        spent = CPU_S_PER_PAYLOAD + size * CPU_S_PER_BYTE
        self._clock += spent
        self._cpu += spent

    async def _read(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                source, step, size, arrival = _HEADER.unpack(await reader.readexactly(_HEADER.size))
                self._inbox[source, step].set_result((arrival, await reader.readexactly(size)))
        except (asyncio.IncompleteReadError, ConnectionError):
            writer.close()


class TimedTeam(Team):
    def __init__(self, post: SocketPost, seat: int, size: int, star: Star | None) -> None:
        super().__init__(post, seat, range(size), size, 0, star)
        self._post = post

    @contextlib.contextmanager
    def phase(self, name, kind):
        with super().phase(name, kind):
            yield
        self._post.end_phase(name, self.hops)


def _through_one_link(arrivals: list[tuple[float, int]]) -> float:
    done = 0.0
    for arrival, size in sorted(arrivals):
        done = max(arrival, done + size * LINK_S_PER_BYTE)
    return done


def run_seats(size: int, cores: int, prepare: Callable[[int], Any], jobs: list[Callable]) -> list[list[Cost]]:
    """For each `job(team, prepare(seat))` in turn, every seat's cost. At most `cores` seats compute at once.

    A job may have a `star` for its team.
    """
    fork = multiprocessing.get_context("fork")
    listeners = [
        socket.create_server((f"127.7.{seat // 250}.{seat % 250 + 1}", 0), backlog=256) for seat in range(size)
    ]
    addresses = [listener.getsockname() for listener in listeners]
    free_cores, reports = fork.Semaphore(cores), fork.Queue()

    def sit(seat: int) -> None:
        try:
            post = SocketPost(seat, listeners[seat], addresses, free_cores)
            with free_cores:
                data = prepare(seat)
            gc.freeze()
            reports.put(
                [
                    post.timed(lambda job=job: job(TimedTeam(post, seat, size, getattr(job, "star", None)), data))
                    for job in jobs
                ]
            )
            post.serve()
        except Exception as error:
            reports.put(error)
            raise

    gc.freeze()
    seats = [fork.Process(target=sit, args=(seat,)) for seat in range(size)]
    for process in seats:
        process.start()
    try:
        costs = [_report(reports) for _ in seats]
    finally:
        for process, listener in zip(seats, listeners, strict=True):
            process.kill()
            process.join()
            listener.close()
    return [list(of_job) for of_job in zip(*costs, strict=True)]


def _report(reports: Any) -> list[Cost]:
    report = reports.get()
    if isinstance(report, Exception):
        raise report
    return report
