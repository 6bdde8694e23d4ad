import math

import pytest

from shoal.records.lifetime import Lifetime
from shoal.refresh.lead.schedule import due
from shoal.windows.calendar import Page, decode_page, encode_page
from shoal.windows.retuning import MOST_EARLIER, NewTiming, ShownSettings, retuned
from shoal.windows.settings import Settings, Timing


def page_at(now, clock=None):
    settings = Settings(lanes=1, window_s=10, every_s=30, horizon_s=30, retain_s=60, grace_s=0, clock=clock)
    return Page(settings=settings, first=0, closed=now // 10 - 1, floor=settings.floor_at(now), clock=clock)


def changes(page):
    return [each.until for each in page.settings.earlier_timings]


def test_ranges_keep_their_settings_up_to_the_change_and_leave_out_no_slot():
    page = retuned(page_at(1000, clock=0.0), NewTiming(every_s=40, horizon_s=40))
    page, ends = page.opening(range(100, 112)).closing_at(1120), [960]
    while end := due(ends[-1], page):
        ends.append(end)
    ranges = [(page.settings.start_of(end), end) for end in ends[1:]]
    assert ranges == [(990, 1020), (1000, 1040), (1040, 1080), (1080, 1120)]
    assert decode_page(encode_page(page)) == page


def test_a_change_waits_for_the_slots_that_are_open_but_not_for_all_of_a_replay():
    asked = NewTiming(retain_s=30)
    assert changes(retuned(page_at(1010), asked)) == [1020]
    assert changes(retuned(page_at(1010).opening([101, 102]), asked)) == [1050]
    assert changes(retuned(page_at(1010, clock=0.0).opening(range(101, 900)), asked)) == [1050]


def test_a_longer_horizon_waits_until_its_look_back_has_been_kept():
    before = page_at(1020)
    page = retuned(before, NewTiming(horizon_s=300, retain_s=600))
    assert (before.floor, changes(page)) == (93, [1500])
    assert page.settings.start_of(1530) - 300 == 930
    assert {page.settings.floor_at(now) for now in range(1020, 1531)} == {93}


def test_a_longer_retention_brings_nothing_back():
    page = retuned(page_at(1000), NewTiming(retain_s=600))
    oldest = [page.closing_at(now).oldest_taken(now) for now in (1000, 1020, 1030, 1560, 1570)]
    assert oldest == [940, 960, 960, 960, 970]
    assert page.closing_at(1500).readable_from == 96


def test_a_change_that_is_still_to_come_is_replaced_or_called_off():
    before = page_at(1000)
    pending = retuned(before, NewTiming(retain_s=600))
    assert retuned(pending, NewTiming(retain_s=600)) == pending
    assert retuned(pending, NewTiming(retain_s=60)) == before
    assert retuned(pending, NewTiming(every_s=10)) == retuned(before, NewTiming(every_s=10, retain_s=600))
    assert changes(retuned(pending.closing_at(1020), NewTiming(retain_s=60))) == [1020, 1050]


def test_the_setting_that_is_left_out_follows_so_that_every_slot_is_in_a_range():
    assert retuned(page_at(1000), NewTiming(every_s=60)).settings.newest == Timing(60, 60, 60)
    assert retuned(page_at(1000), NewTiming(horizon_s=10)).settings.newest == Timing(10, 10, 60)
    assert retuned(page_at(1000), NewTiming(horizon_s=60)).settings.newest == Timing(30, 60, 60)


@pytest.mark.parametrize(
    ("asked", "reason"),
    [
        ({}, "name at least one"),
        ({"retain_s": 0}, "retain must be from 1"),
        ({"horizon_s": 10**30}, "horizon must be from 1"),
        ({"every_s": 25}, "multiple of the window"),
        ({"retain_s": 29}, "at least the horizon"),
        ({"every_s": 90}, "at least the horizon"),
        ({"every_s": 40, "horizon_s": 20}, "in no result"),
    ],
)
def test_bad_values_are_refused_with_the_reason(asked, reason):
    with pytest.raises(ValueError, match=reason):
        retuned(page_at(1000), NewTiming(**asked))


def test_earlier_settings_are_forgotten_with_their_data_and_bounded_until_then():
    def change_often(forgetting):
        page = page_at(1000)
        for step in range(2 * MOST_EARLIER):
            page = retuned(page, NewTiming(retain_s=61 + step % 2)).closing_at(now := 1060 + 60 * step)
            page = page.forgetting_below(page.settings.floor_at(now)) if forgetting else page
        return page

    assert len(changes(change_often(forgetting=True))) < 8
    with pytest.raises(ValueError, match="have changed 64 times"):
        change_often(forgetting=False)


def test_a_life_is_cut_short_or_extended_at_a_change_but_never_renewed():
    longer, shorter = Lifetime(100, ((1000, 10),)), Lifetime(10, ((1000, 100),))
    assert [longer.end_of(ts) for ts in (900, 990, 991, 1200)] == [910, 1000, 1091, 1300]
    assert [shorter.end_of(ts) for ts in (850, 950, 995)] == [950, math.nextafter(1000, 2000), 1005]
    for life in (longer, shorter, Lifetime(50, ((1000, 100), (1020, 5), (1040, 200)))):
        for ts in range(850, 1100, 5):
            assert all((now < life.end_of(ts)) == (ts > life.oldest_at(now)) for now in range(850, 1300))


@pytest.mark.parametrize("clock", [None, 0.0])
@pytest.mark.parametrize("mistake", [{"retain_s": 30}, {"retain_s": 600}, {"every_s": 10}, {"horizon_s": 60}])
def test_a_change_is_called_off_until_its_time_although_a_later_slot_is_open(mistake, clock):
    before = page_at(1000, clock)
    pending = retuned(before, NewTiming(**mistake)).closing_at(1019).opening([101, 102])
    assert changes(pending) == [1020]
    after = retuned(pending, NewTiming(**{name: getattr(before.settings, name) for name in mistake}))
    assert after.settings == before.settings


def test_a_call_off_that_comes_too_late_says_so():
    pending = retuned(page_at(1000), NewTiming(retain_s=30))
    assert not ShownSettings.of(retuned(pending.closing_at(1019), NewTiming(retain_s=60))).too_late
    assert ShownSettings.of(retuned(pending.closing_at(1020), NewTiming(retain_s=60))).too_late
    assert not ShownSettings.of(retuned(pending.closing_at(1020), NewTiming(every_s=10))).too_late
    assert not ShownSettings.of(retuned(pending.closing_at(1050), NewTiming(retain_s=60))).too_late


def test_a_longer_retention_stays_while_an_open_slot_may_hold_a_record_that_needs_it():
    pending = retuned(page_at(1000), NewTiming(retain_s=600)).opening(range(100, 106))
    after = retuned(pending, NewTiming(retain_s=60))
    assert (changes(after), ShownSettings.of(after).too_late) == ([1020, 1080], True)


@pytest.mark.parametrize(("name", "mistake"), [("every_s", 60), ("horizon_s", 10)])
def test_a_setting_that_followed_the_other_is_called_off_with_it(name, mistake):
    pending = retuned(before := page_at(1000), NewTiming(**{name: mistake}))
    assert retuned(pending, NewTiming(**{name: 30})) == before


def test_a_correction_moves_the_other_setting_only_if_that_had_followed():
    def corrected(*changes):
        page = page_at(1000)
        for change in (*changes, NewTiming(every_s=40)):
            page = retuned(page, change)
        return page.settings.horizon_s

    assert corrected(NewTiming(every_s=60), NewTiming(retain_s=600)) == 40
    assert corrected(NewTiming(every_s=60, horizon_s=60)) == 60
