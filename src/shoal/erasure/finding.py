"""Works out whom a name means, and all that is theirs. It changes nothing."""

import asyncio
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from shoal.casework.excerpts import Excerpts, ReadNames
from shoal.casework.history import History
from shoal.casework.names import all_retained
from shoal.casework.nicks import Nicks
from shoal.casework.search import Term
from shoal.casework.sightings import Sightings
from shoal.erasure.holders import Identity, NameHolders, Utterance
from shoal.identity.names import as_shown, founding_name, held_until
from shoal.records.record import Alias, decode_message, fold, stable_hash, stable_hashes
from shoal.runtime.tasks import together
from shoal.runtime.terminal import some
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import FAR, Erasure

CREW_PATIENCE_S = 30.0  # each node that is asked reads the whole lane
MOST_SIGHTED = 50_000  # of their newest records; 530 kB of the ledger's entry
MOST_NAMED = 5


class SeveralPeople(Exception):
    """An erasure cannot be undone, so it never guesses."""


class _Survey:
    """The aliases and messages of more and more names."""

    def __init__(self, calendar: Calendar, excerpts: Excerpts) -> None:
        self._calendar, self._excerpts, self._scope = calendar, excerpts, all_retained(calendar.page)
        self._aliases, self._said, self._asked = set[Alias](), set[Utterance](), set[str]()

    async def including(self, names: set[str]) -> NameHolders:
        """And every name that their aliases lead to."""
        while further := names - self._asked:
            await self._read(further)
            self._asked |= further
            names = {alias.same_as for alias in self._aliases if alias.user in self._asked}
        life = self._calendar.settings.alias_life
        return await asyncio.to_thread(NameHolders, list(self._aliases), list(self._said), life, self._scope.since)

    async def all_of(self, who: Identity) -> NameHolders:
        holders = await self.including({who.name})
        while not (names := holders.names_of(who)) <= self._asked:
            holders = await self.including(names)
        return holders

    async def _read(self, names: set[str]) -> None:
        """An alias to one of the names may be in any lane. Messages are read only in their own."""
        settings = self._calendar.settings
        own = settings.names_by_lane(names, self._calendar.page.alias_floor)
        calls = (ReadNames(lane, self._scope, [], [*names], lane in own, None, True) for lane in range(settings.lanes))
        for excerpt in await together(self._excerpts.ask_crew(call, CREW_PATIENCE_S) for call in calls):
            self._aliases.update(excerpt.aliases)
            self._said.update(await asyncio.to_thread(_utterances, excerpt.messages))


def _utterances(records: list[bytes]) -> list[Utterance]:
    return [Utterance(each.user, each.ts, fold(each.nick), each.id) for each in map(decode_message, records)]


class Finder:
    def __init__(
        self, calendar: Calendar, excerpts: Excerpts, nicks: Nicks, history: History, sightings: Sightings
    ) -> None:
        self._calendar, self._excerpts, self._nicks = calendar, excerpts, nicks
        self._history, self._sightings = history, sightings

    async def erasure_of(self, typed: str, at: float | None, number: int, now: float) -> Erasure:
        """Of whoever held the name `at` that time, or else of its only holder. Raises SeveralPeople."""
        name, survey = founding_name(shown := as_shown(typed)), _Survey(self._calendar, self._excerpts)
        holders = await survey.including({name})
        if (at := held_until(shown) if at is None else at) is not None:
            who = holders.at(name, at)
        else:
            who = _only(holders.of(name), holders) or await self._behind(name, survey) or holders.at(name, FAR)
        holders = await survey.all_of(who)
        erasure = await asyncio.to_thread(holders.erasure_of, who, {name}, number, now)
        newest = sorted(await asyncio.to_thread(holders.said_by, who), key=lambda each: each.ts)[-MOST_SIGHTED:]
        times = np.array([each.ts for each in newest], np.float64)
        return replace(erasure, sightings=self._sightings.keys_of(stable_hashes(each.name for each in newest), times))

    def earlier_erasure(self, typed: str, at: float | None) -> Erasure | None:
        """One that this request would only repeat. With their aliases gone, it could find somebody else."""
        name, page = stable_hash(founding_name(shown := as_shown(typed))), self._calendar.page
        at = held_until(shown) if at is None else at
        for erasure in reversed(self._calendar.erased.each):
            is_under_way = page.erasure_step < erasure.last_step
            if (is_under_way and name in erasure.own) if at is None else erasure.held(name, at):
                return erasure
        return None

    async def _behind(self, name: str, survey: _Survey) -> Identity | None:
        """Nobody has a record under the name. It may be a nick, or a name that only the results remember."""
        if any(stable_hash(name) in erasure.words for erasure in self._calendar.erased.each):
            return None
        names = await self._nicks.names_showing(name)
        holders = await survey.including(names)
        if people := holders.showing(name):
            return _only(people, holders, is_nick=True)
        members = await self._members_called(name)
        holders = await survey.including(set(map(founding_name, members)))
        people = {holders.at(founding_name(member), held_until(member) or end): end for member, end in members.items()}
        return _only(people, holders, is_nick=True)

    async def _members_called(self, name: str) -> dict[str, float]:
        members, before = dict[str, float](), None
        while True:
            found = await self._history.look_up(Term("user", name), before)
            members |= {match.member: match.result.end for match in found.matches if match.member}
            if name in members or (before := found.next) is None:
                return {} if name in members else members


def _only(people: dict[Identity, float], holders: NameHolders, is_nick: bool = False) -> Identity | None:
    if len(people) < 2:
        return next(iter(people), None)
    described: Iterable[str] = (
        holders.shown(who) if is_nick else f"{holders.shown(who)} at {ts:.3f}"
        for who, ts in sorted(people.items(), key=lambda each: each[1])
    )
    advice = "give the name of the one to erase" if is_nick else "give a time at which it was the one's to erase"
    listed = some(list(described), MOST_NAMED)
    raise SeveralPeople(f"nothing was erased: {len(people)} people have had that name ({listed}); {advice}")
