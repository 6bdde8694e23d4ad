"""An escape from a benign rule is a stored fact. It is announced, it lasts, and nothing else is taken for one."""

import os

import pytest

from tests.support.campaigns import crew_of
from tests.support.cluster import rig, wait_for
from tests.support.desk import PHISH, RAFFLE, ROOMS, Desk, turns
from tests.support.events import subscribed
from tests.support.scripted import START

BOTS = crew_of("bot")
VERSION_1_IS_AWAY = """
import pathlib
from shoal.refresh.archive.versions import Archive
result = Archive.result
async def unless_away(self, version):
    return None if version == 1 and pathlib.Path(__file__).exists() else await result(self, version)
Archive.result = unless_away
"""


def is_hidden(desk, period, *more):
    return desk.quarter(period, turns(period, BOTS, RAFFLE), *more)[BOTS[0]] in (desk.result().by_rule or ())


@pytest.mark.parametrize("is_late", [False, True])
def test_every_webhook_hears_of_it_once_and_the_row_stays_open(is_late):
    with rig(1, clock=float(START)) as cluster, subscribed(cluster) as old:
        desk = Desk(cluster.directory)
        assert not is_hidden(desk, 0)
        id = old.distinct(1)[0]["group"]["id"]
        desk.add_rule("ours", like=id, rooms=ROOMS)
        assert is_hidden(desk, 1) and is_hidden(desk, 2) and not desk.open_ids()
        with subscribed(cluster) as new:
            is_hidden(desk, 3, turns(1 if is_late else 3, BOTS, f"{RAFFLE} {PHISH}", 9))
            for event in old.distinct(2)[1], new.distinct(1)[0]:
                assert (event["event"], event["group"]["id"]) == ("group.new", id)
            assert desk.open_ids() == {id}
            assert not is_hidden(desk, 4) and desk.open_ids() == {id}
            desk.until_told()
            assert (len(old.distinct(0)), len(new.distinct(0))) == (2, 1)


def test_a_rule_that_ran_out_hides_again_once_it_is_renewed():
    with rig(1, clock=float(START)) as cluster:
        (desk := Desk(cluster.directory)).add_rule("ours", scripts=RAFFLE, rooms=ROOMS, days=1000 / 86400)
        assert [is_hidden(desk, 0), is_hidden(desk, 1)] == [True, False]
        desk.add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
        assert is_hidden(desk, 2) and not desk.open_ids()


def test_a_version_that_cannot_be_read_is_decided_once_it_can(tmp_path, monkeypatch):
    (away := tmp_path / "sitecustomize.py").write_text(VERSION_1_IS_AWAY)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(START)) as cluster:
        (desk := Desk(cluster.directory)).add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
        assert [is_hidden(desk, 0), is_hidden(desk, 1)] == [False, True]
        away.unlink()
        wait_for(lambda: desk.result(1).by_rule, "the first version to be decided")
