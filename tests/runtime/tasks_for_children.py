"""Work for test_pool.py, in a module that a child can import."""

import os


def spin(notes):
    notes.send(b"%d" % os.getpid())
    while True:
        pass


def reverse(notes):
    notes.send(notes.receive()[::-1])
    return os.nice(0)


def throw(error):
    raise error
