"""Which texts read the same, and which a relay may have made out of another."""

import re
import unicodedata
from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple

from shoal.records.keywords import keywords
from shoal.records.seen import as_seen

MOST_TRIED = 8  # texts tried as the origin of one that may be altered, so that one id on everything stays cheap
_CUT_MARKS = " .…\ufffd[]()"  # the replacement character is what a cut inside a character leaves
_WORD = re.compile(r"[^\W_]+")


class Wording(NamedTuple):
    """A text without colour codes or extra spaces. `words` are its letters and digits, parted by single spaces."""

    seen: str
    keywords: list[str]
    words: str

    @classmethod
    def of(cls, text: str) -> "Wording":
        return cls(seen := as_seen(text), keywords(seen), " ".join(_WORD.findall(seen.casefold())))

    @property
    def as_read(self) -> str:
        """Equal for texts that read the same. The keywords keep the case of a link's path, where it matters.

        It is not normalised as a name is: that would make `10²` and `102` one text, and is quadratic in stacked marks.
        """
        return "\0".join((self.seen.casefold(), *self.keywords))

    @property
    def unstyled(self) -> tuple[list[str], list[str]]:
        """Equal for texts that differ in markup, punctuation or a link's parameters. No relay restyles a letter."""
        letters = () if self.seen.isascii() else filter(str.isalnum, set(self.seen.casefold()))
        return self.keywords, sorted(each for each in letters if unicodedata.normalize("NFKC", each) != each)


class Kin(NamedTuple):
    """Some texts, with the places of each and of one that it may have been `cut` or `restyled` from."""

    wordings: Sequence[Wording]
    cut: set[tuple[int, int]]
    restyled: set[tuple[int, int]]

    @classmethod
    def among(cls, wordings: Sequence[Wording], times: Sequence[float]) -> "Kin | None":
        """None if no text can have been made from another."""
        kin = cls(wordings, _cut_from(wordings), _restyled(wordings, times))
        return kin if kin.cut or kin.restyled else None


def _cut_from(wordings: Sequence[Wording]) -> set[tuple[int, int]]:
    """The places of each text and of a longer one that it starts, whether or not either was also restyled."""
    seen = [each.seen.rstrip(_CUT_MARKS) for each in wordings]
    starts = _starts([each.casefold() for each in seen], wordings)
    words = [each.words for each in wordings]
    return {
        # Of two that are otherwise equal, only the case of a link's path may differ.
        *((a, b) for a, b in starts if seen[a].casefold() != seen[b].casefold() or seen[a] == seen[b]),
        *((a, b) for a, b in _starts(words, wordings) if "" != words[a] != words[b]),
    }


def _starts(forms: list[str], wordings: Sequence[Wording]) -> Iterator[tuple[int, int]]:
    ordered = sorted(range(len(forms)), key=lambda place: (forms[place], wordings[place].seen))
    for at, place in enumerate(ordered):
        for other in ordered[at + 1 : at + 1 + MOST_TRIED]:
            if not forms[other].startswith(forms[place]):
                break
            yield place, other


def _restyled(wordings: Sequence[Wording], times: Sequence[float]) -> set[tuple[int, int]]:
    """The places of texts that have the same keywords, both ways round. Of very many, only neighbours in time."""
    ordered = sorted((each.unstyled, times[place], each.seen, place) for place, each in enumerate(wordings))
    near = ((one, other) for at, one in enumerate(ordered) for other in ordered[at + 1 : at + 1 + MOST_TRIED])
    pairs = [(one[-1], other[-1]) for one, other in near if one[0][0] and one[0] == other[0]]
    return set(chain(pairs, ((other, one) for one, other in pairs)))
