"""A write whose caller has given up may still land, after the call has been repeated and others have followed it."""

import itertools
from types import SimpleNamespace

import pytest

from shoal.casework.events.log import EventLog
from shoal.casework.events.webhook import NewWebhook
from shoal.casework.events.webhooks import Webhooks
from shoal.refresh.archive.entries import Head
from shoal.runtime.errors import LedgerUnavailable
from tests.support.decisions import bare_node

HOOK = NewWebhook(url="http://127.0.0.1/bans", events=["verdict.given"])


class Stalling:
    """A ledger whose write with this number is not answered, and lands only when it is told to."""

    def __init__(self, ledger, number):
        self.get, self.scan, self.late = ledger.get, ledger.scan, None
        self._numbers, self._number = itertools.count(), number
        self.swap, self.delete = self._stalling(ledger.swap), self._stalling(ledger.delete)

    def _stalling(self, write):
        async def stalling(*arguments):
            if next(self._numbers) != self._number:
                return await write(*arguments)
            self.late = lambda: write(*arguments)
            raise LedgerUnavailable("no answer in time")

        return stalling


def webhooks_on(ledger):
    async def fresh_head():
        return Head()

    return Webhooks(ledger, SimpleNamespace(fresh_head=fresh_head), EventLog(ledger))


@pytest.fixture
async def ledger(tmp_path):
    async with bare_node(tmp_path) as node:
        yield node.site.ledger


@pytest.mark.parametrize("number", [0, 1])
async def test_a_late_removal_spares_the_webhook_that_was_added_again(ledger, number):
    webhooks, stalling = webhooks_on(ledger), Stalling(ledger, number)
    id = (await webhooks.add(HOOK, "ann")).id
    with pytest.raises(LedgerUnavailable):
        await webhooks_on(stalling).remove(id, "removal")
    await webhooks.remove(id, "removal")
    assert not await webhooks.listed() and not await EventLog(ledger).subscriptions()

    await webhooks.add(HOOK, "bob")
    await stalling.late()
    assert [each.id for each in await webhooks.listed()] == [*await EventLog(ledger).subscriptions()] == [id]


async def test_a_late_addition_does_not_bring_a_removed_webhook_back(ledger):
    webhooks, stalling = webhooks_on(ledger), Stalling(ledger, 0)
    with pytest.raises(LedgerUnavailable):
        await webhooks_on(stalling).add(HOOK, "ann", "addition")
    await webhooks.remove((await webhooks.add(HOOK, "ann", "addition")).id)
    await stalling.late()
    assert not await webhooks.listed()
