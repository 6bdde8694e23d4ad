"""The order and the pace of a webhook's calls, on a clock that the test moves."""

from types import SimpleNamespace

import pytest

from shoal.casework.events import receiver, turns
from shoal.casework.events.feed import Owed
from shoal.casework.events.receiver import CallFailure

DOWN, REFUSED = CallFailure("503"), CallFailure("413", is_general=False)


@pytest.fixture
def serve(monkeypatch):
    """Makes the calls that fall due in so many seconds, and lists them. `tries` has what is owed."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    for module in (turns, receiver):
        monkeypatch.setattr(module, "time", clock)
    order = turns.Turns()

    def serve(tries, seconds, answer, call_s=0.0):
        calls, end = [], clock.now + seconds
        while clock.now < end:
            owed = order.in_order(Owed(count, None, None, key, "verdict" in str(key)) for key, count in tries.items())
            if due := next((each for each in owed if not order.wait_s(each)), None):
                calls.append(due.key)
                clock.now += call_s
                order.note(due, failure := answer(due.key))
                tries[due.key] += 1
                if not failure:
                    del tries[due.key]
            else:
                clock.now += 0.25
        return calls

    return serve


@pytest.mark.parametrize("refused", [3, 200])
def test_a_verdict_from_an_outage_is_repeated_within_a_minute_however_many_alerts_are_refused(serve, refused):
    tries = {"verdict": 0}
    serve(tries, 200, lambda _: DOWN)
    tries |= dict.fromkeys(range(refused), 0)
    serve(tries, 61, lambda key: None if key == "verdict" else REFUSED)
    assert "verdict" not in tries


def test_refused_events_take_turns_and_are_no_flood(serve):
    tries = dict.fromkeys(range(20), 0) | {"old": 50}
    calls = serve(tries, 600, lambda _: REFUSED)
    assert min(map(calls.count, tries)) >= 5 and len(calls) < 20 + 600 / 3


def test_an_alert_goes_before_the_matches_that_came_after_it(serve):
    tries = {"match 0": 0, "alert": 0}
    assert serve(tries, 1, lambda _: None, call_s=1) == ["match 0"]
    assert serve({"match 1": 0, **tries}, 1, lambda _: None, call_s=1) == ["alert"]


def test_an_alert_that_failed_once_is_repeated_although_verdicts_keep_failing(serve):
    tries = {f"verdict {number}": 1 for number in range(8)}
    serve(tries, 200, lambda _: DOWN)
    tries["alert"] = 1
    serve(tries, 60, lambda key: None if key == "alert" else DOWN)
    assert "alert" not in tries
