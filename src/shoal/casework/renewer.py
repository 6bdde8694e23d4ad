"""Renews the aliases of those who have spoken in each period, in the lanes whose crew this node heads."""

import asyncio
import logging
import sys
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import compress

import numpy as np

from shoal.casework.excerpts import Excerpts
from shoal.casework.survey import Survey, retained_since
from shoal.identity.events import Hashes
from shoal.identity.name_table import NameTable
from shoal.identity.renewing import RENEWED_AFTER, Speakers, Speech, renewals_for
from shoal.records.record import encode, stable_hashes
from shoal.records.renewals import sent_by_relays
from shoal.records.table import Columns
from shoal.refresh.alias_chains import aliased_in
from shoal.refresh.service import Refresher
from shoal.refresh.work.checkpoints import lanes_with_names_of
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.tasks import few_at_a_time, first_done, or_none
from shoal.windows.calendar import Calendar, Page
from shoal.windows.keeper import Keeper
from shoal.windows.seal.contents import Opened
from shoal.windows.seal.sources import sources_in
from shoal.windows.settings import Window
from shoal.windows.store.lost import without_lost

NAMES_AT_ONCE, LANES_AT_ONCE = 5_000, 4
LONGEST_STEP = 2 * RENEWED_AFTER  # of an alias's life. A line that old has had all its renewals
RETRY_S = 10.0

log = logging.getLogger(__name__)


@dataclass
class _Lane:
    read_to: int = 0  # the end of the last period that was read
    speakers: Speakers = field(default_factory=Speakers)


