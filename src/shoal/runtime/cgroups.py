"""The limits that a container or a service manager has put on this process."""

from collections.abc import Iterator
from pathlib import Path, PurePosixPath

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


def memory_limits() -> list[int]:
    names = "memory.max", "memory.high", "memory.limit_in_bytes"
    return _numbers(*(group / name for group in _groups("memory") for name in names))


def memory_events() -> Path | None:
    """The file that counts the kills for want of memory in this process's own group."""
    files = (group / name for group in _groups("memory") for name in ("memory.events", "memory.oom_control"))
    return next((file for file in files if file.exists() and "oom_kill " in file.read_text()), None)


def core_limits() -> list[float]:
    names = "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"
    quotas = (_numbers(*(group / name for name in names)) for group in _groups("cpu"))
    return [numbers[0] / numbers[1] for numbers in quotas if len(numbers) == 2]
