from types import SimpleNamespace

import pytest

from shoal.node.rpc.budget import RESERVED_LINKS, LinkBudget
from shoal.windows.calendar import Page
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member, Settings
from shoal.windows.standing import Standings


def calendar_of(nodes, **fields):
    layout = Placement(Roster.founded([Member(f"n{n}", f"http://n{n}") for n in range(nodes)], nodes), ())
    page = Page(settings=Settings(lanes=nodes), first=0, closed=0, floor=0, clock=None, **fields)
    return SimpleNamespace(page=page, placement=lambda: layout)


@pytest.mark.parametrize(("nodes", "seat"), [(64, 9), (256, 4), (250, 249), (1000, 999)])
async def test_a_node_that_calls_everybody_again_and_again_dials_under_twice_its_peers(nodes, seat):
    calendar = calendar_of(nodes)
    layout, budget, dialled = calendar.placement(), LinkBudget(f"n{seat}", calendar), set()
    others, peers = [other for other in range(nodes) if other != seat], layout.grid.peers(seat)
    for other in [*others, *reversed(others)]:
        corners = [layout.seats[name] for name in budget.corners_for(f"n{other}", linked=())]
        assert all(other in layout.grid.peers(corner) for corner in corners)
        dialled.update(corners or [other])
    assert len(peers) < len(dialled) <= 2 * len(peers) - RESERVED_LINKS


async def test_a_node_is_dialled_past_the_budget_only_if_no_corner_can_pass_the_call_on():
    def corners(**fields):
        budget = LinkBudget("n0", calendar_of(100, **fields))
        return [budget.corners_for(f"n{other}", ()) for other in range(1, 100)][-1]

    assert corners() == ["n9", "n90"]
    assert corners(standings=Standings(slow=("n9",))) == ["n90", "n9"]
    assert corners(standings=Standings(away=("n9",))) == ["n90"]
    assert corners(standings=Standings(away=("n9", "n90"))) == []
