"""One host's part in a trial: it runs its node and relays or etcd, samples its machine, and causes its own faults."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import msgspec
import psutil

from benchmarks.trial.processes import Processes, keep_profiling
from benchmarks.trial.script import (
    BETWEEN_TURNS_S,
    FAULTS,
    FEED,
    PROBE,
    PROCESSES,
    PROFILES,
    SAMPLES,
    SHOAL,
    START,
    STRIKES,
    TIMELINE,
    Sample,
    Trial,
)
from shoal.runtime import timeline
from shoal.traffic.report import FeedReport

SAMPLE_EVERY_S, SAMPLES_A_LOOK = 0.25, 2
DOWN_IN_SWAP_S = 3  # so that no node of one build meets one of the other
ON_ITS_WAY_S, HELD_AFTER_SPLIT_S = 2, 60


def sleep_until(moment):
    time.sleep(max(moment - time.time(), 0))


class Program:
    """A command with all that it has started."""

    def __init__(self, arguments, log, environment=os.environ):
        self._argv, self._log, self.environment = [*SHOAL, *map(str, arguments)], log, environment
        self.start()

    def start(self):
        with self._log.open("ab") as log:
            self.process = psutil.Popen(self._argv, stdout=log, stderr=subprocess.STDOUT, env=self.environment)

    def send(self, number):
        with contextlib.suppress(psutil.Error):
            for process in (self.process, *self.process.children(recursive=True)):
                with contextlib.suppress(psutil.Error):
                    process.send_signal(number)

    def kill(self):
        self.send(signal.SIGKILL)
        self.process.wait()


def keep_sampling(out, processes, is_over):
    """A gap between two samples shows that the whole machine stood still."""
    with (out / SAMPLES).open("ab", buffering=0) as file, (out / PROCESSES).open("ab", buffering=0) as by_role:
        for number in itertools.count():
            if is_over.wait(SAMPLE_EVERY_S):
                return
            ticks = list(map(int, Path("/proc/stat").read_bytes().split(maxsplit=9)[1:9]))
            idle, disk, stolen, at = ticks[3], ticks[4], ticks[7], round(time.time(), 2)
            machine = sum(ticks) - idle - disk - stolen, idle, disk, stolen
            if not number % SAMPLES_A_LOOK:
                by_role.write(msgspec.json.encode([at, processes.look()]) + b"\n")
            sample = Sample(at, *machine, processes.totals["node"], processes.totals["relay"])
            file.write(msgspec.json.encode(sample) + b"\n")


def leads(out, end):
    """Whether this host's node has begun to lead the refresh of this period."""
    wanted = msgspec.json.encode(timeline.Mark("refresh", end, "leading", 0)).rpartition(b":")[0]
    return (out / TIMELINE).exists() and wanted in (out / TIMELINE).read_bytes()


def environment(trial, turn, start, out):
    """With the build whose time it is."""
    own = {timeline.VARIABLE: str(out.resolve() / TIMELINE), "TRIAL_PROBE": str(out.resolve() / PROBE)}
    return trial.environment(turn, sum(at <= time.time() for at in trial.swaps(start))) | own


def follow_script(trial, turn, index, start, out, host):
    swaps = [(at, "swap") for at in trial.swaps(start) if index < len(trial.nodes) and at > time.time()]
    for end, scene in sorted([*swaps, *((end, fault) for fault in FAULTS for end in trial.ends_of(fault, start))]):
        if scene == "swap":
            sleep_until(end)
            host.kill()
            sleep_until(end + DOWN_IN_SWAP_S)
            host.environment = environment(trial, turn, start, out)
            host.start()
            continue
        if time.time() > end + trial.every:
            continue  # it came before a power cut
        sleep_until(end + trial.strike)
        if trial.strikes(scene, end, index, scene.endswith("lead") and leads(out, end)):
            host.kill() if scene.startswith("kill") else host.send(signal.SIGSTOP)
            with (out / STRIKES).open("a") as file:
                print(end, time.time(), file=file)
            time.sleep(trial.lasts)
            host.start() if scene.startswith("kill") else host.send(signal.SIGCONT)


def unanswered_since(trial, played, start, feed):
    """Where relays carry on after a power cut. They repeat little that was acknowledged, so that a loss shows."""
    from shoal.traffic.network import Network  # a host would spend seconds on importing it
    from shoal.traffic.scenario import Scenario

    at, second = max(feed.seconds.items())
    since = int(at - second.behind_s) - ON_ITS_WAY_S
    weather = Network(Scenario(**trial.network(start), own_times=True)).weather
    splits = (spell.split for spell in weather.spells(since - HELD_AFTER_SPLIT_S, since + 1) if spell.split)
    return min([since, *(split.start for split in splits if split.cut[played].any())])


def start_relays(trial, played, start, client, out):
    fields = {name.replace("_", "-"): each for name, each in trial.network(start).items()}
    network = (f"--{name}={','.join(map(str, each)) if name == 'rises' else each}" for name, each in fields.items())
    since = start - trial.backlog
    if (out / FEED).exists():
        since = unanswered_since(trial, played, start, msgspec.json.decode((out / FEED).read_bytes(), type=FeedReport))
        (out / FEED).rename(out / f"{since}-{FEED}")
    part = ["--relay", f"{played[0]}-{played[-1]}", "--start", since]
    target = ["--cluster", client, "--wall-clock", "--report", out / FEED]
    return Program(["generate", *network, "--own-times", *part, *target], out / "relays.log")


def take_turn(trial, turn, site, index, start, data, out):
    is_new = not data.exists()
    data.mkdir(parents=True, exist_ok=True)
    out.mkdir(parents=True, exist_ok=True)
    if index == len(trial.hosts) - 1:
        from benchmarks.trial.watcher import watch

        (out / START).write_text(str(start))
        shutil.copytree(site, data / "client", ignore=shutil.ignore_patterns("hosts", "clients"))
        return watch(trial, turn, start, data / "client", out)
    own = site / "hosts" / trial.hosts[index].folder
    if is_new:
        shutil.copytree(site / "clients" / "relay", data / "client")
        if own.exists():
            shutil.copytree(own, data / "host", ignore=shutil.ignore_patterns("origin.json"))
        subprocess.run(["sync", data.parent, data, *data.rglob("*")], check=True)  # or a power cut may empty them
    sleep_until(start)
    with contextlib.ExitStack() as stack:
        host, relays, is_over = None, None, threading.Event()
        if own.exists():
            host = Program(["host", data / "host"], out / "host.log", environment(trial, turn, start, out))
            stack.callback(host.kill)
        if played := trial.relays_of(index):
            relays = start_relays(trial, played, start, data / "client", out)
            stack.callback(relays.kill)
        processes = Processes()
        threading.Thread(target=keep_sampling, args=(out, processes, is_over), daemon=True).start()
        if trial.profile:
            threading.Thread(target=keep_profiling, args=(trial, out / PROFILES, processes), daemon=True).start()
        stack.callback(is_over.set)
        follow_script(trial, turn, index, start, out, host)
        return is_over.wait(None if turn == len(trial.builds) - 1 else trial.over(start) - time.time())


def run_host(folder, index, start, data, out):
    """The watcher ends with the script. The others go on until they are stopped, so that `shoal verify` can follow."""
    trial = Trial.read(folder)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    for turn in range(len(trial.builds)):
        take_turn(trial, turn, folder / f"site{turn}", index, start, data / str(turn), out / str(turn))
        start = trial.over(start) + BETWEEN_TURNS_S
