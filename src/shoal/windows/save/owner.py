"""An owner's side of a window: it merges copies, and acknowledges what two of the crew have synced.

Acknowledgements count against the crew, not against the owner. Any node may therefore act as owner at any moment,
and one that wakes from a pause can do no harm.
"""

import asyncio
import contextlib
from collections.abc import Callable

from shoal.native import blobs
from shoal.native.copies import RecordSet
from shoal.runtime.network import Call, Handlers, Network
from shoal.runtime.tasks import PASSING, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.placement import quorum
from shoal.windows.save.convoys import Convoys, Fate, Parcels, Unsaved
from shoal.windows.save.crew import Append
from shoal.windows.save.quota import Quota
from shoal.windows.settings import Window

MOST_REMEMBERED_BYTES = 128 << 20


class Save(Call[Unsaved]):
    traffic = "ingest"
    parcels: Parcels


class Owner:
    def __init__(self, calendar: Calendar, network: Network, gap_s: Callable[[], float]) -> None:
        self.convoys = Convoys(self._save_convoy, gap_s)
        self.handlers: Handlers = {Save: lambda call: self.convoys.submit(call.parcels)}
        self._calendar, self._network = calendar, network
        self._saved: dict[Window, RecordSet] = {}  # only spares the crew a copy: sealing takes a union anyway
        self._quotas: dict[Window, Quota] = {}

    async def _save_convoy(self, parcels: Parcels) -> Unsaved:
        closed = self._calendar.page.closed
        self._saved = {window: records for window, records in self._saved.items() if window.slot > closed}
        self._quotas = {window: quota for window, quota in self._quotas.items() if window.slot > closed}
        if sum(records.nbytes for records in self._saved.values()) > MOST_REMEMBERED_BYTES:
            self._saved = {}
        outcomes = await together(self._save(window, records) for window, records in parcels.items())
        return {window: outcome for window, outcome in zip(parcels, outcomes, strict=True) if outcome}

    async def _save(self, window: Window, records: bytes) -> Fate:
        await self._calendar.require(lambda page: not page.unopened([window.slot]), "the slot is not open")
        if window.slot <= self._calendar.page.closed:
            return "closed"
        saved = self._saved.setdefault(window, RecordSet())
        quota = self._quotas.get(window) or self._quotas.setdefault(window, Quota(self._calendar.settings))
        fresh, refused = quota.admit(saved.lacking(records))
        if not fresh:
            return refused
        crew = self._calendar.placement(window.slot).crews[window.lane]
        call = Append(window, self._calendar.page.epoch, blobs.listed(fresh))
        epochs: list[int | None] = []
        for answer in asyncio.as_completed([spawn(self._network.call(name, call)) for name in crew]):
            with contextlib.suppress(*PASSING):
                epochs.append(epoch := await answer)
                if epoch is not None and epochs.count(epoch) >= quorum(crew):
                    saved.add(fresh)
                    return refused
        return "closed" if None in epochs else "unknown"
