"""What the form of a message shows, apart from its keywords."""

from typing import NamedTuple

import regex
import xxhash

from shoal.records.record import Message

_LINK = regex.compile(
    r"://|\bwww\.|\w\.[a-z]{2,}/\w|\w\.(?:com|net|org|info|biz|io|gg|co|me|ly|tv|ru|xyz|top|site|shop|online|example)\b",
    regex.IGNORECASE,
)
_SITE = regex.compile(r"(?<![\w-])([\w-]++\.[a-z]{2,}+)(/(?:[^\s/]++/)*)[^\s/]", regex.IGNORECASE)
_COMMAND = regex.compile(r"[!.$?/#]\w")
_ADDRESS = regex.compile(r"@\w|[^\s:,]+[:,] ")
_TAG = regex.compile(r"<@[^\s>]+> ")
_WORD = regex.compile(r"\w{3,}")
_LONGEST_READ = 500


class Manner(NamedTuple):
    """`own_name` marks a notice: people seldom write their own name, and a platform that speaks for them does.

    Some platforms start it with a `tag` instead, which holds an id and not the name.
    """

    link: int
    own_name: int
    command: int
    address: int
    tag: int

    @classmethod
    def of(cls, message: Message) -> "Manner":
        text = message.text[:_LONGEST_READ]
        said = set(_WORD.findall(text.casefold()))
        names = (_WORD.findall(name.casefold()) for name in (message.user, message.nick))
        own_name = any(parts and max(parts, key=len) in said for parts in names)
        return cls(bool(_LINK.search(text)), own_name, *(bool(form.match(text)) for form in (_COMMAND, _ADDRESS, _TAG)))


def site_of(message: Message) -> int:
    """A hash of the first link less its subdomains and its last part, which cost a spammer nothing to change. Or 0."""
    link = _SITE.search(message.text[:_LONGEST_READ])
    return xxhash.xxh32_intdigest(f"{link[1].lower()}{link[2]}".encode()) if link else 0
