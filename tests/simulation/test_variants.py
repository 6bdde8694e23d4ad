"""Each known bad variant has a race that the real code survives, and that the checker catches once it is put in."""

import asyncio
from unittest.mock import patch

import pytest

from shoal.runtime.network import RetryLater
from shoal.windows.settings import Settings
from tests.simulation import promises
from tests.simulation.clients import Clients
from tests.simulation.convergence import STUCK
from tests.simulation.stage import WINDOW, WINDOW_S, perform
from tests.simulation.variants import VARIANTS
from tests.simulation.world import EPOCH, Violation, World


async def a_batch_reaches_a_mate_just_after_the_catch_up(stage):
    with stage.lost(stage.c, "Append"), stage.delayed(stage.b, "Append", 1.5):
        saving = asyncio.create_task(stage.save(stage.record()))
        await asyncio.sleep(0.1)
        await stage.restart(stage.a, wiped=True)
        assert stage.a.node.keeper.caught_up.is_set()
        await saving
    with stage.cut_off(stage.b):
        await stage.close()
        assert await stage.seal(stage.a), "a member that has caught up stands in for one that fails next"


async def a_disk_is_lost_between_the_close_and_the_seal(stage):
    await stage.save_without(stage.c, stage.record())
    with stage.cut_off(stage.b):
        with stage.lost(None, "Fence"):
            await stage.close()
            await stage.restart(stage.a, wiped=True)
        await asyncio.sleep(20)
        assert WINDOW not in stage.history.seals


async def a_rival_stores_a_larger_union_and_its_record_is_sent_again(stage):
    assert await stage.save(stage.record())
    with stage.lost(stage.b, "Append"), stage.lost(stage.c, "Append"):
        assert not await stage.save(only_on_a := stage.record())
    with stage.without_ledger(stage.outsider), stage.delayed(stage.a, "Fence", 0.5):
        await stage.close()
        rival, winner = await asyncio.gather(stage.seal(stage.a), stage.seal(stage.b))
        assert (rival.digest, winner.records) == (winner.digest, 1)
        assert not await stage.save(only_on_a)


async def the_power_fails_while_disks_are_syncing(stage):
    crew = stage.a, stage.b, stage.c
    for machine in crew:
        machine.sync_s = 100.0
    saving = asyncio.create_task(stage.save(stage.record()))
    await asyncio.sleep(0.1)
    for machine in crew:
        machine.sync_s = 0.01
    await asyncio.gather(saving, *map(stage.restart, crew))
    await stage.close()


async def a_backlog_arrives_for_a_period_that_was_empty(stage):
    await stage.close(4)
    await asyncio.sleep(5)
    assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + 2.5 * WINDOW_S)])
    await stage.close(5)


async def a_backlog_is_as_old_as_the_cluster_retains(stage):
    await stage.close(10_000)
    await asyncio.sleep(5)
    oldest = stage.clients.now() - stage.world.settings.retain_s
    assert await stage.clients.send(stage.a.node, [stage.clients.line(oldest)])
    assert stage.history.receipted
    await stage.close(10_005)


async def a_query_follows_a_late_record(stage):
    await stage.close()
    assert await stage.clients.send(stage.a.node, [stage.clients.line(EPOCH + 1.0)])
    assert await stage.clients.query(stage.b.node, EPOCH, EPOCH + WINDOW_S, allow_missing=False)
    await stage.close(2)


async def a_draft_with_one_more_record_loses_to_a_rival(stage):
    async def fail_slowly(*_):
        await asyncio.sleep(1)
        raise RetryLater("the write was lost")

    crew = stage.a, stage.b, stage.c
    owner, *mates = (crew[(WINDOW.slot + turn) % 3] for turn in range(3))
    assert await stage.save(stage.record())
    with stage.lost(mates[0], "Append"), stage.lost(mates[1], "Append"):
        assert not await stage.save(stage.record())
    with patch.object(owner.node.keeper.seals, "propose", fail_slowly), stage.delayed(owner, "Fence", 0.5):
        await stage.close()
        await asyncio.sleep(20)
    assert stage.history.seals[WINDOW].records == stage.history.results[1].messages == 1


RACES = [
    ("catch-up-without-epoch", a_batch_reaches_a_mate_just_after_the_catch_up, promises.NOT_IN_SEAL),
    ("vouch-once-closed", a_disk_is_lost_between_the_close_and_the_seal, promises.NOT_IN_SEAL),
    ("store-in-place", a_rival_stores_a_larger_union_and_its_record_is_sent_again, promises.TOO_FEW_COPIES),
    ("fenced-member-confirms", a_rival_stores_a_larger_union_and_its_record_is_sent_again, promises.NOT_IN_SEAL),
    ("acknowledge-before-sync", the_power_fails_while_disks_are_syncing, promises.NOT_SYNCED),
    ("reissue-only-the-published", a_backlog_arrives_for_a_period_that_was_empty, promises.UNCOUNTED),
    ("expire-on-time", a_backlog_is_as_old_as_the_cluster_retains, promises.UNCOUNTED),
    ("publish-the-draft", a_draft_with_one_more_record_loses_to_a_rival, promises.UNSEALED),
    ("query-only-the-closed", a_query_follows_a_late_record, promises.MISCOUNTED),
]


@pytest.mark.parametrize(("variant", "race", "broken"), RACES)
def test_only_the_variant_loses_the_race(variant, race, broken):
    perform(race)
    with VARIANTS[variant](), pytest.raises(Violation, match=broken):
        perform(race)


@pytest.mark.parametrize("variant", ["idleness-is-an-outage", "every-rest-is-an-outage", "empty-is-down"])
def test_an_invented_outage_is_caught_though_the_calendar_agrees_with_it(variant):
    async def a_quiet_cluster_is_asked(world):
        await asyncio.sleep(200)
        assert await Clients(world).query(world.ready()[0], EPOCH + 40, EPOCH + 100, allow_missing=False)

    settings = Settings(lanes=1, window_s=20, every_s=60, horizon_s=60)
    World(0, settings, 3).run(a_quiet_cluster_is_asked)
    with VARIANTS[variant](), pytest.raises(Violation, match=promises.INVENTED):
        World(0, settings, 3).run(a_quiet_cluster_is_asked)


@pytest.mark.parametrize(
    ("variant", "horizon_s", "broken"),
    [
        ("longer-horizon-at-once", 60, STUCK),
        ("longer-life-brings-back", 60, promises.MISCOUNTED),
        ("newest-horizon-for-all", 20, promises.MISTIMED),
    ],
)
def test_a_careless_change_of_settings_is_caught(variant, horizon_s, broken):
    async def everything_gets_longer_once_data_has_expired(stage):
        for slot in range(24):
            now = stage.clients.now()
            assert await stage.clients.send(stage.a.node, [stage.clients.line(now), stage.clients.line(now, True)])
            if slot == 8:
                await stage.retune(horizon_s=horizon_s, retain_s=200)
            await stage.close(slot + 1)
            await asyncio.sleep(3)

    perform(everything_gets_longer_once_data_has_expired, retain_s=20)
    with VARIANTS[variant](), pytest.raises(Violation, match=broken):
        perform(everything_gets_longer_once_data_has_expired, retain_s=20)
