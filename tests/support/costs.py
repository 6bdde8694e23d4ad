"""A pytest plugin that records each test's time and CPU, and prints the dearest files.

The CPU is that of the test's own process and of the children that it has waited for. A shared fixture is charged to
the first test that uses it. `--costs=FILE` turns the report on, and that file gets a line for each test.
"""

import os
from collections import defaultdict
from pathlib import Path

import pytest

FILES_SHOWN = 15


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
        self._spent = defaultdict(lambda: [0.0, 0.0])

    def pytest_collection_finish(self):
        self._cpu_s = _cpu_s()

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self):
        report = yield
        before, self._cpu_s = self._cpu_s, _cpu_s()
        report.cpu_s = self._cpu_s - before
        return report

    def pytest_runtest_logreport(self, report):
        self._spent[report.nodeid][0] += report.duration
        self._spent[report.nodeid][1] += getattr(report, "cpu_s", 0)  # a crashed worker's report has none

    def pytest_terminal_summary(self, terminalreporter):
        if not self._path:
            return
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._path.write_text("".join(f"{s:.2f}\t{cpu:.2f}\t{test}\n" for test, (s, cpu) in self._spent.items()))
        files = defaultdict(lambda: [0.0, 0.0])
        for test, (seconds, cpu_s) in self._spent.items():
            for file in (test.partition("::")[0], "all"):
                files[file][0] += seconds
                files[file][1] += cpu_s
        terminalreporter.section(f"seconds and CPU seconds; {self._path} has each test's")
        for file, (seconds, cpu_s) in sorted(files.items(), key=lambda each: -each[1][0])[: FILES_SHOWN + 1]:
            terminalreporter.line(f"{seconds:8.0f} {cpu_s:8.0f}  {file}")
