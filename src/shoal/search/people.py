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

    async def including(self, names: Set[str]) -> RangeNames:
        """With the aliases of these names, and of all that were asked for before."""
        if names and not self.are_unread:
            try:
                said = (await self._survey.including(names, with_messages=False)).said
                self.speeches = [(each.name, each.ts) for each in said]
            except RetryLater as error:
                self._do_without(error)
        return RangeNames(NameTable(list(self._survey.aliases)), self._scope, self._settings, self.speeches)

    async def names_of(self, people: Set[str]) -> tuple[set[str], set[str]]:
        """Their names, and those with the names of whoever else has held one. The survey must go both ways.

        A line that was said just as a name changed hands may turn out to be the other holder's.
        """
        survey, own = self._survey, set(map(founding_name, people))
        try:
            holders = await survey.including(own, with_messages=False)
            for person in people:
                name = founding_name(person)
                for who in {holders.called(person, self._scope.end), holders.founder_at(name, self._scope.end)}:
                    await survey.names_of(who)
                holders = await survey.including(own, with_messages=False)
                own |= holders.names_of(holders.called(person, self._scope.end))
            wider = own.union(*(holders.names_of(spell.who) for name in own for spell in holders.spells(name)))
        except RetryLater as error:
            self._do_without(error)
            return own, own
        return own, wider

    def _do_without(self, error: RetryLater) -> None:
        if not self._allow_missing:
            raise error
        self.are_unread = True

    async def behind(self, speakers: Iterable[NameInUse]) -> dict[NameInUse, str]:
        people = {each: each.name for each in speakers}
        if aliased := [each for each in people if each.spell]:
            names = await self.including({each.name for each in aliased})
            people.update(zip(aliased, await asyncio.to_thread(names.people, aliased), strict=True))
        return people
