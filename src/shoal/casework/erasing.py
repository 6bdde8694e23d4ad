"""A case file without the people who have been erased. No I/O."""

from collections import Counter
from collections.abc import Mapping

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.case import CaseFile
from shoal.casework.decisions import Ruling, allowances_without
from shoal.casework.evidence_answer import Evidence, Said
from shoal.refresh.archive.erasing import ResealedWindows, result_without
from shoal.windows.erasures import Erased


def case_without(case: CaseFile, erased: Erased, resealed: ResealedWindows | None = None) -> CaseFile | None:
    """None if its group has nobody left."""
    if not erased:
        return case
    report, end = result_without(case.report, erased, resealed or {}), case.report.end
    if not report.groups:
        return None

    def masked(rulings: Mapping[str, Ruling] | UnsetType) -> dict[str, Ruling] | UnsetType:
        return {id: ruling.without(erased) for id, ruling in rulings.items()} if rulings else UNSET

    hidden = [
        replace(each, members=members)
        for each in report.hidden or ()
        if (members := [name for name in each.members if not erased.is_member(name, end)])
    ]
    user = case.origin.filter.user
    if made := report.made:
        report = replace(report, made=replace(made, reason=erased.from_text(made.reason), q=erased.from_text(made.q)))
    return replace(
        case,
        origin=replace(case.origin, filter=replace(case.origin.filter, user=user and erased.from_text(user))),
        verdicts=replace(case.verdicts, rulings=[each.without(erased) for each in case.verdicts.rulings]),
        allowlisted=allowances_without(case.allowlisted, erased),
        report=replace(
            report, hidden=hidden or UNSET, verdicts=masked(report.verdicts), outdated=masked(report.outdated)
        ),
        evidence=case.evidence and _evidence_without(case.evidence, erased),
        messages=case.messages and [each for each in case.messages if not _is_theirs(each, end, erased)],
    )


def _is_theirs(said: Said, end: int, erased: Erased) -> bool:
    return erased.is_member(said.user, end) or erased.said(said.name, said.ts, said.id)


def _evidence_without(evidence: Evidence, erased: Erased) -> Evidence:
    gone = {each.name: each for each in evidence.members if erased.is_member(each.name, evidence.end)}
    users = Counter(keyword for each in gone.values() for keyword in each.keywords)
    return replace(
        evidence,
        messages=evidence.messages - sum(each.messages for each in gone.values()),
        with_keywords=evidence.with_keywords - sum(each.with_keywords for each in gone.values()),
        keywords=[replace(each, members=each.members - users[each.keyword]) for each in evidence.keywords],
        members=[each for each in evidence.members if each.name not in gone],
        samples=[each for each in evidence.samples if not _is_theirs(each, evidence.end, erased)],
        renamed=evidence.renamed - sum(each.is_renamed for each in gone.values()),
    )
