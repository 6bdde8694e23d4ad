"""Outlives a command by a moment, to end the processes that it leaves behind, even after SIGKILL.

Run as a script, with the folders to remove as its arguments. It reads `+PID` and `-PID` lines until its input closes.
"""

import contextlib
import os
import shutil
import signal
import sys
import time


def main() -> None:
    running: set[int] = set()
    for line in sys.stdin:
        if line.startswith("+"):
            running.add(int(line[1:]))
        else:
            running.discard(int(line[1:]))
    for pid in running:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    if running:
        time.sleep(0.5)  # a killed process may still finish making a file
    for folder in sys.argv[1:]:
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    main()
