import os
import subprocess
import sys

import pytest

from shoal.runtime import numerics
from shoal.runtime.numerics import DISABLED


def configured(folder, vendor, family, flags, **environment):
    (folder / "cpuinfo").write_text(f"vendor_id\t: {vendor}\ncpu family\t: {family}\nflags\t\t: {flags}\n\n" * 2)
    numerics.configure(environment, folder / "cpuinfo")
    return environment


@pytest.mark.parametrize(
    ("processor", "is_disabled"),
    [
        (("AuthenticAMD", 25, "avx2 avx512f"), True),
        (("AuthenticAMD", 25, "avx2"), False),
        (("AuthenticAMD", 26, "avx2 avx512f"), False),
        (("GenuineIntel", 6, "avx2 avx512f"), False),
    ],
)
def test_only_zen_4_does_without_avx_512(tmp_path, processor, is_disabled):
    assert (DISABLED in configured(tmp_path, *processor)) == is_disabled


@pytest.mark.parametrize("variable", [DISABLED, "NPY_ENABLE_CPU_FEATURES"])
def test_the_operators_choice_stays(tmp_path, variable):
    own = dict.fromkeys(numerics.THREADS, "4") | {variable: ""}
    assert configured(tmp_path, "AuthenticAMD", 25, "avx512f", **own) == own


def test_a_system_that_does_not_name_its_processor_gets_one_thread_all_the_same(tmp_path):
    numerics.configure(environment := {}, tmp_path / "absent")
    assert environment == dict.fromkeys(numerics.THREADS, "1")


def test_numpy_takes_the_names_quietly_and_then_has_no_avx_512_to_dispatch_to():
    program = "from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__"
    program += "; print(*filter(__cpu_features__.get, __cpu_dispatch__))"
    ran = subprocess.run(
        [sys.executable, "-c", program], env=os.environ | {DISABLED: numerics.AVX512}, capture_output=True
    )
    assert (ran.returncode, ran.stderr) == (0, b"")
    assert b"512" not in ran.stdout and b"V4" not in ran.stdout
