"""A pytest plugin that records each test's time, CPU and margin, and prints the dearest files and the closest tests.

The CPU is that of the test's own process and of the children that it has waited for. A shared fixture is charged to
the first test that uses it. A test's margin is the largest share of a time limit that it used, whether that is one
wait's or the whole test's. `--costs=FILE` turns the report on, and that file gets a line for each test.
"""

import os
from collections import defaultdict
from pathlib import Path

import pytest

FILES_SHOWN = TESTS_SHOWN = 15

_waits = []


def note_wait(share, what):
    """For a wait that has ended in time, having used this share of its limit."""
    _waits.append((share, str(what)))


def pytest_addoption(parser):
    parser.addoption("--costs", type=Path, metavar="FILE", help="write each test's seconds and CPU seconds there")


def pytest_configure(config):
    is_worker = hasattr(config, "workerinput")
    config.pluginmanager.register(Costs(None if is_worker else config.getoption("costs")))


def _cpu_s():
    return sum(os.times()[:4])


class Costs:
    def __init__(self, path):
        self._path, self._cpu_s = path, _cpu_s()
        self._spent, self._closest = defaultdict(lambda: [0.0, 0.0]), defaultdict(lambda: (0.0, ""))

    def pytest_collection_finish(self):
        self._cpu_s = _cpu_s()

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self, item):
        report = yield
        before, self._cpu_s = self._cpu_s, _cpu_s()
        report.cpu_s = self._cpu_s - before
        own_limit = item.get_closest_marker("timeout")
        limit_s = float(own_limit.args[0] if own_limit and own_limit.args else item.config.getini("timeout"))
        report.closest = max([(report.duration / limit_s * (report.when == "call"), "the whole test"), *_waits])
        _waits.clear()
        return report

    def pytest_runtest_logreport(self, report):
        self._spent[report.nodeid][0] += report.duration
        self._spent[report.nodeid][1] += getattr(report, "cpu_s", 0)  # a crashed worker's report has none
        self._closest[report.nodeid] = max(self._closest[report.nodeid], tuple(getattr(report, "closest", ())))

    def pytest_terminal_summary(self, terminalreporter):
        if not self._path:
            return
        self._path.parent.mkdir(parents=True, exist_ok=True)
        rows = (f"{s:.2f}\t{cpu:.2f}\t{self._closest[test][0]:.2f}\t{test}\n" for test, (s, cpu) in self._spent.items())
        self._path.write_text("".join(rows))
        files = defaultdict(lambda: [0.0, 0.0])
        for test, (seconds, cpu_s) in self._spent.items():
            for file in (test.partition("::")[0], "all"):
                files[file][0] += seconds
                files[file][1] += cpu_s
        terminalreporter.section(f"seconds and CPU seconds; {self._path} has each test's")
        for file, (seconds, cpu_s) in sorted(files.items(), key=lambda each: -each[1][0])[: FILES_SHOWN + 1]:
            terminalreporter.line(f"{seconds:8.0f} {cpu_s:8.0f}  {file}")
        terminalreporter.section("the largest shares of a time limit")
        for test, (share, what) in sorted(self._closest.items(), key=lambda each: -each[1][0])[:TESTS_SHOWN]:
            terminalreporter.line(f"{share:5.2f}  {test}: {what}")
