"""Checks a published result against a central run on its saved data."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from shoal import __version__
from shoal.central.long_check import long_run
from shoal.central.recount import RecountScope, by_lane, recounted
from shoal.central.seats import on_seats
from shoal.collectives.team import Team
from shoal.detector.agreement import FIT_TOLERANCE, LEAST_F1, Agreement, compare
from shoal.detector.findings import LONE_ROOMS, Findings, Group, Rejected
from shoal.detector.long_range import detect_in_range
from shoal.records.workers import Workers
from shoal.refresh.result import Erasures, Result
from shoal.runtime.terminal import progress
from shoal.windows.settings import Settings


class RunTotals(msgspec.Struct):
    messages: int
    users: int
    groups: int
    fit: float


class Verification(msgspec.Struct, kw_only=True):
    """`ok` means that the groups and the fit are within the tolerance, and the counts are equal.

    Only the counts are compared if the result is of another `release`, whose detector this one does not have.
    If records have been `erased` since, the central counts must be lower by `erased_messages` and `erased_users`, or
    by at most those records if the version does not say. Unless it has lost no message, the fit is then not compared,
    and nor are the groups that lost a member, their parts, or a group that the other side has as a near miss.

    `not_checked` says which of these comparisons were left out, and why.
    """

    ok: bool
    release: str
    version: int | None
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    tolerance: dict[str, float]
    sealed_windows: int
    missing_windows: int
    result: RunTotals
    central: RunTotals
    agreement: Agreement
    erased: int = 0
    erased_messages: int | None = 0
    erased_users: int | None = 0
    not_checked: list[str] = []


class Central(NamedTuple):
    messages: int
    users: int
    findings: Findings


def central_run(result: Result, settings: Settings, files: list[list[Path]], workers: Workers) -> Central:
    scope = RecountScope.of(result, settings, workers.folder)
    lanes, size_bytes = by_lane(files, scope, workers)
    with progress("running centrally"):
        central = on_seats(workers, scope.lanes, lanes, size_bytes, partial(_run, result, scope))
    assert central is not None
    return central


def _run(result: Result, scope: RecountScope, lanes: list[list[Path]], team: Team) -> Central | None:
    if result.long:
        counts, findings = long_run(result, scope, lanes, team)
    else:
        people = recounted(lanes, scope, team)
        counts = people.messages, people.users
        lone_rooms = LONE_ROOMS if result.lone_rooms is msgspec.UNSET else result.lone_rooms
        findings = detect_in_range(people.table, scope.question, team, None, people.facts, lone_rooms)
    messages, users = team.sum(np.array(counts)).tolist()
    return None if findings is None else Central(messages, users, findings)


def report_on(result: Result, central: Central) -> Verification:
    groups, fit = central.findings.groups, central.findings.fit
    agreement = compare(result.groups, result.fit, groups, fit)
    erased = result.erased or Erasures(messages=0, users=0)
    gaps = result.messages - central.messages, result.users - central.users
    if erased.messages is None:
        same_counts = all(0 <= gap <= erased.records for gap in gaps)
    else:
        same_counts = gaps == (erased.messages, erased.users)
    agrees = agreement.agrees
    if erased.messages != 0:
        agrees = _others_agree(result, erased.groups, central.findings, agreement)
    return Verification(
        ok=same_counts and (agrees or result.release != __version__),
        release=result.release,
        version=result.version,
        start=result.start,
        end=result.end,
        tolerance={"member_f1": LEAST_F1, "fit": FIT_TOLERANCE},
        sealed_windows=result.coverage.sealed,
        missing_windows=sum(window.state == "missing" for window in result.coverage.windows),
        result=RunTotals(result.messages, result.users, len(result.groups), result.fit),
        central=RunTotals(central.messages, central.users, len(groups), fit),
        agreement=agreement,
        erased=erased.records,
        erased_messages=erased.messages,
        erased_users=erased.users,
        not_checked=list(_not_checked(result, erased)),
    )


def _not_checked(result: Result, erased: Erasures) -> Iterator[str]:
    if erased.messages is None:
        yield "the exact counts, since it is not known how many of the erased records they had"
    if result.release != __version__:
        yield "the fit and the groups, since another release found them"
    elif erased.messages != 0:
        yield "the fit, since erased messages went into it"
        yield from (f"group {id}, since it has lost an erased member" for id in erased.groups)


def _others_agree(result: Result, smaller: list[str], central: Findings, agreement: Agreement) -> bool:
    """Without the erased members their groups may part, join or go, and a doubtful group may tip in or out.

    So a group may differ only if most of it is from those groups, or the other side has it as a near miss.
    """
    touched = {name for group in result.groups if group.id in smaller for name in group.members}

    def is_excused(group: Group, near_misses: list[Rejected]) -> bool:
        words = set(group.keywords)
        return 2 * len(touched.intersection(group.members)) >= len(group.members) or any(
            2 * len(words.intersection(each.keywords)) > max(len(words), len(each.keywords))
            and max(each.size, len(group.members)) <= 2 * min(each.size, len(group.members))
            for each in near_misses
        )

    changed = (result.groups[pair.result] for pair in agreement.pairs if pair.f1 < LEAST_F1)
    return (
        all(is_excused(group, []) for group in changed)
        and all(is_excused(result.groups[place], central.rejected) for place in agreement.only_in_result)
        and all(is_excused(central.groups[place], result.rejected) for place in agreement.only_in_central)
    )
