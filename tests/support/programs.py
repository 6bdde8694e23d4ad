"""Other people's programs that some tests run."""

import contextlib
import os
import shutil
import subprocess

import pytest


def installed(name):
    """Its path. Without it the test is skipped, but fails in CI."""
    if path := shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin"):
        return path
    return (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not installed")


@contextlib.contextmanager
def running(name, *arguments, log):
    """If the test fails, the end of the program's output is printed."""
    argv = [installed(name), *map(str, arguments)]
    with log.open("ab") as output, subprocess.Popen(argv, stdout=output, stderr=output) as process:
        try:
            yield process
        except BaseException:
            print(log.read_text(errors="replace")[-4000:])
            raise
        finally:
            process.kill()
