"""Standing orders that analysts leave with the cluster for a time: benign rules and watches.

Each kind is one ledger entry. An order ends at a time of the chat's clock, and is listed for a while after that.
"""

import secrets
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from typing import Annotated, Generic, Self, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.casework.decisions import BadDecision, Reason
from shoal.casework.repeats import noting_call
from shoal.detector.everyday import is_everyday
from shoal.detector.index.tokens import word_of
from shoal.ledger.interface import Ledger
from shoal.ledger.rewriting import rewrite_entries
from shoal.records.keywords import keyword_hash, keywords
from shoal.records.lifetime import Lifetime
from shoal.refresh.groups.keys import keys_of
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import MASK, Erased
from shoal.windows.settings import Settings

LANE = 4  # its crew's first member looks after them; other duties have the lanes before it
MOST_BYTES = 500_000
DAY_S = 86_400
USUAL_DAYS, MOST_DAYS = 30.0, 366

Typed = Annotated[str, msgspec.Meta(min_length=1, max_length=2000)]


class NewOrder(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """It lasts for so many `days` from now."""

    reason: Reason
    days: float = USUAL_DAYS

    def __post_init__(self) -> None:
        if not self.reason.strip():
            raise ValueError("it needs a reason")
        if not 0 < self.days <= MOST_DAYS:
            raise ValueError(f"it can last for more than 0 days, and at most {MOST_DAYS}")


class StandingOrder(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """It was first made `at` this time, was last renewed `by` this token, and holds `until` that one.

    `erasure` is the number of the erasure that has ended it, if one has.
    """

    id: str
    reason: str
    by: str
    at: int
    until: int
    erasure: int = 0

    @property
    def wording(self) -> Sequence[str]:
        """The texts, links and words that it is for."""
        raise NotImplementedError

    @property
    def essence(self) -> Hashable:
        """Equal for orders that ask for the same, so that making one again renews it."""
        raise NotImplementedError

    @property
    def all_words(self) -> Sequence[str]:
        """Its wording, and whatever else in it users may have chosen."""
        return self.wording

    def renewing(self, earlier: Self) -> Self:
        return replace(self, id=earlier.id, at=earlier.at)

    def is_about(self, erased: Erased) -> bool:
        """Whether it has one of their names that is no everyday word, or has nothing but their names and nicks.

        Users choose their own nicks, so a nick beside other words is not enough. Nor is a part of a link.
        But a whole name may look like one, as `ann.smith` does.
        """
        pieces = [piece for text in self.wording for piece in text.split()]
        links = [piece for piece in pieces if keys_of(keywords(piece)).sites]
        if any(_is_only_a_name(link, erased) for link in links):
            return True
        text = " ".join(piece for piece in pieces if piece not in links)
        theirs, others = erased.words_in(text), keywords(erased.from_text(text).replace(MASK, " "))
        if theirs and not links and not others:
            return True
        return names_them(text, erased)

    def without(self, erased: Erased) -> Self:
        """One that is about them also ends, since it would mean something else. It stays listed, to say so."""
        erasure = erased.each[-1].number if self.is_about(erased) else self.erasure
        return replace(self, reason=erased.from_text(self.reason), erasure=erasure)


T = TypeVar("T", bound=StandingOrder)


def names_them(text: str, erased: Erased) -> bool:
    """Whether it has one of their names that is no everyday word."""
    names = filter(erased.has_name, erased.words_in(text))
    in_names = [keyword_hash(word) for name in names for word in keywords(name)]
    return not is_everyday(word_of(np.array(in_names, np.uint64))).all()


def _is_only_a_name(piece: str, erased: Erased) -> bool:
    return any(map(erased.has_name, erased.words_in(piece))) and not keywords(
        erased.from_text(piece).replace(MASK, "", 1)
    )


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
            if (new := change(old)) == old or await self._ledger.swap(
                self._key, revision, msgspec.json.encode(new), also
            ):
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
