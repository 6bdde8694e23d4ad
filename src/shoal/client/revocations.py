"""Which hosts' certificates a client refuses: those in its `cluster.json`, and those that the nodes tell it of."""

import asyncio
import contextlib
import math
import random
import time
from collections import Counter
from collections.abc import Sequence

import aiohttp
import msgspec

from shoal.access.calls import Revocation
from shoal.access.revoked import PATH
from shoal.client.roster import Routes

NODES_ASKED = 5
ENOUGH_ANSWERS = 3
PATIENCE_S = 2.0
ASK_EVERY_S = 30.0
ALONE = (
    "no second node says that this one has not been revoked, so it was sent no token; "
    "get a new cluster.json, or list only this node in it if you know that it is still in the cluster"
)


class Revocations:
    """A revoked host may itself be asked, and lie. So a certificate is refused if half of the answers list it.

    A lone answer could be that host's own, so it takes two. A client with fewer than three `usual` nodes must do
    without, or one failure would stop it. It may have no way to reach the `spare` ones. Nor is a second answer needed
    if the list `is_current`, as in the folder from which hosts are revoked.
    """

    def __init__(self, urls: Sequence[str], listed: Sequence[str]) -> None:
        self.routes, self.is_current = Routes([*urls], []), False
        self._known, self._doubted = set(listed), set[str]()
        self._learnt_at, self._lone = -math.inf, list[str]()
        self._learning: asyncio.Task[None] | None = None

    def __contains__(self, serial: object) -> bool:
        return serial in self._known or serial in self._doubted

    async def keep_fresh(self, session: aiohttp.ClientSession) -> bool:
        """Whether a token may be sent. A client in steady use renews its list without waiting for it."""
        age_s = time.monotonic() - self._learnt_at
        if age_s > ASK_EVERY_S:
            if self._learning is None or self._learning.done():
                self._learning = asyncio.create_task(self._learn(session))
            if age_s > 2 * ASK_EVERY_S:
                asked_at = self._learnt_at
                await asyncio.shield(self._learning)
                return self._learnt_at > asked_at or self._least_answers == 1
        return True

    @property
    def _least_answers(self) -> int:
        return 2 if len(set(self.routes.usual)) >= 3 and not self.is_current else 1

    def close(self) -> None:
        if self._learning:
            self._learning.cancel()

    async def _learn(self, session: aiohttp.ClientSession) -> None:
        """A node that was the only one to answer is asked again, since most of the others may be down."""
        answers: list[set[str]] = []
        known = [*self.routes.usual, *self.routes.spare]
        urls = dict.fromkeys([*self._lone, *random.sample(known, min(NODES_ASKED, len(known)))])
        asked = {asyncio.create_task(_ask(session, url)): url for url in urls}
        try:
            for answer in asyncio.as_completed(asked):
                if (serials := await answer) is not None:
                    answers.append(serials)
                if len(answers) == ENOUGH_ANSWERS or (answers[1:] and answers[0] == answers[1]):
                    break  # of two that agree, one is not the liar
        finally:
            for task in asked:
                task.cancel()
        if len(answers) == 1 < self._least_answers:
            self._lone = [url for task, url in asked.items() if task.result() is not None]
            return
        votes = Counter(serial for answer in answers for serial in answer)
        self._known |= {serial for serial, count in votes.items() if count > 1}
        self._doubted = {serial for serial, count in votes.items() if 2 * count >= len(answers)}
        if answers:
            self._learnt_at, self._lone = time.monotonic(), []


async def _ask(session: aiohttp.ClientSession, url: str) -> set[str] | None:
    """It sends no token."""
    with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
        async with asyncio.timeout(PATIENCE_S), session.get(url.rstrip("/") + PATH) as response:
            response.raise_for_status()
            return set(msgspec.json.decode(await response.read(), type=Revocation).serials)
    return None
