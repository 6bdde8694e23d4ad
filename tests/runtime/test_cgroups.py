import pytest

from shoal.runtime import cgroups
from shoal.runtime.memory import memory_limit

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
