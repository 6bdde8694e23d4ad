"""What every host of a trial knows: the hosts, what happens in each period, and what each host leaves behind."""

import math
import os
import subprocess
import sys
from pathlib import Path

import msgspec

from shoal.deploy.hosts import Host, read_hosts

SHOAL = [sys.executable, "-m", "shoal"]
USERS_A_NODE, USUAL_WINDOW_S = 5000, 150
FAULTS = ("freeze", "kill", "freeze-lead", "kill-lead", "lose-zone", "kill-all")
SCENES = ("steady", "event", "rise", "analysts", "swap", "settle", *FAULTS)
TIMELINE, SAMPLES, FEED, VERSIONS, CALLS = "timeline.jsonl", "samples.jsonl", "feed.json", "versions", "calls.jsonl"
STRIKES, START, ALERTS, STATUSES = "strikes.txt", "start.txt", "alerts", "statuses.jsonl"
PROCESSES, PROBE, PROFILES = "processes.jsonl", "probe.jsonl", "profiles.txt"
PROBE_FOLDER = Path(__file__).with_name("probe")
BETWEEN_TURNS_S = 10


class Trial(msgspec.Struct):
    """Past `hosts`, the fields are the flags of `prepare`. Each of the `builds` has a turn, with a new cluster."""

    hosts: list[Host]
    script: list[list[str]]
    builds: list[str]
    feeders: int
    users: int
    relays: int
    seed: int
    every: int
    horizon: int
    backlog: int
    settle: int
    strike: float
    lasts: float
    analysts: int
    raiders: int | None
    patience: int
    swap_to: list[str] = []
    probe: bool = False
    profile: int = 0

    @classmethod
    def read(cls, folder):
        return msgspec.json.decode((folder / "trial.json").read_bytes(), type=cls)

    @property
    def nodes(self):
        return self.hosts[: -4 - self.feeders]

    def build(self, turn, swaps):
        """After so many swaps. They go round, and come back to the turn's own."""
        builds = [self.builds[turn], *self.swap_to]
        return builds[swaps % len(builds)]

    def swaps(self, start):
        """When each comes: two thirds into its period, once the last refresh is over."""
        return [end - self.every / 3 for end in self.ends_of("swap", start)]

    def environment(self, turn, swaps=0):
        """Of the cluster's programs. The relays are always this checkout's."""
        path = filter(None, (self.build(turn, swaps), self.probe and str(PROBE_FOLDER), os.environ.get("PYTHONPATH")))
        return os.environ | {"PYTHONPATH": os.pathsep.join(path)}

    def scenes(self, start):
        """By the end of their periods."""
        first = math.ceil((start + self.settle) / self.every) * self.every
        return {first + number * self.every: scene for number, scene in enumerate(self.script)}

    def labels(self, turn, start):
        """The same in words, with the build if there are swaps."""
        labels, swaps = {}, 0
        for end, scenes in self.scenes(start).items():
            swaps += "swap" in scenes
            build = f" ({Path(self.build(turn, swaps)).name or 'this checkout'})" if self.swap_to else ""
            labels[end] = "+".join(scenes) + build
        return labels

    def ends_of(self, scene, start):
        return [end for end, scenes in self.scenes(start).items() if scene in scenes]

    def over(self, start):
        return max(self.scenes(start)) + self.patience

    def network(self, start):
        """The fields of its Scenario. The event lasts from the first of its periods to the last."""
        fields = {"users": self.users, "relays": self.relays, "seed": self.seed}
        if rises := self.ends_of("rise", start):
            fields["rises"] = tuple(end - self.every for end in rises)
        if ends := self.ends_of("event", start):
            fields |= {"event": ends[0] - self.every, "event_seconds": ends[-1] - ends[0] + self.every}
            fields |= {"raiders": self.raiders} if self.raiders else {}
        return fields

    def relays_of(self, index):
        """They are shared among the feeders, or else among the nodes' hosts."""
        place, count = (index - len(self.nodes), self.feeders) if self.feeders else (index, len(self.nodes))
        return range(self.relays * place // count, self.relays * (place + 1) // count) if 0 <= place < count else ()

    def strikes(self, scene, end, index, is_lead):
        """The lost zone is the last node's. A single victim is across the ring from the usual lead."""
        if index in range(len(self.nodes), len(self.nodes) + self.feeders):
            return False
        if scene in ("freeze", "kill"):
            return index == (end // self.every + len(self.nodes) // 2) % len(self.nodes)
        if scene == "lose-zone":
            return self.hosts[index].zone == self.nodes[-1].zone
        return scene == "kill-all" or (scene in ("freeze-lead", "kill-lead") and is_lead)


class Sample(msgspec.Struct, array_like=True):
    """A machine's running totals, in hundredths of a core-second. `node` and `relay` are parts of `busy`."""

    at: float
    busy: int
    idle: int
    disk: int
    stolen: int
    node: int  # its own process, without its children
    relay: int


class Usage(msgspec.Struct):
    """What status said of each node that was up: its CPU time since it started, and its peak memory."""

    at: float
    cpu_s: dict[str, float]
    memory_bytes: dict[str, int]


class AnalystCall(msgspec.Struct):
    kind: str
    began: float
    took_s: float
    trouble: str


def read_script(text):
    """Periods are parted by commas. `event+kill` is two scenes in one period, and `steady:4` is four periods."""
    script = []
    for scenes, _, count in (each.partition(":") for each in text.split(",")):
        script += [scenes.split("+")] * int(count or 1)
    if not all(set(scenes) <= set(SCENES) for scenes in script):
        raise ValueError(text)
    return script


def prepare(arguments):
    hosts = read_hosts(arguments.hosts)
    users = arguments.users or USERS_A_NODE * (len(hosts) - 4 - arguments.feeders)
    given = vars(arguments) | {"hosts": hosts, "users": users}
    trial = Trial(**{name: given[name] for name in Trial.__struct_fields__})
    written = [f"{host.url().removeprefix('https://')},{host.zone}" for host in hosts]
    times = {"window": math.gcd(USUAL_WINDOW_S, trial.every), "every": trial.every, "horizon": trial.horizon}
    flags = [*(f"--etcd={host}" for host in written[-4:-1]), *(f"--{name}={s}" for name, s in times.items())]
    for turn in range(len(trial.builds)):
        argv = [*SHOAL, "init", *written[: len(trial.nodes)], "--dir", arguments.folder / f"site{turn}", *flags]
        subprocess.run(argv, check=True, env=trial.environment(turn))
    (arguments.folder / "trial.json").write_bytes(msgspec.json.encode(trial))
