"""Periods, long results and queries give one count, also where wrong clocks leave a message's time in doubt."""

import random

import pytest

from tests.identity.scenes import Saved
from tests.identity.test_corrected_times import FIRST, HOUR, seen_by_all
from tests.search.test_equals_scan import wait_for_review
from tests.search.test_holders import get
from tests.support.campaigns import long_result
from tests.support.cluster import rig, wait_for
from tests.support.scripted import sighting
from tests.test_known_issues import known


def in_periods(cluster):
    """The messages of each period's newest version."""
    numbers = {each["to"]: each["version"] for each in get(cluster, "results", limit=1000)["versions"][::-1]}
    return {to: get(cluster, f"results/{number}")["messages"] for to, number in numbers.items()}


@known("A range that corrects a stamp does not read that stamp's own copies.")
def test_a_range_that_corrects_a_stamp_reads_its_far_copy_too():
    """The slow clock's stamp lies in one period, its corrected time in the next, and the other copy far on."""
    shared = [each for ts in range(FIRST + 800, FIRST + HOUR, 40) for each in seen_by_all(ts, ts, "slow", -700)]
    said, end, total = FIRST + 1900, FIRST + 2 * HOUR, len(shared) // 3 + 1
    with rig(1, clock=FIRST, lanes=1) as cluster:
        cluster.save([*shared, sighting("m", said - 700, "ann", relay="slow")])
        cluster.close_through(FIRST + HOUR + 900)
        wait_for(lambda: sum(in_periods(cluster).values()) == total, "the periods to count the slow clock's line")
        wait_for_review(cluster, FIRST + HOUR + 900)
        cluster.save([sighting("m", said + 2700, "ann", relay="fast")])
        cluster.close_through(end)
        assert sum(cluster.query(start, start + 900)["messages"] for start in range(FIRST, end, 900)) == total
        assert cluster.query(FIRST, end)["messages"] == total
        wait_for(
            lambda: (counts := in_periods(cluster)).get(FIRST + HOUR + 1800) and sum(counts.values()) == total,
            "the periods to count it once",
        )
        long_result(cluster, lambda each: (each["to"], each["messages"]) == (end, total))


@pytest.mark.parametrize(
    "error", [-HOUR, pytest.param(-400, marks=known("A range measures only the stamps that lie in it."))]
)
def test_a_newly_wrong_clocks_own_line_is_listed_before_any_refresh_has_measured_it(error):
    start = FIRST + HOUR
    shared = [each for ts in range(start + 10, start + 100, 5) for each in seen_by_all(ts, ts, "wrong", error)]
    with rig(1, clock=FIRST, lanes=1) as cluster:
        cluster.save([sighting("first", start - 10, "ann")])
        cluster.close_through(start)
        wait_for_review(cluster, start)
        cluster.save([*shared, sighting("lone", start + 50 + error, "bob", relay="wrong")])
        cluster.close_through(start + 150)
        ranges = (FIRST, start), (start, start + 150)
        listed = [[each["ts"] for each in cluster.messages(*span) if each["id"] == "lone"] for span in ranges]
        counts = [cluster.query(*span)["messages"] for span in ranges]
    assert (listed, counts) == ([[], [start + 50]], [1, len(shared) // 3 + 1])


def passing_errors(seed):
    """An hour's lines that two relays each saw. Three clocks are wrong for part of it, and one of those cuts texts."""
    draw, lines = random.Random(seed), []
    errors = {"cuts": (-90, 500, 3000), "slow": (-5, 1300, 2500), "fast": (200, 0, 3000)}
    for n in range(400):
        ts, text = draw.randrange(100, 3300), " ".join(f"w{draw.randrange(999)}" for _ in range(draw.choice([3, 14])))
        for relay in draw.sample([*errors, "a", "b"], 2):
            error, since, until = errors.get(relay, (0, 0, 0))
            seen = FIRST + ts + error * (since <= ts < until), f"u{n % 40}", text[:40] if relay == "cuts" else text
            lines.append(sighting(n, *seen, relay=relay))
    return lines


@known("Until the lead has read a query's records, the query measures its whole range at once.")
def test_a_range_that_measures_again_counts_as_its_periods_do():
    saved = Saved(passing_errors(11))
    clocks = saved.clocks(range(FIRST, FIRST + HOUR, 900))
    (stored,), (again,) = (saved.count(FIRST, FIRST + HOUR, clocks, measures=each) for each in (False, True))
    assert again.messages == stored.messages
