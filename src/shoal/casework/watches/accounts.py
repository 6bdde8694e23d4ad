"""Follows a watched person's names. Aliases expire long before a watch does, so it holds the names itself."""

import asyncio
import math
from collections.abc import Callable, Iterable, Sequence

from msgspec.structs import replace

from shoal.casework.decisions import BadDecision, Conflict
from shoal.casework.names import Names
from shoal.casework.survey import Survey, retained_since
from shoal.casework.verdicts.answers import PersonAsked
from shoal.casework.verdicts.deciding import Deciding, NobodyKnown
from shoal.casework.verdicts.people import NamedPerson
from shoal.casework.verdicts.store import VerdictStore
from shoal.casework.watches.watch import HeldName, TextWatch
from shoal.identity.holders import Identity, NameHolders
from shoal.identity.names import founding_name, held_until
from shoal.refresh.archive.continuity import NameNote
from shoal.windows.calendar import Calendar

MOST_NAMES = 20  # of one person, the newest


def followed(
    names: Sequence[HeldName], holders: NameHolders, floor: float
) -> tuple[tuple[HeldName, ...], Iterable[Identity]]:
    """One person's names by the aliases from `floor` on, and whom results take them for.

    When an alias lapses, results take whoever goes on under that name for a new person. Nobody has freed it, though.
    """
    live = [each for each in names if each.end is None or each.end > floor]
    since, before = {holders.at(each.name, max(each.start, floor)): -math.inf for each in live}, None
    stretches = list[tuple[str, float, float]]()
    while before != since:
        before, stretches = dict(since), []
        for name in sorted({name for who in before for name in holders.names_of(who)}):
            changes, is_theirs = {link.ts for link, _ in holders.links(name)}, False
            for start, end, who in holders.during(name, floor, math.inf):
                was_theirs = is_theirs
                if is_theirs := start >= since.get(who, math.inf) or (was_theirs and start not in changes):
                    since.setdefault(who, start)
                    stretches.append((name, stretches.pop()[1] if was_theirs else start, end))

    def held(name: str, start: float, end: float) -> HeldName:
        known = (each.start for each in live if each.name == name and start <= max(each.start, floor) < end)
        return HeldName(name, min(known, default=max(start, floor)), None if end == math.inf else end)

    newest = sorted(stretches, key=lambda each: (each[2], each[1], each[0]))[-MOST_NAMES:]
    return tuple(held(*each) for each in newest), since


class WatchedAccounts:
    def __init__(
        self,
        calendar: Calendar,
        names: Names,
        survey: Callable[[], Survey],
        verdicts: VerdictStore,
        deciding: Deciding,
    ) -> None:
        self._calendar, self._names, self._survey = calendar, names, survey
        self._verdicts, self._deciding = verdicts, deciding

    async def follow(self, watches: Sequence[TextWatch]) -> dict[str, tuple[HeldName, ...]]:
        """The names of those watches whose names have changed, by their ids."""
        old = {each.id: each.names for each in watches if each.names}
        new, _ = await self._followed(list(old.values())) if old else ([], None)
        return {id: names for id, names in zip(old, new, strict=True) if names != old[id]}

    async def _followed(self, people: Sequence[Sequence[HeldName]]) -> tuple[list[tuple[HeldName, ...]], NameHolders]:
        """Aliases that expire while they are read would seem never to have been, and a freed name theirs again."""
        _, floor = retained_since(self._calendar)
        holders = await self._names.with_every_name(
            {each.name for names in people for each in names},
            lambda known: [who for names in people for who in followed(names, known, floor)[1]],
        )
        await self._calendar.refresh()
        if retained_since(self._calendar)[1] != floor:
            return await self._followed(people)
        return await asyncio.to_thread(lambda: [followed(names, holders, floor)[0] for names in people]), holders

    async def with_person(self, watch: TextWatch, typed: str, at: float | None) -> TextWatch:
        """Somebody whose messages have expired is still known if a decision has named them."""
        name, now = self._calendar.settings.as_shown(typed), watch.since
        if first := await self._first_name(name, at and min(math.nextafter(at, 0), now)):
            (names,), holders = await self._followed([[first]])
            who = holders.at(first.name, first.start)
            user, ruled = holders.shown(who), await self._ruled_on(holders, who, [it.name for it in names], now)
        else:
            asked, names, user = PersonAsked(name=typed), (), name
            try:
                ruled = [
                    await self._verdicts.read(lambda book, _: self._deciding.person_meant(book, asked, as_one=True))
                ]
            except NobodyKnown:
                raise BadDecision(f'nobody called "{typed}" has a retained message or a verdict') from None
        earlier = [HeldName(each, now) for person in ruled for each in await self._still_held(person, now)]
        (names,), _ = await self._followed([[*names, *earlier]])
        if not (watch := replace(watch, user=user, names=names)).names_now:
            raise BadDecision(f'"{user}" has given up every name, so nothing can be known to be theirs')
        return watch

    async def _first_name(self, name: str, at: float | None) -> HeldName | None:
        """With a time at which it was theirs, unless no retained record shows that."""
        if (ts := held_until(name) or at) is not None:
            known = await self._survey().including({founding := founding_name(name)})
            is_known = ts >= retained_since(self._calendar)[1] and known.at(founding, ts) in known.of(founding)
            return HeldName(founding, ts) if is_known else None
        held = (await self._survey().including({name})).of(name)
        if held and (holders := (await self._names.holders_of({name})).get(name)) and holders.has_passed:
            each = " or ".join(sorted(f'"{it.shown}"' for it in holders.people))
            raise Conflict(f'"{name}" has had more than one holder. Give {each}, with a time `at` which they had it')
        return HeldName(name, min(held.values())) if held else None

    async def _ruled_on(self, holders: NameHolders, who: Identity, names: list[str], now: int) -> list[NamedPerson]:
        note = NameNote(max(who.since, 0.0), tuple(name for name in names if name != who.name))
        lineup = await self._names.lineup_of({holders.shown(who): note}, now)
        return await self._verdicts.read(
            lambda book, _: [book.people[each] for some in book.identify(lineup).values() for each in some]
        )

    async def _still_held(self, person: NamedPerson, now: int) -> list[str]:
        """Those of a ruled person's names under which a verdict would take the speaker for them."""
        holders, held = await self._survey().including(person.names, with_messages=False), list[str]()
        for name in sorted(person.names):
            ruled = await self._ruled_on(holders, holders.at(name, now), [name], now)
            held += [name] * any(each.number == person.number for each in ruled)
        return held
