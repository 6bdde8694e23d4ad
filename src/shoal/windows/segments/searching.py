"""Finds the sealed objects that may have some terms. An object with no sound segment may have any."""

from collections.abc import AsyncIterator, Collection, Iterable, Sequence
from functools import cache, partial, reduce
from itertools import groupby
from operator import or_

import numpy as np

from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.derived import DerivedFiles
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.segments.planning import Indexed, Segment, SegmentPlans, run_of, segments_of, unfinished
from shoal.windows.segments.postings import postings_of, sections_with
from shoal.windows.segments.terms import Terms
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

EVERY_SLOT = range(1 << 62)


class SegmentSearch:
    def __init__(
        self, calendar: Calendar, seals: Seals, sealer: Sealer, derived: DerivedFiles, plans: SegmentPlans
    ) -> None:
        self._calendar, self._seals, self._sealer, self._derived, self._plans = calendar, seals, sealer, derived, plans

    async def sources_with(
        self,
        lane: int,
        terms: Terms,
        slots: range = EVERY_SLOT,
        stretches: Sequence[range] | None = None,
        unread: Collection[int] = (),
        also: Sequence[Terms] = (),
    ) -> list[Source]:
        """One for each of `objects_with` that may have records of the `stretches` of slots, or else retained ones."""
        page, found = self._calendar.page, list[Source]()
        async for objects in self.objects_with(lane, terms, slots, unread, also=also):
            digests = {each.digest for each in objects}
            for seal in {each.seal.slot: each.seal for each in objects}.values():
                for stretch in [range(page.floor, seal.slot + 1)] if stretches is None else stretches:
                    found += (
                        each for each in sources_in(seal, stretch, page.settings) if each.objects[0].digest in digests
                    )
        return list(dict.fromkeys(found))

    async def objects_with(
        self,
        lane: int,
        terms: Terms,
        slots: range = EVERY_SLOT,
        unread: Collection[int] = (),
        *,
        once: bool = False,
        also: Sequence[Terms] = (),
    ) -> AsyncIterator[list[Indexed]]:
        """The retained objects of the lane's closed windows in `slots`, but not `unread`, that may have any term.

        They come a few at a time, and newest first. With `once`, it gives only one for each name that has shown a nick.
        An object must `also` have a term of each of those.
        """
        page, skipped = self._calendar.page, frozenset(unread)
        if not (slots := range(max(slots.start, page.kept.oldest), min(slots.stop, page.closed + 1))):
            return
        search = _TermSearch(self._derived, [terms, *also], slots, skipped, once)
        runs = range(run_of(slots[0]).start, min(run_of(slots[-1]).stop, page.closed + 1))
        history = await self._seals.history(lane, runs)
        awaited = [await self._sealer.settled(Window(lane, slot)) for slot in history.unsealed if search.reads(slot)]
        newest = segments_of([*history.seals, *awaited], page.kept, unfinished(history.unsealed, page))
        for segment, postings in await search.probe(newest):
            yield search.chosen(newest[segment], postings)
        for manifest in (each for each in reversed(history.manifests) if any(map(search.reads, each.slots))):
            for segment, postings in await search.probe(await self._plans.of_manifest(manifest, page.kept)):
                if search.has_news(postings):
                    run = run_of(segment.name.last)
                    seals = (seal for seal in await self._seals.unfold(manifest) if seal.slot in run)
                    if (objects := segments_of(seals, page.kept).get(segment)) is None:
                        raise RetryLater("an erasure has changed the windows")
                    yield search.chosen(objects, postings)


_Found = list[tuple[int, int]] | None  # as `postings_of` gives, or None without a sound segment


class _TermSearch:
    def __init__(
        self, derived: DerivedFiles, terms: list[Terms], slots: range, unread: frozenset[int], once: bool
    ) -> None:
        self._derived, self._slots, self._unread = derived, slots, unread
        self._wanted = [each.fingerprints() for each in terms]
        self._sections = cache(partial(sections_with, np.concatenate(self._wanted)))
        self._once, self._shown = once, set[int]()

    def reads(self, slot: int) -> bool:
        return slot in self._slots and slot not in self._unread

    async def probe(self, segments: Iterable[Segment]) -> list[tuple[Segment, _Found]]:
        """Those that may have a term, newest first."""
        near = [each for each in segments if any(map(self.reads, run_of(each.name.last)))][::-1]
        asked = {each.name: self._sections(each.buckets) for each in near}
        found = await self._derived.read_each(asked, self._postings)
        return [(each, found.get(each.name)) for each in near if found.get(each.name) != []]

    def _postings(self, buckets: list[bytes]) -> list[tuple[int, int]]:
        found = postings_of(self._wanted[0], buckets)
        for wanted in self._wanted[1:]:
            having = reduce(or_, (objects for _, objects in postings_of(wanted, buckets)), 0) if found else 0
            found = [(showing, objects & having) for showing, objects in found if objects & having]
        return found

    def has_news(self, found: _Found) -> bool:
        return found is None or any(showing not in self._shown for showing, _ in found)

    def chosen(self, objects: list[Indexed], found: _Found) -> list[Indexed]:
        readable = sum(self.reads(each.seal.slot) << number for number, each in enumerate(objects))
        bits = readable if found is None else 0
        for showing, its_objects in found or ():
            if (some := its_objects & readable) and showing not in self._shown:
                if self._once and showing:
                    self._shown.add(showing)
                    some = some & bits or some & -some
                bits |= some
        return [each for number, each in enumerate(objects) if bits >> number & 1]


async def fetched(objects: Objects, wanted: Sequence[Indexed]) -> AsyncIterator[dict[str, bytes]]:
    """Their bytes by digest, a few megabytes at a time. Raises RetryLater unless every one can be had."""
    by_holders = sorted(((each.seal.lane, sorted(each.seal.holders)), each.digest) for each in wanted)
    for (lane, holders), some in groupby(by_holders, lambda each: each[0]):
        lacking = {digest for _, digest in some}
        async for stored in objects.fetch_many(sorted(lacking), holders, lane):
            lacking -= stored.keys()
            yield stored
        if lacking:
            raise RetryLater(f"no node can give object {min(lacking)}")
