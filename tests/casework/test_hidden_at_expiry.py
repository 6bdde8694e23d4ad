"""A row can outlast the version that it shows. What the rules decided for it is in its record."""

import pytest

from tests.support.campaigns import crew_of
from tests.support.cluster import rig, wait_for
from tests.support.desk import PHISH, RAFFLE, ROOMS, LongDesk, turns
from tests.support.scripted import START

WEEK = 7 * 96


@pytest.mark.parametrize("held_back", [0, 5], ids=["a long result is left", "a reissue is left too"])
def test_expiry_neither_opens_a_hidden_crowd_nor_hides_an_escaped_one(held_back):
    with rig(1, clock=float(START)) as cluster:
        (desk := LongDesk(cluster.directory)).add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
        desk.add_rule(
            "ours too", scripts=(quiz := "daily quiz answer submitted https://quiz.example/play"), rooms=ROOMS
        )
        fans, rogues = crew_of("fan", 15), crew_of("rogue", 15)
        first = turns(0, fans, RAFFLE) + turns(0, rogues, quiz, 52)
        desk.quarter(0, first[held_back:])
        ids = desk.quarter(1, turns(1, fans, RAFFLE), turns(1, rogues, f"{quiz} {PHISH}", 52))
        hidden, escaped = ids[fans[0]], ids[rogues[0]]
        desk.quarter(2)
        desk.quarter(3, first[:held_back])
        assert (rule := desk.rows()[hidden].rule) and desk.open_ids() == {escaped}

        desk.quarter(WEEK + 2)
        wait_for(lambda: desk.rows()[hidden].version is None, "the crowd's last version to expire")
        cluster.kill("n0")  # it may still remember what it decided for that version
        cluster.local.start("n0")
        assert desk.rows()[hidden].rule == rule and desk.open_ids() == {escaped}


def test_a_row_that_no_rule_fitted_stays_open_beside_the_hidden_reissue_of_an_earlier_range():
    with rig(1, clock=float(START)) as cluster:
        (desk := LongDesk(cluster.directory)).add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
        fans = crew_of("fan", 15)
        desk.quarter(0)
        id = desk.quarter(1, turns(1, fans, f"{RAFFLE} {PHISH}"))[fans[0]]
        desk.quarter(2)
        desk.quarter(3, turns(0, fans, RAFFLE))
        desk.quarter(WEEK + 2)
        wait_for(lambda: desk.rows()[id].version is None, "the row's version to expire")
        assert desk.rows(verdict="open")[id].added_links == ["phish.example/login"]
