"""The limits that a container or a service manager has put on this process."""

import contextlib
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import psutil

MEMBERSHIP = Path("/proc/self/cgroup")
MOUNT = Path("/sys/fs/cgroup")


def _groups(controller: str) -> Iterator[Path]:
    """This process's group and those above it, in both versions of cgroups. A container shows its own as the top."""
    for line in MEMBERSHIP.read_text().splitlines() if MEMBERSHIP.exists() else ():
        _, controllers, name = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            group = PurePosixPath(name).relative_to("/")
            yield from (MOUNT / controllers / each for each in (group, *group.parents))


def _numbers(*files: Path) -> list[int]:
    """A limit that is not set reads as "max" or -1, and is left out."""
    return [int(word) for file in files if file.exists() for word in file.read_text().split() if word.isdigit()]


def memory_limits() -> dict[Path, int]:
    """By the group that each is set on."""
    names = "memory.max", "memory.high", "memory.limit_in_bytes"
    limits = {group: _numbers(*(group / name for name in names)) for group in _groups("memory")}
    return {group: min(some) for group, some in limits.items() if some}


def nodes_in(group: Path, most: int) -> int:
    """How many nodes run in a group of this one's, or below it. A node's children have its command line."""
    commands = set[tuple[str, ...]]()
    with contextlib.suppress(OSError):  # a group may go meanwhile
        for pid in (pid for file in group.rglob("cgroup.procs") for pid in _numbers(file)):
            with contextlib.suppress(psutil.Error):
                if {"node", "--config"}.issubset(command := psutil.Process(pid).cmdline()):
                    commands.add(tuple(command))
            if len(commands) >= most:
                break
    return max(len(commands), 1)


def memory_events() -> Path | None:
    """The file that counts the kills for want of memory in this process's own group."""
    files = (group / name for group in _groups("memory") for name in ("memory.events", "memory.oom_control"))
    return next((file for file in files if file.exists() and "oom_kill " in file.read_text()), None)


def core_limits() -> list[float]:
    names = "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"
    quotas = (_numbers(*(group / name for name in names)) for group in _groups("cpu"))
    return [numbers[0] / numbers[1] for numbers in quotas if len(numbers) == 2]
