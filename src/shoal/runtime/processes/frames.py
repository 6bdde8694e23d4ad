"""What a node and one of its children say to each other: frames of a length, a kind and a body."""

import struct
from collections.abc import Callable, Iterator
from enum import IntEnum
from typing import Any, NamedTuple

HEADER, SECONDS = struct.Struct("=QB"), struct.Struct("=d")


class FrameKind(IntEnum):
    TASK = 0  # to the child: a pickled `Task`
    NOTE = 1  # either way, while a task runs
    RETURNED = 2  # to the node: the pickled value
    RAISED = 3  # to the node: the pickled error
    BEGUN = 4  # to the node: the child has read its task
    PING = 5  # to the child, which sends it back with the SECONDS that it has worked when it next waits for a note
    STOP = 6  # to the child, whose task ends when it next waits for a note


class Task(NamedTuple):
    """If it `takes_notes`, `work` is given the child's `Notes`. `niceness` is the priority that it gives up.

    If that is negative, it gains as much where that is allowed. So many `sockets` wait for it in the child's hatch.
    """

    work: Callable[..., Any]
    takes_notes: bool
    niceness: int
    sockets: int = 0


def header(kind: FrameKind, body: bytes) -> bytes:
    return HEADER.pack(len(body), kind)


def whole_frames(unread: bytearray) -> Iterator[tuple[int, bytes]]:
    """Takes them out of the buffer, and gives each one's kind and body."""
    while len(unread) >= HEADER.size:
        size, kind = HEADER.unpack_from(unread)
        if (end := HEADER.size + size) > len(unread):
            return
        body = bytes(memoryview(unread)[HEADER.size : end])
        del unread[:end]
        yield kind, body
