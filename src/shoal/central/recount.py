"""From fetched objects to the messages that a result should count. They stay in files, which leaves memory free."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial
from itertools import compress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.central.shelf import mapped, shelved
from shoal.collectives.team import Team
from shoal.identity.nearby import Nearby, reaches
from shoal.identity.people import Counted, counted
from shoal.native import blobs
from shoal.records.question import Question
from shoal.records.record import Alias, Stamp, encode
from shoal.records.seconds import first_in_each_second
from shoal.records.stubs import Stubs
from shoal.records.table import RecordStore, Table
from shoal.records.workers import Workers
from shoal.refresh.result import Result
from shoal.refresh.work.scope import scope_of
from shoal.runtime.mapped import Mapped
from shoal.runtime.terminal import progress
from shoal.windows.lanes import Lanes
from shoal.windows.rows import times_of
from shoal.windows.seal.contents import Contents, pack, records_in, union_of, unpack, window_of
from shoal.windows.seal.shares import shares_of
from shoal.windows.settings import Settings, Window

_UNPACKED_PER_BYTE = 4  # about what compression saves


class RecountScope(NamedTuple):
    """The copies that are `nearby` take part. `folder` is for scratch files."""

    question: Question
    nearby: Nearby
    settings: Settings
    lanes: Lanes
    folder: Path

    @classmethod
    def of(cls, result: Result, settings: Settings, folder: Path) -> "RecountScope":
        lanes = settings.lanes_in(settings.slots(result.start, result.end)[-1])
        return cls(Question(result.start, result.end), scope_of(result).nearby(settings), settings, lanes, folder)


def by_lane(files: list[list[Path]], scope: RecountScope, workers: Workers) -> tuple[list[list[Path]], int]:
    """The files of each of the scope's lanes, going by the names in them; and about how many bytes they unpack to."""
    lanes, size_bytes = [list[Path]() for _ in scope.lanes.all], sum(map(_size_bytes, files))
    with progress("reading", len(files), " lanes") as bar:
        for placed in workers.map(partial(_placed, scope), files, _size_bytes):
            for lane, file in placed:
                lanes[lane].append(file)
            bar.update()
    return lanes, size_bytes


def _size_bytes(files: list[Path]) -> int:
    return _UNPACKED_PER_BYTE * sum(file.stat().st_size for file in files)


def _placed(scope: RecountScope, files: list[Path]) -> list[tuple[int, Path]]:
    """An object that holds the users of several lanes, as one saved before the cluster grew does, is cut up."""
    placed = list[tuple[int, Path]]()
    for file in files:
        shares = shares_of(unpack(file.read_bytes()), scope.lanes.of)
        if len(shares) == 1:
            placed += [(lane, file) for lane in shares]
            continue
        file.unlink()
        for lane, share in shares.items():
            records = [share.blob, share.presences, *map(encode, [*share.aliases, *share.stamps])]
            packed = pack(Window(lane, 0), records, scope.settings)
            for part, stored in enumerate(filter(None, (packed.main, packed.aliases))):
                placed.append((lane, path := file.with_suffix(f".{lane}-{part}")))
                path.write_bytes(stored)
    return placed


def recounted(lanes: Sequence[list[Path]], scope: RecountScope, team: Team) -> Counted:
    """Each seat passes the files of its own lanes, which are used up. A collective operation."""
    people = _counted(lanes, scope, team)
    return replace(people, table=_on_disk(people.table, scope.folder))


def _on_disk(table: Table, folder: Path) -> Table:
    names = "user", "id", "ts", "room", "text", "word_starts", "words", "places"
    columns: dict[str, Any] = {name: mapped(getattr(table, name), folder) for name in names}
    return replace(table, **columns)


def _counted(lanes: Sequence[list[Path]], scope: RecountScope, team: Team) -> Counted:
    read = [read_lane(files, scope, team.seat) for files in lanes if files]
    nearby = scope.nearby._replace(stubs=[lane.outside for lane in read])
    aliases = [alias for lane in read for alias in lane.aliases]
    tables, presences = [lane.table for lane in read], [lane.presences for lane in read]
    return counted(tables, aliases, scope.question, scope.settings.alias_life, team, nearby, presences=presences)


class SavedLane(NamedTuple):
    table: Table
    outside: Stubs
    aliases: list[Alias]
    presences: bytes


def read_lane(files: list[Path], scope: RecountScope, seat: int) -> SavedLane:
    inside, outside, stamps, aliases = list[bytes](), list[bytes](), list[Stamp](), list[Alias]()
    presences = list[bytes]()
    for blob in _as_merged(files, scope.settings):
        contents = Contents.of(first_in_each_second(blob))
        own = Stubs.of_blob(contents.blob)
        inside.append(_chosen(contents.blob, reaches(own.ts, last := own.summary().last, scope.question)))
        outside.append(_chosen(contents.blob, scope.nearby.holds(own.ts, last, scope.question)))
        aliases += contents.aliases
        stamps += contents.stamps
        presences.append(contents.presences)
    within, around = b"".join(inside), b"".join(outside)
    # A late copy repeats a record of an earlier window, and putting them in order drops it.
    table = Table.of_blob(blobs.ordered(within))
    stubs = Stubs.of(sorted(blobs.split(around)))  # a name's messages have the same relays, so they compress together
    shelf = scope.folder / f"{seat}.shelf"
    # Only the table's stores outlive the counting, so they are not in the parcel.
    stores = [
        RecordStore(data, mapped(starts, scope.folder), mapped(digests, scope.folder))
        for data, starts, digests in shelved(table.stores, shelf)
    ]
    parts = replace(table, stores=[]), stubs._replace(stores=shelved(stubs.stores, shelf))
    table, stubs = Mapped.of(parts, scope.folder / f"{seat}.table").open()
    return SavedLane(replace(table, stores=stores), stubs._replace(stamps=stamps), aliases, b"".join(presences))


def _as_merged(files: list[Path], settings: Settings) -> Iterator[bytes]:
    """The files' records. As on a node, late parts that begin in the same slot are united, and nothing else is.

    Which of a message's sightings share a row can change a count, so it must be the same here as there.
    """
    late = defaultdict[tuple[Lanes, int], list[bytes]](list)
    for file in files:
        blob, slot = records_in(stored := file.read_bytes()), window_of(stored).slot
        file.unlink()
        if len(ts := times_of(blob)) and settings.slot(ts.max()) < slot:
            late[settings.lanes_in(slot), settings.slot(ts.min())].append(blob)
        else:
            yield blob
    while late:
        _, parts = late.popitem()
        yield union_of(parts, settings.window_s)[0] if parts[1:] else parts[0]


def _chosen(blob: bytes, mask: NDArray[np.bool_]) -> bytes:
    if mask.all() or not mask.any():
        return blob if mask.all() else b""
    return b"".join(compress(blobs.split(blob), mask.tolist()))
