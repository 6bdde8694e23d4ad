"""Which messages of a sealed object have what is watched for. No I/O; it runs in a child process."""

from collections.abc import Sequence
from functools import reduce

import numpy as np
from numpy.typing import NDArray

from shoal.casework.readings import refanged
from shoal.identity.arrivals import repeats_among
from shoal.identity.clocks import Clocks
from shoal.identity.copies import sharing
from shoal.records.keywords import keyword_hashes
from shoal.records.phrases import rows_having
from shoal.records.table import Columns, blob_at, records_at
from shoal.records.typed_terms import terms_in
from shoal.windows.seal.contents import Opened, records_in
from shoal.windows.segments.terms import Numbers, keys_in, keys_of


def matching(blob: bytes, texts: Sequence[str]) -> list[bytes]:
    """For each text, the messages that have all its terms, end to end.

    The refresh's tables would not do, since they leave the texts of very loud users unread.
    """
    columns, addresses = Columns.of(blob), list[str]()
    hashes = keyword_hashes(blob, columns.store.starts[columns.places], addresses)

    def rows_with(text: str) -> NDArray[np.intp]:
        """A link that was pasted with `[.]` stands for the whole one too. Spammers break links in the same way."""
        readings = filter(None, map(terms_in, {text, refanged(text)}))
        return reduce(np.union1d, (rows_having(terms, hashes, addresses) for terms in readings), np.empty(0, np.intp))

    return [blob_at([columns.store], columns.places[rows_with(each)]) for each in texts]


def matching_in(texts: Sequence[str], keys: Numbers | None, stored: bytes) -> list[bytes]:
    """The same of a sealed object, or of its messages under these keys."""
    if keys is None:
        return matching(records_in(stored), texts)
    blob, columns, _ = Opened.of(stored)
    plain = Columns.of(blob)
    found = blob_at([plain.store], plain.places[np.isin(keys_of(plain.id, plain.room), keys)])
    return matching(found if columns is None else columns.records(np.isin(keys_in(columns), keys), found), texts)


def keys_among(blobs: Sequence[bytes]) -> Numbers:
    """Copies have the same key, under whatever name."""
    columns = Columns.of(b"".join(blobs))
    return np.unique(keys_of(columns.id, columns.room))


def first_reports(own: Sequence[bytes], earlier: Sequence[bytes], clocks: Clocks, horizon_s: int) -> list[bytes]:
    """For each text, one of its `own` records for each message that no `earlier` one has, in order of time.

    Each name is taken for a person of its own.
    """

    def of_text(new: bytes, old: bytes) -> bytes:
        both, first_new = Columns.of(old + new), len(Columns.of(old).id)
        rows = np.sort(sharing(keys_of(both.id, both.room) + both.user.astype(np.uint64))[0])
        records, names = records_at([both.store], both.places[rows]), [both.names[n] for n in both.user[rows].tolist()]
        repeats = rows[repeats_among(records, names, int(rows.searchsorted(first_new)), clocks, horizon_s)]
        rows = np.setdiff1d(np.arange(first_new, len(both.id)), repeats)
        return blob_at([both.store], both.places[rows[np.argsort(both.ts[rows], kind="stable")]])

    return [new and of_text(new, old) for new, old in zip(own, earlier, strict=True)]
