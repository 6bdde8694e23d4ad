"""The shapes of links, which accounts share even when each has a site or an invitation of its own."""

import re

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, ranges, runs
from shoal.detector.index.tokens import Index, is_address, message_of, word_of
from shoal.records.keywords import keywords
from shoal.records.record import decode_message, stable_hashes

MOST_LINKS = 4
"""Of one person, each in another room or with another address. They show a habit, and reading more would only cost."""
USUAL_PAGES = "", "about", "blog", "contact", "cv", "demo", "docs", "home", "index.html", "portfolio", "projects"
"""Unrelated people's sites all have these."""

_RUN = re.compile(r"[^\W_][\w-]*")
_CHOSEN = re.compile(r"[a-z-]+|[A-Z][a-z]+|\d")


def shapes_of(link: str) -> list[str]:
    """With its site, and with any site. What looks random in its path is masked, but for its length."""
    host, slash, path = link.partition("/")
    masked, site = slash + _RUN.sub(_masked, path), ".".join(host.split(".")[-2:])
    return [site + masked] if path.strip("/") in USUAL_PAGES else [site + masked, masked]


def _masked(run: re.Match[str]) -> str:
    return run[0] if _CHOSEN.fullmatch(run[0]) else "<9>" if run[0].isdigit() else f"<{len(run[0])}>"


def own_links(index: Index) -> tuple[Array, Array]:
    """Messages, and a hash of each shape that they have.

    A link is its sender's own if they posted it more often than everybody else together. A link that others post too
    is for the search by words, which tells those who quote it apart.
    """
    at, uses = index.find(index.words[links := np.flatnonzero(is_address(index.words))])
    word, message = links.repeat(uses), message_of(index.tokens[at])
    starts, own = runs(np.cumsum(firsts(word) | firsts(index.user[message])))
    is_own = (2 * own > index.uses[word[starts]]).repeat(own)
    word, message = word[is_own], message[is_own]
    starts, repeats = runs(np.cumsum(firsts(word) | firsts(index.user[message]) | firsts(index.room[message])))
    order = np.argsort(person := index.user[message[starts]], kind="stable")
    read = order[ranges(np.zeros_like(each := runs(person[order])[1]), each) < MOST_LINKS]
    read = read[np.argsort(word[starts[read]], kind="stable")]
    first, times = runs(word[starts[read]])
    shapes = list(map(shapes_of, _spelt(index, message[starts[read[first]]], index.words[word[starts[read[first]]]])))
    counts = np.fromiter(map(len, shapes), np.int64, len(shapes))
    link = np.arange(len(first)).repeat(times).repeat(repeats[read])
    hashes = stable_hashes(shape for some in shapes for shape in some)
    posts = message[ranges(starts[read], repeats[read])]
    return posts.repeat(counts[link]), hashes[ranges((np.cumsum(counts) - counts)[link], counts[link])]


def _spelt(index: Index, messages: Array, words: Array) -> list[str]:
    """Each word, as its message has it."""
    table, rows = index.table, index.row[messages]
    starts, lengths = table.word_starts[rows], index.length[messages]
    link, within = np.arange(len(rows)).repeat(lengths), ranges(np.zeros_like(starts), lengths)
    found = np.flatnonzero(word_of(table.words[starts[link] + within]) == words[link])
    places = within[found[firsts(link[found])]].tolist()
    return [keywords(decode_message(each).text)[at] for each, at in zip(table.records(rows), places, strict=True)]
