"""One seat's CPU in a whole analysis, replayed alone from the payloads that it received in a team.

    export OPENBLAS_NUM_THREADS=1 MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=536870912  # as on a node
    python -m benchmarks.one_seat seat.pickle --record --seats 4 --users 83000
    python -m benchmarks.one_seat seat.pickle

A replay prints a digest of all that the seat sent, so a change that should alter nothing can be checked against the
code before it, with the same PYTHONHASHSEED. Record again after any change to what travels.
A seat of 83,000 users needs about 2 GB.
"""

import argparse
import cProfile
import functools
import pickle
import pstats
import time
from pathlib import Path

import xxhash

from benchmarks import native
from benchmarks.growth import QUESTION, Traffic
from benchmarks.seats import run_seats
from shoal.collectives.team import Post, Team
from shoal.refresh.work.examine import examine
from shoal.traffic.scenario import Scenario

SEAT = 1


class Replay(Post):
    def __init__(self, received):
        self.received, self.sent, self.size = iter(received), xxhash.xxh3_64(), 0

    def send(self, seat, step, payload):
        self.sent.update(payload)
        self.size += len(payload)

    def receive(self, seat, step):
        return next(self.received)


def recorded(path, settings, team, holdings):
    received, receive = [], team._post.receive
    team._post.receive = lambda seat, step: received.append(receive(seat, step)) or received[-1]
    examine(holdings, QUESTION, settings, team)
    if team.seat == SEAT:
        path.write_bytes(pickle.dumps((holdings, settings, received)))


def replayed(holdings, settings, received):
    post, began = Replay(received), time.thread_time()
    team = Team(post, SEAT, range(settings.lanes), settings.lanes, root=0)
    examine(holdings, QUESTION, settings, team)
    return time.thread_time() - began, post, team.seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("file", type=Path)
    parser.add_argument("--record", action="store_true")
    parser.add_argument("--seats", type=int, default=4)
    parser.add_argument("--users", type=int, default=83_000, help="for each seat")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--profile", choices=["tottime", "cumtime"], help="end with a profile, in this order")
    parser.add_argument("--native", action="store_true", help="compare each native module with numpy or scipy")
    flags = parser.parse_args()
    if flags.record:
        traffic = Traffic(Scenario(users=flags.users * flags.seats, seed=flags.seed), flags.seats, chain=1)
        job = functools.partial(recorded, flags.file, traffic.settings)
        run_seats(flags.seats, flags.cores, traffic.holdings, [job])
    recording = pickle.loads(flags.file.read_bytes())
    for _ in range(flags.repeats):
        spent, post, seconds = replayed(*recording)
        phases = " ".join(f"{name} {each * 1e3:.0f}" for name, each in seconds.items())
        print(f"{spent * 1e3:.0f} ms of CPU; sent {post.size / 1e6:.2f} MB, {post.sent.hexdigest()[:8]}; {phases}")
    if flags.native:
        native.compare(functools.partial(replayed, *recording), flags.repeats)
    if flags.profile:
        with cProfile.Profile() as profile:
            replayed(*recording)
        pstats.Stats(profile).strip_dirs().sort_stats(flags.profile).print_stats(70)


if __name__ == "__main__":
    main()
