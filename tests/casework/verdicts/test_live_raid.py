"""A raid on the wall clock, with a result every 30 s. It is ruled on once, at its first alert, and a node dies halfway.

LIVE_RAID=1 pytest -s tests/casework/verdicts/test_live_raid.py
"""

import bisect
import os
import statistics
import time

import pytest

from shoal.casework.order_book import LANE
from tests.support.cluster import rig
from tests.support.desk import Desk
from tests.support.events import VERDICTS, subscribed
from tests.support.raid import RAIDERS, REGULARS, held_by, raid
from tests.support.scripted import chatter

BEFORE_S, RAID_S, AFTER_S = 65, 320, 75


def play(cluster, tool):
    """Returns the group's id, and when each raider first posted."""
    desk, start, id = Desk(cluster.directory), int(time.time()) + BEFORE_S, None
    end, to_kill = start + RAID_S + AFTER_S, [cluster.names[LANE % len(cluster.names)]]
    records = sorted([*chatter(2000, start - BEFORE_S, end), *raid(start)], key=lambda each: each["ts"])
    first_posts = {each["user"]: each["ts"] for each in reversed(records)}
    while (now := time.time()) < end:
        due = bisect.bisect(records, now, key=lambda each: each["ts"])
        cluster.save(records[:due])
        del records[:due]
        alerts = [it for it in tool.taken if it["event"] == "group.new" and "raider000" in it["group"]["members"]]
        if alerts and not id:
            id, report = alerts[0]["id"], desk.result(alerts[0]["version"])
            outcome = desk.verdict(id, "coordinated", "A raid", seen_in=report, newcomers=500, minutes=10).outcome
            print(f"Ruled on {len(outcome.banned)} accounts, {now - start:.0f} s after the first line.", flush=True)
        if to_kill and now > start + RAID_S / 2:
            cluster.kill(to_kill.pop())
        time.sleep(1)
    return id, first_posts


@pytest.mark.timeout(900)
@pytest.mark.skipif(
    not os.environ.get("LIVE_RAID"), reason="it takes eight minutes; test_newcomers.py replays the same"
)
def test_a_receiver_ends_with_the_whole_raid_and_nobody_else():
    with rig(4, window_s=30, every_s=30) as cluster, subscribed(cluster, *VERDICTS, "group.new") as tool:
        id, first_posts = play(cluster, tool)
        desk, held = Desk(cluster.directory), held_by(tool.taken)
        members = {name for group in desk.result().groups for name in group.members}
        additions = desk.newcomers(id).additions
    calls = [(at, event) for at, event in tool.tries if "newcomers" in event]
    waits = [at - first_posts[name] for at, event in calls for name in event["banned_ids"]]
    print(f"{len(additions)} additions, {len({event['id'] for _, event in calls})} events, {len(calls)} calls.")
    print(
        f"From a newcomer's first line to the call: median {statistics.median(waits):.0f} s, worst {max(waits):.0f} s."
    )
    print(f"The last result's groups have {len(members.intersection(REGULARS))} regulars.")
    print(f"The receiver holds {len(held.intersection(RAIDERS))} raiders, and {len(held.difference(RAIDERS))} others.")
    assert held == set(RAIDERS) and len(additions) == len({event["id"] for _, event in calls})
