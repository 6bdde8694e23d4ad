"""Finds a range's copies whose twins it does not read itself, because those have expired or lie among too many records.

The published versions say which rows they are. Where none has yet, the rows are counted beside a few hours of their
twins at a time. So a large backlog takes longer, and no more memory.
"""

from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from shoal.identity.clocks import Spans
from shoal.identity.twinned import united
from shoal.identity.twins import TwinLinks
from shoal.records.caps import QUARTER_S
from shoal.records.question import Question
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.versions import Archive
from shoal.refresh.result import Result
from shoal.refresh.work.plan import Job
from shoal.refresh.work.scope import look_elsewhere, spans_of
from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Page
from shoal.windows.settings import Window

TURN_S = 7_200  # of twins' slots that are read at once


class Twinned(NamedTuple):
    """The hashes of the `rows`, as in `Nearby`. Those whose twins are in the windows that are `gaps` are lacking."""

    rows: bytes
    gaps: tuple[Window, ...]


class UnreadTwins:
    def __init__(
        self, head: Head, page: Page, archive: Archive, run_job: Callable[[Job], Awaitable[Result | None]]
    ) -> None:
        self._head, self._page, self._archive, self._run_job = head, page, archive, run_job

    async def added_to(self, job: Job) -> Job:
        twinned = await self.of(job)
        return replace(job, twinned=twinned.rows, gaps=twinned.gaps)

    async def of(self, job: Job, new_links: TwinLinks = ()) -> Twinned:
        """By the head's links, and by those that it has yet to get."""
        settings, start, end = self._page.settings, job.question.start, job.question.end
        found, gaps = [] if job.kind == "refresh" else await self._of_expired(start, end), set[Window]()
        links = tuple(each.plain for each in (*self._head.links, *new_links) if each.in_turns)
        for piece in self._pieces(start, end, links):
            is_new = any(each.in_turns and each.overlaps(piece.start, piece.end) for each in new_links)
            if not is_new and (published := await self._published(piece)) is not None:
                found.append(published)
                continue
            for spans in self._turns(piece, links):
                result = await self._run_job(self._job_for(job, piece, spans))
                assert result
                found.append(result.coverage.twinned or b"")
                gaps.update(result.coverage.unread_windows(settings))
        return Twinned(united(found), tuple(sorted(each for each in gaps if each.slot < settings.slot(start))))

    async def _of_expired(self, start: int, end: int) -> list[bytes]:
        """A version that cannot be read is passed over. The range says `clocks_capped` in any case."""
        settings, versions = self._page.settings, set[int]()
        kept_from = self._page.kept_from(start)
        for link in self._head.plain_links:
            if (since := max(start, link.since)) < (until := min(end, link.until, kept_from + link.most)):
                ends = await self._archive.newest_versions(since + 1, until + settings.at(until).horizon_s)
                versions.update(ends.values())
        return [each.twinned for version in sorted(versions) if (each := await or_none(self._archive.read(version)))]

    def _pieces(self, start: int, end: int, links: TwinLinks) -> Iterator[Question]:
        """The linked times, for no rooms. None is longer than a horizon, or lies across the end of a tile."""
        settings, since = self._page.settings, start
        while later := [max(since, each.since) for each in links if since < end and each.overlaps(since, end)]:
            since = min(later)
            until = min(end, since + QUARTER_S, since + settings.at(since + 1).horizon_s)
            until = min(until, settings.tile_end(settings.end_after(since)))
            yield Question(since, min(until, max(each.until for each in links if each.overlaps(since, until))), ())
            since = until

    async def _published(self, piece: Question) -> bytes | None:
        """The rows of a version that has all of this time, and lacks nothing that the lead knows of."""
        head, settings = self._head, self._page.settings
        last, (first_over, last_over) = piece.end + settings.at(piece.end).horizon_s, head.overflow or (0, -1)
        unsettled = {*head.stale, *head.deferred, *head.gapped, *(each.end for each in head.failed)}
        for end, version in (await self._archive.newest_of_tiles(piece.end, last)).items():
            is_settled = end <= head.reviewed and end not in unsettled and not first_over <= end <= last_over
            has_it = settings.start_of(end) <= piece.start and piece.end <= end
            if is_settled and has_it and (published := await or_none(self._archive.read(version))):
                return published.twinned
        return None

    def _turns(self, piece: Question, links: TwinLinks) -> Iterator[Spans]:
        settings = self._page.settings
        earlier = look_elsewhere(piece.start, piece.end, piece.end, links, (), self._page)
        slots = [slot for span in earlier for slot in settings.slots(*span) if slot < settings.slot(piece.start)]
        most = max(TURN_S // settings.window_s, 1)
        return (spans_of(slots[first : first + most], settings) for first in range(0, len(slots), most))

    def _job_for(self, job: Job, piece: Question, spans: Spans) -> Job:
        """It measures no clock, so it agrees with the twins' own ranges. No query can take the place of a period's."""
        read_through = max(self._head.done, piece.end) if job.kind == "refresh" else job.read_through
        turn = Job(piece, read_through, "reissue" if job.is_of_a_period else "query", open=job.open, elsewhere=spans)
        return replace(turn, clocks=job.clocks, measures_from=None, is_short=True)
