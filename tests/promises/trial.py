"""One scenario on one ledger with one seed, in a process of its own."""

import asyncio
import functools
import os
import shutil
import signal
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import psutil

from tests.promises.checker import figures, report, violations
from tests.promises.cores import reserved
from tests.promises.history import History, now
from tests.promises.machines import NODES, for_each
from tests.promises.out_of_time import CUT_OFF, only_ran_out_of_time
from tests.promises.recorder import RATE, recording
from tests.promises.scenarios import SCENARIOS
from tests.promises.stage import Stage
from tests.support.release import RELEASE_0_2, RELEASE_0_5, RELEASE_0_6, release_environment

ROOT = Path(__file__).parents[2]
ISOLATED = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


@functools.cache
def cannot_isolate():
    """Why scenarios with their own networks or disks cannot run here, or None."""
    if absent := [tool for tool in ("unshare", "setpriv", "ip", "nft") if not shutil.which(tool)]:
        return f"needs {', '.join(absent)} (packages util-linux, iproute2 and nftables)"
    if os.geteuid() != 0 or subprocess.run([*ISOLATED, "nft", "list", "ruleset"], capture_output=True).returncode:
        return "needs root, with leave to make namespaces"
    return None


@dataclass
class Outcome:
    passed: bool
    report: str
    figures: dict
    only_ran_out_of_time: bool = False


def run(name, ledger, seed, folder, rate=RATE, least_nodes=0, released="", within_s=None):
    """Leaves the history, the nodes' logs and their disks in `folder`. `released` is the commit of a release to try."""
    scenario, began = SCENARIOS[name], now()
    nodes = max(scenario.nodes, least_nodes)
    argv = [sys.executable, "-m", __spec__.name, *map(str, (name, ledger, seed, folder, rate, nodes, released))]
    path, argv = folder / "history.jsonl", ISOLATED * scenario.needs_root + argv
    with (folder / "trial.log").open("w+") as log:
        try:
            status = _run_with_its_cluster(argv, log, within_s)
            log.seek(0)
            trouble = log.read()[-2000:] if status else ""
        except subprocess.TimeoutExpired:
            status, trouble = 1, CUT_OFF
            whole_lines, path = path.read_bytes().rpartition(b"\n")[0], path.with_stem("cut-off")
            path.write_bytes(whole_lines)
    if not path.exists() or not path.stat().st_size:
        return Outcome(False, trouble, {})
    history = History.load(path)
    found = violations(history, scenario.one_at_a_time)
    is_late = only_ran_out_of_time(history, found, trouble or f"it exited with {status}" * bool(status))
    outcome = Outcome(not found and not status, f"{report(history, found)}\n{trouble}", figures(history), is_late)
    _note_margin(f"{name} {ledger} seed {seed}", now() - began, outcome)
    return outcome


def _run_with_its_cluster(argv, log, within_s):
    """A trial that is cut off says how far it had come, and takes its cluster with it."""
    with psutil.Popen(argv, cwd=ROOT, stdout=log, stderr=log) as process:
        try:
            return process.communicate(timeout=within_s) and process.returncode
        except BaseException:
            print(Path(log.name).read_text()[-4000:])
            for_each([process, *process.children(recursive=True)], psutil.Process.kill)
            raise


def _note_margin(label, took_s, outcome):
    """Adds a line to the file that TRIAL_MARGINS names. Sorted, its last lines are the trials closest to a time-out."""
    if path := os.environ.get("TRIAL_MARGINS"):
        share, wait = outcome.figures["patience_used"], outcome.figures["closest_wait"]
        with Path(path).open("a") as file:
            file.write(f"{share:.2f} {label} {'held' if outcome.passed else 'FAILED'} in {took_s:.0f} s: {wait}\n")


async def _play(scenario, site, seed, folder, rate, released):
    gave_up = None
    async with recording(site.directory, folder / "history.jsonl", seed, rate) as recorder:
        recorder.traffic.as_released = bool(commit := released or scenario.starts_on)
        recorder.traffic.has_slow_relay = not commit or commit in (RELEASE_0_5, RELEASE_0_6)
        recorder.sends_wrong_tokens = commit != RELEASE_0_2  # they freeze it, which would hide its other faults
        stage = Stage(site, recorder, seed)
        if scenario.on_one_core:
            stage.watch = asyncio.create_task(stage.note_first_exit())  # through the read-back, until the loop ends
        await stage.healthy()
        await stage.result()
        if scenario.is_drill:
            recorder.is_drill = True
            recorder.client.write("drill", at=now())
        await scenario.play(stage)
        try:
            await stage.healthy()
        except TimeoutError as error:
            gave_up = error  # the trial has failed, and the read-back tells whether it was only slow
        await asyncio.sleep(stage.window_s)  # those who came back serve a whole window of traffic
    print(f"{now():.2f} read back", flush=True)
    if gave_up:
        raise gave_up


def _main(name, ledger, seed, folder, rate, nodes, released):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    scenario = SCENARIOS[name]
    if scenario.needs_root:
        assert os.getpid() == 1, "this scenario mounts and wires things, and runs only in namespaces of its own"
        subprocess.run(["ip", "link", "set", "dev", "lo", "up"], check=True)
    if scenario.on_one_core and psutil.LINUX:
        os.sched_setaffinity(0, reserved(int(nodes) // NODES))
    if released:
        os.environ.update(release_environment(released))
    with scenario.site(Path(folder), ledger == "etcd", int(nodes)) as site:
        asyncio.run(_play(scenario, site, int(seed), Path(folder), float(rate), released))


if __name__ == "__main__":
    _main(*sys.argv[1:])
