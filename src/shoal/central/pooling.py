"""Pools the saved data behind a result, trusting nothing of the cluster's but digests and the bytes that match them."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from shoal.client.cluster import Cluster
from shoal.client.results import published
from shoal.collectives.team import Team
from shoal.identity import clocks
from shoal.identity.nearby import Nearby
from shoal.identity.people import Counted, counted
from shoal.records.question import Question
from shoal.records.record import Alias, Stamp, decode_stub
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from shoal.records.workers import Parcel, Workers
from shoal.refresh.result import Result
from shoal.refresh.work.reading import listed_in_full, look_ahead
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import harmless, moment, progress
from shoal.windows.seal.contents import digest_of, unpack
from shoal.windows.settings import Settings

FETCHES_AT_ONCE = 8
_UNPACKED_PER_BYTE = 3  # about what compression saves


class SavedObject(NamedTuple):
    lane: int
    start: int
    digest: str
    holders: list[str]


class _Seal(msgspec.Struct):
    lane: int
    start: int
    digest: str
    aliases: str | None
    holders: list[str]
    late: list[int] = []


class _Status(msgspec.Struct):
    settings: Settings


class _Range(msgspec.Struct):
    to: int


async def saved_data(cluster: Cluster, version: int | None, folder: Path) -> tuple[Result, Settings, list[list[Path]]]:
    """A version, the cluster's settings, and the files of each lane behind the version, fetched into `folder`."""
    result = msgspec.json.decode(await published(cluster, version, wait_s=0), type=Result)
    if result.failure:
        raise CommandError(harmless(f"version {result.version} could not be analysed: {result.failure}"))
    settings = (await cluster.get("/v1/status", _Status)).settings
    newest = result.end if version is None else (await cluster.get("/v1/results/latest", _Range)).to
    if settings.slot(result.since) < settings.floor_at(newest):
        raise CommandError(f"the messages behind version {result.version} are no longer retained")
    objects = await objects_behind(result, settings, cluster)
    return result, settings, await fetch(objects, cluster, folder)


async def objects_behind(result: Result, settings: Settings, cluster: Cluster) -> list[SavedObject]:
    """The result's windows, its look-back, and every alias that could apply, but for what it could not read."""
    windows = result.coverage.windows
    listed = sorted((window.start, window.lane) for window in windows)
    slots = listed_in_full(result.start, result.end, result.read_through, settings)
    earliest = max(0, settings.slot(result.since - settings.alias_life_s) * settings.window_s)
    seals = await cluster.get("/v1/seals", list[_Seal], {"from": earliest, "to": result.read_through})
    owed = {(slot * settings.window_s, lane) for lane, slot in settings.windows_in(slots)}
    own = range(slots.start * settings.window_s, result.end)
    owed.update((seal.start, seal.lane) for seal in seals if any(start in own for start in seal.late))
    if listed != sorted(owed.union(listed)):
        raise CommandError(f"version {result.version} does not list each window of its range exactly once")

    unread, before = set(result.coverage.unread), range(settings.slot(result.since), slots.start)
    seals = [seal for seal in seals if (seal.lane, seal.start) not in unread]
    return [
        *(SavedObject(w.lane, w.start, w.digest, w.holders) for w in windows if w.digest and w.records),
        *(SavedObject(s.lane, s.start, s.digest, s.holders) for s in seals if settings.slot(s.start) in before),
        *(SavedObject(s.lane, s.start, s.aliases, s.holders) for s in seals if s.aliases),
    ]


async def fetch(objects: list[SavedObject], cluster: Cluster, folder: Path) -> list[list[Path]]:
    """Checks each object against its digest and saves it. Returns the files of each lane."""
    files: dict[int, list[Path]] = defaultdict(list)

    async def keep_fetching(queue: Iterator[tuple[int, SavedObject]]) -> None:
        for number, saved in queue:
            params = {"holders": ",".join(saved.holders)}
            blob = await cluster.request("GET", f"/v1/objects/{saved.digest}", params=params)
            if digest_of(blob) != saved.digest:
                raise CommandError(
                    f"lane {saved.lane} at {moment(saved.start)} does not match its digest {saved.digest}"
                )
            files[saved.lane].append(path := folder / f"{number}.sealed")
            path.write_bytes(blob)
            bar.update()

    with progress("fetching", len(objects), " objects") as bar:
        queue = enumerate(objects)
        await asyncio.gather(*(keep_fetching(queue) for _ in range(FETCHES_AT_ONCE)))
    return list(files.values())


def pool(lanes: list[list[Path]], result: Result, settings: Settings, workers: Workers) -> Counted:
    """The messages that the result should count. They stay in files, which leaves memory to the analysis."""
    people = _counted(lanes, result, settings, workers)
    names, stores = people.table.names, people.table.stores
    columns = Parcel.of(replace(people.table, names=[], stores=[]), workers.folder / "counted.table").open()
    return replace(people, table=replace(columns, names=names, stores=stores))


def _counted(lanes: list[list[Path]], result: Result, settings: Settings, workers: Workers) -> Counted:
    tables, stubs, aliases = [], [], []
    until = look_ahead(result.end, result.read_through, settings)
    read = partial(_read_lane, result.since, result.start, result.end, until)
    with progress("reading", len(lanes), " lanes") as bar:
        for lane in workers.map(read, lanes, _size_bytes):
            table, outside = lane.columns.open()
            tables.append(replace(table, stores=lane.stores.open()))
            stubs.append(outside)
            aliases += lane.aliases
            bar.update()
    workers.stop()
    with progress("counting"):
        wrong_clocks = clocks.outvoted((stamp for each in stubs for stamp in each.stamps), result.since, until)
        question, nearby = Question(result.start, result.end), Nearby(result.since, until, stubs, wrong_clocks)
        return counted(tables, aliases, question, settings.alias_life_s, Team.solo(), nearby)


def _size_bytes(files: list[Path]) -> int:
    return _UNPACKED_PER_BYTE * sum(file.stat().st_size for file in files)


class _Lane(NamedTuple):
    """The table's stores have a file of their own, since only they outlive the counting."""

    columns: Parcel[tuple[Table, Stubs]]
    stores: Parcel[list[Any]]
    aliases: list[Alias]


def _read_lane(since: int, start: int, end: int, until: int, files: list[Path]) -> _Lane:
    messages: dict[bytes, None] = {}  # a late copy repeats a record of an earlier window
    outside: list[bytes] = []
    stamps: list[Stamp] = []
    aliases: list[Alias] = []
    for file in files:
        contents = unpack(file.read_bytes())
        file.unlink()
        for record in contents.messages:
            if start <= (ts := decode_stub(record).ts) < end:
                messages[record] = None
            elif since <= ts < until:
                outside.append(record)
        aliases += contents.aliases
        stamps += contents.stamps
    table = Table.of(list(messages))
    return _Lane(
        Parcel.of((replace(table, stores=[]), Stubs.of(outside, stamps)), files[0].with_suffix(".table")),
        Parcel.of(table.stores, files[0].with_suffix(".stores")),
        aliases,
    )
