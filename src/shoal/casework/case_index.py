"""Adds the names in kept cases and member lists to the index, so that a search for one need not read them all."""

import asyncio
from collections.abc import Iterable
from functools import partial

from shoal.casework.case import CaseFile
from shoal.casework.case_store import CasePointer, CaseStore
from shoal.casework.member_list import MemberList
from shoal.refresh.groups.files import GroupFiles
from shoal.refresh.groups.filing import Filing
from shoal.refresh.groups.hashes import ShortHashes, hashes_of
from shoal.refresh.groups.index import names_in_result, place_of_case
from shoal.refresh.groups.record import with_founding_names
from shoal.runtime.tasks import keep_trying, or_none

MOST_A_CHANGE = 128
PAUSE_S, LONGEST_PAUSE_S = 2.0, 60.0


async def keep_indexing(store: CaseStore, filing: Filing) -> None:
    """On the node that files versions, after it has done so."""
    seen, index_some = 0, partial(filing.index, partial(_unindexed, store))
    while True:
        await filing.caught_up.after(seen)
        await asyncio.sleep(PAUSE_S)  # a case follows its verdict
        seen = filing.caught_up.count
        while filing.is_ours and await keep_trying(index_some, "index the kept cases", LONGEST_PAUSE_S):
            pass


async def _unindexed(store: CaseStore, files: GroupFiles, with_stale: bool) -> dict[int, ShortHashes]:
    """The terms of the first few that can be read, by their places. One that has been forgotten has none."""
    numbers, terms = range(1, await store.last_number() + 1), dict[int, ShortHashes]()
    wanted = await asyncio.to_thread(lambda: {each for each in numbers if files.wants(place_of_case(each), with_stale)})
    for pointer in sorted(await store.numbered(wanted), key=lambda each: each.number):
        if (names := await or_none(_names_in(store, pointer))) is not None:
            terms[place_of_case(pointer.number)] = await asyncio.to_thread(_terms, names)
        if len(terms) == MOST_A_CHANGE:
            break
    return terms


def _terms(names: Iterable[str]) -> ShortHashes:
    return hashes_of(with_founding_names(names))


async def _names_in(store: CaseStore, pointer: CasePointer) -> Iterable[str] | None:
    """None while it is being stored."""
    if pointer.is_segment:  # every node that needs its names has them in its table of people
        return ()
    if not (pointer.case and pointer.holders):
        return None if pointer.case else ()
    return (
        _in_member_list(await store.read_member_list(pointer))
        if pointer.member_list
        else _in_case(await store.read(pointer))
    )


def _in_member_list(member_list: MemberList) -> Iterable[str]:
    for person in member_list.people:
        for label in person.labels:
            yield from (label.name, *label.other_names)


def _in_case(case: CaseFile) -> Iterable[str]:
    yield from names_in_result(case.report)
    yield from (name for each in case.report.hidden or () for name in each.members)
    for said in case.messages or ():
        yield from (said.user, said.name, case.report.name_key(said.nick or said.name))
