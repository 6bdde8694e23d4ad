"""Requests that wait for the beat, in simulated clusters with one row, and with five of which the last is short."""

import asyncio
import statistics

import pytest

from shoal.windows.keeper import LONGEST_GAP_S
from shoal.windows.save import convoys
from shoal.windows.save.convoys import BEAT_S, FULL_BYTES, LINGER_S, Convoys
from shoal.windows.save.live import LiveRelays
from shoal.windows.settings import Settings
from tests.simulation.world import World
from tests.windows.test_routing import Relays

RELAYS_A_NODE, SECONDS = 5, 4


class ManyRelays(Relays):
    async def post(self, machine, after_s, size):
        await asyncio.sleep(after_s)
        started = self.world.loop.now
        if size:
            await machine.node.keeper.convoys.join(size)
        await self.send(machine)
        return self.world.loop.now - started


@pytest.fixture
def run(monkeypatch):
    """Gives the calls that the requests took, and how long each waited. Requests with no size skip the beat."""
    monkeypatch.setattr(LiveRelays, "are_many", True)
    monkeypatch.setattr("shoal.windows.save.routing.MOST_POOLED_BYTES", 0)

    def start(nodes, size_at):
        async def play(world):
            await asyncio.sleep(35)
            relays, turns = ManyRelays(world), range(round(RELAYS_A_NODE * SECONDS / BEAT_S))
            waits_s = await asyncio.gather(
                *(
                    relays.post(machine, (turn + seat * 0.37 % 1) * BEAT_S / RELAYS_A_NODE, size_at(seat))
                    for turn in turns
                    for seat, machine in enumerate(relays.machines)
                    if size_at(seat) is not None
                )
            )
            return relays.total("Forward", "Save", "Append"), waits_s[len(waits_s) // 2 :]

        return World(0, Settings(lanes=nodes), nodes).run(play)

    return start


@pytest.mark.parametrize("nodes", [4, 23])
def test_convoys_take_fewer_calls_than_gaps_and_answer_as_soon(run, nodes):
    calls_with_gaps, with_gaps_s = run(nodes, lambda _: 0)
    calls, waits_s = run(nodes, lambda _: 300_000)
    assert calls < 0.8 * calls_with_gaps
    assert statistics.mean(waits_s) < min(statistics.mean(with_gaps_s), BEAT_S / 2 + LINGER_S)
    assert max(waits_s) < max(with_gaps_s)


def test_a_node_with_no_relays_holds_up_each_hop_only_for_a_gap(run):
    _, waits_s = run(23, lambda seat: 300_000 if seat > 5 else None)
    assert max(waits_s) < BEAT_S + LINGER_S + 2 * LONGEST_GAP_S


@pytest.mark.parametrize(
    ("is_wanted", "has_hubs", "size"), [(False, False, 1), (True, True, 1), (True, False, FULL_BYTES)]
)
async def test_nothing_waits_with_few_relays_with_little_for_the_hubs_or_once_a_convoy_is_full(
    monkeypatch, is_wanted, has_hubs, size
):
    monkeypatch.setattr(convoys, "BEAT_S", 3600)
    async with asyncio.timeout(30):
        await Convoys(lambda: 0, lambda: is_wanted, lambda: has_hubs).join(size)


async def test_a_request_whose_client_hung_up_is_not_waited_for(monkeypatch):
    monkeypatch.setattr(convoys, "BEAT_S", 3600)
    gate = Convoys(lambda: 0, lambda: True, lambda: False)
    gone, staying = (asyncio.create_task(gate.join(1)) for _ in range(2))
    await asyncio.sleep(0)
    gone.cancel()
    await asyncio.gather(gate.join(FULL_BYTES), staying)
    assert gate.size == 2
