"""Works out whom a name means, and all that is theirs. It changes nothing."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from shoal.casework.service import Casework
from shoal.casework.speakers import Utterance, message_count
from shoal.casework.survey import MOST_SIGHTED, Survey
from shoal.erasure.counting import VersionCounter
from shoal.erasure.extent import joined
from shoal.erasure.mentions import MentionReader
from shoal.erasure.people import People
from shoal.identity.holders import Identity
from shoal.identity.names import founding_name, held_until
from shoal.ledger.interface import Ledger
from shoal.records.record import Alias, fold, stable_hash, stable_hashes
from shoal.refresh.archive.freed import freeings_of
from shoal.refresh.archive.versions import Archive
from shoal.refresh.work.tables import TooLarge
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import FAR, Erasure, Stretch, is_stand_in
from shoal.windows.restores import LastRestore

MOST_NAMED = 50


class InDoubt(Exception):
    """An erasure cannot be undone, so it never guesses."""


class Request(NamedTuple):
    """Whoever held the name `at` that time, or else its only holder."""

    name: str
    at: float | None

    @classmethod
    def of(cls, shown: str, at: float | None) -> "Request":
        return cls(founding_name(shown), held_until(shown) if at is None else at)

    @property
    def hashed(self) -> int:
        return stable_hash(f"{self.at} {self.name}")


class Subject(NamedTuple):
    """`names` are those to look for again afterwards. `spared` people show the name as a nick."""

    erasure: Erasure
    names: set[str]
    spared: int = 0
    nicks_unlisted: int = 0
    still_listed: int = 0


class _Search:
    """One request's knowledge, which grows as it asks about more words."""

    def __init__(self, survey: Survey, reader: MentionReader, ledger: Ledger) -> None:
        self.survey, self._reader, self._ledger = survey, reader, ledger

    async def about(self, words: set[str]) -> People:
        """With the members who share one of the words, and whoever those were in other results."""
        survey, mentions = self.survey, await self._reader.including(words)
        await self._reader.including(
            words := mentions.linked(words | {each.founder for each in mentions.members(words)})
        )
        await survey.including(words := words.union(*(each.words for each in mentions.members(words))))
        await self._reader.including(survey.names)
        noted = (await freeings_of(self._ledger, survey.names)).names
        survey.expired = {Alias(name, ts, name) for name in survey.names for ts in noted.get(stable_hash(name), ())}
        survey.expired |= mentions.freeings(survey.names)
        return People(await survey.including(words), mentions, survey.since, survey.aliases_since)

    async def all_of(self, who: Identity) -> People:
        holders = await self.survey.all_of(who)
        words, known = holders.names_of(who) | {each.nick for each in holders.said_by(who) if each.nick}, set[str]()
        while words != known:
            people, known = await self.about(words), words
            theirs = await asyncio.to_thread(people.mentions_of, who)
            words = words.union(*(each.member.words for each in theirs))
        return people


