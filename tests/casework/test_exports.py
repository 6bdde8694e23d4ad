"""What an export says of its result's gaps, and of its members' ids."""

import csv
import io
import json

from shoal.casework.exports import as_csv
from shoal.casework.report import Report
from shoal.detector.findings import Group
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


def test_a_ban_tool_gets_every_id_back_from_a_csv_file():
    odd = "@spam:matrix.example", "'@spam:matrix.example", "''", "+4412345", "two words", "[away]", '["a","b"]'
    ids = [*([id] for id in (*odd, "bell\x07", r"bell\x07", "\u202eright", "del\x7f")), ["a", "b"], ["@a b", "\u202ec"]]
    sent_as = {f"member{at:02}": own for at, own in enumerate(ids)}
    whole = {"groups": [Group(members=list(sent_as), keywords=[], rooms=[], score=1)], "coverage": Coverage([], [])}
    report = Report(version=1, start=0, end=300, read_through=300, messages=0, users=0, fit=0, sent_as=sent_as, **whole)
    cells = [row["ids"] for row in csv.DictReader(io.StringIO(as_csv(report).decode()))]
    assert all(cell.isprintable() and cell[0] not in "=+-@" for cell in cells)
    cells = [cell.removeprefix("'") for cell in cells]
    assert [json.loads(cell) if cell.startswith('["') else [cell] for cell in cells] == ids
