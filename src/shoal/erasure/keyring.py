"""Gives every node the key to the ledger's private values, and has each destroy what an erasure has made obsolete.

The key is on two disks before the ledger names it. Every other node then fetches it from one of its peers.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping
from functools import partial
from typing import TypeVar

import msgspec

from shoal.access.audit import LOOSE, Batch, lost_events
from shoal.ledger.cipher import LedgerKey
from shoal.ledger.encrypted import IRREPLACEABLE, KEY_IN_USE, KeyInUse, KeyLacked, encrypted, lost_among
from shoal.ledger.interface import Ledger
from shoal.ledger.key_file import KeyFile
from shoal.ledger.rewriting import remove_entry
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import Once, first_answer, first_done, keep_trying, or_none
from shoal.windows.calendar import Calendar

T = TypeVar("T")

CHECK_EVERY_S, ASK_FOR_LOST_S = 60.0, 5.0
PEER_PATIENCE_S = 0.5
WENT_WITH_KEY = (
    "no node had the ledger's key, so the last audit events before this, and unsent webhook events, are gone; "
    "records of erased people are no longer refused"
)

log = logging.getLogger(__name__)


class KeepKey(Call[bool]):
    key: LedgerKey


class FetchKey(Call[LedgerKey]):
    id: bytes


class SearchForKey(Call[list[LedgerKey | None]]):
    """One answer from each of the route's nodes that is up, and can tell."""

    route: Route
    id: bytes


