"""The host that a keyword names, if it is a link or a host's name."""

import re
import string
from collections.abc import Iterator
from functools import lru_cache
from urllib.parse import quote

import ada_url

MOST_LABELS = 8
LONGEST_TYPED_HOST = 4096  # a name has up to 253 characters, and each may be escaped
_HOST = re.compile(
    r"""(?: [^/?]+ \. [^\W\d_] [^/?:.]+ \.?  # a name
          | \d{1,3} (?: \.\d{1,3} ){3} \.? | \[ [0-9a-f:.]+ \]  # an address
          | \w[^/?]* (?=[/?])  # only a link keeps a path or a parameter
        ) (?=[/?:]|$)""",
    re.VERBOSE,
)
_LINK = re.compile(r"(?:[^/?]*@)?(?P<host>[^/?]*?)\.?(?::\d*)?(?P<rest>[/?].*)?", re.DOTALL)


def opened_host(typed: str) -> str | None:
    """The host that a browser opens, by the WHATWG URL standard, or None. An international one is in its own script."""
    return _opened_host(typed) if len(typed) <= LONGEST_TYPED_HOST else None


@lru_cache(maxsize=1024)
def _opened_host(typed: str) -> str | None:
    try:
        host = ada_url.URL(f"http://{typed}/").hostname
        readable = ada_url.idna_to_unicode(host)
        return readable if ada_url.idna_to_ascii(readable) == host.encode() else host
    except ValueError:
        return None


def host_in(keyword: str) -> str | None:
    return host[0].removesuffix(".") if (host := _HOST.match(keyword)) else None


def host_and_path(keyword: str) -> tuple[str, str]:
    """Without any user or port. A plain word is all host."""
    parts = _LINK.fullmatch(keyword)
    assert parts
    return parts["host"], parts["rest"] or ""


def in_punycode(keyword: str) -> str:
    """With its host as an old result has it if it was posted so."""
    if (host := host_in(keyword)) and not host.isascii() and opened_host(host) == host:
        return ada_url.idna_to_ascii(host).decode() + keyword.removeprefix(host)
    return keyword


def from_punycode(keyword: str) -> str:
    if (host := host_in(keyword)) and "xn--" in host and "@" not in host:
        return (opened_host(host) or host) + keyword.removeprefix(host)
    return keyword


def without_anchor(link: str) -> str:
    """As an old result has it."""
    return link.partition("#")[0].removesuffix("/")


def earlier_spellings(keyword: str) -> set[str]:
    """The other keywords that an old result may have for this link: in punycode, or with its path escaped."""
    if not (host := host_in(keyword)):
        return set()
    escaped = host + quote(keyword.removeprefix(host), safe=string.punctuation)
    return {in_punycode(keyword), escaped, in_punycode(escaped)} - {keyword}


def hosts_in(keyword: str) -> set[str]:
    """Its host, and the domains above that but for the top one, so that example.com finds a.example.com."""
    host, path = host_and_path(keyword)
    if not host or host_in(host + path) is None:
        return set()
    labels = [] if host[-1] in "0123456789]" else host.split(".")[-MOST_LABELS:]
    return {host, *(".".join(labels[first:]) for first in range(len(labels) - 1))}


def enclosing(keyword: str) -> Iterator[str]:
    """What else finds a link: its hosts, and the links above it on its path."""
    if hosts := hosts_in(keyword):
        host, path = host_and_path(keyword)
        yield from hosts
        yield from (host + path[: cut.start()] for cut in re.finditer(r"[/?&#]|$", path))
