"""Asks other nodes what they hold, and lets go of the objects of lanes that this node no longer keeps."""

from collections.abc import Awaitable, Callable, Sequence

from shoal.runtime.network import Messenger
from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Calendar
from shoal.windows.store.interface import Copy
from shoal.windows.store.objects import Holds, Objects

Change = Callable[[tuple[str, ...]], tuple[str, ...]]


def changing(add: Sequence[str] = (), remove: Sequence[str] = ()) -> Change:
    return lambda holders: tuple(name for name in dict.fromkeys((*holders, *add)) if name not in remove)


class OtherHolders:
    def __init__(self, name: str, calendar: Calendar, network: Messenger, objects: Objects) -> None:
        self._name, self._calendar, self._network, self._objects = name, calendar, network, objects

    async def has_nothing(self, name: str, copies: Sequence[Copy]) -> bool:
        """A holder that has left or lost its disk cannot strike itself off. One that is silent may still hold."""
        if name not in self._calendar.urls:
            await self._calendar.refresh()  # it may have only just joined
            return name not in self._calendar.urls
        return await or_none(self._network.call(name, Holds([copy.digest for copy in copies]))) == []

    async def has_all(self, name: str, copies: Sequence[Copy]) -> bool:
        digests = [copy.digest for copy in copies]
        return await or_none(self._network.call(name, Holds(digests))) == digests

    async def hand_over(
        self,
        lane: int,
        copies: Sequence[Copy],
        change_holders: Callable[[Change], Awaitable[Sequence[str]]],
        remove: Callable[[], Awaitable[None]],
    ) -> bool:
        """Lets go once the whole crew has copies, and the ledger lists them. `change_holders` returns who is listed.

        This node stops vouching for its own copies before it asks for the last time. So two nodes that disagree about
        the crew never rely on each other.
        """
        crew = self._calendar.placement().crews[lane]

        async def crew_has_all() -> bool:
            for name in crew:
                if not await self.has_all(name, copies):
                    return False
            return True

        def without_this_node(holders: tuple[str, ...]) -> tuple[str, ...]:
            return changing(remove=[self._name])(holders) if set(crew) <= set(holders) else holders

        if not await crew_has_all():
            return False
        with self._objects.letting_go(copy.digest for copy in copies):
            if may_go := await crew_has_all() and set(crew) <= set(await change_holders(without_this_node)):
                await remove()
        return may_go
