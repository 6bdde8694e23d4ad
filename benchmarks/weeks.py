"""A month of use, replayed through four nodes on etcd, with faults. Every answer is checked against the truth.

    python -m benchmarks.weeks folder --days 30 --retain 3

Results outlive messages sevenfold, so with these flags everything is expiring from day 21, and must then stay flat.
The first node is never restarted, so that a leak would show in it.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import statistics
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import shoal
from benchmarks import vitals
from benchmarks.month import GRACE_S, timed
from benchmarks.month_of_chat import DAY_S, PERIOD_S, START
from benchmarks.weeks_of_chat import CAMPAIGN_SIZE, HOUR_S, WORDS, Chat, troupe_of
from shoal.deploy.local import cluster as local

NODES, PATIENCE_S = 4, 120
FAULTS = "kill", "pause", "empty", "kill-etcd"


class Weeks:
    def __init__(self, cluster, chat, seed):
        self.cluster, self.chat, self.rng = cluster, chat, random.Random(seed)
        self.client, self.now, self.version = shoal.Client(cluster.directory), START, 0
        self.ids, self.verdicts = {}, {}
        self.checks, self.wrong, self.seconds = Counter(), Counter(), defaultdict(list)

    def log(self, text):
        print(f"{time.strftime('%T')} day {(self.now - START) / DAY_S:.2f}: {text}", file=sys.stderr)

    def check(self, what, answer, truth):
        self.checks[what] += 1
        if answer != truth:
            self.wrong[what] += 1
            self.log(f"WRONG {what}: {answer}, and not {truth}")

    def time(self, what, work):
        answer, seconds = timed(work)
        self.seconds[what].append(seconds)
        return answer

    def wait_for(self, what, is_so):
        deadline = time.monotonic() + PATIENCE_S
        while not is_so(status := self.client.status()) and time.monotonic() < deadline:
            time.sleep(0.1)
        self.check(f"{what} in time", is_so(status) or status.summary, True)

    def advance(self, end):
        """Until each new range has its result, and the range of the late records its reissue."""
        late = [each for each in self.chat.held if each.person not in self.chat.erased]
        due = {*range(self.now, end, PERIOD_S), *(int(each.ts) // PERIOD_S * PERIOD_S for each in late)}
        self.check("rejected lines", self.client.send(self.chat.records(self.now, end)).rejected, 0)
        self.close(end - PERIOD_S, due - {end - PERIOD_S})
        self.time("lag", lambda: self.close(end, {end - PERIOD_S}))
        self.chat.forget(end - 2 * self.cluster.settings.retain_s)

    def close(self, end, due):
        self.client.request("POST", "/v1/clock", json={"now": end + GRACE_S})
        self.now = end
        while due:
            result = self.client.result(self.version + 1, wait_s=PATIENCE_S)
            self.version, said = result.version, self.chat.between(result.start, result.end)
            due.discard(result.start)
            self.check_result("result", result, said, {each.person for each in said if each.person.startswith("crew")})

    def check_result(self, kind, result, said, wanted):
        people, members = {each.person for each in said}, {name for group in result.groups for name in group.members}
        self.check(f"{kind}: counts", (result.messages, result.users), (len(said), len(people)))
        self.check(f"{kind}: members missed", wanted - members, set())
        self.check(f"{kind}: false members", members - set(filter(troupe_of, people)), set())
        for group in result.groups:
            troupe, *others = {troupe_of(name) for name in group.members}
            self.check(f"{kind}: troupes joined", others, [])
            if wanted.issuperset(group.members):
                self.check(f"{kind}: lasting id", (troupe, group.id), (troupe, self.ids.setdefault(troupe, group.id)))

    def read_long_result(self):
        """A campaign must be found once the range has twelve hours of it."""
        self.time("long", lambda: self.wait_for("long result", lambda status: status.long.end == self.now))
        result = self.client.result(long=True)
        said = self.chat.between(result.start, result.end)
        posts = Counter(troupe_of(each.person) for each in said if each.person.startswith("slow"))
        wanted = {each.person for each in said if posts[troupe_of(each.person)] >= 12 * CAMPAIGN_SIZE}
        self.check_result("long result", result, said, wanted)

    def retained(self):
        return self.chat.between(self.now + PERIOD_S - self.cluster.settings.retain_s, self.now)

    def search(self):
        word, person = f"word{self.rng.randrange(10, WORDS)}", self.rng.choice(self.retained()).person
        for kind, search, matches in (
            ("word", lambda: self.client.search(word), lambda said: word in said.text.split()),
            ("person", lambda: self.client.search(user=person), lambda said: said.person == person),
        ):
            found = self.time("search", search)
            truth = {(each.id, each.person) for each in self.chat.between(found.start, found.end) if matches(each)}
            self.check(f"search by {kind}: total", found.total, len(truth))
            self.check(f"search by {kind}: strays", {(each.id, each.user) for each in found.messages} - truth, set())
            self.check(
                "search: covers retention", all(found.start <= it.ts < found.end for it in self.retained()), True
            )

    def rule(self):
        rows = self.time("queue", lambda: self.client.queue(limit=1000)).groups
        self.check(
            "queue: verdicts", {(row.id, row.verdict) for row in rows if row.verdict} ^ self.verdicts.items(), set()
        )
        if recent := sorted({row.id for row in rows if row.last_seen > self.now - DAY_S} & {*self.ids.values()}):
            group, verdict = self.rng.choice(recent), self.rng.choice(["coordinated", "watch"])
            self.time("verdict", lambda: self.client.verdict(group, verdict, "a trial"))
            self.verdicts[group] = verdict

    def erase(self):
        said = self.rng.choice(self.chat.between(self.now - DAY_S // 2, self.now))
        self.log(f"erasing {said.person} as {said.name}")
        self.time("erase", lambda: self.client.erase(said.name))
        self.chat.erase(said.person)
        self.check("erased: messages", self.client.search(user=said.person).total, 0)
        self.check(
            "erased: groups", self.client.request("GET", "/v1/lookup", params={"user": said.person})["matches"], []
        )

    @contextlib.contextmanager
    def fault(self):
        """It strikes at some moment of the work inside, and lasts to its end."""
        kind = self.rng.choice(FAULTS)
        name = self.rng.choice(
            list(self.cluster.etcd if kind == "kill-etcd" else self.cluster.configs)[kind != "pause" :]
        )
        process, blow = self.cluster.processes[name], signal.SIGSTOP if kind == "pause" else signal.SIGKILL
        self.log(f"{kind} {name}")
        (timer := threading.Timer(self.rng.uniform(0, 4), process.send_signal, [blow])).start()
        yield
        timer.join()
        if kind == "pause":
            process.send_signal(signal.SIGCONT)
        else:
            process.wait()
            if kind == "empty":
                shutil.rmtree(self.cluster.configs[name].dir)
            self.cluster.start(name)
        self.time("heal", lambda: self.wait_for(f"healthy after {kind}", lambda status: status.healthy))

    def live_a_day(self, step_s, faults):
        """Returns its figures. Seconds are the median and the worst."""
        ends, samples = range(self.now + step_s, self.now + DAY_S + 1, step_s), []
        faulty, erasure = self.rng.sample(ends, faults), self.rng.choice(ends)
        self.seconds.clear()
        for end in ends:
            with self.fault() if end in faulty else contextlib.nullcontext():
                self.advance(end)
                self.read_long_result()
                self.search()
                self.rule()
                if end == erasure:
                    self.erase()
            samples.append(
                {"nodes": {"n0": vitals.of_node(self.cluster, "n0")}, "ledger": vitals.of_etcd(self.cluster)}
            )
        times = {f"{what} s": f"{statistics.median(all):.2f}, {max(all):.1f}" for what, all in self.seconds.items()}
        return {"day": (self.now - START) // DAY_S} | vitals.highest(samples) | dict(sorted(times.items()))


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--retain", type=int, default=3, help="days")
    parser.add_argument("--step", type=int, default=6, choices=(1, 2, 3, 6, 12), help="hours that are sent at once")
    parser.add_argument("--window", type=int, default=450, help="seconds; the usual 150 makes a replay slower")
    parser.add_argument("--faults", type=int, default=1, help="each day")
    parser.add_argument("--messages", type=int, default=200, help="of ordinary talk in each period")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    settings = {
        "lanes": NODES,
        "clock": float(START),
        "retain_s": arguments.retain * DAY_S,
        "window_s": arguments.window,
    }
    with local.running(arguments.folder, NODES, settings, etcd=True) as cluster:
        weeks, days = Weeks(cluster, Chat(arguments.seed, arguments.messages), arguments.seed), []
        for _ in range(arguments.days):
            days.append(weeks.live_a_day(arguments.step * HOUR_S, arguments.faults))
            weeks.log(vitals.table(days).splitlines()[-1])
        weeks.check("tracebacks", vitals.tracebacks(cluster), 0)
    checks = [{"check": what, "made": made, "wrong": weeks.wrong[what]} for what, made in sorted(weeks.checks.items())]
    print(vitals.table(days), vitals.table(checks), sep="\n\n")
    sys.exit(bool(weeks.wrong))


if __name__ == "__main__":
    main()
