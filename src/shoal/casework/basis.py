"""What a verdict was given on. "Benign" vouches for what a group said, and not for whatever its accounts say later."""

import re
from collections.abc import Iterable
from itertools import accumulate

import msgspec
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.records.keywords import keyword_hash
from shoal.refresh.result import Result

MOST_KEYWORD_BYTES = 4000
_HOST = re.compile(
    r"""(?: [^/?]+ \. (?: [^\W\d_]{2,} | xn--[\w-]+ )  # a name
          | \d{1,3} (?: \.\d{1,3} ){3} | \[ [0-9a-f:.]+ \]  # an address
          | \w[^/?]* (?=[/?])  # only a link keeps a path or a parameter
        ) (?=[/?:]|$)""",
    re.VERBOSE,
)


class Basis(msgspec.Struct, frozen=True):
    """The version, or the query, in which the analyst saw the group, and the group's keywords there.

    A benign verdict that follows another also has the keywords of that one.
    """

    version: int | None
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    rooms: tuple[str, ...]
    keywords: tuple[str, ...]

    @classmethod
    def of(cls, result: Result, group: Group) -> "Basis":
        return cls(result.version, result.start, result.end, tuple(result.rooms or ()), _fitting(group.keywords))

    def after(self, earlier: "Basis") -> "Basis":
        return replace(self, keywords=_fitting((*self.keywords, *earlier.keywords)))

    def new_hosts(self, group: Group) -> list[str]:
        return sorted(_hosts(group.keywords) - _hosts(self.keywords))

    def new_words(self, group: Group) -> list[str]:
        known = set(map(keyword_hash, self.keywords))
        return [word for word in group.keywords if keyword_hash(word) not in known and not _HOST.match(word)]

    def is_departed_from(self, group: Group, end: int) -> bool:
        """Whether, in a later range, the group links to another site, or half of its keywords are new.

        The link is enough by itself, because accounts that were taken over can keep their old words beside it.
        """
        if end <= self.end or not group.keywords:
            return False
        return bool(self.new_hosts(group)) or 2 * len(self.new_words(group)) >= len(group.keywords)


def _hosts(keywords: Iterable[str]) -> set[str]:
    return {host[0] for host in map(_HOST.match, keywords) if host}


def _fitting(keywords: Iterable[str]) -> tuple[str, ...]:
    words = list(dict.fromkeys(keywords))
    sizes = accumulate(len(msgspec.json.encode(word)) + 1 for word in words)
    return tuple(word for word, size in zip(words, sizes, strict=True) if size <= MOST_KEYWORD_BYTES)
