"""The steps that need a running cluster: when they are due, and that a failure or another node only delays them."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.compat import PREVIOUS_LEVEL
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.migrations import running
from shoal.migrations.kinds import OnCluster
from shoal.runtime.duties import failing_duties
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.settings import Member, Settings
from shoal.windows.standing import Standings
from tests.support.etcd import closing


@pytest.fixture
async def calendar(tmp_path):
    async with closing(SqliteLedger(tmp_path / "ledger.db")) as ledger:
        members = [Member(f"n{number}", f"http://n{number}") for number in range(4)]
        await (made := Calendar(ledger)).join(Settings(lanes=1), members, 1000)
        yield made


def node(name, calendar):
    cluster = SimpleNamespace(keeper=SimpleNamespace(name=name, calendar=calendar))
    return asyncio.create_task(running.keep_migrating(cluster))


async def test_a_new_cluster_has_no_step_to_run(calendar):
    await running.raise_level(calendar)
    assert not calendar.page.migrations and not calendar.page.is_upgrading


async def test_steps_run_in_order_after_the_level_rises_and_another_node_resumes_them(calendar, monkeypatch):
    runs, shown, is_stuck = [], {}, asyncio.Event()

    async def fails_once(cluster):
        runs.append(("first", cluster.keeper.name))
        if len(runs) == 1:
            raise RetryLater("not yet")
        shown.update(failing_duties())

    async def hangs_on_n0(cluster):
        runs.append(("second", cluster.keeper.name))
        if cluster.keeper.name == "n0":
            is_stuck.set()
            await asyncio.Future()

    monkeypatch.setattr(running, "STUCK_AFTER_S", 0)
    monkeypatch.setattr(running, "STEPS", (OnCluster("first", fails_once), OnCluster("second", hangs_on_n0)))
    await calendar.update(lambda page: replace(page, level=PREVIOUS_LEVEL))
    nodes = [node(name, calendar) for name in calendar.urls]
    assert calendar.page.awaits("first") and not calendar.page.migrations
    await running.raise_level(calendar)
    await is_stuck.wait()
    await running.raise_level(calendar)
    assert (calendar.page.awaits("first"), calendar.page.awaits("second")) == (False, True)
    await calendar.update(lambda page: replace(page, standings=Standings(away=("n0",))))
    await calendar.until(lambda page: not page.migrations)
    assert runs == [("first", "n0"), ("first", "n0"), ("second", "n0"), ("second", "n1")]
    assert shown["run the migration first"] == "not yet" and "run the migration first" not in failing_duties()
    for each in nodes:
        each.cancel()
