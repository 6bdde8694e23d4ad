"""A message's keys: the few things in it by which the same hand could be known in another message.

A key is 45 bits of hash above 3 bits for its kind. Its lowest 16 bits are 0, so that sums can be told apart in them.
"""

import functools
import re
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import distinct, firsts
from shoal.detector.everyday import HOSTS, is_everyday, plain_hashes
from shoal.detector.index.tokens import word_of
from shoal.detector.long.columns import LOW_HALF, end_to_end, places
from shoal.detector.long.words import WordTable
from shoal.records.hosts import host_in
from shoal.records.keywords import ADDRESS, keyword_hash, keywords
from shoal.records.record import decode_message, mixed, stable_hashes
from shoal.records.table import Table

SPARE_BITS = 16
SPARE = np.uint64((1 << SPARE_BITS) - 1)
PHRASE_WORDS = 4
MOST_LINKS, MOST_WORDS, MOST_PHRASES, MOST_PAIRED = 3, 6, 3, 4
"""Of one message."""
EVERYDAY_LEVELS = 3
"""An everyday word counts as this many levels commoner than the hour shows it to be."""

_ANY_DIGITS = " * "
_SECOND_LEVELS = frozenset(["ac", "co", "com", "edu", "gov", "net", "org"])


class KeyKind(IntEnum):
    """A SITE is what stays when a link's end changes. A NAME is a word that is not on the list of everyday ones."""

    LINK = 0
    SITE = 1
    NAME = 2
    PHRASE = 3
    PAIR = 4
    WORD = 5


LINKED = 1 << KeyKind.LINK | 1 << KeyKind.SITE
SCRIPTED = LINKED | 1 << KeyKind.PHRASE
ONE_WORD = 1 << KeyKind.NAME | 1 << KeyKind.WORD
"""Sets of kinds, with a bit for each."""


def kind_of(keys: Array) -> Array:
    return np.asarray((keys >> np.uint64(SPARE_BITS)).astype(np.uint8) & 7)


def is_plain_word(keys: Array) -> Array:
    """Whether each is one word that anybody might say. A dictionary's rarer words have the keys of names."""
    return np.asarray((kind_of(keys) == KeyKind.WORD) | np.isin(keys, _plain_names()))


@functools.cache
def _plain_names() -> Array:
    return _as_keys(plain_hashes(), KeyKind.NAME)


class _Vocabulary(NamedTuple):
    """A table's distinct words, in order of their hashes. `word` and `line` say which each use is, and in which row."""

    hashes: Array
    level: Array
    is_common: Array
    is_everyday: Array
    word: Array
    line: Array

    @classmethod
    def of(cls, table: Table, known: WordTable) -> "_Vocabulary":
        order, ordered = in_order(table.words)
        is_first, word = firsts(ordered), np.empty(len(order), np.int64)
        word[order] = np.cumsum(is_first) - 1
        hashes = ordered[is_first]
        level, line = known.levels_of(hashes), np.repeat(np.arange(len(table)), np.diff(table.word_starts))
        return cls(hashes, level, level >= known.common_level, is_everyday(word_of(hashes)), word, line)

    def rarest(self, wanted: Array, most: int) -> tuple[Array, Array]:
        """The rows and numbers of each row's rarest words among those wanted."""
        rank = (self.level + EVERYDAY_LEVELS * self.is_everyday.astype(np.int64)) << 32 | np.arange(len(wanted))
        at = np.flatnonzero(wanted[self.word])
        ranked = distinct(self.line[at] << 38 | rank[self.word[at]])
        ranked = ranked[places(ranked >> 38) < most]
        return ranked >> 38, ranked & LOW_HALF


def offered(table: Table, known: WordTable) -> list[Array]:
    """The row, key and level of what each message offers. Only a single word has a level."""
    said = _Vocabulary.of(table, known)
    is_link = said.hashes & np.uint64(ADDRESS) > 0
    single = _single(said.hashes, said.is_everyday)
    links = said.rarest(is_link & ~said.is_everyday, MOST_LINKS)
    words = said.rarest(~is_link & ~(said.is_common & said.is_everyday), MOST_WORDS)  # a raid makes its name common
    line, word = said.rarest(~is_link & ~said.is_common & ((said.level > 0) | said.is_everyday), MOST_PAIRED)
    others = [_sites(table, distinct(links[0])), _sampled_phrases(table.words, said.line)]
    for step in range(1, MOST_PAIRED):
        at = np.flatnonzero(line[step:] == line[:-step])
        others.append((line[at], _pairs(said.hashes[word[at]], said.hashes[word[at + step]])))
    singles = [(line, single[word], said.level[word]) for line, word in (links, words)]
    return end_to_end(singles + [(line, key, np.zeros(len(key), np.uint8)) for line, key in others])


