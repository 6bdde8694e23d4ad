import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from shoal.runtime.network import Unavailable
from shoal.windows.calendar import MOST_SPANS, Page
from shoal.windows.settings import Settings

SETTINGS = Settings(lanes=1, window_s=10, every_s=10, horizon_s=10, grace_s=2, retain_s=50)
NEW = Page(settings=SETTINGS, first=0, closed=-1, floor=-5, clock=0.0)


@given(st.lists(st.tuples(st.lists(st.integers(0, 30)), st.integers(0, 200), st.integers(0, 2))))
def test_a_slot_keeps_the_roster_that_opened_it_and_a_closed_one_never_opens(changes):
    page, rosters = NEW, {}
    for slots, now, roster in changes:
        page = replace(page.closing_at(now), roster=roster).opening(set(slots))
        rosters = {slot: roster for slot in slots if slot > page.closed} | rosters
    assert {slot: page.span(slot).roster for slot in range(-1, 32) if page.span(slot)} == rosters
    assert list(page.opened_in(-1, 32)) == sorted(rosters)


def test_a_slot_closes_after_its_grace_and_stays_closed():
    assert [NEW.closing_at(now).closed for now in (11.9, 12)] == [-1, 0]
    assert NEW.closing_at(35).closing_at(12) == NEW.closing_at(35)


def test_slots_are_remembered_for_as_long_as_their_aliases_apply():
    page = NEW.opening([1, 3]).forgetting_below(8)
    assert (page.floor, page.alias_floor, list(page.opened_in(0, 9))) == (8, 3, [3])
    assert page.forgetting_below(2) == page


def test_consecutive_slots_take_no_more_room_but_scattered_ones_are_bounded():
    assert len(NEW.opening(range(3 * MOST_SPANS)).opened) == 1
    with pytest.raises(Unavailable, match="scattered"):
        NEW.opening(range(0, 3 * MOST_SPANS, 2))
