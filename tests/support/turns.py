"""A very large team in one process. One seat runs at a time, until it has to wait, so threads never compete."""

import threading
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from shoal.collectives.team import Post, Team


class _Turns:
    def __init__(self, size):
        self.gates, self.ready = [threading.Semaphore(0) for _ in range(size)], deque(range(size))
        self.payloads, self.awaited = {}, set()

    def pass_on(self):
        """If nobody can go on, everyone is woken, and those who wait fail."""
        for seat in [self.ready.popleft()] if self.ready else range(len(self.gates)):
            self.gates[seat].release()


class _Post(Post):
    def __init__(self, seat, turns):
        self._seat, self._turns = seat, turns

    def send(self, seat, step, payload):
        key, turns = (self._seat, seat, step), self._turns
        turns.payloads[key] = payload
        if key in turns.awaited:
            turns.ready.append(seat)

    def receive(self, seat, step):
        key, turns = (seat, self._seat, step), self._turns
        if key not in turns.payloads:
            turns.awaited.add(key)
            turns.pass_on()
            turns.gates[self._seat].acquire()
        return turns.payloads.pop(key)


def run_in_turn(size, work, star=None):
    """As `run_team`."""
    turns = _Turns(size)

    def sit(seat):
        turns.gates[seat].acquire()
        try:
            return work(Team(_Post(seat, turns), seat, range(size), size, 0, star))
        finally:
            turns.pass_on()

    with ThreadPoolExecutor(size) as pool:
        seats = [pool.submit(sit, seat) for seat in range(size)]
        turns.pass_on()
    return [seat.result() for seat in seats]
