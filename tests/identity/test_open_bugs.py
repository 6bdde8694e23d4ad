"""Counts that the saved records could decide, and that are still wrong. Each test says what should happen."""

import shoal
from shoal.records.question import Question
from shoal.records.record import Alias
from shoal.records.reported import reported_by
from tests.identity.test_contract import lines_of
from tests.identity.test_people import count, path, rows, said
from tests.identity.test_rules import AT, CUT, LONG
from tests.support.cluster import rig
from tests.support.scripted import END, START
from tests.test_known_issues import known


@known("Nothing keeps what an earlier range found of the middle name.")
def test_two_renames_at_one_instant_are_the_same_persons_in_every_range():
    near, far = (rows(count([said("c")], path("abc", 60, 0), since=since)) for since in (50, 90))
    assert near == far


@known("The second relay's freeing stands after one second, while its giving is a repeat for two.")
def test_a_name_changes_hands_at_one_instant_on_relays_that_are_between_one_and_two_seconds_apart():
    halves = ("cy", "bob"), ("bob", "bob"), ("bob", "ann"), ("ann", "ann")
    sent = [reported_by(Alias(user, ts, old), [str(ts)]) for user, old in halves for ts in (50.25, 51.75)]
    assert rows(count([said("bob")], sent))[0][0].startswith("ann ")


@known("A first version is made before the window with the whole text has closed.")
def test_a_cut_copy_at_a_ranges_end_is_not_in_its_first_version():
    with rig(1, clock=float(START), lanes=1) as cluster:
        copies = ("cuts", END - 0.3, CUT), ("a", END + 0.2, LONG)
        cluster.save(lines_of(copies))
        cluster.close_through(END)
        messages = cluster.latest()["messages"]
    assert messages == 0


@known("Only copies that share no relay are sought beyond the horizon.")
def test_ranges_count_far_copies_that_name_no_relay_as_the_whole_time_does():
    copies = [said("a", 110.0), said("a", 390.0)]
    ranges = [rows(count(copies, [], question=Question(at, at + 100), since=at - 100)) for at in (100, 200, 300)]
    assert sum(map(len, ranges)) == len(rows(count(copies, [], question=Question(100, 400))))


@known("A relay that lags by that gap, beside one that cuts texts, gives the same records.")
def test_edits_that_only_add_words_and_all_follow_by_one_gap_on_another_relay_each_count():
    lines = []
    for n in range(20):
        lines += lines_of([("a", AT + 5 * n, f"w{n:02} says"), ("b", AT + 5 * n + 7, f"w{n:02} says more")], n)
    assert shoal.analyze(lines).messages == 40
