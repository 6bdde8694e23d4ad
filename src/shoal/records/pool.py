"""Whole files, read in parallel into one table a lane.

Records are first dealt to their lanes on disk. All copies of a sighting then meet in one worker, so keywords are made
once for each message, and memory never holds the copies of more than a few lanes.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np

from shoal.native import blobs
from shoal.native.copies import distinct
from shoal.records.folding import IdForm
from shoal.records.parse import parse
from shoal.records.periods import by_period
from shoal.records.readers.files import Chunk, Inputs, OnUnread
from shoal.records.readers.jsonlines import JsonLines
from shoal.records.readers.layout import OWN_LAYOUT, Layout
from shoal.records.receipt import RejectedLine
from shoal.records.record import PRESENCE_PREFIX, Alias, Heard
from shoal.records.reported import aliases_among, aliases_in, notes_on
from shoal.records.sightings import united
from shoal.records.table import Table
from shoal.records.workers import Workers
from shoal.runtime.mapped import Mapped

OnRejected = Callable[[str, int, str], None]  # the file, its line and the reason
OnProgress = Callable[[int], object]  # how many more bytes of JSON Lines have been read

CHUNK_BYTES = 1 << 20
_LENGTH_BYTES = 8
_WAITING_BYTES = 64 << 20  # of a lane's sightings, before their copies are dropped


@dataclass(frozen=True)
class Lane:
    """Its distinct messages, aliases, joins and parts, and how many messages are in the period with each start."""

    table: Mapped[Table]
    aliases: list[Alias]
    periods: dict[int, int]
    size_bytes: int
    presences: bytes


@dataclass
class Pooled:
    """Each lane, and when each relay was heard."""

    lanes: list[Lane] = field(default_factory=list)
    heard: set[Heard] = field(default_factory=set)


def pooled(
    workers: Workers,
    paths: Sequence[str],
    lanes: int,
    window_s: int,
    period_s: int,
    on_rejected: OnRejected,
    on_progress: OnProgress,
    layout: Layout = OWN_LAYOUT,
    on_unread: OnUnread | None = None,
    ids: IdForm = IdForm.SPELT,
) -> Pooled:
    """Reads each file once. A relay is heard at the start of each `window_s` in which it sighted something."""
    pool = Pooled()
    piles = [workers.folder / f"{lane}.records" for lane in range(lanes)]
    with ExitStack() as stack:
        files = [stack.enter_context(pile.open("wb")) for pile in piles]
        inputs = Inputs(paths, CHUNK_BYTES, layout, on_unread=on_unread)
        for dealt in _every_chunk_dealt(workers, inputs, partial(_deal, lanes, window_s, ids)):
            for file, hand in zip(files, dealt.hands, strict=True):
                if hand:
                    file.writelines((len(hand).to_bytes(_LENGTH_BYTES), hand))
            for rejected in dealt.rejected:
                on_rejected(dealt.source, rejected.line, rejected.reason)
            pool.heard.update(dealt.heard)
            on_progress(dealt.size_bytes)
    for lane in workers.map(partial(_tabulate, window_s, period_s), piles, lambda pile: pile.stat().st_size):
        pool.lanes.append(lane)
        on_progress(0)
    return pool


@dataclass(frozen=True)
class _Dealt:
    """One chunk: a blob for each lane, and what else it told."""

    source: str
    size_bytes: int
    hands: list[bytes]
    heard: list[Heard]
    rejected: list[RejectedLine]
    unconverted: Chunk | None


def _every_chunk_dealt(workers: Workers, inputs: Inputs, deal: Callable[[Chunk], _Dealt]) -> Iterator[_Dealt]:
    """Parsing is left to the workers, so a rare line that needs converting comes back from one."""
    by_source = {each.source: each for _, each in inputs.converters}
    for dealt in workers.map(deal, inputs.own_chunks(samples=True), lambda each: len(each.body)):
        yield dealt
        if dealt.unconverted:
            yield from map(deal, JsonLines(by_source[dealt.source]).converted(dealt.unconverted))
    yield from map(deal, inputs.finish())


def _deal(lanes: int, window_s: int, ids: IdForm, chunk: Chunk) -> _Dealt:
    parsed = parse(chunk.body, refuses_padding=chunk.is_sampled, ids=ids)
    hands = [list[bytes]() for _ in range(lanes)]
    of_rows = (parsed.name_hash % np.uint64(lanes)).view(np.int64)
    dealt, sighted = parsed.deal(of_rows, parsed.spans(window_s))
    for (lane, _), blob in dealt:
        hands[lane].append(blob)
    for row, note in notes_on(parsed):
        hands[parsed.name_hash.item(row) % lanes].append(note)
    odd = [each.line for each in parsed.rejected if chunk.is_sampled]
    rejected = [] if odd else [RejectedLine(chunk.file_line(each.line), each.reason) for each in parsed.rejected]
    return _Dealt(
        source=chunk.source,
        size_bytes=len(chunk.body),
        hands=[united(distinct(b"".join(hand)), window_s) for hand in hands],
        heard=list({Heard(relay, float(slot * window_s)) for _, slot, relay in sighted}),
        rejected=sorted(rejected + chunk.rejected, key=lambda each: each.line),
        unconverted=chunk.only(odd) if odd else None,
    )


def _tabulate(window_s: int, period_s: int, pile: Path) -> Lane:
    records, hands, waiting_bytes = b"", list[bytes](), 0
    with pile.open("rb") as file:
        while length := int.from_bytes(file.read(_LENGTH_BYTES)):
            hands.append(file.read(length))
            if (waiting_bytes := waiting_bytes + length) > max(_WAITING_BYTES, len(records)):
                records, hands, waiting_bytes = blobs.ordered(united(b"".join([records, *hands]), window_s)), [], 0
    pile.unlink()
    records = blobs.ordered(united(b"".join([records, *hands]), window_s))
    del hands
    table = Table.of_blob(records)
    aliases = aliases_in(aliases_among(records))
    mapped, presences = Mapped.of(table, pile.with_suffix(".table")), blobs.starting_with(records, PRESENCE_PREFIX)
    return Lane(mapped, aliases, by_period(table.ts, period_s), len(records), presences)
