from random import Random
from unittest.mock import patch

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from shoal.ledger.calls import MOST_BYTES
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Outage, Page, decode_page, encode_page, entries_of, page_in, stretches
from shoal.windows.calendar.absence_notes import Return
from shoal.windows.calendar.downtime import Downtime
from shoal.windows.calendar.following import MOST_ROSTER_BYTES
from shoal.windows.calendar.openings import MOST_SPANS, Openings, Span
from shoal.windows.calendar.stored import StoredPage, new_blocks
from shoal.windows.calendar.stretches import Stretches
from shoal.windows.outages import _noting_outage
from shoal.windows.settings import Settings
from shoal.windows.standing import Standings

SETTINGS = Settings(lanes=1, window_s=10, every_s=10, horizon_s=10, grace_s=2, retain_s=50)
MANY_OUTAGES = 256
NEW = Page(settings=SETTINGS, first=0, closed=-1, floor=-5, clock=0.0)


@given(st.lists(st.tuples(st.lists(st.integers(0, 30)), st.integers(0, 200), st.integers(0, 2))))
def test_a_slot_keeps_the_roster_that_opened_it_and_a_closed_one_never_opens(changes):
    page, rosters = NEW, {}
    for slots, now, roster in changes:
        page = replace(page.closing_at(now), roster=roster).opening(set(slots))
        rosters = {slot: roster for slot in slots if slot > page.closed} | rosters
    assert {slot: span.roster for slot in range(-1, 32) if (span := page.openings.span(slot))} == rosters
    assert list(page.opened_in(-1, 32)) == sorted(rosters)


def test_a_slot_closes_after_its_grace_and_stays_closed():
    assert [NEW.closing_at(now).closed for now in (11.9, 12)] == [-1, 0]
    assert NEW.closing_at(35).closing_at(12) == NEW.closing_at(35)


def test_slots_are_remembered_for_as_long_as_their_aliases_apply():
    page = NEW.opening([1, 3]).forgetting_below(8)
    assert (page.floor, page.alias_floor, list(page.opened_in(0, 9))) == (8, 3, [3])
    assert page.forgetting_below(2) == page


def test_consecutive_slots_take_no_more_room_but_scattered_ones_are_bounded():
    assert len(NEW.opening(range(3 * MOST_SPANS)).openings.spans) == 1
    with pytest.raises(RetryLater, match="scattered"):
        NEW.opening(range(0, 3 * MOST_SPANS, 2))


def test_the_calendar_of_1000_nodes_fits_in_the_ledger_however_they_come_and_go():
    random, names = Random(0), [f"shoal-node-{number:04}.relays.example.net" for number in range(1000)]
    aways = [tuple(sorted(random.sample(names, 400))) for _ in range(7)]
    spans = tuple(Span(2 * slot, 2 * slot, 0, aways[slot % 7]) for slot in range(176_722_560, 176_724_560))
    downtime = Downtime(Stretches(((2 * 10**9, 2 * 10**9),) * MANY_OUTAGES))
    page = replace(NEW, openings=Openings(spans), standings=Standings(tuple(names)), downtime=downtime)
    page = replace(page.with_absences(names), rebuilds=dict.fromkeys(names, 1000))
    returns = {name: Return(each, each.last_slot) for name, each in page.notes.absences.items()}
    page = replace(page, notes=replace(page.notes, returns=returns))
    for step in range(100):
        page = page.opening([page.openings.spans[-1].last + 2])
        assert bool(page.openings.spans[-1].away) == (step < 48)
    page = page.opening(range(10**9, 10**9 + 2 * (MOST_SPANS - len(page.openings.spans)), 2))
    assert len(encode_page(page)) + MOST_ROSTER_BYTES < MOST_BYTES
    assert decode_page(encode_page(page)) == page


