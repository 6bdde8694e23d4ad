"""A job's replicas on virtual time, each on a host of its own, with the real mail and a network that has faults.

A member is a thread, which runs only while the loop waits for it, so a seed always gives the same history.
"""

import contextlib
import itertools
import random
import threading
from collections import Counter, deque
from types import SimpleNamespace
from typing import NamedTuple

from shoal.collectives.replicas import Replica
from shoal.collectives.team import Team
from shoal.refresh.work.mail import Mail, SeatPost
from tests.simulation.loop import Process, VirtualLoop

POLL_S, SILENCE_S, FAULT_S, CALL_IN_AFTER_POLLS, PATIENCE_S = 0.17, 2.0, 5.0, 3, 60.0


class Fault(NamedTuple):
    """It strikes the replica with this number when it reaches the step, perhaps between two of its letters."""

    kind: str
    replica: int
    step: int


class _Ended(BaseException):
    pass


class _Member:
    """A process, and its `Notes`."""

    sockets = ()

    def __init__(self, host, box, work):
        self._host, self._box, self._work = host, box, work
        self._inbox, self._outbox, self._is_busy, self._is_done = deque(), [], False, False
        self._go, self._stopped = threading.Semaphore(0), threading.Semaphore(0)
        self.outcome = []
        threading.Thread(target=self._live, daemon=True).start()
        box.connect(self._tell)
        self._run()

    def send(self, note):
        self._outbox.append(note)

    def receive(self):
        while not self._inbox:
            self._stopped.release()
            self._go.acquire()
            if self._is_done:
                raise _Ended
        return self._inbox.popleft()

    def end(self):
        self._is_done = True
        self._go.release()

    def _live(self):
        self._go.acquire()
        try:
            self.outcome = [self._work(SeatPost(self, self._box.member), self._box.member)]
        except _Ended:
            return
        except Exception as error:
            self.outcome = [error]
        self._is_done = True
        self._stopped.release()

    def _tell(self, note):
        self._inbox.append(note)
        self._host.job.loop.call_soon(self._run)

    def _run(self):
        if not (self._is_busy or self._is_done):
            self._go.release()
            self._stopped.acquire()
            self._is_busy, job = True, self._host.job
            job.loop.call_later(job.random.uniform(0.001, 0.02) * self._host.slowness, self._hand_in)

    def _hand_in(self):
        notes, self._outbox, self._is_busy = self._outbox, [], False
        for note in notes:
            self._box.hear(note)
            self._host.strike(self._box.step)
        if self.outcome:
            self._host.finish(self._box.member, *self.outcome)
        elif self._inbox:
            self._run()


class _Host:
    """One replica's node, and its `Messenger`."""

    def __init__(self, job, replica):
        self.job, self.replica, self.process = job, replica, Process(job.loop)
        self.slowness, self.has_failed = job.slowness.get(replica.number, 1), False
        self.cut_until = self.dead_since = None
        self.members, self.boxes, self.stack = [], {}, contextlib.ExitStack()
        self.mail = Mail(self)
        self.later(job.random.uniform(0, 0.01), self._open)

    def later(self, delay_s, callback, *arguments):
        loop = self.job.loop
        loop.call_later(delay_s, callback, *arguments, context=self.process.context.copy())

    def _open(self):
        job = self.job
        self.boxes = self.stack.enter_context(job.mail_of(self))
        self.members = [_Member(self, box, job.program(self.replica)) for box in self.boxes.values()]

    def listen(self, accept):
        self.accept = accept

    def tell(self, name, note, lost):
        job, target = self.job, self.job.hosts[name]
        if job.random.random() < 0.3:
            self.strike(max(box.step for box in self.boxes.values()))
        if not (self.is_reachable and target.is_reachable):
            self.later(SILENCE_S, lambda: lost.done() or lost.set_result(name))
            return
        job.letters[self.replica.number] += 1
        job.nbytes += len(note)
        for _ in range(1 + (job.random.random() < 0.02)):
            target.later(job.random.uniform(0.0002, 0.003), target.accept, note)

    @property
    def is_reachable(self):
        return self.dead_since is None and (self.cut_until is None or self.cut_until <= self.job.loop.now)

    def strike(self, step):
        job = self.job
        for fault in [each for each in job.faults if each.replica == self.replica.number and each.step <= step]:
            job.faults.remove(fault)
            if fault.kind == "cut":
                self.cut_until = job.loop.now + FAULT_S
                continue
            self.process.paused = True
            if fault.kind == "kill":
                self.dead_since = job.loop.now
            else:
                job.loop.after(FAULT_S, self.process.resume)

    def finish(self, member, outcome):
        if isinstance(outcome, Exception):
            self.has_failed = True
            self.job.errors.append(outcome)
        elif member == self.job.root * self.job.cores and self.dead_since is None:
            self.job.results.append(outcome)


