"""A node that is set aside as slow begins no refresh, unless no other node does."""

import asyncio
import json

import pytest

from shoal.refresh.lead.driver import Lead
from shoal.refresh.lead.lead_check import LeadCheck
from shoal.refresh.lead.ranges import Ranges
from tests.simulation.test_overload import perform, send_for


@pytest.fixture
def leads(monkeypatch):
    """Of each refresh that begins."""
    names, refresh = [], Ranges.refresh
    monkeypatch.setattr(Ranges, "refresh", lambda self, head, end: names.append(head.lead) or refresh(self, head, end))
    return names


async def set_aside(world, name):
    await world.ready()[0].calendar.update(lambda page: page.listing_slow(name, True, 3))


async def begin_a_long_reissue(world, clients):
    """Its lead then makes the refreshes too."""
    await send_for(world, clients, 20)
    late = clients.line(clients.now() - 15)
    world.poison = lambda _, labels: asyncio.sleep(40 * (json.loads(late)["id"] in labels))
    assert await clients.send(world.ready()[0], [late])
    await send_for(world, clients, 30)


def test_a_lead_that_is_set_aside_during_a_reissue_leaves_the_refreshes_to_others(leads):
    async def script(world, clients):
        await begin_a_long_reissue(world, clients)
        await set_aside(world, slow := world.promises.history.head.lead)
        await send_for(world, clients, 1)
        leads.clear()
        await send_for(world, clients, 60)
        assert len(leads) >= 9 and slow not in leads
        del world.poison

    perform(script)


def test_a_slow_node_that_is_the_first_to_find_no_lead_at_work_still_goes_last(leads, monkeypatch):
    async def script(world, clients):
        async def is_at_work(check, *_):
            """To the others, the lead seems to be until the slow node has asked."""
            if check is slow.node.lead._lead_check:
                stuck.undo()
                del world.poison
                lead.node.lead._state.term = -1
            return check is not slow.node.lead._lead_check

        world.poison = lambda *_: asyncio.sleep(60)
        await send_for(world, clients, 10)
        slow, _, lead = sorted(world.listed(), key=lambda each: each.name == leads[-1])
        await set_aside(world, slow.name)
        await asyncio.sleep(1)
        leads.clear()
        with monkeypatch.context() as stuck:
            stuck.setattr(LeadCheck, "is_at_work", is_at_work)
            await send_for(world, clients, 12)
        assert leads and slow.name not in leads

    perform(script)


def test_a_slow_node_leads_if_no_other_may(leads, monkeypatch):
    observe = Lead._observe

    async def script(world, clients):
        await set_aside(world, slow := world.listed()[0].name)
        with monkeypatch.context() as barred:
            barred.setattr(Lead, "_observe", lambda lead: observe(lead)._replace(may_lead=lead._name == slow))
            await send_for(world, clients, 30)
        assert leads[-4:] == [slow] * 4

    perform(script)
