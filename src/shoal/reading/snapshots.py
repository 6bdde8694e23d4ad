"""Makes the snapshot that a read goes by.

The lead stores the clock findings and the links to far copies after each refresh. What the windows since then add
takes a pass over every lane. So one node, the keeper, makes that pass once for each closed slot and gives it to all.
That pass is slow beside a refresh. So a prompt read then goes by the lead's findings, and says that it may lack some.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import astuple, replace

from shoal.identity.clocks import FOREVER, Clocks
from shoal.identity.twins import TwinLink, TwinLinks
from shoal.reading.clocks import LaneClocks, MeasureClocks, OpenSample, table_with
from shoal.reading.scan import Scanner, Snapshot
from shoal.refresh.archive.entries import Head
from shoal.refresh.queries import Findings, NotSealed, waiting_spans
from shoal.refresh.service import Refresher
from shoal.refresh.twin_search import FoundLinks
from shoal.refresh.work.scope import Scope
from shoal.runtime.network import Call, Handlers, RetryLater
from shoal.runtime.tasks import PASSING, LastAnswers, first_answer, first_value
from shoal.windows.calendar import Page
from shoal.windows.load import NodeLoad

T = TypeVar("T")

KEEPER_PATIENCE_S, FEW_LANES = 2.0, 32  # it is longer in proportion with more lanes, whose slowest the pass waits for
SETTLING_S = 4.0  # after a slot has closed, in which a read does not wait for its findings unless it must
PROMPT_S, LOOK_EVERY_S = 0.5, 0.05  # the first is how long a prompt read waits for findings beside a refresh


class GiveLinks(Call[FoundLinks]):
    """Those that the windows of these slots add, once the slot `closed` has."""

    traffic, is_patient = "casework", True
    slots: list[int]
    is_deep: bool
    closed: int
    erasure_step: int


class GiveClocks(Call[Clocks]):
    traffic, is_patient = "casework", True
    asked: MeasureClocks


class Snapshots:
    def __init__(self, scanner: Scanner, refresher: Refresher) -> None:
        self._keeper, self._calendar, self._refresher = scanner.keeper, scanner.keeper.calendar, refresher
        self._scanner, self.lane_clocks = scanner, LaneClocks(scanner)
        self._links, self._links_given = LastAnswers[FoundLinks](), LastAnswers[FoundLinks]()
        self._clocks, self._clocks_given = LastAnswers[Clocks](), LastAnswers[Clocks]()
        self.handlers: Handlers = {GiveLinks: self._give_links, GiveClocks: self._give_clocks}

    async def of(self, start: int, end: int, allow_missing: bool) -> Snapshot:
        """With every record of the range that has been acknowledged by now. Raises as a query does."""
        scope, links = await self._refresher.queries.scope_with_links(start, end, allow_missing, self)
        return Snapshot(scope, links, self._calendar.page.erasure_step)

    async def promptly(self, start: int, end: int, allow_missing: bool) -> Snapshot:
        """The same, but it is not shed, and waits for no refresh. A replay has no hurry, and always gives one answer.

        If it lacks the newest findings, a link says that the range may have copies which it does not know of.
        """
        prompt = _PromptFindings(self, self._keeper.load)
        findings = prompt if self._calendar.settings.clock is None else self
        scope, links = await self._refresher.queries.scope_with_links(
            start, end, allow_missing, findings, may_be_shed=False
        )
        doubts = [TwinLink(start, end)] * prompt.are_lacking
        return Snapshot(scope, (*links, *doubts), self._calendar.page.erasure_step)

    async def with_open(self, snapshot: Snapshot, sample: OpenSample, allow_missing: bool, is_prompt: bool) -> Snapshot:
        """With what its late records in open windows show of clocks, if the sample says that they show something."""
        scope, settings, queries = snapshot.scope, self._calendar.settings, self._refresher.queries
        if not (spans := await asyncio.to_thread(sample.unmeasured, scope, settings)):
            return snapshot
        asked = MeasureClocks(replace(snapshot, scope=replace(scope, measured_to=FOREVER)), spans)
        prompt, measure = _PromptFindings(self, self._keeper.load), partial(self._measure, asked)
        prompt.are_lacking = (is_prompt := is_prompt and settings.clock is None) and self._keeper.load.is_shedding
        clocks = await (prompt.in_time(measure, scope.clocks) if is_prompt else measure())
        links = snapshot.links
        if clocks != scope.clocks:
            findings = _WithClocks(prompt if is_prompt else self, clocks)
            scope, links = await queries.scope_with_links(
                scope.start, scope.end, allow_missing, findings, may_be_shed=False
            )
        doubts = [e for e in snapshot.links if not e.plain.most] + [
            TwinLink(scope.start, scope.end)
        ] * prompt.are_lacking
        return Snapshot(scope, tuple(dict.fromkeys((*links, *doubts))), snapshot.erasure_step)

    async def current_clocks(self) -> Clocks:
        """The findings for all that is sealed, or the lead's if the others cannot be had just now."""
        page, head = self._calendar.page, self._refresher.archive.head
        try:
            found, _ = await self._refresher.queries.new_links(
                page.closed_through, page.closed_through, head, page, True, self
            )
            return await self.clocks(head, page, (*head.links, *found))
        except (*PASSING, NotSealed):
            return head.clocks

    def as_of(self, page: Page, end: float = 0) -> Page:
        """The page that a read up to this time goes by. A live slot counts as open while it is being sealed."""
        settings, before = page.settings, replace(page, closed=page.closed - 1)
        is_new = self._keeper.liveness.now() < page.closed_through + settings.grace_s + SETTLING_S
        is_needed = max(end, self._refresher.archive.head.done) > before.closed_through or before.closed < page.floor
        return before if settings.clock is None and is_new and not is_needed else page

    async def links(self, slots: Sequence[int], is_deep: bool, page: Page) -> FoundLinks:
        if not slots:
            return FoundLinks([])
        call = GiveLinks(sorted(set(slots)), is_deep, page.closed, page.erasure_step)
        return await self._links.get(_key(call), partial(self._from_keeper, call), _is_whole)

    async def clocks(self, head: Head, page: Page, links: TwinLinks) -> Clocks:
        start, end = page.floor * page.settings.window_s, page.closed_through
        measured_to = max(head.reviewed * head.has_clocks, start)
        waiting = tuple(waiting_spans(head, start, end, page.settings))
        if not (waiting or any(True for _ in page.opened_in(page.settings.slot(measured_to), page.closed + 1))):
            return head.clocks
        scope = Scope(start, end, end, start, clocks=head.clocks, measured_to=measured_to)
        call = GiveClocks(MeasureClocks(Snapshot(scope, links, page.erasure_step), waiting))
        return await self._clocks.get(call.asked, partial(self._from_keeper, call))

    def _keepers(self) -> list[str]:
        page, crew = self._calendar.page, self._calendar.placement().crews[-1]
        return [name for name in page.best_first(crew) if not self._keeper.network.is_down(name)]

    async def _from_keeper(self, call: Call[T]) -> T:
        """Each node that is asked makes a pass of its own, which would only slow down one that is just slow."""
        nodes = dict.fromkeys((*self._keepers(), self._keeper.name))
        patience_s = KEEPER_PATIENCE_S * max(self._calendar.settings.lanes / FEW_LANES, 1)
        return await first_answer((partial(self._keeper.network.call, name, call) for name in nodes), patience_s)

    async def _give_links(self, call: GiveLinks) -> FoundLinks:
        await self._calendar.require(lambda page: page.closed >= call.closed, "the slot is not closed")
        find = partial(self._refresher.twins.links, call.slots, True, lambda: True, call.is_deep)
        return await self._links_given.get(_key(call), find, _is_whole)

    async def _give_clocks(self, call: GiveClocks) -> Clocks:
        return await self._clocks_given.get(call.asked, partial(self._measure, call.asked))

    async def _measure(self, asked: MeasureClocks) -> Clocks:
        found = await self._scanner.lanes.ask(self.lane_clocks.work, asked)
        if not found.by:
            raise RetryLater(found.trouble or "no lane could measure the clocks")
        return await asyncio.to_thread(table_with, asked.snapshot.scope, found.value, self._calendar.settings)

    async def keep_current(self) -> None:
        """So that the first read after a window has closed need not wait for its findings."""
        while True:
            closed = self._calendar.page.closed
            await self._calendar.until(partial(lambda closed, page: page.closed != closed, closed))
            is_live = self._calendar.settings.clock is None and not self._keeper.load.is_shedding
            if self._scanner.is_in_use and is_live and self._keepers()[:1] == [self._keeper.name]:
                if self._calendar.settings.ends_period(self._calendar.page.closed):
                    await asyncio.sleep(SETTLING_S / 2)  # the refresh reads first
                await self.current_clocks()


