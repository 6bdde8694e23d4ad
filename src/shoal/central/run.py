"""The result for a set of files, with no cluster."""

from collections import Counter
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np

from shoal.central.seats import on_seats
from shoal.central.span import USUAL, plan_for
from shoal.collectives.team import Team
from shoal.detector.long.raw import detect_long
from shoal.detector.long_range import detect_in_range
from shoal.identity.nearby import Nearby
from shoal.records.pool import Lane, OnProgress, OnRejected, pooled
from shoal.records.question import Question
from shoal.records.readers.files import OnUnread
from shoal.records.readers.layout import OWN_LAYOUT, Layout
from shoal.records.record import Alias, Heard, stable_hashes
from shoal.records.table import Table
from shoal.records.workers import MOST_WORKERS, Workers
from shoal.refresh.result import CoveredWindow, Result
from shoal.refresh.work.examine import Detector, Holdings, examine
from shoal.refresh.work.scope import look_back
from shoal.runtime.children import scratch_folder
from shoal.windows.lanes import Lanes
from shoal.windows.settings import Settings


def central_result(
    paths: Sequence[str],
    on_rejected: OnRejected,
    on_progress: OnProgress = lambda _: None,
    layout: Layout = OWN_LAYOUT,
    processes: int = MOST_WORKERS,
    on_unread: OnUnread | None = None,
    long: bool = False,
    exact_ids: bool = False,
) -> Result:
    """Reads each file once. `on_rejected` gets (file, line, reason), and `on_progress` each further count of bytes.

    A `long` result has the campaigns that hourly summaries show.
    """
    with scratch_folder() as folder, Workers(folder, processes, frugal=False) as workers:
        # As many for each seat, and enough that one lane's copies fit in memory.
        lanes = -(-USUAL.lanes // workers.count) * workers.count
        ids = msgspec.structs.replace(USUAL, exact_ids=exact_ids).id_form
        pool = pooled(
            workers, paths, lanes, USUAL.window_s, USUAL.horizon_s, on_rejected, on_progress, layout, on_unread, ids
        )
        settings, start, end = plan_for(sum((Counter(lane.periods) for lane in pool.lanes), Counter[int]()))
        settings = msgspec.structs.replace(settings, exact_ids=exact_ids)
        heard = {Heard(each.relay, float(settings.slot(each.ts) * settings.window_s)) for each in pool.heard}
        work = partial(_examine, Question(start, end), settings, list(heard), detect_long if long else detect_in_range)
        result = on_seats(workers, Lanes(lanes, lanes), pool.lanes, sum(lane.size_bytes for lane in pool.lanes), work)
    assert result is not None
    return msgspec.structs.replace(result, version=1, cost=None)


def _examine(
    question: Question, settings: Settings, heard: list[Heard], detect: Detector, lanes: list[Lane], team: Team
) -> Result | None:
    tables, aliases = [lane.table.open() for lane in lanes], [alias for lane in lanes for alias in lane.aliases]
    nearby = Nearby(look_back(question.start, question.end, settings), question.end, is_only_range=True)
    windows = _windows(tables, aliases, settings, settings.slots(question.start, question.end), team)
    if not team.is_root:
        heard, windows = [], []
    holdings = Holdings(tables, aliases, heard, [], nearby, windows, presences=[lane.presences for lane in lanes])
    return examine(holdings, question, settings, team, detect=detect)


def _windows(
    tables: list[Table], aliases: list[Alias], settings: Settings, slots: range, team: Team
) -> list[CoveredWindow]:
    """As a cluster would fill them, with aliases from before the range in its first slot. No node holds them."""
    lanes, size = settings.lanes_in(slots.start), len(slots) * settings.lanes
    parts = [(lanes.of(stable_hashes(table.names))[table.user], table.ts) for table in tables]
    parts.append((lanes.of(stable_hashes(each.user for each in aliases)), np.array([each.ts for each in aliases])))
    records = np.zeros(size, np.int64)
    for lane, ts in parts:
        place = (ts // settings.window_s - slots.start).clip(0, len(slots)).astype(np.int64)
        records += np.bincount(place * settings.lanes + lane, minlength=size)[:size]
    return [
        CoveredWindow(lane, slot * settings.window_s, "sealed", None, [], count, None)
        for (lane, slot), count in zip(settings.windows_in(slots), team.sum(records).tolist(), strict=True)
    ]
