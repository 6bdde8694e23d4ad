import asyncio

import pytest

from shoal.compat import ReleaseTooOld
from shoal.ledger.interface import LedgerWentBack
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.rpc.links import CallFor
from shoal.runtime.duties import LONGEST_PAUSE_S, failing_duties, supervised
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import keep_trying
from tests.node.test_self_check import HastyLoop


def play(story):
    with asyncio.Runner(loop_factory=HastyLoop) as runner:
        runner.run(story())


@pytest.mark.parametrize("every_s", [0.01, 60])
@pytest.mark.parametrize("error", [MemoryError, asyncio.CancelledError, RetryLater])
def test_a_duty_that_keeps_failing_is_named_until_it_recovers(error, every_s):
    broken = [error]

    async def duty():
        while True:
            await asyncio.sleep(every_s)
            if broken:
                raise error

    async def story():
        running = asyncio.create_task(supervised("count", duty))
        await asyncio.sleep(200)
        for _ in range(100):
            await asyncio.sleep(1)
            assert failing_duties() == {"count": error.__name__}
        broken.clear()
        await asyncio.sleep(LONGEST_PAUSE_S + 11 + 2 * every_s)
        assert failing_duties() == {}
        running.cancel()
        await asyncio.wait([running])
        assert running.cancelled()

    play(story)


def test_a_step_is_tried_again_without_its_duty_and_only_in_a_duty():
    begun, named = [], []

    async def step():
        named.append(failing_duties())
        if len(named) < 5:
            raise OSError("no files")

    async def duty():
        begun.append(1)
        await keep_trying(step, "take a step")
        named.append(failing_duties())

    async def story():
        with pytest.raises(OSError, match="no files"):
            await keep_trying(step, "take a step")
        await supervised("count", duty)

    play(story)
    assert (begun, named) == ([1], [{}, {}, {}, {}, {"count": "OSError: no files"}, {}])


@pytest.mark.parametrize("error", [LedgerWentBack("it forgot"), ReleaseTooOld(99)])
def test_an_unsafe_error_ends_the_duty(error):
    async def step():
        raise error

    with pytest.raises(type(error)):
        play(lambda: supervised("count", lambda: keep_trying(step, "take a step")))


def test_a_nodes_call_to_itself_fails_as_a_remote_call_does():
    async def fail(_):
        raise MemoryError

    (dispatcher := Dispatcher()).open({CallFor: fail})
    with pytest.raises(RetryLater, match="MemoryError"):
        asyncio.run(dispatcher.answer(CallFor("n1", b"")))
