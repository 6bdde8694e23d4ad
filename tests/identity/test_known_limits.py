"""What is still miscounted."""

import pytest

from shoal.identity.clocks import WrongClock
from shoal.identity.same_message import CopyRules
from shoal.records.record import Stamp
from shoal.records.stamps import Witnesses
from tests.identity.test_clocks import old_key
from tests.identity.test_people import LONG, count, path, renames, rows, said
from tests.identity.test_several_clocks import by, people


@pytest.mark.xfail(strict=True, reason="these aliases name no relay, so the second trip looks like copies")
def test_unnamed_renames_that_really_recur_after_just_a_wrong_clocks_error_both_apply():
    trips = [alias for ts in (110, 150) for alias in renames(ts, "a", "b") + renames(ts + 10, "b", "a")]
    assert len({row[0] for row in rows(count([said("a", 105.0), said("b", 155.0, "n")], trips, clocks=[40]))}) == 1


SAME_TIME = pytest.mark.xfail(strict=True, reason="release 0.3.0 gave a text and its edit one key")


@pytest.mark.parametrize("first_ts", [110.2, 110.9, pytest.param(110.7, marks=SAME_TIME)])
def test_older_stamps_show_a_slow_relays_cut_copy_of_an_edit_in_the_second_of_the_first_text(first_ts):
    seen = [("a", first_ts, LONG[:25] + "!"), ("slow", 110.7, LONG[:30]), ("a", 150.7, LONG)]
    messages = [(relay, said("u", ts, text=text)) for relay, ts, text in seen]
    stamps = [Stamp(old_key(each), relay, each.ts) for relay, each in messages]
    rules = CopyRules((WrongClock("slow", -40, -40, alters=True),), Witnesses(lambda: stamps))
    assert len(rules.messages([each for _, each in messages])) == 2


@pytest.mark.xfail(strict=True, reason="only messages in the look-back can show whether the middle name had a holder")
def test_two_renames_at_one_instant_give_the_same_person_in_every_range():
    near, far = (rows(count([said("c")], path("abc", 60, 0), since=since)) for since in (50, 90))
    assert near == far


@pytest.mark.xfail(strict=True, reason="with no stamp or mark, a fast relay's copy looks like the right one")
def test_an_unmarked_copy_keeps_its_time_beside_a_fast_one_when_another_relay_is_as_slow():
    assert [row[2] for row in rows(count([said("a", 110.0), said("a", 150.0)], [], clocks=[-40, 40]))] == [110]


@pytest.mark.xfail(strict=True, reason="with no stamp or mark, the first text looks like a slow relay's cut copy")
def test_an_unmarked_edit_counts_when_it_follows_by_the_error_of_a_relay_that_cuts():
    assert len(rows(count([said("a", 110.0, text=LONG[:19]), said("a", 150.0, text=LONG)], [], clocks=[-40]))) == 2


@pytest.mark.xfail(strict=True, reason="with no stamps or marks, it looks like a right relay's edit")
def test_an_unmarked_cut_copy_counts_once_beside_only_a_fast_relays_whole_one():
    assert len(rows(count([said("a", 110.0, text=LONG[:19]), said("a", 150.0, text=LONG)], [], clocks=[-9, 31]))) == 1


@pytest.mark.xfail(strict=True, reason="with no stamp or mark, it looks like a message that only the slow relay saw")
def test_a_slow_clocks_rename_takes_no_unmarked_message_of_the_names_last_holder():
    aliases = by("right", renames(160, "a", "b")) + by("relay", renames(160, "a", "b"), -40)
    assert people([said("b", 140.0)], aliases, clocks=[-40]) == ["b"]
