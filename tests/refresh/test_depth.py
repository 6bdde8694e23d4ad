"""A refresh takes few hops and bytes, however large the team and however long a chain of renames."""

from collections import defaultdict

import pytest

from shoal.collectives.star import Star, reducers_for
from shoal.identity.nearby import Nearby
from shoal.records.record import Alias, Heard, stable_hash
from shoal.refresh.work.examine import Holdings, examine
from shoal.windows.settings import Settings
from tests.support.chat import PERIOD, START, Chat
from tests.support.turns import run_in_turn

MOST_HOPS = 89
"""With the longest chain, and with too few users for the root to finish alone. An exchange takes three."""
MOST_BYTES_A_SEAT = 100_000
"""Nearly all of this is what every seat costs, however little it holds."""
CHAIN = 1000


@pytest.fixture(scope="module")
def traffic():
    """A group, of whom a netsplit renames half, and one again and again."""
    chat = Chat(150, seed=1)
    group = chat.newcomers(20)
    guests = {f"guest{number}": person for number, person in enumerate(group[1:10])}
    renames = {**guests, "link0": group[0]} | {f"link{number + 1}": f"link{number}" for number in range(CHAIN)}
    speakers = [f"link{CHAIN}", *guests, *group[10:]]
    chat.lockstep(speakers, chat.rare(6), chat.turns(5), room=chat.any_room())
    return chat.table(), [Alias(name, float(START), same_as) for name, same_as in renames.items()], group


def examined(traffic, seats):
    table, aliases, _ = traffic
    records, known = defaultdict(list), defaultdict(list)
    for row in range(len(table)):
        records[stable_hash(table.message(row).user) % seats].append(row)
    for alias in aliases:
        known[stable_hash(alias.user) % seats].append(alias)

    def work(team):
        own, heard = table.take(records[team.seat]), [Heard(f"r{team.seat % 7}", float(START))]
        holdings = Holdings([own], known[team.seat], heard, [], Nearby(PERIOD.start, PERIOD.end))
        return examine(holdings, PERIOD, Settings(lanes=seats), team)

    return run_in_turn(seats, work, Star.around([""] * seats, range(reducers_for(seats))))[0]


@pytest.mark.parametrize("seats", [400, 1000])
def test_a_refresh_takes_few_hops(traffic, seats):
    result, central = examined(traffic, seats), examined(traffic, 1)
    assert 0 < result.cost.hops <= MOST_HOPS
    assert sum(result.cost.bytes.values()) <= MOST_BYTES_A_SEAT * seats
    assert sorted(traffic[2]) in [group.members for group in result.groups]
    assert [group.members for group in result.groups] == [group.members for group in central.groups]
    assert (result.messages, result.other_names) == (central.messages, central.other_names)
    assert result.other_names[traffic[2][0]] == [f"link{CHAIN}"]
