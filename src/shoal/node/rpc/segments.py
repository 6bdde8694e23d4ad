"""What the kernel knows of a socket's lost packets. Only Linux says."""

import contextlib
import socket
import struct
from typing import NamedTuple

_TCP_INFO = struct.Struct("100xI52xI")  # tcpi_total_retrans and tcpi_data_segs_out, from linux/tcp.h


class Segments(NamedTuple):
    resent: int = 0
    sent: int = 0


def segments_of(connection: socket.socket | None) -> Segments:
    """Since it was opened."""
    if connection is not None and hasattr(socket, "TCP_INFO"):
        with contextlib.suppress(OSError, ValueError, struct.error):  # uvloop's closed sockets raise ValueError
            return Segments(*_TCP_INFO.unpack(connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size)))
    return Segments()
