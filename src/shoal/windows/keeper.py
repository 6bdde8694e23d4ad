"""One node's part in keeping windows: the roles, wired together over a ledger, a network and a disk."""

import asyncio
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from shoal.ledger.interface import Ledger
from shoal.runtime.duties import Duties
from shoal.runtime.network import Handlers, Messenger
from shoal.windows.calendar import Calendar
from shoal.windows.derived import DerivedFiles
from shoal.windows.leaving import Leaving
from shoal.windows.liveness import Liveness
from shoal.windows.load import NodeLoad
from shoal.windows.outages import OutageWatch
from shoal.windows.save.admission import LiveQueue
from shoal.windows.save.backlog import BacklogQueue, may_give_way, must_stand_still
from shoal.windows.save.convoys import Convoys
from shoal.windows.save.crew import CrewMember
from shoal.windows.save.intake import Intake
from shoal.windows.save.live import LiveRelays
from shoal.windows.save.owner import Owner
from shoal.windows.save.rerouting import Rerouting
from shoal.windows.save.routing import Router
from shoal.windows.save.tallies import SlotTallies
from shoal.windows.seal.open_windows import OpenWindows
from shoal.windows.seal.sealed_slots import SealedSlots
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.second_opinion import SecondOpinion
from shoal.windows.settings import Member
from shoal.windows.store.interface import Disk
from shoal.windows.store.storage import Storage
from shoal.windows.tenure import Tenure
from shoal.windows.view import View

GAP_UNIT_S = 0.002
LONGEST_GAP_S = 0.25
BACKLOG_GAP_S = 0.1  # while requests wait their turn, since smaller batches would only make them wait longer
SHEDDING_GAP_S = 0.75
STAND_STILL_FOR_S = 0.25  # between two looks


class Lack(NamedTuple):
    """Sealed objects that a node should have and has not, and what else it must do before its disk counts."""

    copies: int
    doing: str | None


