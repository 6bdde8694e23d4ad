import json

import pytest

from shoal.cli import render
from shoal.detector.findings import Group
from shoal.refresh.result import Coverage, CoveredRelays, CoveredWindow, Result
from shoal.runtime.terminal import table

HOSTILE = "a\x1b[2J\r\n\x9b\x7f\u202eb"


def result(name):
    windows = [CoveredWindow(0, 0, "sealed", "n0", ["n0"], 1, "d"), CoveredWindow(7, 150, "missing", None, [], 0, None)]
    return Result(
        version=3,
        start=0,
        end=900,
        read_through=900,
        messages=1234,
        users=1,
        fit=0.5,
        groups=[Group(id="g-1", members=[name], keywords=[name], rooms=[name], score=2.0)],
        other_names={name: [name]},
        coverage=Coverage(windows, [CoveredRelays(0, [], [name])]),
    )


@pytest.mark.parametrize("full", [False, True])
def test_users_text_cannot_control_the_terminal(full):
    shown = render.describe(result(HOSTILE), full=full)
    assert all(line.isprintable() for line in shown.split("\n"))
    assert r"a\x1b[2J\r\n\x9b\x7f\u202eb" in shown


def test_json_escapes_controls_and_keeps_its_meaning(capsys):
    render.print_json({"name": HOSTILE + "é"})
    printed = capsys.readouterr().out
    assert json.loads(printed) == {"name": HOSTILE + "é"}
    assert not set(printed) & set("\x1b\x9b\x7f")


def test_gaps_in_coverage_are_shown():
    shown = render.describe(result("r017"))
    assert "1 of 2 windows sealed" in shown
    assert "MISSING at 1970-01-01T00:02:30Z: lanes 7" in shown
    assert "1 relay silent in at least one slot: r017" in shown


def test_columns_line_up_around_wide_characters():
    assert table(["A", "B"], [["港口", 1], ["port", 1000]]).split("\n") == ["A         B", "港口      1", "port  1,000"]
