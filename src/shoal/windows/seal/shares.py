"""Cuts a window's contents by user."""

from collections import defaultdict
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from shoal.native import dealing
from shoal.records.record import stable_hashes
from shoal.windows.rows import rows_of
from shoal.windows.seal.contents import Contents


def shares_of(contents: Contents, place_of: Callable[[NDArray[np.uint64]], NDArray[np.int64]]) -> dict[int, Contents]:
    """The contents for each place that `place_of` gives a name's hash. Heard relays are nobody's, and are left out."""
    rows = rows_of(contents.blob)
    hands, _ = dealing.deal(contents.blob, rows, [None], place_of(rows["name_hash"]), np.zeros(len(rows), np.int64))
    shares = defaultdict[int, Contents](lambda: Contents(b"", [], [], []))
    shares.update((place, Contents(blob, [], [], [])) for (place, _), blob in hands)
    places = place_of(stable_hashes(alias.user for alias in contents.aliases))
    for place, alias in zip(places.tolist(), contents.aliases, strict=True):
        shares[place].aliases.append(alias)
    places = place_of(np.array([stamp.name_hash for stamp in contents.stamps], np.uint64))
    for place, stamp in zip(places.tolist(), contents.stamps, strict=True):
        shares[place].stamps.append(stamp)
    return dict(shares)