def spelt_keys(text: str) -> dict[int, list[str]]:
    """Every key that the text could offer, with the keywords that make it."""
    words = keywords(text)
    hashes = np.fromiter(map(keyword_hash, words), np.uint64)
    one, other = np.triu_indices(len(words), 1)
    sites = [(site, word) for word in words for site in sites_of(word)]
    keys = [
        _single(hashes, is_everyday(word_of(hashes))),
        _as_keys(_phrases(hashes), KeyKind.PHRASE),
        _pairs(hashes[one], hashes[other]),
        _site_keys([site for site, _ in sites]),
    ]
    spellings = [
        *([word] for word in words),
        *(words[at : at + PHRASE_WORDS] for at in range(len(keys[1]))),
        *([words[a], words[b]] for a, b in zip(one.tolist(), other.tolist(), strict=True)),
        *([link] for _, link in sites),
    ]
    return dict(zip(np.concatenate(keys).tolist(), spellings, strict=True))


def sites_of(link: str) -> list[str]:
    """Its host, its first folder, its domain, and that with a mark in place of its digits."""
    if (host := host_in(link)) is None:
        return []
    labels, path = host.split("."), link.split("/", 2)
    domain = ".".join(labels[-3:] if labels[-2:-1] and labels[-2] in _SECOND_LEVELS else labels[-2:])
    sites = ["/".join(path[:2])] * (len(path) > 2)
    if domain in HOSTS:
        return [*sites, domain]
    if host[-1] in "0123456789]":
        return [*sites, host]
    return list(dict.fromkeys([*sites, host, domain, re.sub(r"(?<=[^\W\d]{3})\d+", _ANY_DIGITS, domain)]))


def _as_keys(hashes: Array, kind: Array | int) -> Array:
    return np.asarray((mixed(hashes) >> np.uint64(19) << np.uint64(3) | np.asarray(kind, np.uint64)) << np.uint64(16))


def _single(hashes: Array, everyday: Array) -> Array:
    kind = np.select([hashes & np.uint64(ADDRESS) > 0, everyday], [KeyKind.LINK, KeyKind.WORD], KeyKind.NAME)
    return _as_keys(hashes, kind)


def _site_keys(sites: list[str]) -> Array:
    return _as_keys(stable_hashes(sites), np.array(list(map(_kind_of_site, sites))))


def _kind_of_site(site: str) -> KeyKind:
    """A host on which anybody has a page says no more than an everyday word. Domains that differ only in their digits
    may have different owners, so like a name, what they share can mark a crew but cannot join two.
    """
    return KeyKind.WORD if site in HOSTS else KeyKind.NAME if _ANY_DIGITS in site else KeyKind.SITE


def _pairs(one: Array, other: Array) -> Array:
    return _as_keys(one + other, KeyKind.PAIR)


def _phrases(hashes: Array) -> Array:
    """A hash of the words that start at each place."""
    count = max(0, len(hashes) - PHRASE_WORDS + 1)
    phrases = np.zeros(count, np.uint64)
    for at in range(PHRASE_WORDS):
        phrases += hashes[at : at + count]
        phrases *= np.uint64(0x9E3779B97F4A7C15)
    return phrases


def _sampled_phrases(hashes: Array, line: Array) -> tuple[Array, Array]:
    """Each row's phrases with the least hashes, so that alike texts choose the same."""
    phrases = _phrases(hashes)
    at = np.flatnonzero(line[: len(phrases)] == line[PHRASE_WORDS - 1 :])
    order, ordered = in_order(line[at].astype(np.uint64) << np.uint64(24) | phrases[at] >> np.uint64(40))
    starts = np.flatnonzero(firsts(ordered))
    line, phrases = line[at[starts]], np.minimum.reduceat(phrases[at[order]], starts)
    kept = places(line) < MOST_PHRASES
    return line[kept], _as_keys(phrases[kept], KeyKind.PHRASE)


def _sites(table: Table, lines: Array) -> tuple[Array, Array]:
    """The rows and keys of the sites that these rows link to. Hashes do not show a link's parts, so texts are read."""
    rows, sites, known = list[int](), list[str](), functools.cache(sites_of)
    for line, record in zip(lines.tolist(), table.records(lines), strict=True):
        links = [word for word in keywords(decode_message(record).text) if "." in word and known(word)]
        own = {site for link in links[:MOST_LINKS] for site in known(link)}
        rows += [line] * len(own)
        sites += own
    return np.array(rows, np.int64), _site_keys(sites)
