"""What a sort of 64-bit keys costs on this processor, with numpy's AVX-512 code and without it.

    python -m benchmarks.sorting

A seat of 5,000 users sorts about two million keys after the close, so run this beside any trial on new machines.
"""

import os
import subprocess
import sys
import timeit

from shoal.runtime import numerics

KEYS = 250_000


def time_sort():
    import numpy as np

    keys = np.random.default_rng(0).integers(2**63, size=KEYS, dtype=np.uint64)
    print(f"{min(timeit.repeat(lambda: np.sort(keys), number=1, repeat=9)) / KEYS * 1e9:.1f} ns a key")


def main():
    numerics.configure(chosen := {})
    choices = {"as Shoal sets it": chosen.get(numerics.DISABLED, ""), "with AVX-512": "", "without": numerics.AVX512}
    for name, disabled in choices.items():
        print(name, end=": ", flush=True)
        program = "from benchmarks.sorting import time_sort; time_sort()"
        subprocess.run([sys.executable, "-c", program], env=os.environ | {numerics.DISABLED: disabled}, check=True)


if __name__ == "__main__":
    main()
