"""Revokes the etcd member of a host whose last node has left, however that was asked for.

The call that removes or moves a node notes its host's member in the ledger. So no command has to outlast the drain.
"""

import asyncio
from collections.abc import Sequence
from functools import partial

import msgspec
from yarl import URL

from shoal.access.leavers import Use
from shoal.access.table import AccessTable, change_table, read_table
from shoal.ledger.etcd.restart import quorum
from shoal.ledger.interface import Ledger
from shoal.ledger.rewriting import remove_entry
from shoal.runtime.duties import streak_of
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING
from shoal.windows.calendar import Calendar
from shoal.windows.settings import CREW_SIZE

PREFIX = "access/leaving/"
RETRY_S = 2.0


class LeavingMembers:
    """`urls` are the members' client addresses, in the order that gives them their names."""

    def __init__(self, ledger: Ledger, calendar: Calendar, urls: Sequence[str]) -> None:
        self._ledger, self._calendar = ledger, calendar
        self._urls = {member_name(index): url for index, url in enumerate(urls)}

    async def note(self, node: str, keep_etcd: bool) -> None:
        """Before the node is drained, or given a new address. The last word on its member counts."""
        await self._calendar.refresh()
        roster, url = self._calendar.roster, self._calendar.urls.get(node)
        for member in (
            each for each, at in self._urls.items() if (URL(at).host == URL(url).host if url else keep_etcd)
        ):
            key, serial = f"{PREFIX}{member}/{node}", (await read_table(self._ledger))[0].members.get(member)
            await remove_entry(self._ledger, key)
            if url and serial and not keep_etcd:
                await self._ledger.swap(
                    key, 0, msgspec.json.encode(Use(node, url, roster.arrivals.count(node), serial))
                )

    async def run(self, name: str) -> None:
        """Three nodes do it, so that it waits for no one of them."""
        calendar, judged = self._calendar, None
        with streak_of("revoke the etcd member of a host that has left") as streak:
            while True:
                count, page = calendar.changed.count, calendar.page
                present = (other for other in calendar.urls if other not in page.away)
                try:
                    if page.roster != judged and name in [*present][:CREW_SIZE]:
                        await self._revoke()
                        judged = page.roster
                    streak.end()
                    await calendar.changed.after(count)
                except PASSING as error:
                    streak.count, streak.reason = streak.count + 1, str(error)
                    await asyncio.sleep(RETRY_S)

    async def _revoke(self) -> None:
        noted = await self._ledger.scan(PREFIX, PREFIX + "~") if self._urls else {}
        for key, entry in noted.items():
            await self._calendar.refresh()
            use, urls = msgspec.json.decode(entry.value, type=Use), self._calendar.urls
            if use.is_over(self._calendar.roster, urls):
                if URL(use.url).host not in {URL(each).host for each in urls.values()}:
                    await change_table(self._ledger, partial(self._without, use, await self._ledger.members()))
                await self._ledger.swap(key, entry.revision, None)

    def _without(self, use: Use, is_up: dict[str, bool], table: AccessTable) -> AccessTable:
        others = [name for name, serial in table.members.items() if serial != use.serial]
        running = sum(is_up.get(self._urls.get(name, ""), False) for name in others)
        if len(others) < len(table.members) and running < quorum(len(self._urls)):
            raise RetryLater(f"the ledger would stop without the member on {URL(use.url).host}")
        return table.barring_everywhere([use.serial])


def member_name(index: int) -> str:
    return f"etcd{index}"
