"""Where ten or more ranges overlap, only those that tile the time are reissued."""

import asyncio
from collections import Counter
from itertools import pairwise

import pytest

from shoal.windows.settings import EarlierTiming, Settings
from tests.refresh.test_backlogs import counts, send
from tests.simulation.stage import WINDOW_S, perform
from tests.simulation.world import EPOCH

HORIZON_S = 10 * WINDOW_S
FIRST_TILE = -EPOCH % HORIZON_S or HORIZON_S


async def run_through(stage, slots):
    for slot in slots:
        await send(stage, (slot - 1) * WINDOW_S + 1)
        await stage.close(slot)
        await asyncio.sleep(5)


def versions_by_end(stage):
    return Counter(result.end - EPOCH for result in stage.history.results.values())


@pytest.mark.parametrize(("every_s", "horizon_s"), [(30, 900), (70, 900), (10, 100), (10, 90), (900, 900)])
def test_tiles_leave_no_time_out_even_across_a_change_of_settings(every_s, horizon_s):
    before = EarlierTiming(every_s, horizon_s, 9000, until=77 * every_s)
    settings = Settings(lanes=1, window_s=10, every_s=20, horizon_s=300, earlier_timings=(before,))
    tiles = sorted({settings.tile_end(end) for end in settings.ends(1, 100_000)})
    assert set(tiles[:-1]) <= set(settings.ends(1, 100_000))
    assert all(settings.start_of(end) <= last for last, end in pairwise(tiles))
    assert all(settings.tile_end(end) == end for end in tiles)


def test_a_late_message_causes_at_most_two_reissues():
    async def script(stage):
        await run_through(stage, range(1, 35))
        await send(stage, FIRST_TILE + 15)
        await run_through(stage, [35])
        await asyncio.sleep(30)
        reissued = {end for end, versions in versions_by_end(stage).items() if versions > 1}
        assert FIRST_TILE + HORIZON_S in reissued
        assert reissued <= {FIRST_TILE + HORIZON_S, FIRST_TILE + 2 * HORIZON_S}
        assert counts(stage.history)[FIRST_TILE + HORIZON_S] == 11
        assert all(result.interim == bool(result.end % HORIZON_S) for result in stage.history.results.values())

    perform(script, horizon_s=HORIZON_S, retain_s=1000)


def test_a_backlog_gets_one_version_for_each_tile_that_holds_some_of_it():
    async def script(stage):
        await send(stage, FIRST_TILE - 595, FIRST_TILE - 505, FIRST_TILE - 301, 1)
        await stage.close()
        await asyncio.sleep(30)
        assert counts(stage.history) == {FIRST_TILE - 500: 2, FIRST_TILE - 300: 1, WINDOW_S: 1}

    perform(script, horizon_s=HORIZON_S, retain_s=1000)


def test_the_last_range_before_a_change_of_settings_is_a_tile():
    async def script(stage):
        await run_through(stage, range(1, 14))
        await stage.retune(horizon_s=WINDOW_S)
        await run_through(stage, range(14, 18))
        await send(stage, 125)
        await run_through(stage, [18])
        await asyncio.sleep(30)
        last = stage.history.newest[stage.history.page.settings.earlier_timings[-1].until]
        assert (bool(last.end % HORIZON_S), last.interim, last.messages) == (True, False, 11)

    perform(script, horizon_s=HORIZON_S, retain_s=1000)
