"""What the HTTP server logs as a node stops."""

import asyncio
import time

import aiohttp
from aiohttp import web

from shoal.node.http.web import SHUTDOWN_S, runner_of


async def serving(handler):
    app = web.Application()
    app.router.add_get("/", handler)
    runner = runner_of(app)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    return runner, f"http://127.0.0.1:{runner.addresses[0][1]}/"


async def test_a_request_that_ends_just_as_its_time_runs_out_leaves_no_traceback(caplog):
    loop, begun, may_end = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()

    async def handler(_):
        begun.set()
        await may_end.wait()
        return web.Response()

    def stall():
        """As on a busy machine, the request's end and the time-out fall due in one pass of the loop."""
        loop.call_soon(may_end.set)
        time.sleep(2 * SHUTDOWN_S)

    runner, url = await serving(handler)
    async with aiohttp.ClientSession() as session:
        asking = asyncio.ensure_future(session.get(url))
        await begun.wait()
        loop.call_later(SHUTDOWN_S / 2, stall)
        await runner.cleanup()
        assert (await asking).status == 200
    assert "Traceback" not in caplog.text


async def test_a_handler_that_fails_in_the_same_way_is_still_logged(caplog):
    async def handler(_):
        raise asyncio.InvalidStateError

    runner, url = await serving(handler)
    async with aiohttp.ClientSession() as session:
        assert (await session.get(url)).status == 500
    await runner.cleanup()
    assert "InvalidStateError" in caplog.text
