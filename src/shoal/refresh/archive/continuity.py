"""Which members of earlier groups are members of a result's. A name passes to somebody else once it is freed."""

import math
from collections import defaultdict
from collections.abc import Iterable

from shoal.identity.names import SHOWN_S, former_holder, founding_name, held_until
from shoal.refresh.result import Result


class Continuity:
    """Somebody who had a name at some moment is the member who held it from before that moment until after it."""

    def __init__(self, result: Result) -> None:
        self._since, self._holders = result.held_since, defaultdict[str, list[str]](list)
        self._members = {name for group in result.groups for name in group.members}
        for member in sorted({*filter(_may_be_former, self._members), *self._since}):
            self._holders[founding_name(member)].append(member)

    def doubtful(self, names: Iterable[str]) -> list[str]:
        """Those of an earlier range's names that the result may not use for the same people."""
        return [name for name in names if name in self._holders or _may_be_former(name)]

    def name_now(self, name: str, end: int) -> str:
        """What the result calls the person who was shown under this name in the range that ended then."""
        founding, held_at = founding_name(name), held_until(name) or end
        if name != founding and name in self._members:
            return name
        for member in dict.fromkeys((*self._holders.get(founding, ()), *{founding} & self._members)):
            if self._since.get(member, -math.inf) < held_at <= (held_until(member) or math.inf) + SHOWN_S:
                return member
        return former_holder(name, self._since[name]) if name in self._since else name


def _may_be_former(name: str) -> bool:
    return name.endswith(")")