class Job:
    """`work(team, replica)` is each member's program. The seats that are `paired` start with two replicas.

    A simple lead drops replicas that have died or failed, and calls in up to `spares` for seats that are silent.
    """

    def __init__(self, work, star, lanes, seed, paired=(), faults=(), cores=1, spares=0, slowness=(), is_hedged=True):
        self.work, self.star, self.lanes, self.root, self.cores = work, star, lanes, star.rows[0][0], cores
        self.random, self.faults, self.slowness = random.Random(seed), list(faults), dict(slowness)
        self.results, self.errors, self.letters, self.nbytes = [], [], Counter(), 0
        self.loop, self.hosts, self.replicas = VirtualLoop(self._crash), {}, []
        self._plan = SimpleNamespace(
            attempt="job", cores=cores, is_hedged=is_hedged, job=SimpleNamespace(kind="refresh")
        )
        self._numbers, self._spares, self._silences = itertools.count(), spares, Counter()
        for seat in (*range(len(star.homes)), *paired):
            self._add(seat)

    def run(self):
        """The first result of any of the root's replicas, or None if the job could not go on."""
        self.loop.after(POLL_S, self._poll)
        try:
            self.loop.run(lambda: self.results or self.loop.now > PATIENCE_S)
        finally:
            for host in self.hosts.values():
                host.stack.close()
                for member in host.members:
                    member.end()
        return self.results[0] if self.results else None

    @property
    def steps(self):
        return max(box.step for host in self.hosts.values() for box in host.boxes.values())

    def mail_of(self, host):
        return host.mail.open(self._plan, host.replica, self.replicas, may_be_held=True)

    def program(self, replica):
        lanes, size = [seat * self.cores for seat in self.lanes], len(self.star.homes) * self.cores
        shape = lanes, size, self.root * self.cores, self.star, self.cores
        return lambda post, member: self.work(Team(post, member, *shape), replica)

    def _add(self, seat):
        number = next(self._numbers)
        self.replicas = [*self.replicas, Replica(number, seat, f"n{number}")]
        self.hosts[f"n{number}"] = _Host(self, self.replicas[-1])

    def _poll(self):
        def is_gone(host):
            return host.has_failed or (host.dead_since is not None and host.dead_since + SILENCE_S < self.loop.now)

        self.replicas = [each for each in self.replicas if not is_gone(self.hosts[each.host])]
        heard = [host for host in self.hosts.values() if host.is_reachable and not host.process.paused]
        silent = {each.seat for each in self.replicas if self.hosts[each.host] not in heard}
        self._silences = Counter({seat: self._silences[seat] + 1 for seat in silent})
        for seat in range(len(self.star.homes)):
            count = sum(each.seat == seat for each in self.replicas)
            if self._spares and (not count or (count == 1 and self._silences[seat] >= CALL_IN_AFTER_POLLS)):
                self._spares -= 1
                self._add(seat)
            elif not count:
                self.loop.halted = True
        for host in heard:
            host.later(self.random.uniform(0, POLL_S / 2), host.mail.route, "job", self.replicas)
        self.loop.after(POLL_S, self._poll)

    def _crash(self, context):
        raise AssertionError(context)
