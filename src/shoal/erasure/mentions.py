"""Whom the versions, kept cases and member lists name. They outlive the messages and aliases that they came from."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence, Set
from functools import partial
from typing import NamedTuple

import msgspec

from shoal.casework.case import CaseFile
from shoal.casework.case_store import CasePointer
from shoal.casework.member_list import Label
from shoal.casework.service import Casework
from shoal.casework.verdicts.people import NamedPerson
from shoal.identity.names import founding_name, held_until
from shoal.records.record import Alias, stable_hash
from shoal.refresh.archive.entries import Pointer, Published
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import in_thread_if_large, or_none, paced, together
from shoal.windows.store.lost import LOST

READS_AT_ONCE = 4
LISTED = -1  # in place of the version, where only a member list is left. That knows only the range's end

Trail = list[tuple[str, int]]  # one person's labels, each with its range's end


class Mentioned(NamedTuple):
    """What a result calls somebody, and their other `names` and folded `nicks`. A nick may have been a name too."""

    label: str
    names: frozenset[str]
    nicks: frozenset[str]

    @property
    def founder(self) -> str:
        return founding_name(self.label)

    @property
    def words(self) -> set[str]:
        return {self.founder, *self.names, *self.nicks}


class Place(NamedTuple):
    """The version is 0 for a case that was made from a query."""

    start: int
    end: int
    version: int


class Mention(NamedTuple):
    member: Mentioned
    place: Place


class Mentions:
    """One member of one version is one mention, with all that the version and its cases say of them."""

    def __init__(self) -> None:
        self._places = defaultdict[Mentioned, list[Place]](list)
        self._by_word, self._freeings = defaultdict[str, list[Mentioned]](list), set[tuple[str, float]]()
        self._by_founder, self._followed = dict[str, list[Mention]](), defaultdict[str, list[Trail]](list)
        self.older_until = 0  # the end of the last result of a release whose backups had aliases only with messages

    def add(self, result: Result, members: Iterable[Mentioned]) -> None:
        self._freeings.update((founding_name(label), ts) for label, ts in result.held_since.items() if ts)
        if result.predates_kept_aliases:
            self.older_until = max(self.older_until, result.end)
        for member in members:
            self._add(member, Place(result.start, result.end, result.version or 0))

    def add_followed(self, labels: Sequence[Label]) -> None:
        """What a verdict's member list has called one person, oldest first."""
        self._freeings.update((founding_name(each.name), each.since) for each in labels if each.since)
        for each in labels:
            self._add(
                Mentioned(each.name, frozenset(each.other_names), frozenset()), Place(each.end - 1, each.end, LISTED)
            )
        if len(founders := {founding_name(each.name) for each in labels}) > 1:
            for founder in founders:
                self._followed[founder].append([(each.name, each.end) for each in labels])

    def _add(self, member: Mentioned, place: Place) -> None:
        if member not in self._places:
            for word in member.words:
                self._by_word[word].append(member)
            if (until := held_until(member.label)) is not None:
                self._freeings.add((member.founder, until + 1e-6))
        self._places[member].append(place)
        self._by_founder.clear()

    @property
    def words(self) -> Iterable[str]:
        return self._by_word.keys()

    def trails(self, founder: str) -> list[Trail]:
        """Of those whom a member list has followed past the end of an alias, to this name or from it."""
        return self._followed.get(founder, [])

    def linked(self, names: Set[str]) -> set[str]:
        """With the first names of all the labels on their trails."""
        return {*names, *(founding_name(label) for name in names for each in self.trails(name) for label, _ in each)}

    def members(self, words: Iterable[str]) -> set[Mentioned]:
        return {each.member for each in self.under(words)}

    def under(self, words: Iterable[str]) -> set[Mention]:
        wanted = set(words)
        founders = {member.founder for word in wanted for member in self._by_word.get(word, ())}
        return {each for name in founders for each in self._begun_as(name) if not wanted.isdisjoint(each.member.words)}

    def _begun_as(self, founder: str) -> list[Mention]:
        if founder not in self._by_founder:
            merged = dict[tuple[str, Place], Mentioned]()
            for member in (each for each in self._by_word[founder] if each.founder == founder):
                for place in self._places[member]:
                    _, names, nicks = merged.get(key := (member.label, place), member)
                    merged[key] = Mentioned(member.label, names | member.names, nicks | member.nicks)
            in_results = {(label, place.end) for label, place in merged if place.version != LISTED}
            self._by_founder[founder] = [
                Mention(member, place)
                for (label, place), member in merged.items()
                if place.version != LISTED or (label, place.end) not in in_results
            ]
        return self._by_founder[founder]

    def freeings(self, names: Set[str]) -> set[Alias]:
        """A result says when a member's name was freed before them, and a former holder's label when it was after."""
        return {Alias(name, round(ts, 6), name) for name, ts in self._freeings if name in names}


