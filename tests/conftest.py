"""Holds BLAS to one thread, as `shoal` does, and scikit-learn too. Pools of threads that share cores crawl."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")


def pytest_collection_modifyitems(items):
    """The longest test by far starts first. Other workers steal the tests that wait behind it."""
    items.sort(key=lambda item: "[short-of-cpu-" not in item.nodeid)
