"""What unknown tokens cost a node and its ledger, and what a lost ledger costs a client."""

import asyncio
import time

import pytest

from shoal.access.gate import LOOK_UP_EVERY_S, MONITORING_LEASE_S, Gate
from shoal.access.table import Token, change_table, first_tokens, found_table, sha256_of
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.runtime.errors import LedgerUnavailable
from shoal.runtime.network import RetryLater


class CountingLedger(SqliteLedger):
    reads = 0

    async def get(self, key):
        self.reads += 1
        return await super().get(key)


@pytest.fixture
async def ledger(tmp_path):
    ledger = CountingLedger(str(tmp_path / "ledger.db"))
    await found_table(ledger, first_tokens({"admin": "right"}))
    yield ledger
    await ledger.close()


async def test_a_stream_of_unknown_tokens_shares_its_reads_and_holds_up_no_other_token(ledger):
    await (gate := Gate(ledger)).require(0)
    before, began, strangers = ledger.reads, time.monotonic(), []
    for number in range(2_000):
        strangers.append(asyncio.create_task(gate.token_for(f"wrong {number}")))
        await asyncio.sleep(0 if number % 10 else 0.002)
    await change_table(ledger, lambda table: table.with_token(Token("ana", "analyst", sha256_of("new"))))

    assert (await gate.token_for("right")).name == "admin"
    assert (await gate.token_for("new")).name == "ana"
    assert set(await asyncio.gather(*strangers)) == {None}
    for_the_change = 2
    assert ledger.reads - before - for_the_change <= 2 + (time.monotonic() - began) / LOOK_UP_EVERY_S


async def test_a_lease_runs_out_while_the_machine_is_suspended(ledger, monkeypatch):
    await (gate := Gate(ledger)).require(0)
    assert gate.holds(600)
    clock = time.clock_gettime
    monkeypatch.setattr(time, "clock_gettime", lambda kind: clock(kind) + 3600 * (kind == time.CLOCK_BOOTTIME))
    assert not gate.holds(600)


async def test_a_node_that_has_lost_the_ledger_holds_no_client_until_its_next_read_fails_too(ledger):
    async def failing(key):
        raise LedgerUnavailable("no answer in time")

    async def hanging(key, get=ledger.get):
        await is_back.wait()
        return await get(key)

    gate, is_back, ended = Gate(ledger), asyncio.Event(), []
    gate.on_cut_off = lambda: ended.append("the saves")
    for ledger.get in failing, hanging:
        with pytest.raises(RetryLater):
            await asyncio.wait_for(gate.token_for("right"), 60)
    assert gate.is_cut_off and ended == ["the saves"]
    is_back.set()
    await gate.require(0)
    assert (await gate.token_for("right")).name == "admin" and not gate.is_cut_off


async def test_a_monitors_token_outlasts_the_ledger_by_an_hour_and_no_other_token_does(ledger, monkeypatch):
    async def failing(key):
        raise LedgerUnavailable("no answer in time")

    await change_table(ledger, lambda table: table.with_token(Token("old", "metrics", sha256_of("old"))))
    await change_table(ledger, lambda table: table.with_token(Token("late", "metrics", sha256_of("late"))))
    await change_table(ledger, lambda table: table.without_token("old"))
    await (gate := Gate(ledger)).require(0)
    await change_table(ledger, lambda table: table.without_token("late"))
    clock, passed_s = time.clock_gettime, 10
    monkeypatch.setattr(time, "clock_gettime", lambda kind: clock(kind) + passed_s * (kind == time.CLOCK_BOOTTIME))
    assert await gate.token_for("late", MONITORING_LEASE_S) is None

    ledger.get, passed_s = failing, 3000
    assert (await gate.token_for("right", MONITORING_LEASE_S)).name == "admin"
    for asked in ("right",), ("old", MONITORING_LEASE_S), ("wrong", MONITORING_LEASE_S):
        with pytest.raises(RetryLater):
            await gate.token_for(*asked)
    passed_s = 3700
    with pytest.raises(RetryLater):
        await gate.token_for("right", MONITORING_LEASE_S)
