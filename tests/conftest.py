"""Holds BLAS to one thread, as `shoal` does, and scikit-learn too. Pools of threads that share cores crawl."""

import os

import hypothesis

pytest_plugins = ["tests.support.costs"]

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")

hypothesis.settings.register_profile(
    "seeded", derandomize=True, deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("seeded")

LONG_TRIALS = "short-of-cpu overload long-backlog long-results folding- mates-lose hubs-fail region- lead-killed"
LONGEST = "tests/promises/test_siege.py", *(f"test_the_promises_hold[{name}" for name in LONG_TRIALS.split())


def pytest_collection_modifyitems(items):
    """The longest tests go first, so that a run does not end with one worker still at them."""
    items.sort(key=lambda item: [each not in item.nodeid for each in LONGEST])
