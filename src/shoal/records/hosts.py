"""The host that a keyword names, if it is a link or a host's name."""

import re

MOST_LABELS = 8
_HOST = re.compile(
    r"""(?: [^/?]+ \. [^\W\d_] [^/?:.]+ \.?  # a name
          | \d{1,3} (?: \.\d{1,3} ){3} \.? | \[ [0-9a-f:.]+ \]  # an address
          | \w[^/?]* (?=[/?])  # only a link keeps a path or a parameter
        ) (?=[/?:]|$)""",
    re.VERBOSE,
)


def host_in(keyword: str) -> str | None:
    return host[0].removesuffix(".") if (host := _HOST.match(keyword)) else None


def hosts_in(keyword: str) -> set[str]:
    """Its host, and the domains above that but for the top one, so that example.com finds a.example.com."""
    if (host := host_in(keyword)) is None:
        return set()
    labels = [] if host[-1] in "0123456789]" else host.split(".")[-MOST_LABELS:]
    return {host, *(".".join(labels[first:]) for first in range(len(labels) - 1))}
