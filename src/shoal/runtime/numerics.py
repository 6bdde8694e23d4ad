"""Sets numpy and its BLAS up for this machine. They read the environment when they load, and children inherit it."""

import contextlib
from collections.abc import MutableMapping
from itertools import takewhile
from pathlib import Path

THREADS = "OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "VECLIB_MAXIMUM_THREADS"
AVX512 = "X86_V4 AVX512F AVX512CD AVX512_SKX AVX512_CLX AVX512_CNL AVX512_ICL AVX512_SPR"  # in any release of numpy
DISABLED = "NPY_DISABLE_CPU_FEATURES"
ZEN_3_AND_4 = "AuthenticAMD", "25"


def configure(environment: MutableMapping[str, str], cpuinfo: Path = Path("/proc/cpuinfo")) -> None:
    """What the operator has set stays. Processes are the unit of parallelism, so BLAS gets one thread.

    numpy's AVX-512 sorts use an instruction that Zen 4 runs in microcode, so there it gets AVX2.
    See journal/after-the-close.md.
    """
    for variable in THREADS:
        environment.setdefault(variable, "1")
    if "NPY_ENABLE_CPU_FEATURES" not in environment and _is_zen_4(cpuinfo):
        environment.setdefault(DISABLED, AVX512)


def _is_zen_4(cpuinfo: Path) -> bool:
    with contextlib.suppress(OSError), cpuinfo.open(errors="replace") as lines:
        fields = (line.partition(":") for line in takewhile(str.strip, lines))
        first = {name.strip(): value.strip() for name, _, value in fields}
        return (first.get("vendor_id"), first.get("cpu family")) == ZEN_3_AND_4 and "avx512f" in first.get("flags", "")
    return False
