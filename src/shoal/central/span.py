"""The range and windows that fit a set of files."""

import math
from collections import Counter
from collections.abc import Iterable

import msgspec
import numpy as np

from shoal.records.periods import message_periods
from shoal.records.readers.files import Chunk
from shoal.records.workers import Workers
from shoal.runtime.children import scratch_folder
from shoal.runtime.terminal import counted, moment, note
from shoal.windows.settings import LEAST_LANES, Settings

MOST_SLOTS = 36
MOST_STRAYS_NAMED = 5
USUAL = Settings(lanes=LEAST_LANES)


def survey(chunks: Iterable[Chunk]) -> Counter[int]:
    """The periods that hold messages, and about how many sightings each has."""
    with scratch_folder() as folder, Workers(folder) as workers:
        return message_periods(workers, (chunk.body for chunk in chunks), USUAL.horizon_s)


def plan_for(counts: Counter[int]) -> tuple[Settings, int, int]:
    """The `replay_plan` for these periods, with a warning if strays stretch it."""
    settings, start, end = replay_plan(min(counts, default=None), max(counts, default=None))
    if strays := _strays(counts):
        rest = counts.keys() - strays
        named = ", ".join(map(moment, strays[:MOST_STRAYS_NAMED]))
        more = f" and {len(strays) - MOST_STRAYS_NAMED:,} more" if len(strays) > MOST_STRAYS_NAMED else ""
        note(
            f"warning: nearly all messages lie between {moment(min(rest))} and {moment(max(rest) + USUAL.horizon_s)}, "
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
    reach_s = 2 * (last - first + USUAL.horizon_s)
    return [start for start in starts if not first - reach_s <= start <= last + reach_s]


def replay_plan(first_ts: float | None, last_ts: float | None) -> tuple[Settings, int, int]:
    """Settings under which a cluster takes every record and publishes `start` to `end` once its clock passes `end`."""
    period_s = USUAL.horizon_s
    first, last = int((first_ts or 0) // period_s), int((last_ts or 0) // period_s)
    periods = last - first + 1
    # A period a window is the next size up; one slot is kept spare for the ends, which seldom fall on a window's.
    fits = periods * period_s <= MOST_SLOTS * USUAL.window_s
    window_s = USUAL.window_s if fits else period_s * math.ceil(periods / (MOST_SLOTS - 1))
    start = first * period_s // window_s * window_s
    end = -(-(last + 1) * period_s // window_s) * window_s
    settings = msgspec.structs.replace(
        USUAL,
        window_s=window_s,
        every_s=math.gcd(start, end),
        horizon_s=end - start,
        retain_s=2 * (end - start) + USUAL.retain_s,
        alias_s=USUAL.retain_s,
        clock=float(start),
        single_use=True,
    )
    return settings, start, end
