"""The arithmetic of long results: when they are due, and how their groups meet those of periods."""

import pytest
from msgspec.structs import replace

from shoal.deploy.settings import settings_for
from shoal.records.question import Question
from shoal.refresh.archive.entries import Head, LongHead
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.groups.campaigns import BothSeries
from shoal.refresh.groups.folding import Unfiled
from shoal.refresh.long import schedule
from shoal.refresh.result import FIRST_LONG, LongRun
from shoal.runtime.errors import CommandError
from shoal.windows.calendar import Page
from shoal.windows.settings import Settings
from tests.refresh.test_group_records import SETTINGS, result_of
from tests.refresh.test_tracking import people

DAY = 86_400


def page_of(**settings):
    return Page(settings=Settings(lanes=1, **settings), first=0, closed=10**6, floor=0, clock=None)


@pytest.mark.parametrize(("retain_s", "span_s"), [(DAY, DAY - 3600), (3 * DAY + 3600, 3 * DAY), (3600, 1800)])
def test_a_range_is_what_lasts_until_the_next(retain_s, span_s):
    assert schedule.range_to(10 * DAY, page_of(retain_s=retain_s)).start == 10 * DAY - span_s


@pytest.mark.parametrize(("opened", "floor", "can_finish"), [(120, 120, True), (120, 121, False), (60, 120, True)])
def test_a_pass_ends_only_once_a_window_that_it_reads_has_expired(opened, floor, can_finish):
    began = replace(page_of(), closed=0).opening([opened])
    question = Question(100 * 150, 200 * 150)
    assert schedule.can_finish(question, began, replace(began, floor=floor)) == can_finish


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
        result.start -= DAY * long
        pasts = [side.known for record in self.records.values() for side in record.sides]
        own, others = ([each for each in pasts if each.is_long == series] for series in (long, not long))
        Memory(groups=own, others=others, stop_gaps=list(self.restored)).after(result, SETTINGS, with_groups=False)
        self.tracking = result.tracking
        self._fold([Unfiled(result)], [])
        return [group.id for group in result.groups]

    def rule_on(self, id):
        self._fold([], [self.records[id].known])

    def _fold(self, versions, ruled):
        folding = BothSeries(self.records.values(), SameGroups(self.restored))
        folding.add(versions, ruled, 1, self.versions[0])
        self.records, self.restored = folding.records, self.restored | folding.restored


@pytest.mark.parametrize("sizes", [(10, 10, 10), (40, 6), (6, 40)])
def test_a_pool_has_an_id_of_its_own_and_changes_nothing_about_its_parts(sizes):
    records, crews = Records(), [people(100 * place, 100 * place + size) for place, size in enumerate(sizes)]
    ids = [records.publish(period, crew)[0] for period, crew in enumerate(crews, 1)]
    records.rule_on(ids[0])
    before = dict(records.records)
    pools = {records.publish(period, [name for crew in crews for name in crew], long=True)[0] for period in (4, 8)}
    assert len(pools) == 1 and pools.isdisjoint(ids)
    assert [(each.parts, each.outside_parts) for each in records.tracking.values()] == [(sorted(ids), 0)]
    assert {id: records.records[id] for id in ids} == before and not records.restored
    assert records.publish(9, *crews) == ids


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_ruled_group_gives_up_its_place_in_long_results_to_a_pool_and_has_it_back_afterwards(is_slow):
    records, crew, others = Records(), people(0, 30), people(100, 108)
    records.publish(1, *[crew] * (not is_slow))
    (id,) = records.publish(4, crew, long=True)
    records.rule_on(id)
    records.publish(5, others)
    assert records.publish(8, [*crew, *others], long=True) != [id]
    assert records.publish(12, crew[1:], long=True) == [id]


def test_a_campaign_shares_the_id_of_a_group_with_two_thirds_of_its_people_and_is_not_new():
    for size, shares in (30, True), (31, False):
        records = Records()
        ids = records.publish(1, people(0, 20))
        assert (records.publish(4, people(0, size), long=True) == ids) == shares
        assert [each.status == "new" for each in records.tracking.values()] == [not shares]


def test_groups_that_one_period_took_for_one_have_their_own_ids_in_a_long_result():
    records, crews = Records(), (people(0, 12), people(20, 32))
    for id in (ids := records.publish(1, *crews)):
        records.rule_on(id)
    records.publish(2, [*crews[0], *crews[1]])
    assert records.publish(4, *crews[::-1], long=True) == ids[::-1]


def test_a_row_that_has_shown_a_pool_goes_back_to_its_own_people():
    records, crew, others = Records(), people(0, 20), people(100, 108)
    (id,) = records.publish(1, crew)
    records.rule_on(id)
    assert records.publish(4, [*crew, *others], long=True) == [id] and records.records[id].summary.size == 28
    records.publish(5, others)
    assert records.publish(8, [*crew, *others], long=True) != [id]
    assert records.records[id].summary.size == 20 and records.records[id].summary.was_ruled_on


def test_a_new_group_never_gets_an_id_that_leads_to_another():
    (id,), records = Records().publish(1, people(0, 10)), Records()
    records.restored = {id: "g-1"}
    assert records.publish(1, people(0, 10)) != [id]


def test_a_crowd_that_only_overlaps_a_campaign_has_another_id():
    records = Records()
    assert records.publish(4, people(0, 20), long=True) != records.publish(5, people(15, 35))


def test_the_queue_shows_a_groups_last_period_unless_a_later_long_result_has_news():
    records = Records()
    records.publish(3)
    (id,) = records.publish(4, people(0, 20), long=True)

    def size_after(period, roster, long=False):
        assert records.publish(period, roster, long=long) == [id]
        return records.records[id].summary.size

    assert size_after(8, people(0, 15)) == size_after(8, people(0, 20), long=True) == 15
    records.publish(11)
    assert size_after(12, people(0, 20), long=True) == 20
    summary = records.records[id].summary
    assert [summary.version_from(oldest) for oldest in (3, 4)] == [FIRST_LONG + 3, None]
    assert [summary.is_retained(oldest) for oldest in (3, 4)] == [True, False]
    assert size_after(13, people(4, 20)) == size_after(16, people(0, 20), long=True) == 16
