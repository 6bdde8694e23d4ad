"""Fetches the saved data behind a result, trusting only digests and the bytes that match them."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import reduce
from itertools import count
from operator import xor
from pathlib import Path
from typing import NamedTuple

import msgspec

from shoal.client.cluster import Cluster, Unavailable
from shoal.client.results import Which, published
from shoal.node.status import Timetable
from shoal.refresh.result import CoveredWindow, Result, WindowRun
from shoal.refresh.work.scope import listed_in_full, look_ahead
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import harmless, moment, progress
from shoal.windows.seal.contents import digest_of
from shoal.windows.seal.listing import SealedWindow
from shoal.windows.settings import Settings

LEAST_AT_ONCE, MOST_AT_ONCE = 8, 32  # calls. Between these, there is one for each node
OBJECTS_A_FETCH = 64


class SavedObject(NamedTuple):
    lane: int
    start: int
    digest: str
    holders: list[str]


class _Range(msgspec.Struct):
    to: int


class _Time(msgspec.Struct):
    start: int
    end: int


class _KeptTimes(msgspec.Struct):
    kept_from: int
    expired: list[_Time] = []


async def saved_data(cluster: Cluster, version: Which, folder: Path) -> tuple[Result, Settings, list[list[Path]]]:
    """A version, the cluster's settings, and the files of each lane behind the version, fetched into `folder`."""
    result = msgspec.json.decode(await published(cluster, version, wait_s=0), type=Result)
    if result.failure:
        raise CommandError(harmless(f"version {result.version} could not be analysed: {result.failure}"))
    settings = (await cluster.get("/v1/status", Timetable)).settings
    await _require_retained(result, settings, cluster)
    try:
        objects = await objects_behind(result, settings, cluster)
        await _require_retained(result, settings, cluster)  # or the list may lack some
        return result, settings, await fetch(objects, cluster, folder)
    except Unavailable:
        await _require_retained(result, settings, cluster)  # it may have expired meanwhile
        raise


async def _require_retained(result: Result, settings: Settings, cluster: Cluster) -> None:
    """Messages outlast the retention while expiry waits, and after a long stop."""
    earliest = min([result.since, *(start for start, _ in result.coverage.copies_elsewhere)])
    is_due = settings.slot(earliest) < settings.floor_at((await cluster.get("/v1/results/latest", _Range)).to)
    if is_due:
        kept = await cluster.get("/v1/expiry", _KeptTimes)
        if earliest < kept.kept_from or any(each.start < result.end and earliest < each.end for each in kept.expired):
            raise _expired(result)


def _expired(result: Result) -> CommandError:
    return CommandError(f"the messages behind version {result.version} are no longer retained")


async def objects_behind(result: Result, settings: Settings, cluster: Cluster) -> list[SavedObject]:
    """The result's windows, its look-back, and every alias that could apply, but for what it could not read."""
    slots = listed_in_full(result.start, result.end, result.read_through, settings)
    earliest = max(0, settings.first_alias_slot(result.since) * settings.window_s)
    seals = await cluster.get("/v1/seals", list[SealedWindow], {"from": earliest, "to": result.read_through})
    windows, short = result.coverage.windows, result.coverage.short
    owed = set() if short else {(slot * settings.window_s, lane) for lane, slot in settings.windows_in(slots)}
    if short:
        windows = [*windows, *_windows_in_runs(result, short.runs, seals, slots, settings)]
    listed = sorted((window.start, window.lane) for window in windows)
    own = range(slots.start * settings.window_s, result.end)
    owed.update((seal.start, seal.lane) for seal in seals if any(start in own for start in seal.late))
    if listed != sorted(owed.union(listed)):
        raise _miscounted(result)

    unread, elsewhere = set(result.coverage.unread), result.coverage.copies_elsewhere
    spans = [(result.since, look_ahead(result.end, result.read_through, settings)), *elsewhere]
    before = {slot for span in spans for slot in settings.slots(*span) if slot < slots.start}
    seals = [seal for seal in seals if (seal.lane, seal.start) not in unread]
    holding = (seal for seal in seals if seal.parts or not seal.only_late)
    holders = {(seal.lane, seal.start): seal.holders for seal in holding}  # the version's own may have left since
    if any(each.digest and each.records and (each.lane, each.start) not in holders for each in windows):
        raise _expired(result)  # as after a restore without messages
    only_late = {(seal.lane, seal.start) for seal in seals if seal.only_late}
    windows = [window for window in windows if (window.lane, window.start) not in only_late]
    earlier = [seal for seal in seals if settings.slot(seal.start) in before and not seal.only_late]
    parts = ((seal, part) for seal in seals for part in seal.parts)
    late = [(seal, part) for seal, part in parts if any(part.start < end and start < part.end for start, end in spans)]
    return [
        *(SavedObject(s.lane, s.start, part.digest, s.holders) for s, part in late),
        *(SavedObject(w.lane, w.start, w.digest, holders[w.lane, w.start]) for w in windows if w.digest and w.records),
        *(SavedObject(s.lane, s.start, s.digest, s.holders) for s in earlier),
        *(SavedObject(s.lane, s.start, s.aliases, s.holders) for s in seals if s.aliases),
    ]


