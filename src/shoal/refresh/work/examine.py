"""From one seat's saved records to the result. The cluster and the central run both come through here."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain

import msgspec
import numpy as np
import xxhash

from shoal import __version__
from shoal.collectives.team import Team
from shoal.detector.index import loud
from shoal.detector.long_range import detect_in_range
from shoal.identity import clocks
from shoal.identity.names import nicks_of
from shoal.identity.nearby import Nearby
from shoal.identity.people import Counted, counted
from shoal.records.question import Question
from shoal.records.record import Alias, Heard, Stamp, fold, stable_hashes
from shoal.records.table import Table
from shoal.refresh.result import AliasGap, Cost, Coverage, CoveredWindow, Result
from shoal.refresh.work.hearing import Hearing, hear
from shoal.windows.settings import Settings

_decode_capped = msgspec.msgpack.Decoder(loud.Capped).decode
_Ending = tuple[list[tuple[list[tuple[str, list[str], list[str]]], dict[str, int]]], bytes]
"""Each seat's members' names and bytes received; and who was capped."""


@dataclass(frozen=True)
class Holdings:
    """What a seat read from its lanes, and which windows that was."""

    tables: Sequence[Table]
    aliases: Sequence[Alias]
    heard: Sequence[Heard]
    stamps: Sequence[Stamp]
    nearby: Nearby
    windows: Sequence[CoveredWindow] = ()
    alias_gaps: Sequence[AliasGap] = ()


class _Report(msgspec.Struct, array_like=True):
    """What seats tell the root about their reading."""

    windows: list[CoveredWindow]
    alias_gaps: list[AliasGap]


def examine(
    holdings: Holdings, question: Question, settings: Settings, team: Team, unless: str | None = None
) -> Result | None:
    """The result on the root, and None elsewhere. It is None everywhere if its signature would equal `unless`."""
    with team.phase("coverage", "counts"):
        hearing = _hearing(holdings, question, settings, team)
    nearby = holdings.nearby._replace(clocks=hearing.wrong_clocks)
    people = counted(holdings.tables, holdings.aliases, question, settings.alias_life_s, team, nearby)
    with team.phase("coverage", "counts"):
        coverage = _coverage(holdings, people, hearing, team)
        signature = _signature(people, coverage) if coverage else ""
        rooms = msgspec.UNSET if question.rooms is None else _messages_in(question.rooms, people.table, team)
        if unless is not None and team.broadcast(signature == unless):
            return None
    findings = detect_in_range(people.table, question, team)
    with team.phase("names", "evidence"):
        members = team.broadcast([name for group in findings.groups for name in group.members] if findings else None)
        other_names = _other_names(people, set(members))
        capped = msgspec.msgpack.encode(loud.capped_in(people.table))
        ending = team.collect(([(other_names, team.received)], capped), _merged_endings)
    if findings is None or coverage is None or ending is None:
        return None
    endings, capped = ending
    for group in findings.groups:
        group.id = "g-" + xxhash.xxh3_64_hexdigest(msgspec.json.encode([group.members, group.keywords]))[:10]
    named = sorted(each for some, _ in endings for each in some)
    return Result(
        version=None,
        release=__version__,
        start=question.start,
        end=question.end,
        read_through=question.end,
        messages=people.messages,
        users=people.users,
        rooms=rooms,
        fit=findings.fit,
        groups=findings.groups,
        other_names={person: names for person, names, _ in named if names},
        nicks={person: nicks for person, _, nicks in named if nicks},
        coverage=coverage,
        capped=_decode_capped(capped),
        signature=signature,
        cost=_cost(team, [received for _, received in endings]),
    )


def _merged_endings(parts: list[_Ending]) -> _Ending:
    capped = loud.merged([_decode_capped(encoded) for _, encoded in parts])
    return [each for some, _ in parts for each in some], msgspec.msgpack.encode(capped)


def _hearing(holdings: Holdings, question: Question, settings: Settings, team: Team) -> Hearing:
    nearby = holdings.nearby
    stamps = chain(holdings.stamps, *(stubs.stamps for stubs in nearby.stubs))
    starts = [slot * settings.window_s for slot in settings.slots(question.start, question.end)]
    return hear(holdings.heard, clocks.outvoted(stamps, nearby.since, nearby.until), starts, team)


def _other_names(people: Counted, members: set[str]) -> list[tuple[str, list[str], list[str]]]:
    """Each of this seat's members who has any, with their other names, folded, and their nicks as spelt."""
    nicks = nicks_of(members, people.table)
    return [
        (person, sorted({*people.other_names.get(person, ()), *map(fold, shown)} - {person}), shown)
        for person in (people.other_names.keys() & members) | nicks.keys()
        for shown in [nicks.get(person, [])]
    ]


def _coverage(holdings: Holdings, people: Counted, hearing: Hearing, team: Team) -> Coverage | None:
    own = _Report(list(holdings.windows), list(holdings.alias_gaps))
    report = team.collect(msgspec.msgpack.encode(own), _merged_reports)
    if report is None:
        return None
    whole = msgspec.msgpack.decode(report, type=_Report)
    return Coverage(
        sorted(whole.windows, key=lambda window: (window.start, window.lane)),
        hearing.relays,
        sorted(whole.alias_gaps),
        holdings.nearby.since,
        people.counted_earlier,
        relays_capped=hearing.capped,
        wrong_clocks=hearing.wrong_clocks,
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
