import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from shoal.records.record import Alias, Heard, Message, Stamp, encode, stable_hash
from shoal.windows.calendar import Page, decode_page, encode_page
from shoal.windows.lanes import Lanes
from shoal.windows.save.pieces import LanesGrew, Pieces
from shoal.windows.seal.contents import pack, unpack
from shoal.windows.seal.shares import shares_of
from shoal.windows.settings import Settings, Window

HASHES = np.append(np.random.default_rng(0).integers(0, 2**64, 200_000, np.uint64), np.array([0, 2**64 - 1], np.uint64))


def test_the_founding_lanes_are_those_of_the_first_release():
    assert np.array_equal(Lanes(12, 12).of(HASHES), HASHES % np.uint64(12))
    assert np.array_equal(Lanes(24, 12).of(HASHES) // 2, HASHES % np.uint64(12))


@pytest.mark.parametrize(("number", "founding"), [(13, 12), (50, 12), (101, 100), (7, 1)])
def test_grown_lanes_are_even(number, founding):
    shares = np.bincount(Lanes(number, founding).of(HASHES)) * number / len(HASHES)
    assert len(shares) == number and abs(shares - 1).max() < 0.1


@given(st.integers(1, 1000), st.integers(0, 1000), st.integers(0, 1000))
def test_a_name_is_only_ever_in_lanes_that_overlap(founding, some, more):
    one, other = Lanes(founding + some, founding), Lanes(founding + more, founding)
    hashes = HASHES[-3000:]
    for lane, its_other in zip(one.of(hashes).tolist(), other.of(hashes).tolist(), strict=True):
        assert lane in one.all and its_other in one.overlapping(lane, other)


def test_lanes_grow_only_after_every_opened_slot():
    page = Page(settings=Settings(lanes=12), first=0, closed=3, floor=0, clock=None).opening([4, 6])
    page = page.with_lanes(13).with_lanes(20).opening([7]).with_lanes(50).with_lanes(50)
    assert [page.settings.lanes_in(slot).number for slot in range(3, 10)] == [12, 12, 12, 12, 20, 50, 50]
    assert [cut.number for cut in page.settings.lanes_between(5, 7)] == [12, 20]
    assert page.settings.slots_with(12, range(3, 10)) == [7, 8, 9]
    assert decode_page(encode_page(page)) == page


def test_a_piece_has_one_lane_in_whichever_slot_it_is_saved():
    settings = Settings(lanes=3).grown(4, 5).grown(7, 6)
    pieces = Pieces(HASHES[:500], settings, first_open=4)
    parcels = [Window(piece, 0) for piece in pieces.of_rows.tolist()]
    for slot in (4, 5, 6):
        windows = pieces.windows(parcels, {own: Window(own.lane, slot) for own in parcels}, settings)
        assert [windows[own].lane for own in parcels] == settings.lanes_in(slot).of(HASHES[:500]).tolist()
    with pytest.raises(LanesGrew):
        pieces.windows(parcels, {own: Window(own.lane, 7) for own in parcels}, settings.grown(8, 7))


def test_a_window_is_cut_into_shares_by_name():
    def contents(names, *more):
        records = [
            *(Message(name, str(number), 1.0, "#room", "hi") for name in names for number in range(3)),
            *(Alias(name, 1.0, "other") for name in names),
            *(Stamp(1, "relay", 1.0, stable_hash(name)) for name in names),
            *more,
        ]
        packed = pack(Window(0, 0), map(encode, records), Settings(lanes=1))
        return unpack(packed.main)._replace(aliases=unpack(packed.aliases).aliases)

    names = [f"üser{number}" for number in range(40)]
    assert shares_of(contents(names, Heard("relay", 0.0)), Lanes(3, 3).of) == {
        lane: contents([name for name in names if stable_hash(name) % 3 == lane]) for lane in range(3)
    }
