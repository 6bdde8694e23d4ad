"""Who is behind a name, by the aliases that are saved. A result knows only the names used in its own range."""

from collections import defaultdict
from collections.abc import Set

from shoal.casework.excerpts import Excerpts, ReadNames
from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases
from shoal.records.record import Alias
from shoal.refresh.work.reading import Scope
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar


class Names:
    def __init__(self, calendar: Calendar, excerpts: Excerpts) -> None:
        self._calendar, self._excerpts = calendar, excerpts

    async def people_behind(self, names: Set[str]) -> dict[str, list[str]]:
        """For each folded name that is or was an alias in a closed window, the other people who have held it."""
        page = await self._calendar.refresh()
        end, life_s = (page.closed + 1) * page.settings.window_s, page.settings.alias_life_s
        scope = Scope(end, end, end, since=min(end, page.floor * page.settings.window_s))
        aliases, asked, further = list[Alias](), set[str](), set(names)
        while further:
            asked |= further
            aliases += await self._aliases_of(further, scope)
            further = {alias.same_as for alias in aliases} - asked
        known, asked_about = Aliases(aliases, life_s), [each for each in aliases if each.user in names]
        holders = known.people([*asked_about, *known.retakings(end)], Team.solo())
        people = defaultdict[str, set[str]](set)
        for alias in asked_about:
            if (person := known.shown(holders[alias], holders, end)) != alias.user:
                people[alias.user].add(person)
        return {name: sorted(some) for name, some in people.items()}

    async def _aliases_of(self, names: set[str], scope: Scope) -> list[Alias]:
        by_lane = self._calendar.settings.names_by_lane(names, self._calendar.page.alias_floor)
        calls = (ReadNames(lane, scope, [], some, with_messages=False) for lane, some in by_lane.items())
        return [alias for excerpt in await together(map(self._excerpts.ask_crew, calls)) for alias in excerpt.aliases]
