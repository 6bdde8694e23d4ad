"""Reads which relays sighted an old record. Its copies were merged on arrival, so it does not say.

Releases up to 0.4.0, and later ones until that upgrade was finished, kept eight bytes for each sighting on the disk of
the node that took the request. So a relay that is listed did send that name at that instant, but the list lacks
whatever a node that is down had taken in. Nothing writes these files any more, and they expire with their messages.
"""

import asyncio
import contextlib
import struct
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays.counts import counts_of
from shoal.records.record import mixed
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.syncing import sync
from shoal.windows.calendar import Calendar

SHORTEST_SPAN_S = 150
RELAY_BITS = 16
_SIZE = struct.Struct("<I")
_KEY = np.dtype("<u8")
_encode = msgspec.msgpack.encode


class _Frame(msgspec.Struct, array_like=True):
    """Each entry is a sighting's key, then its relay's place in `relays` in the low bits."""

    format: Literal[1]
    relays: list[str | None]
    entries: bytes


class WhoSighted(Call[list[tuple[int, str]]]):
    """Each of these keys that the route's nodes have in these spans of time, with a relay that sent it."""

    traffic = "casework"
    route: Route
    spans: list[int]
    keys: list[int]


def _keys(name_hash: NDArray[np.uint64], ts: NDArray[np.float64]) -> NDArray[np.uint64]:
    return mixed(name_hash + ts.view(np.uint64)) >> np.uint64(RELAY_BITS)


class SightingLog:
    """A file is named SPAN-RUN. Each run of the node has its own, so a torn frame is always a file's last."""

    def __init__(self, name: str, calendar: Calendar, network: Messenger, folder: Path) -> None:
        self.handlers: Handlers = {WhoSighted: self._who_sighted}
        self._name, self._calendar, self._network = name, calendar, network
        self._folder = folder
        self._span_s = max(calendar.settings.window_s, SHORTEST_SPAN_S)
        self._writing = asyncio.Lock()

    async def relays_of(self, name_hash: NDArray[np.uint64], ts: NDArray[np.float64]) -> list[list[str]]:
        """For each name and time, the relays that the nodes which answer know to have sent it."""
        keys, relays = _keys(name_hash, ts).tolist(), defaultdict[int, set[str]](set)
        spans = np.unique(ts.astype(np.int64) // self._span_s).tolist()
        call = WhoSighted(Route.from_node(self._name, self._calendar), spans, keys)
        for key, relay in await self._who_sighted(call) if keys else ():
            relays[key].add(relay)
        return [sorted(relays[key]) for key in keys]

    def keys_of(self, name_hash: NDArray[np.uint64], ts: NDArray[np.float64]) -> dict[int, bytes]:
        """What `erase` needs to find these sightings, by their spans."""
        keys, spans = _keys(name_hash, ts).astype(_KEY), ts.astype(np.int64) // self._span_s
        return {span: np.unique(keys[spans == span]).tobytes() for span in counts_of(spans)}

    async def erase(self, keys: Mapping[int, bytes]) -> None:
        for span, some in keys.items():
            async with self._writing:
                await asyncio.to_thread(self._erase, span, np.frombuffer(some, _KEY))

    def _erase(self, span: int, keys: NDArray[np.uint64]) -> None:
        for path in list(self._folder.glob(f"{span}-*")):
            frames, has_any = list(_frames(path)), False
            for frame in frames:
                entries = np.frombuffer(frame.entries, _KEY)
                if (is_theirs := np.isin(entries >> np.uint64(RELAY_BITS), keys)).any():
                    frame.entries, has_any = entries[~is_theirs].tobytes(), True
            if has_any:
                try:
                    path.write_bytes(b"".join(_SIZE.pack(len(each)) + each for each in map(_encode, frames)))
                    sync(path)
                except OSError as error:
                    raise RetryLater(f"the disk failed: {error}") from error

    async def keep_expiring(self) -> None:
        while self._folder.exists():
            await self._expire(self._calendar.page.floor)

    async def _expire(self, floor: int) -> None:
        await asyncio.to_thread(self._forget, floor * self._calendar.settings.window_s // self._span_s)
        await self._calendar.until(lambda page: page.floor > floor)

    async def _who_sighted(self, call: WhoSighted) -> list[tuple[int, str]]:
        def onward(route: Route) -> WhoSighted:
            return WhoSighted(route, call.spans, call.keys)

        own = asyncio.to_thread(self._search, call.spans, np.array(call.keys, np.uint64))
        rest = ask_the_rest(self._network, call.route, onward, self._calendar.page.away)
        mine, theirs = await asyncio.gather(own, rest)
        return list({*mine, *theirs})

    def _forget(self, first_span: int) -> None:
        for path in self._folder.glob("[0-9]*-[0-9]*"):
            with contextlib.suppress(OSError, ValueError):
                if int(path.name.partition("-")[0]) < first_span:
                    path.unlink()
        with contextlib.suppress(OSError):
            self._folder.rmdir()

    def _search(self, spans: list[int], keys: NDArray[np.uint64]) -> list[tuple[int, str]]:
        likely = np.zeros(1 << 20, np.bool_)  # by a key's top bits, which rules out nearly every entry at little cost
        likely[keys >> np.uint64(44 - RELAY_BITS)] = True
        wanted, found = set(keys.tolist()), []
        for frame in (frame for span in spans for path in self._folder.glob(f"{span}-*") for frame in _frames(path)):
            entries = np.frombuffer(frame.entries, _KEY)
            for entry in entries[likely[(entries >> np.uint64(44)).view(np.int64)]].tolist():
                key, place = divmod(entry, 1 << RELAY_BITS)
                if key in wanted and (relay := frame.relays[place]):
                    found.append((key, relay))
        return found


def _frames(path: Path) -> Iterator[_Frame]:
    """As far as the file can be read."""
    with contextlib.suppress(OSError, struct.error, msgspec.DecodeError, UnicodeDecodeError), path.open("rb") as file:
        while size := file.read(_SIZE.size):
            yield msgspec.msgpack.decode(file.read(*_SIZE.unpack(size)), type=_Frame)
