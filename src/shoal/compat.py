"""What a rolling upgrade needs to know of the release before this one, which is 0.6.0.

A cluster's format level says which formats its nodes may write. While it is `PREVIOUS_LEVEL`, nodes of that release may
run or come back, so nothing is written or sent that they cannot read. `shoal upgrade --finish` raises it. Every release
checks the level, which is stored as the calendar's `format`, before it reads or writes anything else.

Any layer may import this module, so it imports none but `runtime`. Older formats are the business of `migrations`.
"""

from shoal.runtime.errors import Unsafe

PREVIOUS_RELEASE = "0.6.0"
PREVIOUS_LEVEL = 6
NEWEST_LEVEL = 7

NEW_EVENTS = frozenset({"group.made", "surge.new"})
"""That release cannot read a webhook that asks for one of these."""


class ReleaseTooOld(Unsafe):
    """The cluster writes formats that this release cannot read."""

    def __init__(self, level: int) -> None:
        super().__init__(
            f"the cluster is at format level {level}, and this release reads levels up to {NEWEST_LEVEL}; "
            "install the release that the other nodes run"
        )
