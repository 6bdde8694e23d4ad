"""From one seat's saved records to the result. The cluster and the central run both come through here."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import chain

import msgspec
import xxhash

from shoal import __version__
from shoal.collectives.team import Team
from shoal.detector.ahead import Ahead
from shoal.detector.detect import prepare
from shoal.detector.findings import Findings
from shoal.detector.judge.model import judge
from shoal.detector.long_range import detect_in_range
from shoal.identity.measuring import ClockReadings, Measuring
from shoal.identity.memo import CountingMemo
from shoal.identity.name_table import Saved
from shoal.identity.names import LatestNicks
from shoal.identity.nearby import Nearby
from shoal.identity.people import Counted, counted
from shoal.records.question import Question
from shoal.records.record import Heard, Stamp, fold
from shoal.records.table import Table
from shoal.refresh.result import AliasGap, Cost, CoveredWindow, Result
from shoal.refresh.work.census import Census, slot_starts
from shoal.refresh.work.hearing import RelayHearing
from shoal.windows.settings import Settings

Detector = Callable[[Table, Question, Team, set[str]], Findings | None]
MemberNames = tuple[str, list[str], list[str], float | None]
"""A person with their other names, folded, their nicks as spelt, and `held_since`."""


@dataclass(frozen=True)
class Holdings:
    """What a seat read from its lanes, and which windows that was.

    The clocks are measured from `measures_from` to the range's end, and the result lists the table of `nearby` with
    that added. None leaves the table as it is. With `runs_until`, coverage has its short form up to that time.
    """

    tables: Sequence[Table]
    aliases: Saved
    heard: Sequence[Heard]
    stamps: Sequence[Stamp]
    nearby: Nearby
    windows: Sequence[CoveredWindow] = ()
    alias_gaps: Sequence[AliasGap] = ()
    measures_from: int | None = 0
    runs_until: int = 0
    unnamed_aliases: int | None = None  # of the range, if those are in checkpoints
    memo: CountingMemo | None = None


def measuring(question: Question, since: int | None, settings: Settings) -> Measuring:
    start, end = max(question.start, since or 0), question.end
    return Measuring(start, end, settings.window_s, settings.at(end).horizon_s, adopts=since is not None)


def _counted(holdings: Holdings, question: Question, settings: Settings, team: Team) -> tuple[Counted, RelayHearing]:
    hearing = RelayHearing(holdings.heard, slot_starts(question, settings), team)
    readings = ClockReadings(measuring(question, holdings.measures_from, settings), (e.relay for e in holdings.heard))
    saved, nearby = (holdings.tables, holdings.aliases), holdings.nearby._replace(stamps=holdings.stamps)
    return counted(*saved, question, settings.alias_life, team, nearby, readings, hearing.agree, holdings.memo), hearing


def examine_early(holdings: Holdings, question: Question, settings: Settings, team: Team, ahead: Ahead) -> None:
    """Of the records that a range has so far. The work is kept in their memo and in `ahead`."""
    prepare(_counted(holdings, question, settings, team)[0].table, question, team, ahead)
    judge()
    team.collect(True, all)  # the root's end stops every seat


def examine(
    holdings: Holdings,
    question: Question,
    settings: Settings,
    team: Team,
    unless: str | None = None,
    detect: Detector = detect_in_range,
) -> Result | None:
    """The result on the root, and None elsewhere.

    It is None everywhere if its signature would equal `unless`, and it has found nothing new of clocks.
    """
    starts, nearby = slot_starts(question, settings), holdings.nearby
    people, hearing = _counted(holdings, question, settings, team)
    with team.phase("coverage", "counts"):
        own = Census.of(
            people, holdings.windows, holdings.alias_gaps, hearing.relays, question.rooms or (), holdings.runs_until
        )
        if holdings.unnamed_aliases is not None:
            own.doubts = msgspec.structs.replace(own.doubts, aliases_without_relay=holdings.unnamed_aliases)
        if unless is not None and people.clocks == nearby.clocks:  # only a result can take a new table to the lead
            census = own.collected(team)
            signature = census and census.signature(census.coverage(question, settings, nearby, people), starts)
            if team.broadcast(signature == unless):
                return None
    members = set[str]()
    findings = detect(people.table, question, team, members)
    with team.phase("names", "evidence"):
        (nicks := LatestNicks()).add(people.table.take(people.table.is_of(members)))
    return concluded(findings, own, people, names_of(members, people, nicks), question, nearby, settings, team)


def concluded(
    findings: Findings | None,
    own: Census,
    people: Counted,
    other_names: list[MemberNames],
    question: Question,
    nearby: Nearby,
    settings: Settings,
    team: Team,
) -> Result | None:
    """Brings each seat's counts and names to the root, which has the findings, and makes the result there."""
    with team.phase("coverage", "counts"):  # these climb the tree right behind the groups, so they add no hop
        census = own.collected(team)
        endings = team.collect([(other_names, team.received)], lambda parts: list(chain.from_iterable(parts)))
    if findings is None or census is None or endings is None:
        return None
    for group in findings.groups:
        group.id = "g-" + xxhash.xxh3_64_hexdigest(msgspec.json.encode([group.members, group.keywords]))[:10]
    reported = {name for group in findings.groups for name in group.members}
    named = sorted(each for some, _ in endings for each in some if each[0] in reported)
    coverage = census.coverage(question, settings, nearby, people)
    both = {person: some for person, names, nicks, _ in named if (some := sorted({*names} & {*map(fold, nicks)}))}
    return Result(
        version=None,
        release=__version__,
        start=question.start,
        end=question.end,
        read_through=question.end,
        messages=census.messages,
        users=census.users,
        rooms=msgspec.UNSET if question.rooms is None else dict(zip(question.rooms, census.in_rooms, strict=True)),
        fit=findings.fit,
        groups=findings.groups,
        rejected=findings.rejected,
        other_names={
            person: others
            for person, names, nicks, _ in named
            if (others := sorted({*names, *map(fold, nicks)} - {person}))
        },
        names_among_nicks=both or msgspec.UNSET,
        nicks={person: nicks for person, _, nicks, _ in named if nicks},
        held_since={person: since for person, *_, since in named if since is not None},
        coverage=coverage,
        capped=census.capped,
        signature=census.signature(coverage, slot_starts(question, settings)),
        cost=_cost(team, [received for _, received in endings]),
    )


def names_of(members: set[str], people: Counted, latest: LatestNicks) -> list[MemberNames]:
    """Of those of this seat's members who have any."""
    nicks = latest.by_person()
    return [
        (
            person,
            sorted({*people.other_names.get(person, ())} - {person}),
            nicks.get(person, []),
            people.held_since.get(person),
        )
        for person in ((people.other_names.keys() | people.held_since.keys()) & members) | nicks.keys()
    ]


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
