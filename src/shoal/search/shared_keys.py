"""Finds the messages that relays may have reported under two names of one person. No I/O.

Those names may be in two lanes, and each would count the message. So where a match is under a name that has an alias,
the lanes compare eight bytes for each match. The few keys that are under two names are then counted in one place.

Such a copy may also have been cut, so that it does not match. So in a search for words, every lane looks up the keys
of every lane's matches, and says which names it has them under.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from shoal.arrays.runs import distinct, runs
from shoal.identity.copies import among
from shoal.records.record import mixed
from shoal.search.counting import RangeNames
from shoal.search.scanning import ObjectHits
from shoal.windows.segments.terms import SPARE_BITS, Numbers

_ALIASED = np.uint64(1)


def named_keys(hits: Sequence[ObjectHits], aliases: RangeNames | None) -> Numbers:
    """In order, each key once for each of its names. The last bit says whether that name may be somebody else's.

    Without `aliases` any may, as when the lanes have grown and one name is in two.
    """
    keys, names = np.concatenate([each.keys for each in hits]), np.concatenate([each.names for each in hits])
    named = keys << SPARE_BITS | names >> np.uint64(64) - SPARE_BITS & ~_ALIASED
    named[among(names, aliases.history().events(names).name) if aliases else slice(None)] |= _ALIASED
    if len(once := distinct(named)) == len(named):
        return once
    return np.sort(named[np.unique(mixed(keys) + names, return_index=True)[1]])  # two names may have the same few bits


def has_aliased(named: Numbers) -> bool:
    return bool(np.bitwise_or.reduce(named) & _ALIASED)


def share_of(named: Numbers, share: int, shares: int) -> bytes:
    """All of a key's are in one share."""
    edges = [(2 ** (64 - int(SPARE_BITS)) * each // shares) << int(SPARE_BITS) for each in (share, share + 1)]
    return named[
        named.searchsorted(np.uint64(edges[0])) : named.searchsorted(np.uint64(edges[1] - 1), "right")
    ].tobytes()


def shared_among(shares: Iterable[bytes]) -> bytes:
    """The keys that have several names, of which one is aliased. Each is given once for each name."""
    named = np.sort(np.frombuffer(b"".join(shares), np.uint64))
    if not len(named):
        return b""
    starts, lengths = runs(keys := named >> SPARE_BITS)
    is_shared = (lengths > 1) & (np.bitwise_or.reduceat(named, starts) & _ALIASED > 0)
    return keys[np.repeat(is_shared, lengths)].tobytes()
