"""Holds BLAS to one thread, as `shoal` does, and scikit-learn too. Pools of threads that share cores crawl."""

import itertools
import os

import hypothesis

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")

hypothesis.settings.register_profile(
    "seeded", derandomize=True, deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("seeded")

TRIALS = "tests/promises/test_scenarios.py", "tests/promises/test_siege.py"


def pytest_collection_modifyitems(items):
    """The fault trials take minutes each, so they go first, and the run does not end with one worker still at a trial.

    Each worker starts with an even stretch of the list. A trial keeps about three cores busy and most other tests one,
    so only two thirds of the stretches begin with trials.
    """
    items.sort(key=lambda item: "[short-of-cpu-" not in item.nodeid)  # the longest by far
    trials = [item for item in items if item.nodeid.startswith(TRIALS)]
    rest = iter([item for item in items if not item.nodeid.startswith(TRIALS)])
    workers, ordered = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)), []
    at_trials = workers - workers // 3
    for worker in range(workers):
        stretch = (len(items) - len(ordered)) // (workers - worker)
        share = trials[worker::at_trials] if worker < at_trials else []
        ordered += [*share, *itertools.islice(rest, max(stretch - len(share), 0))]
    items[:] = [*ordered, *rest]
