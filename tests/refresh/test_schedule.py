from shoal.refresh.lead.schedule import due, lead_in_at, turn
from shoal.windows.calendar import Page
from shoal.windows.settings import Settings


def ends_published(opened, now, clock=0.0, horizon_s=30):
    settings = Settings(lanes=1, window_s=10, every_s=30, horizon_s=horizon_s, grace_s=0, clock=clock)
    page, ends = Page(settings=settings, first=0, closed=-1, floor=0, clock=clock).opening(opened).closing_at(now), []
    while end := due(max(ends, default=0), page):
        ends.append(end)
    return ends


def test_a_refresh_is_due_only_once_its_last_slot_has_closed():
    assert (ends_published([0], now=29), ends_published([0], now=30)) == ([], [30])


def test_every_period_with_data_is_published_but_only_the_newest_empty_one():
    assert ends_published([1, 4, 13], now=600) == [30, 60, 150, 600]


def test_a_replay_publishes_every_sliding_range():
    assert ends_published(range(30), now=300, horizon_s=90) == list(range(30, 301, 30))


def test_a_cluster_far_behind_the_wall_clock_skips_ranges_but_no_slot():
    ends = ends_published(range(90), now=900, clock=None, horizon_s=90)
    assert len(ends) < 15
    assert {slot for end in ends for slot in range(end // 10 - 9, end // 10)} >= set(range(90))


def test_the_lead_rotates_and_each_stand_in_has_a_turn_of_its_own():
    names = [f"n{number}" for number in range(7)]
    for refresh in range(14):
        assert turn(names[refresh % 7], names, refresh) == 0
        assert sorted(turn(name, names, refresh) for name in names) == list(range(7))


def test_beside_reissues_a_larger_cluster_begins_a_refresh_earlier_in_the_grace():
    settings = Settings(lanes=1, window_s=30, every_s=30, horizon_s=900)
    page = Page(settings=settings, first=0, closed=-1, floor=0, clock=None)
    assert [lead_in_at(page, True, nodes) for nodes in (3, 200, 400, 1000)] == [31.4, 31, 30, 30]
    assert lead_in_at(page, False, 3) == 30
