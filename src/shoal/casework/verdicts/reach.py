"""Whom a verdict on a group would cover, if it names nobody. No I/O."""

import msgspec
import xxhash
from msgspec.structs import replace

from shoal.casework.decisions import Allowlist
from shoal.casework.report import Report, report_of
from shoal.casework.verdicts.answers import GroupReached
from shoal.casework.verdicts.book import Book, namings_in
from shoal.casework.verdicts.drafting import Roll
from shoal.casework.verdicts.numbers import NOBODY, Numbers
from shoal.detector.findings import Group
from shoal.refresh.result import Result


def members_shown(result: Result, group: Group, allowlist: Allowlist) -> list[str]:
    """A kept case shows whom it showed then. A verdict on a group that the allowlist hides altogether is on all."""
    shown = [] if isinstance(result, Report) else report_of(result, allowlist, (), group.id).groups
    return shown[0].members if shown else group.members


def allowlisted_in(result: Result, group: Group, allowlist: Allowlist) -> list[str]:
    return sorted(allowlist.hidden_in(result).intersection(group.members))


def reach_of(book: Book, id: str, roll: Roll, allowlist: Allowlist) -> GroupReached:
    result, group, standing = roll.result, roll.group, roll.standing
    shown, allowlisted = members_shown(result, group, allowlist), allowlisted_in(result, group, allowlist)
    passed_over = roll.passed_over(shown, standing and replace(standing, excepted=NOBODY))
    members, cover = sorted(set(shown) - {each.name for each in passed_over}), standing.cover if standing else NOBODY
    left_out = {each.name for each in roll.passed_over(members, standing)}
    others = cover - Numbers.of(number for name in shown for number in roll.numbers.get(name, ()))
    namings = (namings_in(standing, book.people[number]) for number in others if standing)
    return GroupReached(
        id=id,
        version=None if isinstance(result, Report) else result.version,
        seen=book.verdicts(id, roll.label).revision,
        fingerprint=xxhash.xxh3_64_hexdigest(msgspec.json.encode([result.end, members, allowlisted])),
        members=members,
        excepted=[each.name for each in passed_over],
        keywords=group.keywords,
        verdict=standing.ruling.verdict if standing else None,
        assignee=None,
        others=sorted({some[0].label.name for some in namings if some}),
        passed_over=passed_over,
        allowlisted=allowlisted,
        adds=sum(not any(number in cover for number in roll.numbers.get(name, ())) for name in {*members} - left_out),
        left_out=sorted(left_out),
    )
