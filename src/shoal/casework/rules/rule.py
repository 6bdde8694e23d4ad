"""A benign rule, and which keywords it fits. No I/O."""

from collections.abc import Hashable, Iterable, Sequence
from functools import cached_property
from itertools import product
from typing import Self

from msgspec.structs import replace

from shoal.casework.orders import StandingOrder, names_them
from shoal.records.hosts import without_anchor
from shoal.records.keywords import keyword_hash
from shoal.records.typed_terms import as_read_now
from shoal.refresh.groups.keys import LEAST_SCRIPT_WORDS, keys_of
from shoal.windows.erasures import Erased


class BenignRule(StandingOrder, frozen=True, kw_only=True):
    """Crowds that post these `links`, or the words of this `script`, in these `rooms` need nobody's attention.

    Such crowds may also say the `usual_words`. It applies to what is published `after_version`,
    and to the long results `after_long_version`.
    A rule that `is_removed` hides nothing, not even in earlier results.
    One that `has_every_link` was made by release 0.6.0 or later. Earlier ones kept no anchor, and no address that was
    only a masked link's label, so they allow any.
    """

    links: tuple[str, ...]
    script: tuple[str, ...]
    usual_words: tuple[str, ...]
    rooms: tuple[str, ...]
    after_version: int
    after_long_version: int = 0
    is_removed: bool = False
    has_every_link: bool = False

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

    def without(self, erased: Erased) -> Self:
        """One that is about something else goes on, but not for a usual word or a room that names them."""
        if not self.is_about(erased):
            usual = tuple(word for word in self.usual_words if not names_them(word, erased))
            places = tuple(erased.from_text(room) if names_them(room, erased) else room for room in self.rooms)
            return replace(super().without(erased), usual_words=usual, rooms=places)
        words = tuple(word for word in self.usual_words if not erased.words_in(word))
        links, script, rooms = (tuple(map(erased.from_text, it)) for it in (self.links, self.script, self.rooms))
        masked = replace(super().without(erased), links=links, script=script, usual_words=words, rooms=rooms)
        return masked.removed(erased.each[-1].until)

    def removed(self, now: float) -> Self:
        return replace(self, is_removed=True, until=min(self.until, int(now)))

    @cached_property
    def words(self) -> frozenset[int]:
        """The hashes of all that it vouches for beside its links."""
        return keys_of(as_read_now(self.links)).script.union(map(keyword_hash, (*self.script, *self.usual_words)))

    @cached_property
    def vouched_links(self) -> frozenset[str]:
        return keys_of(as_read_now(self.links)).links.union(self.links)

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

    def fits(
        self, keywords: Sequence[str], rooms: Sequence[str], end: int, labels: Iterable[tuple[str, str]] = ()
    ) -> bool:
        """Whether a group's keywords and busiest rooms, in the range that ends then, show nothing else.

        Links are compared as they are spelt, since one that only looks like a harmless link is the usual way to phish.
        """
        if end > self.until or not rooms or not all(room in self.rooms for room in rooms):
            return False
        keys = keys_of(keywords)
        if self.other_links(keys.links, labels) or (new := len(keys.script - self.words)) >= LEAST_SCRIPT_WORDS:
            return False
        has_script = not keys.script.isdisjoint(map(keyword_hash, self.script)) and 2 * new < len(keys.script)
        return bool(keys.links) or has_script
