"""Finds the messages of erased people that were saved as a stranger's, before a late rename told whose they are.

They were acknowledged, and no relay's alias may destroy what was. So status asks an admin to erase them.
"""

import math
from collections.abc import Callable, Hashable

import msgspec

from shoal.casework.speakers import message_count
from shoal.casework.survey import Survey
from shoal.erasure.late_names import read_late_names
from shoal.identity.holders import Identity
from shoal.ledger.interface import Ledger
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import DUE

LEFTOVERS = "leftovers"


class Leftover(msgspec.Struct):
    """So many `messages` from before an erasure now count as its `stand_in`'s. The newest has the time `through`.

    If it `is_in_doubt`, they still count as somebody else's, who shares a name with the person in a restored backup.
    """

    stand_in: str
    messages: int
    through: float
    is_in_doubt: bool = False


async def read_leftovers(ledger: Ledger, calendar: Calendar) -> list[Leftover]:
    """Those that have not expired."""
    entry = await ledger.get(LEFTOVERS) if calendar.erased else None
    found = msgspec.json.decode(entry.value, type=list[Leftover]) if entry else []
    told, erasures = {each.stand_in for each in found}, calendar.erased.each
    for erasure in (each for each in erasures if each.stand_in not in told):
        for name, (messages, ts) in erasure.in_doubt.items():
            if not any(each.held(name, ts) for each in erasures):
                found.append(Leftover(erasure.stand_in, messages, ts, is_in_doubt=True))
    return [each for each in found if calendar.settings.slot(each.through) >= calendar.page.kept.oldest]


class LeftoverSearch:
    def __init__(self, calendar: Calendar, ledger: Ledger, new_survey: Callable[[], Survey]) -> None:
        self._calendar, self._ledger, self._new_survey = calendar, ledger, new_survey
        self._state: Hashable = None
        self._changed_in, self._due = 0, 0  # closed slots

    async def look(self) -> None:
        """Whenever the late names or the erasures change, and then ever more seldom, since it reads whole lanes."""
        page = self._calendar.page
        if not self._calendar.erased:
            return
        late = frozenset(await read_late_names(self._ledger))
        if (state := (late, page.erasure_step)) != self._state:
            self._state, self._changed_in, self._due = state, page.closed, page.closed
        if page.closed >= self._due:
            entry, value = await self._ledger.get(LEFTOVERS), msgspec.json.encode(await self._found(late))
            if value != (entry.value if entry else b"[]"):
                await self._ledger.swap(LEFTOVERS, entry.revision if entry else 0, value)
            self._due = 2 * page.closed - self._changed_in + 1

    async def _found(self, late: frozenset[int]) -> list[Leftover]:
        if not (late or await self._ledger.get(DUE)):  # a backup's aliases are as late ones to a later erasure
            return []
        erasures, survey, found = self._calendar.erased.each, self._new_survey(), list[Leftover]()
        holders = await survey.including({each.stand_in for each in erasures}, with_messages=False)
        for erasure in erasures:
            who = Identity(erasure.stand_in, -math.inf, math.inf)
            if holders.givings_to(who):
                old = [each for each in (await survey.all_of(who)).said_by(who) if each.ts < erasure.until]
                if old:
                    found.append(Leftover(who.name, message_count(old), max(each.ts for each in old)))
        return found
