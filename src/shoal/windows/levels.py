"""A cluster's format level: the newest stored formats that its nodes may write.

A release writes nothing that the one before it cannot read, until `shoal upgrade --finish` raises the level. So code
that writes a new format first checks the calendar's `level`. The level is stored as the calendar's `format`, which
every release checks before it reads or writes anything else.
"""

from shoal.runtime.errors import Unsafe

LEAST_LEVEL = 4  # no node serves below it; see node/migration.py
NEWEST_LEVEL = 6
RELEASE_OF_LEVEL = {4: "0.4.0", 5: "0.5.0", 6: "0.6.0"}


class ReleaseTooOld(Unsafe):
    """The cluster writes formats that this release cannot read."""

    def __init__(self, level: int) -> None:
        super().__init__(
            f"the cluster is at format level {level}, and this release reads levels up to {NEWEST_LEVEL}; "
            "install the release that the other nodes run"
        )
