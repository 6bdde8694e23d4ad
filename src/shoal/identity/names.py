"""What results call a person: the name that they began under, and until when, if that name has since been freed."""

import contextlib
import re
from collections import defaultdict
from datetime import UTC, datetime

import numpy as np

from shoal.records.record import decode_message, fold
from shoal.records.table import Table

MOST_NICKS = 100  # for one person: more than anybody shows, but a bot may take a new one for each message
SHOWN_S = 2e-6  # `held_until` is early by less than this

# No folded name holds a capital T or Z, so nobody can take a former holder's name.
_FORMER = re.compile(r"(.+)( \(until [0-9-]{10}T[0-9:.]{8,15}Z\))", re.DOTALL)


def former_holder(name: str, until: float) -> str:
    return f"{name} (until {datetime.fromtimestamp(until, UTC).replace(tzinfo=None).isoformat()}Z)"


def founding_name(person: str) -> str:
    """The name whose lane is the person's."""
    return former[1] if (former := _FORMER.fullmatch(person)) else person


def held_until(person: str) -> float | None:
    """The last moment at which a former holder had the name, to the microsecond that is shown."""
    if former := _FORMER.fullmatch(person):
        with contextlib.suppress(ValueError):
            return datetime.fromisoformat(former[2].removeprefix(" (until ").removesuffix(")")).timestamp() - 1e-6
    return None


def as_shown(typed: str) -> str:
    """Folds a name that somebody typed, which may be a former holder's."""
    return fold(former[1]) + former[2] if (former := _FORMER.fullmatch(typed)) else fold(typed)


class LatestNicks:
    """Of some people, from their messages in any order."""

    def __init__(self) -> None:
        self._shown_at = defaultdict[str, dict[str, float]](dict)

    def add(self, table: Table) -> None:
        for user, each in zip(
            table.user.tolist(), map(decode_message, table.records(np.arange(len(table)))), strict=True
        ):
            if each.nick:
                own = self._shown_at[table.names[user]]
                own[each.nick] = max(each.ts, own.get(each.nick, each.ts))
                if len(own) > MOST_NICKS:
                    del own[min(zip(own.values(), own, strict=True))[1]]

    def by_person(self) -> dict[str, list[str]]:
        """Sorted, for those who showed any."""
        return {person: sorted(own) for person, own in self._shown_at.items()}
