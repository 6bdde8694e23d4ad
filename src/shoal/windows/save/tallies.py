"""What an owner knows of the records that its lanes have saved, by the slots of their own times.

It lets the owner drop copies and keep quotas. Forgetting is safe, since sealing and reading merge copies anyway. An
owner learns what earlier windows took from their sealed objects, and what earlier owners took from its own
batches, so a new one does not start from nothing.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from shoal.native import blobs
from shoal.native.copies import RecordSet
from shoal.records.sightings import united
from shoal.runtime.memory import memory_limit, share_of_machine
from shoal.runtime.tasks import or_none, spawn
from shoal.runtime.threads import on_a_core
from shoal.windows.calendar import Calendar
from shoal.windows.rows import by_slot
from shoal.windows.save.backlog import collected_slots, is_backlog, may_be_put_off
from shoal.windows.save.batching import Limit
from shoal.windows.save.lane_memory import LaneMemory
from shoal.windows.save.quota import (
    ALIAS_SHARE,
    LEAST_ALIAS_BYTES,
    LOUD_SHARE,
    MOST_COST_A_BYTE,
    RESERVE_SHARE,
    UNLIMITED,
    AliasCharges,
    Bill,
    Quota,
    exemptions,
    name_bytes,
)
from shoal.windows.seal.contents import records_in
from shoal.windows.seal.manifests import Manifest
from shoal.windows.seal.sealing import STORED_BYTES_A_SECOND
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Disk
from shoal.windows.store.objects import Objects

MEMORY_SHARE = 1 / 16  # on a node of 2 GiB, several windows full of backlog
MOST_MEMORY_SHARE = 1 / 6  # with one slot that is as full as can be, or a replay's window with a whole day's backlog
CHEAP_RECORDS, READ_FOR_EACH_LATE = 20_000, 16  # sealed records are read only once enough late ones have come
OBJECT_RECORDS = 2_000  # opening an object costs as much as reading so many
READ_WAIT_S = 0.25
LEAST_INHERITED_BYTES = 4 << 20  # less than this is no danger to a quota, and a fail-over is no time for needless work
LIST_HEADER_BYTES = 5
LAST_WINDOW_BYTES_A_SECOND, LEAST_LAST_WINDOW_BYTES = 2 << 20, 32 << 20
LEFT_TO_THE_CLOSE_BYTES = 2 << 20


class SlotTally:
    """One window's knowledge of one slot."""

    def __init__(self, slot: int, quota: Quota, aliases: AliasCharges) -> None:
        self.slot, self.quota, self.saved, self._aliases = slot, quota, RecordSet(), aliases
        self.offered = self.sources_read = 0
        self._inherited: RecordSet | None = None

    @property
    def nbytes(self) -> int:
        inherited = self._inherited.nbytes if self._inherited is not None else 0
        return self.saved.nbytes + self.quota.nbytes + inherited

    def inherit(self, records: bytes) -> None:
        """Charges what another owner took. It may be on only this disk, so a copy is saved again, and never refused."""
        if new := self.saved.meet(records):
            self._inherited = self._inherited if self._inherited is not None else RecordSet()
            self._charge(self._inherited.add(new))

    def admit(self, records: bytes, has_alias_room: bool, sender: str) -> tuple[bytes, dict[int, Limit]]:
        """The records that are to be saved, and the accounts that are refused."""
        if not (fresh := self.saved.lacking(records)):
            return b"", {}
        refused: dict[int, Limit] = {}
        if sender or not has_alias_room or not self.quota.surely_takes(fresh):
            unpaid = fresh if self._inherited is None else self._inherited.lacking(fresh)
            taken, refused = self._within_limits(self.quota.bill(unpaid), has_alias_room, sender)
            if refused:
                refused |= exemptions(records, unpaid, taken, self.slot, refused)
            fresh = taken if len(unpaid) == len(fresh) else taken + _without(fresh, unpaid)
        unmet = self.saved.meet(fresh)  # the others are under way already, or were in a save that failed
        self._charge(unmet, sender)
        return fresh, refused

    def _charge(self, records: bytes, sender: str = "") -> None:
        if self.quota.charge(records, sender):
            self._aliases.charge(records)

    def put_off(self, records: bytes) -> tuple[bytes, dict[int, Limit]]:
        """The same, when all that is not saved yet must wait."""
        return b"", {self.slot: "later"} if self.saved.lacking(records) else {}

    def _within_limits(self, bill: Bill, has_alias_room: bool, sender: str) -> tuple[bytes, dict[int, Limit]]:
        is_refused, limit = self.quota.refusals(bill, sender)
        refused = dict.fromkeys(bill.accounts[is_refused].tolist(), limit)
        if not has_alias_room:
            is_refused[bill.of_aliases] = True
            refused.update((account, "aliases") for account in bill.accounts[bill.of_aliases].tolist())
        return bill.without(is_refused, but_copies=limit == "name"), refused


