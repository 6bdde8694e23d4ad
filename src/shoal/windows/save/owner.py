"""An owner's side of a window: it merges copies, and acknowledges what two of the crew have synced.

Acknowledgements count against the crew, not against the owner. Any node may therefore act as owner at any moment,
and one that wakes from a pause can do no harm.
"""

import asyncio
import contextlib
from collections.abc import Callable

from shoal.native import blobs
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import PASSING, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.placement import quorum
from shoal.windows.save.batching import Batcher, Fate, Parcels, Unsaved
from shoal.windows.save.convoys import Convoys
from shoal.windows.save.crew import Append
from shoal.windows.save.tallies import SlotTallies
from shoal.windows.settings import Window

CONFIRMED_FOR_S = 1.0  # no two disks are rebuilt as quickly


class Save(Call[Unsaved]):
    traffic = "ingest"
    parcels: Parcels


class SaveInReserve(Call[Unsaved]):
    """For records that met a full lane. They are batched with no others, since each sender has its own share."""

    traffic = "ingest"
    parcels: Parcels
    token: str  # and any relay; see reserve.py


class Owner:
    def __init__(
        self,
        calendar: Calendar,
        network: Messenger,
        tallies: SlotTallies,
        gap_s: Callable[[], float],
        convoys: Convoys,
        senders: Callable[[], int],
    ) -> None:
        self.batcher = Batcher(
            self._save_batch, lambda: convoys.linger_s() or gap_s(), convoys.linger_s, senders=senders
        )
        self.handlers: Handlers = {
            Save: lambda call: self.batcher.submit(call.parcels),
            SaveInReserve: lambda call: self._save_batch(call.parcels, call.token),
        }
        self._calendar, self._network, self._tallies = calendar, network, tallies
        self.on_saved: Callable[[], None] = lambda: None
        self._confirmed_at = dict[Window, float]()  # when the last batch that its crew confirmed was sent

    async def _save_batch(self, parcels: Parcels, token: str = "") -> Unsaved:
        outcomes = await together(self._save(window, records, token) for window, records in parcels.items())
        return {window: outcome for window, outcome in zip(parcels, outcomes, strict=True) if outcome}

    async def _save(self, window: Window, records: bytes, token: str) -> Fate:
        await self._calendar.require(lambda page: not page.unopened([window.slot]), "the slot is not open")
        if window.slot <= self._calendar.page.closed:
            return "closed"
        fresh, refused = await self._tallies.admit(window, records, token)
        now = asyncio.get_running_loop().time()
        if not fresh and now < self._confirmed_at.get(window, now) + CONFIRMED_FOR_S:
            return refused  # or else an empty batch asks whether the crew has lost the earlier copies
        if window.slot <= self._calendar.page.closed:
            return "closed"
        crew = self._calendar.crew(window)
        call = Append(window, self._calendar.page.epoch, blobs.listed(b"".join(each.for_crew for each in fresh)))
        epochs: list[int | None] = []
        for answer in asyncio.as_completed([spawn(self._network.call(name, call)) for name in crew]):
            with contextlib.suppress(*PASSING):
                epochs.append(epoch := await answer)
                if epoch is not None and epochs.count(epoch) >= quorum(crew):
                    self._note_confirmed(window, now)
                    self.on_saved()
                    for each in fresh:
                        await each.note_saved()
                    return refused
        return "closed" if None in epochs else "unknown"

    def _note_confirmed(self, window: Window, sent_at: float) -> None:
        if window not in self._confirmed_at:
            closed = self._calendar.page.closed
            self._confirmed_at = {each: at for each, at in self._confirmed_at.items() if each.slot > closed}
        self._confirmed_at[window] = sent_at
