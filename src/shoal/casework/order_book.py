"""Keeps standing orders in the ledger, one entry for each kind."""

import secrets
from collections.abc import Callable
from functools import partial
from typing import Generic, TypeVar

import msgspec

from shoal.casework.decisions import BadDecision
from shoal.casework.orders import StandingOrder
from shoal.ledger.interface import Ledger
from shoal.ledger.repeats import noting_call
from shoal.ledger.rewriting import rewrite_entries
from shoal.records.lifetime import Lifetime
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import Erased
from shoal.windows.settings import Settings

LANE = 4  # its crew's first member looks after them; other duties have the lanes before it
MOST_BYTES = 500_000
T = TypeVar("T", bound=StandingOrder)


def keeps_orders(name: str, calendar: Calendar) -> bool:
    crews = calendar.placement().crews
    return crews[LANE % len(crews)][0] == name


def new_id(letter: str) -> str:
    """It is drawn at random. A hash of what the order names would confirm a guess, even after an erasure."""
    return f"{letter}-{secrets.token_hex(5)}"


class OrderBook(Generic[T]):
    """The orders of one kind, which is also the `key` of their entry. It takes the `most` of them."""

    def __init__(self, ledger: Ledger, key: str, decode: Callable[[bytes], list[T]], most: int) -> None:
        self._ledger, self._key, self._decode, self._most = ledger, key, decode, most
        self._revision, self._orders = 0, list[T]()

    async def read(self) -> list[T]:
        """The very same list, for as long as none has changed."""
        if (entry := await self._ledger.get(self._key)) and entry.revision > self._revision:
            self._revision, self._orders = entry.revision, self._decode(entry.value)
        return self._orders

    async def get(self, id: str) -> T | None:
        return next((each for each in await self.read() if each.id == id), None)

    async def add(self, new: T, call: str | None = None) -> T:
        def with_it(old: list[T]) -> list[T]:
            same = next((each for each in old if each.essence == new.essence), None)
            orders = [*(each for each in old if each is not same), new.renewing(same) if same else new]
            if len(orders) > self._most or len(msgspec.json.encode(orders)) > MOST_BYTES:
                raise BadDecision(f"a cluster keeps {self._most:,} {self._key}, of {MOST_BYTES // 1000} kB in all")
            return orders

        orders = await self.change(with_it, call)
        return next((each for each in reversed(orders) if each.essence == new.essence), new)

    async def change(self, change: Callable[[list[T]], list[T]], call: str | None = None) -> list[T]:
        while True:
            old, revision = await self.read(), self._revision
            if (also := await noting_call(self._ledger, self._key, call)) is None:
                return old
            is_idle = (new := change(old)) == old and not also
            if is_idle or await self._ledger.swap(self._key, revision, msgspec.json.encode(new), also):
                return new

    async def keep_up(self, name: str, calendar: Calendar, life: Callable[[Settings], Lifetime]) -> None:
        """Forgets each order once all that it applied to has come to the end of its `life`."""

        def unexpired(orders: list[T]) -> list[T]:
            oldest = life(calendar.settings).oldest_at((calendar.page.closed + 1) * calendar.settings.window_s)
            return [each for each in orders if each.until >= oldest]

        while True:
            count = calendar.changed.count
            if keeps_orders(name, calendar):
                await keep_trying(partial(self.change, unexpired), f"expire the {self._key}")
            await calendar.changed.after(count)

    async def erase(self, erased: Erased) -> None:
        def rewritten(_: str, value: bytes) -> bytes:
            return msgspec.json.encode([each.without(erased) for each in self._decode(value)])

        await rewrite_entries(self._ledger, self._key, rewritten)
