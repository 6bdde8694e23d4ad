"""One verdict on many groups. An analyst is first shown its reach, and it then covers just those people."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Annotated

import msgspec

from shoal.casework.decisions import Author, BadDecision, Conflict, Decisions, Finding, NewVerdict, Reason
from shoal.casework.keeping import Keeping
from shoal.casework.queue.answers import BulkOutcome, VerdictReach
from shoal.casework.queue.listing import GroupQueue
from shoal.casework.verdicts.answers import GroupReached, GroupSeen
from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.deciding import ChangeAsked, Found
from shoal.casework.verdicts.drafting import Roll
from shoal.casework.verdicts.reach import reach_of
from shoal.casework.verdicts.store import UPGRADING, VerdictStore
from shoal.refresh.archive.restored import SameGroups
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import few_at_a_time

MOST_GROUPS = 50  # so that the audit log has every id
AT_ONCE = 4


class BulkVerdict(msgspec.Struct, forbid_unknown_fields=True):
    verdict: Finding
    reason: Reason
    groups: Annotated[list[GroupSeen], msgspec.Meta(min_length=1, max_length=MOST_GROUPS)]
    by: Author = ""

    def __post_init__(self) -> None:
        NewVerdict(self.verdict, self.reason)


def _known(id: str, found: Found | None) -> Found:
    if found is None:
        raise BadDecision(f"no retained version or kept case has a group {id}")
    return found


class BulkRuling:
    def __init__(self, keeping: Keeping, verdicts: VerdictStore, decisions: Decisions, queue: GroupQueue) -> None:
        self._keeping, self._verdicts, self._decisions, self._queue = keeping, verdicts, decisions, queue

    async def reach(
        self, ids: Sequence[str], find: Callable[[str], Awaitable[Found | None]] | None = None
    ) -> VerdictReach:
        """Each group as `find` gives it, or else as its newest range shows it."""
        allowlist, claims = await asyncio.gather(self._decisions.allowlist(), self._queue.claims.read())
        long_members = await self._queue.long_members(ids)

        def reached(id: str, found: Found, book: Book, same: SameGroups) -> GroupReached:
            reach = reach_of(book, id, Roll(book, book.label_of(id, same), *found), allowlist)
            reach.assignee = claim.by if (claim := claims.get(same.current(id))) else None
            reach.long_members = sorted(long_members.get(same.current(id), set()).difference(found[1].members))
            return reach

        async def one(id: str) -> GroupReached:
            found = _known(id, await (find or self._keeping.meant_by)(id))
            return await self._verdicts.read(partial(reached, id, found))

        groups = sorted(await few_at_a_time(one, set(ids), AT_ONCE), key=lambda each: ids.index(each.id))
        return await asyncio.to_thread(VerdictReach.of, groups)

    async def rule(self, asked: BulkVerdict, by: str) -> BulkOutcome:
        """A group is refused by itself, if a colleague has claimed it or ruled on it, or its members have changed."""
        ended, verdict = self._verdicts.erasures_ended, NewVerdict(asked.verdict, asked.reason, asked.by)
        if not await self._verdicts.is_imported():
            raise RetryLater(UPGRADING)
        current_ids = await self._verdicts.read(lambda _, same: {it.id: same.current(it.id) for it in asked.groups})
        claims = await self._queue.claims.read()

        async def rule(shown: GroupSeen) -> None:
            found = await self._keeping.in_version(shown.version, shown.id) if shown.version else None
            found = found or _known(shown.id, await self._keeping.after_expiry(shown.id))
            if (claim := claims.get(current_ids[shown.id])) and claim.by != by:
                raise Conflict(f"{claim.by} has claimed it")
            change = ChangeAsked(shown.id, by, ended, shown.seen, reach=shown.fingerprint)
            await self._keeping.rule(change, verdict, found, waits_for_case=False)

        async def refusal(shown: GroupSeen) -> tuple[str, str | None]:
            try:
                await rule(shown)
            except (Conflict, BadDecision, RetryLater) as error:
                return shown.id, str(error).removeprefix("nothing was changed: ")
            return shown.id, None

        refusals = dict(await few_at_a_time(refusal, {each.id: each for each in asked.groups}.values(), AT_ONCE))
        await self._queue.claims.release(ruled := [id for id, why in refusals.items() if not why])
        return BulkOutcome(ruled, {id: why for id, why in refusals.items() if why})
