"""Every benchmark runs to its end at a tiny size, and checks its own answers there."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.trial.report import Job, Leg, phase_rows
from benchmarks.trial.script import Trial, read_script
from shoal.deploy.hosts import Host
from shoal.runtime.timeline import Instant, Span, Wait
from tests.promises.trial import cannot_isolate
from tests.support.cluster import json_lines
from tests.support.etcd import require_etcd
from tests.support.scripted import chatter

ROOT = Path(__file__).parents[1]
TINY = {
    "accuracy": "floor --seeds 1 --users 100 --workers 1",
    "calendar_size": "--days 1",
    "capacity": "--nodes 3 --users 2000 --period 12 --other-scripts",
    "central": "verify --users 1000 --lanes 12 --cores 1",
    "close": "--nodes 2 --users 500 --copies 2 --refreshes 0",
    "collectives": "--seats 2 --cores 1",
    "commands": "--users 300",
    "console": "--users 10000 --nodes 3 --repeats 1",
    "copies": "",
    "cores": "refresh --cores 1 2 --users 1000",
    "days": "size --users 200 --days 1 --towns 2 --seats 2 --workers 1",
    "decisions": "--decisions 40 --flood 20",
    "drill": "outage --nodes 3 --users 2000 --relays 20 --feeders 1 "
    "--window 5 --horizon 20 --before 6 --lasts 8 --after 45",
    "erasing": "--nodes 3 --users 2000 --periods 1",
    "facts": "--seeds 1 --users 500 --processes 1",
    "faults": "--nodes 5 --rate 100 --window 6 --periods 1 --faults split siege --bots 100 --siege-periods 2",
    "groups": "--nodes 3 --versions 70 --groups 20 --members 8 --verdicts 5 --refreshes 1",
    "growth": "--seats 2 --cores 1 --repeats 1",
    "ingest": "--nodes 3 --rate 200 --seconds 2 --warm-up 1 --feeders 1 --relays 20",
    "joining": "--nodes 3 --to 4 --users 2000 --relays 20 --window 5 --horizon 15 --feeders 1",
    "ledger": "sqlite --nodes 4 --repeats 1",
    "repair": "--megabytes 1",
    "long_lane": "lane --hours 1 --more 0 --users 100",
    "long_query": "lane --hours 1 --users 300 --copies 2",
    "long_results": ". --nodes 1 --hours 1",
    "long_seats": "hours --users 10000 --hours 0.25 --seats 2 1 --workers 1",
    "mail": "--bytes 100 --steps 2",
    "month": "site --days 0.125 --messages 500 --refreshes 1 --idle 1",
    "names": "--days 2 --renames 100 --messages 500 --refreshes 1",
    "one_seat": "seat.pickle --record --seats 2 --users 1000 --cores 1 --repeats 1",
    "other_scripts": "generate --out chat --users 200 --seconds 30",
    "period_cost": "--nodes 3 --users 2000",
    "proposals": "--seats 2 --cores 1 --repeats 1",
    "raids": "--nodes 1 --users 500 --relays 20 --feeders 1 --window 2 --every 2 --horizon 20 "
    "--raids 1 --lasts 4 --seconds 6",
    "reading": "chat.jsonl",
    "refresh": "--nodes 3 --users 2000 --relays 20 --window 10 --horizon 60 --refreshes 1 --feeders 1",
    "screen": "--users 2000 --seats 2 --cores 1 --repeats 1",
    "search": "lane --hours 1 --users 100 --lag 1",
    "second_half": "seats --record --seats 2 --users 300 --cores 1",
    "segments": "--users 60000",
    "row_index": "--users 60000 --fts5 1",
    "sightings": "--users 100",
    "sorting": "",
    "starting": "--nodes 4 --seconds 4 --window 5",
    "stragglers": "--nodes 4 --users 2000 --window 6 --refreshes 1 --notice 1 --feeders 1 --fault delay",
    # These show nothing in less than minutes, so they get only as far as their imports and flags.
    "backlog": "--help",
    "payloads": "--help",
    "soak": "--help",
    "trial": "--help",
    "weeks": "--help",
    # These need a peer that CI does not install, so they get only as far as their imports and flags.
    "central_peer": "--help",
    "tucker_peer": "--help",
}


def test_every_benchmark_is_listed():
    modules = {path.stem for path in ROOT.glob("benchmarks/*.py") if "__main__" in path.read_text()}
    assert modules | {path.parent.name for path in ROOT.glob("benchmarks/*/__main__.py")} == set(TINY)


@pytest.mark.parametrize("name", TINY)
def test_a_benchmark_runs(tmp_path, name):
    if name in ("faults", "starting", "stragglers"):
        require_etcd()
        if reason := cannot_isolate():
            pytest.skip(reason)
    (tmp_path / "chat.jsonl").write_text(json_lines(chatter(50)))
    environment = os.environ | {"PYTHONPATH": str(ROOT), "OPENBLAS_NUM_THREADS": "1"}
    if name == "tucker_peer":
        (tmp_path / "pyttb.py").touch()
    argv = [sys.executable, "-m", f"benchmarks.{name}", *TINY[name].split()]
    done = subprocess.run(argv, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout[-2000:] + done.stderr[-4000:]
    assert done.stdout


def test_a_trials_script_decides_the_network_and_who_plays_and_is_struck():
    flags = dict.fromkeys(Trial.__struct_fields__, 0) | {"users": 9, "relays": 5, "every": 30, "settle": 50}
    script, hosts = read_script("steady:2,rise,event:2,event+kill-all,steady"), [Host(f"h{n}") for n in range(9)]
    trial = Trial(**flags | {"script": script, "hosts": hosts, "feeders": 2})
    assert trial.network(1000) == {
        "users": 9,
        "relays": 5,
        "seed": 0,
        "rises": (1080,),
        "event": 1110,
        "event_seconds": 90,
    }
    assert trial.ends_of("kill-all", 1000) == [1200]
    assert {index: list(played) for index in range(9) if (played := trial.relays_of(index))} == {
        3: [0, 1],
        4: [2, 3, 4],
    }
    assert [index for index in range(8) if not trial.strikes("kill-all", 1200, index, False)] == [3, 4]


def test_a_trials_swaps_go_round_its_builds():
    flags = dict.fromkeys(Trial.__struct_fields__, 0) | {"every": 30, "builds": ["/old"], "swap_to": ["/new"]}
    trial = Trial(**flags | {"script": read_script("steady,swap,steady,swap")})
    assert trial.swaps(900) == [920, 980]
    assert trial.labels(0, 900) == {900: "steady (old)", 930: "swap (new)", 960: "steady (new)", 990: "swap (old)"}
    assert trial.environment(0, 1)["PYTHONPATH"].split(os.pathsep)[0] == "/new"


def test_a_trials_critical_path_goes_through_the_replica_that_sent_first():
    def span(member, began, ended, cpu_s, **given):
        return Span("refresh", 0, "job", member, "screen", began, ended, computing_s=cpu_s, **given)

    job = Job()
    job.add(0, span(0, 2, 9, 1.5, sent={1: Instant(3, 0.5)}, waits=[Wait([0, 1], 1, Instant(7, 1))]))
    job.add(1, span(1, 2, 9.5, 1, sent={1: Instant(8, 1)}))
    job.add(2, span(1, 3, 6.5, 2, sent={1: Instant(6, 2)}))
    assert job.critical_path(10) == [Leg(2, 3, 2, 1, 0, 1, 0), Leg(0, 7, 0.5, 1.5, 1, 0, 1)]
    [row] = phase_rows(job.replicas.values(), 0)
    assert (row["Of"], row["Half"], row["Last"]) == (2, "7.75", "9.00")
