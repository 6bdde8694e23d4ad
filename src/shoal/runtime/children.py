"""Child processes that never outlive the command that started them."""

import contextlib
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from shoal.runtime import reaper
from shoal.runtime.signals import uninterrupted

WANTED_OPEN_FILES = 65_536


class Children:
    """`scratch` is a folder to remove once they have all ended."""

    def __init__(self, scratch: Path | None = None) -> None:
        self._running: list[subprocess.Popen[bytes]] = []
        self._reaper = subprocess.Popen(
            [sys.executable, "-I", "-S", reaper.__file__, *([str(scratch)] if scratch else [])],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            bufsize=0,
            start_new_session=True,
        )

    @uninterrupted()
    def start(self, argv: Sequence[str], log: Path | None, pass_fds: Sequence[int] = ()) -> subprocess.Popen[bytes]:
        """With no `log`, the child shares this process's output."""
        with log.open("ab") if log else contextlib.nullcontext() as output:
            child = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output, pass_fds=pass_fds)
        self._running.append(child)
        self._tell_reaper(f"+{child.pid}")
        return child

    @uninterrupted()
    def reap(self) -> list[subprocess.Popen[bytes]]:
        """The children that have ended since the last call."""
        ended = [child for child in self._running if child.poll() is not None]
        for child in ended:
            self._running.remove(child)
            self._tell_reaper(f"-{child.pid}")
        return ended

    def close(self, grace_s: float, *, at_once: bool = False) -> None:
        """Asks every child to stop, paused ones too, and kills those that are still there after `grace_s`.

        A node that is to stop `at_once` does not first finish the result that it is working on.
        """
        for child in self._running:
            child.terminate()
            if at_once:
                child.send_signal(signal.SIGINT)
            child.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + grace_s
        while self._running and time.monotonic() < deadline:
            time.sleep(0.02)
            self.reap()
        for child in self._running:
            child.kill()
        for child in self._running:
            child.wait()
        self.reap()
        self._reaper.communicate()

    def _tell_reaper(self, line: str) -> None:
        assert self._reaper.stdin is not None
        with contextlib.suppress(BrokenPipeError):
            self._reaper.stdin.write(f"{line}\n".encode())


@contextlib.contextmanager
def scratch_folder() -> Iterator[Path]:
    """A temporary folder that goes however this process ends."""
    folder = Path(tempfile.mkdtemp(prefix="shoal-"))
    children = Children(folder)
    try:
        yield folder
    finally:
        children.close(0)


def open_file_limit() -> int:
    soft = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return sys.maxsize if soft == resource.RLIM_INFINITY else soft


def raise_open_file_limit() -> None:
    """For this process and its children."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = WANTED_OPEN_FILES if hard == resource.RLIM_INFINITY else min(hard, WANTED_OPEN_FILES)
    if soft != resource.RLIM_INFINITY and soft < wanted:
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
