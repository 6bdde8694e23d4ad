"""The arithmetic of long results: when they are due, and how their groups meet those of periods."""

import pytest
from msgspec.structs import replace

from shoal.deploy.settings import settings_for
from shoal.refresh.archive.entries import Head, LongHead
from shoal.refresh.archive.head import FIRST_LONG
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.groups.campaigns import BothSeries
from shoal.refresh.groups.folding import Unfiled
from shoal.refresh.long import schedule
from shoal.refresh.result import LongRun
from shoal.runtime.errors import CommandError
from shoal.windows.calendar import Page
from shoal.windows.retuning import NewTiming, retuned
from shoal.windows.settings import Settings
from tests.refresh.test_group_records import SETTINGS, result_of
from tests.refresh.test_tracking import people

DAY = 86_400


def page_of(level=5, **settings):
    return Page(level=level, settings=Settings(lanes=1, **settings), first=0, closed=10**6, floor=0, clock=None)


def test_nothing_of_long_results_is_written_until_the_upgrade_is_finished():
    head = Head(reviewed=10 * DAY + 900)
    assert [schedule.newest_end(head, page_of(level)) for level in (4, 5)] == [0, 10 * DAY]
    with pytest.raises(ValueError, match="upgrade --finish"):
        retuned(page_of(4), NewTiming(long_every_s=0))


@pytest.mark.parametrize(("retain_s", "span_s"), [(DAY, DAY - 3600), (3 * DAY + 3600, 3 * DAY), (3600, 1800)])
def test_a_range_is_what_lasts_until_the_next(retain_s, span_s):
    assert schedule.range_to(10 * DAY, page_of(retain_s=retain_s)).start == 10 * DAY - span_s


def test_only_a_large_hour_on_the_wall_clock_waits_for_the_horizon_after_it():
    def waits(records, after_s, **settings):
        long, head = LongHead(records=records, hours=2), Head(reviewed=DAY + after_s)
        return schedule.waits_for_copies(DAY, long, head, page_of(**settings))

    assert waits(15_000_000, 0)
    assert not any([waits(15_000_000, 900), waits(900_000, 0), waits(15_000_000, 0, clock=0)])
    assert not waits(15_000_000, 0, horizon_s=3600)  # or it would wait for ever


def test_a_new_cluster_retains_its_long_horizon():
    assert settings_for(3, long_horizon_s=2 * DAY).retain_s == 2 * DAY + 3600
    assert settings_for(3, long_horizon_s=600).long_every_s == 600
    with pytest.raises(CommandError, match="at least the long horizon"):
        settings_for(3, long_horizon_s=2 * DAY, retain_s=DAY)


def test_a_restore_skips_long_numbers_even_if_none_was_published():
    assert LongHead().number_after(0) == FIRST_LONG
    skipped = LongHead().skipping_to(FIRST_LONG + 500)
    assert (skipped.versions, skipped.number_after(0)) == ([], FIRST_LONG + 501)
    assert replace(skipped, version=FIRST_LONG + 501).versions == [FIRST_LONG + 501]


class Records:
    """Names and files the results of both series."""

    def __init__(self):
        self.records, self.restored, self.versions = {}, {}, [0, FIRST_LONG]

    def publish(self, period, *rosters, long=False):
        self.versions[long] += 1
        more = {"long": LongRun(1, 1, 1, {}, as_of=self.versions[0])} if long else {}
        result = result_of(self.versions[long], period, rosters, **more)
        pasts = [side.known for record in self.records.values() for side in record.sides]
        own, others = ([each for each in pasts if each.is_long == series] for series in (long, not long))
        Memory(groups=own, others=others).after(result, SETTINGS, with_groups=False)
        self._fold([Unfiled(result)], [])
        return [group.id for group in result.groups]

    def rule_on(self, id):
        self._fold([], [self.records[id].known])

    def _fold(self, versions, ruled):
        folding = BothSeries(self.records.values(), SameGroups(self.restored))
        folding.add(versions, ruled, 1, self.versions[0])
        self.records, self.restored = folding.records, self.restored | folding.restored


def test_a_campaign_takes_the_id_that_has_a_verdict_and_no_other_verdict_is_merged_into_it():
    records = Records()
    ids = [records.publish(period, people(10 * period, 10 * period + 10 - period))[0] for period in (1, 2, 3)]
    records.rule_on(ids[1])
    records.rule_on(ids[2])
    assert records.publish(4, people(10, 40), long=True) == [ids[1]]
    assert records.restored == {ids[0]: ids[1]}
    assert {id: each.summary.size for id, each in records.records.items()} == {ids[1]: 30, ids[2]: 7}
    assert all(side.summary.was_ruled_on for side in records.records[ids[1]].sides)


def test_parts_that_one_period_shows_side_by_side_keep_their_ids():
    records = Records()
    ids = records.publish(1, people(0, 10), people(10, 18))
    for period in 4, 8:
        assert records.publish(period, people(0, 30), long=True) == ids[:1]
        assert records.publish(period + 1, people(0, 10), people(10, 18)) == ids


def test_a_crowd_that_only_overlaps_a_campaign_has_another_id():
    records = Records()
    assert records.publish(4, people(0, 20), long=True) != records.publish(5, people(15, 35))


def test_the_queue_shows_the_campaign_unless_a_period_has_news():
    records = Records()
    records.publish(3)
    (id,) = records.publish(4, people(0, 20), long=True)

    def size_after(period, roster):
        assert records.publish(period, roster) == [id]
        return records.records[id].summary.size

    assert size_after(5, people(0, 6)) == 20
    summary = records.records[id].summary
    assert [summary.version_from(oldest) for oldest in (1, 2)] == [FIRST_LONG + 1, None]
    assert [summary.is_retained(oldest) for oldest in (2, 3)] == [True, False]
    assert size_after(6, people(14, 21)) == 7  # one of them is new
    assert size_after(40, people(0, 6)) == 6  # and no long result has shown it since
