"""What a group says, sorted into the things that a crew keeps when it changes its accounts."""

import re
from collections.abc import Collection, Iterable
from typing import NamedTuple

from shoal.records.hosts import enclosing, host_in
from shoal.records.keywords import keyword_hash
from shoal.records.link_readings import other_links

LEAST_SCRIPT_WORDS = 3
# Browsers open an address that is one number. Its keyword is that of any other number, so it is never taken for a site.
_ADDRESS = re.compile(r"[0-9]{9}|[1-4][0-9]{9}|0x[0-9a-f]{7,8}")


class GroupKeys(NamedTuple):
    """A group's `links`, their `sites`, and its other `words`. `script` has the words' hashes, which undo disguises."""

    links: frozenset[str]
    sites: frozenset[str]
    words: frozenset[str]
    script: frozenset[int]

    def has_script_of(self, other: "GroupKeys") -> bool:
        return is_one_script(len(self.script & other.script), len(self.script), len(other.script))


def is_one_script(shared: int, words: int, other_words: int) -> bool:
    """The detector lists a somewhat different choice of a text's words each time, so most of them are enough."""
    return shared >= LEAST_SCRIPT_WORDS and 2 * shared > min(words, other_words)


def is_reworded(script: Collection[int], earlier: Iterable[int]) -> bool:
    return bool(script) and 2 * len(set(script).difference(earlier)) >= len(script)


def terms_finding(keyword: str) -> set[str]:
    """What a look-up finds it by. A link is also found by its site, the links above it and any address in it."""
    links = {keyword, *other_links(f"http://{keyword}")} if host_in(keyword) else ()
    return {keyword}.union(links, *map(enclosing, links))


def keys_of(keywords: Iterable[str]) -> GroupKeys:
    hosts = {word: host_in(word) for word in keywords}
    words = frozenset(word for word, host in hosts.items() if not host)
    return GroupKeys(
        frozenset(word for word, host in hosts.items() if host or _ADDRESS.fullmatch(word)),
        frozenset(filter(None, hosts.values())),
        words,
        frozenset(map(keyword_hash, words)),
    )
