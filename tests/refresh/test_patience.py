"""How long a window is tried before it is missing."""

import asyncio
from types import SimpleNamespace

from shoal.refresh.work.patience import Patience
from shoal.runtime.network import RetryLater
from shoal.windows.seal.second_opinion import CanRead
from shoal.windows.settings import Window


async def test_a_window_that_is_known_to_be_lost_is_tried_once_until_it_has_come_back():
    outcomes, opinions = [], []

    async def attempt():
        if outcomes and outcomes.pop(0):
            return "records"
        raise RetryLater("nobody has it")

    async def confirm_loss(question, _):
        opinions.append(question)
        return True

    mates = SimpleNamespace(confirm_loss=confirm_loss, is_known_lost=lambda _: False)
    patience = Patience(SimpleNamespace(refresh=lambda: asyncio.sleep(0)), mates)

    def read(*script):
        outcomes[:] = script
        return patience.unless_lost(CanRead(Window(0, 1), with_messages=True), 0.01, attempt)

    assert await read() is None
    assert await read(False, True) is None and len(opinions) == 2
    assert await read(True) == "records"
    assert await read(False, True) == "records"
