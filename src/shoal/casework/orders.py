"""Standing orders that analysts leave with the cluster for a time: benign rules and watches.

Each kind is one ledger entry. An order ends at a time of the chat's clock, and is listed for a while after that.
"""

from collections.abc import Hashable, Sequence
from typing import TYPE_CHECKING, Annotated, Self

import msgspec
from msgspec.structs import replace

from shoal.casework.decisions import Reason
from shoal.records.folding import MASK
from shoal.records.keywords import keyword_hash, keywords
from shoal.refresh.groups.keys import keys_of

if TYPE_CHECKING:
    from shoal.windows.erasures import Erased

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

    def is_about(self, erased: "Erased") -> bool:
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

    def without(self, erased: "Erased") -> Self:
        """One that is about them also ends, since it would mean something else. It stays listed, to say so."""
        erasure = erased.each[-1].number if self.is_about(erased) else self.erasure
        return replace(self, reason=erased.from_text(self.reason), erasure=erasure)


def names_them(text: str, erased: "Erased") -> bool:
    """Whether it has one of their names that is no everyday word."""
    import numpy as np  # only a node erases, and a client reads orders without this

    from shoal.detector.everyday import is_everyday
    from shoal.detector.index.tokens import word_of

    names = filter(erased.has_name, erased.words_in(text))
    in_names = [keyword_hash(word) for name in names for word in keywords(name)]
    return not is_everyday(word_of(np.array(in_names, np.uint64))).all()


def _is_only_a_name(piece: str, erased: "Erased") -> bool:
    return any(map(erased.has_name, erased.words_in(piece))) and not keywords(
        erased.from_text(piece).replace(MASK, "", 1)
    )