class Keyring:
    """Implements `KeySource`. Its calls wait until it has joined the cluster."""

    def __init__(self, ledger: Ledger, file: KeyFile) -> None:
        self.handlers: Handlers = {KeepKey: self._keep, FetchKey: self._give, SearchForKey: self._search}
        self.in_use: KeyInUse | None = None
        self.revision, self.file, self._ledger = 0, file, ledger
        self._joined, self._once = asyncio.Event(), Once[object, None]()
        self._unneeded = set[bytes]()  # lost keys that nothing irreplaceable is under

    def join(self, name: str, calendar: Calendar, network: Messenger) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._joined.set()

    def usable(self) -> Mapping[bytes, LedgerKey]:
        ids = (self.in_use.id, *self.in_use.lost) if self.in_use else ()
        return {id: key for id, key in self.file.keys.items() if id in ids}

    async def is_on_disk(self) -> bool:
        """True also if there is no key yet."""
        in_use = self.in_use or await self._read()
        return not in_use or self.file.has_saved(in_use.id)

    async def unreadable(self) -> list[str]:
        """The irreplaceable entries whose key has been lost, and has not come back."""
        if not (lacked := set(self.in_use.lost if self.in_use else ()) - self.file.keys.keys() - self._unneeded):
            return []
        scans = [await self._ledger.scan(prefix, prefix + "\U0010ffff") for prefix in IRREPLACEABLE]
        if not (found := [key for raw in scans for key in lost_among(raw, lacked)]):
            self._unneeded |= lacked
        return found

    async def give_up(self) -> int:
        """Deletes those entries, and counts them. A peer may have just come back with their key."""
        await self._follow()
        for key in (keys := await self.unreadable()):
            await remove_entry(self._ledger, key)
        return len(keys)

    async def refresh(self) -> None:
        await self._joined.wait()
        while (in_use := await self._read()) and in_use.id not in self.file.keys:
            await self._once.run(in_use.id, partial(self._obtain, in_use, self.revision))

    async def for_writing(self) -> tuple[LedgerKey, int]:
        await self._joined.wait()
        while not ((in_use := self.in_use) and in_use.is_shared and in_use.id in self.file.keys):
            await self._once.run(None, self._establish)
        return self.file.keys[in_use.id].at(in_use.generation), self.revision

    async def change(self, change: Callable[[KeyInUse], KeyInUse]) -> KeyInUse:
        while old := await self._read():
            if await self._ledger.swap(KEY_IN_USE, self.revision, msgspec.json.encode(new := change(old))):
                return new
        raise RetryLater("the ledger names no key")

    async def destroy_obsolete(self) -> None:
        """Returns once this disk has nothing that opens a value from before the last erasure."""
        if (in_use := await self._read()) and in_use.oldest:
            await self.file.keep_only([in_use.id], in_use.oldest)

    async def run(self) -> None:
        while True:
            seen = await keep_trying(self._follow, "get the ledger's key")
            watch = keep_trying(partial(self._ledger.watch, KEY_IN_USE, seen), "follow the ledger's key")
            await first_done(watch, timeout_s=ASK_FOR_LOST_S if self.in_use and self.in_use.lost else CHECK_EVERY_S)

    async def _follow(self) -> int:
        while self._is_first and await or_none(self.for_writing()) is None and not self.in_use:
            await asyncio.sleep(PEER_PATIENCE_S)  # a new cluster's other nodes are still starting
        await self.refresh()
        if (in_use := self.in_use) is None:
            return 0
        seen = self.revision
        for id in set(in_use.lost) - self.file.keys.keys():
            if key := await or_none(self._ask_peers(FetchKey(id))):
                await self.file.add(key)
        is_behind = any(key.generation < in_use.oldest for key in self.usable().values())
        await (self.destroy_obsolete() if is_behind else self.file.save())
        return seen

    async def _read(self) -> KeyInUse | None:
        if (entry := await self._ledger.get(KEY_IN_USE)) and entry.revision > self.revision:
            self.in_use, self.revision = msgspec.json.decode(entry.value, type=KeyInUse), entry.revision
        return self.in_use

    @property
    def _is_first(self) -> bool:
        return self._calendar.placement().crews[0][0] == self._name

    async def _establish(self) -> None:
        await self.refresh()
        if not self.in_use:
            await self._publish(LedgerKey.random(), 0)
        elif not self.in_use.is_shared:
            await self._publish(self.file.keys[self.in_use.id], self.revision)

    async def _publish(self, key: LedgerKey, revision: int, lost: tuple[bytes, ...] = ()) -> None:
        await self.file.add(key)
        if len(self._calendar.urls) > 1:
            await self._ask_peers(KeepKey(key))
        new = KeyInUse(key.id, lost=lost, covers_all=True, covers_hashes=not self._calendar.page.is_upgrading)
        notice = {f"{LOOSE}{key.id.hex()}/0": msgspec.json.encode(Batch([lost_events(time.time(), WENT_WITH_KEY)]))}
        await self._ledger.swap(
            KEY_IN_USE, revision, msgspec.json.encode(new), encrypted(notice, key, new) if lost else None
        )
        await self._read()

    async def _obtain(self, in_use: KeyInUse, revision: int) -> None:
        """Only one node asks everybody. It gives the key up if every node of the roster says that it has none."""
        if not (key := await or_none(self._ask_peers(FetchKey(in_use.id)))) and self._is_first:
            route = Route.from_node(self._name, self._calendar)
            answers = await self._search(SearchForKey(route, in_use.id))
            if not (key := next(filter(None, answers), None)) and len(answers) == len(self._calendar.urls):
                log.error("No node has the ledger's key. Verdicts and the allowlist are gone unless a disk returns.")
                return await self._publish(LedgerKey.random(), revision, (*in_use.lost, in_use.id))
        if not key:
            raise KeyLacked("no node that answers has the key to the ledger's verdicts and allowlist")
        return await or_none(self.file.add(key.at(in_use.oldest)))

    async def _ask_peers(self, call: Call[T]) -> T:
        """The first answer. Peers that are up, and on another machine, are asked first."""
        layout = self._calendar.placement()
        if not (peers := layout.peers_of(self._name)):
            raise RetryLater("this node has no peer")
        here = layout.machine_of[self._name]
        peers.sort(key=lambda peer: (self._network.is_down(peer), layout.machine_of[peer] == here))
        return await first_answer((partial(self._network.call, peer, call) for peer in peers), PEER_PATIENCE_S)

    async def _keep(self, call: KeepKey) -> bool:
        await self.file.add(call.key)
        return True

    async def _give(self, call: FetchKey) -> LedgerKey:
        if call.id not in self.file.keys:
            raise RetryLater(f"{self._name} lacks the ledger's key")
        return self.file.keys[call.id]

    async def _search(self, call: SearchForKey) -> list[LedgerKey | None]:
        others = await ask_the_rest(self._network, call.route, partial(SearchForKey, id=call.id))
        try:
            if call.id not in self.file.keys:
                await self.file.load()
        except RetryLater as error:
            log.warning("This node cannot tell whether it has the ledger's key: %s", error)
            return others
        return [self.file.keys.get(call.id), *others]
