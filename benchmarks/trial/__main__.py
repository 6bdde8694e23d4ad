"""A whole trial on any list of hosts: start, backlog, a live event, faults, analysts, and where the time went.

    python -m benchmarks.trial prepare T --hosts FILE --script steady,steady,freeze,kill-lead    # then copy T to each
    python -m benchmarks.trial host T --index I --start EPOCH --data DIR --out DIR               # on every host
    python -m benchmarks.trial report T OUTS                     # OUTS/I is a copy of host I's --out, at any moment
    python -m benchmarks.trial inside T OUTS END... --stacks DIR  # processes, rounds and profiles, given --probe
    python -m benchmarks.trial rehearse T --nodes 6 --every 30   # all three, on this machine

A script gives each period's scenes. `steady:2,event:4,event+kill,event:3` has an event of eight periods, with a node
killed at its peak. In each `rise`, ordinary chat grows for good by half of its first rate.
In a `swap`, all nodes are killed and started on the next build, with their data. A `settle` is a steady period that is
reported apart. So `--builds A --swap-to B --script steady:5,swap,settle:4,steady:5` times both on one backlog.

The hosts tell each other nothing. Each follows the same script by its own clock, so the clocks must agree.
After a power cut, give each host but the last its command again. It carries on with what its disk has kept.
"""

import argparse
import gc
import os
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.trial.script import SCENES, Trial, prepare, read_script
from shoal.deploy.local.ports import Ports

COMMANDS = ("prepare", "host", "report", "inside", "rehearse")


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    adds = {name: commands.add_parser(name).add_argument for name in COMMANDS}
    for add in adds.values():
        add("folder", type=Path)
    what = "host[:port],zone on each line: the nodes, any feeders, three hosts for etcd, and one that watches"
    adds["prepare"]("--hosts", type=Path, required=True, help=what)
    adds["rehearse"]("--nodes", type=int, default=6)
    adds["rehearse"]("--cores", type=int, help="pin each node's host to so many cores, and other hosts to the rest")
    for add in (adds["prepare"], adds["rehearse"]):
        add("--script", type=read_script, default="steady:4", help=f"made of {SCENES}")
        what = "A,B,A: folders with a built package `shoal`, each of which gets a turn; an empty one is this checkout's"
        add("--builds", type=lambda text: text.split(","), default=[""], help=what)
        what = "B: the builds that each `swap` goes on to, and then back to the first. They must read each other's data"
        add("--swap-to", type=lambda text: text.split(","), default=[], help=what)
        add("--feeders", type=int, default=0, help="hosts that only play the relays; default: the nodes' hosts do")
        add("--users", type=int, help="default: 5,000 a node")
        add("--relays", type=int, default=400)
        add("--seed", type=int, default=0)
        add("--every", type=int, default=150, help="seconds between results")
        add("--horizon", type=int, default=900)
        add("--backlog", type=int, default=900, help="seconds of chat from before the start, which are sent at once")
        add("--settle", type=int, default=240, help="the script begins with the first period that ends after this")
        add("--strike", type=float, default=2.5, help="a fault begins this long after its period's end")
        add("--lasts", type=float, default=40, help="seconds of each fault")
        add("--analysts", type=int, default=25)
        add("--raiders", type=int, help="in the event's great raid; default: one for every 20 users")
        add("--patience", type=int, default=70, help="a turn ends at most this long after its last period")
        add("--probe", action="store_true", help="have nodes record their children's tasks, slow steps and payloads")
        add("--profile", type=int, default=0, help="py-spy's samples a second, of each node and its refresh's seat")
    adds["host"]("--index", type=int, required=True, help="its line in the list of hosts, from 0")
    adds["host"]("--start", type=int, required=True, help="when all begin, in seconds since 1970")
    adds["host"]("--data", type=Path, required=True, help="a new folder for what it stores")
    adds["host"]("--out", type=Path, required=True, help="a new folder for its logs and measurements")
    adds["report"]("outs", type=Path)
    adds["report"]("--check", action=argparse.BooleanOptionalAction, default=True, help="against the truth")
    adds["inside"]("outs", type=Path)
    adds["inside"]("ends", type=int, nargs="+", help="of the periods to look at, in seconds since 1970")
    adds["inside"]("--turn", type=int, default=0)
    adds["inside"]("--stacks", type=Path, required=True, help="a folder for the merged profiles")
    return parser.parse_args()


def cores_of(index, arguments):
    cores, each = sorted(os.sched_getaffinity(0)), arguments.cores or 0
    own = cores[index * each : (index + 1) * each] if index < arguments.nodes else cores[arguments.nodes * each :]
    return own or cores


def rehearse(arguments, ports):
    """Each host has a loopback address of its own, and etcd takes the two ports after the nodes'."""
    folder, count = arguments.folder, arguments.nodes + arguments.feeders + 4
    folder.mkdir(parents=True)
    port = next(
        port for port in iter(lambda: ports.take_free(1)[0], None) if all(map(ports.take, (port + 1, port + 2)))
    )
    lines = (f"127.0.0.{index + 1}:{port},zone{index % 3}\n" for index in range(count))
    arguments.hosts, arguments.outs, arguments.check = folder / "hosts.txt", folder / "outs", True
    arguments.hosts.write_text("".join(lines))
    prepare(arguments)
    argv, hosts = [sys.executable, "-m", "benchmarks.trial", "host", folder, f"--start={time.time() + 5:.0f}"], []
    try:
        for index in range(count):
            own = [f"--index={index}", f"--data={folder}/data/{index}", f"--out={arguments.outs}/{index}"]
            hosts.append(subprocess.Popen([*argv, *own]))
            os.sched_setaffinity(hosts[-1].pid, cores_of(index, arguments))
        hosts[-1].wait()
    finally:
        for host in hosts:
            host.terminate()
        for host in hosts:
            host.wait()


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    arguments = read_arguments()
    if arguments.command in ("report", "inside"):
        gc.disable()  # they read millions of small objects, and keep them all
    if arguments.command == "prepare":
        prepare(arguments)
    elif arguments.command == "host":
        from benchmarks.trial.host import run_host

        run_host(arguments.folder, arguments.index, arguments.start, arguments.data, arguments.out)
    elif arguments.command == "inside":
        from benchmarks.trial.inside import look_inside

        look_inside(Trial.read(arguments.folder), arguments.turn, arguments.outs, arguments.ends, arguments.stacks)
    else:
        from benchmarks.trial.report import report  # a host would spend seconds on importing it

        if arguments.command == "rehearse":
            with Ports() as ports:
                rehearse(arguments, ports)
        trial = Trial.read(arguments.folder)
        outcomes = [report(trial, turn, arguments.outs, arguments.check) for turn in range(len(trial.builds))]
        sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
