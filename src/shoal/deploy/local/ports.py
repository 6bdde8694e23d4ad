"""Loopback ports that stay a cluster's own, even while the node that listens on one is down."""

import contextlib
import errno
import random
import socket

from shoal.runtime.errors import CommandError

HOST = "127.0.0.1"
# Below the ranges from which Linux and macOS give ports to outgoing connections.
CANDIDATES = range(10_000, 32_768)


class Ports(contextlib.ExitStack):
    """Holds each TCP port's UDP twin until closed, as a lock that other clusters see and that dies with its owner."""

    def take_free(self, count: int) -> list[int]:
        taken: list[int] = []
        candidates = iter(random.SystemRandom().sample(CANDIDATES, len(CANDIDATES)))
        while len(taken) < count:
            port = next(candidates, None)
            if port is None:
                raise CommandError(f"only {len(taken)} of the {count} ports needed are free")
            if self.take(port):
                taken.append(port)
        return taken

    def take(self, port: int) -> bool:
        """False when another cluster holds the port, or any program listens on it."""
        with contextlib.ExitStack() as lock, socket.socket() as trial:
            trial.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                lock.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((HOST, port))
                trial.bind((HOST, port))
            except OSError as error:
                if error.errno == errno.EADDRINUSE:
                    return False
                raise
            self.push(lock.pop_all())
        return True
