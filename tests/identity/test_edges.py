"""What lies just after a range's end may change the range, and every answer takes that in."""

import pytest

from tests.identity.test_far_clocks import NOON, newest
from tests.search.test_equals_scan import wait_for_review
from tests.support.cluster import rig, shoal_json, wait_for
from tests.support.scripted import sighting

END = NOON + 1800


def talk(times, error, relays="abcw"):
    return [sighting(f"m{ts}", ts + error * (relay == "w"), "talker", relay=relay) for ts in times for relay in relays]


def close(cluster, *ends):
    for end in ends:
        cluster.close_through(end)
        wait_for_review(cluster, end)


def test_a_measured_slow_clock_does_not_bring_the_next_periods_messages_into_any_answer():
    with rig(1, clock=float(NOON), lanes=2) as cluster:
        cluster.save(talk(range(NOON + 100, NOON + 900, 4), -60))
        close(cluster, NOON + 900)
        cluster.save(talk(range(NOON + 900, END + 20, 4), -60) + talk([END + 10], -60, "w"))
        cluster.close_through(END)
        first = cluster.latest(lambda result: result["to"] == END)
        assert first["messages"] == 225
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", first["version"])["ok"]
        cluster.save(talk(range(END + 20, END + 50), -60))
        assert cluster.query(END - 900, END)["messages"] == len(cluster.messages(END - 900, END)) == 225
        close(cluster, END + 900)
        assert [each["ts"] for each in cluster.messages(END, END + 900)].count(END + 10) == 1  # only "w" saw it


@pytest.mark.parametrize("is_late", [False, True])
def test_a_rename_that_a_fast_clock_dates_after_the_end_reaches_the_range(is_late):
    rename = {"ts": END + 30, "relay": "w", "user": "new", "same_as": "old"}
    with rig(1, clock=float(NOON), lanes=2) as cluster:
        cluster.save(talk(range(NOON, END + 1700, 5), 60))
        cluster.save([sighting("1", END - 400, "old"), sighting("2", END - 15, "new"), *[rename] * (not is_late)])
        close(cluster, NOON + 900, END, END + 900)
        cluster.save([rename] * is_late + [sighting("3", END + 1000, "talker")])
        close(cluster, END + 1800)
        wait_for(lambda: newest(cluster)[END - 900]["users"] == 2, "the rename to count")


def test_a_cut_copy_leaves_a_range_at_whose_end_no_other_begins():
    whole = "claim your free lantern tokens before midnight"
    with rig(1, clock=float(NOON + 900), lanes=2, every_s=600) as cluster:
        cluster.save([sighting("own", END - 100), sighting("m", END - 0.3, text=whole[:30], relay="cuts")])
        cluster.save(sighting("m", END + 0.2, text=whole, relay=relay) for relay in "abc")
        close(cluster, END, END + 600)
        wait_for(lambda: newest(cluster)[END - 900]["messages"] == 1, "the cut copy to count no more")
