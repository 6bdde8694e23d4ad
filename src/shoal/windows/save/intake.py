"""Where records enter: each is given a window, and followed until it is saved there or in a later one."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from shoal.arrays.counts import counts_of
from shoal.native import blobs
from shoal.records.parse import Parsed
from shoal.records.receipt import Receipt, RejectedLine
from shoal.records.record import Heard, encode
from shoal.records.reported import notes_on
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import together
from shoal.runtime.threads import COPYING, on_a_core
from shoal.windows.calendar import Calendar
from shoal.windows.clock import MachineClock
from shoal.windows.rows import rows_of
from shoal.windows.save.backlog import Collector, collecting_slot, may_be_put_off, storing_s
from shoal.windows.save.batching import Limit, Parcels
from shoal.windows.save.heard import HeardRelays
from shoal.windows.save.pieces import LanesGrew, Pieces
from shoal.windows.save.quota import accounts_of, exemptions_for, reason_for
from shoal.windows.save.rerouting import Rerouting, Submit
from shoal.windows.save.reserve import by_sender
from shoal.windows.save.routing import Router
from shoal.windows.settings import MOST_SKIPPED, Window

RETRY_FOR_S = 4.0
RETRY_PAUSE_S = 0.25
MOST_HELD_S = 8.0  # a receipt waits so long for its slot to be the next, after its records have passed over full disks
UNTIMELY = "ts is"  # how the reason begins, for a line that is too old or too far ahead
ERASED = "this user has been erased, and the record is from before then; if it is another's, send their alias first"


class Intake:
    def __init__(
        self,
        calendar: Calendar,
        router: Router,
        rerouting: Rerouting,
        clock: MachineClock,
        is_shedding: Callable[[], bool],
    ) -> None:
        self._calendar, self._router, self._rerouting, self._clock = calendar, router, rerouting, clock
        self._heard, self.collector = HeardRelays(), Collector()
        self._full_slot, self._may_move_on = -1, False  # the second, if the sender that it put off allowed collecting
        self.on_late: Callable[[Parsed, dict[int, int]], Awaitable[None]] | None = None  # by own slot, which took it
        self.under_late_names: Callable[[Parsed], Awaitable[list[int]]] | None = None  # more of erased people's rows
        self.on_saved: Callable[[], None] = lambda: None  # just before a receipt says so
        self._is_shedding = is_shedding

    @property
    def is_full_of_backlog(self) -> bool:
        """Whether the window that backlog goes to has said that more must wait for the next."""
        page = self._calendar.page
        if self._full_slot > page.closed and self._may_move_on and storing_s(page.settings):
            return self._full_slot >= collecting_slot(self._clock.roughly(), page.settings)
        return self._full_slot > page.closed

    async def take(self, parsed: Parsed, token: str = "", may_collect: bool = False) -> Receipt:
        """Returns only when every record is saved or rejected; otherwise raises, and all may be sent again."""
        await self._clock.until_founded()
        untimely = self._untimely(parsed)
        refused = [RejectedLine(parsed.rows["line"].item(row), reason) for row, reason in untimely.items()]
        late_named = await self.under_late_names(parsed) if self.under_late_names else []
        named = self._calendar.erased.among(parsed.blob, parsed.rows, late_named)
        erased = sorted({*named, *late_named}.difference(untimely))
        refused += [RejectedLine(parsed.rows["line"].item(row), ERASED) for row in erased]
        if refused:
            parsed = parsed.only(np.delete(np.arange(len(parsed.rows)), [*untimely, *erased]))
        late, over = await self._save_rows(parsed, self._router.entering.submit, may_collect)
        if token and (full := sorted(row for row, limit in over.items() if limit == "lane")):
            over = {row: limit for row, limit in over.items() if limit != "lane"}
            senders = by_sender(token, full, parsed.only(np.array(full, np.intp)).relays)
            for more_late, still in await together(self._save_in_reserve(parsed, *each) for each in senders.items()):
                late += more_late
                over |= still
        settings = self._calendar.settings
        for row, limit in over.items():
            reason = reason_for(limit, settings, settings.slot(parsed.ts.item(row)))
            refused.append(RejectedLine(parsed.rows["line"].item(row), reason))
        rejected = sorted([*parsed.rejected, *refused], key=lambda rejection: rejection.line)
        stripped = len(np.setdiff1d(parsed.stripped, [each.line for each in refused])) if len(parsed.stripped) else 0
        if len(parsed.rows) > len(over):
            self.on_saved()
        return Receipt(len(parsed.rows) - len(over), late, rejected, len(untimely), len(over), stripped)

    async def save_own(self, blob: bytes) -> None:
        """Saves records that the cluster has made itself, less those of erased people and those past a quota."""
        if blob := self._calendar.erased.from_blob(blob):
            await self._save_rows(Parsed(blob, rows_of(blob), [None], []), self._router.entering.submit)

    async def _save_in_reserve(self, parsed: Parsed, sender: str, rows: list[int]) -> tuple[int, dict[int, Limit]]:
        to_reserves = partial(self._router.to_reserves, token=sender)
        late, over = await self._save_rows(parsed.only(np.array(rows, np.intp)), to_reserves)
        return late, {rows[place]: limit for place, limit in over.items()}

    async def _save_rows(
        self, parsed: Parsed, submit: Submit, may_collect: bool = False
    ) -> tuple[int, dict[int, Limit]]:
        while True:
            with contextlib.suppress(LanesGrew):
                return await self._deal_and_save(parsed, submit, may_collect)

    async def _deal_and_save(self, parsed: Parsed, submit: Submit, may_collect: bool) -> tuple[int, dict[int, Limit]]:
        """Returns how many records were late, and the limit that each refused row met."""
        settings = self._calendar.settings
        pieces = Pieces(parsed.name_hash, settings, self._calendar.page.closed + 1)
        lanes, slots = pieces.of_rows, parsed.spans(settings.window_s)
        hands, sighted = await on_a_core(len(parsed.blob) // COPYING, partial(parsed.deal, lanes, slots))

        def count_lines() -> dict[str | None, int]:
            return {parsed.relay_names[place]: lines for place, lines in counts_of(parsed.rows["relay"]).items()}

        heard, notes = (
            self._heard.news(sighted, count_lines, self._calendar.page),
            defaultdict[tuple[int, int], list[bytes]](list),
        )
        for lane, slot, relay in heard:
            notes[lane, slot].append(encode(Heard(relay, float(slot * settings.window_s))))
        for row, note in notes_on(parsed):
            notes[lanes.item(row), slots.item(row)].append(note)

        parcels = {Window._make(at): b"".join((blob, *notes[at])) if at in notes else blob for at, blob in hands}
        collected = self.collector.moves(parcels, self._clock.roughly(), self._calendar.page) if may_collect else {}
        late, refused = await self._save(parcels, collected, pieces, submit)
        self._heard.note_saved(key for key in heard if key[:2] not in late)
        if late and self.on_late:
            await self.on_late(parsed, dict(sorted((own.slot, window.slot) for own, window in late.items())))
        if "later" in refused.values():
            self._may_move_on = may_collect
            raise RetryLater("this window has taken all the backlog that it can; send the records again shortly")
        over = dict[int, Limit]()
        if refused:
            accounts = accounts_of(parsed.name_hash, parsed.is_alias, slots).tolist()
            rows = [row for row, account in enumerate(accounts) if account in refused]
            keys, places = exemptions_for(list(parsed.only(np.array(rows, np.intp)).as_saved()))
            in_order = keys[np.argsort(places)].tolist()  # a line has one sighting
            over = {row: refused[accounts[row]] for row, key in zip(rows, in_order, strict=True) if key not in refused}
            kept = np.delete(np.arange(len(parsed.rows)), list(over))
            hands, _ = parsed.only(kept).deal(lanes[kept], slots[kept])
        return blobs.count(blob for at, blob in hands if at in late) if late else 0, over

    def _now(self) -> float:
        return self._clock.read().now

    def _untimely(self, parsed: Parsed) -> dict[int, str]:
        """A line is refused only if it is untimely by every clock that may be right."""
        settings, time = self._calendar.settings, self._clock.read_with(parsed.ts)
        ts, now, oldest = parsed.ts, time.now, self._calendar.page.oldest_taken(time.earliest)
        if (too_old := (ts < oldest).nonzero()[0].tolist()) and self._clock.calendar_ahead_s():
            raise RetryLater("the closed windows are ahead of the clocks, so old records cannot be judged")
        untimely = {
            row: f"{UNTIMELY} {now - ts[row]:.0f} s old, and the limit is {now - oldest:.0f} s" for row in too_old
        }
        if settings.clock is None:
            limit_s = settings.window_s
            for row in (ts > time.latest + limit_s).nonzero()[0].tolist():
                if not time.may_refuse:
                    raise RetryLater("a record is ahead of this node's clock, which no other clock has confirmed")
                untimely[row] = f"{UNTIMELY} {ts[row] - now:.0f} s ahead of the clock, and the limit is {limit_s} s"
        return untimely

    async def _save(
        self, pending: Parcels, collected: dict[Window, Window], pieces: Pieces, submit: Submit
    ) -> tuple[dict[Window, Window], dict[int, Limit]]:
        """Saves each parcel, keyed by piece and slot. Says where the late ones went, and which accounts were refused.

        A save that takes longer than a window would always find the first open one closed. So from its second miss on,
        it aims at the slot in which a save as slow as the last would end. A node that sheds work aims so from the
        start, going by its recent saves, since each miss would add to its load.

        Backlog that its `collected` window cannot take goes back to the first open one. A recovery relies on that.
        """
        loop, settings, moved = asyncio.get_running_loop(), self._calendar.settings, dict(collected)
        give_up_at, aim_at, refused, past_full_disks = None, 0.0, dict[int, Limit](), 0
        while pending:
            for own in [own for own, first in collected.items() if moved[own] != first]:
                del moved[own], collected[own]
            began, is_retry = loop.time(), moved != collected
            await self._calendar.open(
                {moved.get(own, own).slot for own in pending} if moved else {s for _, s in pending}
            )
            closed = self._calendar.page.closed
            if stale := [own for own in pending if own.slot <= closed and moved.get(own, own).slot <= closed]:
                aim_at = aim_at or self._first_aim()
                moved |= {own: Window(own.lane, max(closed + 1, settings.slot(aim_at))) for own in stale}
                continue
            if moved:
                await self._require_young({(own.slot, moved[own].slot) for own in pending if own in moved})
            sent = pieces.windows(pending, moved, self._calendar.settings)
            if onward := self._rerouting.moves(pending, sent):
                moved, give_up_at = moved | onward, None
                if self._calendar.page.standings.full and settings.clock is None:
                    past_full_disks = max(past_full_disks, *(window.slot for window in onward.values()))
                await self._rerouting.announce(onward)
                continue
            if (unsaved := await self._rerouting.outcome(submit, _regrouped(pending, sent))) is None:
                continue
            pending = {own: some for own, some in pending.items() if sent.get(own, own) in unsaved} if unsaved else {}
            if settings.clock is None and "closed" in unsaved.values():
                aim_at = self._now() + loop.time() - began if is_retry else self._first_aim()
            full = {window for window, fate in unsaved.items() if isinstance(fate, dict) and "later" in fate.values()}
            for fate in unsaved.values():
                if isinstance(fate, dict):
                    refused.update(each for each in fate.items() if each[1] != "later")
            for own in list(pending):
                if (target := sent.get(own, own)) in full and may_be_put_off(own.slot, target):
                    refused[own.slot], self._full_slot = "later", target.slot
                if isinstance(fate := unsaved[target], dict):
                    del pending[own]
                elif fate == "closed":
                    moved[own] = Window(own.lane, max(target.slot + 1, settings.slot(aim_at)))
            if "unknown" in unsaved.values():
                give_up_at = give_up_at or loop.time() + RETRY_FOR_S
                if loop.time() > give_up_at:
                    self._rerouting.note_refusal(unsaved)
                    raise RetryLater("a window's crew could not confirm two copies")
                await asyncio.sleep(RETRY_PAUSE_S)
        if aim_at:  # what is acknowledged lies no further ahead than the next slot, unless it is collected
            await asyncio.sleep((settings.slot(aim_at) - 1) * settings.window_s - self._now())
        if past_full_disks and 0 < (wait_s := (past_full_disks - 1) * settings.window_s - self._now()) <= MOST_HELD_S:
            await asyncio.sleep(wait_s)
        return moved, refused

    def _first_aim(self) -> float:
        """A window takes records until its grace is over. 0 stands for the first open one."""
        settings = self._calendar.settings
        is_slow = settings.clock is None and self._is_shedding()
        return self._now() + self._rerouting.usual_save_s - settings.grace_s if is_slow else 0.0

    async def _require_young(self, moves: set[tuple[int, int]]) -> None:
        """Checks each move from slot to slot once it is sure which retention applies: opening a slot settles that."""
        calendar = self._calendar
        far = [slot for own, slot in moves if slot > own + MOST_SKIPPED and slot not in calendar.page.far_slots]
        if far and calendar.settings.clock is not None:  # a replay's queries must look in that slot
            await calendar.require(lambda page: max(far) <= page.closed + MOST_SKIPPED + 1, "a slot is not closed")
        if any(own < calendar.settings.oldest_in(slot) for own, slot in moves):
            raise RetryLater("a record grew too old while it was being saved")


def _regrouped(pending: Parcels, moved: dict[Window, Window]) -> Parcels:
    if not moved:
        return pending
    parts = defaultdict[Window, list[bytes]](list)
    for own, blob in pending.items():
        parts[moved.get(own, own)].append(blob)
    return {window: b"".join(some) for window, some in parts.items()}
