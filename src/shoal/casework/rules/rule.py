"""A benign rule, and which keywords it fits. No I/O."""

from collections.abc import Hashable, Iterable, Sequence
from functools import cached_property
from itertools import product
from typing import TYPE_CHECKING, Annotated, Self

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import asdict, replace

from shoal.casework.decisions import Reason
from shoal.casework.orders import NewOrder, StandingOrder, Typed, names_them
from shoal.detector.findings import Group
from shoal.records.hosts import without_anchor
from shoal.records.keywords import keyword_hash
from shoal.records.link_readings import other_links
from shoal.records.typed_terms import as_read_now, typed_keywords
from shoal.refresh.groups.keys import LEAST_SCRIPT_WORDS, keys_of
from shoal.refresh.result import is_long

if TYPE_CHECKING:
    from shoal.windows.erasures import Erased


class BenignRule(StandingOrder, frozen=True, kw_only=True):
    """Crowds that post these `links`, or the words of this `script`, in these `rooms` need nobody's attention.

    Such crowds may also say the `usual_words`. It applies to what is published `after_version`,
    and to the long results `after_long_version`.
    A rule that `is_removed` hides nothing, not even in earlier results.
    Unless it `has_every_link`, it kept no anchor, and no address that was only a masked link's label, so it allows any.
    One for `all_rooms` lists none.
    """

    links: tuple[str, ...]
    script: tuple[str, ...]
    usual_words: tuple[str, ...]
    rooms: tuple[str, ...]
    after_version: int
    after_long_version: int = 0
    is_removed: bool = False
    has_every_link: bool = False
    all_rooms: bool = False

    @property
    def essence(self) -> Hashable:
        return frozenset(self.links), frozenset(self.script), frozenset(self.rooms)

    def renewing(self, earlier: Self) -> Self:
        words = tuple(sorted({*self.usual_words, *earlier.usual_words}))
        first, renewed = self if earlier.is_removed else earlier, replace(super().renewing(earlier), usual_words=words)
        return replace(renewed, after_version=first.after_version, after_long_version=first.after_long_version)

    @property
    def wording(self) -> Sequence[str]:
        return *self.links, *self.script

    @property
    def all_words(self) -> Sequence[str]:
        return *self.wording, *self.usual_words

    def without(self, erased: "Erased") -> Self:
        """One that is about something else goes on, but not for a usual word or a room that names them."""
        if not self.is_about(erased):
            usual = tuple(word for word in self.usual_words if not names_them(word, erased))
            places = tuple(erased.from_text(room) if names_them(room, erased) else room for room in self.rooms)
            return replace(super().without(erased), usual_words=usual, rooms=places)
        words = tuple(word for word in self.usual_words if not erased.words_in(word))
        links, script, rooms = (tuple(map(erased.from_text, it)) for it in (self.links, self.script, self.rooms))
        masked = replace(super().without(erased), links=links, script=script, usual_words=words, rooms=rooms)
        return masked.removed(erased.each[-1].until)

    def holds_in(self, rooms: Sequence[str]) -> bool:
        return self.all_rooms or (bool(rooms) and all(room in self.rooms for room in rooms))

    def made_after(self, version: int) -> int:
        """The last version of this one's series that it does not apply to."""
        return self.after_long_version if is_long(version) else self.after_version

    def removed(self, now: float) -> Self:
        return replace(self, is_removed=True, until=min(self.until, int(now)))

    @cached_property
    def words(self) -> frozenset[int]:
        """The hashes of all that it vouches for beside its links."""
        return keys_of(as_read_now(self.links)).script.union(map(keyword_hash, (*self.script, *self.usual_words)))

    @cached_property
    def vouched_links(self) -> frozenset[str]:
        return keys_of(as_read_now(self.links)).links.union(self.links)

    @cached_property
    def readings(self) -> frozenset[str]:
        """The other readings that its links have however they are posted, such as an address that one holds."""
        return frozenset[str]().union(*(other_links(f"http://{each}") for each in self.vouched_links))

    def other_links(self, links: Iterable[str], labels: Iterable[tuple[str, str]] = ()) -> set[str]:
        """Those that it does not vouch for. Each of the `labels` is a link that only masks another, and that one."""
        others = set(links) - self.vouched_links
        if self.has_every_link:
            return others
        masks = {(label, bool(self.other_links([target]))) for label, target in labels}
        others = {link for link in others if (link, False) not in masks or (link, True) in masks}
        return {link for link in others if without_anchor(link) not in self.vouched_links}

    def may_fit(self, keywords: Sequence[str], rooms: Sequence[str]) -> bool:
        """Only the group's messages show which of its links are labels."""
        targets = self.vouched_links.intersection(map(without_anchor, keywords))
        return self.fits(keywords, rooms, self.until, product(keywords, targets))

    def fits_but_for_links(self, group: Group) -> bool:
        others = self.other_links(keys_of(group.keywords).links)
        return self.may_fit([word for word in group.keywords if word not in others], group.rooms)

    def fits(
        self, keywords: Sequence[str], rooms: Sequence[str], end: int, labels: Iterable[tuple[str, str]] = ()
    ) -> bool:
        """Whether a group's keywords and busiest rooms, in the range that ends then, show nothing else.

        Links are compared as they are spelt, since one that only looks like a harmless link is the usual way to phish.
        """
        if end > self.until or not self.holds_in(rooms):
            return False
        keys = keys_of(keywords)
        if self.other_links(keys.links, labels) or (new := len(keys.script - self.words)) >= LEAST_SCRIPT_WORDS:
            return False
        has_script = not keys.script.isdisjoint(map(keyword_hash, self.script)) and 2 * new < len(keys.script)
        return bool(keys.links) or has_script