class AliasRenewer:
    """It keeps nothing that matters. A node that takes a lane over reads the last half of an alias's life again."""

    def __init__(self, keeper: Keeper, refresher: Refresher, excerpts: Excerpts) -> None:
        self._keeper, self._calendar, self._excerpts = keeper, keeper.calendar, excerpts
        self._archive, self._aliases = refresher.archive, refresher.reader.aliases
        self._lanes = dict[int, _Lane]()

    def forget(self) -> None:
        self._lanes = {}

    async def keep_up(self) -> None:
        """A lane that cannot be read holds up no other."""
        while not self._calendar.settings.single_use:
            counts = self._archive.changed.count, self._calendar.changed.count
            own = () if self._calendar.page.is_upgrading else self._calendar.headed_by(self._keeper.name)
            self._lanes = {lane: self._lanes.get(lane) or _Lane() for lane in own}
            are_done = [await or_none(self._renew(*each)) for each in self._lanes.items()]
            changes = self._archive.changed.after(counts[0]), self._calendar.changed.after(counts[1])
            await first_done(*changes, timeout_s=None if all(are_done) else RETRY_S)

    async def move_clock(self, now: float) -> Page:
        """A replay's clock stops on its way for as long as it takes to renew what the lines still ahead of it need."""
        page, lanes = self._calendar.page, {lane: _Lane() for lane in range(self._calendar.settings.lanes)}
        while (stop := _next_stop(page, now)) is not None:
            page = await self._calendar.update(partial(Page.closing_at, now=stop))
            await few_at_a_time(lambda each: or_none(self._renew(*each)), lanes.items(), LANES_AT_ONCE)
        return await self._calendar.update(partial(Page.closing_at, now=now))

    async def _renew(self, lane: int, state: _Lane) -> bool:
        """On the wall clock it lets the period's refresh go first. A replay's clock may move on before that ends."""
        page, settings = self._calendar.page, self._calendar.settings
        end = self._archive.head.done if page.clock is None else settings.end_by(page.closed_through)
        if state.read_to < end:
            opened = list(page.opened_in(max(settings.slot(state.read_to), page.floor), settings.slot(end)))
            if not state.read_to:
                opened = opened[-(_step_s(page) // settings.window_s) :]
                if page.lost_before > page.floor and page.lost_before >= min(opened, default=0):
                    await self._assume_speech(lane, state.speakers)
            if slots := settings.slots_with(lane, opened):
                await self._hear(lane, slots, state.speakers)
            due = list(state.speakers.due(end).items())
            for first in range(0, len(due), NAMES_AT_ONCE):
                await self._renew_some(dict(due[first : first + NAMES_AT_ONCE]), state.speakers)
            state.read_to = end
        return True

    async def _names(self, lane: int, slot: int) -> NameTable:
        page = self._calendar.page
        lanes = lanes_with_names_of(lane, slot, range(page.alias_floor, page.closed + 1), page.settings)
        return NameTable.joined([await self._aliases.table(each, its_slots) for each, its_slots in lanes.items()])

    async def _assume_speech(self, lane: int, speakers: Speakers) -> None:
        """A backup without messages cannot say who spoke last, so every name counts as having spoken up to its end."""
        page = self._calendar.page
        end, unheard_s = page.lost_before * page.settings.window_s, min(2 * page.timing.every_s, _step_s(page))
        aliases = await asyncio.to_thread((await self._names(lane, page.closed + 1)).reports, None)
        given = (each.user for each in aliases if each.user != each.same_as)
        speakers.note_lines(dict.fromkeys(given, Speech(end - unheard_s, end)))

    async def _hear(self, lane: int, slots: Sequence[int], speakers: Speakers) -> None:
        """Notes the aliases in these windows, and the lines of the names that have any."""
        page, settings = self._calendar.page, self._calendar.settings
        aliased = await asyncio.to_thread(aliased_in, await self._names(lane, slots[-1]))
        for slot in slots if len(aliased) else ():
            seal = without_lost(await self._keeper.sealer.settled(Window(lane, slot)))
            speakers.note_aliases(sent_by_relays(await self._aliases.of(seal)))
            for source in sources_in(seal, range(page.floor, slot + 1), settings):
                stored = await source.fetch(self._keeper.objects)
                speakers.note_lines(await asyncio.to_thread(_speech_in, stored, aliased))

    async def _renew_some(self, spoke: dict[str, Speech], speakers: Speakers) -> None:
        page = await self._calendar.refresh()
        survey = Survey(self._calendar, self._excerpts, self._archive.head)
        now, life = max(self._keeper.liveness.now(), page.closed_through), page.settings.alias_life
        try:
            holders = await survey.including(spoke.keys(), with_messages=False)
        except TooLarge as error:
            if len(lines := list(spoke.items())) > 1:
                for half in lines[::2], lines[1::2]:
                    await self._renew_some(dict(half), speakers)
            else:
                log.warning("A name's aliases cannot be renewed: %s.", error)
                speakers.looked_at(dict.fromkeys(spoke, life.end_of(now)), now, life)
        else:
            found = await asyncio.to_thread(renewals_for, spoke, holders, survey.aliases, life, now)
            earliest = _earliest_date(self._calendar)
            reports = (each.report(max(date, earliest)) for each, date in found.save.items())
            await self._keeper.intake.save_own(b"".join(map(encode, reports)))
            speakers.looked_at(found.next_look, now, life)


def _earliest_date(calendar: Calendar) -> int:
    """For a record that is saved now. After a jump of the clock, an alias may have been due to lapse before it."""
    settings, (retained, _) = calendar.settings, retained_since(calendar)
    return max(retained, settings.oldest_in(calendar.page.closed + 1) * settings.window_s)


def _step_s(page: Page) -> int:
    return max(int(LONGEST_STEP * page.settings.alias_life.seconds), page.timing.every_s)


def _next_stop(page: Page, now: float) -> float | None:
    """None if all the windows that `now` closes lie within one step."""
    settings = page.settings
    opened = page.opened_in(page.closed + 1, sys.maxsize)
    if settings.single_use or page.is_upgrading or (first := next(opened, None)) is None:
        return None
    end = settings.end_by(first * settings.window_s + _step_s(page))
    has_more = any(True for _ in page.opened_in(settings.slot(end), page.closing_at(now).closed + 1))
    return end + settings.grace_s if has_more else None


def _speech_in(stored: bytes, wanted: Hashes) -> dict[str, Speech]:
    opened = Opened.of(stored)
    if columns := opened.columns:
        opened = opened._replace(wanted=np.isin(columns.user.hashes, wanted)[columns.user.entries])
    rows = Columns.of(opened.records())
    np.minimum.at(first := np.full(len(rows.names), np.inf), rows.user, rows.ts)
    np.maximum.at(last := np.zeros(len(rows.names)), rows.user, rows.ts)
    spoke = zip(rows.names, map(Speech, first.tolist(), last.tolist()), strict=True)
    return dict(compress(spoke, np.isin(stable_hashes(rows.names), wanted)))
