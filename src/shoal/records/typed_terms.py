"""Reads what somebody types into a search, a watch, a rule or a look-up."""

import re
from collections.abc import Collection, Sequence
from functools import lru_cache
from typing import NamedTuple
from urllib.parse import unquote

from shoal.records.folding import fold
from shoal.records.hosts import from_punycode, host_in
from shoal.records.keywords import END_OF_RUN, keywords, runs_in, tokens_of
from shoal.records.link_readings import refanged

QUOTES = '"“”„'
_APART = ""  # between two keywords that would otherwise be taken for one run
_MASKED = re.compile(r"\[([^\s\[\]:]+)\]\(([^\s()\[\]]+)\)")

Phrase = tuple[str, ...]
"""Keywords that follow each other. Most phrases have only one."""


def phrases_in(typed: str) -> list[Phrase]:
    """What is between quotes is one phrase, and every other term is its own. A defanged link means the whole one."""
    parts = re.split(f"[{QUOTES}]", refanged(typed))
    quoted = (_phrase_of(runs) for part in parts[1::2] if (runs := runs_in(_announced(part.strip()))))
    return list(dict.fromkeys([*(term for part in parts[::2] for term in terms_in(part)), *quoted]))


@lru_cache(maxsize=1024)  # every watch is read again for every window
def terms_in(typed: str) -> tuple[Phrase, ...]:
    """Each word, link and site. What touches a script without spaces is one term with it, as in `QQ群`."""
    terms, folded = list[list[str]](), fold(refanged(typed))
    for run in runs_in(_with_schemes(typed)):
        last = terms[-1][-1] if terms else None
        if last and (_is_unspaced(last) or _is_unspaced(run)) and fold(last + run) in folded:
            terms[-1].append(run)
        else:
            terms.append([run])
    return tuple(dict.fromkeys(map(_phrase_of, terms)))


def typed_keywords(typed: str) -> list[str]:
    return keywords(_with_schemes(typed))


def as_read_now(stored: Collection[str]) -> frozenset[str]:
    """Stored keywords, and what each link among them is today if an earlier release wrote it.

    Those kept a user, a port, punycode and any text that followed, and dropped a closing bracket.
    """
    return frozenset(stored).union(*map(_read_again, stored))


@lru_cache(maxsize=4096)
def _read_again(keyword: str) -> list[str]:
    is_mail = "@" in keyword and "/" not in keyword
    closed = keyword + ")" * (keyword.count("(") > keyword.count(")"))
    return keywords(f"http://{closed}") if host_in(keyword) and not is_mail else []


def labels_in(text: str) -> list[tuple[str, str]]:
    """Each address with no scheme that the text has only as the label of a masked link, and that link."""
    masked = [(keywords(label), keywords(target)) for label, target in _MASKED.findall(text)]
    elsewhere = keywords(_MASKED.sub(r" \2 ", text)) if masked else []
    return [(word, target[0]) for label, target in masked for word in label if target and word not in elsewhere]


def cut_short(link: str) -> list[str]:
    """The keywords of a link that runs on in another script, when it is typed with no escapes."""
    return keywords(f"http://{unquote(link)}")


def runs_of(phrase: Phrase) -> list[str]:
    """Joins the overlapping keywords of a script without spaces again."""
    runs = list[str]()
    for last, word in zip((_APART, *phrase), phrase, strict=False):
        if added := _added(last, word):
            runs[-1] += added
        elif word.startswith("#") and _is_unspaced(word[1:]):
            runs += runs_in(word)
        elif word != _APART:
            runs.append(word)
    return runs


def _phrase_of(runs: Sequence[str]) -> Phrase:
    """A phrase travels as keywords."""
    phrase = list[str]()
    for run in runs:
        if phrase[-1:] == ["#"] and _is_unspaced(run):
            phrase[-1] += run
            continue
        words = keywords(run) if _is_unspaced(run) else [run]
        phrase += [_APART, *words] if phrase and _added(phrase[-1], words[0]) else words
    return tuple(phrase)


def _added(last: str, word: str) -> str:
    """What `word` adds to the run, if it can be the keyword after `last` in one."""
    endings = (word[cut:] for cut in range(1, len(word))) if _is_unspaced(last) and _is_unspaced(word) else ()
    return next((ending for ending in endings if keywords(last + ending) == [last, word]), "")


def _is_unspaced(run: str) -> bool:
    return tokens_of(run)[-1] == END_OF_RUN


def _with_schemes(typed: str) -> str:
    return re.sub(r"\S+", lambda piece: _announced(piece[0]), refanged(typed))


def _announced(piece: str) -> str:
    """In chat, it takes a scheme to tell some sites from words, such as `当選.example`. A term needs none."""
    host, link = re.split(r"[/\\?]", piece)[0].lower(), f"http://{piece}"
    is_cut = "@" not in host and host_in(host) and len(keywords(piece)) > len(keywords(link)) == 1
    return link if is_cut and host_in(keywords(link)[0]) else piece


class PhraseReading(NamedTuple):
    """A text has a phrase if it has these `tokens` in a row, which are those of the `runs`."""

    runs: tuple[str, ...]
    tokens: tuple[int, ...]

    @classmethod
    def of(cls, runs: Sequence[str]) -> "PhraseReading":
        tokens = [token for run in runs for token in tokens_of(run)]
        return cls(tuple(runs), tuple(tokens[:-1] if tokens[-1] == END_OF_RUN else tokens))

    @property
    def rarest(self) -> int:
        """A guess: the first token of the longest run."""
        return tokens_of(max(self.runs, key=len))[0]


@lru_cache(maxsize=4096)
def readings_of(phrase: Phrase) -> tuple[PhraseReading, ...]:
    """It has more than one if a link in it would be read as words in a text that gives it no scheme.

    Another script ends a link inside a segment, unless it is escaped. So a link and what follows may also be one.
    """
    runs = list(map(from_punycode, given := runs_of(phrase)))
    bare = [part for run in runs for part in (_without_scheme(run) if host_in(run) else [run])]
    whole = ["".join(runs)] if host_in(runs[0]) and "/" in runs[0] and not "".join(runs[1:2]).isascii() else runs
    return tuple(dict.fromkeys(map(PhraseReading.of, (runs, bare, given, whole))))


def _without_scheme(link: str) -> list[str]:
    return parts if len(parts := runs_in(link)) > 1 else [link]
