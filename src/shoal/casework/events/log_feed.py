"""The logged events that a webhook is owed. Those of a watch, or of groups that share people, go in their order."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from functools import partial

from msgspec.structs import replace

from shoal.casework.events.bodies import Event
from shoal.casework.events.feed import Owed
from shoal.casework.events.log import EVENTS_A_PAGE, IN_DOUBT, EventLog, Logged, Subscription, Untaken
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none

MOST_WAITING = 5_000  # of matches, and of other events. Later ones stay in the log; 200 kB of the ledger each
MOST_PASSED_OVER = 5  # each may take as long as a read is waited for


class LogFeed:
    """Implements `EventFeed`. The messages of the slots before the `floor` have expired, and it may yet rise.

    When too many matches wait, a watch's further ones are set aside, and read from the log again in their turn.
    A sender of the last release would lose those.
    """

    def __init__(
        self,
        subscription: Subscription,
        kinds: Collection[str],
        log: EventLog,
        floor: Callable[[], int],
        make: Callable[[Logged], Awaitable[Event | None]],
        circles: Callable[[Collection[str]], Awaitable[dict[str, str]]],
        *,
        may_set_aside: bool = True,
    ) -> None:
        self._aside, self._may_set_aside = dict(subscription.aside), may_set_aside
        self._seen, self._kinds, self._log, self._make = subscription.seen, set(kinds), log, make
        self._kinds |= {IN_DOUBT} if any(kind.startswith("verdict.") for kind in kinds) else set()
        self._floor, self._circles, self._circle_of = floor, circles, dict[str, str]()
        self._waiting = {each.number: each for each in subscription.waiting if not self._has_expired(each)}
        self.expired = len(subscription.waiting) - len(self._waiting)
        self._made = 0  # the number of the event that was made last

    @property
    def subscription(self) -> Subscription:
        return Subscription(self._seen, tuple(it for _, it in sorted(self._waiting.items())), aside=dict(self._aside))

    async def queue_more(self) -> bool:
        has_more = await self._read_on()
        if groups := {each.subject for each in self._waiting.values() if each.slot is None}:
            self._circle_of = await or_none(self._circles(groups)) or dict.fromkeys(groups, "")
        return has_more

    async def _read_on(self) -> bool:
        if (after := self._next_aside()) is not None:
            await self._take_in(after, self._seen)
        unlimited = self._matches() if self._may_set_aside else []
        if len(self._waiting) - len(unlimited) >= MOST_WAITING or (last := await self._log.last()) <= self._seen:
            return self._next_aside() is not None
        await self._take_in(self._seen, last)
        return self._seen < last or self._next_aside() is not None

    def _matches(self) -> list[Untaken]:
        return [each for each in self._waiting.values() if each.slot is not None]

    def _next_aside(self) -> int | None:
        """From where to read again, if there is room, or a watch has nothing else waiting."""
        busy = {each.subject for each in matches} if len(matches := self._matches()) >= MOST_WAITING else ()
        return min((after for watch, after in self._aside.items() if watch not in busy), default=None)

    async def _take_in(self, after: int, last: int) -> None:
        """One page. It passes over a watch's matches while an earlier one of those is aside."""
        page, through, matches = await self._log.page(after, last), min(after + EVENTS_A_PAGE, last), self._matches()
        room, busy = MOST_WAITING - len(matches), {each.subject for each in matches}
        held = {watch for watch, its_place in self._aside.items() if its_place < after}
        for number, event in page.items():
            watch = None if event.slot is None else event.subject
            if event.kind not in self._kinds or watch in held or number <= self._aside.get(watch or "", self._seen):
                continue
            if watch and watch in busy and room <= 0 and self._may_set_aside:
                self._aside[watch] = number - 1
                held.add(watch)
            else:
                self._waiting[number] = Untaken(number, event.subject, event.slot)
                room -= bool(watch)
                busy.add(event.subject)
        self._seen = max(self._seen, through)
        places = {watch: at if watch in held else max(at, through) for watch, at in self._aside.items()}
        self._aside = {watch: at for watch, at in places.items() if at < self._seen}

    def owed(self) -> list[Owed]:
        """One call for each watch, and for each circle of groups, so that no release overtakes a ban."""
        lines = defaultdict[str, list[Untaken]](list)
        for each in self._waiting.values():
            lines[self._circle_of.get(each.subject, each.subject)].append(each)
        return list(map(self._owed_for, lines.values()))

    def _owed_for(self, line: list[Untaken]) -> Owed:
        first = line[0]
        make, settle = partial(self._first_of, line), partial(self._settle, first)
        return Owed(first.tries, make, settle, first.number, is_urgent=first.slot is None)

    async def _first_of(self, line: list[Untaken]) -> Event | None:
        """A match that cannot be read may never be, so it lets the next one go ahead."""
        troubles = list[RetryLater]()
        for each in line[: 1 if line[0].slot is None else MOST_PASSED_OVER]:
            try:
                return await self._event(each.number)
            except RetryLater as trouble:
                troubles.append(trouble)
        raise troubles[0]

    async def _event(self, number: int) -> Event | None:
        self._made, logged = number, (await self._log.page(number - 1, number)).get(number)
        event = await self._make(logged) if logged and logged.kind in self._kinds else None
        self.expired += event is None and self._has_expired(self._waiting[number])
        return event

    def _has_expired(self, each: Untaken) -> bool:
        return each.slot is not None and each.slot < self._floor()

    def _settle(self, first: Untaken, is_done: bool) -> None:
        if is_done:
            del self._waiting[self._made]
        else:
            self._waiting[first.number] = replace(first, tries=first.tries + 1)
