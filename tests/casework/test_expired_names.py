"""A name means the same person once their messages have expired."""

from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, wait_for
from tests.support.desk import Desk, turns
from tests.support.scripted import START


def test_a_member_whose_id_begins_with_a_mark_is_not_taken_for_the_bare_name():
    with rig(1, clock=float(START)) as cluster:
        id = (desk := Desk(cluster.directory)).quarter(0, turns(0, ["@ann", *crew_of("crew")], line_of("zork")))["@ann"]
        for period in 200, 201:
            desk.quarter(period, turns(period, ["ann"], "good morning"))
        wait_for(lambda: not desk.get("account", name="crew00")["messages"], "the crew's messages to expire")
        account = desk.get("account", name="@ann")
        assert (account["name"], account["messages"], [each["id"] for each in account["groups"]]) == ("@ann", 0, [id])
