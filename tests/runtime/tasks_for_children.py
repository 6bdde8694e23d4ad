"""Work for test_pool.py, in a module that a child can import."""

import os
import threading
import time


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
