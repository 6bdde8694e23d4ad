import asyncio
import contextlib
from itertools import pairwise
from types import SimpleNamespace

import aiohttp
import pytest

from shoal.node.rpc.link import Link
from shoal.node.rpc.redials import DIALS_A_SECOND, FIRST_PAUSE_S, JITTER, LONGEST_PAUSE_IN_START_S, pause_s
from tests.simulation.loop import VirtualLoop


def test_the_link_to_one_dead_node_is_back_as_soon_after_a_day_as_after_a_second():
    assert max(pause_s(failures, 1) for failures in (1, 3, 300_000)) <= FIRST_PAUSE_S * (1 + JITTER)


@pytest.mark.parametrize("links", [10, 62, 999])
def test_many_failed_links_back_off_until_they_share_the_budget(links):
    assert pause_s(1, links) < pause_s(2, links) < pause_s(20, links)
    pauses_s = [pause_s(20, links) for _ in range(links)]
    assert sum(1 / each for each in pauses_s) <= DIALS_A_SECOND / (1 - JITTER)
    assert len(set(pauses_s)) == links


def test_a_peer_whose_start_takes_long_is_spared_handshakes_until_it_goes():
    @contextlib.asynccontextmanager
    async def dial(*_, **__):
        dials.append(loop.now)
        if loop.now < 120:
            raise aiohttp.ClientResponseError(SimpleNamespace(real_url=""), (), status=503)
        raise ConnectionRefusedError
        yield

    async def keep_dialling():
        link = Link("b", "http://b", SimpleNamespace(dial=dial), None, lambda: 1)
        await asyncio.sleep(150)
        link.close()
        await asyncio.sleep(1)

    loop, dials = VirtualLoop(print), []
    loop.run(loop.outside.start(keep_dialling()).done)
    pauses_s = {at: then - at for at, then in pairwise(dials)}
    assert max(each for at, each in pauses_s.items() if not 5 < at < 120) <= FIRST_PAUSE_S * (1 + JITTER)
    in_start_s = [each / LONGEST_PAUSE_IN_START_S for at, each in pauses_s.items() if 30 < at < 120]
    assert min(in_start_s) >= 1 - JITTER and max(in_start_s) <= 1 + JITTER
