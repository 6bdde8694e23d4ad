"""A small process that forks a node's children, so that each starts in milliseconds with its modules loaded.

The node cannot fork them itself, since it has threads, and a child would pin a copy of its memory. Each request brings
three sockets. The child talks to the node over the first. The second is its tether: the forker writes the child's id
and later its exit status to it, and kills the child when the node closes it, as happens however the node ends. The
third is a hatch, through which the node hands it other sockets.
"""

import contextlib
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import traceback
from typing import NoReturn

from shoal.runtime.memory import keep_freed_memory
from shoal.runtime.processes import child

NUMBER = struct.Struct("=i")


class Forker:
    """With no forker alive, one is started as a program of its own, and its children import what they need."""

    def __init__(self) -> None:
        self._requests, theirs = socket.socketpair()
        self._program: subprocess.Popen[bytes] | None = None
        self.pid: int | None = None
        theirs.close()

    def copy_this_process(self) -> None:
        """Makes the forker from this process, with its modules. Call it before there is a thread or an open file."""
        with self._reconnected() as theirs:
            if not (pid := os.fork()):
                self._requests.close()
                _serve(theirs)
        self.pid = pid

    def fork(self) -> tuple[socket.socket, ...]:
        """The node's ends of a new child's connection, tether and hatch."""
        pairs = [socket.socketpair() for _ in range(3)]
        with contextlib.ExitStack() as stack:
            ends = [stack.enter_context(their_end).fileno() for _, their_end in pairs]
            try:
                socket.send_fds(self._requests, [b"+"], ends)
            except ConnectionError:
                with self._reconnected() as theirs:
                    self._program = subprocess.Popen([sys.executable, "-m", __name__], stdin=theirs.fileno())
                self.pid = self._program.pid
                socket.send_fds(self._requests, [b"+"], ends)
        return tuple(ours for ours, _ in pairs)

    def kill(self) -> None:
        """Its children live on, and the next `fork` starts another forker."""
        if self.pid:
            with contextlib.suppress(OSError):
                os.kill(self.pid, signal.SIGKILL)  # it is not reaped until it is replaced, so the id is still its own

    def _reconnected(self) -> socket.socket:
        self._requests.close()
        self._requests, theirs = socket.socketpair()
        return theirs


def _serve(requests: socket.socket) -> NoReturn:
    """A signal to the whole process group is the node's to act on, or a stop would look like a failed analysis."""
    try:
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, signal.SIG_IGN)
        _fork_on_request(requests)
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)


def _fork_on_request(requests: socket.socket) -> None:
    tethers = dict[int, socket.socket]()
    exits, alarm = socket.socketpair()
    alarm.setblocking(False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(alarm.fileno())
    while True:
        ready = select.select([requests, exits, *tethers.values()], [], [])[0]
        for pid in [pid for pid, tether in tethers.items() if tether in ready]:
            os.kill(pid, signal.SIGKILL)
            _reap(pid, tethers, 0)
        if exits in ready:
            exits.recv(4096)
            for pid in list(tethers):
                _reap(pid, tethers, os.WNOHANG)
        if requests in ready:
            if not (ends := socket.recv_fds(requests, 1, 3)[1]):
                for pid in tethers:
                    os.kill(pid, signal.SIGKILL)
                return
            connection, tether, hatch = (socket.socket(fileno=end) for end in ends)
            with connection, hatch:
                if not (pid := os.fork()):
                    signal.set_wakeup_fd(-1)
                    for other in (requests, exits, alarm, tether, *tethers.values()):
                        other.close()
                    child.serve(connection, hatch)
                tethers[pid] = tether
                with contextlib.suppress(ConnectionError):
                    tether.send(NUMBER.pack(pid))


def _reap(pid: int, tethers: dict[int, socket.socket], flags: int) -> None:
    has_ended, status = os.waitpid(pid, flags)
    if has_ended:
        with tethers.pop(pid) as tether, contextlib.suppress(ConnectionError):
            tether.send(NUMBER.pack(os.waitstatus_to_exitcode(status)))


if __name__ == "__main__":
    keep_freed_memory()
    _serve(socket.socket(fileno=sys.stdin.fileno()))
