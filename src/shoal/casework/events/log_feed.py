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

MOST_WAITING = 5_000  # later events stay in the log until there is room; 200 kB of the ledger
MOST_PASSED_OVER = 5  # each may take as long as a read is waited for


class LogFeed:
    """Implements `EventFeed`. The messages of the slots before the `floor` have expired, and it may yet rise."""

    def __init__(
        self,
        subscription: Subscription,
        kinds: Collection[str],
        log: EventLog,
        floor: Callable[[], int],
        make: Callable[[Logged], Awaitable[Event | None]],
        circles: Callable[[Collection[str]], Awaitable[dict[str, str]]],
    ) -> None:
        self._seen, self._kinds, self._log, self._make = subscription.seen, set(kinds), log, make
        self._kinds |= {IN_DOUBT} if any(kind.startswith("verdict.") for kind in kinds) else set()
        self._floor, self._circles, self._circle_of = floor, circles, dict[str, str]()
        self._waiting = {each.number: each for each in subscription.waiting if not self._has_expired(each)}
        self.expired = len(subscription.waiting) - len(self._waiting)
        self._made = 0  # the number of the event that was made last

    @property
    def subscription(self) -> Subscription:
        return Subscription(self._seen, tuple(self._waiting.values()))

    async def queue_more(self) -> bool:
        has_more = await self._read_on()
        if groups := {each.subject for each in self._waiting.values() if each.slot is None}:
            self._circle_of = await or_none(self._circles(groups)) or dict.fromkeys(groups, "")
        return has_more

    async def _read_on(self) -> bool:
        if len(self._waiting) >= MOST_WAITING or (last := await self._log.last()) <= self._seen:
            return False
        for number, event in (await self._log.page(self._seen, last)).items():
            if event.kind in self._kinds:
                self._waiting[number] = Untaken(number, event.subject, event.slot)
        self._seen = min(self._seen + EVENTS_A_PAGE, last)
        return self._seen < last

    def owed(self) -> list[Owed]:
        """One call for each watch, and for each circle of groups, so that no release overtakes a ban."""
        lines = defaultdict[str, list[Untaken]](list)
        for each in self._waiting.values():
            lines[self._circle_of.get(each.subject, each.subject)].append(each)
        return [Owed(it[0].tries, partial(self._first_of, it), partial(self._settle, it[0])) for it in lines.values()]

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
