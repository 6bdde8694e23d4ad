"""From one seat's saved records to the result. The cluster and the central run both come through here."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain

import msgspec
import numpy as np
import xxhash

from shoal.collectives.team import Team
from shoal.detector.detect import detect
from shoal.identity.copies import Earlier
from shoal.identity.people import Counted, counted
from shoal.records.question import Question
from shoal.records.record import Alias, Heard, stable_hashes
from shoal.records.table import Table
from shoal.refresh.result import AliasGap, Cost, Coverage, CoveredRelays, CoveredWindow, Result
from shoal.windows.settings import Settings


@dataclass(frozen=True)
class Holdings:
    """What a seat read from its lanes, and which windows that was."""

    tables: Sequence[Table]
    aliases: Sequence[Alias]
    heard: Sequence[Heard]
    earlier: Earlier
    windows: Sequence[CoveredWindow] = ()
    alias_gaps: Sequence[AliasGap] = ()


class _Report(msgspec.Struct, array_like=True):
    """What seats tell the root about their reading. `heard` has the relays of each slot in the range."""

    windows: list[CoveredWindow]
    alias_gaps: list[AliasGap]
    heard: list[list[str]]


def examine(
    holdings: Holdings, question: Question, settings: Settings, team: Team, unless: str | None = None
) -> Result | None:
    """The result on the root, and None elsewhere. It is None everywhere if its signature would equal `unless`."""
    people = counted(holdings.tables, holdings.aliases, question, settings.alias_life_s, team, holdings.earlier)
    with team.phase("coverage", "counts"):
        coverage = _coverage(holdings, people, question, settings, team)
        signature = _signature(people, coverage) if coverage else ""
        rooms = msgspec.UNSET if question.rooms is None else _messages_in(question.rooms, people.table, team)
        if unless is not None and team.broadcast(signature == unless):
            return None
    findings = detect(people.table, question, team)
    with team.phase("names", "evidence"):
        members = team.broadcast([name for group in findings.groups for name in group.members] if findings else None)
        other_names = [(name, people.other_names[name]) for name in people.other_names.keys() & members]
        endings = team.collect([(other_names, team.received)], lambda parts: list(chain.from_iterable(parts)))
    if findings is None or coverage is None or endings is None:
        return None
    for group in findings.groups:
        group.id = "g-" + xxhash.xxh3_64_hexdigest(msgspec.json.encode([group.members, group.keywords]))[:10]
    return Result(
        version=None,
        start=question.start,
        end=question.end,
        read_through=question.end,
        messages=people.messages,
        users=people.users,
        rooms=rooms,
        fit=findings.fit,
        groups=findings.groups,
        other_names=dict(sorted(pair for pairs, _ in endings for pair in pairs)),
        coverage=coverage,
        signature=signature,
        cost=_cost(team, [received for _, received in endings]),
    )


def _coverage(
    holdings: Holdings, people: Counted, question: Question, settings: Settings, team: Team
) -> Coverage | None:
    starts = [slot * settings.window_s for slot in settings.slots(question.start, question.end)]
    heard: dict[float, set[str]] = {start: set() for start in starts}
    for each in holdings.heard:
        if each.ts in heard:
            heard[each.ts].add(each.relay)
    own = _Report(list(holdings.windows), list(holdings.alias_gaps), [list(relays) for relays in heard.values()])
    report = team.collect(msgspec.msgpack.encode(own), _merged_reports)
    if report is None:
        return None
    whole = msgspec.msgpack.decode(report, type=_Report)
    known = set(chain.from_iterable(whole.heard))
    return Coverage(
        sorted(whole.windows, key=lambda window: (window.start, window.lane)),
        [
            CoveredRelays(start, sorted(relays), sorted(known.difference(relays)))
            for start, relays in zip(starts, whole.heard, strict=True)
        ],
        sorted(whole.alias_gaps),
        holdings.earlier.since,
        people.counted_earlier,
    )


def _messages_in(rooms: Sequence[str], table: Table, team: Team) -> dict[str, int]:
    said_in, wanted = np.sort(table.room), stable_hashes(rooms)
    counts = team.sum(np.searchsorted(said_in, wanted, "right") - np.searchsorted(said_in, wanted))
    return dict(zip(rooms, counts.tolist(), strict=True))


def _merged_reports(encoded: list[bytes]) -> bytes:
    reports = [msgspec.msgpack.decode(report, type=_Report) for report in encoded]
    merged = _Report(
        [window for report in reports for window in report.windows],
        [gap for report in reports for gap in report.alias_gaps],
        [list(set().union(*slot)) for slot in zip(*(report.heard for report in reports), strict=True)],
    )
    return msgspec.msgpack.encode(merged)


def _signature(people: Counted, coverage: Coverage) -> str:
    parts = people.fingerprint, [slot.heard for slot in coverage.relays], coverage.missing, coverage.alias_gaps
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(parts))


def _cost(team: Team, received: list[dict[str, int]]) -> Cost:
    kinds = sorted({kind for seat in received for kind in seat})
    return Cost(
        lead="",
        attempts=1,
        seconds=dict(team.seconds),
        bytes={kind: sum(seat.get(kind, 0) for seat in received) for kind in kinds},
        busiest_node_bytes=max(sum(seat.values()) for seat in received),
        hops=team.hops,
    )
