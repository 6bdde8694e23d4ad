"""A call that is repeated with its key undoes nothing, however idle it was and however much has changed since."""

import time

import msgspec
import pytest

from shoal.access.table import TABLE, AccessTable, Token, change_table
from shoal.casework.decisions import AllowlistChange
from shoal.casework.order_book import OrderBook
from shoal.casework.verdicts.answers import PersonDecision
from shoal.casework.verdicts.entries import PeopleIncluded
from shoal.ledger import repeats
from shoal.ledger.repeats import MOST_LISTED, REMEMBERED_S, note_call, past_calls
from tests.support.decisions import bare_node

CREW = "ann", "bob"


@pytest.fixture
async def node(tmp_path):
    async with bare_node(tmp_path) as node:
        yield node


async def allow(node, call, **change):
    return (await node.decisions.change_allowlist(AllowlistChange(**change, reason="ours"), "ann", call=call)).users


@pytest.mark.parametrize(("is_idle", "between"), [(True, 0), (False, MOST_LISTED - 2), (False, 3 * MOST_LISTED)])
async def test_a_repeated_allowance_lists_nobody_again(node, is_idle, between):
    if is_idle:
        await allow(node, "earlier", add=["bot"])
    await allow(node, "hers", add=["bot"])
    await allow(node, "his", remove=["bot"])
    for number in range(between):
        assert f"helper{number}" in await allow(node, f"other{number}", add=[f"helper{number}"])
    assert "bot" not in await allow(node, "hers", add=["bot"])


async def test_an_idle_removal_of_an_order_is_not_repeated(node):
    book = OrderBook(node.site.ledger, "watches", msgspec.json.decode, 10)
    await book.change(lambda _: [], "hers")
    await book.change(lambda _: ["his"], "his")
    assert await book.change(lambda _: [], "hers") == await book.read() == ["his"]


async def test_an_idle_withdrawal_leaves_a_later_verdict(node):
    await node.rule("g-a", "watch", CREW)
    await node.withdraw("g-a", by="bob")
    await node.withdraw("g-a", call="hers")
    await node.rule("g-a", "coordinated", CREW, by="bob")
    await node.withdraw("g-a", call="hers")
    assert await node.banned() == set(CREW)
    await node.withdraw("g-a", call="her next")
    assert not await node.banned()


async def test_an_idle_release_frees_nobody_who_has_been_included_since(node):
    await node.rule("g-a", "coordinated", CREW)
    await node.release("ann", "his")
    await node.release("ann", "hers")
    await node.deciding.decide_on(PersonDecision(name="ann", reason="it was her"), PeopleIncluded, "bob", "his next")
    await node.rule("g-b", "coordinated", CREW)
    await node.release("ann", "hers")
    assert await node.banned() == set(CREW)


async def test_a_repeated_revocation_spares_the_new_token_of_that_name(node):
    def add(digit):
        return change_table(node.site.ledger, lambda it: it.with_token(Token("r1", "relay", digit * 64, "ann", 0)))

    def revoke():
        return change_table(node.site.ledger, lambda it: it.without_token("r1"), "hers")

    await node.site.ledger.swap(TABLE, 0, msgspec.json.encode(AccessTable(tokens=(Token("boss", "admin", "0" * 64),))))
    await add("1")
    assert [each.name for each in (await revoke()).tokens] == ["boss"]
    await add("2")
    assert [each.sha256 for each in (await revoke()).tokens] == ["0" * 64, "2" * 64]


async def test_old_calls_are_forgotten_as_new_ones_come(node, monkeypatch):
    monkeypatch.setattr(repeats, "SHARDS", 1)
    for number in range(MOST_LISTED + 2):
        await note_call(node.site.ledger, "rules", f"call{number}")
    assert (await past_calls(node.site.ledger, "rules", "call0")).is_repeat

    later = time.time() + REMEMBERED_S + 1
    monkeypatch.setattr(repeats, "time", type("Later", (), {"time": lambda: later}))
    await note_call(node.site.ledger, "rules", "last")
    known = [(await past_calls(node.site.ledger, "rules", f"call{number}")).is_repeat for number in range(4)]
    assert known == [False, False, True, True]
