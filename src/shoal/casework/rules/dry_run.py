"""Tries a rule on the retained groups, before it is made."""

import asyncio
import contextlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from shoal.casework.basis import Basis
from shoal.casework.inquiry import Inquiry
from shoal.casework.keeping import Keeping
from shoal.casework.queue.listing import GroupQueue
from shoal.casework.rules.hiding import conduct_of
from shoal.casework.rules.rule import BenignRule, FittingGroup, RuleDryRun
from shoal.casework.verdicts.store import VerdictStore
from shoal.refresh.groups.record import GroupSummary
from shoal.refresh.queries import NotRetained
from shoal.runtime.tasks import PASSING, few_at_a_time
from shoal.runtime.terminal import counted, some

PATIENCE_S, AT_ONCE = 15.0, 2


class _Candidate(NamedTuple):
    """Its keywords and rooms fit the rule in these `versions`. A version is None once it has expired."""

    group: GroupSummary
    versions: list[int | None]

    @property
    def is_banned(self) -> bool:
        return self.group.verdict == "coordinated"


def _candidates(
    rule: BenignRule, groups: Iterable[GroupSummary], ruled_on: Mapping[str, Basis], oldest: int
) -> list[_Candidate]:
    """A group that was ruled `coordinated` is tried as it was then too, since it may have changed its words."""
    found = list[_Candidate]()
    for group in groups:
        said = [(group.keywords, group.version_from(oldest))]
        said += [(basis.keywords, basis.version)] if (basis := ruled_on.get(group.id)) else []
        if versions := [version for keywords, version in said if rule.may_fit(keywords, group.rooms)]:
            found.append(_Candidate(group, list(dict.fromkeys(versions))))
    return sorted(found, key=lambda each: (not each.is_banned, -each.group.last_seen, each.group.id))


class DryRuns:
    def __init__(self, queue: GroupQueue, verdicts: VerdictStore, keeping: Keeping, inquiry: Inquiry) -> None:
        self._queue, self._verdicts, self._keeping, self._inquiry = queue, verdicts, keeping, inquiry

    async def of(self, rule: BenignRule, notes: list[str]) -> RuleDryRun:
        """The messages are read for as many groups as there is time for, and first for those that are banned."""
        whole, keeps_to = await self._queue.whole(), dict[str, bool | None]()
        banned = [id for id, each in whole.groups.items() if each.verdict == "coordinated"]
        rulings = ((each.group, each.standing) for each in await self._verdicts.verdicts_of(banned))
        ruled_on = {id: ruling.basis for id, ruling in rulings if ruling and ruling.basis}
        candidates = await asyncio.to_thread(_candidates, rule, whole.groups.values(), ruled_on, whole.oldest)

        async def read(each: _Candidate) -> None:
            answers = [await self._keeps_to(rule, each.group.id, version) for version in each.versions]
            keeps_to[each.group.id] = True if any(answers) else None if None in answers else False

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                await few_at_a_time(read, candidates, AT_ONCE)

        def shown(group: GroupSummary) -> FittingGroup:
            place = group.id, group.version_from(whole.oldest), group.last_seen, group.size
            return FittingGroup(*place, group.verdict, group.keywords, group.rooms, keeps_to.get(group.id) is not None)

        hidden = [shown(each.group) for each in candidates if keeps_to.get(each.group.id) is not False]
        escaping = [shown(each.group) for each in candidates if keeps_to.get(each.group.id) is False]
        warnings = list[str]()
        if ids := [each.id for each in hidden if each.verdict == "coordinated"]:
            warnings.append(f"It would have hidden {counted(len(ids), 'group')} ruled coordinated: {some(ids, 5)}.")
        if whole.unread:
            warnings.append(f"{counted(len(whole.unread), 'version')} could not be read, so groups may be lacking.")
        return RuleDryRun(rule, len(whole.groups), hidden, escaping, warnings, notes)

    async def _keeps_to(self, rule: BenignRule, id: str, version: int | None) -> bool | None:
        """None if the group's messages cannot be read."""
        with contextlib.suppress(NotRetained, *PASSING):
            if version and (found := await self._keeping.in_version(version, id)):
                conduct = await conduct_of(self._inquiry, *found)
                return await asyncio.to_thread(conduct.keeps_to, rule, rule.until) if conduct.is_read else None
        return None
