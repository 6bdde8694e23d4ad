"""Which processes use a host's cores, and py-spy's profiles of its node and of the refresh's seat."""

import contextlib
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

COMMANDS = {b"host": "supervisor", b"node": "node", b"generate": "relay"}
KERNEL_THREAD = 0x00200000
PROFILED, PROFILE_FROM = {"node": ("node",), "seat": ("refresh", "early")}, 0.9


class Seen(NamedTuple):
    name: bytes
    role: str
    is_own: bool
    ticks: int
    in_kernel: int
    faults: int


class Processes:
    """A node's child has the role that the probe has named it for, which is its last task's. Times are in 10 ms."""

    def __init__(self):
        self._seen, self._kernel_threads = dict[int, Seen](), set()
        self.totals = Counter()

    def of(self, roles):
        return [pid for pid, seen in self._seen.items() if seen.role in roles]

    def look(self):
        """What each role has used since the last look: CPU, the kernel's part of that, and page faults."""
        before, now, used = self._seen, {}, {}
        for pid in sorted(map(int, filter(str.isdigit, os.listdir("/proc")))):
            with contextlib.suppress(OSError, IndexError):
                if pid not in self._kernel_threads:
                    now[pid] = self._read(pid, now)
        for pid, seen in now.items() if before else ():
            old = before.get(pid, Seen(b"", "", False, 0, 0, 0))
            if seen.ticks > old.ticks:
                sums = used.get(seen.role, (0, 0, 0))
                used[seen.role] = [total + new - last for total, new, last in zip(sums, seen[3:], old[3:], strict=True)]
                self.totals[seen.role] += seen.ticks - old.ticks
        self._seen = now
        return used

    def _read(self, pid, others):
        file = os.open(f"/proc/{pid}/stat", os.O_RDONLY)
        try:
            head, _, rest = os.read(file, 1024).rpartition(b")")
        finally:
            os.close(file)
        name, fields, old = head.partition(b"(")[2], rest.split(maxsplit=13), self._seen.get(pid)
        if int(fields[6]) & KERNEL_THREAD:
            self._kernel_threads.add(pid)
        parent = others.get(int(fields[1])) or self._seen.get(int(fields[1]))
        is_own = pid == os.getpid() or bool(parent and parent.is_own)
        if not is_own:
            role = f"{name.decode(errors='replace')} (not the trial's)"
        elif old and old.is_own and old.name == name and old.role != "trial":  # each begins as its parent's copy
            role = old.role
        else:
            role = role_of(pid, name, parent)
        return Seen(name, role, is_own, int(fields[11]) + int(fields[12]), int(fields[12]), int(fields[7]))


def role_of(pid, name, parent):
    if not name.startswith(b"python"):
        return name.decode(errors="replace")
    words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
    role = COMMANDS.get(words[words.index(b"shoal") + 1], "other") if b"shoal" in words else "trial"
    return {"node": "forker", "forker": "child"}.get(parent and parent.role, role)


def keep_profiling(trial, path, processes):
    """For one period at a time, from just before its end. Each line is the end, the role, and a collapsed stack."""
    with tempfile.TemporaryDirectory() as folder:
        while True:
            time.sleep(trial.every - (time.time() - trial.every * PROFILE_FROM) % trial.every)
            end, spies = round(time.time() / trial.every) * trial.every, {}
            for role, names in PROFILED.items():
                for pid in processes.of(names)[:1]:
                    argv = ["py-spy", "record", "--nonblocking", "--format=raw", f"--rate={trial.profile}"]
                    argv += [f"--pid={pid}", f"--duration={trial.every - 2}", f"--output={folder}/{role}"]
                    spies[role] = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            for role, spy in spies.items():
                spy.wait()
                with contextlib.suppress(OSError), path.open("a") as file:
                    file.writelines(f"{end} {role} {line}\n" for line in Path(folder, role).read_text().splitlines())
                    Path(folder, role).unlink()
