"""One verdict on many groups. An analyst is first shown its reach, and it then covers just those people."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Annotated

import msgspec
import xxhash

from shoal.casework.case_store import CaseStore
from shoal.casework.decisions import Author, BadDecision, Conflict, Decisions, Finding, NewVerdict, Reason
from shoal.casework.keeping import Found, Keeping
from shoal.casework.member_list import Lineup
from shoal.casework.member_lists import MemberLists
from shoal.casework.queue.claims import Claims
from shoal.casework.report import Report
from shoal.casework.scope import KeptOut, members_shown
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import few_at_a_time, or_none

MOST_GROUPS = 50  # so that the audit log has every id
AT_ONCE = 4
GROUP_ID = "g-[0-9a-f]{1,32}"
GroupId = Annotated[str, msgspec.Meta(pattern=f"^{GROUP_ID}$")]


class GroupSeen(msgspec.Struct):
    """The version in which a group was shown, or null for its kept case, and the revision of its verdicts then.

    `fingerprint` changes with the members whom a verdict would cover.
    """

    id: GroupId
    version: Annotated[int, msgspec.Meta(ge=1, lt=10**12)] | None
    seen: int
    fingerprint: Annotated[str, msgspec.Meta(max_length=32)]


class GroupReached(GroupSeen):
    """A verdict would cover its `members`, and still leave out the `excepted`, whom its last verdict did.

    Its standing `verdict` also covers the `others`. Giving it again keeps them, and any other releases them.
    """

    members: list[str]
    excepted: list[str]
    keywords: list[str]
    verdict: Finding | None
    assignee: str | None
    others: list[str] = []

    def as_seen(self) -> GroupSeen:
        return GroupSeen(self.id, self.version, self.seen, self.fingerprint)


class VerdictReach(msgspec.Struct):
    """Whom one verdict on these groups would cover. Somebody who is in several counts once among the `people`."""

    groups: list[GroupReached]
    people: int

    @classmethod
    def of(cls, groups: list[GroupReached]) -> "VerdictReach":
        return cls(groups, len({name for group in groups for name in group.members}))


class BulkVerdict(msgspec.Struct, forbid_unknown_fields=True):
    verdict: Finding
    reason: Reason
    groups: Annotated[list[GroupSeen], msgspec.Meta(min_length=1, max_length=MOST_GROUPS)]
    by: Author = ""

    def __post_init__(self) -> None:
        NewVerdict(self.verdict, self.reason)


class BulkOutcome(msgspec.Struct):
    """The groups that were `ruled` on, and why each of the others was `refused`."""

    ruled: list[str]
    refused: dict[str, str]


def _known(id: str, found: Found | None) -> Found:
    if found is None:
        raise BadDecision(f"no retained version or kept case has a group {id}")
    return found


class BulkRuling:
    def __init__(
        self, keeping: Keeping, decisions: Decisions, member_lists: MemberLists, cases: CaseStore, claims: Claims
    ) -> None:
        self._keeping, self._decisions, self._member_lists = keeping, decisions, member_lists
        self._cases, self._claims = cases, claims

    async def reach(
        self, ids: Sequence[str], find: Callable[[str], Awaitable[Found | None]] | None = None
    ) -> VerdictReach:
        """Each group as `find` gives it, or else as its newest range shows it."""
        reached = await self._reacher(ids)

        async def one(id: str) -> GroupReached:
            return (await reached(id, _known(id, await (find or self._keeping.meant_by)(id))))[0]

        groups = sorted(await few_at_a_time(one, set(ids), AT_ONCE), key=lambda each: ids.index(each.id))
        return await asyncio.to_thread(VerdictReach.of, groups)

    async def rule(self, asked: BulkVerdict, by: str) -> BulkOutcome:
        """A group is refused by itself, if a colleague has claimed it or ruled on it, or its members have changed."""
        ended, reached = self._cases.erasures_ended, await self._reacher([each.id for each in asked.groups])

        async def rule(shown: GroupSeen) -> None:
            found = await self._keeping.in_version(shown.version, shown.id) if shown.version else None
            now, nearby = await reached(
                shown.id, found := found or _known(shown.id, await self._keeping.after_expiry(shown.id))
            )
            if now.assignee not in (None, by):
                raise Conflict(f"{now.assignee} has claimed it")
            if now.fingerprint != shown.fingerprint:
                raise Conflict("its members have changed since they were shown")
            verdict = NewVerdict(
                asked.verdict, asked.reason, asked.by, now.excepted, [*now.members, *now.excepted], now.members
            )
            await self._keeping.rule(
                shown.id, verdict, found, by, shown.seen, ended, waits_for_case=False, nearby=nearby
            )

        async def refusal(shown: GroupSeen) -> tuple[str, str | None]:
            try:
                await rule(shown)
            except (Conflict, BadDecision, RetryLater) as error:
                return shown.id, str(error).removeprefix("nothing was changed: ")
            return shown.id, None

        refusals = dict(await few_at_a_time(refusal, {each.id: each for each in asked.groups}.values(), AT_ONCE))
        await self._claims.release(ruled := [id for id, why in refusals.items() if not why])
        return BulkOutcome(ruled, {id: why for id, why in refusals.items() if why})

    async def _reacher(self, ids: Sequence[str]) -> Callable[[str, Found], Awaitable[tuple[GroupReached, KeptOut]]]:
        verdicts = {each.group: each for each in await self._decisions.verdicts_of(ids)}
        with_exceptions = await self._keeping.bystanders.with_exceptions()
        allowlist, claims, find = await asyncio.gather(
            self._decisions.allowlist(), self._claims.read(), self._member_lists.finder(ids)
        )

        async def reached(id: str, found: Found) -> tuple[GroupReached, KeptOut]:
            (result, group), own = found, verdicts[id]
            ruling, claim = own.standing, claims.get(own.current_id)
            last, member_list = own.last_given, None
            if last and last.has_exceptions:
                member_list = await find(own.current_id, last)
            elif ruling:
                member_list = await or_none(find(own.current_id, ruling))
            nearby = await self._keeping.bystanders.among(result, group, own, with_exceptions)

            def described() -> GroupReached:
                shown = set(members_shown(result, group, allowlist))
                lineup = Lineup.in_result(result, group)
                left_out = nearby.names.union(member_list.cover(lineup).excepted if member_list else ())
                covered = (
                    [each for each in member_list.people if not each.is_excepted] if member_list and ruling else []
                )
                members, excepted = sorted(shown.difference(left_out)), sorted(shown.intersection(left_out))
                return GroupReached(
                    id=id,
                    version=None if isinstance(result, Report) else result.version,
                    seen=own.revision,
                    fingerprint=xxhash.xxh3_64_hexdigest(msgspec.json.encode([result.end, members])),
                    members=members,
                    excepted=excepted,
                    keywords=group.keywords,
                    verdict=ruling.verdict if ruling else None,
                    assignee=claim.by if claim else None,
                    others=sorted({each.name for each in covered if shown.isdisjoint(lineup.names_of(each))}),
                )

            return await asyncio.to_thread(described), nearby

        return reached