def _windows_in_runs(
    result: Result, runs: list[WindowRun], seals: list[SealedWindow], slots: range, settings: Settings
) -> list[CoveredWindow]:
    """Those that hold records. It checks that the runs count each window once, and that their digests add up."""
    missing = set(result.coverage.missing)
    lacking, found = Counter(settings.slot(start) for _, start in missing), list[CoveredWindow]()
    owed = {slot: settings.lanes_in(slot).number - lacking[slot] for slot in slots}
    for run in runs:
        if sum(owed.pop(slot, -1) for slot in settings.slots(run.start, run.end)) != run.sealed + run.down:
            raise _miscounted(result)
        own = [each for each in seals if run.start <= each.start < run.end and (each.lane, each.start) not in missing]
        if not result.erased and reduce(xor, (int(each.digest, 16) for each in own), int(run.digest, 16)):
            span = f"from {moment(run.start)} to {moment(run.end)}"
            raise CommandError(f"the windows {span} do not match their digest") if own else _expired(result)
        found += (CoveredWindow(each.lane, each.start, "sealed", None, each.holders, 1, each.digest) for each in own)
    if any(owed.values()):
        raise _miscounted(result)
    return found


def _miscounted(result: Result) -> CommandError:
    return CommandError(f"version {result.version} does not list each window of its range exactly once")


async def fetch(objects: list[SavedObject], cluster: Cluster, folder: Path) -> list[list[Path]]:
    """Checks each object against its digest and saves it. Returns the files of each lane.

    A large cluster's range has tens of thousands. So it asks for many in a call, and for each lane's from one node.
    """
    files, by_lane, numbers = defaultdict[int, list[Path]](list), defaultdict[int, list[SavedObject]](list), count()
    for saved in objects:
        by_lane[saved.lane].append(saved)

    async def first_of(wanted: list[SavedObject]) -> dict[str, bytes]:
        """By digest, with the next few if they come in the same answer."""
        first, found = wanted[0], dict[str, bytes]()
        if wanted[1:]:
            asked = {"digests": [each.digest for each in wanted], "lane": first.lane, "holders": first.holders}
            found = msgspec.msgpack.decode(await cluster.request("POST", "/v1/objects", json=asked, prefer=first.lane))
        if first.digest not in found:
            path, params = f"/v1/objects/{first.digest}", {"holders": ",".join(first.holders)}
            found[first.digest] = await cluster.request("GET", path, params=params, prefer=first.lane)
        return found

    async def keep_fetching(queue: Iterator[list[SavedObject]]) -> None:
        for some in queue:
            blobs = dict[str, bytes]()
            for place, saved in enumerate(some):
                blobs = blobs if saved.digest in blobs else await first_of(some[place:])
                if digest_of(blobs[saved.digest]) != saved.digest:
                    raise CommandError(
                        f"lane {saved.lane} at {moment(saved.start)} does not match its digest {saved.digest}"
                    )
                files[saved.lane].append(path := folder / f"{next(numbers)}.sealed")
                path.write_bytes(blobs[saved.digest])
                bar.update()

    with progress("fetching", len(objects), " objects") as bar:
        firsts = ((own, first) for own in by_lane.values() for first in range(0, len(own), OBJECTS_A_FETCH))
        queue = (own[first : first + OBJECTS_A_FETCH] for own, first in firsts)
        at_once = min(max(len(cluster.urls), LEAST_AT_ONCE), MOST_AT_ONCE)
        await asyncio.gather(*(keep_fetching(queue) for _ in range(at_once)))
    return list(files.values())
