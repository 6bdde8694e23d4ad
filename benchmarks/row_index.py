"""What a full lane's row index costs, and how long its part in a search takes, on one core.

    python -m benchmarks.row_index [--own-times] [--fts5 HOURS]

It generates an hour of one of Lanternet's 400 lanes, as `benchmarks.segments` does. A day and a month are that hour's
block over again, moved in time, and read from one file that the system has cached. A search is timed up to the keys of
its page. The page's texts, the newest windows and the network are left out: `benchmarks.search` has those.
`--fts5` gets the same counts and page from SQLite's FTS5, for so many of the same hours.
"""

import argparse
import sqlite3
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.segments import WINDOW, WINDOW_S, lane_hour, timed
from shoal.identity.name_table import NameTable
from shoal.reading.objects import SavedMessages, Sought
from shoal.records.keywords import keywords
from shoal.records.record import decode_message
from shoal.records.typed_terms import phrases_in
from shoal.refresh.work.scope import Scope
from shoal.search import indexed
from shoal.search.counting import RangeNames, TallyAsked
from shoal.search.index import IndexBlock, Lookup, sections_of
from shoal.search.tally import MatchTally
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.windows import derived
from shoal.windows.seal.contents import stored, unpack
from shoal.windows.settings import Settings

HOUR_S, SETTINGS = 3600, Settings(lanes=1)


class LaterBlock(IndexBlock):
    def __init__(self, layout, path, hours):
        super().__init__(layout, partial(derived.read_sections, path))
        self.hours = hours

    def rows_with(self, postings):
        rows = super().rows_with(postings)
        rows["ts"] += self.hours * HOUR_S
        rows["key"] ^= np.uint64(self.hours)
        return rows

    def summed(self, postings):
        summed = super().summed(postings)
        summed.bins = {start + self.hours * HOUR_S: count for start, count in summed.bins.items()}
        return summed


def search(layout, path, hours, sought):
    """The number of matches, as a lane adds it up."""
    end, lookup = START + hours * HOUR_S, Lookup.of(sought)
    asked = TallyAsked(START, end, sought.phrases, 900, (103, 3), people=sought.names)
    names, starts = RangeNames(NameTable(), Scope(START, end, end, START), SETTINGS), range(START, end, HOUR_S)
    blocks = [indexed.BlockMatches(LaterBlock(layout, path, n), at, at + HOUR_S, True) for n, at in enumerate(starts)]
    read, summed = indexed.parted(indexed.with_postings(blocks, lookup), lookup, asked)
    rows = indexed.matching_rows(read, bool(sought.names))
    tally, paged = indexed.rows_tally(rows, np.empty(0, np.uint64), lookup.is_exact, asked, names, summed)
    whole = MatchTally.merged([tally, indexed.summed_tally(summed, asked, names)], asked.pages)
    return sum(whole.bins.values()) + int(np.count_nonzero(rows.flagged[paged] >> np.uint64(63)))


def fts5_of(messages, hours, folder):
    database = sqlite3.connect(folder / "fts5.db")
    database.execute("CREATE TABLE m (ts REAL, user TEXT, room TEXT, text TEXT)")
    for shift in range(0, hours * HOUR_S, HOUR_S):
        database.executemany(
            "INSERT INTO m VALUES (?, ?, ?, ?)", ((e.ts + shift, e.user, e.room, e.text) for e in messages)
        )
    database.commit()
    before = (folder / "fts5.db").stat().st_size
    build = """CREATE VIRTUAL TABLE f USING fts5(text, content=m, columnsize=0); INSERT INTO f(f) VALUES ('rebuild');
        CREATE INDEX by_user ON m (user); CREATE INDEX by_room ON m (room);"""
    seconds, _ = timed(partial(database.executescript, build), 1)
    rows, nbytes = hours * len(messages), (folder / "fts5.db").stat().st_size - before
    print(f"FTS5: {nbytes / rows:.1f} bytes and {seconds / rows * 1e6:.1f} us each, beside {before / rows:.0f} of rows")

    def find(q=None, room=None, user=None):
        where = "rowid IN (SELECT rowid FROM f(?))" if q else "room = ?" if room else "user = ?"
        database.execute("DROP TABLE IF EXISTS found")
        database.execute(
            f"CREATE TEMP TABLE found AS SELECT ts, user, room FROM m WHERE {where}", [room or user or f'"{q}"']
        )
        for by in "user", "room", "CAST(ts / 900 AS INT)":
            database.execute(f"SELECT {by}, count(*) n FROM found GROUP BY 1 ORDER BY n DESC LIMIT 100").fetchall()
        database.execute("SELECT * FROM found ORDER BY ts DESC LIMIT 100").fetchall()
        return database.execute("SELECT count(*) FROM found").fetchone()[0]

    return find


def searches(messages):
    words = Counter(word for each in messages for word in set(keywords(each.text)))
    people, rooms = Counter(each.user for each in messages), Counter(each.room for each in messages)

    def said(times):
        return {"q": min((word for word in words if word.isalpha()), key=lambda word: (abs(words[word] - times), word))}

    return {
        "absent word": {"q": "xylographer"},
        "word once an hour": said(1),
        "word 30 times an hour": said(30),
        "common word": {"q": "people"},
        "commonest word": {"q": "the"},
        "busiest room": {"room": rooms.most_common(1)[0][0]},
        "usual person": {"user": people.most_common()[len(people) // 2][0]},
        "busiest person": {"user": people.most_common(1)[0][0]},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--users", type=int, default=2_000_000, help="in the whole network")
    parser.add_argument("--own-times", action="store_true", help="each relay stamps its copies by its own clock")
    parser.add_argument("--fts5", type=int, default=0, metavar="HOURS")
    flags = parser.parse_args()
    objects = [stored(WINDOW, blob) for blob in lane_hour(flags.users, flags.own_times)]
    messages = list(
        {(e.user, e.id): e for each in objects for e in map(decode_message, unpack(each).messages)}.values()
    )
    with tempfile.TemporaryDirectory() as name:
        folder, slot = Path(name), len(messages) // len(objects)
        print(f"For each of {len(messages):,} messages: {sum(map(len, objects)) / len(messages):.1f} bytes of objects")
        for label, some, number in (
            ("a window's block", objects[:1], slot),
            ("the hour's block", objects, len(messages)),
        ):
            end = START + len(some) * WINDOW_S
            make = partial(sections_of, list(map(SavedMessages, some)), [], Scope(START, end, end, START), SETTINGS)
            seconds, (layout, sections) = timed(make, 1)
            derived._write(path := folder / "block", [b"", *sections])
            print(f"  {label}: {path.stat().st_size / number:.1f} bytes and {seconds / number * 1e6:.1f} us")
        peer = flags.fts5 and fts5_of(messages, flags.fts5, folder)
        for label, given in searches(messages).items():
            names = frozenset([given["user"]]) if "user" in given else None
            sought = Sought(tuple(phrases_in(given.get("q", ""))), given.get("room"), names)
            found = {hours: timed(partial(search, layout, path, hours, sought)) for hours in (flags.fts5 or 1, 24, 720)}
            theirs = "; FTS5 {:.3f} s, {:,}".format(*timed(partial(peer, **given))) if peer else ""
            print(f"{label}: " + "; ".join(f"{hours} h {s:.3f} s, {n:,}" for hours, (s, n) in found.items()) + theirs)


if __name__ == "__main__":
    main()
