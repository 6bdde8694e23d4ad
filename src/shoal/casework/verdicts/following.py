"""Follows the renames of everybody whom a decision has named. An alias expires, and their number must outlast it."""

import asyncio
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from shoal.casework.member_list import Lineup
from shoal.casework.names import Names
from shoal.casework.verdicts.book import Book
from shoal.casework.verdicts.log import Appending
from shoal.casework.verdicts.people import TableDraft
from shoal.casework.verdicts.store import VerdictStore, Writing
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.result import Result
from shoal.refresh.service import Results
from shoal.runtime.tasks import keep_trying, or_none

PAUSE_S, LONGEST_PAUSE_S = 0.5, 60.0
MOST_VERSIONS = 32  # of each series, when this node takes over
ALL_ALIASES_EVERY_S = 3600  # for the late ones


class Following:
    """It runs on the node that files versions, after each version and each decision.

    The aliases tell of a rename whether or not the person is in a group. A reissue tells whose the messages of a ruled
    range turned out to be.
    """

    def __init__(self, store: VerdictStore, results: Results, names: Names) -> None:
        self._store, self._names, self._archive, self._filing = store, names, results.archive, results.filing
        self._versions = set[int]()  # those of the newest that have been gone through
        self._people = self._through = self._all_through = 0

    async def keep_up(self) -> None:
        seen = 0
        while True:
            await self._filing.caught_up.after(seen)
            seen = self._filing.caught_up.count
            await keep_trying(self._follow, "follow the renames of ruled people", LONGEST_PAUSE_S)
            await asyncio.sleep(PAUSE_S)

    async def _follow(self) -> None:
        """Reading the book also has the log learn of a restore and of joined ids, so that their events are sent."""
        if self._store.earlier and not await self._store.is_imported():
            await self._store.earlier.tell_of_erasures()
            return
        ended, head = self._store.erasures_ended, await self._archive.fresh_head()
        people = await self._store.read(lambda book, _: book.people.people)
        newest = {*head.newest(MOST_VERSIONS), *self._archive.long.head.newest(MOST_VERSIONS)}
        for version in sorted(newest - self._versions) if people else ():
            if (result := await self._archive.result(version)) is None:
                newest.remove(version)  # it is tried again
            else:
                await self._learn(await self._store.read(partial(_renamed_in, result)), ended)
        self._versions = newest
        is_for_all = people > self._people or head.done >= self._all_through + ALL_ALIASES_EVERY_S
        if people and (is_for_all or head.done > self._through):
            hashes = await self._store.read(lambda book, _: book.people.name_hashes())
            if (lineup := await or_none(self._names.renames(hashes, 0 if is_for_all else self._through))) is not None:
                await self._learn([lineup], ended)
                self._people, self._through = people, head.done
                self._all_through = head.done if is_for_all else self._all_through

    async def _learn(self, lineups: Sequence[Lineup], ended: int) -> None:
        if any(each.labels for each in lineups):
            await self._store.write(partial(_with_names_in, lineups), ended)


def _renamed_in(result: Result, book: Book, _: SameGroups) -> list[Lineup]:
    """Of each group's members who may have a name that the table has yet to learn."""
    taken, others = book.people.taken_names, result.other_names
    groups = (
        replace(it, members=[name for name in it.members if name in others or name in taken]) for it in result.groups
    )
    return [Lineup.in_result(result, each) for each in groups if each.members]


def _with_names_in(lineups: Sequence[Lineup], writing: Writing) -> Appending[None]:
    draft = TableDraft(writing.book.people)
    for lineup in lineups:
        for name, numbers in sorted(writing.book.identify(lineup).items()):
            for number in () if writing.erased.is_member(name, lineup.end) else numbers:
                draft.put(draft[number].knowing(lineup.labels[name]))
    return writing.appending(None, None, draft) if draft.changed else Appending(None)
