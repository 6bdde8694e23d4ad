import asyncio

from shoal.access.gate import Gate
from shoal.node.rpc.dialler import MOST_REDIALS, Dialler


async def test_failed_links_dial_in_turn_and_a_new_link_does_not_wait_for_them():
    dialler, accepted = Dialler("a", lambda: "secret", None, Gate(None)), asyncio.Queue()

    async def dial(has_failed):
        async with dialler.dial("b", url, has_failed):
            pass

    async def connections(count):
        writers = [await accepted.get() for _ in range(count)]
        await asyncio.sleep(0.2)
        assert accepted.empty()
        return writers

    silent = await asyncio.start_server(lambda _, writer: accepted.put_nowait(writer), "127.0.0.1", 0)
    url = f"http://127.0.0.1:{silent.sockets[0].getsockname()[1]}"
    dials = [asyncio.create_task(dial(True)) for _ in range(3 * MOST_REDIALS)]
    writers = await connections(MOST_REDIALS)
    dials.append(asyncio.create_task(dial(False)))
    writers += await connections(1)
    dials[0].cancel()
    writers += await connections(1)
    for each in dials:
        each.cancel()
    await asyncio.wait(dials)
    for each in (*writers, silent):
        each.close()
