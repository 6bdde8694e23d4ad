"""The result for a set of files, in one process."""

from collections import Counter
from collections.abc import Sequence
from itertools import chain

import msgspec
import numpy as np

from shoal.central.span import USUAL, plan_for
from shoal.collectives.team import Team
from shoal.identity.nearby import Nearby
from shoal.records.layout import OWN_LAYOUT, Layout
from shoal.records.periods import by_period
from shoal.records.pool import OnProgress, OnRejected, Pool, pooled
from shoal.records.question import Question
from shoal.records.record import Heard
from shoal.records.workers import MOST_WORKERS, Workers
from shoal.refresh.result import CoveredWindow, Result
from shoal.refresh.work.examine import Holdings, examine
from shoal.refresh.work.reading import look_back
from shoal.runtime.children import scratch_folder
from shoal.windows.settings import Settings


def central_result(
    paths: Sequence[str],
    on_rejected: OnRejected,
    on_progress: OnProgress = lambda _: None,
    layout: Layout = OWN_LAYOUT,
    processes: int = MOST_WORKERS,
) -> Result:
    """Reads each file once. `on_rejected` gets (file, line, reason), and `on_progress` each further count of bytes."""
    with scratch_folder() as folder, Workers(folder, processes) as workers:
        pool = pooled(workers, paths, USUAL.lanes, USUAL.window_s, on_rejected, on_progress, layout)
    counts = sum((Counter(by_period(table.ts, USUAL.horizon_s)) for table in pool.tables), Counter[int]())
    settings, start, end = plan_for(counts)
    heard = {Heard(each.relay, float(settings.slot(each.ts) * settings.window_s)) for each in pool.heard}
    windows = _windows(pool, settings, settings.slots(start, end))
    aliases = list(chain.from_iterable(pool.aliases))
    holdings = Holdings(
        pool.tables, aliases, list(heard), pool.stamps, Nearby(look_back(start, settings), end), windows
    )
    result = examine(holdings, Question(start, end), settings, Team.solo())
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
