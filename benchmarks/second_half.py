"""A refresh from Tucker3 to the described groups, hop by hop, replayed from the seats' saved indexes.

    export OPENBLAS_NUM_THREADS=1 MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=536870912  # as on a node
    python -m benchmarks.second_half FOLDER --record --seats 400 --users 1500 --raiders 100000
    python -m benchmarks.second_half FOLDER

Seats are threads of a few processes, and map their indexes from the folder, which takes about 350 bytes a message.
The path counts each seat's own CPU, and the modelled cost of each payload. The digest is of all that was found.
"""

import argparse
import copyreg
import cProfile
import gc
import mmap
import multiprocessing
import pickle
import queue
import statistics
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import xxhash

from benchmarks.growth import QUESTION, Traffic
from benchmarks.seats import CPU_S_PER_BYTE, CPU_S_PER_PAYLOAD
from shoal.collectives.star import Star, reducers_for
from shoal.collectives.team import Post, Team
from shoal.detector import detect, floods, propose
from shoal.detector.index.tokens import Index
from shoal.detector.scale import CLEAR
from shoal.records.table import RecordStore, Table
from shoal.refresh.work.warming import load_constants
from shoal.traffic.scenario import Scenario
from shoal.traffic.score import score

ZONES = 3
_ALIGNMENT = 64
_own = threading.local()
copyreg.pickle(RecordStore, lambda store: (RecordStore, (pickle.PickleBuffer(store.data), *store[1:])))


class ThreadPost(Post):
    """One thread of a process computes at a time. `spent` has the CPU, bytes and payloads after each hop."""

    def __init__(self, seat, queues, inboxes, core):
        self._seat, self._queues, self._inbox, self._core = seat, queues, inboxes[seat], core
        self._early, self._mark, self.team = {}, time.thread_time(), None
        self.clock, self.spent, self.profile = 0.0, defaultdict(lambda: [0.0, 0, 0]), None

    def charge(self, payload=None):
        spent = time.thread_time() - self._mark
        spent += 0 if payload is None else CPU_S_PER_PAYLOAD + len(payload) * CPU_S_PER_BYTE
        self.spent[self.team.hops][0] += spent
        self.clock += spent

    def resume(self):
        self._mark = time.thread_time()

    def send(self, seat, step, payload):
        self.charge(payload)
        self._queues[seat % len(self._queues)].put((seat, (self._seat, step), self.clock, payload))
        self.resume()

    def receive(self, seat, step):
        self.charge()
        if self.profile:
            self.profile.disable()
        self._core.release()
        while (seat, step) not in self._early:
            key, *arrival = self._inbox.get()
            self._early[key] = arrival
        self._core.acquire()
        if self.profile:
            self.profile.enable()
        sent, payload = self._early.pop((seat, step))
        self.clock = max(self.clock, sent) + CPU_S_PER_PAYLOAD + len(payload) * CPU_S_PER_BYTE
        hop = self.spent[max(self.team.hops, int.from_bytes(payload[16:18]))]
        hop[:] = hop[0] + CPU_S_PER_PAYLOAD + len(payload) * CPU_S_PER_BYTE, hop[1] + len(payload), hop[2] + 1
        self.resume()
        return payload


def run_threads(size, cores, prepare, work, profiled=()):
    """Each seat's answer to `work(team, prepare(seat))`, its clock and what it spent."""
    fork = multiprocessing.get_context("fork")
    queues, reports = [fork.Queue() for _ in range(cores)], fork.Queue()
    star = Star.around([str(seat % ZONES) for seat in range(size)], range(reducers_for(size)))

    def host(number):
        inboxes, core = {seat: queue.SimpleQueue() for seat in range(number, size, cores)}, threading.Lock()

        def deliver():
            while True:
                seat, *letter = queues[number].get()
                inboxes[seat].put(letter)

        def sit(seat):
            try:
                with core:
                    data, post = prepare(seat), ThreadPost(seat, queues, inboxes, core)
                    post.team = Team(post, seat, range(size), size, 0, star)
                    if seat in profiled:
                        (profile := cProfile.Profile()).enable()
                        post.profile = profile
                    post.resume()
                    answer = work(post.team, data)
                    post.charge()
                    if seat in profiled:
                        profile.dump_stats(profiled[seat])
                reports.put((seat, answer, post.clock, dict(post.spent)))
            except Exception as error:
                reports.put(error)
                raise

        threading.Thread(target=deliver, daemon=True).start()
        with ThreadPoolExecutor(len(inboxes)) as threads:
            list(threads.map(sit, inboxes))
        threading.Event().wait()

    hosts = [fork.Process(target=host, args=(number,)) for number in range(cores)]
    for each in hosts:
        each.start()
    try:
        return sorted(_report(reports) for _ in range(size))
    finally:
        for each in hosts:
            each.kill()


