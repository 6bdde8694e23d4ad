"""Says who is behind the names in a search, on the node that was asked. A chain of renames may cross any lanes."""

import asyncio
from collections.abc import Iterable, Set

from shoal.casework.survey import Survey
from shoal.identity.name_table import NameTable
from shoal.identity.names import founding_name
from shoal.refresh.work.scope import Scope
from shoal.runtime.network import RetryLater
from shoal.search.counting import RangeNames
from shoal.search.tally import NameInUse
from shoal.windows.settings import Settings


class SearchedPeople:
    """If the aliases cannot be read, it raises RetryLater. With `allow_missing`, it notes that they `are_unread`."""

    def __init__(self, survey: Survey, scope: Scope, settings: Settings, allow_missing: bool) -> None:
        self._survey, self._scope, self._settings, self._allow_missing = survey, scope, settings, allow_missing
        self.are_unread, self.speeches = False, list[tuple[str, float]]()
        self.other_holders = set[str]()  # of the names that `names_of` was asked for

    async def including(self, names: Set[str]) -> RangeNames:
        """With the aliases of these names, and of all that were asked for before."""
        if names and not self.are_unread:
            try:
                said = (await self._survey.including(names, with_messages=False)).said
                self.speeches = [(each.name, each.ts) for each in said]
            except RetryLater:
                if not self._allow_missing:
                    raise
                self.are_unread = True
        return RangeNames(NameTable(list(self._survey.aliases)), self._scope, self._settings, self.speeches)

    async def names_of(self, people: Set[str]) -> tuple[set[str], set[str]]:
        """Their names, and those with the names of whoever else has held one. The survey must go both ways.

        A line that was said just as a name changed hands may turn out to be the other holder's.
        """
        own, asked = set(map(founding_name, people)), set[str]()
        while own != asked:
            holders = await asyncio.to_thread((await self.including(asked := own)).holders)
            own = own | {name for name, person in holders if person in people}
        self.other_holders = {person for name, person in holders if name in people} - people
        others = own | {person for name, person in holders if name in own}
        return own, own | {name for name, person in holders if person in others}

    async def behind(self, speakers: Iterable[NameInUse], scope: Scope | None = None) -> dict[NameInUse, str]:
        """What the search's range calls them, or that of this scope."""
        people = {each: each.name for each in speakers}
        if aliased := [each for each in people if each.spell]:
            table = (await self.including({each.name for each in aliased})).table
            names = RangeNames(table, scope or self._scope, self._settings, self.speeches)
            people.update(zip(aliased, await asyncio.to_thread(names.people, aliased), strict=True))
        return people
