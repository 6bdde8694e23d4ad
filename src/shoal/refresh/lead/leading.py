"""Leading: claim the head, publish the refresh that is due, then reissue what has changed.

Every node runs this. The one whose turn it is starts in the period's grace, so that the seats are waiting when the last
slot closes. Each stand-in waits a little longer than the last, then steps in unless the lead says that it is at work.
A node that is away never leads, so in a split only the larger side does. See journal/churn.md.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from shoal.identity.clocks import FOREVER
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.series import Replaced
from shoal.refresh.archive.versions import Archive
from shoal.refresh.churn import Churn
from shoal.refresh.lead import retention, schedule
from shoal.refresh.lead.lead_check import IsLeading, LeadCheck, TakeLead
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.queue import NextReissue, NextResult
from shoal.refresh.lead.ranges import Meanwhile, Ranges
from shoal.refresh.lead.review import Review
from shoal.refresh.result import Result
from shoal.refresh.setbacks import Setbacks
from shoal.runtime.network import Handlers, Messenger
from shoal.runtime.tasks import PASSING, Signal, first_done, keep_trying, together
from shoal.windows.calendar import Calendar
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.liveness import Liveness
from shoal.windows.standing import Standing

TURN_S = 0.5
RECOVERY_POLL_S = 1.0
LONGEST_REST_S = 10.0
TIMER_SLACK_S = 0.002
TAKES_OVER_WITHIN_S = 3.0
LONGEST_UNREVIEWED_S = 30

log = logging.getLogger(__name__)


class Lead:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        liveness: Liveness,
        archive: Archive,
        review: Review,
        publisher: Publisher,
        ranges: Ranges,
        churn: Churn,
        setbacks: Setbacks,
        is_shedding: Callable[[], bool],
    ) -> None:
        self._name, self._calendar, self._lead_check = name, calendar, LeadCheck(calendar, network, liveness, setbacks)
        self._liveness, self._is_shedding, self._next_reissue = liveness, is_shedding, NextReissue()
        self.handlers: Handlers = {IsLeading: self._is_leading, TakeLead: self._take_lead, **self._lead_check.handlers}
        self._archive, self._churn = archive, churn
        self._invited, self._invited_in = Signal(), -1  # the term whose lead has asked this node to take over
        self._review, self._publisher, self._ranges = review, publisher, ranges
        self._next_result = NextResult(calendar, archive)
        self.in_use_since: Callable[[], int] = lambda: FOREVER  # by the long queries that are under way
        self._term: int | None = None
        self._gives_way = False  # while it would leave a refresh that falls due to another lead
        self._setback: tuple[object, str] | None = None

    @property
    def setback(self) -> str | None:
        """Why this node last stood back, if no lead has got any further since."""
        head = self._archive.head
        is_waiting = head.stale or head.reviewed < head.done or schedule.due(head.done, self._calendar.page)
        return self._setback[1] if self._setback and self._setback[0] == _progress(head) and is_waiting else None

    @property
    def overdue_s(self) -> float:
        """How long the next result has been waited for.

        The calendar cannot say that on a replay clock, or when periods without records pass unpublished.
        """
        return max(self._overdue_by_calendar_s(), self._next_result.waited_s)

    def _overdue_by_calendar_s(self) -> float:
        return schedule.overdue_s(self._archive.head.done, self._calendar.page, self._liveness.now())

    @property
    def late_s(self) -> float:
        """How long the refresh that is due, or the next reissue, has been waited for."""
        is_live = self._calendar.settings.clock is None
        return max(self._overdue_by_calendar_s(), self._next_reissue.waited_s(self._liveness.now()) * is_live)

    async def _is_leading(self, call: IsLeading) -> bool:
        head = self._archive.head
        return call.term == self._term and not (self._gives_way and (self._duty(head) or 0) > head.done)

    async def _take_lead(self, _: TakeLead) -> bool:
        archive = self._archive
        if not self._may_lead or self._is_slow:
            return False
        self._invited_in = term = (await archive.fresh_head()).term
        self._invited.fire()
        try:
            await first_done(self._until_over(term), timeout_s=TAKES_OVER_WITHIN_S)
        finally:
            self._invited_in = -1
        return archive.head.term != term

    async def _until_over(self, term: int) -> None:
        while self._archive.head.term == term:
            await self._archive.changed.after(self._archive.changed.count)

    @property
    def _is_invited(self) -> bool:
        return self._invited_in == self._archive.head.term

    def _duty(self, head: Head) -> int | None:
        """The end of the range whose lead has work to do."""
        page, tidying = self._calendar.page, head.reviewed < head.done or head.stale or head.gapped
        due = schedule.newest_due(head.done, page, self._is_shedding())
        self._next_reissue.note(self._archive.head, self._liveness.now())
        is_closing = -page.settings.window_s < self._until_lead_in_s(head) <= 0  # after an outage, many close at once
        if not due and (head.claimed_for > head.done or is_closing):  # clocks may differ
            due = schedule.due_next(head.done, page)
        return due or (head.done if tidying or self._review.twins.has_work(head) else None)

    def _until_lead_in_s(self, head: Head) -> float:
        is_reissuing = bool(head.stale or head.gapped) or head.reviewed < head.done
        return schedule.lead_in_at(self._calendar.page, is_reissuing) - self._liveness.now()

    async def run(self) -> None:
        await keep_trying(self._archive.fresh_head, "read the results")
        await together([self._take_turns(), self._next_result.watch()])

    async def _take_turns(self) -> None:
        rest_s = 0.0
        while True:
            try:
                if (duty := self._duty(self._archive.head)) is None:
                    rest_s = 0.0
                    await self._any_change()
                elif claimed := await self._claim(duty):
                    await self._while_lead(claimed)
            except (*PASSING, Replaced) as error:
                if not isinstance(error, Replaced):
                    self._setback = _progress(self._archive.head), str(error)
                if not isinstance(error, Replaced) or self._duty(self._archive.head) == duty:
                    log.warning("This node stands back from leading: %s", str(error) or "another has taken over")
                    rest_s = min(2 * rest_s + TURN_S, LONGEST_REST_S)
                    await self._invited.after(self._invited.count, rest_s)

    def _any_change(self, timeout_s: float | None = None) -> Awaitable[None]:
        signals = self._calendar.changed, self._archive.changed, self._invited
        lead_in_s = self._until_lead_in_s(self._archive.head)
        if -TIMER_SLACK_S < lead_in_s < (math.inf if timeout_s is None else timeout_s):
            timeout_s = lead_in_s + 2 * TIMER_SLACK_S
        return first_done(*(signal.after(signal.count) for signal in signals), timeout_s=timeout_s)

    async def _claim(self, duty: int) -> Head | None:
        """A first result is never taken from a lead that is at work on it, even for a newer range."""
        loop = asyncio.get_running_loop()
        candidates = schedule.candidates(self._calendar.placement().names, self._calendar.page)
        refresh = duty // self._calendar.settings.at(duty).every_s
        until = loop.time() + TURN_S * schedule.turn(self._name, candidates, refresh)
        while loop.time() < until and self._duty(self._archive.head) == duty and not self._is_invited:
            await self._any_change(until - loop.time())
        if self._duty(self._archive.head) != duty or self._duty(head := await self._archive.fresh_head()) != duty:
            return None
        must_ask = head.claimed_for == duty or head.claimed_for > head.done or self._must_reissue(head)
        must_ask = (must_ask or self._must_finish(head)) and not self._is_invited
        is_led = must_ask and await self._lead_check.is_at_work(head.lead, head.term)
        if self._is_slow and not is_led:  # it may only have been the first to ask
            changed = self._archive.changed
            await changed.after(changed.count, TURN_S * (len(candidates) + 1))
            is_led = self._archive.head != head
        if is_led or not self._may_lead:
            await self._invited.after(self._invited.count, TURN_S)
            return None
        self._term = head.term + 1  # set first: a stand-in may ask before the swap's answer arrives
        try:
            return await self._archive.advance(head, replace(head, lead=self._name, term=self._term, claimed_for=duty))
        except BaseException:
            self._term = None
            raise

    @property
    def _is_slow(self) -> bool:
        return self._calendar.page.standings.of(self._name) is Standing.SLOW

    @property
    def _may_lead(self) -> bool:
        is_away = self._name in self._calendar.page.away
        return self._liveness.has_company and not is_away and not self._churn.is_stopping

    async def _while_lead(self, head: Head) -> None:
        async def until_replaced() -> None:
            await self._until_over(head.term)
            raise Replaced

        async def until_away() -> None:
            await self._calendar.until(lambda page: self._name in page.away)
            raise Replaced("it has been marked away")

        try:
            await first_done(self._lead(head), until_replaced(), until_away())
        finally:
            self._term, self._gives_way = None, False

    async def _lead(self, head: Head) -> None:
        """A newer refresh has a lead of its own, which takes over whatever is left here.

        If a reissue cannot wait, the lead finishes one before it gives way, and makes any refreshes meanwhile itself.
        """
        if head.claimed_for > (done_before := head.done):
            head = await self._refresh(head, head.claimed_for)
        await self._calendar.until_closed(head.done)  # an older page may not know these ranges' settings
        passed_over = schedule.passed_over(done_before, head.done, self._calendar.page)
        must_reissue, basis = bool(passed_over) or self._must_reissue(head), None
        while self._duty(head) == head.claimed_for or (must_reissue and (head.reviewed < head.done or head.stale)):
            self._gives_way = not must_reissue
            if head.reviewed >= head.done or self._mends_first(head):
                basis = head
            if basis is None or not (basis is head or self._goes_on_from(basis, head)):
                head = await self._let_go(await self._archive.advance(head, await self._review.after_refresh(head)))
            elif head.stale:
                self._gives_way = not (must_reissue or self._must_finish(head))
                meanwhile = None if self._gives_way else self._refresh_until
                head = await self._let_go(await self._reissue(head, head.stale[0], meanwhile, basis))
                must_reissue = self._goes_on_from(basis, head)
            elif (after := await self._with_twins(head)) != head:
                head = await self._archive.advance(head, after)
            else:
                head = await self._await_recovery(head)

    async def _with_twins(self, head: Head) -> Head:
        twins = self._review.twins
        return await twins.caught_up(head) if twins.has_work(head) and not self._is_shedding() else head

    async def _refresh(self, head: Head, end: int) -> Head:
        with self._churn.before_stopping():
            return await self._ranges.refresh(head, end)

    async def _reissue(
        self, head: Head, end: int, meanwhile: Meanwhile | None = None, basis: Head | None = None
    ) -> Head:
        with self._churn.before_stopping():
            return await self._ranges.reissue(head, end, meanwhile, basis)

    async def _refresh_until(self, head: Head, examining: asyncio.Future[Result | None]) -> Head:
        while not examining.done():
            if (duty := self._duty(head)) and duty > head.done:
                if self._is_slow:
                    raise Replaced("it has set itself aside")
                head = await self._refresh(await self._archive.advance(head, replace(head, claimed_for=duty)), duty)
                await self._calendar.until_closed(head.done)
            else:
                await first_done(asyncio.wait([examining]), self._any_change())
        return head

    def _mends_first(self, head: Head) -> bool:
        """While CPU is short, no review comes between the reissues of gaps. All that it found would go behind them."""
        return self._is_shedding() and any(end in head.gapped for end in head.stale[:1])

    def _goes_on_from(self, basis: Head, head: Head) -> bool:
        """Whether the next reissue is made as if it had begun at the earlier head, so that it waits for no review.

        A short period may have no room for a refresh, its review and a reissue. See journal/bugs/reissue-cut-short.md.
        """
        can_wait = head.done - head.reviewed < LONGEST_UNREVIEWED_S and not (head.gapped or head.failed)
        return can_wait and self._may_lead and self._must_finish(head) and head.stale[0] in basis.stale

    def _is_behind(self) -> bool:
        self._next_reissue.note(self._archive.head, self._liveness.now())
        return self._next_reissue.is_behind

    def _must_finish(self, head: Head) -> bool:
        """A cluster that is short of CPU or of time cannot afford to throw away a reissue that it has begun."""
        is_short = self._is_shedding() or self._is_behind()
        return bool(head.stale) and is_short and head.lead not in self._calendar.page.avoided

    def _must_reissue(self, head: Head) -> bool:
        """When they are behind or starved, and for a failed range, which keeps the cluster unhealthy."""
        is_retrying = any(failure.end in head.stale[:1] for failure in head.failed)
        return is_retrying or self._is_behind() or retention.is_starved(head, self._calendar.page)

    async def _let_go(self, head: Head) -> Head:
        """Expires the messages that no range needs any more, and the results that have outlived theirs."""
        page, settings = self._calendar.page, self._calendar.settings
        floor, held = retention.to_keep(head, page)
        kept = page.kept.narrowed_to(KeptSlots.of(min(floor, settings.slot(self.in_use_since())), held))
        if kept == page.kept:
            return head
        await self._calendar.keep_only(kept)
        before = min(int(settings.result_life.oldest_at(head.done)), kept.oldest * settings.window_s)
        return await self._publisher.expire(head, before)

    async def _await_recovery(self, head: Head) -> Head:
        """A range whose missing windows have all come back does not wait for the next refresh."""
        await asyncio.sleep(RECOVERY_POLL_S)
        for end in reversed(head.gapped):
            lanes = await self._review.recovered(end)
            if lanes and all(lanes):
                head = await self._reissue(head, end)
            await asyncio.sleep(RECOVERY_POLL_S * len(lanes) / 100 if end in head.gapped else 0)
        return head


def _progress(head: Head) -> object:
    return head.version, head.reviewed, head.stale
