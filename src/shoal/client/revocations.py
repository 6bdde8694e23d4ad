"""Which hosts' certificates a client refuses: those in its `cluster.json`, and those that the nodes tell it of."""

import asyncio
import contextlib
import math
import random
import ssl
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence, Set
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
from aiohttp.connector import Connection

from shoal.access.calls import Revocation
from shoal.access.revoked import PATH, serial_in
from shoal.client.roster import Routes

NODES_ASKED_AT_FIRST, NODES_ASKED = 24, 5
ENOUGH_ANSWERS = (
    22  # so many of 24 are no likelier to be all revoked than all of 16 are, if up to half of the hosts are
)
PATIENCE_S, AFTER_ENOUGH_S = 2.0, 0.1
ASK_EVERY_S = 30.0
ALONE = (
    "no second node says that this one has not been revoked, so it was sent no token; "
    "get a new cluster.json, or list only this node in it if you know that it is still in the cluster"
)


class HostsList(NamedTuple):
    """The `serials` that the host with this `certificate` says are revoked."""

    certificate: str
    serials: set[str]


class Revocations:
    """A revoked host may itself be asked, and lie. No number of hosts that leave a certificate out can clear it.

    A lone answer could be that host's own, so it takes two. A client with fewer than three `usual` nodes must do
    without, or one failure would stop it. It may have no way to reach the `spare` ones. Nor is a second answer needed
    if the list `is_current`, as in the folder from which hosts are revoked.
    """

    def __init__(self, urls: Sequence[str], listed: Sequence[str], ca: Path | None = None) -> None:
        self.routes, self.is_current = Routes([*urls], []), False
        self._ca, self._listed, self._refused = ca, frozenset(listed), set(listed)
        self._lists = dict[str, set[str]]()  # by the certificate of the host that gave it
        self._learnt_at, self._lone = -math.inf, list[str]()
        self._learning: asyncio.Task[None] | None = None

    def __contains__(self, serial: object) -> bool:
        return serial in self._refused

    async def keep_fresh(self) -> bool:
        """Whether a token may be sent. A client in steady use renews its list without waiting for it."""
        age_s = time.monotonic() - self._learnt_at
        if age_s > ASK_EVERY_S:
            if self._learning is None or self._learning.done():
                self._learning = asyncio.create_task(self._learn(age_s > 2 * ASK_EVERY_S))
            if age_s > 2 * ASK_EVERY_S:
                asked_at = self._learnt_at
                await asyncio.shield(self._learning)
                return self._learnt_at > asked_at or self._least_answers == 1
        return True

    @property
    def _least_answers(self) -> int:
        return 2 if len(set(self.routes.usual)) >= 3 and not self.is_current else 1

    def _are_enough(self, answers: list[HostsList]) -> bool:
        hosts = {each.certificate for each in answers} - self._listed
        return len(hosts) >= (1 if self.is_current else ENOUGH_ANSWERS)

    def close(self) -> None:
        if self._learning:
            self._learning.cancel()

    async def _learn(self, is_first: bool) -> None:
        """Revoked hosts are idle and so the quickest. It therefore waits for every answer, unless it has very many.

        A node that was the only one to answer is asked again, since most of the others may be down.
        """
        known, most = [*self.routes.usual, *self.routes.spare], NODES_ASKED_AT_FIRST if is_first else NODES_ASKED
        urls = list({*self._lone, *random.sample(known, min(most, len(known)))})
        answers = zip(urls, await _ask_all(urls, self._ca, self._are_enough), strict=True)
        heard = {url: answer for url, answer in answers if answer and answer.certificate not in self._listed}
        if len({answer.certificate for answer in heard.values()}) < self._least_answers:
            self._lone = list(heard)
            return
        for certificate, serials in heard.values():
            self._lists.setdefault(certificate, set()).update(serials)
        self._refused = _believed(self._lists) | self._listed
        self._learnt_at, self._lone = time.monotonic(), []


def _believed(lists: Mapping[str, Set[str]]) -> set[str]:
    """All that any host lists. But so that one liar cannot bar the rest, a host that two list needs a second."""
    twice = {serial for serial, hosts in Counter(each for some in lists.values() for each in some).items() if hosts > 1}
    return twice.union(*(serials for certificate, serials in lists.items() if certificate not in twice))


class _WithCertificate(aiohttp.ClientResponse):
    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        if not (connection.transport and (certificate := connection.transport.get_extra_info("peercert"))):
            raise aiohttp.ClientConnectionError("it has shown no certificate")
        self.serial = serial_in(certificate)
        return await super().start(connection)


async def _ask_all(
    urls: Sequence[str], ca: Path | None, are_enough: Callable[[list[HostsList]], bool]
) -> list[HostsList | None]:
    """These connections carry no token and refuse no host, so one that a liar has listed can still be heard."""
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=ca))
    async with aiohttp.ClientSession(connector=connector, response_class=_WithCertificate) as session:
        asked = [asyncio.create_task(_ask(session, url)) for url in urls]

        def answers() -> list[HostsList | None]:
            return [each.result() if each.done() else None for each in asked]

        try:
            left = set(asked)
            while left and not are_enough([each for each in answers() if each]):
                _, left = await asyncio.wait(left, return_when=asyncio.FIRST_COMPLETED)
            if left:
                await asyncio.wait(left, timeout=AFTER_ENOUGH_S)
            return answers()
        finally:
            for each in asked:
                each.cancel()


async def _ask(session: aiohttp.ClientSession, url: str) -> HostsList | None:
    with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
        async with asyncio.timeout(PATIENCE_S), session.get(url.rstrip("/") + PATH, allow_redirects=False) as response:
            response.raise_for_status()
            assert isinstance(response, _WithCertificate)
            return HostsList(response.serial, set(msgspec.json.decode(await response.read(), type=Revocation).serials))
    return None