class Keeper:
    """Made only once the calendar has been read and lists this node, so that it knows what it cannot vouch for."""

    def __init__(
        self,
        me: Member,
        calendar: Calendar,
        ledger: Ledger,
        network: Messenger,
        disk: Disk,
        wall: Callable[[], float],
        derived_folder: Path | None = None,
    ) -> None:
        self.me, self.name = me, me.name
        self.calendar, self.ledger, self.network, self.disk = calendar, ledger, network, disk
        self.load: NodeLoad = NodeLoad(lambda: self.backlog_queue.is_slowing, lambda: self.live_queue.is_tight)
        self.storage = Storage(me.name, calendar, ledger, network, disk, self.load)
        self.objects, self.seals = self.storage.objects, self.storage.seals
        self.member = CrewMember(me.name, calendar, ledger, network, disk, self.seals, life=wall())
        self.caught_up = asyncio.Event()
        self.nodes_here = 1  # on this node's host
        self.derived = DerivedFiles(derived_folder, calendar, lambda: not disk.is_full())
        self.liveness = Liveness(me.name, calendar, network, wall, lambda: self.load.is_shedding)
        self._outage_watch = OutageWatch(
            me.name, calendar, ledger, network, self.liveness.clock.alive_at, lambda: self.liveness.heard_at
        )
        self.live_relays = LiveRelays(self.liveness.clock.roughly)
        self.sealer = Sealer(me.name, calendar, network, disk, self.seals, self.objects)
        tallies = SlotTallies(
            calendar,
            self.seals,
            self.objects,
            disk,
            self.liveness.now,
            self.sealer.late_bytes_stored,
            lambda: self.load.is_shedding,
            lambda: self.nodes_here,
        )
        convoys = self.convoys = Convoys(
            wall, lambda: self.live_relays.are_many and not self.load.is_shedding, lambda: self.router.has_rows()
        )
        self.router: Router = Router(
            me.name, calendar, network, self._gap_s, self._own_gap_s, wall, self.liveness.travel_s, convoys
        )
        self.owner = Owner(calendar, network, tallies, self._own_gap_s, convoys, self.router.column_size)
        self.rerouting = Rerouting(calendar, lambda: self.view.is_aside)
        self.intake = Intake(calendar, self.router, self.rerouting, self.liveness.clock, lambda: self.load.is_shedding)
        self.owner.on_saved = self.intake.on_saved = self._outage_watch.note_saving
        self.view: View = View(
            me.name,
            calendar,
            ledger,
            network,
            disk,
            self.liveness,
            wall,
            self.rerouting.is_stuck,
            self.member.has_its_past,
        )
        self.backlog_queue = BacklogQueue(self._must_backlog_give_way, self.load)
        self.live_queue = LiveQueue(self.load)
        self.open_windows = OpenWindows(calendar, network, self.member, self.seals, self.objects)
        self.second_opinion = SecondOpinion(
            calendar, network, self.liveness, self.sealer, self.objects, self.open_windows
        )
        self._leaving = Leaving(me.name, calendar, ledger, disk, self.seals, self.storage.catalogs)
        self.tenure = Tenure(me, calendar, self._leaving)
        self.member.is_listed = lambda: self.tenure.is_listed
        roles = (
            self.member,
            self.objects,
            self.liveness,
            self._outage_watch,
            self.view,
            self.owner,
            self.router,
            self.sealer,
            self.second_opinion,
            self.open_windows,
        )
        self.handlers: Handlers = {
            call: partial(self.tenure.while_listed, handler)
            for role in roles
            for call, handler in role.handlers.items()
        }

    def _must_backlog_give_way(self) -> bool:
        is_refreshing = self.load.is_refreshing and may_give_way(self.liveness.now(), self.calendar.page)
        return is_refreshing or self.intake.is_full_of_backlog

    async def let_result_go_first(self) -> None:
        """For a request that may be collected, and so is for a later result. See journal/node-beside-a-refresh.md.

        On a grid with rows, any backlog keeps the slowest machines busy with its calls, and a refresh waits for those.
        """
        calendar = self.calendar
        if self.router.has_rows() and self.intake.collector.is_collecting(calendar.page):
            while must_stand_still(self.liveness.clock.roughly(), calendar.page, self.load.awaits_result):
                await asyncio.sleep(STAND_STILL_FOR_S)

    def _gap_s(self) -> float:
        """A batch costs a call for each peer. Small clusters answer at once, and large ones save their cores."""
        grid = self.calendar.placement().grid
        return min(GAP_UNIT_S * (len(grid.row(0)) + len(grid.column(0)) - 2) ** 2, LONGEST_GAP_S)

    def _own_gap_s(self) -> float:
        """For the batches that need not keep step with other nodes', as the hubs' must."""
        if self.load.is_shedding:
            return SHEDDING_GAP_S
        if self.live_relays.are_many:
            return LONGEST_GAP_S
        return max(self._gap_s(), BACKLOG_GAP_S * self.backlog_queue.is_slowing)

    @property
    def backlog(self) -> int:
        return self.router.backlog + self.owner.batcher.backlog

    def duties(self) -> Duties:
        liveness = self.liveness
        return {
            "catch up": self._catch_up,
            "look for stray batches": self.member.adopt_stray_batches,
            "note its disk's progress": self.member.keep_noting_progress,
            "make up for its absences": self.member.make_up_for_absences,
            "mend damaged windows": self.member.mend_damaged_windows,
            "cover for absent mates": self.member.cover_for_absent_mates,
            "follow the calendar": self.calendar.follow,
            "watch its mates": liveness.watch_mates,
            "take part in roll calls": self.view.run,
            "reroute records": self.rerouting.run,
            "close slots": partial(liveness.close_slots, self._outage_watch),
            "note outages": self._outage_watch.run,
            "open slots": liveness.open_ahead,
            "sound the next hub": self.router.look_ahead,
            "seal windows": self.sealer.run,
            "note the sealed slots": SealedSlots(self.name, self.calendar, self.seals).run,
            "seal ahead": partial(self.sealer.work_ahead, liveness.now),
            "share its disk": self._share_disk,
            **self.storage.duties(),
            "expire derived files": self.derived.run,
            "see off drained nodes": self._leaving.see_off_the_dead,
        }

    async def _catch_up(self) -> None:
        if not self.caught_up.is_set():  # it begins a new life, which a duty that is started again must not
            await self.storage.reclaim_strays()
            await self.member.catch_up()
            self.caught_up.set()
        await self.member.note_recovery()

    async def _share_disk(self) -> None:
        """The nodes of one host are taken to share a disk. If they do not, each only refuses records sooner."""
        host = urlsplit(self.me.url).hostname
        while True:
            self.nodes_here = sum(urlsplit(url).hostname == host for url in self.calendar.urls.values())
            self.disk.share_among(self.nodes_here)
            await self.calendar.until(partial(lambda seen, page: page.roster != seen, self.calendar.page.roster))

    async def lack(self) -> Lack:
        """By this node's page and catalogs, which the caller has brought up to date."""
        can_read = await self.disk.check_batches()
        windows = self.member.windows_behind()  # first, so that a window which seals meanwhile is in one count
        copies = await self.storage.lacking()
        if self.name in self.calendar.page.away:
            return Lack(copies, self.view.why_away)
        if not can_read:
            return Lack(copies, "unable to read unsealed windows")
        if windows != 0:
            return Lack(copies, "catching up on unsealed windows")
        return Lack(copies, None if self.storage.scrubber.has_read_all.is_set() else "checking stored objects")
