import signal
import subprocess
import sys

import pytest

SUPERVISOR = """
import os, signal, sys
from shoal.runtime.children import Children
from shoal.runtime.signals import stop_on_signals

def stop_after_the_call(frame, event, called):
    if event == "c_return" and called.__name__ == sys.argv[1] and frame.f_globals["__name__"] == "subprocess":
        sys.setprofile(None)
        os.kill(os.getpid(), signal.SIGTERM)

stop_on_signals()
children = Children()
try:
    sys.setprofile(stop_after_the_call)
    children.start(["sleep", "600"], None)
    while True:
        children.reap()
finally:
    children.close(0)
"""


@pytest.mark.parametrize("call", ["fork_exec", "acquire"])
def test_a_stop_at_any_moment_ends_a_supervisor_and_its_child(call):
    """The child shares the output, which therefore ends only once both have."""
    argv = [sys.executable, "-c", SUPERVISOR, call]
    assert subprocess.run(argv, capture_output=True, timeout=120).returncode == 128 + signal.SIGTERM
