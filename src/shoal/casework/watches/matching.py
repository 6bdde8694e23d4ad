"""Which messages of a sealed object have what is watched for. No I/O; it runs in a child process."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.records.keywords import keyword_hashes, keywords
from shoal.records.phrases import rows_having
from shoal.records.record import Message, decode_message, stable_hashes
from shoal.records.table import Columns
from shoal.windows.seal.contents import records_in

_ODD = np.uint64(0x9E3779B97F4A7C15)


class Sighted(NamedTuple):
    """The `ts` of some saved messages, and their `keys`, which are equal for copies. The first few are `shown`."""

    keys: NDArray[np.uint64]
    ts: NDArray[np.float64]
    shown: list[Message]


def sighted_in(
    stored: bytes, texts: Sequence[str], known: Sequence[NDArray[np.uint64]], most_shown: int
) -> list[Sighted]:
    """For each text, the messages that have all its keywords, but for those whose keys are `known` for it.

    The refresh's tables would not do, since they leave the texts of very loud users unread.
    """
    columns, addresses = Columns.of(blob := records_in(stored)), list[str]()
    hashes = keyword_hashes(blob, columns.store.starts[columns.places], addresses)
    keys = (stable_hashes(columns.names)[columns.user] * _ODD + columns.id) * _ODD + columns.room

    def message(row: int) -> Message:
        return decode_message(columns.store.record(columns.places[row]))

    def sighted(text: str, old: NDArray[np.uint64]) -> Sighted:
        rows = rows_having([(word,) for word in keywords(text)], hashes, addresses)
        rows = rows[~np.isin(keys[rows], old)]
        rows = rows[np.unique(keys[rows], return_index=True)[1]]
        rows = rows[np.argsort(columns.ts[rows], kind="stable")]
        return Sighted(keys[rows], columns.ts[rows], list(map(message, rows[:most_shown].tolist())))

    return [sighted(text, old) for text, old in zip(texts, known, strict=True)]
