"""What a look-up or a filter asks for: a user, a keyword or a group. No I/O."""

import re
from collections.abc import Iterable, Sequence
from functools import cached_property, lru_cache
from typing import Literal

import msgspec

from shoal.identity.names import as_shown
from shoal.records.folding import stable_hash
from shoal.records.hosts import earlier_spellings, from_punycode, host_in, without_anchor
from shoal.records.keywords import keyword_hash, keywords
from shoal.records.link_readings import refanged
from shoal.records.typed_terms import as_read_now, typed_keywords
from shoal.refresh.groups.keys import terms_finding
from shoal.windows.settings import Settings

_MAY_HAVE_VOWEL_MARKS = re.compile("[\u0590-\u06ff]")
_ODD_LINK = re.compile(r"(?:^|\s|//)[^/\s]*(?:@|:\d)|\./|[%()\[\]\\]|[^ -~]")
"""It has a user, a port, dots, escapes, or a character that may end it."""


@lru_cache(maxsize=1 << 16)
def _remembered_hashes(keyword: str) -> tuple[int, ...]:
    """Of the terms that find it. A result of an earlier release may have a link in another spelling."""
    spellings = as_read_now([keyword]) | {from_punycode(keyword)}
    return tuple({keyword_hash(term) for each in spellings for term in terms_finding(each)})


class Term(msgspec.Struct, array_like=True, dict=True):
    """A user matches under any name that they spoke under. A keyword is read as a message's text would be.

    `also` has a group's every id, or the people who have held a user's name at any time.
    """

    kind: Literal["user", "keyword", "group"]
    text: str
    also: tuple[str, ...] = ()
    exact_ids: bool = False

    @classmethod
    def of_user(cls, typed: str, settings: Settings) -> "Term":
        return cls("user", typed, exact_ids=settings.exact_ids)

    @cached_property
    def name(self) -> str:
        return as_shown(self.text, self.exact_ids)

    @cached_property
    def words(self) -> set[int]:
        return set(map(keyword_hash, typed_keywords(self.text) or [self.text]))

    @cached_property
    def _unanchored(self) -> dict[int, str]:
        return {keyword_hash(it): without_anchor(it) for it in typed_keywords(self.text) if "#" in it and host_in(it)}

    @property
    def is_indexed(self) -> bool:
        """It is not if an old index may have it under a hash that cannot be told from today's keywords."""
        words = typed_keywords(self.text) if self.kind == "keyword" else []
        return not any(
            _MAY_HAVE_VOWEL_MARKS.search(it) or (host_in(it) and _ODD_LINK.search(self.text)) for it in words
        )

    @property
    def has_link(self) -> bool:
        return self.kind == "keyword" and any(map(host_in, typed_keywords(self.text)))

    @property
    def as_words(self) -> "Term | None":
        """For a defanged link, the words that a group has if its members post the link so."""
        is_defanged = self.kind == "keyword" and refanged(self.text) != self.text
        return Term(self.kind, " ".join(keywords(self.text))) if is_defanged else None

    def meant_among(self, of_groups: Iterable[Sequence[str]]) -> "Term":
        """A defanged link stands for its words only if none of these groups has the link."""
        return words if (words := self.as_words) and not any(map(self.is_among, of_groups)) else self

    @property
    def hashes(self) -> set[int]:
        """If it `is_indexed`, a version that has a hit holds at least one of these."""
        if self.kind == "keyword":
            bare = self._unanchored.values()
            coded = set(bare).union(*map(earlier_spellings, (*typed_keywords(self.text), *bare)))
            return {keyword_hash(self.text), max(self.words), *map(keyword_hash, coded)}
        return set(map(stable_hash, (self.name, *self.also)))

    def is_among(self, of_group: Sequence[str]) -> bool:
        """Old results have no anchors, so a link stands for any of its anchors unless the group shows one."""
        lacking = self.words.difference(*map(_remembered_hashes, of_group))
        return self.text in of_group or all(_is_bare_in(of_group, self._unanchored.get(each)) for each in lacking)


def _is_bare_in(of_group: Sequence[str], link: str | None) -> bool:
    return link is not None and {it for it in as_read_now(of_group) if without_anchor(it) == link} == {link}