class Finder:
    def __init__(self, calendar: Calendar, casework: Casework, archive: Archive, ledger: Ledger) -> None:
        self._calendar, self._casework, self._archive, self._ledger = calendar, casework, archive, ledger

    def new_survey(self) -> Survey:
        """Of the windows alone."""
        return Survey(self._calendar, self._casework.excerpts, self._archive.head, both_ways=True)

    async def find(self, asked: Request, number: int, now: float) -> Subject:
        """Raises InDoubt, or RetryLater if something that may name them cannot be read."""
        search = _Search(self.new_survey(), MentionReader(self._archive, self._casework), self._ledger)
        request = asked.hashed
        if (bare := asked.name.strip()) not in ("", asked.name) and not (await search.about({asked.name})).named(
            asked.name
        ):
            asked = asked._replace(name=bare)  # as it was saved; only old records have the spaces
        who, spared = await self._meant(asked, search)
        people, aliases_since = await search.all_of(who), search.survey.aliases_since
        noted = await freeings_of(self._ledger, [who.name])
        doubt = await asyncio.to_thread(lambda: people.doubt(who, asked.name) or people.doubt_of_forgotten(who, noted))
        if asked.at is None and doubt:
            raise InDoubt(f"nothing was erased: {doubt}")
        is_old = asked.at is not None and asked.at < aliases_since < who.until and people.holders.said_by(who)
        if is_old and (doubt or not self._has_aliases_from(asked.at or 0, people)):
            search.survey.learn([Alias(who.name, aliases_since, who.name)])  # it may have changed hands since
            people = await search.all_of(who := who._replace(until=aliases_since))
        last_move = max((search.survey.last_moves.get(name, 0.0) for name in people.holders.names_of(who)), default=0.0)
        now, allowlist = max(now, math.nextafter(last_move, math.inf)), await self._casework.decisions.allowlist()
        erasure = await asyncio.to_thread(people.erasure_of, who, asked.name, number, now, allowlist.accounts)
        names, said = people.holders.names_of(who), await asyncio.to_thread(people.holders.said_by, who)
        newest = sorted(said, key=lambda each: each.ts)[-MOST_SIGHTED:]
        times = np.array([each.saved_at for each in newest], np.float64)
        sightings = self._casework.sightings.keys_of(stable_hashes(each.name for each in newest), times)
        erasure = replace(erasure, sightings=sightings, asked=request)
        counter = VersionCounter(self._archive, self._casework.excerpts, erasure, names, said)
        erasure = replace(erasure, counted=await counter.by_version(search.survey.since))
        unlisted = erasure.unlisted.intersection(map(stable_hash, allowlist.users)).difference(
            erasure.names, erasure.still_listed
        )
        return Subject(erasure, names, spared, len(unlisted), len(erasure.still_listed))

    def _has_aliases_from(self, ts: float, people: People) -> bool:
        """A restore without messages still has them, unless its backup was of an earlier format."""
        return ts >= max(self._calendar.page.alias_floor * self._calendar.settings.window_s, people.older_until)

    async def find_again(self, erasure: Erasure) -> Erasure:
        """For one that a restore has brought along. The backup may link names that the old cluster had forgotten.

        A name may have changed hands between the backup's last alias and the first that the erasure knew. So if that
        found somebody, one name in common is too little. Status then tells of what is left.
        """
        survey, reader = self.new_survey(), MentionReader(self._archive, self._casework)
        names = await survey.spelt(hashes := set(erasure.names)) | await reader.spelt(hashes)
        people = await _Search(survey, reader, self._ledger).about(names)
        backup_end = (await LastRestore(self._ledger).read()).closed_through
        for asked in (Request(name, ts) for name in sorted(names) for ts in people.last_held(name, erasure)):
            with contextlib.suppress(InDoubt, TooLarge):
                more = (await self.find(asked, erasure.number, erasure.until)).erasure
                if erasure.since <= backup_end or erasure.found_nobody or len(hashes.intersection(more.names)) > 1:
                    return joined(erasure, more, backup_end)
                who = people.holders.at(asked.name, asked.at or 0.0)
                erasure = _doubting(erasure, (await survey.all_of(who)).said_by(who))
        is_one_word = not erasure.messages and len(erasure.words) == 1
        return await self._by_nick(erasure, names) if is_one_word and not any(map(people.named, names)) else erasure

    async def _by_nick(self, erasure: Erasure, in_results: set[str]) -> Erasure:
        """What was typed is nobody's name in the backup, so it may be a nick there.

        If a time was given too, only its hash is left, and it may have meant somebody who came after the backup.
        """
        survey = self.new_survey()
        holders = await survey.including(await self._casework.nicks.names_showing(min(erasure.words)))
        for nick in in_results | {each.nick for each in holders.said if stable_hash(each.nick) == erasure.founder}:
            if erasure.found_nobody and erasure.asked == (asked := Request(nick, None)).hashed:
                with contextlib.suppress(InDoubt, TooLarge):
                    return joined(erasure, (await self.find(asked, erasure.number, erasure.until)).erasure, 0)
            for who in {who for who, _ in holders.showing(nick)}:
                erasure = _doubting(erasure, holders.said_by(who))
        return erasure

    async def _meant(self, asked: Request, search: _Search) -> tuple[Identity, int]:
        """A name with no record may be a nick. If an erasure has taken its records, this is a repeat of that."""
        name, at = asked
        people = await search.about({name})
        named, showing = await asyncio.to_thread(people.named, name), dict[Identity, Stretch]()
        if not people.holders.of(name):
            people = await search.about({name, *await self._casework.nicks.names_showing(name)})
            showing = await asyncio.to_thread(people.showing, name)
        is_repeat = any(each.messages and stable_hash(name) in each.own for each in self._calendar.erased.each)
        spared, showing = (len(showing.keys() - named), {}) if is_repeat else (0, showing)
        candidates = {who: first for who, (first, _) in showing.items()} | named

        def meant_at(ts: float) -> set[Identity]:
            return people.at(name, ts) & named.keys() or {who for who, (a, b) in showing.items() if a <= ts <= b}

        meant = set(candidates) if at is None else meant_at(at)
        is_shared = at is None and any(
            self._shared_with_erased(name, who, candidates[who], who in named) for who in meant
        )
        if len(meant) == 1 and not is_shared:
            return meant.pop(), spared
        if not candidates and at is None and (stand_in := await self._stand_in_of(name, search)):
            return stand_in, spared
        if not candidates:
            return people.holders.at(name, FAR if at is None else at), spared
        doubt = f"{len(candidates)} people have had that name"
        if not meant:
            doubt = "nobody is known to have had that name at that time, but at these"
        elif len(meant) == 1:
            doubt = "somebody who has been erased had that name, and so has another"
        raise InDoubt(await asyncio.to_thread(_listing, doubt, candidates, people, meant_at))

    def _shared_with_erased(self, word: str, who: Identity, had_it_at: float, is_name: bool) -> bool:
        """Whether the word was in doubt before an erasure took its other holder, who may well be meant again."""
        earlier = (each for each in self._calendar.erased.each if had_it_at < each.until)
        is_theirs = any(
            stable_hash(word) in each.shared if is_name else stable_hash(fold(word)) in each.words for each in earlier
        )
        return is_theirs and not is_stand_in(who.name)

    async def _stand_in_of(self, name: str, search: _Search) -> Identity | None:
        """Whoever has taken an erased person's place, if messages have come for them since."""
        for erasure in self._calendar.erased.each:
            if stable_hash(name) in erasure.own:
                holders = await search.survey.all_of(who := Identity(name := erasure.stand_in, -math.inf, math.inf))
                if holders.said_by(who):
                    return who
        return None

    def earlier_erasure(self, asked: Request, after: int) -> Erasure | None:
        """One that this request would only repeat, as any since number `after` with the same words would.

        With their aliases gone, it could find somebody else.
        """
        name, at = stable_hash(asked.name), asked.at
        for erasure in reversed(self._calendar.erased.each):
            is_same = erasure.asked == asked.hashed
            if at is None and erasure.number > after and (is_same or name in erasure.own):
                return erasure
            is_theirs = at is not None and not erasure.asked and erasure.held(name, at)  # its entry lacks the request
            if at is not None and at < erasure.until and (is_same or is_theirs):
                return erasure
        return None

    async def has_spoken_since(self, asked: Request, erasure: Erasure) -> bool:
        """Whether the name was still theirs when they were erased, and messages have come for its holder since."""
        if asked.at is None or not erasure.held(stable_hash(asked.name), math.nextafter(erasure.until, 0)):
            return False
        who = (await (survey := self.new_survey()).including({asked.name})).at(asked.name, asked.at)
        return bool((await survey.all_of(who)).said_by(who))

    async def what_is_left(self, found: Subject) -> str | None:
        """Looks again. A range that ends after the erasure may have what they have said since."""
        erasure = found.erasure
        await self._calendar.refresh()
        said = (await (survey := self.new_survey()).including(found.names)).said
        if any(erasure.sighted(stable_hash(each.name), each.saved_at, stable_hash(each.id)) for each in said):
            return "some of their messages"
        if any(map(erasure.made, survey.aliases)):
            return "some of their aliases"
        mentions = await MentionReader(self._archive, self._casework).including(found.names)
        for member, place in mentions.under(found.names):
            if place.end <= erasure.until and erasure.is_member(member.label, place.end):
                return f"their name in version {place.version} or a kept case"
        return None


def _doubting(erasure: Erasure, said: Iterable[Utterance]) -> Erasure:
    """With a note of those of the messages that are under other names than its own."""
    by_name, names = defaultdict[int, list[Utterance]](list), set(erasure.names)
    for each in said:
        by_name[stable_hash(each.name)].append(each)
    left = {name: (message_count(own), max(it.ts for it in own)) for name, own in by_name.items() if name not in names}
    return replace(erasure, in_doubt=erasure.in_doubt | left)


def _listing(
    doubt: str, candidates: dict[Identity, float], people: People, meant_at: Callable[[float], set[Identity]]
) -> str:
    """A time is shown only if it means that person alone, and so it is never rounded."""
    newest = sorted(candidates, key=candidates.__getitem__)[-MOST_NAMED:]
    times = {who: f" at {candidates[who]!r}" for who in newest if meant_at(candidates[who]) == {who}}
    listed = [people.holders.shown(who) + times.get(who, "") for who in newest]
    listed = [f"{more:,} earlier", *listed] if (more := len(candidates) - len(newest)) else listed
    return f"nothing was erased: {doubt} ({'; '.join(listed)}); give the time or the name of the one to erase"
