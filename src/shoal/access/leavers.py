"""Revokes the certificates of nodes that have left. Each node notes its own in the ledger before it serves."""

import logging
from collections import defaultdict
from typing import Literal

import msgspec

from shoal.access.table import BadChange, change_table
from shoal.ledger.interface import Ledger
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.placement import Roster
from shoal.windows.settings import CREW_SIZE, Member

PREFIX = "access/certificate/"

log = logging.getLogger(__name__)


class Use(msgspec.Struct, frozen=True):
    """A node's use of a certificate. `arrivals` tells it from a later node with the same name and address."""

    name: str
    url: str
    arrivals: int
    serial: str
    format: Literal[1] = 1

    def is_over(self, roster: Roster, urls: dict[str, str]) -> bool:
        return urls.get(self.name) != self.url or roster.arrivals.count(self.name) != self.arrivals


async def note_use(ledger: Ledger, roster: Roster, me: Member, serial: str) -> None:
    key = f"{PREFIX}{serial}/{me.name}"
    if await ledger.get(key) is None:
        await ledger.swap(key, 0, msgspec.json.encode(Use(me.name, me.url, roster.arrivals.count(me.name), serial)))


async def revoke_leavers(ledger: Ledger, calendar: Calendar, name: str) -> None:
    """After each change of the roster. Three nodes do it, so that it waits for no one of them."""
    judged = None
    while True:
        count, page = calendar.changed.count, calendar.page
        present = [other for other in calendar.urls if other not in page.away] if page.roster != judged else []
        if name in present[:CREW_SIZE]:
            await keep_trying(lambda: _revoke(ledger, calendar), "revoke the certificates of nodes that have left")
            judged = page.roster
        await calendar.changed.after(count)


async def _revoke(ledger: Ledger, calendar: Calendar) -> None:
    """The roster is read second, so that it lists every newcomer whose use has been read."""
    uses = defaultdict[str, list[Use]](list)
    for entry in (await ledger.scan(PREFIX, PREFIX + "~")).values():
        use = msgspec.json.decode(entry.value, type=Use)
        uses[use.serial].append(use)
    await calendar.refresh()
    over = [serial for serial, its in uses.items() if all(use.is_over(calendar.roster, calendar.urls) for use in its)]
    try:
        await change_table(ledger, lambda table: table.barring_from_nodes(over))
    except BadChange as error:
        log.error("Nodes that have left keep their certificates: %s.", error)
        return
    for serial in over:
        await ledger.delete(f"{PREFIX}{serial}/", f"{PREFIX}{serial}0")