class Admitted(NamedTuple):
    """The crew must be sent `for_crew`, which has notes in place of the messages that it has already."""

    tally: SlotTally
    records: bytes
    for_crew: bytes
    in_use: asyncio.Lock

    async def note_saved(self) -> None:
        """Only now may a note refer to these messages, since every seal of the window will have them."""
        async with self.in_use:
            await on_a_core(len(self.records), partial(self.tally.saved.hold, self.records))


def _without(records: bytes, some: bytes) -> bytes:
    (known := RecordSet()).add(some)
    return known.lacking(records)


class _OpenWindow:
    """Whoever changes one of its tallies holds `in_use`, since that may happen in a thread."""

    def __init__(self) -> None:
        self.tallies: dict[int, SlotTally] = {}
        self.in_use = asyncio.Lock()
        self.backlog_bytes = self.late_bytes = 0
        self.aliases = AliasCharges()
        self.sealed = defaultdict[int, list[Source]](list)  # by the slots that they have records of
        self.known_bytes, self.read_to = 0, START  # of this node's own batches
        self.slots_seen, self.seals_seen, self.manifests_seen = set[int](), -1, set[str]()


class SlotTallies:
    def __init__(
        self,
        calendar: Calendar,
        seals: Seals,
        objects: Objects,
        disk: Disk,
        now: Callable[[], float],
        late_bytes_stored: Callable[[Window], int],
        is_shedding: Callable[[], bool] = lambda: False,
        nodes_here: Callable[[], int] = lambda: 1,
    ) -> None:
        self._nodes_here = nodes_here
        self._now, self._late_bytes_stored, self._is_shedding = now, late_bytes_stored, is_shedding
        self._calendar, self._seals, self._objects = calendar, seals, objects
        self._disk = disk
        self._windows = defaultdict[Window, _OpenWindow](_OpenWindow)
        self._memory, self._bytes, self._closed = memory_limit(), 0, calendar.page.closed
        self._lanes, self._one_at_a_time = LaneMemory(calendar, seals, self._memory), asyncio.Lock()

    async def admit(self, window: Window, records: bytes, sender: str = "") -> tuple[list[Admitted], dict[int, Limit]]:
        """What is to be saved of each slot, and the refused accounts."""
        self._forget()
        state, settings = self._windows[window], self._calendar.settings
        if (size := self._disk.size(window)) > state.known_bytes + LEAST_INHERITED_BYTES:
            state.known_bytes = size
            await asyncio.wait([spawn(self._read_own(window, state))], timeout=READ_WAIT_S)
        slots = await on_a_core(len(records), lambda: by_slot(united(records, settings.window_s), settings.window_s))
        offers = {self._tally(state, slot): blob for slot, blob in slots.items()}
        if late := {tally: blob for tally, blob in offers.items() if tally.slot < window.slot}:
            await self._list_sealed(window, state, [tally.slot for tally in late])
            if behind := [tally for tally, blob in late.items() if self._is_worth_reading(state, tally, blob)]:
                await asyncio.wait([spawn(self._read_sealed(state, behind))], timeout=READ_WAIT_S)
        async with state.in_use:
            self._forget(state)
            return await self._admit_offers(window, state, offers, sender)

    async def _admit_offers(
        self, window: Window, state: _OpenWindow, offers: dict[SlotTally, bytes], sender: str
    ) -> tuple[list[Admitted], dict[int, Limit]]:
        fresh, refused, is_full = list[Admitted](), dict[int, Limit](), self._is_full(window, state)
        has_alias_room, calendar = self._has_alias_room(window, state), self._calendar
        for tally, blob in offers.items():
            is_backlog, before = may_be_put_off(tally.slot, window), tally.nbytes
            if is_backlog and is_full:
                judge = partial(tally.put_off, blob)
            else:
                judge = partial(tally.admit, blob, has_alias_room, sender)
                self._update_limit(Window(window.lane, tally.slot), tally.quota, len(blob))
            admitted, its_refused = await on_a_core(len(blob), judge)
            self._lanes.note(Window(window.lane, tally.slot), tally.quota.lane_bytes)
            refused |= its_refused
            if admitted:
                may_be_erased = calendar.erased.after(tally.slot * calendar.settings.window_s)  # from under a note
                note = partial(tally.saved.noted, admitted)
                for_crew = admitted if may_be_erased else await on_a_core(len(admitted), note)
                fresh.append(Admitted(tally, admitted, for_crew, state.in_use))
                state.late_bytes += len(for_crew) * (tally.slot < window.slot)
                state.backlog_bytes += len(for_crew) * is_backlog
                state.known_bytes += len(for_crew) + LIST_HEADER_BYTES
            self._bytes += tally.nbytes - before
        return fresh, refused

    def _update_limit(self, own: Window, quota: Quota, offered: int) -> None:
        """A slot that cannot reach half of what it is assured meets no limit of the lane, and needs no reckoning."""
        if 2 * (quota.lane_bytes + offered * MOST_COST_A_BYTE) > self._lanes.assured(own.slot):
            quota.most_of_lane = UNLIMITED if self._calendar.settings.single_use else self._lanes.limit(own)

    def _tally(self, state: _OpenWindow, slot: int) -> SlotTally:
        if slot not in state.tallies:
            settings, assured = self._calendar.settings, self._lanes.assured(slot)
            limits = name_bytes(settings, slot), assured, int(self._lanes.of_a_lane * LOUD_SHARE)
            quota = Quota(slot, *limits, int(assured * RESERVE_SHARE))
            quota = Quota(slot, UNLIMITED, UNLIMITED) if settings.single_use else quota
            state.tallies[slot] = SlotTally(slot, quota, state.aliases)
        return state.tallies[slot]

    def _has_alias_room(self, window: Window, state: _OpenWindow) -> bool:
        if state.aliases.total < LEAST_ALIAS_BYTES or self._calendar.settings.single_use:
            return True
        page, seals = self._calendar.page, self._seals.known.values()  # a floor that waits must take no room
        first = page.settings.first_alias_slot(page.settings.floor_at(page.closed_through) * page.settings.window_s)
        taken = sum(seal.alias_bytes for seal in seals if seal.lane == window.lane and seal.slot >= first)
        for each in self._seals.listed(window.lane).overlapping(range(first, window.slot)):
            taken += each.alias_bytes * (each.stop - max(each.first, first)) // len(each.slots)
        taken += sum(other.aliases.total for each, other in self._windows.items() if each.lane == window.lane)
        return state.aliases.total < self._lanes.of_a_lane * ALIAS_SHARE - taken

    def _is_full(self, window: Window, state: _OpenWindow) -> bool:
        """A result waits for its period's last window to be sealed, so that window takes only so much backlog.

        It must be able to store it before the close, and a mate must be able to seal it all if the owner fails.
        """
        settings = self._calendar.settings
        is_limited = settings.clock is None and settings.ends_period(window.slot)
        open_s = settings.window_s * (1 if window.slot % (slots := collected_slots(settings)) else slots)
        most = max(LAST_WINDOW_BYTES_A_SECOND * open_s // self._lanes.lanes_a_node, LEAST_LAST_WINDOW_BYTES)
        if not is_limited or state.backlog_bytes >= most:
            return is_limited
        unstored = state.late_bytes - self._late_bytes_stored(window) - LEFT_TO_THE_CLOSE_BYTES
        in_time = STORED_BYTES_A_SECOND * max((window.slot + 1) * settings.window_s - self._now(), 0)
        return unstored > in_time

    def _forget(self, own: _OpenWindow | None = None) -> None:
        """Closed windows go. Then the oldest slots do, so that a backlog which is sent again still finds the rest.

        Their quotas go first, if those can spare it. No total outlasts the set of the messages in it.
        A window that is in use is left alone, unless it is the caller's `own`. Live slots may take more than the usual
        share, since a busy one that was forgotten would pass its limits.
        """
        share = MEMORY_SHARE if self._calendar.settings.clock is None else MOST_MEMORY_SHARE
        closed, memory = self._calendar.page.closed, min(self._memory, share_of_machine(self._nodes_here()))
        live = (state.tallies.get(window.slot) for window, state in self._windows.items() if window.slot > closed)
        busy = sum(tally.nbytes for tally in live if tally) if self._bytes > memory * share else 0
        most = min(memory * share + busy, memory * MOST_MEMORY_SHARE)
        if closed == self._closed and self._bytes <= most:
            return
        for window in [window for window in self._windows if window.slot <= closed]:
            del self._windows[window]
        if closed != self._closed:
            self._lanes.forget_before(self._calendar.page.floor)
        held = [(tally, state) for state in self._windows.values() for tally in state.tallies.values()]
        self._closed, self._bytes = closed, sum(tally.nbytes for tally, _ in held)
        held = [(tally, state) for tally, state in held if state is own or not state.in_use.locked()]
        held.sort(key=lambda each: each[0].slot)
        for tally, _ in held:
            self._bytes -= tally.quota.start_over() if self._bytes > most and tally.slot <= closed else 0
        for tally, state in held:
            if self._bytes > most:
                self._bytes -= state.tallies.pop(tally.slot).nbytes

    async def _list_sealed(self, window: Window, state: _OpenWindow, slots: list[int]) -> None:
        """Notes which of the lane's sealed objects have records of which slots, as far as these need."""
        page, seals = self._calendar.page, self._seals

        def note(found: Iterable[Seal]) -> None:
            for seal in found:
                if seal.lane == window.lane and seal.slot >= page.floor and seal.slot not in state.slots_seen:
                    state.slots_seen.add(seal.slot)
                    for source in sources_in(seal, range(page.floor, window.slot), page.settings):
                        for own in range(source.first, source.last + 1) if source.within is None else ():
                            state.sealed[own].append(source)

        async def note_folded(manifests: list[Manifest]) -> None:
            for each in manifests:
                if (found := await or_none(seals.unfold(each))) is None:
                    state.manifests_seen.discard(each.digest)
                note(found or ())

        if state.seals_seen != seals.changed.count:
            state.seals_seen = seals.changed.count
            note(seals.known.values())
        later = seals.listed(window.lane).overlapping(range(min(slots), window.slot))
        if unseen := [each for each in later if each.oldest <= max(slots) and each.digest not in state.manifests_seen]:
            state.manifests_seen.update(each.digest for each in unseen)
            await asyncio.wait([spawn(note_folded(unseen))], timeout=READ_WAIT_S)

    def _is_worth_reading(self, state: _OpenWindow, tally: SlotTally, offered: bytes) -> bool:
        """A few stragglers come after every close, and must not cost a refresh the reading of a whole window.

        A small object is always read for a backlog. Records that are only just late, or that a node short of CPU has
        made late itself, must pay for opening it: or else a busy node would get busier.
        """
        if not (unread := state.sealed[tally.slot][tally.sources_read :]):
            return False
        tally.offered += blobs.count([offered])
        page, records = self._calendar.page, sum(source.records for source in unread)
        if is_backlog((tally.slot + 1) * page.settings.window_s - 1, self._now(), page) and not self._is_shedding():
            return records <= CHEAP_RECORDS + READ_FOR_EACH_LATE * tally.offered
        return records + OBJECT_RECORDS * len(unread) <= READ_FOR_EACH_LATE * tally.offered

    async def _read_sealed(self, state: _OpenWindow, tallies: Iterable[SlotTally]) -> None:
        """A sealed record is as safe as one that two members have confirmed, so its copies need no saving."""
        unread = [(tally, source) for tally in tallies for source in state.sealed[tally.slot][tally.sources_read :]]
        for tally, _ in unread:
            tally.sources_read += 1
        for tally, source in unread:
            async with self._one_at_a_time:
                if state.tallies.get(tally.slot) is tally and (stored := await or_none(source.fetch(self._objects))):
                    blob = await asyncio.to_thread(self._of_slot, stored, tally.slot)
                    async with state.in_use:
                        before = tally.nbytes
                        tally.quota.charge(tally.saved.add(blob))
                        self._bytes += tally.nbytes - before
                    self._forget()

    async def _read_own(self, window: Window, state: _OpenWindow) -> None:
        """As a member of the crew, this node has the batches that other owners have saved.

        Their late records count once they are sealed. Billing each slot of a backlog would slow a fail-over.
        """
        window_s, has_more = self._calendar.settings.window_s, True
        while has_more and window.slot > self._calendar.page.closed:
            async with self._one_at_a_time:
                batches, _, more, state.read_to = await self._disk.read(window, state.read_to)
                if blob := by_slot(b"".join(map(blobs.unlisted, batches)), window_s).get(window.slot):
                    async with state.in_use:
                        tally = self._tally(state, window.slot)
                        before = tally.nbytes
                        tally.inherit(united(blob, window_s))
                        self._bytes += tally.nbytes - before
                self._forget()
                has_more = more is not None

    def _of_slot(self, stored: bytes, slot: int) -> bytes:
        return by_slot(records_in(stored), self._calendar.settings.window_s).get(slot, b"")
