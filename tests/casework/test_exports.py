"""What an export says of its result's gaps."""

import csv

from shoal.casework.exports import as_csv
from shoal.casework.report import Report
from shoal.refresh.result import AliasGap, Coverage, CoveredWindow
from shoal.windows.calendar import Outage


def test_a_csv_file_says_when_the_cluster_was_down():
    windows = [CoveredWindow(0, 150 * at, state, None, [], 0, None) for at, state in enumerate(["sealed", "down"])]
    coverage = Coverage(windows, [], alias_gaps=[AliasGap(0, -150)], outages=[Outage(150, 300)])
    report = Report(
        version=1, start=0, end=300, read_through=300, messages=0, users=0, fit=0, groups=[], coverage=coverage
    )
    (row,) = csv.DictReader(as_csv(report).decode().splitlines())
    assert (row["windows_sealed"], row["windows_down"], row["alias_gaps"]) == ("1", "1", "1")
    assert row["outages"] == "1970-01-01T00:02:30Z/1970-01-01T00:05:00Z"
