"""Work for test_pool.py, in a module that a child can import."""

import os
import threading
import time
import weakref

from shoal.runtime.processes.inboxes import Inbox


def spin(notes):
    notes.send(b"%d" % os.getpid())
    while True:
        pass


def reverse(notes):
    notes.send(notes.receive()[::-1])
    return os.nice(0)


def wait_for_a_note(notes):
    return notes.receive()


def deadlock():
    threading.Event().wait()


def throw(error):
    raise error


def burn(cpu_s, size):
    held, until = b"x" * size, time.process_time() + cpu_s
    while time.process_time() < until:
        held.isascii()


def swap_with_all(number, sizes, notes):
    """Writes everything before it reads anything."""
    inbox, others = Inbox(notes.sockets, number, notes.note_wait), set(range(len(notes.sockets) - 1)) - {number}
    for other in others:
        for size in sizes:
            inbox.send(other, bytes([number]) * size)
    inbox.flush()
    return sorted((sorted(set(each)), len(each)) for _ in others for _ in sizes for each in [inbox.receive()])


def wait_for_a_sibling(notes):
    return Inbox(notes.sockets, 0, notes.note_wait).receive()


REMEMBERED = []


def remember(notes):
    """Keeps each note until an empty one comes."""
    while note := notes.receive():
        REMEMBERED.append(note)
        notes.send(b"%d" % os.getpid())
    return REMEMBERED


def await_a_sibling(notes):
    notes.send(b"%d" % os.getpid())
    Inbox(notes.sockets, 0, notes.note_wait).receive()


CYCLES = weakref.WeakSet()


class Cycle:
    def __init__(self):
        self.itself = self
        CYCLES.add(self)


def leave_a_cycle(_):
    """Returns how many earlier ones are still there."""
    Cycle()
    return len(CYCLES) - 1
