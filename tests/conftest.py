"""Holds BLAS to one thread, as `shoal` does. Tests run seats in threads, and BLAS pools that share cores crawl."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
