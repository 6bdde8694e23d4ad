"""Puts one group's evidence together, on the node that was asked for it."""

import asyncio
from collections import Counter, OrderedDict
from collections.abc import Hashable, Iterable
from operator import attrgetter

import numpy as np
from msgspec.structs import asdict, replace

from shoal.casework.evidence import EvidenceTally, is_active
from shoal.casework.evidence_answer import Evidence, MissingWindow, Said, Sample, SilentRelay, marks_in
from shoal.casework.excerpts import Excerpts
from shoal.casework.members_messages import (
    MOST_MEMORY,
    MembersMessages,
    all_said,
    are_very_many,
    gathered,
    in_full,
)
from shoal.casework.reporters import Reporters, reporters_of
from shoal.casework.sightings import SightingLog
from shoal.detector.findings import Group
from shoal.identity.names import founding_name
from shoal.records.record import stable_hashes
from shoal.refresh.long.schedule import retained_part
from shoal.refresh.result import Result
from shoal.refresh.work.scope import look_back_retained
from shoal.runtime.tasks import Once
from shoal.windows.calendar import Calendar

MOST_AT_ONCE = 2
MOST_CACHED = 4
MOST_TRACED = 500
_IN_ORDER = attrgetter("ts", "user", "id")


class Inquiry:
    def __init__(self, excerpts: Excerpts, sightings: SightingLog, calendar: Calendar) -> None:
        self._excerpts, self._sightings, self._calendar = excerpts, sightings, calendar
        self._cache = OrderedDict[Hashable, MembersMessages]()
        self._fetching = Once[Hashable, MembersMessages]()
        self._room = asyncio.Semaphore(MOST_AT_ONCE)

    async def evidence(
        self, result: Result, group: Group, rooms: tuple[str, ...] | None, member: str | None
    ) -> Evidence:
        """With `member`, the samples are that person's. Requests take turns, so that many cannot starve a refresh."""
        async with self._room:
            return await self._evidence(result, group, rooms, member)

    def forget(self) -> None:
        self._cache.clear()

    async def groups_in(self, result: Result, room: str) -> set[str]:
        """The ids of the groups that are active in the room."""
        people = sorted({name for group in result.groups for name in group.members})
        async with self._room:
            table, *_ = await self._messages(result, people, (room,))
            return await asyncio.to_thread(lambda: {group.id for group in result.groups if is_active(table, group)})

    async def messages(self, result: Result, group: Group, rooms: tuple[str, ...] | None) -> list[Said]:
        """The members' messages as a case has them, oldest first: all, or else those that were `gathered`."""
        async with self._room:
            kept = await self._messages(result, group.members, rooms)
            said: Iterable[Said] = (Said.of(kept.counted, row) for row in np.flatnonzero(kept.is_at_hand).tolist())
            if kept.is_at_hand.sum() < kept.stands_for.sum() and not are_very_many(group.members, result):
                said = await all_said(self._excerpts, group.members, await self._retained_part(result), rooms) or said
            return await asyncio.to_thread(sorted, said, key=_IN_ORDER)

    async def posts(self, result: Result, group: Group) -> list[Said]:
        """For a judgment that must miss no text: each distinct post, or none if those do not fit in memory."""
        async with self._room:
            await self._excerpts.require_retained(result := await self._retained_part(result))
            return await all_said(self._excerpts, group.members, result, None, distinct=True) or []

    async def _evidence(
        self, result: Result, group: Group, rooms: tuple[str, ...] | None, member: str | None
    ) -> Evidence:
        result = await self._retained_part(result)
        table, saved, stands_for, _ = kept = await self._messages(result, group.members, rooms)
        tally = await asyncio.to_thread(EvidenceTally.of, table, group, result.start, result.end, stands_for)
        members, (samples, carriers) = await asyncio.gather(
            asyncio.to_thread(tally.members, result, saved), self._samples(tally, kept, result, rooms, member)
        )
        return Evidence(
            version=result.version,
            group=group.id,
            start=result.start,
            end=result.end,
            messages=int(stands_for.sum()),
            with_keywords=int(stands_for[tally.marked].sum()),
            bin_s=tally.bin_s,
            bursts=np.flatnonzero(tally.is_burst).tolist(),
            keywords=tally.keywords(),
            members=members,
            samples=samples,
            renamed=sum(each.is_renamed for each in members),
            missing=self._missing(result, group),
            silent=_silent(result, carriers),
            outages=result.coverage.outages,
        )

    async def _messages(self, result: Result, members: Iterable[str], rooms: tuple[str, ...] | None) -> MembersMessages:
        async def fetch() -> MembersMessages:
            self._cache[key] = found = await gathered(self._excerpts, people, result, rooms)
            while len(self._cache) > (
                1 if sum(each.nbytes for each in self._cache.values()) > MOST_MEMORY else MOST_CACHED
            ):
                self._cache.popitem(last=False)
            return found

        await self._excerpts.require_retained(result := await self._retained_part(result))
        people = tuple(members)
        step = self._calendar.page.erasure_step
        key = result.signature, result.start, result.end, result.read_through, rooms, people, step
        return self._cache[key] if key in self._cache else await self._fetching.run(key, fetch)

    async def _retained_part(self, result: Result) -> Result:
        """The start of a long result or a made group expires long before its end, so evidence is from the rest."""
        if not (result.long or result.made):
            return result
        page = await self._calendar.refresh()
        if result.long:
            start = left.start if (left := retained_part(result.start, result.end, page)) else result.start
        else:
            start = page.readable_from * page.settings.window_s
        if not result.start < start < result.end:
            return result
        coverage = replace(result.coverage, copies_from=look_back_retained(start, result.end, page))
        return replace(result, start=start, coverage=coverage)

    async def _samples(
        self,
        tally: EvidenceTally,
        kept: MembersMessages,
        result: Result,
        rooms: tuple[str, ...] | None,
        member: str | None,
    ) -> tuple[list[Sample], set[str]]:
        """Also the relays that carry members, which are traced further only when some relay was silent."""
        rows, one_each = tally.sampled(member).tolist(), tally.one_each()
        if not kept.is_at_hand.all():
            at_hand = np.flatnonzero(kept.is_at_hand)
            one_each = at_hand[np.unique(kept.counted.user[at_hand], return_index=True)[1]]
        traced = one_each[:MOST_TRACED].tolist() if result.coverage.silences else []
        messages, saved = await in_full(self._excerpts, kept, rows + traced, result, rooms)
        relays = await self._relays_of(await asyncio.to_thread(reporters_of, messages, saved, result))
        weakest = set() if member else set(tally.weakest.tolist())
        samples = [
            Sample(**asdict(message), relays=sent, marks=marks_in(message.text, tally.group), is_weakest=row in weakest)
            for row, message, sent in zip(rows, messages, relays, strict=False)
        ]
        return sorted(samples, key=_IN_ORDER), {relay for sent in relays for relay in sent}

    async def _relays_of(self, reporters: list[Reporters]) -> list[list[str]]:
        """The other relays of an old record are known only to the nodes that took it in."""
        older = [(each, *copy) for each in reporters for copy in each.older]
        names, times = stable_hashes(name for _, name, _ in older), np.array([ts for *_, ts in older], np.float64)
        for (each, *_), relays in zip(older, await self._sightings.relays_of(names, times), strict=True):
            each.relays.update(relays)
        return [sorted(each.relays) for each in reporters]

    def _missing(self, result: Result, group: Group) -> list[MissingWindow]:
        settings = self._calendar.settings
        missing = [(lane, start, settings.lanes_in(settings.slot(start))) for lane, start in result.coverage.unread]
        members = Counter(
            (lanes, lane)
            for lanes in {lanes for *_, lanes in missing}
            for person in group.members
            for lane in set(lanes.of(stable_hashes([founding_name(person), *result.other_names.get(person, ())])))
        )
        return [MissingWindow(lane, start, members[lanes, lane]) for lane, start, lanes in missing]


def _silent(result: Result, carriers: set[str]) -> list[SilentRelay]:
    return [SilentRelay(relay, starts, relay in carriers) for relay, starts in result.coverage.silences.items()]
