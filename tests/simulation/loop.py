"""An asyncio loop on virtual time, shared by processes that can be paused and killed."""

import asyncio
import contextvars
import heapq
import itertools
from collections import deque

CURRENT = contextvars.ContextVar("process", default=None)


class Process:
    """Every task and timer belongs to the process whose code made it."""

    def __init__(self, loop):
        self.loop, self.alive, self.paused = loop, True, False
        self.tasks, self.held = {}, []
        self.context = contextvars.Context()
        self.context.run(CURRENT.set, self)

    def start(self, work):
        return self.loop.create_task(work, context=self.context.copy())

    def resume(self):
        self.paused = False
        self.loop.ready.extend(self.held)
        self.held.clear()

    def kill(self):
        """Its tasks unwind, but `still_alive` keeps them from touching the world."""
        self.alive = False
        self.resume()
        for task in list(self.tasks):
            task.cancel()

    def still_alive(self):
        if not self.alive:
            raise asyncio.CancelledError


class _Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback, arguments, context):
        self.callback, self.arguments = callback, arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = None


class VirtualLoop(asyncio.AbstractEventLoop):
    """Callbacks run in the order they were scheduled, and time jumps to the next timer when none is ready."""

    step_s = 0.0  # what each callback takes

    def __init__(self, on_error):
        self.now, self.steps, self.ready, self.halted = 0.0, 0, deque(), False
        self.outside = Process(self)  # clients, wires and hardware, which no fault stops
        self._timers, self._order, self._on_error = [], itertools.count(), on_error

    def run(self, done):
        """Until `done()`, or until something halts the loop."""
        asyncio._set_running_loop(self)
        try:
            while not self.halted and not done():
                self._turn()
        finally:
            asyncio._set_running_loop(None)

    def _turn(self):
        if not self.ready:
            self.now = max(self.now, self._timers[0][0])
            self.ready.append(heapq.heappop(self._timers)[2])
        while self.ready and not self.halted:
            handle = self.ready.popleft()
            if handle.callback is None:
                continue
            process = handle.context.get(CURRENT)
            if process and process.paused:
                process.held.append(handle)
            else:
                self.steps += 1
                self.now += self.step_s
                handle.context.run(handle.callback, *handle.arguments)

    def after(self, delay_s, callback, *arguments):
        """A timer that no process owns."""
        return self.call_at(self.now + delay_s, callback, *arguments, context=self.outside.context)

    def time(self):
        return self.now

    def call_soon(self, callback, *arguments, context=None):
        self.ready.append(handle := _Handle(callback, arguments, context))
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        return self.call_at(self.now + delay, callback, *arguments, context=context)

    def call_at(self, when, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        heapq.heappush(self._timers, (when, next(self._order), handle))
        return handle

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, context=None, **options):
        task = asyncio.Task(coro, loop=self, context=context, **options)
        process = CURRENT.get() if context is None else context[CURRENT]
        process.tasks[task] = None
        task.add_done_callback(process.tasks.pop, context=self.outside.context)
        if not process.alive:
            task.cancel()
        return task

    def run_in_executor(self, executor, work, *arguments):
        """Runs at once, but still lets others take a turn before the caller goes on."""
        future, value = self.create_future(), work(*arguments)
        self.call_later(0.001, settle, future, value)
        return future

    def call_exception_handler(self, context):
        self._on_error(context)

    def get_debug(self):
        return False


def settle(future, outcome):
    if not future.done():
        (future.set_exception if isinstance(outcome, Exception) else future.set_result)(outcome)