def test_a_calendar_of_format_1_opens_and_takes_a_backlog_as_old_as_it_retains():
    page = decode_page(
        b'{"format":1,"settings":{"lanes":12,"retain_s":86400,"oldest_s":3600},"first":600,"closed":599,"floor":18,'
        b'"clock":null,"epoch":0,"roster":0,"away":["b"],"opened":[[600,601,0,["a","b"]]]}'
    )
    assert page.openings.spans == (Span(600, 601, 0, ("a", "b")),)
    assert (page.settings.oldest_s, page.oldest_taken(90_010)) == (86_400, 3610)
    assert replace(page, floor=19).oldest_taken(90_010) == 4500


def test_an_outage_is_listed_once():
    page = NEW.with_outage(Outage(5, 500)).with_outage(Outage(5, 501)).with_outage(Outage(5, 499))
    assert (page.outages, page.outages_in(0, 30)) == ((Outage(5, 501),), [Outage(5, 30)])


def test_a_slot_that_has_closed_is_never_found_to_have_been_down():
    page = replace(NEW, clock=None)
    assert _noting_outage(1.0, 35.0, page).outages == (Outage(1, 35),)
    assert _noting_outage(1.0, 35.0, page.closing_at(22)).outages == (Outage(20, 35),)
    assert _noting_outage(1.0, 35.0, page.closing_at(32)).outages == _noting_outage(None, 21.0, page).outages == ()


def test_any_number_of_outages_are_listed_exactly_and_the_page_stays_small():
    page, outages = NEW, [Outage(1000 * step, 1000 * step + 20) for step in range(4 * MANY_OUTAGES)]
    for outage in outages:
        page = page.with_outage(outage).closing_at(outage.end)
        assert len(encode_page(page)) < 3000
    assert page_in(entries_of(page)).outages == tuple(outages)
    assert [page.was_down_in(slot) for slot in (99, 100, 101, 102)] == [False, True, True, False]


@pytest.mark.parametrize("seed", range(20))
@patch.object(stretches, "BLOCK_SIZE", 3)
def test_slots_sealed_in_any_order_stay_opened_and_the_others_keep_their_crews(seed):
    random, page, followed, aways, sealed = Random(seed), NEW, NEW, {}, set()
    for slot in range(150):
        page = replace(page, standings=Standings(tuple(sorted(random.sample("abc", random.randrange(2))))))
        if random.random() < 0.6:
            page, aways[slot] = page.opening([slot]), page.away
        now_sealed = {each for each in aways if each < slot and each % 11 and random.random() < 0.3}
        page = page.closing_at(10 * slot + 2).with_sealed(now_sealed).forgetting_below(slot - random.randrange(40, 90))
        sealed |= now_sealed
        followed = StoredPage.read(encode_page(page)).page(new_blocks(page, followed), followed)
        assert page == followed == page_in(entries_of(page))

        retained = range(page.alias_floor, slot + 2)
        opened = [each for each in retained if each in aways]
        assert list(page.opened_in(retained.start, retained.stop)) == list(filter(page.was_opened, retained)) == opened
        assert set(filter(page.is_sealed, retained)) == sealed.intersection(retained)
        crews = {each: span.away for each in retained if (span := page.openings.span(each))}
        assert crews == {each: aways[each] for each in opened if each not in sealed}
        assert page.openings.last_before() == max(aways, default=None)
    assert page.openings.past.first_block and page.openings.past.blocks


def test_on_one_machine_no_long_stop_counts_towards_a_messages_life():
    day, page = 86_400, Page(settings=Settings(lanes=1, retain_s=86_400), first=0, closed=0, floor=0, clock=None)
    stops = page.downtime.with_outage(day, 3 * day).with_outage(3 * day + 1000, 5 * day)
    page = replace(page, downtime=replace(stops, had_one_clock=True))
    assert [page.aged_to(5 * day + ran_s) for ran_s in (0, 500, day - 1000, day)] == [
        day + 1000,
        day + 1500,
        4 * day,
        6 * day,
    ]