class NewRule(NewOrder, kw_only=True):
    """It vouches for these `links` and the words of these `scripts`, and for those of the group that it is `like`.

    Without `rooms` or `all_rooms`, it is for that group's. It lasts for so many `days` from now.
    """

    links: Annotated[tuple[Typed, ...], msgspec.Meta(max_length=100)] = ()
    scripts: Annotated[tuple[Typed, ...], msgspec.Meta(max_length=20)] = ()
    like: Annotated[str, msgspec.Meta(max_length=100)] | None = None
    rooms: Annotated[tuple[Typed, ...], msgspec.Meta(max_length=1000)] = ()
    all_rooms: bool = False

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.rooms and self.all_rooms:
            raise ValueError("a rule is for some rooms or for all, not both")


class DraftRule(NewRule, kw_only=True):
    """A rule that is only to be tried, and which needs no reason yet."""

    reason: Reason = ""

    def __post_init__(self) -> None:
        self.reason = self.reason.strip() or "a dry run"
        super().__post_init__()


class AddedRule(BenignRule, frozen=True, kw_only=True):
    """`notes` say how its rooms were read, and which of its rooms and links may not do what was meant."""

    notes: list[str] | UnsetType = UNSET

    @classmethod
    def of(cls, rule: BenignRule, typed_links: Sequence[str], on_rooms: Sequence[str]) -> "AddedRule":
        typed = keys_of(word for link in typed_links for word in typed_keywords(link))
        sites = sorted(typed.links & typed.sites)
        on_links = (f'"{each}" vouches only for that very link, and for no page of the site.' for each in sites)
        return cls(**asdict(rule), notes=[*on_rooms, *on_links] or UNSET)


class HiddenGroup(msgspec.Struct):
    """A group that a rule has hidden. The last `version` in which it did so has this `size`."""

    id: str
    version: int
    first_seen: int
    last_seen: int
    size: int


class RuleRecord(BenignRule, frozen=True, kw_only=True):
    """A rule, and the groups that it `hid` in the retained versions, the newest first."""

    hid: list[HiddenGroup]


class FittingGroup(msgspec.Struct):
    """A row of the queue whose keywords and rooms fit a rule. Unless it `is_read`, its messages were not compared."""

    id: str
    version: int | None
    last_seen: int
    size: int
    verdict: str | None
    keywords: tuple[str, ...]
    rooms: tuple[str, ...]
    is_read: bool


class RuleDryRun(msgspec.Struct):
    """Of so many groups that were `tried`, the `rule` would have `hidden` these, had they had no verdict.

    The messages of the `escaping` ones depart from it. Those that are ruled `coordinated` come first, and `warnings`
    name any that it would have hidden. `notes` are as for a rule that is added. Nothing has been saved.
    """

    rule: BenignRule
    tried: int
    hidden: list[FittingGroup]
    escaping: list[FittingGroup]
    warnings: list[str]
    notes: list[str]
