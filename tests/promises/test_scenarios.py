"""Real processes fail under load, and every promise must hold for what clients saw."""

import json
import os
import shutil
import subprocess
import sys

import pytest

from tests.promises import trial
from tests.promises.cores import room_for
from tests.promises.machines import NODES, local_site
from tests.promises.scenarios import SCENARIOS
from tests.support.etcd import require_etcd
from tests.support.release import require_release

SEED = 1
MAY_RUN_OUT_OF_TIME = {"short-of-cpu": 600}
"""It needs nearly all of a fast core. This is every test's limit, after which its record is still checked."""
TRIALS = [(name, ledger) for name, each in SCENARIOS.items() for ledger in each.ledgers if ledger not in each.soak_only]


pytestmark = pytest.mark.timeout(func_only=True)  # the wait for cores does not count


@pytest.fixture(autouse=True)
def cores(request, tmp_path_factory):
    nodes = SCENARIOS[request.getfixturevalue("name")].nodes if "name" in request.fixturenames else NODES
    with room_for(nodes, tmp_path_factory.getbasetemp().parent):
        yield


def with_time_to_check(name, ledger):
    limit_s = MAY_RUN_OUT_OF_TIME.get(name)
    return pytest.param(name, ledger, marks=[pytest.mark.timeout(2 * limit_s, func_only=True)] if limit_s else [])


@pytest.mark.parametrize(("name", "ledger"), [with_time_to_check(*each) for each in TRIALS])
def test_the_promises_hold(name, ledger, tmp_path):
    if ledger == "etcd":
        require_etcd()
    if commit := SCENARIOS[name].starts_on:
        require_release(commit)
    if SCENARIOS[name].needs_root and (reason := trial.cannot_isolate()):
        (pytest.fail if os.environ.get("CI") else pytest.skip)(reason)

    outcome = trial.run(name, ledger, SEED, tmp_path, within_s=MAY_RUN_OUT_OF_TIME.get(name))

    if name in MAY_RUN_OUT_OF_TIME and outcome.only_ran_out_of_time:
        pytest.xfail(f"a cluster on one slow or shared core does not catch up in time:\n{outcome.report}")
    assert outcome.passed, f"{outcome.report}\nThe history and the logs are in {tmp_path}."
    for exercised in ("acknowledged", "late", "straddling", "with_groups", "verified", "queries_answered"):
        assert outcome.figures[exercised] > 0, outcome.report
    shutil.rmtree(tmp_path)


def test_the_commands_pass_a_real_history_and_catch_one_lost_message(tmp_path):
    def promises(*arguments):
        argv = [sys.executable, "-m", "tests.promises", *map(str, arguments)]
        return subprocess.run(argv, cwd=trial.ROOT, capture_output=True, text=True)

    path = tmp_path / "history.jsonl"
    with local_site(tmp_path, etcd=False) as site:
        recorded = promises("record", "--cluster", site.directory, "--seconds", 4, "--seed", SEED, "--out", path)
    assert recorded.returncode == 0, recorded.stderr
    honest = promises("check", path, "--single-faults")
    assert honest.returncode == 0, honest.stdout

    events = [json.loads(line) for line in path.read_text().splitlines()]
    listings = [event["answer"] for event in events if event["kind"] == "messages" and event["status"] == 200]
    next(listing for listing in reversed(listings) if listing).pop()
    path.write_text("\n".join(map(json.dumps, events)))
    doctored = promises("check", path)
    assert doctored.returncode == 1
    assert "promise 1: BROKEN" in doctored.stdout
