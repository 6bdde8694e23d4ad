"""What `shoal analyze` makes of a set of files: the range and windows that fit them, and the result in one process."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import chain

import msgspec
import numpy as np

from shoal.analysis.copies import Earlier
from shoal.analysis.findings import Merge, Question
from shoal.analysis.team import Team
from shoal.cli.machine.children import scratch_folder
from shoal.cli.terminal import counted, moment, note
from shoal.records.pool import OnProgress, OnRejected, Pool, by_period, message_counts, pooled
from shoal.records.record import Heard
from shoal.records.workers import Workers
from shoal.refresh.examine import Holdings, examine
from shoal.refresh.reading import look_back
from shoal.refresh.result import CoveredWindow, Result
from shoal.windows.settings import LEAST_LANES, Settings

MOST_SLOTS = 36
MOST_STRAYS_NAMED = 5
_USUAL = Settings(lanes=LEAST_LANES)


def survey(paths: Sequence[str]) -> Counter[int]:
    """How many sightings the files have in each period. This uses up a pipe."""
    with scratch_folder() as folder, Workers(folder) as workers:
        return message_counts(workers, paths, _USUAL.horizon_s)


def plan_for(counts: Counter[int]) -> tuple[Settings, int, int]:
    """The `replay_plan` for these periods, with a warning if strays stretch it."""
    settings, start, end = replay_plan(min(counts, default=None), max(counts, default=None))
    if strays := _strays(counts):
        rest = counts.keys() - strays
        named = ", ".join(map(moment, strays[:MOST_STRAYS_NAMED]))
        more = f" and {len(strays) - MOST_STRAYS_NAMED:,} more" if len(strays) > MOST_STRAYS_NAMED else ""
        note(
            f"warning: nearly all messages lie between {moment(min(rest))} and {moment(max(rest) + _USUAL.horizon_s)}, "
            f"but strays in {counted(len(strays), 'quarter hour')} ({named}{more}) stretch the result from "
            f"{moment(start)} to {moment(end)}. That makes its timelines coarse, and can change its groups. "
            "If their times are wrong, correct or remove those lines."
        )
    return settings, start, end


def _strays(counts: Counter[int]) -> list[int]:
    """The periods that lie far outside the span of the middle nine tenths of the messages."""
    if not (starts := sorted(counts)):
        return []
    first, last = np.quantile(starts, [0.05, 0.95], weights=[counts[each] for each in starts], method="inverted_cdf")
    reach_s = 2 * (last - first + _USUAL.horizon_s)
    return [start for start in starts if not first - reach_s <= start <= last + reach_s]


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
    with scratch_folder() as folder, Workers(folder) as workers:
        pool = pooled(workers, paths, _USUAL.lanes, _USUAL.window_s, on_rejected, on_progress)
    counts = sum((Counter(by_period(table.ts, _USUAL.horizon_s)) for table in pool.tables), Counter[int]())
    settings, start, end = plan_for(counts)
    heard = {Heard(each.relay, float(settings.slot(each.ts) * settings.window_s)) for each in pool.heard}
    windows = _windows(pool, settings, settings.slots(start, end))
    aliases = list(chain.from_iterable(pool.aliases))
    holdings = Holdings(pool.tables, aliases, list(heard), Earlier(look_back(start, settings)), windows)
    result = examine(holdings, Question(start, end, merge=merge), settings, Team.solo())
    assert result is not None  # a team of one is its own root
    return msgspec.structs.replace(result, version=1, cost=None)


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
