"""Earlier releases, taken from the repository's history."""

import fcntl
import functools
import os
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from shoal.deploy.etcd_config import etcd_program
from tests.support.etcd import require_etcd

RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4 = "31b22f7", "a75ada0", "fa15b5d", "f39ba3b"
RELEASE_0_5, RELEASE_0_6 = "37869449", "436af069"
ROOT = Path(__file__).parents[2]
BUILT = ROOT / ".tools" / "releases" / sysconfig.get_config_var("SOABI")


def require_release(commit):
    require_etcd()
    if subprocess.run(["git", "cat-file", "-e", commit], cwd=ROOT, capture_output=True).returncode:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"commit {commit} is not in this checkout")


def release_environment(commit):
    """The environment in which `python -m shoal` is the release."""
    require_release(commit)
    path = f"{Path(etcd_program()).parent}{os.pathsep}{os.environ['PATH']}"
    return os.environ | {"PYTHONPATH": str(release_source(commit)), "PATH": path}


@functools.cache
def release_source(commit):
    """The first process to ask for a release builds it, and all others share it, in later runs too."""
    folder, built = BUILT / commit, BUILT / f"{commit}.built"
    BUILT.mkdir(parents=True, exist_ok=True)
    with (BUILT / f"{commit}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not built.exists():
            _build(commit, folder)
            built.touch()
    return folder / "src"


def _build(commit, folder):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=ROOT)
    subprocess.run(["tar", "-x"], input=archive, cwd=folder, check=True)
    for source in folder.glob("src/shoal/native/*.c"):
        flags = "-O1", "-shared", "-fPIC", "-ffp-contract=off", f"-I{sysconfig.get_path('include')}"
        unresolved = ("-undefined", "dynamic_lookup") if sys.platform == "darwin" else ()
        subprocess.run(["cc", *flags, *unresolved, source, "-o", source.with_suffix(".so")], check=True)
    subprocess.run([sys.executable, "-m", "compileall", "-q", folder / "src"], check=True)
