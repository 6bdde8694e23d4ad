"""The events that cannot be worked out again from versions, kept in the ledger until every subscriber has taken them.

An event is written by the same swap as the change that it tells of, so there is never one without the other. That swap
cannot also take a number, so the event waits under NEW until it is collected into the numbered log. A crash may log it
twice. The keys sort after the seals, so that a backup reads them at the same moment as the verdicts.
"""

from collections.abc import Callable, Sequence
from typing import Final, Literal

import msgspec

from shoal.ledger.interface import Entry, Ledger
from shoal.ledger.rewriting import rewrite_entries

NEW, STAMP = "unsent/new/", "unsent/stamp"
LOG, LAST, SUBSCRIPTIONS = "unsent/log/", "unsent/last", "unsent/to/"
WEBHOOKS = "webhook/"
EVENTS_A_WRITE = 40  # each is under 30 kB
EVENTS_A_PAGE = 200

ChosenKind = Literal["verdict.given", "verdict.withdrawn", "watch.matched", "group.made"]
LoggedKind = Literal[ChosenKind, "bans.in_doubt"]
IN_DOUBT: Final = "bans.in_doubt"  # it goes to every webhook that takes a verdict's events


class Logged(msgspec.Struct, frozen=True):
    """An event about a `subject`, which is a group or a watch. One with a `slot` expires with that slot's messages.

    The `content` names no user. Those are looked up when the event is sent, so erasure and expiry have reached them.
    """

    id: str
    kind: LoggedKind
    subject: str
    content: msgspec.Raw
    slot: int | None = None


class Untaken(msgspec.Struct, frozen=True, array_like=True):
    """An event that a subscriber is owed, by its `number` in the log."""

    number: int
    subject: str
    slot: int | None
    tries: int = 0


class Subscription(msgspec.Struct, frozen=True):
    """A subscriber's place in the log. Of the events up to `seen`, it is owed only those that are `waiting`.

    It is also owed the matches of each watch that is set `aside`, after the number that this gives.
    """

    seen: int
    waiting: tuple[Untaken, ...] = ()
    format: Literal[1] = 1
    aside: dict[str, int] = {}

    @property
    def read_from(self) -> int:
        """The events after this number are still to be read."""
        return min([self.seen, *self.aside.values()])


def entries_for(events: Sequence[Logged]) -> dict[str, bytes]:
    """What a swap must also write, to log these events."""
    return {NEW + events[0].id: msgspec.json.encode(events), STAMP: b"1"} if events else {}


def _key(number: int) -> str:
    return f"{LOG}{number:012}"


_decode = msgspec.json.Decoder(list[Logged]).decode


class EventLog:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger

    async def add(self, event: Logged) -> None:
        """For a change that no single swap makes."""
        (key, value), *stamp = entries_for([event]).items()
        await self._ledger.swap(key, 0, value, dict(stamp))

    async def last(self) -> int:
        return (await self._counter())[0]

    async def _counter(self) -> tuple[int, int]:
        entry = await self._ledger.get(LAST)
        return (int(entry.value), entry.revision) if entry else (0, 0)

    async def collect(self) -> int:
        """Numbers the events that were written before the call, and returns the last number. Any node may do it."""
        while True:
            last, revision = await self._counter()
            new = await self._ledger.scan(NEW, NEW + "~")
            if new and not revision:  # the counter may only lack its key, and if so the webhooks refuse to be read
                await self._ledger.scan(WEBHOOKS, WEBHOOKS + "~")
            keys = sorted(new, key=lambda key: new[key].revision)
            for key in keys:
                if (appended := await self._append(_decode(new[key].value), last, revision)) is None:
                    break
                last, revision = appended
                await self._ledger.delete(key, key + " ")
            else:
                return last

    async def _append(self, events: Sequence[Logged], last: int, revision: int) -> tuple[int, int] | None:
        """The counter and its revision afterwards, or None if somebody else has changed it."""
        for first in range(0, len(events), EVENTS_A_WRITE):
            numbered = enumerate(events[first : first + EVENTS_A_WRITE], last + 1)
            entries = {_key(number): msgspec.json.encode([event]) for number, event in numbered}
            last += len(entries)
            if (written := await self._ledger.swap(LAST, revision, b"%d" % last, entries)) is None:
                return None
            revision = written
        return last, revision

    async def page(self, after: int, last: int) -> dict[int, Logged]:
        """The next few events, by their numbers."""
        entries = await self._ledger.scan(_key(after + 1), _key(min(after + EVENTS_A_PAGE, last) + 1))
        return {int(key.removeprefix(LOG)): _decode(entry.value)[0] for key, entry in entries.items()}

    async def subscribing(self, id: str) -> dict[str, bytes]:
        """What a swap must also write, so that a subscriber is owed every event from now on."""
        if await self._ledger.get(SUBSCRIPTIONS + id):
            return {}
        return {SUBSCRIPTIONS + id: msgspec.json.encode(Subscription(await self.collect()))}

    def unsubscribing(self, id: str) -> dict[str, None]:
        return {SUBSCRIPTIONS + id: None}

    async def subscription(self, id: str) -> tuple[Subscription, int] | None:
        entry = await self._ledger.get(SUBSCRIPTIONS + id)
        return entry and (_subscription(entry), entry.revision)

    async def subscriptions(self) -> dict[str, Subscription]:
        entries = await self._ledger.scan(SUBSCRIPTIONS, SUBSCRIPTIONS + "~")
        return {key.removeprefix(SUBSCRIPTIONS): _subscription(entry) for key, entry in entries.items()}

    async def advance(self, id: str, revision: int, subscription: Subscription) -> None:
        await self._ledger.swap(SUBSCRIPTIONS + id, revision, msgspec.json.encode(subscription))

    async def trim(self) -> None:
        """Deletes the events that every subscriber has seen, but for the stretch in which some are still waiting."""
        (last, _), subscriptions = await self._counter(), (await self.subscriptions()).values()
        stop = min([last, *(each.read_from for each in subscriptions)]) + 1
        held = [each.waiting[end].number for each in subscriptions if each.waiting for end in (0, -1)]
        await self._ledger.delete(_key(0), _key(min([stop, *held])))
        if held and max(held) + 1 < stop:
            await self._ledger.delete(_key(max(held) + 1), _key(stop))

    async def owed_subjects(self) -> set[str]:
        """Those with an event that some subscriber may still have to be sent."""
        if not (subscriptions := (await self.subscriptions()).values()):
            return set()
        subjects = {untaken.subject for each in subscriptions for untaken in each.waiting}
        for entry in (await self._ledger.scan(NEW, NEW + "~")).values():
            subjects.update(event.subject for event in _decode(entry.value))
        for after in range(min(each.read_from for each in subscriptions), last := await self.last(), EVENTS_A_PAGE):
            subjects.update(event.subject for event in (await self.page(after, last)).values())
        return subjects

    async def rewrite(self, change: Callable[[Logged], Logged]) -> None:
        """Changes every event. The counter is written in between, so a collector that read one too early must fail."""

        def changed(_: str, value: bytes) -> bytes:
            return msgspec.json.encode([change(event) for event in _decode(value)])

        if await self._ledger.get(STAMP) is None:
            return
        await rewrite_entries(self._ledger, NEW, changed)
        last, revision = await self._counter()
        while not await self._ledger.swap(LAST, revision, b"%d" % last):
            last, revision = await self._counter()
        await rewrite_entries(self._ledger, LOG, changed)


def _subscription(entry: Entry) -> Subscription:
    return msgspec.json.decode(entry.value, type=Subscription)
