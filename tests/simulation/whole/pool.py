"""Runs a node's tasks in this process. A seat blocks, so it has a thread, which runs only while the loop waits."""

import asyncio
import pickle
import threading
import weakref

from shoal.refresh.work.seat_memo import SeatMemo
from shoal.runtime.errors import described
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.tasks import PASSING

_in_thread = threading.local()


def resident_memo():
    """Stands in for the one that a real child keeps from task to task."""
    return _in_thread.memo


class _Child:
    """One task, and its `Notes`. The thread and the loop hand each other the turn, so they never run together."""

    sockets = ()

    def __init__(self, work, memo):
        self.outcome, self._work, self._memo = None, pickle.dumps(work, 5), memo
        self._sent, self._given, self._thread = [], None, None
        self._own_turn, self._loops_turn = threading.Semaphore(0), threading.Semaphore(0)

    def advance(self, note):
        """Runs it until it waits for another note or has ended. Returns the notes that it has sent."""
        self._sent, self._given = [], note
        if self._thread:
            self._own_turn.release()
        else:
            self._thread = threading.Thread(target=self._run, daemon=True)
            self._thread.start()
        self._loops_turn.acquire()
        if self.outcome:
            self._thread.join()
        return self._sent

    def stop(self):
        while self._thread and self.outcome is None:
            self.advance(None)

    def send(self, note):
        self._sent.append(bytes(note))

    def receive(self):
        self._loops_turn.release()
        self._own_turn.acquire()
        if self._given is None:
            raise RetryLater("its task was stopped")
        return self._given

    def _run(self):
        _in_thread.memo = self._memo
        try:
            self.outcome = _outcome_of(lambda: pickle.loads(self._work)(self))
        finally:
            self._loops_turn.release()


def _outcome_of(work):
    """Pickled, as a real child sends it."""
    try:
        return pickle.dumps((work(), None), 5)
    except PASSING as error:
        return pickle.dumps((None, error))
    except Exception as error:
        return pickle.dumps((None, TaskFailed(described(error))))


def _value_of(outcome):
    value, error = pickle.loads(outcome)
    if error:
        raise error
    return value


class Pool:
    """Implements `Pool` for one node. Each step takes a seeded time, which decides the order of all seats' steps."""

    cpu_s = peak_bytes = 0

    def __init__(self, node, _cores):
        self._node, self._world, self._machine = node, node.world, node.machine
        self._memos = weakref.WeakKeyDictionary()

    async def run(self, work, niceness=0):
        pickled = pickle.dumps(work, 5)
        await self._compute(self._machine.killed_children)
        return _value_of(_outcome_of(pickle.loads(pickled)))

    async def converse(self, work, correspondent, niceness=0, resident=None):
        memo = self._memos.pop(resident, None) if resident else None
        child, kills = _Child(work, memo := memo or SeatMemo(lasts=True)), self._machine.killed_children
        notes, worked_s, note, switched = asyncio.Queue(), 0.0, None, [False]
        correspondent.on_pause(switched.append)
        correspondent.on_begun(None)
        correspondent.on_clock(lambda: worked_s)
        correspondent.connect(notes.put_nowait)
        try:
            while True:
                worked_s += await self._compute(kills, lambda: switched[-1])
                for sent in child.advance(note):
                    correspondent.hear(sent)
                self._world.stepped(self._machine)
                if child.outcome:
                    return _value_of(child.outcome)
                note = await notes.get()
        finally:
            child.stop()
            if resident and kills == self._machine.killed_children:
                self._memos[resident] = memo

    async def _compute(self, kills, is_paused=bool):
        """The seconds that it took. `kills` is how often the machine's children had been killed when the task began."""
        began = self._world.loop.now
        await asyncio.sleep(self._world.random.uniform(0.1, 1) * self._machine.step_s)
        while self._machine.frozen_children or is_paused():
            await asyncio.sleep(0.1)
        self._node.still_alive()
        if kills != self._machine.killed_children:
            raise RetryLater("its process was killed")
        return self._world.loop.now - began

    def take_turns(self, is_on):
        pass

    def end_idle(self):
        pass

    def idle_bytes(self):
        return 0

    def new_child_bytes(self):
        return 0

    def sample_memory(self):
        return 0
