"""What a verdict was given on. "Benign" vouches for what a group said, and not for whatever its accounts say later."""

from collections import Counter
from collections.abc import Iterable
from itertools import accumulate

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.records.hosts import without_anchor
from shoal.records.keywords import keyword_hash
from shoal.records.link_readings import run_on_links
from shoal.records.typed_terms import as_read_now, cut_short, labels_in
from shoal.refresh.groups.keys import GroupKeys, keys_of
from shoal.refresh.result import Result, is_long

MOST_KEYWORD_BYTES = 4000
RUN_ON_SHARE = 0.25  # a result goes by a sample, so it may show an end that under half of the members post


class Basis(msgspec.Struct, frozen=True):
    """The version, or the query, in which the analyst saw the group, and the group's keywords there.

    A benign verdict that follows another also has the keywords of that one. `size` is the number of members. An old
    verdict may have none, and keeps its meaning: it covers any size, and every page of a site.

    `also_links` are those that many members posted, and that the keywords do not show: a masked link's label, and
    a link with the letters of another script that follow inside its path.
    """

    version: int | None
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    rooms: tuple[str, ...]
    keywords: tuple[str, ...]
    size: int | None = None
    also_links: tuple[str, ...] | UnsetType = UNSET

    @classmethod
    def of(cls, result: Result, group: Group) -> "Basis":
        place = result.version, result.start, result.end, tuple(result.rooms or ())
        return cls(*place, _fitting(group.said), len(group.members))

    def after(self, earlier: "Basis") -> "Basis":
        return replace(
            self,
            keywords=_fitting((*self.keywords, *earlier.keywords)),
            size=self.size and max(self.size, earlier.size or 0),
            also_links=_fitting((*(self.also_links or ()), *(earlier.also_links or ()))) or UNSET,
        )

    def with_links_in(self, posts: Iterable[tuple[str, str]]) -> "Basis":
        """With the `also_links` of these members and texts, which are those that were ruled on."""
        links, posts = self.keys.links, set(posts)

        def unshown(text: str) -> set[str]:
            labels = keys_of(label for label, target in labels_in(text) if without_anchor(target) in links).links
            return {link for link in run_on_links(text) if cut_short(link)[0] in links}.union(labels) - links

        by_text = {text: unshown(text) for text in {text for _, text in posts}}
        posters = Counter(link for _, link in {(user, link) for user, text in posts for link in by_text[text]})
        members = len({user for user, _ in posts})
        usual = sorted(
            link for link, count in posters.items() if count > members * (RUN_ON_SHARE if not link.isascii() else 0.5)
        )
        return replace(self, also_links=_fitting((*(self.also_links or ()), *usual)) or UNSET)

    @property
    def keys(self) -> GroupKeys:
        return keys_of(as_read_now(self.keywords).union(self.also_links or ()))

    def new_hosts(self, group: Group) -> list[str]:
        return sorted(keys_of(group.keywords).sites - self.keys.sites)

    def new_links(self, group: Group) -> set[str]:
        known, links = self.keys.links, keys_of(group.said).links
        return {link for link in links - known if without_anchor(link) not in known}

    def new_words(self, group: Group) -> list[str]:
        known, words = set(map(keyword_hash, as_read_now(self.keywords))), keys_of(group.keywords).words
        return [word for word in group.keywords if keyword_hash(word) not in known and word in words]

    def is_departed_from(self, group: Group, end: int, version: int | None = None, size: int | None = None) -> bool:
        """Whether a later range or a reissue shows a new link, keywords of which half are new, or twice the members.

        A link is enough by itself, because accounts that were taken over can keep their old words beside it. So is one
        to a known site, which may be a shortener or anybody's to write on. A query may have left out rooms or late
        records, so after a verdict on one, links and size count in every range that ends after the query's start.
        """
        is_reissue = end == self.end and self.size and self.version and (version or 0) > self.version
        is_later = end > self.end or is_reissue
        new_links = self.new_links(group)
        is_comparable = is_long(self.version or 0) or not is_long(version or 0)  # a period has only those on duty
        has_more = self.size and (new_links or (is_comparable and (size or len(group.members)) >= 2 * self.size))
        if has_more and (is_later or (self.version is None and end > self.start)):
            return True
        if not is_later:
            return False
        if not group.keywords:
            return bool(self.size and self.keywords)
        return bool(self.new_hosts(group)) or 2 * len(self.new_words(group)) >= len(group.said)


def _fitting(keywords: Iterable[str]) -> tuple[str, ...]:
    words = list(dict.fromkeys(keywords))
    sizes = accumulate(len(msgspec.json.encode(word)) + 1 for word in words)
    return tuple(word for word, size in zip(words, sizes, strict=True) if size <= MOST_KEYWORD_BYTES)
