"""Real processes fail under load, and every promise must hold for what clients saw."""

import shutil

import pytest

from tests.promises import trial
from tests.promises.scenarios import SCENARIOS
from tests.support.etcd import require_etcd

SEED = 1
TRIALS = [
    (name, ledger) for name, scenario in SCENARIOS.items() if not scenario.soak_only for ledger in scenario.ledgers
]


@pytest.mark.parametrize(("name", "ledger"), TRIALS)
def test_the_promises_hold(name, ledger, tmp_path):
    if ledger == "etcd":
        require_etcd()
    if SCENARIOS[name].needs_root and (reason := trial.cannot_isolate()):
        pytest.skip(reason)

    outcome = trial.run(name, ledger, SEED, tmp_path)

    assert outcome.passed, f"{outcome.report}\nThe history and the logs are in {tmp_path}."
    for exercised in ("acknowledged", "late", "with_groups", "verified", "queries_answered"):
        assert outcome.figures[exercised] > 0, outcome.report
    shutil.rmtree(tmp_path)
