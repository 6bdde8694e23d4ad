"""A seat counts while it waits for the team's word. That changes no count, whatever the word turns out to be."""

import pytest

from shoal.identity import doubtful
from tests.identity.network import drawn
from tests.identity.scenes import HORIZON_S, Saved, listed
from tests.support.scripted import START

SEATS = 5


def shown(seats):
    return listed(seats), [
        (each.other_names, each.fingerprint, each.doubts, each.counted_earlier, each.clocks, each.twinned)
        for each in seats
    ]


@pytest.mark.parametrize("seed", [1, 6])
@pytest.mark.parametrize("are_clocks_known", [False, True])
def test_an_early_count_is_used_only_if_it_is_right(seed, are_clocks_known):
    saved, foreseen = Saved([record for _, record in drawn(seed, START, is_restless=seed == 1).reports]), []
    given = START, START + HORIZON_S, saved.clocks([START]) if are_clocks_known else (), SEATS
    early = saved.count(*given, foresee=foreseen.append)
    assert shown(early) == shown(saved.count(*given, foresee=None))
    assert foreseen and early[0].clocks
    assert any(each.table is table for each in early for table in foreseen) == are_clocks_known


def seen(user, relays, id_, ts=START + 100.0):
    return [{"id": id_, "ts": ts, "room": "#a", "user": user, "text": "hi there", "relay": f"r{n}"} for n in relays]


@pytest.mark.parametrize(("under_old_name", "parts"), [(range(2), 2), (range(12), 1)])
def test_copies_from_another_seat_meet_those_that_a_seat_has_taken_early(under_old_name, parts, monkeypatch):
    """Ann's seat waits for Di's rename. If many relays saw her old name too, it takes all rows again as one part."""
    taken, settled = [], doubtful.Doubtful.settled

    def noted(self, seat):
        taken.extend([len(self._parts)] * ("ann" in seat.stack.numbers))
        return settled(self, seat)

    monkeypatch.setattr(doubtful.Doubtful, "settled", noted)
    records = [*seen("ann", under_old_name, "1"), *seen("guest", range(12, 24), "1"), *seen("ann", range(24), "2")]
    records += [{"user": new, "ts": START + 50.0, "same_as": old} for new, old in (("guest", "ann"), ("di", "bob"))]
    saved, given = Saved(records + seen("di", range(24), "3")), (START, START + HORIZON_S, (), SEATS)
    early = saved.count(*given)
    assert taken == [parts]
    assert shown(early) == shown(saved.count(*given, foresee=None))
    assert [(id_, person) for id_, _, _, person in listed(early)] == [("1", "ann"), ("2", "ann"), ("3", "bob")]
