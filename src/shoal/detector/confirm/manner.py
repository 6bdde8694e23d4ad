"""What the form of a message shows, apart from its keywords."""

from typing import NamedTuple

import regex
import xxhash

from shoal.detector.everyday import HOSTS
from shoal.records.record import Message

_LINK = regex.compile(
    r"://|\bwww\.|\w\.[a-z]{2,}/\w|\w\.(?:com|net|org|info|biz|io|gg|co|me|ly|tv|ru|xyz|top|site|shop|online|example)\b",
    regex.IGNORECASE,
)
_SITE = regex.compile(r"(?<![\w-])([\w-]++\.[a-z]{2,}+)(/(?:[^\s/]++/)*)([^\s/]++)", regex.IGNORECASE)
_COMMAND = regex.compile(r"[!.$?/#]\w")
_ADDRESS = regex.compile(r"@\w|[^\s:,]+[:,] ")
_TAG = regex.compile(r"<@[^\s>]+> ")
_QUOTE = regex.compile(
    r"(?:>|&gt;).*\n\s*[^>\s]|\[quote\b|(?:.{0,40}\s)?[\"\u201c].{15,}[\"\u201d]\s*\w|.{15,}\s<[-=]+\s*\w"
)
_PRICE = regex.compile(r"\p{Sc}\s?\d|\d\s?[%\p{Sc}]|\+\d[\d -]{8}|@(?:everyone|here)\b")
_DISGUISE = regex.compile(
    r"\p{Latin}[\u0391-\u03c9\p{Cyrillic}]\p{L}|\p{L}\p{Cyrillic}\p{Latin}|\p{Latin}[\u200b-\u200d\u2060]\p{Latin}"
    r"|\p{Latin}\p{Mn}{3}"
)
_WORD = regex.compile(r"\w{3,}")
_LONGEST_READ = 500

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
        text = message.text[:_LONGEST_READ]
        said = set(_WORD.findall(text.casefold()))
        names = (_WORD.findall(name.casefold()) for name in (message.user, message.nick))
        own_name = any(parts and max(parts, key=len) in said for parts in names)
        link = bool(_LINK.search(text))
        return cls(
            link=link,
            own_name=own_name,
            command=bool(_COMMAND.match(text)),
            address=bool(_ADDRESS.match(text)),
            tag=bool(_TAG.match(text)),
            quote=is_quotation(message.text),
            event=not link and len(said) <= LONGEST_NOTICE and not said.isdisjoint(EVENTS),
            pitch=len(said & SELLING) + bool(_PRICE.search(text)) >= 2,
            disguise=not text.isascii() and bool(_DISGUISE.search(text)),
        )


def is_quotation(text: str) -> bool:
    """Of a long text only the ends are read, where the marks and the answer are."""
    half = _LONGEST_READ // 2
    return bool(_QUOTE.match(text[:half] + text[half:][-half:]))


def site_of(message: Message) -> int:
    """A hash of the first link less its subdomains and its last part, which cost a spammer nothing to change. Or 0.

    On a host that everybody uses, the last part is all that tells one owner from another, and stays.
    """
    if not (link := _SITE.search(message.text[:_LONGEST_READ])):
        return 0
    host = link[1].lower()
    return xxhash.xxh32_intdigest(f"{host}{link[2]}{link[3] if host in HOSTS else ''}".encode())
