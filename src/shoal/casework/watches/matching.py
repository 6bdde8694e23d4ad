"""Which messages of a sealed object have what is watched for. No I/O; it runs in a child process."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.casework.watches.watch import AROUND_NAMES, BEFORE_TAG, HeldName
from shoal.identity.arrivals import repeats_among
from shoal.identity.clocks import Clocks, KnownClocks
from shoal.identity.copies import Copies, sharing
from shoal.records.fact_columns import FactColumns
from shoal.records.keyword_columns import keyword_hashes
from shoal.records.phrases import rows_having
from shoal.records.stamps import Witnesses
from shoal.records.table import Columns, blob_at, records_at
from shoal.records.typed_terms import terms_in
from shoal.windows.seal.contents import Opened, records_in
from shoal.windows.segments.terms import Numbers, keys_in, keys_of


def matching(blob: bytes, texts: Sequence[str]) -> list[bytes]:
    """For each text, the messages with all its terms, any tag after them and any names before them, end to end.

    The refresh's tables would not do, since they leave the texts of very loud users unread.
    """
    columns, addresses = Columns.of(blob), list[str]()
    hashes = keyword_hashes(blob, columns.store.starts[columns.places], addresses)
    facts = FactColumns.of(blob if any(BEFORE_TAG in each for each in texts) else b"")

    def rows_with(query: str) -> NDArray[np.intp]:
        if query.startswith(AROUND_NAMES):
            _, names, rest = query.split(AROUND_NAMES, 2)
            theirs = _rows_under(columns, msgspec.json.decode(names, type=list[HeldName]))
            return np.intersect1d(theirs, rows_with(rest)) if rest else theirs
        text, _, tag = query.partition(BEFORE_TAG)
        rows = rows_having(terms, hashes, addresses) if (terms := terms_in(text)) else np.empty(0, np.intp)
        if not tag:
            return rows
        have_it = np.flatnonzero(np.isin(columns.places, facts.rows_with(tag)))
        return np.intersect1d(rows, have_it) if text else have_it

    return [blob_at([columns.store], columns.places[rows_with(each)]) for each in texts]


def _rows_under(columns: Columns, names: Sequence[HeldName]) -> NDArray[np.intp]:
    are_theirs = np.zeros(len(columns.ts), np.bool_)
    for each in (each for each in names if each.name in columns.names):
        is_then = (each.start <= columns.ts) & (columns.ts < (np.inf if each.end is None else each.end))
        are_theirs |= is_then & (columns.user == columns.names.index(each.name))
    return np.flatnonzero(are_theirs)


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


def true_times(records: Sequence[bytes], clocks: Clocks) -> list[float]:
    """The time of each one's message, as far as its own sightings and the known errors of their clocks show it."""
    if not records:
        return []
    alone = Copies(range(len(records)), records, Witnesses(list), np.zeros(len(records), np.bool_))
    messages = alone.messages(KnownClocks(clocks))
    return list(messages.ts[messages.of_row].tolist())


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
