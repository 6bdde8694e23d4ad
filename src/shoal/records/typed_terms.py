"""Reads what somebody types into a search, a watch, a rule or a look-up."""

import re
import unicodedata
from collections.abc import Collection, Sequence
from functools import lru_cache
from urllib.parse import quote, unquote

from shoal.records.folding import fold
from shoal.records.hosts import host_and_path, host_in, in_punycode
from shoal.records.keywords import END_OF_RUN, keywords, runs_in, tokens_of

QUOTES = '"“”„'
_APART = ""  # between two keywords that would otherwise be taken for one run
_MASKED = re.compile(r"\[([^\s\[\]:]+)\]\(([^\s()\[\]]+)\)")
_PATH = re.compile(r"""(?<=\w)[/?](?:(?!://)[^\s<>"|\[\]])*""")

Phrase = tuple[str, ...]
"""Keywords that follow each other. Most phrases have only one."""


def phrases_in(typed: str) -> list[Phrase]:
    """What is between quotes is one phrase, and every other term is its own.

    A host that is typed in punycode stays so, since a node of release 0.5.0 finds it in no other way.
    """
    parts = re.split(f"[{QUOTES}]", typed)
    quoted = (_phrase_of(runs) for part in parts[1::2] if (runs := runs_in(_announced(part.strip()))))
    phrases = dict.fromkeys([*(term for part in parts[::2] for term in terms_in(part)), *quoted])
    return [tuple(_as_typed(word, typed.lower()) for word in phrase) for phrase in phrases]


@lru_cache(maxsize=1024)  # every watch is read again for every window
def terms_in(typed: str) -> tuple[Phrase, ...]:
    """Each word, link and site. What touches a script without spaces is one term with it, as in `QQ群`."""
    terms, folded = list[list[str]](), fold(typed)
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


def run_on_links(text: str) -> frozenset[str]:
    """The links that another script or a symbol ends inside a segment, as they are if it belongs to the address.

    Nothing tells `t.example/Rw7을`, which has a particle, from `pages.example/2024抽奖`, which is one page.
    """
    escaped = text if text.isascii() else _PATH.sub(lambda path: "".join(map(_escaped, path[0])), text)
    links = set(keywords(escaped)).difference(keywords(text)) if escaped != text else set()
    return frozenset(link for link in links if host_in(link) and host_and_path(link)[1])


def cut_short(link: str) -> list[str]:
    """The keywords of such a link when it is typed with no escapes."""
    return keywords(f"http://{unquote(link)}")


def _escaped(character: str) -> str:
    return character if character.isascii() or unicodedata.category(character)[0] not in "LMNS" else quote(character)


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


def _as_typed(word: str, typed: str) -> str:
    return coded if (host := host_in(coded := in_punycode(word))) and host in typed else word


def _phrase_of(runs: Sequence[str]) -> Phrase:
    """A phrase travels as keywords, which a node of any release can search for."""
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
    return re.sub(r"\S+", lambda piece: _announced(piece[0]), typed)


def _announced(piece: str) -> str:
    """In chat, it takes a scheme to tell some sites from words, such as `当選.example`. A term needs none."""
    host, link = re.split(r"[/\\?]", piece)[0].lower(), f"http://{piece}"
    is_cut = "@" not in host and host_in(host) and len(keywords(piece)) > len(keywords(link)) == 1
    return link if is_cut and host_in(keywords(link)[0]) else piece
