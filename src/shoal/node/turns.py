"""Bounds the parsing between two looks at the sockets, over all requests, or a busy node would seem dead."""

import asyncio


class Turns:
    def __init__(self) -> None:
        self._spent = 0.0
        self._queue = asyncio.Lock()

    async def take(self, share: float) -> None:
        """Small bodies that arrive together go on together, in one batch. What does not fit goes one a turn."""
        if self._spent + share > 1:
            async with self._queue:
                await asyncio.sleep(0)
        else:
            asyncio.get_running_loop().call_soon(self._end_turn)
            self._spent += share

    def _end_turn(self) -> None:
        self._spent = 0.0