def members_in(result: Result, case: CaseFile | None = None) -> list[Mentioned]:
    labels = result.members | {each.user for each in result.capped.loudest}
    nicks = defaultdict[str, set[str]](
        set, {label: set(map(result.name_key, some)) for label, some in result.nicks.items()}
    )
    names = defaultdict[str, set[str]](set)
    if case:
        labels.update(name for each in case.report.hidden or () for name in each.members)
        for said in case.messages or ():
            names[said.user].add(said.name)
            nicks[said.user].update([result.name_key(said.nick)] if said.nick else ())
    for label in result.other_names:
        names[label] |= set(result.spoken_names(label)) - (set() if label in result.nicks else nicks[label])
    return [
        Mentioned(label, frozenset(names[label] - {founding_name(label)}), frozenset(nicks[label])) for label in labels
    ]


class MentionReader:
    """Reads every kept case, the table of people, and those versions that the index says may have a word."""

    def __init__(self, archive: Archive, casework: Casework) -> None:
        self._archive, self._cases, self._verdicts, self.mentions = (
            archive,
            casework.cases,
            casework.verdicts,
            Mentions(),
        )
        self._words, self._versions, self._has_cases = set[int](), set[int](), False
        self._unread_cases = dict[int, str]()  # each one's group, by its number

    async def including(self, words: Set[str]) -> Mentions:
        """Raises RetryLater, with the reason, if one cannot be read: it could be the one that matters."""
        return await self._with_hashes(set(map(stable_hash, words)))

    async def spelt(self, hashes: Set[int]) -> set[str]:
        """The words with these hashes that any member has."""
        return {word for word in (await self._with_hashes(hashes)).words if stable_hash(word) in hashes}

    async def _with_hashes(self, words: Set[int]) -> Mentions:
        archive, reads = self._archive, list[Callable[[], Awaitable[None]]]()
        if new := words - self._words:
            naming = await archive.groups.versions_naming(await archive.fresh_head(), new)
            pointers = await archive.pointers_of([each for each in naming if each not in self._versions])
            reads += (partial(self._read_version, each) for each in pointers if each.digest != LOST)
        if not self._has_cases:
            await self._verdicts.read(lambda book, _: self._add_people(book.people))
            kept = await self._cases.with_member_lists()
            reads += (partial(self._read_case, each, case.group) for each, case in kept if each.digest != LOST)

        async def read_on() -> None:
            while reads:
                await reads.pop()()

        await together(read_on() for _ in range(READS_AT_ONCE))
        unread = self._unread_cases
        if new and unread and (needed := unread.keys() & await archive.groups.cases_naming(max(unread), new)):
            raise RetryLater(f"a kept case of group {unread[min(needed)]} cannot be read, and may name the person")
        self._words, self._has_cases = self._words | new, True
        return self.mentions

    def _add_people(self, people: Iterable[NamedPerson]) -> None:
        for person in people:
            self.mentions.add_followed(person.every_label)

    async def _read_version(self, pointer: Pointer) -> None:
        if published := await or_none(self._archive.load(pointer.copies[0], pointer.holders)):
            self.mentions.add(*await in_thread_if_large(len(published.result), partial(_named_in, published)))
        elif pointer.version >= (await self._archive.series_of(pointer.version).fresh_head()).oldest:
            raise RetryLater(f"version {pointer.version} cannot be read, and may name the person")
        self._versions.add(pointer.version)

    async def _read_case(self, pointer: CasePointer, group: str) -> None:
        if pointer.member_list and (listed := await or_none(self._cases.read_member_list(pointer))):
            async for person in paced(listed.people):
                self.mentions.add_followed(person.labels)
        elif not pointer.member_list and (case := await or_none(self._cases.read(pointer))):
            self.mentions.add(case.report, await asyncio.to_thread(members_in, case.report, case))
        else:
            self._unread_cases[pointer.number] = group


def _named_in(published: Published) -> tuple[Result, list[Mentioned]]:
    result = msgspec.json.decode(published.result, type=Result)
    return result, members_in(result)
