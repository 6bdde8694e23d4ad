import contextlib
import subprocess
import sys

import psutil
import pytest

from shoal.runtime import cgroups, memory
from shoal.runtime.memory import memory_limit
from tests.support.cluster import wait_for

VERSION_2 = {
    "a/memory.max": "2147483648",
    "a/b/memory.max": "max",
    "a/b/cpu.max": "150000 100000",
    "a/cpu.max": "max 100000",
}
IN_A_CONTAINER = {"memory.max": "2147483648", "cpu.max": "150000 100000"}
VERSION_1 = {
    "memory/a/b/memory.limit_in_bytes": "2147483648",
    "memory/memory.limit_in_bytes": "9223372036854771712",
    "cpu,cpuacct/a/cpu.cfs_quota_us": "150000",
    "cpu,cpuacct/a/cpu.cfs_period_us": "100000",
    "cpu,cpuacct/cpu.cfs_quota_us": "-1",
    "cpu,cpuacct/cpu.cfs_period_us": "100000",
}


@pytest.mark.parametrize(
    ("membership", "files"),
    [("0::/a/b", VERSION_2), ("0::/a/b", IN_A_CONTAINER), ("4:memory:/a/b\n3:cpu,cpuacct:/a\n0::/", VERSION_1)],
)
def test_the_tightest_limit_of_any_enclosing_group_counts(membership, files, tmp_path, monkeypatch):
    for name, text in {**files, "membership": membership}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    monkeypatch.setattr(cgroups, "MEMBERSHIP", tmp_path / "membership")
    monkeypatch.setattr(cgroups, "MOUNT", tmp_path)
    assert memory_limit.__wrapped__() == 2 << 30
    assert cgroups.core_limits() == [1.5]


def test_kills_for_memory_are_counted_in_the_nearest_group(tmp_path, monkeypatch):
    (tmp_path / "a/b").mkdir(parents=True)
    (tmp_path / "membership").write_text("0::/a/b\n")
    monkeypatch.setattr(cgroups, "MEMBERSHIP", tmp_path / "membership")
    monkeypatch.setattr(cgroups, "MOUNT", tmp_path)
    assert cgroups.memory_events() is None
    for group in ("a", "a/b"):
        (tmp_path / group / "memory.events").write_text("oom 0\noom_kill 0\n")
        assert cgroups.memory_events() == tmp_path / group / "memory.events"


@pytest.mark.parametrize("together", [1, 3])
def test_nodes_share_a_limit_only_with_those_that_run_under_it(together, tmp_path, monkeypatch):
    monkeypatch.setattr(cgroups, "MEMBERSHIP", tmp_path / "membership")
    monkeypatch.setattr(cgroups, "MOUNT", tmp_path)
    monkeypatch.setattr(memory, "memory_limit", memory_limit.__wrapped__)
    monkeypatch.setattr(memory, "_shared_limits", memory._shared_limits.__wrapped__)
    with contextlib.ExitStack() as stack:
        commands = ([sys.executable, "-c", "open(0).read()", "node", "--config", f"n{n % together}"] for n in range(4))
        pids = [stack.enter_context(subprocess.Popen(each, stdin=subprocess.PIPE)).pid for each in commands]
        wait_for(lambda: all("node" in psutil.Process(pid).cmdline() for pid in pids), "the processes")
        files = {"membership": "0::/", "memory.max": 768 << 20, "cgroup.procs": "\n".join(map(str, pids))}
        for name, text in files.items():
            (tmp_path / name).write_text(f"{text}\n")
        assert memory.share_of_machine(3) == (768 << 20) // together
        assert memory.free_bytes(100 << 20, 3) <= (672 << 20) // together - (100 << 20)
