"""The list of the loud senders who were capped."""

from collections.abc import Sequence

import numpy as np

from shoal.arrays import Array
from shoal.detector.findings import Capped, CappedUser
from shoal.records.keywords import MOST_KEYWORDS
from shoal.records.table import Table

MOST_LISTED = 100


def capped_in(table: Table) -> Capped:
    return capped_among(table.names, counts_in(table))


def counts_in(table: Table) -> Array:
    """A row for each name: its messages, those that are left out, and those that are shortened."""
    keep, lengths = table.within_caps, np.diff(table.word_starts)
    users = table.user, table.user[~keep], table.user[keep & (lengths == MOST_KEYWORDS)]
    return np.column_stack([np.bincount(user, minlength=len(table.names)) for user in users])


def capped_among(names: list[str], counts: Array) -> Capped:
    messages, left_out, shortened = counts.T
    users = [
        CappedUser(names[user], int(messages[user]), int(messages[user] - left_out[user]), int(shortened[user]))
        for user in np.flatnonzero(left_out + shortened)
    ]
    return merged([Capped(len(users), int(left_out.sum()), users)])


def merged(parts: Sequence[Capped]) -> Capped:
    users = [user for part in parts for user in part.loudest]
    users.sort(key=lambda one: (one.analyzed - one.messages, -one.shortened, one.user))
    return Capped(sum(part.users for part in parts), sum(part.left_out for part in parts), users[:MOST_LISTED])
