"""What the public suffix list says of a link's host."""

from functools import cache

from publicsuffixlist import PublicSuffixList

from shoal.records.hosts import host_and_path, host_in

_RESERVED = frozenset(("example", "invalid", "localhost", "test"))  # by RFC 2606


def site_of(host: str) -> str:
    """The domain that somebody has registered, which is `a.co.uk` for `b.a.co.uk`, or else the whole host."""
    return host if _is_in_numbers(host) else _suffixes().privatesuffix(host) or host


def is_only_a_word(link: str, text: str) -> bool:
    """Whether it has a dot or the length of an address by chance, as `node.js`, `1.抽奖` or a ticket's number has.

    The list may be out of date, so anything with a path, or with a scheme in the text, is taken for a link.
    """
    host, path = host_and_path(link)
    if not host_in(link):
        return True
    is_listed = host.rpartition(".")[2] in _RESERVED or _suffixes().publicsuffix(host, accept_unknown=False)
    return not (is_listed or path or _is_in_numbers(host) or f"//{host}" in text.lower())


def _is_in_numbers(host: str) -> bool:
    return host.endswith("]") or host.replace(".", "").isdecimal()


@cache
def _suffixes() -> PublicSuffixList:
    return PublicSuffixList(only_icann=True)
