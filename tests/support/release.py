"""The last release, taken from the repository's history."""

import os
import subprocess
from pathlib import Path

import pytest

from shoal.deploy.etcd_config import etcd_program
from tests.support.etcd import require_etcd

RELEASE = "31b22f7"
ROOT = Path(__file__).parents[2]


def require_release():
    require_etcd()
    if subprocess.run(["git", "cat-file", "-e", RELEASE], cwd=ROOT, capture_output=True).returncode:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"commit {RELEASE} is not in this checkout")


def release_environment(folder):
    """Unpacks it there, and returns the environment in which `python -m shoal` is the release."""
    folder.mkdir(exist_ok=True)
    archive = subprocess.check_output(["git", "archive", RELEASE, "src"], cwd=ROOT)
    subprocess.run(["tar", "-x"], input=archive, cwd=folder, check=True)
    path = f"{Path(etcd_program()).parent}{os.pathsep}{os.environ['PATH']}"
    return os.environ | {"PYTHONPATH": str(folder / "src"), "PATH": path}
