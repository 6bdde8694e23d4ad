"""One node's part in keeping windows: the roles, wired together over a ledger, a network and a disk."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from shoal.ledger.interface import Ledger
from shoal.runtime.network import Handlers, Messenger, RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.derived import DerivedFiles
from shoal.windows.leaving import Leaving
from shoal.windows.liveness import Liveness
from shoal.windows.outages import OutageWatch
from shoal.windows.save.backlog import BacklogQueue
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
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.second_opinion import SecondOpinion
from shoal.windows.settings import Member
from shoal.windows.store.interface import Disk
from shoal.windows.store.inventory import Inventory
from shoal.windows.store.objects import Objects
from shoal.windows.store.repair import Repair
from shoal.windows.store.rereading import Rereading
from shoal.windows.view import View

GAP_UNIT_S = 0.002
LONGEST_GAP_S = 0.25
SHEDDING_GAP_S = 0.75

log = logging.getLogger(__name__)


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
        self._arrivals, self._rebuilds = calendar.roster.arrivals.count(me.name), calendar.page.rebuilds.get(me.name, 0)
        self.objects = Objects(me.name, calendar, network, disk)
        self.seals = Seals(ledger, calendar, self.objects)
        self.member = CrewMember(me.name, calendar, ledger, network, disk, self.seals, life=wall())
        self.caught_up = asyncio.Event()
        self.nodes_here = 1  # on this node's host
        self.is_refreshing = False  # while this node works on a period's first result, which other work gives way to
        self.is_shedding = False  # while that result is late, and this node is short of CPU
        self.derived = DerivedFiles(derived_folder, calendar, lambda: not disk.is_full())
        self.liveness = Liveness(me.name, calendar, network, wall, lambda: self.is_shedding)
        self._outage_watch = OutageWatch(me.name, calendar, ledger, self.liveness.clock.alive_at)
        self.member.on_append = self._outage_watch.note_saving
        self.live_relays = LiveRelays(self.liveness.now)
        self.sealer = Sealer(me.name, calendar, network, disk, self.seals, self.objects)
        tallies = SlotTallies(
            calendar,
            self.seals,
            self.objects,
            disk,
            self.liveness.now,
            self.sealer.late_bytes_stored,
            lambda: self.is_shedding,
            lambda: self.nodes_here,
        )
        self.owner = Owner(calendar, network, tallies, self._own_gap_s)
        self.router = Router(me.name, calendar, network, self._gap_s, self._own_gap_s, wall, self.liveness.travel_s)
        self.rerouting = Rerouting(calendar, lambda: self.view.is_aside)
        self.intake = Intake(calendar, self.router, self.rerouting, self.liveness.clock, lambda: self.is_shedding)
        self.view: View = View(me.name, calendar, ledger, network, disk, self.liveness, wall, self.rerouting.is_stuck)
        self.backlog_queue = BacklogQueue(lambda: self.is_refreshing or self.intake.is_full_of_backlog)
        self.open_windows = OpenWindows(calendar, network, self.member, self.seals, self.objects)
        self.second_opinion = SecondOpinion(
            calendar, network, self.liveness, self.sealer, self.objects, self.open_windows
        )
        self.repair = Repair(
            me.name, calendar, ledger, network, disk, self.objects, self.seals, self._is_busy, lambda: self.is_shedding
        )
        self._inventory = Inventory(me.name, calendar, disk, self.seals, self.repair.catalogs)
        self._rereading = Rereading(disk, self.objects)
        self._leaving = Leaving(me.name, calendar, ledger, disk, self.seals, self.repair.catalogs)
        roles = (
            self.member,
            self.objects,
            self.liveness,
            self.view,
            self.owner,
            self.router,
            self.sealer,
            self.second_opinion,
            self.open_windows,
        )
        self.handlers: Handlers = {
            call: partial(self._while_listed, handler) for role in roles for call, handler in role.handlers.items()
        }

    def _is_busy(self) -> bool:
        """Live records and the newest result come first, then backlog, then repair."""
        return self.is_refreshing or self.is_shedding or self.backlog_queue.is_slowing

    def _gap_s(self) -> float:
        """A batch costs a call for each peer. Small clusters answer at once, and large ones save their cores."""
        grid = self.calendar.placement().grid
        return min(GAP_UNIT_S * (len(grid.row(0)) + len(grid.column(0)) - 2) ** 2, LONGEST_GAP_S)

    def _own_gap_s(self) -> float:
        """For the batches that need not keep step with other nodes', as the hubs' must."""
        if self.is_shedding:
            return SHEDDING_GAP_S
        return LONGEST_GAP_S if self.live_relays.are_many else self._gap_s()

    @property
    def is_listed(self) -> bool:
        moved = self.calendar.roster.arrivals.count(self.name) != self._arrivals
        return not moved and not self.is_superseded and self.calendar.urls.get(self.name) == self.me.url

    @property
    def is_superseded(self) -> bool:
        return self.calendar.page.rebuilds.get(self.name, 0) > self._rebuilds

    @property
    def backlog(self) -> int:
        return self.router.backlog + self.owner.batcher.backlog

    async def _while_listed(self, handler: Callable[[Any], Any], call: object) -> object:
        """A replaced node must not answer for its successor. It learns of the move with any later slot's fate."""
        reply = await handler(call)
        if self._leaving.has_begun or not self.is_listed:
            raise RetryLater(f"{self.name} has left the cluster")
        return reply

    def duties(self) -> list[Coroutine[Any, Any, None]]:
        """What the node runs from its start. A duty may finish, but one that fails stops the node."""
        liveness = self.liveness
        return [
            self._catch_up(),
            self.member.make_up_for_absences(),
            self.member.cover_for_absent_mates(),
            self.calendar.follow(),
            liveness.watch_mates(),
            self.view.run(),
            self.rerouting.run(),
            liveness.close_slots(self._outage_watch),
            self._outage_watch.run(),
            liveness.open_ahead(),
            self.router.look_ahead(),
            self.sealer.run(),
            SealedSlots(self.name, self.calendar, self.seals).run(),
            self.sealer.work_ahead(liveness.now),
            self._share_disk(),
            self.repair.read_all(),
            self.repair.run(),
            self.derived.run(),
            self._leaving.see_off_the_dead(),
        ]

    async def _catch_up(self) -> None:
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
        if not self._is_busy():
            await self._rereading.read_on()
        windows = self.member.windows_behind()  # first, so that a window which seals meanwhile is in one count
        copies = await self._inventory.lacking()
        if self.name in self.calendar.page.away:
            return Lack(copies, self.view.why_away)
        if windows != 0:
            return Lack(copies, "catching up on unsealed windows")
        return Lack(copies, None if self.repair.has_read_all.is_set() else "checking stored objects")

    async def until_retired(self) -> None:
        """Ends when this node has been replaced, or has been drained and holds nothing that the cluster needs."""
        while self.is_listed:
            await self._leaving.go_if_drained()
            await asyncio.sleep(1)
        if not self.is_superseded:
            log.info("The roster no longer lists %s at %s, so it stops.", self.name, self.me.url)
