from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from shoal.ledger.calls import MOST_BYTES
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import (
    MOST_OUTAGES,
    MOST_ROSTER_BYTES,
    MOST_SPANS,
    Outage,
    Page,
    Return,
    Span,
    decode_page,
    encode_page,
)
from shoal.windows.outages import _noting_outage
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
    with pytest.raises(RetryLater, match="scattered"):
        NEW.opening(range(0, 3 * MOST_SPANS, 2))


def test_the_calendar_of_1000_nodes_fits_in_the_ledger_however_they_come_and_go():
    random, names = Random(0), [f"shoal-node-{number:04}.relays.example.net" for number in range(1000)]
    aways = [tuple(sorted(random.sample(names, 400))) for _ in range(7)]
    spans = tuple(Span(2 * slot, 2 * slot, 0, aways[slot % 7]) for slot in range(176_722_560, 176_724_560))
    page = replace(NEW, opened=spans, away=tuple(names), outages=(Outage(2 * 10**9, 2 * 10**9),) * MOST_OUTAGES)
    page = replace(page.with_absences(names), rebuilds=dict.fromkeys(names, 1000))
    page = replace(page, returns={name: Return(each, each.last_slot) for name, each in page.absences.items()})
    for step in range(100):
        page = page.opening([page.opened[-1].last + 2])
        assert bool(page.opened[-1].away) == (step < 48)
    page = page.opening(range(10**9, 10**9 + 2 * (MOST_SPANS - len(page.opened)), 2))
    assert len(encode_page(page)) + MOST_ROSTER_BYTES < MOST_BYTES
    assert decode_page(encode_page(page)) == page


def test_a_calendar_of_format_1_opens_and_takes_a_backlog_as_old_as_it_retains():
    page = decode_page(
        b'{"format":1,"settings":{"lanes":12,"retain_s":86400,"oldest_s":3600},"first":600,"closed":599,"floor":18,'
        b'"clock":null,"epoch":0,"roster":0,"away":["b"],"opened":[[600,601,0,["a","b"]]]}'
    )
    assert page.opened == (Span(600, 601, 0, ("a", "b")),)
    assert (page.settings.oldest_s, page.oldest_taken(90_010)) == (86_400, 3610)
    assert replace(page, floor=19).oldest_taken(90_010) == 4500


def test_an_outage_is_listed_once_and_the_oldest_merge():
    page = NEW.with_outage(Outage(5, 500)).with_outage(Outage(5, 501)).with_outage(Outage(5, 499))
    assert (page.outages, page.outages_in(0, 30)) == ((Outage(5, 501),), [Outage(5, 30)])
    for step in range(1, 2 * MOST_OUTAGES):
        page = page.with_outage(Outage(1000 * step, 1000 * step + 20))
    assert (len(page.outages), page.outages[0].start) == (MOST_OUTAGES, 5)


def test_a_slot_that_has_closed_is_never_found_to_have_been_down():
    page = replace(NEW, clock=None)
    assert _noting_outage(1.0, 35.0, page).outages == (Outage(1, 35),)
    assert _noting_outage(1.0, 35.0, page.closing_at(22)).outages == (Outage(20, 35),)
    assert _noting_outage(1.0, 35.0, page.closing_at(32)).outages == _noting_outage(None, 21.0, page).outages == ()
