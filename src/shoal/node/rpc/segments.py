"""What the kernel knows of a socket's lost packets and round trips. Only Linux says."""

import contextlib
import socket
import struct
from typing import NamedTuple

_TCP_INFO = struct.Struct("68xI28xI52xI")  # tcpi_rtt, tcpi_total_retrans and tcpi_data_segs_out, from linux/tcp.h


class Segments(NamedTuple):
    resent: int = 0
    sent: int = 0


def segments_of(connection: socket.socket | None) -> Segments:
    """Since it was opened."""
    return Segments(*_tcp_info(connection)[1:])


def round_trip_s(connection: socket.socket | None) -> float:
    """Of late, or 0 if it is not known. The kernels time it, so busy processes do not lengthen it."""
    return _tcp_info(connection)[0] / 1e6


def _tcp_info(connection: socket.socket | None) -> tuple[int, ...]:
    if connection is not None and hasattr(socket, "TCP_INFO"):
        with contextlib.suppress(OSError, ValueError, struct.error):  # uvloop's closed sockets raise ValueError
            return _TCP_INFO.unpack(connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size))
    return 0, 0, 0
