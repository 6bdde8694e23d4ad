"""Drops a group's older cases, unless one has the only evidence against somebody.

It does not ask who is covered just now, since an undo or an inclusion can change that long after the messages expire.
"""

import asyncio
from collections.abc import Container

from shoal.casework.case import CaseFile
from shoal.casework.case_store import CasePointer, CaseStore

NEWEST_KEPT = 19
LOOKED_AT = 3  # of the cases just before those, since several may have been added at once

Proof = tuple[str, float, bool]


def proofs_in(case: CaseFile) -> set[Proof]:
    """Each member, by their name and since when it was theirs. They are in it again, with True, if messages are."""
    since, speakers = case.report.held_since, {each.user for each in case.messages or ()}
    members = case.report.groups[0].members
    return {(name, since.get(name, 0.0), spoke) for name in members for spoke in (False, name in speakers)}


async def make_way(store: CaseStore, group: str, ruled_on: Container[int | None]) -> None:
    """The first case stays, and so do the newest. Only those stand in for another, so two calls cannot undo each other.

    The case of a version that was not `ruled_on` is for newcomers. It may be replaced, so it stands in for none.
    """

    async def proofs(pointer: CasePointer) -> set[Proof]:
        return await asyncio.to_thread(proofs_in, await store.read(pointer))

    own = sorted(await store.listed([group]), key=lambda each: each[0].number)
    lacking = [(pointer, await proofs(pointer)) for pointer, _ in own[1:-NEWEST_KEPT][-LOOKED_AT:]]
    for witness, kept in (*own[:1], *own[-NEWEST_KEPT:]):
        if any(left for _, left in lacking) and (kept.version is None or kept.version in ruled_on):
            shown = await proofs(witness)
            lacking = [(pointer, left - shown) for pointer, left in lacking]
    for pointer in (pointer for pointer, left in lacking if not left):
        await store.forget_one(pointer)
