"""What the form of a message shows, apart from its keywords."""

import functools
import re
from collections.abc import Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np
import regex
import xxhash

from shoal.arrays import Array
from shoal.detector.everyday import HOSTS
from shoal.detector.index.tokens import Index
from shoal.records.record import Message

_LINK = regex.compile(
    r"://|\bwww\.|\w\.[a-z]{2,}/\w|\w\.(?:com|net|org|info|biz|io|gg|co|me|ly|tv|ru|xyz|top|site|shop|online|example)\b",
    regex.IGNORECASE,
)
_SITE = regex.compile(r"(?<![\w-])([\w-]++\.[a-z]{2,}+)(/(?:[^\s/]++/)*)([^\s/]++)", regex.IGNORECASE)
_COMMAND = regex.compile(r"[!.$?/#]\w")
_ADDRESS = regex.compile(r"@\w|[^\s:,]+[:,] ")
_ADDRESSEE = regex.compile(r"<?@([^\s:,>]++)|([^\s:,]++)[:,] ")
_TAG = regex.compile(r"<@[^\s>]+> ")
_QUOTE = regex.compile(
    r"(?:>|&gt;).*\n\s*[^>\s]|\[quote\b|(?:.{0,40}\s)?[\"\u201c].{15,}[\"\u201d]\s*\w|.{15,}\s<[-=]+\s*\w"
)
_QUOTE_SIGN = re.compile(r'[>&\["\u201c<]')
_PRICE = regex.compile(r"\p{Sc}\s?\d|\d\s?[%\p{Sc}]|\+\d[\d -]{8}|@(?:everyone|here)\b")
_DISGUISE = regex.compile(
    r"\p{Latin}[\u0391-\u03c9\p{Cyrillic}]\p{L}|\p{L}\p{Cyrillic}\p{Latin}|\p{Latin}[\u200b-\u200d\u2060]\p{Latin}"
    r"|\p{Latin}\p{Mn}{3}"
)
_WORD = regex.compile(r"\w{3,}")
_LONGEST_READ = 500
_TEXTS_KEPT = 4096

SELLING = frozenset(
    """airdrop bitcoin bonus buy cash casino cheap check claim click code contact crypto deal discord discount download
    earn exclusive follow followers free gift giveaway guaranteed hurry instant invest investment join limited loan
    money offer order price prices prize profit promo register reward sale sign subscribe telegram urgent verify visit
    vote wallet website whatsapp win winner""".split()  # noqa: SIM905
)
"""English words with which a text sells or recruits. Talk uses them too, so one alone counts for nothing."""
EVENTS = frozenset(
    """added archived banned boosted changed deleted followed gifted invited joined kicked left pinned quit raided
    redeemed removed renamed subscribed uploaded""".split()  # noqa: SIM905
)
"""English words with which a platform says what a user did."""
LONGEST_NOTICE = 8
"""In words of three letters or more."""


class Manner(NamedTuple):
    """`own_name` marks a notice: people seldom write their own name, and a platform that speaks for them does.

    Some platforms start it with a `tag` instead, which holds an id and not the name, or only report an `event`.
    A `quote` repeats someone's words in order to answer them. A `pitch` sells something, and a `disguise` hides words
    from a filter.
    """

    link: int
    own_name: int
    command: int
    address: int
    tag: int
    quote: int
    event: int
    pitch: int
    disguise: int

    @classmethod
    def of(cls, message: Message) -> "Manner":
        return cls(*_form_of(message, _Text.of(message.text))[:-1])


class _Text(NamedTuple):
    """What a text shows whoever sent it. A flood's is read once."""

    manner: Manner
    site: int
    said: set[str]

    @classmethod
    def of(cls, whole: str) -> "_Text":
        text = whole[:_LONGEST_READ]
        said = set(_WORD.findall(text.casefold()))
        link, selling = ("." in text or "://" in text) and bool(_LINK.search(text)), len(said & SELLING)
        manner = Manner(
            link=link,
            own_name=False,
            command=bool(_COMMAND.match(text)),
            address=bool(_ADDRESS.match(text)),
            tag=text.startswith("<@") and bool(_TAG.match(text)),
            quote=is_quotation(whole),
            event=not link and len(said) <= LONGEST_NOTICE and not said.isdisjoint(EVENTS),
            pitch=selling > 1 or (selling > 0 and bool(_PRICE.search(text))),
            disguise=not text.isascii() and bool(_DISGUISE.search(text)),
        )
        return cls(manner, _site_of(text) or _addressee_of(text), said)


def _form_of(message: Message, text: _Text) -> tuple[int, ...]:
    own_name = _longest_word(message.user) in text.said or _longest_word(message.nick) in text.said
    return text.manner.link, own_name, *text.manner[2:], text.site


def _longest_word(name: str) -> str:
    return name and max(_WORD.findall(name.casefold()), key=len, default="")


def forms_of(index: Index, messages: Array) -> Array:
    """A row for each, with its `Manner` and then its site, which is odd, or else its addressee, who is even."""
    if index.forms is not None:
        return np.asarray(index.forms[messages])
    (each, place), read = _decoded(index, messages), functools.lru_cache(_TEXTS_KEPT)(_Text.of)
    forms = np.fromiter(chain.from_iterable(_form_of(one, read(one.text)) for one in each), np.int64)
    return forms.reshape(-1, len(Manner._fields) + 1)[place]


def are_quotations(index: Index, messages: Array) -> Array:
    if index.forms is not None:
        return np.asarray(index.forms[messages, Manner._fields.index("quote")] > 0)
    each, place = _decoded(index, messages)
    return np.fromiter((is_quotation(one.text) for one in each), bool)[place]


def _decoded(index: Index, messages: Array) -> tuple[Iterator[Message], Array]:
    """Each of them once, and their places among those."""
    rows, place = np.unique(index.row[messages], return_inverse=True)
    return index.table.decoded(rows), place


def is_quotation(text: str) -> bool:
    """Of a long text only the ends are read, where the marks and the answer are."""
    half = _LONGEST_READ // 2
    return bool(_QUOTE_SIGN.search(text) and _QUOTE.match(text[:half] + text[half:][-half:]))


def _site_of(text: str) -> int:
    """A hash of the first link less its subdomains and its last part, which cost a spammer nothing to change. Or 0.

    On a host that everybody uses, the last part is all that tells one owner from another, and stays.
    """
    if "/" not in text or not (link := _SITE.search(text)):
        return 0
    host = link[1].lower()
    return xxhash.xxh32_intdigest(f"{host}{link[2]}{link[3] if host in HOSTS else ''}".encode()) | 1


def _addressee_of(text: str) -> int:
    """A hash of the name with which the text begins, or 0."""
    name = _ADDRESSEE.match(text)
    return xxhash.xxh32_intdigest((name[1] or name[2]).casefold().encode()) & ~1 if name else 0
