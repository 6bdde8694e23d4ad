"""How much one name may have saved in one window. All of a name's records meet at its owner, so the owner counts.

The count is in memory: an owner that takes over or restarts begins a new one.
"""

import numpy as np
from numpy.typing import NDArray

from shoal.native import speakers
from shoal.records.parse import Parsed
from shoal.windows.settings import Settings

BYTES_A_HORIZON = 256 << 20  # a node keeps three horizons in memory, and the smallest node has 2 GiB
LEAST_BYTES = 4 << 20  # however short the window: several times a request of `shoal send`
ROW_BYTES = 512  # what the analysis needs for a record, beyond the record itself


def quota_bytes(settings: Settings) -> int:
    return max(BYTES_A_HORIZON * settings.window_s // settings.horizon_s, LEAST_BYTES)


def over_quota(settings: Settings) -> str:
    return (
        f"this user has reached the limit of {quota_bytes(settings) / 2**20:.0f} MiB "
        f"that one name may save in a window of {settings.window_s} s"
    )


def accounts_of(parsed: Parsed) -> NDArray[np.uint64]:
    """A name's aliases are counted apart from its messages, so that a loud name can still be freed."""
    return parsed.name_hash + ~parsed.is_message


class Quota:
    """One window's. The convoy in which an account passes the limit is its last."""

    def __init__(self, settings: Settings) -> None:
        self._most, self._spent = quota_bytes(settings), dict[int, int]()

    def admit(self, records: bytes) -> tuple[bytes, frozenset[int]]:
        """The records that may be saved, and the accounts of the rest."""
        return speakers.admit(records, self._spent, self._most, ROW_BYTES)
