"""An escape from a benign rule is a stored fact. It is announced, it lasts, and nothing else is taken for one."""

import os

import pytest

from tests.casework.test_verdicts_in_outages import OUTAGES
from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, shoal, wait_for
from tests.support.crews import start_of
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


JUDGING_IS_SLOW = """
import time
from shoal.casework.rules import conduct, hiding
judged_by, hiding.PEOPLE_AT_ONCE = conduct.Conduct.judged_by, 25
def slowly(self, rules):
    time.sleep(hiding.VERSION_PATIENCE_S / 5)
    return judged_by(self, rules)
conduct.Conduct.judged_by, hiding.VERSION_PATIENCE_S = slowly, 20.0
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


def test_the_queue_lists_an_escape_and_a_late_crowd_as_news_and_the_row_keeps_the_link():
    fans, late, link = crew_of("fan", 80), crew_of("late", 15), "phish.example/login"
    with rig(1, clock=float(START)) as cluster, subscribed(cluster) as alerts:
        (desk := Desk(cluster.directory)).add_rule("ours", scripts=RAFFLE, rooms=ROOMS)
        id = desk.quarter(0, turns(0, fans, RAFFLE))[fans[0]]
        assert not desk.open_ids()
        desk.quarter(1, turns(1, fans, RAFFLE), turns(1, fans[:3], f"{RAFFLE} {PHISH}", 9)[:3])
        assert desk.result().added_links == {id: [link]} and alerts.distinct(1)[0]["added_links"] == [link]
        desk.quarter(2, turns(2, fans, RAFFLE))
        row = desk.rows(verdict="open", since=start_of(1), keyword="phish.example")[id]
        assert (row.changes, row.added_links) == (["new_link", "escaped"], [link]) and link not in row.keywords
        assert link in shoal("queue", "--cluster", cluster.directory).stderr and not desk.rows(since=start_of(2))

        desk.quarter(3, turns(2, late, "cheap boots until sunday https://boots.example", 40))
        (row,) = wait_for(lambda: desk.rows(since=start_of(3) + 1), "the reissue").values()
        assert (row.members, row.changes, row.last_seen) == (sorted(late), ["new"], start_of(3))
        assert not desk.rows(since=start_of(4))


def test_crowds_are_hidden_however_long_they_take_together_and_each_by_its_own_posts(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(JUDGING_IS_SLOW)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    crowds = {line_of(name): crew_of(name, 12) for name in ("ant", "bee", "cat", "dog", "eel", "fox")}
    with rig(1, clock=float(START)) as cluster:
        desk, (first, its), posts = Desk(cluster.directory), next(iter(crowds.items())), []
        for at, (line, crowd) in enumerate(crowds.items()):
            desk.add_rule("ours", scripts=line, rooms=ROOMS)
            posts += turns(0, crowd, line, 14 * at)
        ids = desk.quarter(0, posts, turns(0, its[:3], f"{first} {PHISH}", 9)[:3])
        hidden = wait_for(lambda: desk.result().by_rule, "the judgment")
        assert set(hidden) == {ids[crowd[0]] for crowd in crowds.values()} - {ids[its[0]]} and len(hidden) == 5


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


def test_alerts_go_on_while_the_records_are_away_and_a_hidden_crowd_is_still_judged(tmp_path, monkeypatch):
    impatient = "import shoal.casework.rules.hiding as hiding; hiding.RECORDS_PAUSES_S = (0,)"
    (tmp_path / "sitecustomize.py").write_text(OUTAGES + impatient)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(START)) as cluster, subscribed(cluster) as alerts:
        id = (desk := Desk(cluster.directory)).quarter(0, turns(0, BOTS, RAFFLE))[BOTS[0]]
        desk.add_rule("ours", like=id, rooms=ROOMS)
        desk.quarter(1, turns(1, BOTS, RAFFLE))
        desk.until_told()
        (away := tmp_path / "records").touch()
        crew = desk.quarter(2, turns(2, BOTS, RAFFLE), turns(2, crew_of("crew"), line_of("zork"), 52))
        assert alerts.distinct(2)[1]["group"]["id"] == crew[crew_of("crew")[0]] and id in desk.result().by_rule
        desk.quarter(4, turns(4, BOTS, RAFFLE), turns(4, BOTS[:3], f"{RAFFLE} {PHISH}", 9)[:3])
        assert alerts.distinct(3)[2]["added_links"] == ["phish.example/login"]
        away.unlink()
        assert not is_hidden(desk, 5) and id in desk.open_ids()
