"""Who is working on which group. All claims are in one entry of the ledger, so of two at once only one succeeds."""

from collections.abc import Callable, Iterable, Sequence
from typing import Literal

import msgspec

from shoal.casework.decisions import BadDecision, Conflict
from shoal.ledger.interface import Ledger
from shoal.ledger.repeats import noting_call
from shoal.refresh.archive.restored import RestoredIds

CLAIMS = "claims"
CLAIM_S = 12 * 3600  # longer than a shift, so a claim lapses only if it was forgotten
MOST_CLAIMS = 5000


class GroupClaim(msgspec.Struct, frozen=True):
    """`by` is a token's name, and `at` is in epoch seconds."""

    by: str
    at: int


class _StoredClaims(msgspec.Struct):
    groups: dict[str, GroupClaim]
    format: Literal[1] = 1


Claimed = dict[str, GroupClaim]


class Claims:
    """Each method returns the claims that hold, by their groups' current ids."""

    def __init__(self, ledger: Ledger, restored: RestoredIds, wall: Callable[[], float]) -> None:
        self._ledger, self._restored, self._wall = ledger, restored, wall

    async def read(self) -> Claimed:
        return (await self._read())[0]

    async def claim(
        self, groups: Sequence[str], by: str, *, take_over: bool = False, call: str | None = None
    ) -> Claimed:
        """All of them or none. Raises Conflict if a colleague has one, unless that is to be taken over."""

        def with_them(old: Claimed) -> Claimed:
            if not take_over:
                _refuse_colleagues(old, groups, by)
            if len(new := old | dict.fromkeys(groups, GroupClaim(by, int(self._wall())))) > MOST_CLAIMS:
                raise BadDecision(f"nothing was changed: at most {MOST_CLAIMS:,} groups can be claimed at a time")
            return new

        return await self._change(with_them, call)

    async def release(self, groups: Sequence[str], by: str | None = None, call: str | None = None) -> Claimed:
        """With `by`, it raises Conflict if a colleague has one."""
        ids = set(map((await self._restored.read()).current, groups))

        def without_them(old: Claimed) -> Claimed:
            if by is not None:
                _refuse_colleagues(old, sorted(ids), by)
            return {id: claim for id, claim in old.items() if id not in ids}

        return await self._change(without_them, call)

    async def _change(self, change: Callable[[Claimed], Claimed], call: str | None) -> Claimed:
        while True:
            old, revision = await self._read()
            if (also := await noting_call(self._ledger, CLAIMS, call)) is None:
                return old
            value = msgspec.json.encode(_StoredClaims(new := change(old)))
            if (new == old and not also) or await self._ledger.swap(CLAIMS, revision, value, also):
                return new

    async def _read(self) -> tuple[Claimed, int]:
        if (entry := await self._ledger.get(CLAIMS)) is None:
            return {}, 0
        stored, same = msgspec.json.decode(entry.value, type=_StoredClaims).groups, await self._restored.read()
        lapsed = self._wall() - CLAIM_S
        first_last = sorted(
            stored.items(), key=lambda each: -each[1].at
        )  # if two ids are joined, the first claim holds
        return {same.current(id): claim for id, claim in first_last if claim.at > lapsed}, entry.revision


def _refuse_colleagues(claimed: Claimed, groups: Iterable[str], by: str) -> None:
    if id := next((id for id in groups if id in claimed and claimed[id].by != by), None):
        raise Conflict(f"nothing was changed: {claimed[id].by} has claimed {id}")
