"""What a full lane's sealed objects and segments cost, and how quickly they answer, on one core.

    python -m benchmarks.segments [--own-times] [--duckdb]

It generates an hour of one of Lanternet's 400 lanes, in which 20 relays report each message. A day and a month are that
hour over again, and their last hour also has nine messages by a rare person, with a rare word and link. Objects and
segments are read from files that the system has cached. The ledger and the network are left out: `benchmarks.month`
has those. `--duckdb` also times the day as a Parquet file, and needs the packages duckdb and pyarrow.
"""

import argparse
import asyncio
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path
from statistics import mode
from types import SimpleNamespace

import msgspec
import numpy as np
import zstandard

from shoal.native import blobs
from shoal.records.keyword_columns import keyword_hashes_in
from shoal.records.keywords import keyword_hash, tokens_of
from shoal.records.parse import parse
from shoal.records.record import Message, decode_message, stable_hash, stable_hashes
from shoal.records.sightings import sighted
from shoal.refresh.work.prepared import unmade
from shoal.traffic import spelling
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START, Scenario
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.derived import DerivedFiles, DerivedKind
from shoal.windows.rows import by_slot
from shoal.windows.seal.contents import ALL, Only, Opened, digest_of, records_in, stored, union_of, unpack
from shoal.windows.seal.seals import LaneHistory, Seal, fold, seals_in
from shoal.windows.segments.indexing import merged_sections
from shoal.windows.segments.planning import BUCKET_RECORDS, RUN_SLOTS, SEGMENT, SegmentPlans, segments_of
from shoal.windows.segments.searching import SegmentSearch
from shoal.windows.segments.terms import Terms
from shoal.windows.settings import Window

LANES, RELAYS, WINDOW_S, DAY_SLOTS, DAYS = np.uint64(400), 400, 150, 576, 30
WINDOW = Window(0, 0)
PERSON, WORD, LINK, COMMON_WORD = "rare-person", "xylographer", "prizes.example/claim", "people"


