"""Tells a process that hangs from one that works or waits. See journal/bugs/hung-analysis-failed-a-range.md.

One that works uses the processor, however little of it there is. One that waits for its node answers when it is asked.
"""

from shoal.runtime.processes.usage import cpu_times_s

HUNG_AFTER_S = 20.0  # of neither. It is counted in the node's own looks, so a pause of the whole machine does not count


class Pulse:
    def __init__(self) -> None:
        self._cpu_s, self._still_s = 0.0, 0.0

    def note_life(self) -> None:
        self._still_s = 0.0

    def has_stopped(self, pid: int | None, since_last_look_s: float) -> bool:
        before, self._still_s = self._cpu_s, self._still_s + since_last_look_s
        self._cpu_s = sum(times_s[:2]) if pid and (times_s := cpu_times_s(pid)) else before
        if self._cpu_s != before:
            self.note_life()
        return self._still_s >= HUNG_AFTER_S
