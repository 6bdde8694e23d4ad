"""A cluster whose records are so scattered that its calendar has filed most of its past."""

import base64

from shoal.windows.seal.sealed_slots import SLOTS_A_PASS
from tests.cluster.test_backup import restored
from tests.support.cluster import rig, shoal, wait_for
from tests.support.scripted import START, sighting

COUNT, APART_S, DAY_S = 140, 450, 86_400


def test_a_backup_of_a_quiet_cluster_restores_every_scattered_message(tmp_path):
    def has_filed_two_blocks():
        entries = old.call("GET", "/v1/backup").json()["entries"]
        return "past/opened/00000001" in entries and len(base64.b64decode(entries["calendar"])) < 2000

    with rig(1, clock=START, lanes=1, every_s=DAY_S, horizon_s=DAY_S, retain_s=30 * DAY_S) as old:
        old.save(sighting(str(number), START + number * APART_S) for number in range(COUNT))
        old.close_through(START + DAY_S)
        old.latest()  # all is sealed now, and so many more slots have the calendar told of that
        old.save(sighting(f"later{number}", START + DAY_S + number * APART_S) for number in range(SLOTS_A_PASS))
        old.close_through(START + DAY_S + SLOTS_A_PASS * APART_S)
        wait_for(has_filed_two_blocks, "the calendar to shrink")
        shoal("backup", "--out", tmp_path / "backup", "--messages", "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert [int(each["id"]) for each in new.messages(START, START + DAY_S)] == list(range(COUNT))
