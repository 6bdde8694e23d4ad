"""Which messages of a sealed object have what is watched for. No I/O; it runs in a child process."""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.records.keywords import ADDRESS, keyword_hash, keyword_hashes, keywords
from shoal.records.record import Message, decode_message, stable_hashes
from shoal.records.table import Columns
from shoal.windows.seal.contents import records_in

_NUMERIC_HOST = re.compile(r"[\d.]+|\[.*\]")
_LINK = re.compile(r"(?:[^/?]*@)?(?P<host>[^/?]*?)\.?(?::\d*)?(?P<rest>[/?].*)?", re.DOTALL)
_ODD = np.uint64(0x9E3779B97F4A7C15)


class Sighted(NamedTuple):
    """The `ts` of some saved messages, and their `keys`, which are equal for copies. The first few are `shown`."""

    keys: NDArray[np.uint64]
    ts: NDArray[np.float64]
    shown: list[Message]


def enclosing(link: str) -> Iterator[str]:
    """A link's site, the sites that have it as a subdomain, and the links above it on its path."""
    parts = _LINK.fullmatch(link)
    assert parts
    host, rest = parts["host"], parts["rest"] or ""
    yield from (host + rest[: cut.start()] for cut in re.finditer(r"[/?&]|$", rest))
    if not _NUMERIC_HOST.fullmatch(host):
        yield from (host.split(".", dropped)[-1] for dropped in range(1, host.count(".")))


def sighted_in(
    stored: bytes, texts: Sequence[str], known: Sequence[NDArray[np.uint64]], most_shown: int
) -> list[Sighted]:
    """For each text, the messages that have all its keywords, but for those whose keys are `known` for it.

    The refresh's tables would not do, since they leave the texts of very loud users unread.
    """
    columns = Columns.of(blob := records_in(stored))
    words, word_starts, _ = keyword_hashes(blob, columns.store.starts[columns.places])
    row_of = np.repeat(np.arange(len(columns.ts)), np.diff(word_starts))
    keys = (stable_hashes(columns.names)[columns.user] * _ODD + columns.id) * _ODD + columns.room

    def message(row: int) -> Message:
        return decode_message(columns.store.record(columns.places[row]))

    spelt = [keywords(text) for text in texts]
    rows_with = {keyword_hash(word): set[int]() for some in spelt for word in some}
    places = np.flatnonzero(np.isin(words, np.array(list(rows_with), np.uint64)))
    for word, row in zip(words[places].tolist(), row_of[places].tolist(), strict=True):
        rows_with[word].add(row)

    # A hash tells that its keyword is a link to a named host, but not that it is one to a numeric address.
    has_numeric = any(
        _NUMERIC_HOST.fullmatch(word.partition("/")[0]) and not word.isdigit() for it in spelt for word in it
    )
    has_link = any(word & ADDRESS for word in rows_with)
    linking = np.unique(row_of if has_numeric else row_of[has_link & (words & np.uint64(ADDRESS) != 0)])
    rows_by_link = defaultdict[str, list[int]](list)
    for row in linking.tolist():
        for word in keywords(message(row).text):
            if "." in word or "/" in word:
                rows_by_link[word].append(row)
    for link, rows in rows_by_link.items():
        for wider in rows_with.keys() & map(keyword_hash, enclosing(link)):
            rows_with[wider].update(rows)

    def sighted(wanted: list[str], old: NDArray[np.uint64]) -> Sighted:
        rows = np.array(sorted(set.intersection(*(rows_with[keyword_hash(word)] for word in wanted))), np.int64)
        rows = rows[~np.isin(keys[rows], old)]
        rows = rows[np.unique(keys[rows], return_index=True)[1]]
        rows = rows[np.argsort(columns.ts[rows], kind="stable")]
        return Sighted(keys[rows], columns.ts[rows], list(map(message, rows[:most_shown].tolist())))

    return [sighted(wanted, old) for wanted, old in zip(spelt, known, strict=True)]
