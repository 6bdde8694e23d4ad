"""Which relays sighted a message that was saved before level 5. Its copies were merged on arrival, so it does not say.

The node that takes a request keeps eight bytes for each sighting in it, on its own disk and with no sync. So a relay
that is listed did send that name at that instant, but the list lacks whatever a node that is down had taken in.
"""

import asyncio
import contextlib
import logging
import struct
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays.counts import counts_of
from shoal.records.marks import SIGHTED_LEVEL
from shoal.records.parse import Parsed
from shoal.records.receipt import RejectedLine
from shoal.records.record import mixed
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.syncing import sync
from shoal.windows.calendar import Calendar

FLUSH_EVERY_S = 1.0
SHORTEST_SPAN_S = 150
RELAY_BITS = 16
_SIZE = struct.Struct("<I")
_KEY = np.dtype("<u8")
_encode = msgspec.msgpack.encode

log = logging.getLogger(__name__)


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
        self._folder, self._run = folder, time.time_ns()
        self._span_s = max(calendar.settings.window_s, SHORTEST_SPAN_S)
        self._unwritten = defaultdict[int, list[bytes]](list)
        self._writing = asyncio.Lock()

    def note(self, parsed: Parsed, rejected: Sequence[RejectedLine]) -> None:
        """For records that have been saved."""
        if self._calendar.page.level >= SIGHTED_LEVEL or not 1 < len(parsed.relay_names) <= 1 << RELAY_BITS:
            return
        if rejected:
            parsed = parsed.only(~np.isin(parsed.rows["line"], [rejection.line for rejection in rejected]))
        spans = parsed.spans(self._span_s)
        for span, count in counts_of(spans).items():
            own, relays, places = parsed, parsed.relay_names, parsed.rows["relay"]
            if count < len(spans) or rejected:  # a frame names only its own relays
                own = parsed.only(spans == span)
                used, places = np.unique(own.rows["relay"], return_inverse=True)
                relays = [relays[place] for place in used.tolist()]
            entries = _keys(own.name_hash, own.ts) << np.uint64(RELAY_BITS) | places.astype(np.uint64)
            frame = _encode(_Frame(1, relays, entries.astype(_KEY, copy=False).tobytes()))
            self._unwritten[span] += _SIZE.pack(len(frame)), frame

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
        await self._flush()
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

    async def keep_writing(self) -> None:
        forgotten_below = 0
        try:
            while True:
                await asyncio.sleep(FLUSH_EVERY_S)
                await self._flush()
                page = self._calendar.page
                if (first := page.floor * page.settings.window_s // self._span_s) > forgotten_below:
                    await asyncio.to_thread(self._forget, forgotten_below := first)
        finally:
            self._append(self._unwritten)

    async def _who_sighted(self, call: WhoSighted) -> list[tuple[int, str]]:
        async def own() -> list[tuple[int, str]]:
            await self._flush()
            return await asyncio.to_thread(self._search, call.spans, np.array(call.keys, np.uint64))

        def onward(route: Route) -> WhoSighted:
            return WhoSighted(route, call.spans, call.keys)

        rest = ask_the_rest(self._network, call.route, onward, self._calendar.page.away)
        mine, theirs = await asyncio.gather(own(), rest)
        return list({*mine, *theirs})

    async def _flush(self) -> None:
        async with self._writing:
            frames, self._unwritten = self._unwritten, defaultdict(list)
            if frames:
                await asyncio.shield(asyncio.to_thread(self._append, frames))

    def _append(self, frames: dict[int, list[bytes]]) -> None:
        try:
            self._folder.mkdir(exist_ok=True)
            for span, pieces in frames.items():
                with (self._folder / f"{span}-{self._run}").open("ab") as file:
                    file.write(b"".join(pieces))
        except OSError as error:
            self._run = time.time_ns()
            log.warning("Some samples will lack their relays: %s", error)

    def _forget(self, first_span: int) -> None:
        for path in self._folder.glob("[0-9]*-[0-9]*"):
            with contextlib.suppress(OSError, ValueError):
                if int(path.name.partition("-")[0]) < first_span:
                    path.unlink()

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