class _PromptFindings:
    """One read's. A pass that it has stopped waiting for goes on, and serves later reads."""

    def __init__(self, snapshots: Snapshots, load: NodeLoad) -> None:
        self._snapshots, self._load, self._patience_s = snapshots, load, PROMPT_S
        self.as_of, self.are_lacking = snapshots.as_of, False

    async def links(self, slots: Sequence[int], is_deep: bool, page: Page) -> FoundLinks:
        self.are_lacking = bool(slots) and self._load.is_shedding  # a pass would make the refresh later still
        return await self.in_time(partial(self._snapshots.links, slots, is_deep, page), FoundLinks([]))

    async def clocks(self, head: Head, page: Page, links: TwinLinks) -> Clocks:
        return await self.in_time(partial(self._snapshots.clocks, head, page, links), head.clocks)

    async def in_time(self, find: Callable[[], Awaitable[T]], stored: T) -> T:
        if self.are_lacking:
            return stored
        now = asyncio.get_running_loop().time
        give_up_at = now() + self._patience_s
        found = await first_value(find(), self._until_held_up())
        self._patience_s, self.are_lacking = give_up_at - now(), found is None
        return stored if found is None else found

    async def _until_held_up(self) -> None:
        await asyncio.sleep(max(self._patience_s, LOOK_EVERY_S))
        while not (self._load.is_refreshing or self._load.is_shedding):
            await asyncio.sleep(LOOK_EVERY_S)


class _WithClocks:
    """Other findings, with this table of clocks in place of theirs."""

    def __init__(self, others: Findings, clocks: Clocks) -> None:
        self._others, self._clocks = others, clocks

    def as_of(self, page: Page, end: float) -> Page:
        return self._others.as_of(page, end)

    async def links(self, slots: Sequence[int], is_deep: bool, page: Page) -> FoundLinks:
        return await self._others.links(slots, is_deep, page)

    async def clocks(self, head: Head, page: Page, links: TwinLinks) -> Clocks:
        return self._clocks


def _key(call: GiveLinks) -> Hashable:
    return tuple(call.slots), *astuple(call)[1:]


def _is_whole(found: FoundLinks) -> bool:
    return found.has_ended and not found.unread
