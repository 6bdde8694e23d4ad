"""A watch, and what the ledger keeps of its matches. No I/O."""

from collections.abc import Hashable, Sequence
from typing import TYPE_CHECKING, Annotated, Literal, Self

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.orders import NewOrder, StandingOrder, Typed
from shoal.records.facts import Tag
from shoal.records.folding import MASK, stable_hash
from shoal.records.readers.layout import PADDING
from shoal.records.typed_terms import readings_of, terms_in, typed_keywords

if TYPE_CHECKING:
    from shoal.windows.erasures import Erased

MOST_KEYWORDS = 20
BEFORE_TAG = "\0\0"
AROUND_NAMES = "\1"  # JSON has none


class NewWatch(NewOrder, kw_only=True):
    """A message matches if it has every word, link and site of the `text`, and any `tag`, and is by any `user`.

    That is the one person who has had the name, or whoever had it `at` some time. It lasts for so many `days` from now.
    """

    text: Typed | None = None
    tag: Tag | None = None
    user: Typed | None = None
    at: Annotated[float, msgspec.Meta(ge=0, lt=10**11)] | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        self.text, self.tag = self.text and self.text.replace(BEFORE_TAG, " "), self.tag and self.tag.strip(PADDING)
        if (self.text or not (self.tag or self.user)) and not 0 < len(
            set(typed_keywords(self.text or ""))
        ) <= MOST_KEYWORDS:
            raise ValueError(f"a watch needs a word, a link or a site, and takes up to {MOST_KEYWORDS} of them")
        if self.tag == "":
            raise ValueError("a tag cannot be blank")
        if self.at is not None and not self.user:
            raise ValueError("`at` goes with a `user`")


class HeldName(msgspec.Struct, frozen=True, order=True):
    """A name that is known to have been somebody's from one time, and to another unless it still is."""

    name: str
    start: float = msgspec.field(name="from")
    end: float | None = msgspec.field(name="to", default=None)


class TextWatch(StandingOrder, frozen=True, kw_only=True):
    """It is for messages with all the `keywords` of its `text` and any `tag`, in the windows from `since` to `until`.

    With a `user`, they must also be under that person's `names`. One with none of these was ended by an erasure.
    """

    text: str
    keywords: tuple[str, ...]
    since: int
    tag: str | UnsetType = UNSET
    user: str | UnsetType = UNSET
    names: tuple[HeldName, ...] | UnsetType = UNSET

    @property
    def names_now(self) -> list[str]:
        return sorted({each.name for each in self.names or () if each.end is None})

    @property
    def query(self) -> str:
        """What the lanes look for, as matching.py reads it. It is empty once an erasure has ended the watch."""
        text = self.text.lstrip(AROUND_NAMES) if self.keywords else ""
        names = f"{AROUND_NAMES}{msgspec.json.encode(self.names).decode()}{AROUND_NAMES}" if self.user else ""
        return names + (f"{text}{BEFORE_TAG}{self.tag}" if self.tag else text)

    @property
    def essence(self) -> Hashable:
        terms = frozenset(readings_of(term)[0].tokens for term in terms_in(self.text) if self.keywords)
        return terms, self.tag, bool(self.user), *self.names_now

    @property
    def wording(self) -> Sequence[str]:
        return (self.text,) if self.keywords else ()

    def is_about(self, erased: "Erased") -> bool:
        held = (it.held(stable_hash(each.name), each.start) for each in self.names or () for it in erased.each)
        return super().is_about(erased) or bool(self.user and (erased.is_member(self.user, self.since) or any(held)))

    def without(self, erased: "Erased") -> Self:
        if not self.is_about(erased):
            return super().without(erased)
        until = min(self.until, int(erased.each[-1].until))
        return replace(super().without(erased), text=MASK, keywords=(), tag=UNSET, user=UNSET, names=UNSET, until=until)

    def renewing(self, earlier: Self) -> Self:
        if earlier.until < self.since:
            return super().renewing(earlier)
        return replace(super().renewing(earlier), since=earlier.since, names=earlier.names)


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