def lane_hour(users, own_times):
    """The records of each window. Only the lane's own users speak, but in all of the network's rooms."""
    network, slots = Network(Scenario(users=users, relays=RELAYS, own_times=own_times)), defaultdict(list)
    is_in_lane, chatter = stable_hashes(spelling.names(np.arange(users))) % LANES == 0, network.people.chatter
    network.people.chatter = lambda *when: (posts := chatter(*when)).take(np.flatnonzero(is_in_lane[posts.user]))
    starts = range(DEFAULT_START, DEFAULT_START + RUN_SLOTS * WINDOW_S, WINDOW_S)
    for start in starts:
        parsed = parse(b"".join(each.body for each in network.parcels(start, start + WINDOW_S, range(RELAYS), 10**5)))
        parsed = parsed.only(parsed.name_hash % LANES == 0)
        [(_, blob)], _ = parsed.deal(*[np.zeros(len(parsed.rows), np.int64)] * 2)
        for slot, some in by_slot(blob, WINDOW_S).items():
            slots[slot].append(union_of([some], WINDOW_S)[0])
    return [union_of(slots[start // WINDOW_S], WINDOW_S)[0] for start in starts]


def timed(work, repeats=3):
    times = []
    for _ in range(repeats):
        began, answer = time.perf_counter(), work()
        times.append(time.perf_counter() - began)
    return min(times), answer


def as_rows(window, ordered):
    return zstandard.compress(msgspec.msgpack.encode([1, window, msgspec.Raw(blobs.listed(ordered))]), 1)


def table_of(sealed, only=ALL):
    return unmade(sealed, 1, True, only).tables()[0].table


def report_costs(hour):
    def each_window(work, windows):
        seconds, answers = zip(*(timed(partial(work, each)) for each in windows), strict=True)
        return f"{sum(seconds) / messages * 1e9:.0f} ns", answers

    def sealed_by(store, blob):
        digest_of(sealed := store(WINDOW, blob))
        return sealed

    def size(files):
        return f"{sum(len(section) + 24 for sections in files for section in sections) / messages:.2f} bytes"

    ids = np.concatenate([table_of(as_rows(WINDOW, blob)).id for blob in hour])
    print(f"For each of {(messages := len(np.unique(ids))):,} messages, which are {len(ids):,} records:")
    for label, store in ("rows", as_rows), ("columns", stored):
        storing, objects = each_window(partial(sealed_by, store), hour)
        table, reading = (each_window(lambda x, read=read: len(read(x)), objects)[0] for read in (table_of, records_in))
        print(f"  as {label}: {size([objects])}; storing {storing}, table {table}, records {reading}")
    indexing, parts = each_window(lambda x: merged_sections([key := digest_of(x)], 3, [], {key: x}), objects)
    merge = partial(merged_sections, list(map(digest_of, objects)), 1 + len(ids) // BUCKET_RECORDS, stored={})
    merging, merged = each_window(merge, [parts])
    print(f"  windows' segments: {size(parts)}, {indexing}; the hour's: {size(merged)}, {merging}")


class Month:
    """Stands in for a lane's seals and objects."""

    def __init__(self, hour, folder):
        rare = Message(PERSON, "rare", 0.0, "#rare", f"the {WORD} is at https://{LINK} now", "Rare")
        planted = [blobs.ordered(blob + sighted(rare, [("r0", DEFAULT_START)])) for blob in hour[:9]]
        self.folder, self.windows, self.slots = folder, hour + planted, range(DAYS * DAY_SLOTS)
        self.sealed = [stored(WINDOW, blob) for blob in self.windows]
        for sealed in self.sealed:
            (folder / digest_of(sealed)).write_bytes(sealed)
        sizes = [(blobs.count([blob]), digest_of(each)) for blob, each in zip(self.windows, self.sealed, strict=True)]
        self.seals = [
            Seal(lane=0, slot=slot, holders=(), owner="n0", records=records, digest=digest)
            for slot in self.slots
            for records, digest in [sizes[self.number_of(slot)]]
        ]
        days = (slice(first, first + DAY_SLOTS) for first in self.slots[::DAY_SLOTS])
        self._manifests = dict(fold(self.seals[day], self.slots[day], 1) for day in days)

    def number_of(self, slot):
        return slot % RUN_SLOTS + RUN_SLOTS * (slot in self.slots[-RUN_SLOTS:][:9])

    async def history(self, lane, slots):
        return LaneHistory([each for each in self._manifests if each.stop > slots.start], [], [])

    async def unfold(self, manifest):
        return seals_in(self._manifests[manifest], ())

    def read(self, digest):
        sealed = (self.folder / digest).read_bytes()
        assert digest_of(sealed) == digest
        return sealed

    async def indexed(self):
        calendar, made = SimpleNamespace(page=SimpleNamespace(kept=KeptSlots(0), closed=self.slots[-1])), {}
        derived = DerivedFiles(self.folder / "derived", calendar)
        derived.kinds[SEGMENT] = DerivedKind(lambda *_: False, partial(asyncio.sleep, 0))
        for (name, buckets), objects in segments_of(self.seals, KeptSlots(0)).items():
            if name.key not in made:
                sealed = {each.digest: self.read(each.digest) for each in objects}
                made[name.key] = merged_sections(list(sealed), buckets, [], sealed)
            await derived.write(name, made[name.key], replaces=False)
        return SegmentSearch(calendar, self, None, derived, SegmentPlans(calendar, self))


def with_word(word, sealed):
    columns = Opened.of(sealed).columns
    words, starts, _ = keyword_hashes_in(columns, np.arange(len(columns)))
    return len(np.unique(np.searchsorted(starts, np.flatnonzero(words == keyword_hash(word)), "right")))


def by_person(name, sealed):
    user = Opened.of(sealed).columns.user
    return int((user.hashes == stable_hash(name))[user.entries].sum())


def report_answers(month, person, room):
    async def answer(terms, count, slots):
        found = [each async for some in search.objects_with(0, terms, slots) for each in some]
        return len(found), sum(count(month.read(each.digest)) for each in found)

    def word(text):
        return Terms(words=tokens_of(text)), partial(with_word, text)

    def rows(only):
        return lambda sealed: len(table_of(sealed, only))

    search = asyncio.run(month.indexed())
    for label, terms, count, days in (
        *((f"rare {what}", *word(text), days) for what, text in (("word", WORD), ("link", LINK)) for days in (1, DAYS)),
        *(("rare person", Terms([PERSON]), partial(by_person, PERSON), days) for days in (1, DAYS)),
        ("busiest person", Terms([person]), partial(by_person, person), 1),
        ("busiest person's table", Terms([person]), rows(Only(frozenset([person]))), 1),
        ("common word", *word(COMMON_WORD), 1),
        ("busiest room's table", Terms(rooms=[room]), rows(Only(rooms=frozenset([room]))), 1),
        ("all rooms' tables", word("the")[0], rows(ALL), 1),
    ):
        ask = partial(answer, terms, count, month.slots[-days * DAY_SLOTS :])
        seconds, (objects, total) = timed(lambda ask=ask: asyncio.run(ask()))
        print(f"  {label}, {days} day(s): {seconds:.3f} s, for {total:,} messages from {objects} objects")


def report_duckdb(month, person):
    import duckdb
    import pyarrow

    def arrow(sealed):
        return pyarrow.Table.from_pylist([msgspec.structs.asdict(decode_message(x)) for x in unpack(sealed).messages])

    tables, path = list(map(arrow, month.sealed)), month.folder / "day.parquet"
    day = pyarrow.concat_tables(tables[month.number_of(slot)] for slot in month.slots[-DAY_SLOTS:])
    database = duckdb.connect(config={"threads": 1})
    database.from_arrow(day).write_parquet(str(path), compression="zstd")
    print(f"DuckDB, a day of {path.stat().st_size / len(day):.1f} bytes a message without its sightings:")
    texts = (f"contains(text, '{text}')" for text in (WORD, LINK, COMMON_WORD))
    for condition in *texts, *(f"\"user\" = '{name}'" for name in (PERSON, person)):
        query = f"SELECT count(*) FROM '{path}' WHERE {condition}"
        seconds, [(total,)] = timed(lambda query=query: database.sql(query).fetchall())
        print(f"  {condition}: {seconds:.3f} s, for {total:,} messages")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--users", type=int, default=2_000_000, help="in the whole network")
    parser.add_argument("--own-times", action="store_true", help="each relay stamps its copies by its own clock")
    parser.add_argument("--duckdb", action="store_true")
    arguments = parser.parse_args()
    report_costs(hour := lane_hour(arguments.users, arguments.own_times))
    messages = list(map(decode_message, unpack(as_rows(WINDOW, hour[0])).messages))
    person, room = (mode(getattr(each, field) for each in messages) for field in ("user", "room"))
    with tempfile.TemporaryDirectory() as folder:
        print("Exact totals:")
        report_answers(month := Month(hour, Path(folder)), person, room)
        if arguments.duckdb:
            report_duckdb(month, person)


if __name__ == "__main__":
    main()
