"""A watch, and what the ledger keeps of its matches. No I/O."""

from collections.abc import Hashable, Sequence
from typing import Literal, Self

import msgspec
from msgspec.structs import replace

from shoal.casework.orders import NewOrder, StandingOrder, Typed
from shoal.casework.readings import refanged
from shoal.records.phrases import readings_of
from shoal.records.typed_terms import terms_in, typed_keywords
from shoal.windows.erasures import MASK, Erased

MOST_KEYWORDS = 20


class NewWatch(NewOrder, kw_only=True):
    """A message matches if it has every word, link and site of the `text`. It lasts for so many `days` from now."""

    text: Typed

    def __post_init__(self) -> None:
        super().__post_init__()
        if not 0 < len(set(typed_keywords(self.text))) <= MOST_KEYWORDS:
            raise ValueError(f"a watch needs a word, a link or a site, and takes up to {MOST_KEYWORDS} of them")


class TextWatch(StandingOrder, frozen=True, kw_only=True):
    """It is for messages that have all the `keywords` of its `text`, in the windows from `since` to `until`.

    One with no keywords has been ended by an erasure.
    """

    text: str
    keywords: tuple[str, ...]
    since: int

    @property
    def essence(self) -> Hashable:
        terms = *terms_in(self.text), *terms_in(refanged(self.text))
        return frozenset(readings_of(term)[0].tokens for term in terms if self.keywords)

    @property
    def wording(self) -> Sequence[str]:
        return (self.text,) if self.keywords else ()

    def without(self, erased: Erased) -> Self:
        if not self.is_about(erased):
            return super().without(erased)
        until = min(self.until, int(erased.each[-1].until))
        return replace(super().without(erased), text=MASK, keywords=(), until=until)

    def renewing(self, earlier: Self) -> Self:
        return replace(super().renewing(earlier), since=earlier.since if earlier.until >= self.since else self.since)


class WatchedMessage(msgspec.Struct, omit_defaults=True):
    """`user` is the person, as results call them now, and `nick` what they showed.

    It has the `name` that it was sent under, if that is another.
    """

    user: str
    nick: str | None
    id: str
    ts: float
    room: str
    text: str
    name: str = ""


class WatchMatch(msgspec.Struct, kw_only=True):
    """The windows of this time had a `total` of matching messages, late ones included. Up to 20 are in `messages`."""

    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    total: int
    messages: list[WatchedMessage]


class MatchPlace(msgspec.Struct, frozen=True, array_like=True):
    """Where a watch matched: in these `lanes` of a slot, and so many times `elsewhere` in it.

    The slot's lanes count so many more `copies`, which are under other names than their messages.
    """

    slot: int
    lanes: list[int]
    elsewhere: int
    total: int
    copies: int = 0


class Watching(msgspec.Struct, frozen=True):
    """The slots `through` this one have been searched, but for the lanes that are `missing` of some.

    `given_up` counts the windows that never were. `recent` has each watch's last matches, oldest first.
    """

    through: int = 0
    missing: dict[int, list[int]] = {}
    given_up: int = 0
    recent: dict[str, list[MatchPlace]] = {}
    totals: dict[str, int] = {}
    format: Literal[1] = 1


class ListedWatch(TextWatch, frozen=True, kw_only=True):
    """A watch, the `total` of the messages that it has matched, and the end of the last window that had one."""

    total: int
    last_matched: int | None


class WatchList(msgspec.Struct):
    """So many windows are `unsearched` because they cannot be read yet, and so many were `given_up`."""

    watches: list[ListedWatch]
    searched_through: int | None
    unsearched: int
    given_up: int


class WatchRecord(ListedWatch, frozen=True, kw_only=True):
    """A watch with its newest `matches` first. So many more are `unreadable` just now."""

    matches: list[WatchMatch]
    unreadable: int