def _report(reports):
    if isinstance(report := reports.get(), Exception):
        raise report
    return report


def save(value, path):
    buffers, spans = [], []
    head = pickle.dumps(value, 5, buffer_callback=buffers.append)
    with path.with_suffix(".arrays").open("wb") as file:
        for each in buffers:
            spans.append((file.tell(), each.raw().nbytes))
            file.write(each.raw())
            file.write(bytes(_ALIGNMENT - file.tell() % _ALIGNMENT))
    path.write_bytes(pickle.dumps((head, spans)))


def mapped(path):
    head, spans = pickle.loads(path.read_bytes())
    with path.with_suffix(".arrays").open("rb") as file:
        arrays = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
    return pickle.loads(head, buffers=[arrays[start : start + size] for start, size in spans])


def record(flags):
    event = {"event": QUESTION.start, "raiders": flags.raiders} if flags.raiders else {}
    traffic = Traffic(Scenario(users=flags.users * flags.seats, seed=flags.seed, **event), flags.seats, chain=1)
    flags.folder.mkdir(exist_ok=True)
    (flags.folder / "planted").write_bytes(pickle.dumps((flags.seats, traffic.planted)))
    traffic.guests = []

    def table_of(seat):
        save(Table.concat(traffic.holdings(seat).tables), path := flags.folder / f"{seat}.seat")
        table = mapped(path)
        path.with_suffix(".arrays").unlink()
        return table

    def first_half(team, table):
        index = Index.of(table, QUESTION, team)
        screened = floods.screen(index, team)
        scaled = propose.scaled(index, screened.entries, team, CLEAR)
        save((index, screened, scaled), flags.folder / f"{team.seat}.seat")

    run_threads(flags.seats, flags.cores, table_of, first_half)
    print(f"Saved {flags.seats} seats in {flags.folder}.")


def _saved_once(name, step):
    """The first search's result of this step is at hand."""
    return lambda *arguments: vars(_own).pop(name, None) or step(*arguments)


def second_half(team, saved):
    index, _own.screened, _own.scaled = saved
    return detect.search(index, QUESTION, team, set()).findings


def report(seats, planted):
    _, (findings, *_), clocks, spent = zip(*seats, strict=True)
    print(f"{'after hop':>9}{'seats':>7}{'median CPU, ms':>16}{'busiest':>9}{'which':>7}{'most kB in':>12}{'MB':>8}")
    for hop in sorted(set().union(*spent)):
        seat, cpu, received, _ = zip(*((at, *its[hop]) for at, its in enumerate(spent) if hop in its), strict=True)
        times = f"{statistics.median(cpu) * 1e3:16.0f}{max(cpu) * 1e3:9.0f}{seat[cpu.index(max(cpu))]:7}"
        print(f"{hop:9}{len(seat):7}{times}{max(received) / 1e3:12.0f}{sum(received) / 1e6:8.1f}")
    cpu, received, payloads = map(sum, zip(*(row for its in spent for row in its.values()), strict=True))
    marks = score(planted, [group.members for group in findings.groups])
    digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode([findings.groups, findings.rejected]))
    print(
        f"path {max(clocks):.2f} s in {max(spent[0])} hops; {cpu:.0f} core-s; {received / 1e6:.0f} MB in {payloads:,} "
        f"payloads; {len(findings.groups)} groups, {digest[:8]}; F1 plain {marks.mean_f1('plain'):.3f}, "
        f"hard {marks.mean_f1('hard'):.3f}; {len(marks.false_groups)} false groups"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--record", action="store_true")
    parser.add_argument("--seats", type=int, default=400)
    parser.add_argument("--users", type=int, default=1500, help="for each seat")
    parser.add_argument("--raiders", type=int, help="a live event fills the range, with a raid of so many accounts")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--profile", type=int, nargs="+", default=(), help="these seats, into the folder")
    flags = parser.parse_args()
    if flags.record:
        return record(flags)
    seats, planted = pickle.loads((flags.folder / "planted").read_bytes())
    floods.screen, propose.scaled = _saved_once("screened", floods.screen), _saved_once("scaled", propose.scaled)
    load_constants()
    gc.disable()  # it would walk the objects of a hundred seats
    load = lambda seat: mapped(flags.folder / f"{seat}.seat")  # noqa: E731
    profiled = {seat: flags.folder / f"{seat}.profile" for seat in flags.profile}
    return report(run_threads(seats, flags.cores, load, second_half, profiled), planted)


if __name__ == "__main__":
    main()
