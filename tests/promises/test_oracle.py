"""The oracle's bounds, on histories that are written out by hand."""

import json
import math

import pytest

from tests.promises.history import FORMAT, History
from tests.promises.oracle import Oracle, count_bounds, fold

SETTINGS = {"window_s": 10, "every_s": 20, "horizon_s": 20, "retain_s": 1000}


def test_names_compare_after_nfkc_and_case_folding():
    assert fold("Ｓｔｒａße") == fold("STRASSE") == "strasse"
    assert fold(41) == "41"


def said(ts, relay="r0", user="ann", text="hello there", **truth):
    return {"id": "m", "ts": ts, "relay": relay, "room": "#a", "user": user, "text": text, "truth": truth}


def bounds(saved, in_flight=(), read_through=200):
    """Of the messages from 100 to 120."""
    events = [{"kind": "header", "format": FORMAT, "settings": SETTINGS}]
    for number, (lines, status) in enumerate([(saved, 200), (in_flight, 503)]):
        call = {"request": number, "began": 1, "ended": 2, "status": status, "answer": {"late": 0, "rejected": []}}
        events += [{"kind": "batch", "number": number, "lines": [*map(json.dumps, lines)]}, {"kind": "send"} | call]
    return count_bounds(Oracle(History(events)).expect(100, 120, 300, read_through))[0]


@pytest.mark.parametrize(
    ("saved", "in_flight", "expected"),
    [
        pytest.param([said(99)], [], (0, 0), id="saved"),
        pytest.param([], [said(99)], (0, 1), id="in flight"),
        pytest.param([said(99, user="bob")], [], (1, 1), id="another's"),
        pytest.param([said(99, user="g", person="ann", told_by=["a"], perhaps=["g", "ann"])], [], (0, 1), id="unsure"),
    ],
)
def test_a_copy_before_the_range_excuses_only_its_own_persons(saved, in_flight, expected):
    assert bounds([*saved, said(101, "r1")], in_flight) == expected


def test_copies_under_two_names_are_one_message_once_the_alias_is_saved():
    alias = {"id": "a", "ts": 90, "relay": "r0", "user": "g", "same_as": "ann"}
    copies = [said(101), said(101, "r1", "g", person="ann", told_by=["a"], perhaps=["g", "ann"])]
    assert (bounds([alias, *copies]), bounds(copies, [alias])) == ((1, 1), (1, 2))


def test_a_slow_relays_cut_copy_counts_nowhere_once_two_right_relays_have_the_message():
    right, slow = [said(121), said(121, "r1")], said(118, "slow", text="hello th", whole="hello there", is_slow=True)
    assert bounds([*right, slow], read_through=math.inf) == (0, 0)
    assert bounds([slow], right) == (0, 2)
    assert bounds([each | {"ts": each["ts"] - 10} for each in (*right, slow)]) == (1, 1)


def test_a_twin_beyond_the_horizon_must_have_been_found_once_all_is_settled():
    assert bounds([said(70), said(110, "r1")]) == (0, 1)
    assert bounds([said(70), said(110, "r1")], read_through=math.inf) == (0, 0)
    assert bounds([said(70), said(110)], read_through=math.inf) == (0, 1), "it may have been said again"
