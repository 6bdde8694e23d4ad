"""What old aliases cost a refresh: as a rule, just after a restart, and with a mate in a dead node's seat.

python -m benchmarks.names --days 30 --kind chains

Three nodes have three lanes. Each day's renames come in its first quarter hour, so that a month takes minutes to send.
"""

import argparse
import os
import random
import statistics
import tempfile
import time
from pathlib import Path

import psutil

import shoal
from benchmarks.month import GRACE_S, PATIENCE_S, seconds_until
from benchmarks.month_of_chat import DAY_S, LANES, PERIOD_S, START, USERS_A_LANE
from shoal.deploy.local import cluster as local

KINDS = {
    "guests": "each alias lends a user a new name, which never speaks",
    "aways": "people leave their names for a second one, and take them back",
    "chains": "people leave their names for new ones, so a month makes long chains",
}


class Renaming:
    def __init__(self, cluster, kind):
        self.cluster, self.kind, self.rng = cluster, kind, random.Random(1)
        self.client, self.now = shoal.Client(cluster.directory), START
        self.names = [f"user{user}" for user in range(LANES * USERS_A_LANE)]

    def renames(self, count):
        times = sorted(self.now + self.rng.random() * 899 for _ in range(count // (1 if self.kind == "guests" else 2)))
        users = []
        for number, ts in enumerate(times):
            users = users or self.rng.sample(range(len(self.names)), len(self.names))
            old, new = self.names[user := users.pop()], f"guest{self.now}x{number}"
            if self.kind == "aways":
                new = f"user{user}" if old.endswith("_") else f"{old}_"
            yield {"ts": ts, "relay": "r1", "user": new, "same_as": old}
            if self.kind != "guests":
                self.names[user] = new
                yield {"ts": ts, "relay": "r1", "user": old, "same_as": old}

    def close(self, end):
        self.client.request("POST", "/v1/clock", json={"now": end + GRACE_S})
        self.now = end

    def result(self, version=1):
        while (result := self.client.result(version, wait_s=PATIENCE_S)).end < self.now:
            version += 1
        return result

    def refresh(self, messages, before=lambda: None):
        """The lag, and the root's seconds in resolving names."""
        users, version = self.rng.choices(range(len(self.names)), k=messages), self.client.result().version
        said = ({"id": str(n), "user": self.names[user], "room": f"#{user % 200}"} for n, user in enumerate(users))
        words = (" ".join(f"word{int(3000 ** self.rng.random())}" for _ in range(8)) for _ in users)
        lines = (
            each | {"id": f"{self.now}-{each['id']}", "ts": self.now + self.rng.random() * 899, "text": text}
            for each, text in zip(said, words, strict=True)
        )
        assert not self.client.send(each | {"relay": "r1"} for each in lines).rejected
        before()
        started = time.perf_counter()
        self.close(self.now + PERIOD_S)
        result = self.result(version + 1)
        assert (result.messages, result.users) == (messages, len(set(users)))
        return time.perf_counter() - started, result.cost.seconds["people"]

    def kill(self):
        self.cluster.processes["n2"].kill()
        self.cluster.processes["n2"].wait()

    def restart(self):
        self.kill()
        self.cluster.start("n2")
        seconds_until(lambda: self.client.status().healthy, 0.25)

    def memory(self):
        node = psutil.Process(self.cluster.processes["n1"].pid)
        family = sum(each.memory_full_info().pss for each in (node, *node.children(recursive=True)))
        return f"{node.memory_info().rss >> 20} MiB, or {family >> 20} with its children"


def report(what, figures):
    lags, resolving = zip(*figures, strict=True)
    print(f"{what}: {statistics.median(lags):.2f} s, of which {statistics.median(resolving):.3f} for names", flush=True)


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--kind", choices=KINDS, default="chains", help="; ".join(map(": ".join, KINDS.items())))
    parser.add_argument("--renames", type=int, default=9_200, help="aliases a day in each lane")
    parser.add_argument("--messages", type=int, default=337_500, help="in each timed refresh; that is three real lanes")
    parser.add_argument("--refreshes", type=int, default=3)
    arguments = parser.parse_args()
    settings = {"lanes": LANES, "clock": float(START), "retain_s": arguments.days * DAY_S}
    with tempfile.TemporaryDirectory() as folder, local.running(Path(folder), 3, settings) as cluster:
        run, messages, turns = Renaming(cluster, arguments.kind), arguments.messages, range(arguments.refreshes)
        for day in range(arguments.days):
            run.close(START + day * DAY_S)
            assert not run.client.send(run.renames(LANES * arguments.renames)).rejected
            run.close(run.now + PERIOD_S)
        run.result()
        run.close(run.now + 8 * PERIOD_S)
        run.refresh(messages)
        report("a refresh", [run.refresh(messages) for _ in turns])
        print(f"a node: {run.memory()}")
        report("after a restart", [run.refresh(messages, run.restart) for _ in turns])
        run.refresh(messages, run.kill)
        report("with a dead node", [run.refresh(messages) for _ in turns])


if __name__ == "__main__":
    main()
