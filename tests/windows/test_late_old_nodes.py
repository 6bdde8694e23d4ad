"""Nodes of release 0.2.0 that start after the upgraded ones take those for dead, and write that down."""

import json

import pytest
from msgspec.structs import replace

from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.windows.calendar import KEY, Calendar, encode_page
from shoal.windows.settings import Member, Settings
from tests.support.etcd import closing


async def test_new_slots_avoid_the_nodes_that_upgraded_ones_find_silent_and_no_others(tmp_path):
    async with closing(SqliteLedger(tmp_path / "ledger.db")) as ledger:
        calendar = Calendar(ledger)
        await calendar.join(Settings(lanes=6), [Member(f"n{number}", "") for number in range(6)], 1000)
        await calendar.update(lambda page: replace(page, level=2, away=("n1", "n2")))
        entry = await ledger.get(KEY)
        theirs = {name: value for name, value in json.loads(entry.value).items() if name != "erasure_step"}
        await ledger.swap(KEY, entry.revision, json.dumps(theirs | {"away": ["n0", "n3"], "closed": 7}).encode())
        await calendar.open([8])
        assert (calendar.page.closed, calendar.page.span(8).away) == (7, ("n1", "n2"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="opening fixes a slot's crews, and 0.2.0 can open one")
async def test_a_slot_that_an_old_node_opens_leaves_no_upgraded_node_out(tmp_path):
    async with closing(SqliteLedger(tmp_path / "ledger.db")) as ledger:
        calendar = Calendar(ledger)
        await calendar.join(Settings(lanes=6), [Member(f"n{number}", "") for number in range(6)], 1000)
        page = await calendar.update(lambda page: replace(page, level=2))
        theirs = json.loads(encode_page(replace(page, away=("n0", "n3")).opening([8])))
        del theirs["erasure_step"]
        await ledger.swap(KEY, calendar.revision, json.dumps(theirs).encode())
        await calendar.refresh()
        assert any("n0" in crew for crew in calendar.placement(8).crews)
