"""What looking back for earlier copies costs a seat of 5,000 users, warm and as a stand-in.

python -m benchmarks.copies [--outages heavy]
"""

import argparse
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.records.record import Alias, Message, decode, encode, stable_hash
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START, OUTAGES, Scenario
from shoal.windows.seal.contents import pack, unpack
from shoal.windows.settings import Settings, Window

SEATS, USERS, RUNS = 4, 5000, 7
SETTINGS = Settings(lanes=SEATS)
QUESTION = Question(DEFAULT_START + 900, DEFAULT_START + 1800)
DRIFT_S = 2.0


def sealed(outages: str) -> tuple[dict[Window, bytes], list[Alias]]:
    """Two periods. Each message just before the second has a restamped copy in it."""
    network = Network(Scenario(users=SEATS * USERS, relays=4, outages=outages))
    windows, aliases = defaultdict[Window, set[bytes]](set), set[Alias]()
    for at in range(DEFAULT_START, QUESTION.end, 150):
        parcels = network.parcels(at, at + 150, range(4), 10_000)
        for record in map(decode, {record for parcel in parcels for record in parse(parcel.body).records}):
            if isinstance(record, Alias):
                aliases.add(record)
            elif isinstance(record, Message):
                for ts in (record.ts, record.ts + DRIFT_S)[: 1 + (0 < QUESTION.start - record.ts <= DRIFT_S)]:
                    copy = Message(record.user, record.id, ts, record.room, record.text)
                    windows[Window(stable_hash(record.user) % SEATS, SETTINGS.slot(ts))].add(encode(copy))
    return {window: pack(window, records, SETTINGS).main for window, records in windows.items()}, list(aliases)


def report(ways: dict[str, Callable[[], object]]) -> None:
    """Runs them in turn, and prints the CPU time of a seat."""
    times = defaultdict[str, list[float]](list)
    for name, way in list(ways.items()) * RUNS:
        started = time.process_time()
        way()
        times[name].append((time.process_time() - started) * 1000 / SEATS)
    for name, runs in times.items():
        print(f"{name}: {min(runs):.1f} to {max(runs):.1f} ms, median {sorted(runs)[RUNS // 2]:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--outages", choices=OUTAGES, default="usual")
    blobs, aliases = sealed(parser.parse_args().outages)
    own = {window: blob for window, blob in blobs.items() if window.slot >= SETTINGS.slot(QUESTION.start)}
    before = {window: blob for window, blob in blobs.items() if window not in own}
    tables = {window: Table.of(unpack(blob).messages) for window, blob in own.items()}
    stubs = {window: Stubs.of(unpack(blob).messages) for window, blob in before.items()}

    def count(back_s: int, team: Team) -> tuple[int, int]:
        since = QUESTION.start - back_s
        earlier = [some for (lane, slot), some in stubs.items() if lane == team.seat and slot >= SETTINGS.slot(since)]
        its_tables = [table for window, table in tables.items() if window.lane == team.seat]
        its_aliases = [alias for alias in aliases if team.seat_of(stable_hash(alias.user)) == team.seat]
        people = counted(
            its_tables, its_aliases, QUESTION, SETTINGS.alias_life, team, Nearby(since, QUESTION.end, earlier)
        )
        return people.messages, people.counted_earlier

    messages, left_out = map(sum, zip(*run_team(SEATS, partial(count, 900)), strict=True))
    print(f"{messages // SEATS:,} messages a seat; {left_out:,} counted earlier; {len(aliases):,} aliases")
    report({f"count, {back_s} s back": partial(run_team, SEATS, partial(count, back_s)) for back_s in (0, 150, 900)})
    report(
        {
            "a period's tables, cold": lambda: [Table.of(unpack(blob).messages) for blob in before.values()],
            "a period's stubs, cold": lambda: [Stubs.of(unpack(blob).messages) for blob in before.values()],
        }
    )


if __name__ == "__main__":
    main()
