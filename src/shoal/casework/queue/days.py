"""Each day's counts for a report: its new groups, how long they waited, and what was decided. No I/O."""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime
from functools import reduce
from operator import or_

from msgspec.structs import asdict

from shoal.casework.queue.answers import DayReport, QueuePage
from shoal.casework.queue.rows import DAY_S
from shoal.casework.verdicts.numbers import NOBODY, Numbers
from shoal.casework.verdicts.record import Decision


def day_of(ts: float) -> str:
    return str(datetime.fromtimestamp(ts, UTC).date())


def whole_days(start: float, end: float) -> tuple[float, float]:
    return start // DAY_S * DAY_S, -(-end // DAY_S) * DAY_S


def day_reports(queue: QueuePage, waited_s: Mapping[str, int], decisions: Iterable[Decision]) -> list[DayReport]:
    """Oldest first. The `queue` has every row with its members. `waited_s` has those with an alert and a verdict."""
    days = {each.day: DayReport(**asdict(each)) for each in queue.days}
    members, waits = defaultdict[str, set[str]](set), defaultdict[str, list[int]](list)
    for row in queue.groups:
        members[day := day_of(row.first_seen - 1)].update(row.members or ())
        waits[day] += [waited_s[row.id]] if row.id in waited_s else []
    for day, report in days.items():
        report.accounts = len(members[day])
        if waits[day]:
            report.median_wait_s, report.longest_wait_s = round(statistics.median(waits[day])), max(waits[day])
    decided = defaultdict[str, list[Decision]](list)
    for each in decisions:
        decided[day_of(each.entry.at)] += [each] if each.people else []
    for day, some in decided.items():
        if some:
            report = days.setdefault(day, DayReport(day))
            report.decisions, report.decided = len(some), _distinct(each.people for each in some)
            report.banned = _distinct(each.banned for each in some)
            report.released = _distinct(each.released for each in some)
    return [days[day] for day in sorted(days)]


def _distinct(people: Iterable[Numbers]) -> int:
    return len(reduce(or_, people, NOBODY))
