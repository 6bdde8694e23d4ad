"""Checks a published result against a central run on its saved data."""

from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from shoal import __version__
from shoal.central.recount import RecountScope, by_lane, recounted
from shoal.central.seats import on_seats
from shoal.collectives.team import Team
from shoal.detector.agreement import FIT_TOLERANCE, LEAST_F1, Agreement, compare
from shoal.detector.findings import Findings, Group
from shoal.detector.long_range import detect_in_range
from shoal.records.workers import Workers
from shoal.refresh.result import Result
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
    If records have been `erased` since, the central counts may be lower by that many. The fit is then not compared, and
    nor are the groups that lost a member.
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


class Central(NamedTuple):
    messages: int
    users: int
    findings: Findings


def central_run(result: Result, settings: Settings, files: list[list[Path]], workers: Workers) -> Central:
    scope = RecountScope.of(result, settings, workers.folder)
    lanes, size_bytes = by_lane(files, scope, workers)
    with progress("running centrally"):
        central = on_seats(workers, scope.lanes, lanes, size_bytes, partial(_run, scope))
    assert central is not None
    return central


def _run(scope: RecountScope, lanes: list[list[Path]], team: Team) -> Central | None:
    people = recounted(lanes, scope, team)
    messages, users = team.sum(np.array([people.messages, people.users])).tolist()
    findings = detect_in_range(people.table, scope.question, team)
    return None if findings is None else Central(messages, users, findings)


def report_on(result: Result, central: Central) -> Verification:
    groups, fit = central.findings.groups, central.findings.fit
    agreement = compare(result.groups, result.fit, groups, fit)
    erased = result.erased.records if result.erased else 0
    same_counts = all(0 <= gap <= erased for gap in (result.messages - central.messages, result.users - central.users))
    agrees = _others_agree(result.groups, result.erased.groups, agreement) if result.erased else agreement.agrees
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
        erased=erased,
    )


def _others_agree(groups: list[Group], smaller: list[str], agreement: Agreement) -> bool:
    differing = [*agreement.only_in_result, *(pair.result for pair in agreement.pairs if pair.f1 < LEAST_F1)]
    return not agreement.only_in_central and all(groups[place].id in smaller for place in differing)
