"""Refuses an erased person's messages under a name that a lagging relay has told of only since the erasure.

The ledger lists the names that late aliases may have given them. The list decides only which messages are looked into.
Whose those are is decided by the saved aliases, as it is for a result, so a name's other holders keep theirs.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable, Set
from itertools import islice

import msgspec
import numpy as np

from shoal.casework.speakers import WhoSpoke
from shoal.casework.survey import Survey
from shoal.erasure.late_freeings import free_for_next_holders, next_holders_aliases
from shoal.ledger.interface import Ledger
from shoal.records.parse import Parsed
from shoal.records.record import Alias, Message, Presence, encode, stable_hash
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import Erased, Erasure, aliases_in
from shoal.windows.rows import rows_of

LATE_NAMES = "late-names/"
MOST_NAMES = 20_000  # for one erasure, in 420 kB; the messages under any more are saved as the stand-in's
PATIENCE_S = 10.0

_decode_line = msgspec.msgpack.Decoder(Message | Presence).decode
_decode_names = msgspec.json.Decoder(set[int]).decode


def late_names_key(number: int) -> str:
    return f"{LATE_NAMES}{number:08}"


async def read_late_names(ledger: Ledger) -> set[int]:
    entries = await ledger.scan(LATE_NAMES, LATE_NAMES + "~")
    return set[int]().union(*(_decode_names(entry.value) for entry in entries.values()))


class LateNames:
    def __init__(self, calendar: Calendar, ledger: Ledger, new_survey: Callable[[], Survey]) -> None:
        self._calendar, self._ledger, self._new_survey = calendar, ledger, new_survey

    async def among(self, parsed: Parsed) -> list[int]:
        """The places of the rows to refuse. Only records from before some erasure cost a call to the ledger.

        While it cannot be read whose a message is, it is saved, since a relay that waited would hold up everybody's.
        So is one under a rename that may be a copy. Either has leftovers sought again.
        """
        if not (self._calendar.erased and len(parsed.rows)):
            return []
        if not (erased := self._calendar.erased.after(float(parsed.ts.min()))):
            return []
        by_place, others = aliases_in(parsed.blob, parsed.rows), set[int]()
        for erasure in erased.each:
            others |= await next_holders_aliases(self._ledger, erasure, by_place)
            await free_for_next_holders(self._calendar, self._ledger, erasure, parsed)
        aliases = [each for place, each in by_place.items() if place not in others]
        names = np.array(list(await self._listed(erased, aliases)), np.uint64)
        is_old = parsed.ts < max(each.until for each in erased.each)
        is_in_doubt = (np.isin(~parsed.name_hash, names) & is_old & parsed.is_message).any()
        places = np.flatnonzero(np.isin(parsed.name_hash, names) & is_old & ~parsed.is_alias)
        if said := dict(zip(places.tolist(), map(_decode_line, parsed.only(places).records), strict=True)):
            with contextlib.suppress(RetryLater, TimeoutError, TooLarge):
                async with asyncio.timeout(PATIENCE_S):
                    survey = await self._survey(aliases, erased)
                    holders = await survey.including({each.user for each in said.values()}, with_messages=False)
                others.update(place for place, each in said.items() if _is_erased(each, holders, erased))
                said = {}
        if said or is_in_doubt:
            await self._listed(erased, [], {stable_hash(f"S{self._calendar.page.closed} ")})  # no name ends so
        return [*others]

    async def _listed(self, erased: Erased, aliases: list[Alias], marks: Set[int] = frozenset()) -> set[int]:
        """With the marks, and the names that the aliases add, which are listed before the aliases are saved."""
        key = late_names_key(erased.each[-1].number)
        while True:
            entries = await self._ledger.scan(LATE_NAMES, LATE_NAMES + "~")
            lists = {each: _decode_names(entry.value) for each, entry in entries.items()}
            names, own = set[int]().union(*lists.values()), lists.get(key, set())
            new = _given(aliases, names, erased) | (marks - names)
            if not new or len(own) + len(new) > MOST_NAMES:
                return names
            given = {each.user for each in aliases if stable_hash(each.user) in new}
            onward = await self._onward(given, aliases, erased)
            new.update(islice(onward - names - new, MOST_NAMES - len(own) - len(new)))
            revision = entries[key].revision if key in entries else 0
            if await self._ledger.swap(key, revision, msgspec.json.encode(own | new)):
                return names | new

    async def _onward(self, names: set[str], aliases: list[Alias], erased: Erased) -> set[int]:
        """The names that they went on to from these, by aliases that another relay had sent before."""
        found, asked = set(names), set[str]()
        with contextlib.suppress(RetryLater, TimeoutError, TooLarge):
            async with asyncio.timeout(PATIENCE_S):
                survey = await self._survey(aliases, erased)
                while found != asked:
                    holders = await survey.including(asked := set(found), with_messages=False)
                    given = (each for each in survey.aliases if each.user not in asked and each.same_as in asked)
                    found |= {each.user for each in given if _is_erased(each, holders, erased)}
        return set(map(stable_hash, found))

    async def _survey(self, aliases: list[Alias], erased: Erased) -> Survey:
        """Of the aliases that are saved, and these as they will be."""
        await self._calendar.refresh()
        survey, blob = self._new_survey(), erased.from_blob(b"".join(map(encode, aliases)))
        survey.learn(aliases_in(blob, rows_of(blob)).values() if blob else ())
        return survey


def _is_erased(record: Message | Presence | Alias, holders: WhoSpoke, erased: Erased) -> bool:
    return any(each.is_person(*holders.at(record.user, record.ts)) for each in erased.after(record.ts).each)


def _is_new_rename(alias: Alias, erasure: Erasure) -> bool:
    """One between the same names as a known one may be a wrong clock's copy, which only a later result can tell."""
    names = stable_hash(alias.user), stable_hash(alias.same_as)
    return erasure.is_news(alias) and all((user, same_as) != names for user, _, same_as in erasure.aliases)


def _given(aliases: Iterable[Alias], listed: Set[int], erased: Erased) -> set[int]:
    """The further names that they may give an erased person.

    A rename that may be a copy is listed by its name and time, and by the complement of its name's hash. That refuses
    nothing, but has leftovers sought again, now and whenever a message comes under the name.
    """
    new, until = set[int](), max((each.until for each in erased.each), default=-math.inf)
    for alias in sorted(aliases, key=lambda each: each.ts):
        same_as = stable_hash(alias.same_as)
        is_linked = same_as in listed or same_as in new or any(_is_new_rename(alias, each) for each in erased.each)
        if is_linked and alias.ts < until:
            new.add(stable_hash(alias.user))
        elif alias.user != alias.same_as and any(each.is_news(alias) for each in erased.each):
            new.add(stable_hash(f"T{alias.ts} {alias.user} "))  # no name ends so
            new.add(int(~np.uint64(stable_hash(alias.user))))
    return new - listed
