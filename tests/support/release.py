"""Earlier releases, taken from the repository's history."""

import os
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from shoal.deploy.etcd_config import etcd_program
from tests.support.etcd import require_etcd

RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4 = "31b22f7", "a75ada0", "fa15b5d", "f39ba3b"
RELEASE_0_5 = "37869449"
ROOT = Path(__file__).parents[2]
_ONE_LEVEL_ON = """
import shoal, shoal.windows.levels
shoal.__version__ = "next"
shoal.windows.levels.NEWEST_LEVEL += 1
from shoal.cli.main import main
main()
"""
NEXT_RELEASE = [sys.executable, "-c", _ONE_LEVEL_ON]  # stands in for one whose calendar this release cannot read


def require_release(commit=RELEASE_0_1):
    require_etcd()
    if subprocess.run(["git", "cat-file", "-e", commit], cwd=ROOT, capture_output=True).returncode:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"commit {commit} is not in this checkout")


def release_environment(folder, commit=RELEASE_0_1):
    """Unpacks it there, and returns the environment in which `python -m shoal` is the release."""
    folder.mkdir(exist_ok=True)
    archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=ROOT)
    subprocess.run(["tar", "-x"], input=archive, cwd=folder, check=True)
    for source in folder.glob("src/shoal/native/*.c"):
        flags = "-shared", "-fPIC", "-ffp-contract=off", f"-I{sysconfig.get_path('include')}"
        unresolved = ("-undefined", "dynamic_lookup") if sys.platform == "darwin" else ()
        subprocess.run(["cc", *flags, *unresolved, source, "-o", source.with_suffix(".so")], check=True)
    path = f"{Path(etcd_program()).parent}{os.pathsep}{os.environ['PATH']}"
    return os.environ | {"PYTHONPATH": str(folder / "src"), "PATH": path}
