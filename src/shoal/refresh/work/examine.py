"""From one seat's saved records to the result. The cluster and the central run both come through here."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from typing import NamedTuple

import msgspec
import xxhash

from shoal import __version__
from shoal.collectives.team import Team
from shoal.detector.ahead import Ahead
from shoal.detector.detect import prepare
from shoal.detector.findings import LONE_ROOMS, Findings
from shoal.detector.long_range import detect_in_range
from shoal.detector.skipped import skipped_from
from shoal.identity.counted_facts import CountedFacts
from shoal.identity.measuring import ClockReadings, Measuring
from shoal.identity.memo import CountingMemo
from shoal.identity.name_table import Saved
from shoal.identity.nearby import Nearby
from shoal.identity.people import Counted, counted
from shoal.identity.spellings import Spellings
from shoal.records.question import Question
from shoal.records.record import Heard, Stamp
from shoal.records.table import Table
from shoal.refresh.result import AliasGap, Cost, CoveredWindow, Result
from shoal.refresh.work.census import Census, slot_starts
from shoal.refresh.work.hearing import RelayHearing
from shoal.refresh.work.warming import FURTHER_BYTES_A_RECORD, warm_up
from shoal.windows.settings import Settings

Detector = Callable[[Table, Question, Team, set[str], CountedFacts | None, int], Findings | None]


class MemberNames(NamedTuple):
    """What a result says of one person, in its fields of the same names."""

    person: str
    other_names: list[str]
    nicks: list[str]
    sent_as: list[str]
    held_since: float | None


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
    presences: Sequence[bytes] = ()
    once_sealed: Callable[[], Sequence[CoveredWindow]] | None = None
    """For a seat that read drafts. It waits for their seals, and lists the windows again. Later entries prevail."""


def measuring(question: Question, since: int | None, settings: Settings) -> Measuring:
    start, end = max(question.start, since or 0), question.end
    return Measuring(
        start, end, settings.window_s, settings.at(end).horizon_s, since is not None, not settings.is_upgrading
    )


def _counted(
    holdings: Holdings,
    question: Question,
    settings: Settings,
    team: Team,
    with_facts: bool,
    ahead: Ahead | None = None,
) -> tuple[Counted, RelayHearing]:
    hearing = RelayHearing(holdings.heard, slot_starts(question, settings), team)
    readings = ClockReadings(measuring(question, holdings.measures_from, settings), (e.relay for e in holdings.heard))
    saved, nearby = (holdings.tables, holdings.aliases), holdings.nearby._replace(stamps=holdings.stamps)
    foresee = partial(ahead.foresee, question=question) if ahead else None
    count = partial(counted, memo=holdings.memo, presences=holdings.presences if with_facts else None, foresee=foresee)
    return count(*saved, question, settings.alias_life, team, nearby, readings, hearing.exchange), hearing


def examine_early(holdings: Holdings, question: Question, settings: Settings, team: Team, ahead: Ahead | None) -> None:
    """Of the records that a range has so far. The work is kept in their memo and in `ahead`."""
    prepare(_counted(holdings, question, settings, team, with_facts=False)[0].table, question, ahead or Ahead())
    for table in holdings.tables:
        table.facts()
    warm_up(sum(map(len, holdings.tables)) * FURTHER_BYTES_A_RECORD if ahead else 0)
    team.collect(True, all)  # the root's end stops every seat


def examine(
    holdings: Holdings,
    question: Question,
    settings: Settings,
    team: Team,
    unless: str | None = None,
    detect: Detector = detect_in_range,
    ahead: Ahead | None = None,
) -> Result | None:
    """The result on the root, and None elsewhere.

    It is None everywhere if its signature would equal `unless`, and it has found nothing new of clocks.
    Given the `ahead` that `detect` uses, a seat sorts its messages while it waits for the others to have counted.
    """
    starts, nearby = slot_starts(question, settings), holdings.nearby
    people, hearing = _counted(
        holdings, question, settings, team, with_facts=True, ahead=ahead if unless is None else None
    )

    @cache
    def own_census() -> Census:
        own = Census.of(
            people, holdings.windows, holdings.alias_gaps, hearing.relays, question.rooms or (), holdings.runs_until
        )
        if holdings.unnamed_aliases is not None:
            own.doubts = msgspec.structs.replace(own.doubts, aliases_without_relay=holdings.unnamed_aliases)
        return own

    with team.phase("coverage", "counts"):
        if unless is not None and people.clocks == nearby.clocks:  # only a result can take a new table to the lead
            census, _ = own_census().signed_part().collected(team) or (None, ())
            if team.broadcast(census is not None and census.signature(starts) == unless):
                if holdings.once_sealed:
                    team.collect(len(holdings.once_sealed()), sum)
                return None
    members = set[str]()
    with team.meanwhile(own_census):
        findings = detect(people.table, question, team, members, people.facts, settings.lone_rooms)
    own = own_census()
    with team.phase("names", "evidence"):
        (spellings := Spellings()).add(people.table.take(people.table.is_of(members)))
        if people.facts:
            spellings.add_silent(people.facts.presences, members)
        names = names_of(members, people, spellings)
    if holdings.once_sealed:
        sealed = {(each.lane, each.start): each for each in holdings.once_sealed()}
        own.windows = [sealed[each.lane, each.start] for each in own.windows]
    return concluded(findings, own, people, names, question, nearby, settings, team)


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
    with team.phase("coverage", "counts"):  # this climbs the tree right behind the groups, so it adds no hop
        whole = own.collected(team, (other_names, team.received))
    if findings is None or whole is None:
        return None
    census, endings = whole
    for group in findings.groups:
        group.id = "g-" + xxhash.xxh3_64_hexdigest(msgspec.json.encode([group.members, group.keywords]))[:10]
    surges = [] if settings.is_upgrading else findings.surges  # an earlier release would erase nobody from them
    for place, surge in enumerate(surges):  # two lone accounts may post in the same rooms at the same times
        marks = place, surge.rooms, surge.start, surge.score
        surge.id = "s-" + xxhash.xxh3_64_hexdigest(msgspec.json.encode(marks))[:10]
    reported = set[str]().union(*(each.members for each in findings.groups), *(each.members for each in surges))
    named = sorted(MemberNames(*each) for some, _ in endings for each in some if each[0] in reported)
    coverage, key = census.coverage(question, settings, nearby, people), settings.name_key
    both = {person: some for person, names, nicks, *_ in named if (some := sorted({*names} & {*map(key, nicks)}))}
    return Result(
        version=None,
        release=__version__,
        start=question.start,
        end=question.end,
        read_through=question.end,
        exact_ids=settings.exact_ids,
        messages=census.messages,
        users=census.users,
        rooms=msgspec.UNSET if question.rooms is None else dict(zip(question.rooms, census.in_rooms, strict=True)),
        fit=findings.fit,
        groups=findings.groups,
        rejected=findings.rejected,
        surges=surges,
        lone_rooms=msgspec.UNSET if findings.lone_rooms == LONE_ROOMS else findings.lone_rooms,
        other_names={
            person: others
            for person, names, nicks, *_ in named
            if (others := sorted({*names, *map(key, nicks)} - {person}))
        },
        names_among_nicks=both or msgspec.UNSET,
        nicks={each.person: each.nicks for each in named if each.nicks},
        sent_as={each.person: each.sent_as for each in named if each.sent_as != [each.person]},
        held_since={person: since for person, *_, since in named if since is not None},
        coverage=coverage,
        capped=census.capped,
        skipped=skipped_from(team.skipped),
        signature=census.signature(slot_starts(question, settings)),
        cost=_cost(team, [received for _, received in endings]),
    )


def names_of(members: set[str], people: Counted, spellings: Spellings) -> list[MemberNames]:
    """Of those of this seat's members who have any beside their own."""
    nicks, ids = spellings.nicks(), spellings.ids()
    return [
        MemberNames(
            person,
            sorted({*people.other_names.get(person, ())} - {person}),
            nicks.get(person, []),
            ids.get(person, [person]),
            people.held_since.get(person),
        )
        for person in sorted({*nicks, *ids, *members.intersection([*people.other_names, *people.held_since])})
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
