"""Cuts a window's contents by user."""

from collections import defaultdict
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from shoal.records.record import stable_hashes
from shoal.windows.rows import grouped, rows_of
from shoal.windows.seal.contents import Contents


def shares_of(contents: Contents, place_of: Callable[[NDArray[np.uint64]], NDArray[np.int64]]) -> dict[int, Contents]:
    """The contents for each place that `place_of` gives a name's hash. Heard relays are nobody's, and are left out."""

    def dealt(blob: bytes) -> dict[int, bytes]:
        return grouped(blob, rows, place_of(rows["name_hash"])) if len(rows := rows_of(blob)) else {}

    shares = defaultdict[int, Contents](lambda: Contents(b"", [], [], []))
    shares.update((place, Contents(blob, [], [], [])) for place, blob in dealt(contents.blob).items())
    for place, blob in dealt(contents.presences).items():
        shares[place] = shares[place]._replace(presences=blob)
    places = place_of(stable_hashes(alias.user for alias in contents.aliases))
    for place, alias in zip(places.tolist(), contents.aliases, strict=True):
        shares[place].aliases.append(alias)
    places = place_of(np.array([stamp.name_hash for stamp in contents.stamps], np.uint64))
    for place, stamp in zip(places.tolist(), contents.stamps, strict=True):
        shares[place].stamps.append(stamp)
    return dict(shares)
