"""Counts that the saved records could decide, and that are still wrong. Each test says what should happen."""

import pytest

from tests.identity.test_contract import lines_of, ours, reported
from tests.identity.test_people import count, path, rows, said
from tests.identity.test_rules import AT, LONG, background
from tests.test_known_issues import known


@known("Only the name is resolved with the clock's error taken off.")
def test_a_message_that_only_a_measured_slow_clock_saw_has_its_true_time():
    ((ts, _),) = ours(background() + lines_of(reported([(AT, LONG, ["slow"])], {"slow": -40})))
    assert ts == pytest.approx(AT, abs=2)


@known("Nothing keeps what an earlier range found of the middle name.")
def test_two_renames_at_one_instant_are_the_same_persons_in_every_range():
    near, far = (rows(count([said("c")], path("abc", 60, 0), since=since)) for since in (50, 90))
    assert near == far
