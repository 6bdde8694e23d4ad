"""What `shoal analyze` makes of a set of files: the range and windows that fit them, and the result in one process."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import chain

import msgspec
import numpy as np

from shoal.analysis.findings import Merge, Question
from shoal.analysis.team import Team
from shoal.records.pool import OnProgress, OnRejected, Pool, message_span, pooled
from shoal.records.record import Heard
from shoal.refresh.examine import Holdings, examine
from shoal.refresh.result import CoveredWindow, Result
from shoal.windows.settings import LEAST_LANES, Settings

MOST_SLOTS = 36
_USUAL = Settings(lanes=LEAST_LANES)


def survey(paths: Sequence[str]) -> tuple[float, float] | tuple[None, None]:
    """The times of the first and the last message, or two Nones. This uses up a pipe."""
    return message_span(paths)


def replay_plan(first_ts: float | None, last_ts: float | None) -> tuple[Settings, int, int]:
    """Settings under which a cluster takes every record and publishes `start` to `end` once its clock passes `end`."""
    period_s = _USUAL.horizon_s
    first, last = int((first_ts or 0) // period_s), int((last_ts or 0) // period_s)
    periods = last - first + 1
    # A period a window is the next size up; one slot is kept spare for the ends, which seldom fall on a window's.
    fits = periods * period_s <= MOST_SLOTS * _USUAL.window_s
    window_s = _USUAL.window_s if fits else period_s * math.ceil(periods / (MOST_SLOTS - 1))
    start = first * period_s // window_s * window_s
    end = -(-(last + 1) * period_s // window_s) * window_s
    settings = msgspec.structs.replace(
        _USUAL,
        window_s=window_s,
        every_s=math.gcd(start, end),
        horizon_s=end - start,
        retain_s=2 * (end - start) + _USUAL.retain_s,
        alias_s=_USUAL.retain_s,
        oldest_s=end + window_s,
        clock=float(start),
    )
    return settings, start, end


def central_result(
    paths: Sequence[str], merge: Merge, on_rejected: OnRejected, on_progress: OnProgress = lambda _: None
) -> Result:
    """Reads each file once. `on_rejected` gets (file, line, reason), and `on_progress` each further count of bytes."""
    pool = pooled(paths, _USUAL.lanes, _USUAL.window_s, on_rejected, on_progress)
    times = [float(ts) for table in pool.tables if len(table) for ts in (table.ts.min(), table.ts.max())]
    settings, start, end = replay_plan(min(times, default=None), max(times, default=None))
    heard = {Heard(each.relay, float(settings.slot(each.ts) * settings.window_s)) for each in pool.heard}
    windows = _windows(pool, settings, settings.slots(start, end))
    holdings = Holdings(pool.tables, list(chain.from_iterable(pool.aliases)), list(heard), windows)
    result = examined_centrally(holdings, Question(start, end, merge=merge), settings)
    return msgspec.structs.replace(result, version=1, cost=None)


def examined_centrally(holdings: Holdings, question: Question, settings: Settings) -> Result:
    result = examine(holdings, question, settings, Team.solo())
    assert result is not None  # a team of one is its own root
    return result


def _windows(pool: Pool, settings: Settings, slots: range) -> list[CoveredWindow]:
    """As a cluster would fill them, with aliases from before the range in its first slot. No node holds them."""
    records: Counter[tuple[int, int]] = Counter()
    for lane, (table, aliases) in enumerate(zip(pool.tables, pool.aliases, strict=True)):
        counts = np.bincount((table.ts // settings.window_s).astype(np.int64) - slots.start)
        records.update({(lane, slot): count for slot, count in enumerate(counts.tolist(), slots.start)})
        records.update((lane, max(settings.slot(alias.ts), slots.start)) for alias in aliases)
    return [
        CoveredWindow(lane, slot * settings.window_s, "sealed", None, [], records[lane, slot], None)
        for slot in slots
        for lane in range(settings.lanes)
    ]
