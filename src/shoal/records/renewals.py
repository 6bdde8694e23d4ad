"""A renewal saves an old alias again, so that it outlasts the window which it came in.

It is stored as a report of the alias at a later time. In place of a relay's name, that report has the alias's own
times. No relay can be called so, because the spaces around a relay's name are trimmed.
"""

import math
import re
from collections.abc import Iterable

from shoal.records.record import Alias
from shoal.records.reported import ReportedAlias, packed_relays, relays_of, reported, reported_by

_TIMES = re.compile(r" (\d+\.\d+) (\d+\.\d+) (\d+\.\d+)", re.ASCII)
_SPREAD_S = 997  # a prime, so that two renewals of one name hardly ever share a record


class Renewal(Alias, frozen=True):
    """From `ts` to before `until`, `user` belongs to whoever held `same_as` at the time `at`.

    If the two names are equal, it repeats the freeing at `ts`.
    """

    at: float
    until: float

    def report(self, now: float) -> ReportedAlias:
        """The record to save. Its time is within the second of `now`."""
        saved_at = math.floor(now) + self.ts % _SPREAD_S / _SPREAD_S
        times = "".join(f" {each:.17f}" for each in (self.ts, self.at, self.until))
        return reported(reported_by(Alias(self.user, saved_at, self.same_as), [times]))


def renewals_in(report: Alias) -> list[Renewal]:
    """There are none in an alias that only relays have sent."""
    if isinstance(report, Renewal):
        return [report]
    if not packed_relays(report).startswith(" ") and "\0 " not in packed_relays(report):
        return []
    times = (map(float, found.groups()) for found in map(_TIMES.fullmatch, relays_of(report)) if found)
    return [Renewal(report.user, ts, report.same_as, min(at, ts), until) for ts, at, until in times]


def sent_by_relays(reports: Iterable[Alias]) -> list[Alias]:
    return [each for each in reports if not renewals_in(each)]
